// Logix works out a whole instruction or expression in one type: the highest among its operands and
// its destination.
#include <cmath>

#include "st/front/l5x/operands.hpp"
#include "st/front/l5x/values.hpp"
#include "st/front/text/literals.hpp"

namespace vplc::st::logix {
namespace {

enum class Role : std::uint8_t { arithmetic, real_only, bitwise, logical, comparison };

struct Operation {
  Role role = Role::arithmetic;
  std::size_t operands = 1;
  std::string_view pattern;
  /// If that differs.
  std::string_view for_integers;
};

const Operation& find_operation(std::string_view sign, std::size_t operands, Position position) {
  static const std::map<std::string, std::string> synonyms{
      {"&", "AND"},    {"SQR", "SQRT"},   {"TRN", "TRUNC"},  {"ASN", "ASIN"}, {"ACS", "ACOS"},
      {"ATN", "ATAN"}, {"TOD", "TO_BCD"}, {"FRD", "BCD_TO"}, {"ADD", "+"},    {"SUB", "-"},
      {"MUL", "*"},    {"DIV", "/"},      {"XPY", "**"},     {"EXPT", "**"}};
  static const std::map<std::string, Operation> all{
      {"+", {Role::arithmetic, 2, "_0 + _1"}},
      {"-", {Role::arithmetic, 2, "_0 - _1"}},
      {"*", {Role::arithmetic, 2, "_0 * _1"}},
      {"/", {Role::arithmetic, 2, "_0 / _1", "LOGIX__DIV(_0, _1)"}},
      {"MOD", {Role::arithmetic, 2, "LOGIX__REAL_MOD(_0, _1)", "LOGIX__MOD(_0, _1)"}},
      {"**", {Role::arithmetic, 2, "EXPT(_0, _1)", "LOGIX__POWER(_0, _1)"}},
      {"NEG", {Role::arithmetic, 1, "-_0"}},
      {"ABS", {Role::arithmetic, 1, "ABS(_0)"}},
      {"TRUNC", {Role::arithmetic, 1, "LOGIX__WHOLE(_0)", "_0"}},
      {"SQRT", {Role::arithmetic, 1, "SQRT(ABS(_0))", "LOGIX__ROOT(_0)"}},
      {"SIN", {Role::real_only, 1, "SIN(_0)"}},
      {"COS", {Role::real_only, 1, "COS(_0)"}},
      {"TAN", {Role::real_only, 1, "TAN(_0)"}},
      {"ASIN", {Role::real_only, 1, "ASIN(_0)"}},
      {"ACOS", {Role::real_only, 1, "ACOS(_0)"}},
      {"ATAN", {Role::real_only, 1, "ATAN(_0)"}},
      {"ATAN2", {Role::real_only, 2, "ATAN2(_0, _1)"}},
      {"LN", {Role::real_only, 1, "LN(_0)"}},
      {"LOG", {Role::real_only, 1, "LOG(_0)"}},
      {"DEG", {Role::real_only, 1, "_0 * 57.29577951308232"}},
      {"RAD", {Role::real_only, 1, "_0 * 0.017453292519943295"}},
      {"TO_BCD", {Role::bitwise, 1, "TO_BCD_DINT(_0)"}},
      {"BCD_TO", {Role::bitwise, 1, "BCD_TO_DINT(_0)"}},
      {"AND", {Role::bitwise, 2, "_0 AND _1"}},
      {"OR", {Role::bitwise, 2, "_0 OR _1"}},
      {"XOR", {Role::bitwise, 2, "_0 XOR _1"}},
      {"NOT", {Role::bitwise, 1, "NOT _0"}},
      {"&&", {Role::logical, 2, "_0 AND _1"}},
      {"||", {Role::logical, 2, "_0 OR _1"}},
      {"^^", {Role::logical, 2, "_0 XOR _1"}},
      {"!", {Role::logical, 1, "NOT _0"}},
      {"=", {Role::comparison, 2}},
      {"<>", {Role::comparison, 2}},
      {"<", {Role::comparison, 2}},
      {"<=", {Role::comparison, 2}},
      {">", {Role::comparison, 2}},
      {">=", {Role::comparison, 2}}};
  const std::string key = sign == "-" && operands == 1 ? "NEG" : upper(sign);
  const auto found = all.find(synonyms.contains(key) ? synonyms.at(key) : key);
  if (found == all.end()) refuse(position, "the function {} is not supported", key);
  if (found->second.operands != operands)
    fail(position, "{} takes {} operands", key, found->second.operands);
  return found->second;
}

}  // namespace

/// A value, or an operation with the type that its operands give it.
struct Operands::Term {
  Value value;
  std::string_view sign;
  Role role = Role::arithmetic;
  std::vector<Term> operands;
};

const DataType& common_type(const DataType& one, const DataType& other) {
  return *std::ranges::max(std::array{&atomic("DINT"), &one, &other}, {}, &DataType::rank);
}

Value Operands::literal(const Expression& source, bool is_negative) {
  if (source.form == Form::string) {
    const std::string bytes = read_string(source.text, here());
    const DataType& type = project_.types.string_of(bytes.size() + 1, here());
    const Tag constant{.type = &type, .variable = fmt::format("__Text{}", needs_.strings.size())};
    return place(needs_.strings.try_emplace(bytes, constant).first->second);
  }
  const Number given =
      read_number(fmt::format("{}{}", is_negative ? "-" : "", source.text), here());
  Expression digits = number(given.integer);
  if (given.type->is(Shape::real)) {
    if (!std::isfinite(given.real)) {
      const int sign = std::isnan(given.real) ? 0 : given.real < 0 ? -1 : 1;
      return {code("LOGIX__REAL_MOD(TO_REAL(_0), REAL#0.0)", {number(sign)}), given.type};
    }
    digits = node(Form::number, fmt::format("{:.17e}", std::abs(given.real)));
    if (is_negative) digits = code("-_0", {digits});
  }
  return {node(Form::typed, given.type->name, {digits}), given.type};
}

Operands::Term Operands::term(const Expression& source) {
  if (source.form == Form::number || source.form == Form::string) return {literal(source, false)};
  if (source.form == Form::unary && source.text == "-" && source.operands[0].form == Form::number)
    return {literal(source.operands[0], true)};
  if (const std::string word = upper(source.text);
      source.form == Form::name && (word == "TRUE" || word == "FALSE") && !is_tag(word))
    return {{boolean(word == "TRUE"), &atomic("BOOL")}};
  if (source.form != Form::unary && source.form != Form::binary && source.form != Form::call)
    return {place(source)};
  Term made{{}, source.text, find_operation(source.text, source.operands.size(), here()).role};
  const DataType* type = &atomic(made.role == Role::real_only ? "REAL" : "DINT");
  for (const Expression& each : source.operands) {
    const DataType& own = *made.operands.emplace_back(term(each)).value.type;
    if (made.role == Role::bitwise && own.is(Shape::boolean)) made.role = Role::logical;
    if (made.role != Role::bitwise || own.is(Shape::integer)) type = &common_type(*type, own);
  }
  made.value.type = made.role >= Role::logical ? &atomic("BOOL") : type;
  return made;
}

Value Operands::worked_out(const Term& source, const DataType* target) {
  if (source.operands.empty()) return source.value;
  const DataType* type = source.value.type;
  if (source.role == Role::comparison) {
    const Term& left = source.operands[0];
    const Term& right = source.operands[1];
    return {compare(source.sign, worked_out(left, right.value.type),
                    worked_out(right, left.value.type)),
            type};
  }
  if (target != nullptr && source.role < Role::bitwise) type = &common_type(*type, *target);
  std::vector<Expression> operands;
  for (const Term& each : source.operands) {
    Value value = worked_out(each, type);
    if (const std::string sign = upper(source.sign); sign == "FRD" || sign == "BCD_TO") {
      if (value.type->size < 4)
        diagnostics().note_new_change(here(), "the top digit here is no longer taken for a sign");
      value = zero_filled(std::move(value));
    }
    operands.push_back(source.role == Role::logical ? truth(value) : convert(value, *type));
  }
  Expression result = apply(source.sign, *type, operands);
  // It means the same, and tells an Attempt that the left side may guard a subscript on the right.
  if (source.role == Role::logical && project_.has_fault_routines &&
      project_.rules >= Level::k0_9) {
    if (result.text == "AND") result.text = "AND_THEN";
    if (result.text == "OR") result.text = "OR_ELSE";
  }
  return {std::move(result), type};
}

Value Operands::evaluate(const Expression& source, const DataType* target) {
  return worked_out(term(source), target);
}

Expression Operands::apply(std::string_view sign, const DataType& type,
                           const std::vector<Expression>& operands) {
  const Operation& operation = find_operation(sign, operands.size(), here());
  const bool differs = type.is(Shape::integer) && !operation.for_integers.empty();
  return code(differs ? operation.for_integers : operation.pattern,
              {operands[0], operands.size() > 1 ? operands[1] : Expression()});
}

Expression Operands::truth(const Value& value) {
  if (!value.type->is_scalar()) fail_type(value, "a BOOL");
  return value.type->is_number() ? code("_0 <> 0", {value.code}) : read(value);
}

Expression Operands::convert(const Value& value, const DataType& type) {
  const DataType& from = *value.type;
  if (type.is(Shape::unknown)) throw CompileError{};
  if (&from == &type) return read(value);
  if (!from.is_scalar() || !type.is_scalar()) fail_type(value, type.name);
  if (type.is(Shape::boolean)) return truth(value);
  const bool rounds = from.is(Shape::real) && type.is(Shape::integer);
  return call(name("TO_" + type.name),
              syntax::nodes(rounds ? code("LOGIX__ROUND(_0)", {value.code}) : read(value)));
}

Value Operands::zero_filled(Value value) {
  if (value.type->is(Shape::real)) return {convert(value, atomic("DINT")), &atomic("DINT")};
  if (!value.type->is(Shape::integer)) fail_type(value, "an integer");
  if (value.type->size >= 4) return value;
  const DataType& type = atomic(value.type->size == 1 ? "USINT" : "UINT");
  return {convert(value, type), &type};
}

Expression Operands::compare(std::string_view sign, const Value& left, const Value& right) {
  if (left.type->capacity != 0 && right.type->capacity != 0) {
    return binary(sign, code("LOGIX__ORDER(_0, _1)", {string_of(left), string_of(right)}),
                  number(0));
  }
  const DataType& type = common_type(*left.type, *right.type);
  return binary(sign, convert(left, type), convert(right, type));
}

Expression Operands::string_of(const Value& value) {
  if (value.type->capacity == 0) fail_type(value, "a string");
  return code("_0 * 65536 + _1", {address(value), number(value.type->capacity)});
}

void Operands::store(const Value& target, const Value& value) {
  const DataType& type = *target.type;
  if (type.capacity != 0 && &type != value.type)
    return put("LOGIX__MID(_0, 65535, 1, _1);", {string_of(value), string_of(writable(target))});
  write(target, convert(value, type));
}

void Operands::store_result(const Value& target, const Value& value) {
  const DataType& type = *target.type;
  if (!project_.reads_flags || !type.is_number()) return store(target, value);
  const Expression result = held(convert(value, type), type.name);
  write(target, result);
  put("_1 := _0 < 0; _2 := _0 = 0;", {result, name(kNegative), name(kZero)});
}

}  // namespace vplc::st::logix
