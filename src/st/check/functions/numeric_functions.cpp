// Arithmetic, bit, selection and comparison functions.
#include <algorithm>

#include "st/check/functions/functions.hpp"

namespace vplc::st {
namespace {

Expression check_operator(StandardCall& call) {
  Expression result = std::move(call.operands[0]);
  for (std::size_t at = 1; at < call.operands.size(); ++at) {
    result = apply_binary(sign_of(call.name), call.position, std::move(result),
                          std::move(call.operands[at]), call.hint);
    note_sign(result);
  }
  return result;
}

/// GT(a, b, c) is a > b AND b > c.
Expression check_comparison(StandardCall& call) {
  Expression result = make_constant(elementary("BOOL"), {1}, call.position);
  for (std::size_t at = 1; at < call.operands.size(); ++at) {
    const Expression& right = call.operands[at];
    if (at + 1 < call.operands.size() && right.has_call) {
      fail(right.position, "a call in the middle of a chain of comparisons is not supported");
    }
    result = apply_binary(
        "AND", call.position, std::move(result),
        apply_binary(sign_of(call.name), call.position, call.operands[at - 1], right, nullptr),
        nullptr);
  }
  return result;
}

Expression check_real_function(StandardCall& call) {
  for (Expression& operand : call.operands) operand = require_real(std::move(operand), call.hint);
  const Type& type = unify(call.operands, call.hint);
  return make_intrinsic(call.name, type, std::move(call.operands));
}

Expression check_absolute(StandardCall& call) {
  Expression& value = call.operands[0];
  if (value.type->is(Kind::any_real)) value = settle(std::move(value), call.hint);
  const Type& type = value.type->root();
  if (!type.is_number() && !type.is(Kind::duration)) fail(value.position, "ABS needs a number");
  const Type* narrow_type = value.narrow_type;
  Expression result =
      make_intrinsic(type.is_real() ? "FABS" : "ABS", type, std::move(call.operands));
  result.narrow_type = narrow_type;
  return result;
}

Expression check_shift(StandardCall& call) {
  const Expression& given = call.operands[0];
  const bool has_no_type = given.type->is_untyped() || given.narrowed_by_hint;
  Expression value = settle(given, call.hint);
  const Type& type = value.type->root();
  if (!type.is_integer()) fail(value.position, "{} needs a bit string or an integer", call.name);
  // Some controllers wrap such a value before they shift it, and some do not. That shows in SHL
  // only where the result is used in more bits.
  const bool shows_wrap = call.name == "SHR" || (call.name == "SHL" && call.hint != nullptr &&
                                                 call.hint->size > type.size);
  if (shows_wrap && !has_no_type && type.size < 4 && may_leave(given, type)) {
    fail(call.position,
         "this operand of {0} may overflow {1}, and controllers differ in whether it wraps first; "
         "put it in TO_{1}() to wrap it, or convert one of its terms with TO_DINT() to keep all "
         "bits",
         call.name, type.name);
  }
  // A rotation needs the width that the context gives. A shift would only lose bits by it.
  const bool widens = call.name.starts_with("SH") && has_no_type && type.size < 4;
  const Type& working = widens ? elementary("DINT") : type;
  if (widens) value = convert_explicitly(given, working);
  Expression result =
      make_intrinsic(call.name, working,
                     list_of(std::move(value),
                             require_integer(std::move(call.operands[1]), "the number of places")));
  if (widens) result.narrow_type = &type;
  result.narrowed_by_hint = widens;
  return result;
}

/// No type holds both a ULINT and a negative number. But their least is a LINT, and their greatest
/// a ULINT, so each operand is first brought within that.
void fit_extremes(std::string_view name, std::vector<Expression>& operands) {
  const bool least = name == "MIN";
  const Type& result = elementary(least ? "LINT" : "ULINT");
  const Type& other = elementary(least ? "ULINT" : "LINT");
  for (Expression& operand : operands) {
    if (may_be_negative(operand) != least) {
      Expression limit = make_constant(other, {least ? result.high : 0}, operand.position);
      operand = make_intrinsic(
          name, other, list_of(convert_explicitly(std::move(operand), other), std::move(limit)));
    }
    operand = convert_explicitly(std::move(operand), result);
  }
}

bool mixes_signs(const Type& common, const std::vector<Expression>& operands) {
  return common.is_integer() && common.low == 0 && std::ranges::any_of(operands, may_be_negative);
}

Expression extreme(std::string_view name, std::vector<Expression> operands,
                   const StandardCall& call) {
  const Type* const hint = call.hint;
  if (mixes_signs(working_type(common_type(operands, hint), operands), operands))
    fit_extremes(name, operands);
  const Type& common = common_type(operands, hint);
  const Type& type = working_type(common, operands);
  const bool widens = &type != &common;
  if (widens) {
    for (Expression& operand : operands) operand = convert_explicitly(std::move(operand), type);
  } else if (!type.is(Kind::any_integer)) {
    unify(operands, hint);
  }
  if (!type.is_scalar() && !type.is(Kind::string))
    fail(operands[0].position, "{} has no order", type.name);
  const Type& result_type = type.is(Kind::any_real) ? *operands[0].type : type;
  if (type.is(Kind::string)) name = name == "MIN" ? "TEXT_MIN" : "TEXT_MAX";
  if (type.is_real() && call.prefers_last) name = name == "MIN" ? "PC_MIN" : "PC_MAX";
  Expression result = std::move(operands[0]);
  for (std::size_t at = 1; at < operands.size(); ++at) {
    result = make_intrinsic(name, result_type, list_of(std::move(result), std::move(operands[at])));
  }
  if (widens) result.narrow_type = &common;
  note_sign(result);
  return result;
}

Expression check_extreme(StandardCall& call) {
  return extreme(call.name, std::move(call.operands), call);
}

Expression check_limit(StandardCall& call) {
  Expression high = std::move(call.operands.back());
  call.operands.pop_back();
  return extreme("MIN", list_of(extreme("MAX", std::move(call.operands), call), std::move(high)),
                 call);
}

Expression check_selection(StandardCall& call) {
  Expression selector = call.name == "SEL"
                            ? convert(std::move(call.operands[0]), elementary("BOOL"))
                            : require_integer(std::move(call.operands[0]), "K");
  call.operands.erase(call.operands.begin());
  const Type& common = common_type(call.operands, call.hint);
  const bool mixed = mixes_signs(common, call.operands);
  if ((mixed || carries_more(common, call.operands))) {
    const Type& type = working_type(common, call.operands);
    if (mixed && type.low == 0) {
      fail(call.position, "no type holds both {} and a negative choice; convert one of them",
           common.name);
    }
    for (Expression& choice : call.operands) choice = convert_explicitly(std::move(choice), type);
    Expression result = make_select(std::move(selector), std::move(call.operands));
    if (&type != &common) result.narrow_type = &common;
    return result;
  }
  unify(call.operands, call.hint);
  return make_select(std::move(selector), std::move(call.operands));
}

/// Only a diagram calls it as a function.
Expression check_not(StandardCall& call) {
  return apply_unary("NOT", std::move(call.operands[0]), call.hint);
}

Expression check_move(StandardCall& call) {
  return std::move(call.operands[0]);
}

Expression check_validity(StandardCall& call) {
  const Type& boolean = elementary("BOOL");
  Expression& value = call.operands[0];
  value = call.name == "IS_VALID" ? require_real(std::move(value), nullptr)
                                  : require_integer(settle(std::move(value), nullptr), "IN");
  return make_intrinsic(call.name, boolean, std::move(call.operands));
}

/// Images are little-endian.
Expression check_byte_order(StandardCall& call) {
  Expression value = settle(std::move(call.operands[0]), call.hint);
  const Type& type = value.type->root();
  if (!type.is_scalar()) fail(value.position, "{} of {} is not supported", call.name, type.name);
  if (call.name.find("LITTLE") != std::string::npos || type.size == 1)
    return make_intrinsic("CAST", type, list_of(std::move(value)));
  return make_intrinsic("SWAP_BYTES", type, list_of(std::move(value)));
}

Expression check_bound(StandardCall& call) {
  const Type* type = call.operands[0].type;
  const Type& result = elementary("DINT");
  const bool lower = call.name == "LOWER_BOUND";
  const Expression& dimension = call.operands[1] =
      require_integer(std::move(call.operands[1]), "DIM");
  Integer remaining = dimension.is_constant() ? dimension.value.integer : 0;
  if (type->is(Kind::open_array) && remaining >= 1 && remaining <= type->rank) {
    return make_intrinsic(call.name, result, std::move(call.operands));
  }
  for (; remaining > 1 && type->is(Kind::array); --remaining) type = type->element;
  if (remaining != 1 || !type->is(Kind::array)) {
    fail(call.position, "{} needs an array, and a constant that numbers one of its dimensions",
         call.name);
  }
  return make_constant(result, {lower ? type->low : type->high}, call.position);
}

}  // namespace

std::string_view sign_of(std::string_view name) {
  static const std::map<std::string_view, std::string_view> signs{
      {"ADD", "+"}, {"SUB", "-"}, {"MUL", "*"}, {"DIV", "/"}, {"EXPT", "**"}, {"EQ", "="},
      {"NE", "<>"}, {"LT", "<"},  {"GT", ">"},  {"LE", "<="}, {"GE", ">="}};
  const auto sign = signs.find(name);
  return sign == signs.end() ? name : sign->second;
}

bool may_leave(const Expression& value, const Type& type) {
  if (value.is_constant()) return !type.holds(value.value.integer);
  if (value.type->size < 4) return false;
  const auto leaves = [&](const Expression& operand) { return may_leave(operand, type); };
  if (value.op == Op::select)
    return std::ranges::any_of(std::span(value.operands).subspan(1), leaves);
  const auto is_mask = [&](const Expression& operand) {
    return !may_be_negative(operand) && !leaves(operand);
  };
  if (value.name == "AND" && std::ranges::any_of(value.operands, is_mask)) return false;
  if (value.name == "REMAINDER" && type.low < 0) return leaves(value.operands[1]);
  static const std::set<std::string_view> within{
      "CAST", "MIN", "MAX", "ABS", "DIV", "MOD", "QUOTIENT", "REMAINDER", "AND", "OR", "XOR"};
  return !within.contains(value.name) || std::ranges::any_of(value.operands, leaves);
}

FunctionTable numeric_functions() {
  FunctionTable table;
  const auto add = [&](std::initializer_list<std::string_view> names, StandardFunction function) {
    for (const std::string_view name : names) table[name] = function;
  };
  add({"ADD", "MUL", "AND", "OR", "XOR"}, {"IN1...", check_operator});
  add({"SUB", "DIV", "MOD", "EXPT", "NE"}, {"IN1 IN2", check_operator});
  add({"GT", "GE", "EQ", "LE", "LT"}, {"IN1...", check_comparison});
  add({"SQRT", "LN", "LOG", "EXP", "SIN", "COS", "TAN", "ASIN", "ACOS", "ATAN"},
      {"IN", check_real_function});
  add({"ATAN2"}, {"Y X", check_real_function});
  add({"ABS"}, {"IN", check_absolute});
  add({"SHL", "SHR", "ROL", "ROR"}, {"IN N", check_shift});
  add({"MIN", "MAX"}, {"IN1...", check_extreme});
  add({"LIMIT"}, {"MN IN MX", check_limit});
  add({"SEL"}, {"G IN0 IN1", check_selection});
  add({"MUX"}, {"K IN0...", check_selection});
  add({"NOT"}, {"IN", check_not});
  add({"MOVE"}, {"IN", check_move});
  add({"IS_VALID", "IS_VALID_BCD"}, {"IN", check_validity});
  add({"TO_BIG_ENDIAN", "TO_LITTLE_ENDIAN", "FROM_BIG_ENDIAN", "FROM_LITTLE_ENDIAN",
       "BIG_ENDIAN_TO", "LITTLE_ENDIAN_TO"},
      {"IN", check_byte_order});
  add({"LOWER_BOUND", "UPPER_BOUND"}, {"ARR DIM", check_bound});
  return table;
}

}  // namespace vplc::st
