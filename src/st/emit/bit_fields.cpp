#include "st/emit/bit_fields.hpp"

#include "st/check/walk.hpp"

namespace vplc::st {

BitFields::BitFields(const Module& module) : by_reference_(module.has_views) {
  for (const Pou* pou : module.call_order)
    for_each_operand(pou->body, [&](const Expression& operand) { visit(operand); });
}

void BitFields::visit(const Expression& value) {
  static const std::set<std::string_view> masks{"AND", "OR", "XOR", "LOGIX__WITH_BIT"};
  static const std::set<std::string_view> copies{"LOGIX__COPY", "LOGIX__FILL", "LOGIX__SHIFT_BITS"};
  const bool is_mask = value.op == Op::intrinsic && masks.contains(value.name);
  by_reference_ |= value.op == Op::checked && copies.contains(value.name);
  for (const Expression& operand : value.operands) {
    if ((is_mask || value.op == Op::part) && operand.type->is_integer()) note(operand);
    visit(operand);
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
