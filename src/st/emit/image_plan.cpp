#include "st/emit/image_plan.hpp"

#include <algorithm>

#include "st/image/variables.hpp"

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

bool lies_within(const Variable& variable, const Twin& twin) {
  if (twin.bit) return variable.offset == twin.address && variable.location.bit == twin.bit;
  return variable.offset >= twin.address &&
         variable.offset + variable.type->size <= twin.address + twin.member.size;
}

bool overlaps(const Variable& variable, const Twin& twin) {
  if (twin.bit && variable.location.bit && twin.bit != variable.location.bit) return false;
  return variable.offset < twin.address + twin.member.size &&
         twin.address < variable.offset + variable.type->size;
}

/// Where members lie within each other, a variable is in the narrowest, which is copied last.
void place_in_members(const Module& module, ImagePlan& plan) {
  std::vector<std::pair<Twin, const Variable*>> shared;
  std::set<const Variable*> wired;
  const std::vector<Twin> all = list_twins(module);
  for (std::size_t at = 0; at < all.size(); ++at) {
    const Variable* address = module.wires[at].second;
    wired.insert(address);
    if (module.shared.contains(address)) shared.emplace_back(all[at], address);
  }
  std::ranges::stable_sort(shared, std::greater{}, [](const auto& each) {
    return each.first.bit ? 0 : each.first.member.size;
  });
  for (const auto& [twin, address] : shared) plan.shared.push_back(twin);
  std::ranges::stable_sort(plan.shared, {}, &Twin::address);
  for_each_located(module, [&](const Variable& variable) {
    if (wired.contains(&variable)) return;
    const auto last = std::find_if(shared.rbegin(), shared.rend(), [&](const auto& each) {
      return overlaps(variable, each.first);
    });
    if (last == shared.rend()) return;
    const auto& [twin, address] = *last;
    if (lies_within(variable, twin) && !module.pointed_at.contains(address)) {
      plan.in_members[&variable] = {twin.member.offset + (variable.offset - twin.address),
                                    twin.bit ? 0 : variable.location.bit};
    } else {
      plan.over_members.insert(&variable);
    }
  });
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
  if (!module.shared.empty()) place_in_members(module, plan);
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
    const auto moved = plan.in_members.find(&variable);
    ImagePlan::Spot spot{variable.offset, variable.location.bit};
    if (moved != plan.in_members.end()) spot = moved->second;
    for (const std::uint8_t byte : initial_bytes(variable))
      image[spot.offset++] |= byte << spot.bit.value_or(0);
  });
  return image;
}

}  // namespace vplc::st
