#include "st/check/codesys_corners.hpp"

#include <algorithm>

namespace vplc::st {
namespace {

constexpr const char* kNoSign = "an LTIME now has no sign here";

bool is_duration(const Expression& value) {
  return value.type->is(Kind::duration);
}

bool is_long_time(const Expression& value) {
  return is_duration(value) && value.type->unit == 1;
}

/// The time at which a chart's action ends, which no author has written.
bool is_made(const Expression& value) {
  return value.op == Op::member && value.variable->name.starts_with("__");
}

bool is_real(const Expression& value) {
  return value.type->is_real();
}

/// The same bits, whatever the types count.
Expression as(const Type& type, Expression value) {
  return make_intrinsic("CAST", type, list_of(std::move(value)));
}

Expression as(const char* type, Expression value) {
  return as(elementary(type), std::move(value));
}

Expression number(Integer value, Position position) {
  return make_constant(elementary("ANY_INT"), {value}, position);
}

}  // namespace

std::optional<Expression> CodesysCorners::binary(std::string_view sign, Expression& left,
                                                 Expression& right) {
  if (is_duration(left) && is_duration(right)) {
    if (!is_comparison(sign) || sign == "=" || sign == "<>" ||
        (!is_long_time(left) && !is_long_time(right)) || is_made(right))
      return std::nullopt;
    note(kNoSign);
    return apply_binary(sign, position_, as("ULINT", left), as("ULINT", right), nullptr);
  }
  if (is_duration(left)) return scaled_time(sign, left, right);
  if (is_duration(right) && sign == "*") return scaled_time(sign, right, left);
  if ((sign != "/" && sign != "MOD") || !left.type->is_integer() || !right.type->is_integer())
    return std::nullopt;
  for (const auto& [wide, other] : {std::pair{&left, &right}, {&right, &left}}) {
    if (wide->type->is_untyped() || wide->declared_type().size < 8 || may_be_negative(*wide) ||
        !may_be_negative(*other))
      continue;
    note("this now divides with a sign");
    *wide = convert_explicitly(std::move(*wide), elementary("LINT"));
  }
  return std::nullopt;
}

/// A TIME is worked out as a UDINT of milliseconds, and an LTIME as a ULINT.
std::optional<Expression> CodesysCorners::scaled_time(std::string_view sign, const Expression& time,
                                                      const Expression& factor) {
  if (!factor.type->is_integer() || (sign != "*" && sign != "/")) return std::nullopt;
  const bool is_long = is_long_time(time);
  if (sign == "*") {
    // Up to this, the longest TIME gives no more nanoseconds than 63 bits hold.
    constexpr Integer kSmall = 2000;
    const Integer known = factor.value.integer;
    if (is_long || (factor.is_constant() && known >= -kSmall && known <= kSmall))
      return std::nullopt;
    note("a product of over 292 years now wraps as a shorter one does");
  } else if (is_long) {
    note(kNoSign);
  } else if (may_be_negative(factor) && factor.declared_type().size <= 4) {
    note("a negative divisor now counts as a large one");
  } else {
    return std::nullopt;
  }
  const Type& count = elementary(is_long ? "ULINT" : "UDINT");
  const Expression units =
      apply_binary("/", position_, as("LINT", time), number(time.type->unit, position_), nullptr);
  return convert_explicitly(
      apply_binary(sign, position_, as(count, units), convert_explicitly(factor, count), nullptr),
      time.type->root());
}

std::optional<Expression> CodesysCorners::call(const StandardFunction& function,
                                               StandardCall& call) {
  const std::string& name = call.name;
  std::vector<Expression>& operands = call.operands;
  if (name == "TRUNC" || name == "TRUNC_INT") {
    note("a real outside the range of DINT now counts as the lowest DINT");
    Expression whole = function.check(call);
    whole.name = "PC_TRUNC";
    return whole;
  }
  if (function.to != nullptr) {
    return conversion(function.from != nullptr ? convert(operands[0], *function.from) : operands[0],
                      *function.to);
  }
  if (name == "MIN" || name == "MAX" || name == "LIMIT") return extreme(function, call);
  if (name == "SHL" || name == "SHR" || name == "ROL" || name == "ROR") {
    shift(call);
  } else if (name == "EXPT") {
    const Type& base = *operands[0].type;
    const Type& exponent = *operands[1].type;
    const auto is_mixed = [](const Type& one, const Type& other) {
      return &one.root() == &elementary("REAL") && other.is_integer() && !other.is_untyped();
    };
    if (!is_mixed(base, exponent) && !is_mixed(exponent, base)) return std::nullopt;
    note("this is now worked out as an LREAL");
    operands[0] = convert(std::move(operands[0]), elementary("LREAL"));
  } else if (operands.size() == 2) {
    return binary(sign_of(name), operands[0], operands[1]);
  }
  return std::nullopt;
}

std::optional<Expression> CodesysCorners::extreme(const StandardFunction& function,
                                                  StandardCall& call) {
  std::vector<Expression>& operands = call.operands;
  if (std::ranges::all_of(operands, is_duration) && std::ranges::any_of(operands, is_long_time)) {
    note(kNoSign);
    for (Expression& operand : operands) operand = as("ULINT", std::move(operand));
    return as("LTIME", function.check(call));
  }
  if (std::ranges::any_of(operands, is_real)) {
    note("beside a not-a-number, this now gives the later operand");
    call.prefers_last = true;
  }
  return std::nullopt;
}

void CodesysCorners::shift(StandardCall& call) {
  const Expression& given = call.operands[0];
  const Type& type = *settle(given, call.hint).type;
  if (!type.is_integer()) return;
  if (call.name.starts_with("RO")) {
    if (call.hint == nullptr || !call.hint->is_number() || call.hint->size <= type.size ||
        given.narrow_type == nullptr || given.narrowed_by_hint || given.name == "SHL" ||
        !may_leave(given, type))
      return;
    fail(position_,
         "this operand may overflow {0}, and CODESYS then keeps bits that it has not rotated; put "
         "it in TO_{0}()",
         type.name);
  }
  Expression& places = call.operands[1];
  // CODESYS works out plain numbers in 64 bits.
  const bool is_long = type.size == 8 || (given.type->is_untyped() && places.is_constant());
  const Integer last = is_long ? 63 : 31;
  if (!places.type->is_integer() ||
      (places.is_constant() && places.value.integer >= 0 && places.value.integer <= last))
    return;
  note(fmt::format("this now takes its number of places modulo {}", last + 1));
  places = apply_binary("AND", position_, convert_explicitly(std::move(places), elementary("DINT")),
                        number(last, position_), nullptr);
}

std::optional<Expression> CodesysCorners::conversion(const Expression& value, const Type& to) {
  const Type& from = *value.type;
  if (from.is(Kind::string)) return from_text(value, to);
  if (is_long_time(value)) return from_long_time(value, to);
  if (&from.root() == &elementary("TOD") && &to == &elementary("LTIME")) {
    fail(position_,
         "CODESYS takes these milliseconds as nanoseconds; write TO_LTIME(TO_TIME(...)) for the "
         "time since midnight");
  }
  if (!value.has_call || !to.is(Kind::date) ||
      (!from.is(Kind::date_and_time) && !from.is(Kind::time_of_day)))
    return std::nullopt;
  note("this now makes the call in its argument twice");
  return make_intrinsic("SUB", to,
                        list_of(value, make_intrinsic("CLOCK_PART", from.root(), list_of(value))));
}

std::optional<Expression> CodesysCorners::from_text(const Expression& value, const Type& to) {
  const Type& from = *value.type;
  if (to.is_integer()) {
    note(
        "this now gives another number for some malformed text, and 0 for a minus that its type "
        "lacks");
    return make_intrinsic("PC_TEXT_INTEGER", to, list_of(value));
  }
  if (!to.is(Kind::string)) return std::nullopt;
  const bool keeps_width = to.character_size() == from.character_size();
  const bool narrows = !keeps_width && to.character_size() == 1;
  const std::uint32_t most = keeps_width ? to.count() : kLongestCodesysText;
  if (from.count() > most) note(fmt::format("this now gives at most {} characters", most));
  std::string_view name = "RECODE";
  std::uint32_t length = from.count();
  if (strings_ == Strings::utf8 && !keeps_width) {
    name = narrows ? "PC_TO_UTF8" : "PC_FROM_UTF8";
    length *= narrows ? 3 : 1;
  } else if (narrows) {
    note("a character above 255 now gives its low byte");
    name = "PC_LOW_BYTES";
  } else if (length <= most) {
    return std::nullopt;
  }
  return make_intrinsic(name, string_type(to.character_size(), std::min(length, most)),
                        list_of(value), Op::buffered);
}

std::optional<Expression> CodesysCorners::from_long_time(const Expression& value, const Type& to) {
  const bool shortens = &to == &elementary("TIME");
  if (!to.is_real() && !to.is(Kind::string) && !shortens) return std::nullopt;
  note(kNoSign);
  Expression count = as("ULINT", value);
  if (shortens) {
    count = as("UDINT", apply_binary("/", position_, count, number(to.unit, position_), nullptr));
  } else if (to.is(Kind::string)) {
    count = make_intrinsic("PC_LONG_TIME_TEXT", string_type(1, kScalarTextBytes), list_of(count),
                           Op::buffered);
  }
  return convert_explicitly(std::move(count), to);
}

Expression CodesysCorners::past_midnight(Expression value) {
  if (value.op != Op::intrinsic || value.name != "CLOCK_PART" ||
      &value.operands[0].type->root() != &value.type->root())
    return value;
  note("this time of day now goes on past midnight");
  return std::move(value.operands[0]);
}

void CodesysCorners::note(std::string_view change) {
  diagnostics_.note_new_rule(Level::k0_8, position_, fmt::format("{}, as in CODESYS", change));
}

}  // namespace vplc::st
