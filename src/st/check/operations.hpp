// The typing rules. Each function builds a checked expression from checked operands, works out
// constants, and throws CompileError for operands that do not suit.
//
// A `hint` is the type that the context wants, or null. It only gives a type to literals.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

template <typename... Expressions>
std::vector<Expression> list_of(Expressions... expressions) {
  std::vector<Expression> list;
  (list.push_back(std::move(expressions)), ...);
  return list;
}

// folding.cpp
Expression make_node(Op op, const Type& type, Position position,
                     std::vector<Expression> operands = {});
Expression make_constant(const Type& type, Constant value, Position position);
Expression make_variable(const Variable& variable, Position position);
/// `name` is a macro of runtime/*.h. The position is that of the first operand.
Expression make_intrinsic(std::string_view name, const Type& type, std::vector<Expression> operands,
                          Op op = Op::intrinsic);
Expression make_select(Expression selector, std::vector<Expression> choices);

// constant_values.cpp
/// The bytes of a CONSTANT array or structure, or of a fixed part of one.
std::optional<Bytes> constant_bytes(const Expression& value);
/// A constant, if all that `value` is made of is known.
Expression worked_out(Expression value);

// conversions.cpp
/// As an assignment converts.
Expression convert(Expression value, const Type& to);
/// As a function such as REAL_TO_INT converts.
Expression convert_explicitly(Expression value, const Type& to);
/// Gives a literal a type, and narrows a value that is carried wider than its type.
Expression settle(Expression value, const Type* hint);
/// Any integer, at full width. `role` names it in the error.
Expression require_integer(Expression value, std::string_view role);
/// The type that all operands can take. It is untyped if they all are.
const Type& common_type(const std::vector<Expression>& operands, const Type* hint);
/// Converts all operands to their common type, which it returns.
const Type& unify(std::vector<Expression>& operands, const Type* hint);

// references.cpp
bool is_place(const Expression& value);
/// Whether a number is a pointer's value, or lies some way from one.
bool is_address(const Expression& value);
/// Refuses a place that has no address, and notes that this one is reached by another name.
void take_address(const Expression& place);
Expression dereference(Expression pointer);
/// Whether a variable of type `argument` can stand for one of type `parameter`.
bool suits_reference(const Type& parameter, const Type& argument);
/// Refuses a string that is longer than the one through which it would be read and written.
void require_room(const Type& parameter, const Expression& argument);
/// A pointer, reference or interface of this type that leads to `place`.
Expression address_of(Expression place, const Type& type);
/// As REF= and the arguments of a call convert.
Expression to_reference(Expression value, const Type& to);
Expression to_interface(Expression value, const Type& to);

// operators.cpp. A `sign` is in capitals.
bool may_be_negative(const Expression& value);
/// Sets `goes_negative`.
void note_sign(Expression& value);
bool is_comparison(std::string_view sign);
bool is_comparing_function(std::string_view name);
/// The hint for a side of a comparison. It gives no type to anything.
inline const Type& compared_type() {
  return elementary("ANY_REAL");
}
Expression apply_unary(std::string_view sign, Expression operand, const Type* hint);
Expression apply_binary(std::string_view sign, Position position, Expression left, Expression right,
                        const Type* hint);
/// Some operand is worked out in more bits than that type has, and wraps only when it is stored.
bool carries_more(const Type& common, const std::vector<Expression>& operands);
/// Integers are worked on in at least 32 bits, and in a type that holds both signs if one does.
const Type& working_type(const Type& common, const std::vector<Expression>& operands);
/// A REAL or LREAL for the functions that need one.
Expression require_real(Expression value, const Type* hint);

}  // namespace vplc::st
