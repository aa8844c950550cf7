// Arithmetic with the results of runtime/*.h. Each gives nothing for a macro that it does not know.
#pragma once

#include "st/types/type.hpp"

namespace vplc::st {

std::optional<double> fold_reals(std::string_view name, double left, double right);
/// The result has yet to be wrapped to `type`.
std::optional<Integer> fold_integers(std::string_view name, Integer left, Integer right,
                                     const Type& type);

template <typename Number>
std::optional<Integer> fold_comparison(std::string_view name, Number left, Number right) {
  if (name == "EQ" || name == "NE") return (left == right) == (name == "EQ");
  if (name == "LT" || name == "GE") return (left < right) == (name == "LT");
  if (name == "GT" || name == "LE") return (left > right) == (name == "GT");
  return name == "NONZERO" ? std::optional<Integer>(left != 0) : std::nullopt;
}

}  // namespace vplc::st
