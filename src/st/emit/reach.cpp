#include "st/emit/reach.hpp"

#include <algorithm>

#include "st/check/operations.hpp"
#include "st/check/walk.hpp"
#include "st/prescan.hpp"

namespace vplc::st {

std::optional<BitRange> bits_of(const Expression& place, const ImagePlan& plan) {
  const Variable* const variable = place.variable;
  const auto from = [&](std::uint64_t first) {
    if (variable == nullptr || !variable->location.bit)
      return BitRange(first, first + 8ULL * place.type->size);
    return BitRange(first + *variable->location.bit, first + *variable->location.bit + 1);
  };
  if (place.op == Op::variable && variable->storage == Storage::located)
    return from(8ULL * (plan.area(variable->location.area).offset + variable->location.offset));
  if (place.op == Op::variable && variable->storage == Storage::global)
    return from(8ULL * variable->offset);
  if (place.op != Op::member && place.op != Op::index && place.op != Op::part) return std::nullopt;
  const std::optional<BitRange> whole = bits_of(place.operands[0], plan);
  if (!whole) return std::nullopt;
  if (place.op == Op::member) return from(whole->first + 8ULL * variable->offset);
  if (place.op == Op::part) {
    const std::uint64_t first = whole->first + place.value.integer;
    return place.type->is(Kind::boolean) ? BitRange(first, first + 1) : from(first);
  }
  if (!place.operands[1].is_constant()) return std::nullopt;
  const Integer index = place.operands[1].value.integer - place.operands[0].type->low;
  return from(whole->first + 8 * index * place.type->size);
}

BitsInReach::BitsInReach(const Module& module, const ImagePlan& plan, const Expression& call)
    : plan_(plan) {
  visit(call);
  visit(*call.callee);
  visit_targets_of_pointers(module);
}

BitsInReach::BitsInReach(const Module& module, const ImagePlan& plan, const Block& code)
    : plan_(plan) {
  visit(code);
  for_each_operand(code, [&](const Expression& operand) { visit_callees(operand); });
  visit_targets_of_pointers(module);
}

void BitsInReach::visit_callees(const Expression& value) {
  if (value.callee != nullptr) visit(*value.callee);
  for (const Expression& operand : value.operands) visit_callees(operand);
}

void BitsInReach::visit_targets_of_pointers(const Module& module) {
  if (!follows_pointers_) return;
  const auto visit_targets = [&](const auto& variables) {
    for (const Variable& variable : variables) {
      if (variable.address_taken) visit(make_variable(variable, variable.position));
    }
  };
  visit_targets(module.globals);
  visit_targets(module.start.direct_variables);
  for (const Pou& pou : module.pous) {
    visit_targets(pou.variables);
    visit_targets(pou.direct_variables);
  }
  for (const auto& [member, address] : module.wires) visit(member);
}

bool BitsInReach::has(std::uint64_t bit) const {
  return std::ranges::any_of(
      ranges_, [&](const BitRange& range) { return range.first <= bit && bit < range.second; });
}

void BitsInReach::visit(const Expression& value) {
  follows_pointers_ |= value.op == Op::dereference || value.dispatch != nullptr;
  uses_pointers_ |= follows_pointers_ || (value.type != nullptr && value.type->is(Kind::pointer));
  if (const std::optional<BitRange> range = bits_of(value, plan_)) {
    ranges_.insert(*range);
  } else {
    for (const Expression& operand : value.operands) visit(operand);
  }
}

void BitsInReach::visit(const Block& block) {
  for_each_operand(block, [&](const Expression& operand) { visit(operand); });
}

void BitsInReach::visit(const Pou& pou) {
  for (std::vector rest{&pou}; !rest.empty();) {
    const Pou* const next = rest.back();
    rest.pop_back();
    if (!visited_.insert(next).second) continue;
    visit(next->body);
    for (const auto& [callee, position] : next->callees()) rest.push_back(callee);
  }
}

std::vector<std::uint64_t> places_of_input(const Module& module, const ImagePlan& plan,
                                           std::uint32_t bit) {
  const std::uint64_t own = 8ULL * plan.inputs.offset + bit;
  if (bit / 8 >= plan.inputs.size) return {};
  std::vector places{own};
  const auto add_copy = [&](const Expression& copy, const Expression& address) {
    const std::optional<BitRange> from = bits_of(address, plan);
    const std::optional<BitRange> to = bits_of(copy, plan);
    if (from && to && from->first <= own && own < from->second)
      places.push_back(to->first + (own - from->first));
  };
  for (const auto& [member, address] : module.wires)
    add_copy(member, make_variable(*address, address->position));
  for (const Pou* pou : module.call_order) {
    if (pou->name != kLogixInputs) continue;
    for (const Statement& copy : pou->body) {
      if (copy.kind == StatementKind::assignment) add_copy(copy.operands[0], copy.operands[1]);
    }
  }
  return places;
}

}  // namespace vplc::st
