// Where the operators and standard functions of CODESYS and TwinCAT differ from the standard's.
// journal/recorded-results.md has the evidence for each rule.
#pragma once

#include "st/check/codesys_corners.hpp"

namespace vplc::st {

/// Whether an assignment takes the bits of an integer that the standard would refuse.
bool codesys_takes_bits(const Expression& value, const Type& to);

/// Checks one operation, and notes it if an earlier release gave it another meaning.
class CodesysRules {
 public:
  CodesysRules(Diagnostics& diagnostics, Position position, const Dialect& dialect)
      : diagnostics_(diagnostics), position_(position) {
    if (dialect.rules >= Level::k0_8) corners_.emplace(diagnostics, position, dialect.strings);
  }

  Expression unary(std::string_view sign, Expression operand, const Type* hint);
  Expression binary(std::string_view sign, Expression left, Expression right, const Type* hint);
  Expression call(const StandardFunction& function, StandardCall& call);

 private:
  Expression conversion(const StandardFunction& function, StandardCall& call);
  Expression text_function(const StandardFunction& function, StandardCall& call);
  /// A TIME counts milliseconds in 32 bits with no sign, and a DT seconds. Others pass unchanged.
  Expression wrapped_time(Expression value);
  /// Takes a conversion whose operand, if it rounds, is whole already.
  Expression wrapped_real(Expression value);
  void fit_compared(std::string_view sign, Expression& left, Expression& right);
  void note(const std::string& change);

  Diagnostics& diagnostics_;
  Position position_;
  std::optional<CodesysCorners> corners_;
};

}  // namespace vplc::st
