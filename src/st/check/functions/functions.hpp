// The standard functions, as typing rules that build intrinsics.
#pragma once

#include "st/check/operations.hpp"

namespace vplc::st {

struct StandardCall {
  std::string name;  ///< In capitals.
  Position position;
  std::vector<Expression> operands;
  const Type* hint = nullptr;
  /// MIN and MAX give the later of two reals that have no order.
  bool prefers_last = false;
};

struct StandardFunction {
  /// Names with spaces between. A last name such as "IN1..." stands for two or more.
  std::string_view parameters;
  Expression (*check)(StandardCall& call) = nullptr;
  std::size_t outputs = 0;  ///< How many of the last parameters are outputs.
  /// For a conversion, the type of the argument if its name gives one.
  const Type* from = nullptr;
  bool converts = false;
  /// It rounds a real argument to a whole number.
  bool rounds = false;
  /// The result of a plain conversion, which neither truncates nor has to do with BCD.
  const Type* to = nullptr;

  /// What the arguments should be, given what the result should be.
  [[nodiscard]] const Type* hint(const Type* result) const { return converts ? from : result; }
};

using FunctionTable = std::map<std::string_view, StandardFunction>;

std::optional<StandardFunction> find_standard_function(const std::string& name);
std::vector<std::string> standard_function_names();
/// The parameters of a call with `count` arguments, or of the nearest valid call.
std::vector<std::string> parameter_names(const StandardFunction& function, std::size_t count);

/// The operator that a function such as ADD or GT stands for. Any other name stays.
std::string_view sign_of(std::string_view name);
/// Whether a value that is worked out in 32 bits may lie outside the narrower `type`.
bool may_leave(const Expression& value, const Type& type);

/// The groups of functions.
FunctionTable numeric_functions();
FunctionTable text_functions();
FunctionTable time_functions();
FunctionTable logix_functions();
/// Such as INT_TO_REAL, TO_INT, REAL_TRUNC_INT and WORD_BCD_TO_UINT.
std::optional<StandardFunction> find_conversion(std::string_view name);
/// A conversion between a TIME or TOD and a number, as matiec makes it: in seconds. Nothing for any
/// other call.
std::optional<Expression> convert_in_seconds(const StandardCall& call);
/// The nearest whole real to `value`, taken as a `from` unless that is null.
Expression round_away_from_zero(Expression value, const Type* from);

}  // namespace vplc::st
