// The rare values for which an operation of CODESYS on a PC gives another result than the
// standard's. Revisions with the rules of 0.7 have none of these. journal/recorded-results.md has
// the evidence for each.
#pragma once

#include "st/check/functions/functions.hpp"

namespace vplc::st {

inline constexpr std::uint32_t kLongestCodesysText = 255;

/// Each function gives nothing if the usual check is right, perhaps after changing the operands.
class CodesysCorners {
 public:
  CodesysCorners(Diagnostics& diagnostics, Position position, Strings strings)
      : diagnostics_(diagnostics), position_(position), strings_(strings) {}

  std::optional<Expression> binary(std::string_view sign, Expression& left, Expression& right);
  std::optional<Expression> call(const StandardFunction& function, StandardCall& call);
  /// Takes any result. A time of day does not wrap at midnight.
  Expression past_midnight(Expression value);

 private:
  std::optional<Expression> scaled_time(std::string_view sign, const Expression& time,
                                        const Expression& factor);
  std::optional<Expression> extreme(const StandardFunction& function, StandardCall& call);
  void shift(StandardCall& call);
  std::optional<Expression> conversion(const Expression& value, const Type& to);
  std::optional<Expression> from_text(const Expression& value, const Type& to);
  std::optional<Expression> from_long_time(const Expression& value, const Type& to);
  void note(std::string_view change);

  Diagnostics& diagnostics_;
  Position position_;
  Strings strings_;
};

}  // namespace vplc::st
