#include "base/suggest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

namespace vplc {
namespace {

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column < row.size(); ++column) {
      const bool same =
          std::toupper(letter) == std::toupper(static_cast<unsigned char>(to[column - 1]));
      const std::size_t best =
          std::min({row[column] + 1, row[column - 1] + 1, diagonal + (same ? 0 : 1)});
      diagonal = std::exchange(row[column], best);
    }
  }
  return row.back();
}

}  // namespace

std::string suggestion(std::string_view wanted, const std::vector<std::string>& names) {
  std::size_t best = std::min<std::size_t>((wanted.size() + 2) / 3, 3) + 1;
  std::string result;
  for (const std::string& name : names) {
    const std::size_t distance = edit_distance(wanted, name);
    // Of two that are as near, swapped letters are the likelier slip.
    const bool wins_tie =
        distance == best && !result.empty() && std::ranges::is_permutation(wanted, name);
    if ((distance < best || wins_tie) && distance < wanted.size()) {
      best = distance;
      result = fmt::format("; did you mean '{}'?", name);
    }
  }
  return result;
}

std::string suggestion_or_list(std::string_view wanted, const std::vector<std::string>& names) {
  constexpr std::size_t kMostListed = 5;
  if (std::string near = suggestion(wanted, names); !near.empty() || names.empty()) return near;
  const auto listed = std::span(names).first(std::min(names.size(), kMostListed));
  const std::size_t others = names.size() - listed.size();
  return fmt::format("; it has {}{}", fmt::join(listed, ", "),
                     others > 0 ? fmt::format(" and {} more", others) : "");
}

}  // namespace vplc
