#include "st/check/codesys_rules.hpp"

namespace vplc::st {
namespace {

constexpr const char* kWraps = "a real outside this integer's range now wraps, as in CODESYS";

bool is_typed_integer(const Type& type) {
  return type.is_integer() && !type.is_untyped();
}

bool is_unsigned(const Expression& value) {
  return is_typed_integer(*value.type) && value.type->root().low == 0;
}

/// Whether it is an integer that carries no more bits than its type, where more are wanted.
bool is_narrow_in(const Expression& value, const Type* wanted) {
  return wanted != nullptr && wanted->is_number() && !wanted->is_untyped() &&
         is_typed_integer(*value.type) && value.type->size < wanted->size;
}

/// TIME, DATE, TOD and DT, as opposed to their long forms.
bool is_short_time(const Type& type) {
  return type.is_time() && type.unit > 1;
}

void retype(Expression& value, const Type& type) {
  value = convert_explicitly(std::move(value), type);
}

Expression long_integer(Integer value, Position position) {
  return make_constant(elementary("LINT"), {value}, position);
}

}  // namespace

bool codesys_takes_bits(const Expression& value, const Type& to) {
  if (to.is(Kind::enumeration)) return value.type->is_integer() && !to.root().is_strict;
  return value.type->is(Kind::any_integer) && to.is(Kind::signed_integer) && !to.is_subrange() &&
         value.value.integer > to.high && value.value.integer <= to.high - to.low;
}

Expression CodesysRules::unary(std::string_view sign, Expression operand, const Type* hint) {
  const Type& type = operand.type->root();
  if (sign == "-" && is_unsigned(operand) && operand.declared_type().size >= 4) {
    note("this now has a sign");
    retype(operand, integer_type(Kind::signed_integer, type.size));
  } else if (sign == "NOT" && type.is(Kind::signed_integer) && operand.narrow_type == nullptr &&
             is_narrow_in(operand, hint)) {
    note("this now has no sign");
    retype(operand, integer_type(Kind::bits, type.size));
  }
  return wrapped_time(apply_unary(sign, std::move(operand), hint));
}

Expression CodesysRules::binary(std::string_view sign, Expression left, Expression right,
                                const Type* hint) {
  if (auto result = corners_ ? corners_->binary(sign, left, right) : std::nullopt)
    return std::move(*result);
  if (is_comparison(sign)) fit_compared(sign, left, right);
  return wrapped_time(apply_binary(sign, position_, std::move(left), std::move(right), hint));
}

Expression CodesysRules::call(const StandardFunction& function, StandardCall& call) {
  static const FunctionTable of_text = text_functions();
  if (auto result = corners_ ? corners_->call(function, call) : std::nullopt)
    return std::move(*result);
  if (function.converts) return wrapped_real(conversion(function, call));
  if (of_text.contains(call.name)) return text_function(function, call);
  std::vector<Expression>& operands = call.operands;
  if (call.name == "MUX") {
    const Type& count = elementary("ULINT");
    const Expression selector = convert_explicitly(require_integer(operands[0], "K"), count);
    operands[0] = make_intrinsic(
        "MIN", count, list_of(selector, make_constant(count, {operands.size() - 2}, position_)));
  }
  if (is_comparing_function(call.name) && operands.size() == 2)
    fit_compared(call.name, operands[0], operands[1]);
  if ((call.name == "SHL" || call.name == "ABS") && is_narrow_in(operands[0], call.hint) &&
      call.hint->is_integer() && operands[0].type->size < 4) {
    note("this now keeps the bits that leave its operand");
    const Type& narrow = operands[0].type->root();
    retype(operands[0], integer_type(narrow.kind, 4));
    Expression result = function.check(call);
    result.narrow_type = &narrow;
    return result;
  }
  static const std::set<std::string, std::less<>> arithmetic{"ADD", "SUB", "MUL", "DIV"};
  const bool makes_time = call.name == "TIME" || arithmetic.contains(call.name.substr(0, 3));
  return makes_time ? wrapped_time(function.check(call)) : function.check(call);
}

Expression CodesysRules::conversion(const StandardFunction& function, StandardCall& call) {
  Expression& value = call.operands[0];
  if (function.rounds && value.type->is_real()) {
    diagnostics_.note_change(position_, "this now rounds a tie away from zero");
    value = round_away_from_zero(std::move(value), function.from);
  }
  if (function.to == nullptr) return function.check(call);
  value = function.from != nullptr ? convert(std::move(value), *function.from)
                                   : settle(std::move(value), nullptr);
  const Type& from = *value.type;
  const Type& to = *function.to;
  if (from.is_real() && to.is_integer() && value.is_constant() && value.value.real < 0x1p63) {
    retype(value, elementary("LINT"));
    if (!to.holds(value.value.integer)) diagnostics_.note_new_change(position_, kWraps);
    return convert_explicitly(std::move(value), to);
  }
  if (from.is_number() && is_short_time(to)) {
    if (is_unsigned(value) && from.size <= 4) return function.check(call);
    note("this now wraps in 32 bits with no sign");
    retype(value, elementary("LINT"));
    retype(value, elementary("UDINT"));
    call.name = "TO_" + to.name;
    return function.check(call);
  }
  if (from.is(Kind::string) && (to.is_number() || to.is(Kind::boolean))) {
    note(to.is_number() ? "this now skips tabs before the number"
                        : "this now takes only 'TRUE' and 'true' as TRUE");
    value = make_intrinsic("FIRST_WORD", from, list_of(std::move(value)));
    if (!to.is_number()) return make_intrinsic("CODESYS_TEXT_BOOL", to, std::move(call.operands));
  }
  const bool has_own_text =
      from.is_real() || from.is(Kind::time_of_day) || (from.is(Kind::duration) && from.unit == 1);
  if (to.is(Kind::string) && has_own_text) {
    note("this now gives other text for some values");
    retype(value, elementary("STRING"));
    value.name = "CODESYS_" + value.name;
    return convert_explicitly(std::move(value), to);
  }
  return from.is_time() ? wrapped_time(function.check(call)) : function.check(call);
}

Expression CodesysRules::text_function(const StandardFunction& function, StandardCall& call) {
  const auto cut = [&](Expression& text) {
    const Type& type = *text.type;
    if (!type.is(Kind::string) || type.character_size() > 1 || type.count() <= kLongestCodesysText)
      return;
    note("this now takes and gives at most 255 characters");
    text = make_intrinsic("LEFT", string_type(1, kLongestCodesysText),
                          list_of(std::move(text), long_integer(kLongestCodesysText, position_)));
  };
  const bool has_position = call.name == "MID" || call.name == "INSERT" || call.name == "REPLACE";
  if (has_position) note("this now gives other text if its position is outside the string");
  for (Expression& operand : call.operands) cut(operand);
  Expression result = function.check(call);
  if (has_position) result.name = "CODESYS_" + result.name;
  cut(result);
  return result;
}

Expression CodesysRules::wrapped_real(Expression value) {
  if (corners_) value = corners_->past_midnight(std::move(value));
  if (value.op != Op::intrinsic ||
      (value.name != "ROUND" && (value.name != "TRUNC" || value.type->size >= 4)))
    return value;
  diagnostics_.note_new_change(position_, kWraps);
  value.name = "CODESYS_WRAP";
  return value;
}

/// It is made of operations that are also worked out for constants.
Expression CodesysRules::wrapped_time(Expression value) {
  if (corners_) value = corners_->past_midnight(std::move(value));
  const Type& type = value.type->root();
  if (!is_short_time(type) || type.is(Kind::date)) return value;
  const Integer before = value.value.integer;
  value = apply_binary("/", position_,
                       make_intrinsic("CAST", elementary("LINT"), list_of(std::move(value))),
                       long_integer(type.unit, position_), nullptr);
  retype(value, elementary("UDINT"));
  retype(value, type);
  if (!value.is_constant() || value.value.integer != before) {
    note(type.is(Kind::duration)
             ? "this now counts whole milliseconds, and wraps at 0 and at 49.7 days"
             : "this now counts whole units in 32 bits");
  }
  return value;
}

void CodesysRules::fit_compared(std::string_view sign, Expression& left, Expression& right) {
  if (is_unsigned(left) == is_unsigned(right)) return;
  Expression& plain = is_unsigned(left) ? left : right;
  const Expression& other = is_unsigned(left) ? right : left;
  const bool orders = sign != "=" && sign != "<>" && sign != "EQ" && sign != "NE";
  if (orders && other.type->is(Kind::any_integer) && other.value.integer < 0) {
    fail(other.position,
         "beside a {}, CODESYS may take a negative number as a large one; convert the other side "
         "with TO_LINT",
         plain.declared_type().name);
  }
  // A choice among plain numbers is a DINT only here.
  const Type& type = other.declared_type().root();
  if (!type.is(Kind::signed_integer) || type.size < 4 || type.size != plain.declared_type().size ||
      other.op == Op::select)
    return;
  note("this now compares both sides with a sign");
  retype(plain, type);
}

void CodesysRules::note(const std::string& change) {
  diagnostics_.note_new_change(position_, change + ", as in CODESYS");
}

}  // namespace vplc::st
