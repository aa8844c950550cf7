#include <algorithm>
#include <cmath>

#include "st/check/operations.hpp"

namespace vplc::st {
namespace {

Expression apply(std::string_view name, const Type& type, Expression value, Op op = Op::intrinsic) {
  return make_intrinsic(name, type, list_of(std::move(value)), op);
}

Expression apply_with(std::string_view name, const Type& type, Expression value, Integer number) {
  Expression second = make_constant(elementary("LINT"), {number}, value.position);
  return make_intrinsic(name, type, list_of(std::move(value), std::move(second)));
}

Expression cast(Expression value, const Type& to) {
  value.narrow_type = nullptr;
  value.goes_negative = false;
  value.narrowed_by_hint = false;
  return &value.type->root() == &to.root() ? value : apply("CAST", to.root(), std::move(value));
}

std::string describe(const Expression& value) {
  if (value.type->is(Kind::any_integer)) return fmt::format("the number {}", value.value.integer);
  return value.type->is(Kind::any_real) ? "a real number" : value.declared_type().name;
}

/// The narrowest type that holds a literal, signed if it can be.
const Type& type_for(Integer value, std::uint32_t least_size, bool prefer_signed) {
  for (std::uint32_t size = least_size; size <= 8; size *= 2) {
    const bool is_signed = prefer_signed || value < 0;
    const Type& type =
        integer_type(is_signed ? Kind::signed_integer : Kind::unsigned_integer, size);
    if (type.holds(value)) return type;
  }
  return elementary("ULINT");
}

bool converts_implicitly(const Expression& value, const Type& to) {
  const Type& from = value.declared_type();
  if (from.is(Kind::any_integer) && (to.is(Kind::boolean) || to.is_integer())) {
    return to.root().holds(value.value.integer);
  }
  if (from.binding != Binding::raw || to.is_reference()) return false;
  if (to.is_real()) return from.is_number();
  if (to.is(Kind::pointer)) return from.is(Kind::pointer) || from.is_integer();
  if (to.is_integer()) {
    if (from.is(Kind::boolean)) return to.is(Kind::bits);
    if (value.is_constant() && from.is_integer() && to.holds(value.value.integer)) return true;
    return (from.is_integer() || from.is(Kind::enumeration) || from.is(Kind::pointer)) &&
           from.size <= to.size;
  }
  if (to.is_time()) return from.kind == to.kind;
  if (to.is_text() && from.is_text()) {
    const bool one_character = value.is_constant() && value.value.bytes.size() <= to.size;
    return from.character_size() == to.character_size() &&
           (to.is(Kind::string) || from.is(Kind::character) || one_character);
  }
  return same_type(from, to) && !to.is(Kind::nothing) && !to.is(Kind::open_array);
}

Expression to_subrange(Expression value, const Type& to) {
  const Position position = value.position;
  value = require_integer(std::move(value), "a subrange's value");
  if (value.is_constant()) {
    if (to.holds(value.value.integer)) return cast(std::move(value), to);
    fail(position, "{} is outside the range {}..{}", value.value.integer, to.low, to.high);
  }
  return make_intrinsic("IN_RANGE", to.root(),
                        list_of(std::move(value), make_constant(to.root(), {to.low}, position),
                                make_constant(to.root(), {to.high}, position)),
                        Op::checked);
}

Expression between_texts(Expression value, const Type& to) {
  const Type& from = *value.type;
  if (from.is(Kind::character) && to.is(Kind::character)) return cast(std::move(value), to);
  if (from.is(Kind::character)) {
    const Type& single = string_type(to.character_size(), 1);
    if (!value.is_constant())
      return apply("CHARACTER_TEXT", single, std::move(value), Op::buffered);
    Bytes bytes(single.size);
    store(*single.element, value.value, bytes);
    return make_constant(single, load(single, bytes), value.position);
  }
  if (to.is(Kind::character)) {
    if (!value.is_constant()) return apply("FIRST_CHARACTER", to, std::move(value));
    Bytes bytes(from.size);
    store(from, value.value, bytes);
    return cast(make_constant(*from.element, load(*from.element, bytes), value.position), to);
  }
  if (from.character_size() == to.character_size()) return value;
  return apply("RECODE", string_type(to.character_size(), from.count()), std::move(value),
               Op::buffered);
}

Expression to_text(Expression value, const Type& to) {
  const Type& from = *value.type;
  const Type& text = string_type(1, kScalarTextBytes);
  const Position position = value.position;
  std::vector<Expression> operands = list_of(std::move(value));
  std::string_view name = from.is(Kind::boolean) ? "BOOL_TEXT" : "INTEGER_TEXT";
  if (from.is_real()) name = "REAL_TEXT";
  if (from.is_time()) {
    name = "TIME_TEXT";
    operands.push_back(make_constant(elementary("DINT"), {static_cast<int>(from.kind)}, position));
    operands.push_back(make_constant(elementary("BOOL"), {from.unit == 1 ? 1 : 0}, position));
  }
  return between_texts(make_intrinsic(name, text, std::move(operands), Op::buffered), to);
}

Expression from_text(Expression value, const Type& to) {
  value = between_texts(std::move(value), elementary("STRING"));
  if (to.is_time()) return apply_with("TEXT_TIME", to, std::move(value), static_cast<int>(to.kind));
  if (to.is(Kind::boolean)) return apply("TEXT_BOOL", to, std::move(value));
  return apply(to.is_real() ? "TEXT_REAL" : "TEXT_INTEGER", to, std::move(value));
}

Expression from_time(Expression value, const Type& to) {
  const Type& from = *value.type;
  if (to.is(Kind::date)) return apply("DATE_PART", to, std::move(value));
  if (to.is(Kind::time_of_day)) return apply("CLOCK_PART", to, std::move(value));
  if (to.is_time()) return cast(std::move(value), to);
  if (to.is_real()) return apply_with("REAL_UNITS", to, std::move(value), from.unit);
  return cast(apply_with("WHOLE_UNITS", elementary("LINT"), std::move(value), from.unit), to);
}

Expression to_time(Expression value, const Type& to) {
  if (!value.type->is_real()) return apply_with("MUL", to, cast(std::move(value), to), to.unit);
  // To a whole unit, as other controllers do: a REAL has too few digits to name nanoseconds.
  value = cast(apply("ROUND", elementary("LINT"), std::move(value)), to);
  return apply_with("MUL", to, std::move(value), to.unit);
}

const Type* common_number(const Type& left, const Type& right) {
  if (left.is_real() != right.is_real()) return left.is_real() ? &left : &right;
  if (left.size != right.size) return left.size > right.size ? &left : &right;
  return left.is(Kind::signed_integer) ? &right : &left;
}

/// Of two types, neither of them a literal's. Null if there is none.
const Type* common_of(const Type& left, const Type& right) {
  if (left.is_text() && right.is_text() && left.character_size() == right.character_size()) {
    return left.size >= right.size ? &left : &right;
  }
  if (same_type(left, right)) return &left;
  if (left.is_number() && right.is_number()) return common_number(left, right);
  if (left.is_time() && left.kind == right.kind) return left.unit == 1 ? &left : &right;
  for (const auto& [one, other] : {std::pair{&left, &right}, {&right, &left}}) {
    if (one->is(Kind::bits) && other->is(Kind::boolean)) return one;
    if (!other->is_integer()) continue;
    if (one->is(Kind::pointer)) return common_number(elementary("DWORD"), *other);
    if (one->is(Kind::enumeration)) return common_number(*one->element, *other);
  }
  return nullptr;
}

/// The common type of `type` and a literal. Null if there is none.
const Type* common_with_literal(const Type& type, const Expression& literal, const Type* hint) {
  if (type.is(Kind::enumeration)) return common_with_literal(*type.element, literal, hint);
  if (literal.type->is(Kind::any_real) && type.is_integer()) {
    if (type.is_untyped()) return literal.type;
    return hint != nullptr && hint->is(Kind::real) ? &hint->root() : &elementary("LREAL");
  }
  if (type.is_untyped() || converts_implicitly(literal, type)) return &type;
  if (!type.is_integer()) return nullptr;
  return common_number(type, type_for(literal.value.integer, 1, type.is(Kind::signed_integer)));
}

}  // namespace

Expression convert(Expression value, const Type& to) {
  const Type& from = value.declared_type();
  if (to.is_interface()) return to_interface(std::move(value), to);
  if (to.is_subrange() && from.is_integer()) return to_subrange(std::move(value), to);
  if (!converts_implicitly(value, to)) {
    if (from.is(Kind::any_integer) && to.is_integer()) {
      fail(value.position, "{} is outside the range of {}, {}..{}", value.value.integer, to.name,
           to.low, to.high);
    }
    const bool has_function = !from.is_untyped() && find_elementary(from.root().name) != nullptr &&
                              find_elementary(to.root().name) != nullptr;
    fail(value.position, "expected {}, but this is {}{}", to.name, describe(value),
         has_function ? fmt::format("; convert it with {}_TO_{}", from.root().name, to.root().name)
                      : "");
  }
  if (to.is_text()) return between_texts(std::move(value), to);
  if (!to.is_scalar()) return value;
  const bool finite_literal = from.is(Kind::any_real) && std::isfinite(value.value.real);
  value = cast(std::move(value), to);
  if (finite_literal && !std::isfinite(value.value.real)) {
    fail(value.position, "this number is outside the range of {}", to.name);
  }
  return value;
}

Expression convert_explicitly(Expression value, const Type& to) {
  if (value.type->is_untyped()) value = settle(std::move(value), nullptr);
  const Type& from = *value.type;
  if (!from.is_scalar() && !from.is(Kind::string)) return convert(std::move(value), to);
  if (from.is_text() && to.is_text()) return between_texts(std::move(value), to);
  if (to.is(Kind::string)) return to_text(std::move(value), to);
  if (from.is(Kind::string)) return from_text(std::move(value), to);
  if (to.is(Kind::boolean)) return apply("NONZERO", to, std::move(value));
  if (from.is_time()) return from_time(std::move(value), to);
  if (to.is_time()) return to_time(std::move(value), to);
  if (from.is_real() && !to.is_real()) return apply("ROUND", to, std::move(value));
  return cast(std::move(value), to);
}

Expression settle(Expression value, const Type* hint) {
  const Type* type = &value.declared_type();
  if (type->is(Kind::any_real)) {
    type = hint != nullptr && hint->is(Kind::real) ? hint : &elementary("LREAL");
  } else if (type->is(Kind::any_integer)) {
    const bool suits = hint != nullptr && (hint->is_integer() || hint->is(Kind::boolean)) &&
                       !hint->is_untyped() && hint->root().holds(value.value.integer);
    type = suits ? hint : &type_for(value.value.integer, 4, true);
  }
  return type->is_scalar() ? cast(std::move(value), *type) : value;
}

Expression require_integer(Expression value, std::string_view role) {
  if (!value.type->is_integer() && !value.type->is(Kind::enumeration)) {
    fail(value.position, "{} must be an integer, but this is {}", role, describe(value));
  }
  value.narrow_type = nullptr;
  return settle(std::move(value), nullptr);
}

const Type& common_type(const std::vector<Expression>& operands, const Type* hint) {
  const auto typed = std::ranges::find_if(
      operands, [](const Expression& operand) { return !operand.type->is_untyped(); });
  const Expression& first = typed == operands.end() ? operands.front() : *typed;
  const Type* common = &first.declared_type().root();
  for (const bool literals : {false, true}) {
    for (const Expression& operand : operands) {
      if (operand.type->is_untyped() != literals) continue;
      common = literals ? common_with_literal(*common, operand, hint)
                        : common_of(*common, operand.declared_type().root());
      if (common == nullptr) {
        fail(operand.position, "{} cannot be combined with {}", describe(operand), describe(first));
      }
    }
  }
  return *common;
}

const Type& unify(std::vector<Expression>& operands, const Type* hint) {
  if (common_type(operands, hint).is_untyped()) {
    for (Expression& operand : operands) operand = settle(std::move(operand), hint);
  }
  const Type& common = common_type(operands, hint);
  for (Expression& operand : operands) {
    operand = common.is_integer() ? cast(std::move(operand), common)
                                  : convert(std::move(operand), common);
  }
  return common;
}

}  // namespace vplc::st
