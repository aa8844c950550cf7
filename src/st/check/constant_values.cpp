// Works out a value where only a constant will do. Elsewhere most of these operations are left to
// the C compiler, so that a program's code does not depend on how much is known here.
#include <algorithm>
#include <cmath>

#include "st/check/folding.hpp"
#include "st/check/operations.hpp"
#include "st/runtime/services.hpp"

namespace vplc::st {
namespace {

std::optional<double> real_result(std::string_view name, double left, double right) {
  static const std::map<std::string_view, double (*)(double)> functions{
      {"SIN", kServices.sin},   {"COS", kServices.cos},   {"TAN", kServices.tan},
      {"ASIN", kServices.asin}, {"ACOS", kServices.acos}, {"ATAN", kServices.atan},
      {"LN", kServices.ln},     {"LOG", kServices.log},   {"EXP", kServices.exp}};
  if (functions.contains(name)) return functions.at(name)(left);
  if (name == "ATAN2") return kServices.atan2(left, right);
  if (name == "EXPT") return right == 2 ? left * left : kServices.pow(left, right);
  if (name == "SQRT") return std::sqrt(left);
  if (name == "FABS") return std::abs(left);
  if (name == "ROUND_AWAY") return std::round(left);
  if (name == "MIN" || name == "PC_MIN") return std::min(left, right);
  if (name == "MAX" || name == "PC_MAX") return std::max(left, right);
  return std::nullopt;
}

/// Gives none outside the range of `type`, where the tools differ.
std::optional<Integer> whole_result(std::string_view name, double real, const Type& type) {
  if (name != "TRUNC" && name != "PC_TRUNC" && name != "CODESYS_WRAP") return std::nullopt;
  if (!(std::abs(real) < (name == "PC_TRUNC" ? 0x1p31 : 0x1p63))) return std::nullopt;
  const auto whole = static_cast<Integer>(real);
  return type.holds(whole) ? std::optional(whole) : std::nullopt;
}

std::optional<Integer> integer_result(std::string_view name, Integer left, Integer right,
                                      const Type& type) {
  const Integer bits = Integer{8} * type.size;
  if (name == "WHOLE_UNITS" || name == "QUOTIENT") return left / right;
  if (name == "REMAINDER") return left % right;
  if (name == "SHR" && right >= 0) return left >> std::min(right, bits);
  if (name == "SHL" && right >= 0) return right < bits ? left * (Integer{1} << right) : 0;
  if ((name == "ROL" || name == "ROR") && right >= 0) {
    const Integer places = name == "ROL" ? right % bits : (bits - right % bits) % bits;
    const Integer pattern = left & ((Integer{1} << bits) - 1);
    return pattern << places | pattern >> (bits - places);
  }
  return std::nullopt;
}

std::optional<Constant> text_result(const Expression& call) {
  const Expression& first = call.operands.front();
  if (call.name == "LEN")
    return Constant{static_cast<Integer>(first.value.bytes.size() / first.type->character_size())};
  if (call.name != "CONCAT") return std::nullopt;
  Constant joined;
  for (const Expression& part : call.operands) joined.bytes += part.value.bytes;
  return joined;
}

/// The operands are constants.
std::optional<Constant> result_of(const Expression& call) {
  const Type& type = *call.type;
  const Type& from = *call.operands.front().type;
  const Constant& left = call.operands.front().value;
  const Constant& right = call.operands.back().value;
  if (call.name == "EXACT") return left;
  if (from.is(Kind::string)) return text_result(call);
  if (type.is_real()) {
    const std::optional<double> real =
        call.name == "REAL_UNITS"
            ? static_cast<double>(left.integer) / static_cast<double>(right.integer)
            : real_result(call.name, left.real, right.real);
    if (!real || !std::isfinite(*real)) return std::nullopt;
    return Constant{.real = type.size == 4 ? static_cast<float>(*real) : *real};
  }
  std::optional<Integer> result;
  if (type.is(Kind::boolean)) {
    result = from.is_real() ? fold_comparison(call.name, left.real, right.real)
                            : fold_comparison(call.name, left.integer, right.integer);
  } else if (type.is_integer()) {
    result = from.is_real() ? whole_result(call.name, left.real, type)
                            : integer_result(call.name, left.integer, right.integer, type);
  }
  return result ? std::optional(Constant{wrap(*result, type)}) : std::nullopt;
}

}  // namespace

std::optional<Bytes> constant_bytes(const Expression& value) {
  if (value.op == Op::variable) {
    const bool known = value.variable->constant && value.variable->storage != Storage::reference;
    return known ? std::optional(initial_bytes(*value.variable)) : std::nullopt;
  }
  if (value.op != Op::member && !(value.op == Op::index && value.operands[1].is_constant()))
    return {};
  const Expression& whole = value.operands[0];
  const std::optional<Bytes> bytes = constant_bytes(whole);
  if (!bytes) return {};
  if (value.op == Op::member) {
    const ByteView part = member_bytes(*value.variable, *bytes);
    return Bytes(part.begin(), part.end());
  }
  const Integer offset = (value.operands[1].value.integer - whole.type->low) * value.type->size;
  if (offset < 0 || offset + value.type->size > bytes->size()) return {};
  const auto first = bytes->begin() + static_cast<std::ptrdiff_t>(offset);
  return Bytes(first, first + value.type->size);
}

Expression worked_out(Expression value) {
  std::vector<Expression>& operands = value.operands;
  if (value.op == Op::member || value.op == Op::index) {
    for (Expression* part = &value; part->op == Op::member || part->op == Op::index;
         part = part->operands.data()) {
      if (part->op == Op::index) part->operands[1] = worked_out(std::move(part->operands[1]));
    }
    const std::optional<Bytes> bytes = constant_bytes(value);
    return bytes ? make_constant(*value.type, load(*value.type, *bytes), value.position) : value;
  }
  if (operands.empty() || (value.op != Op::intrinsic && value.op != Op::checked &&
                           value.op != Op::buffered && value.op != Op::select))
    return value;
  for (Expression& operand : operands) operand = worked_out(std::move(operand));
  if (!std::ranges::all_of(operands, &Expression::is_constant)) return value;
  const Integer first = operands[0].value.integer;
  if (value.op == Op::select) {
    if (first < 0 || first + 1 >= operands.size()) return value;
    return std::move(operands[static_cast<std::size_t>(first) + 1]);
  }
  if (value.name == "IN_RANGE") {
    const bool fits = first >= operands[1].value.integer && first <= operands[2].value.integer;
    return fits ? make_constant(*value.type, {first}, value.position) : value;
  }
  if (std::optional<Constant> result = result_of(value))
    return make_constant(*value.type, std::move(*result), value.position);
  return make_intrinsic(value.name, *value.type, std::move(operands), value.op);
}

}  // namespace vplc::st
