#include "st/emit/bit_fields.hpp"

namespace vplc::st {

BitFields::BitFields(const Module& module) : by_reference_(module.has_views) {
  for (const Pou* pou : module.call_order) visit(pou->body);
}

void BitFields::visit(const Block& block) {
  for (const Statement& statement : block) {
    for (const Expression& operand : statement.operands) {
      const bool is_value =
          statement.kind == StatementKind::assignment && &operand == &statement.operands[1];
      visit(operand, is_value && operand.type->is(Kind::boolean));
    }
    for (const Branch& branch : statement.branches) {
      if (branch.condition) visit(*branch.condition, true);
      visit(branch.body);
    }
    visit(statement.body);
  }
}

void BitFields::visit(const Expression& value, bool is_test) {
  static const std::set<std::string_view> masks{"AND", "OR", "XOR", "LOGIX__WITH_BIT"};
  static const std::set<std::string_view> copies{"LOGIX__COPY", "LOGIX__FILL", "LOGIX__SHIFT_BITS"};
  const bool is_mask = value.op == Op::intrinsic && masks.contains(value.name);
  by_reference_ |= value.op == Op::checked && copies.contains(value.name);
  for (const Expression& operand : value.operands) {
    if (!is_test && (is_mask || value.op == Op::part) && operand.type->is_integer()) note(operand);
    visit(operand, is_test && (value.op == Op::intrinsic || value.op == Op::part));
  }
}

void BitFields::note(const Expression& number) {
  if (number.op == Op::index || (number.op == Op::intrinsic && number.operands.size() == 1))
    return note(number.operands[0]);
  const bool is_named = number.op == Op::variable || number.op == Op::member;
  if (is_named) holders_.insert(number.variable);
  by_reference_ |=
      number.op == Op::dereference || (is_named && number.variable->storage == Storage::reference);
}

}  // namespace vplc::st
