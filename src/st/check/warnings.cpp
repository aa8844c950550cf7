// Code that is valid, but seldom means what its author thinks. Nothing here changes the program.
#include <algorithm>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

/// The bits of its area that a located variable takes.
struct Extent {
  const Variable* variable;
  std::uint32_t first;
  std::uint32_t end;
};

/// Of the globals and of the code that can run, each before those that lie within it.
std::vector<Extent> extents_in(const Module& module, Area area) {
  std::vector<Extent> extents;
  const auto add = [&](const auto& variables) {
    for (const Variable& variable : variables) {
      const Location& location = variable.location;
      if (variable.storage != Storage::located || location.area != area) continue;
      const std::uint32_t first = 8 * location.offset + location.bit.value_or(0);
      extents.push_back({&variable, first, first + (location.bit ? 1 : 8 * variable.type->size)});
    }
  };
  add(module.globals);
  for (const Pou* pou : module.call_order) add(pou->variables), add(pou->direct_variables);
  std::ranges::stable_sort(extents, [](const Extent& one, const Extent& other) {
    return std::tie(one.first, other.end) < std::tie(other.first, one.end);
  });
  return extents;
}

bool is_named_and_set(const Variable& variable) {
  return variable.writes > 0 && !variable.name.starts_with('%');
}

}  // namespace

void Checker::warn_of_operands(const syntax::Expression& source, const Expression& left,
                               const Expression& right, const Type* hint) {
  const syntax::Expression& first = source.operands[0];
  const bool negates = first.form == Form::unary && !first.bracketed && upper(first.text) == "NOT";
  if (negates && left.type->is_integer() && is_comparison(source.text)) {
    diagnostics_.warn(first.position,
                      "NOT inverts the bits of this number before it is compared; to negate the "
                      "comparison, put that in brackets");
  }
  const bool divides_literals =
      source.text == "/" && left.type->is(Kind::any_integer) && right.type->is(Kind::any_integer);
  const Integer dividend = left.value.integer;
  const Integer divisor = right.value.integer;
  if (divides_literals && hint != nullptr && hint->is_real() && divisor != 0 &&
      dividend % divisor != 0) {
    diagnostics_.warn(source.position,
                      fmt::format("{0} / {1} is {2}, since both are integers; write {0}.0 / {1}",
                                  dividend, divisor, dividend / divisor));
  }
}

void Checker::warn_of_statement(const syntax::Statement& source, const Statement& checked) {
  if (checked.operands.empty()) return;
  const Variable* target =
      source.kind == StatementKind::assignment ? root_variable(checked.operands[0]) : nullptr;
  if (target != nullptr && target->storage == Storage::located &&
      target->location.area == Area::input) {
    diagnostics_.warn(source.position,
                      fmt::format("'{}' is an input, so this reaches no coupler; outputs are in %Q",
                                  target->name));
  }
  const auto is_number = [&](std::size_t at) { return source.operands[at].form == Form::number; };
  if (source.kind == StatementKind::for_loop && source.operands.size() == 3 && is_number(1) &&
      is_number(2) && checked.operands[1].value.integer > checked.operands[2].value.integer) {
    diagnostics_.warn(source.position, "this loop never runs; to count down, add BY -1");
  }
}

void Checker::warn_of_instances() {
  for (const auto& [instance, position] : consulted_) {
    const bool is_own = instance->section == Section::plain ||
                        instance->section == Section::global ||
                        instance->section == Section::temporary;
    if (!is_own || instance->address_taken) continue;
    if (!called_.contains(instance)) {
      diagnostics_.warn(position, fmt::format("'{}' is never called, so its outputs never change",
                                              instance->name));
    } else if (instance->storage == Storage::local) {
      diagnostics_.warn(
          instance->position,
          fmt::format("'{}' starts afresh in every call; to keep its state, declare it "
                      "in the VAR of a FUNCTION_BLOCK or PROGRAM",
                      instance->name));
    }
  }
}

/// A variable that lies wholly within another is a usual way to name its parts.
void Checker::warn_of_overlaps(Area area) {
  std::vector<Extent> around;
  for (const Extent& extent : extents_in(module_, area)) {
    while (!around.empty() && around.back().end <= extent.first) around.pop_back();
    if (!around.empty()) {
      const Variable& one = *extent.variable;
      const auto& [other, first, end] = around.back();
      if (end < extent.end) {
        diagnostics_.warn(one.position,
                          fmt::format("'{}' and '{}' share byte {}; addresses count bytes, so the "
                                      "word after %MW0 is %MW2",
                                      other->name, one.name, one.location.offset));
      } else if (first == extent.first && end == extent.end && is_named_and_set(one) &&
                 is_named_and_set(*other)) {
        diagnostics_.warn(one.position,
                          fmt::format("'{}' and '{}' have one address, and both are assigned",
                                      other->name, one.name));
      }
    }
    around.push_back(extent);
  }
}

}  // namespace vplc::st
