#include "st/emit/image_plan.hpp"

#include <algorithm>

#include "st/image/variables.hpp"
#include "st/program.hpp"

namespace vplc::st {
namespace {

/// The located variables of the globals and of the code that can run.
template <typename ModuleType, typename Visit>
void for_each_located(ModuleType& module, const Visit& visit) {
  std::set<const Pou*> reached;
  for (const Pou* pou : module.call_order) reached.insert({pou, pou->owner});
  const auto visit_all = [&](auto& variables) {
    for (auto& variable : variables) {
      if (variable.storage == Storage::located) visit(variable);
    }
  };
  visit_all(module.globals);
  for (auto& pou : module.pous) {
    if (!reached.contains(&pou)) continue;
    visit_all(pou.variables);
    visit_all(pou.direct_variables);
  }
  visit_all(module.scan.direct_variables);
  visit_all(module.start.direct_variables);
}

/// A call assigns a block's parameters, and an instance assigns its own members.
bool may_be_assigned(const Variable& variable) {
  const Type* innermost = variable.type;
  while (innermost->is(Kind::array)) innermost = innermost->element;
  return variable.writes > 0 || variable.address_taken || innermost->is(Kind::block) ||
         variable.section == Section::input;
}

bool lies_within(const Variable& variable, const Twin& twin) {
  if (twin.bit) return variable.offset == twin.address && variable.location.bit == twin.bit;
  return variable.offset >= twin.address &&
         variable.offset + variable.type->size <= twin.address + twin.member.size;
}

/// Where members lie within each other, a variable is in the narrowest, which is copied last.
void place_in_members(const Module& module, ImagePlan& plan) {
  std::vector<Twin> twins;
  const std::vector<Twin> all = list_twins(module);
  for (std::size_t at = 0; at < all.size(); ++at) {
    const Variable* address = module.wires[at].second;
    if (module.covered.contains(address) && !module.unshared.contains(address))
      twins.push_back(all[at]);
  }
  std::ranges::stable_sort(twins, std::greater{},
                           [](const Twin& twin) { return twin.bit ? 0 : twin.member.size; });
  std::set<const Variable*> wired;
  for (const auto& [place, located] : module.wires) wired.insert(located);
  std::vector<const Variable*> outputs;
  for_each_located(module, [&](const Variable& variable) {
    if (variable.location.area != Area::input && !wired.contains(&variable))
      outputs.push_back(&variable);
  });
  for (const Twin& twin : twins) {
    std::vector<const Variable*> within;
    std::ranges::copy_if(outputs, std::back_inserter(within),
                         [&](const Variable* variable) { return lies_within(*variable, twin); });
    const bool is_shared = std::ranges::any_of(
        within, [](const Variable* variable) { return may_be_assigned(*variable); });
    for (const Variable* variable : within) {
      plan.in_members.erase(variable);
      if (!is_shared) continue;
      plan.in_members[variable] = {twin.member.offset + (variable->offset - twin.address),
                                   twin.bit ? 0 : variable->location.bit};
    }
  }
}

}  // namespace

ImagePlan plan_image(Module& module) {
  ImagePlan plan;
  const auto area_of = [&](const Variable& variable) -> Region& {
    const Area area = variable.location.area;
    return area == Area::input ? plan.inputs : area == Area::output ? plan.outputs : plan.memory;
  };
  for_each_located(module, [&](const Variable& variable) {
    Region& area = area_of(variable);
    area.size = std::max(area.size, variable.location.offset + variable.type->size);
    plan.assigns_inputs |= variable.location.area == Area::input && may_be_assigned(variable);
  });
  // A pointer may be moved there from any other variable.
  plan.assigns_inputs |= plan.inputs.size > 0 && module.follows_pointers;
  std::uint32_t end = kLineBytes;
  for (Region* area : {&plan.inputs, &plan.outputs, &plan.memory}) {
    area->offset = end;
    end = align_up(area->end(), kLineBytes);
  }
  for_each_located(module, [&](Variable& variable) {
    variable.offset = area_of(variable).offset + variable.location.offset;
  });
  for (Variables* variables : {&module.globals, &module.instances}) {
    for (Variable& variable : *variables) {
      if (variable.storage != Storage::global) continue;
      variable.offset = align_up(end, variable.type->alignment);
      end = variable.offset + variable.type->size;
      if (end > kMaxImageBytes) {
        fail(variable.position, "the variables exceed the limit of {} bytes", kMaxImageBytes);
      }
    }
    end = align_up(end, kLineBytes);
  }
  plan.scratch = end;
  if (!module.covered.empty()) place_in_members(module, plan);
  return plan;
}

Bytes initial_image(const Module& module, const ImagePlan& plan, std::uint32_t size) {
  Bytes image(size);
  for (const Variables* variables : {&module.globals, &module.instances}) {
    for (const Variable& variable : *variables) {
      if (variable.storage != Storage::global) continue;
      std::ranges::copy(initial_bytes(variable), image.begin() + variable.offset);
    }
  }
  // Located variables may overlap, so each only sets bits.
  for_each_located(module, [&](const Variable& variable) {
    const auto set = [&](ImagePlan::Spot spot) {
      for (const std::uint8_t byte : initial_bytes(variable))
        image[spot.offset++] |= byte << spot.bit.value_or(0);
    };
    set({variable.offset, variable.location.bit});
    if (plan.in_members.contains(&variable)) set(plan.in_members.at(&variable));
  });
  return image;
}

}  // namespace vplc::st
