// Code that is valid, but seldom means what its author thinks. Nothing here changes the program.
#include "st/check/checker.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {

using syntax::Form;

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
  if (divides_literals && hint != nullptr && hint->is(Kind::real) && divisor != 0 &&
      dividend % divisor != 0) {
    diagnostics_.warn(source.position,
                      fmt::format("{0} / {1} is {2}, since both are integers; write {0}.0 / {1}",
                                  dividend, divisor, dividend / divisor));
  }
}

void Checker::warn_of_statement(const syntax::Statement& source, const Statement& checked) {
  if (checked.operands.empty()) return;
  const Variable* target =
      checked.kind == StatementKind::assignment ? root_variable(checked.operands[0]) : nullptr;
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
    } else if (instance->storage == Storage::local && !instance->type->name.starts_with("MC__")) {
      diagnostics_.warn(
          instance->position,
          fmt::format("'{}' starts afresh in every call; to keep its state, declare it "
                      "in the VAR of a FUNCTION_BLOCK or PROGRAM",
                      instance->name));
    }
  }
}

}  // namespace vplc::st
