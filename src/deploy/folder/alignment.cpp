#include "deploy/folder/alignment.hpp"

#include <algorithm>
#include <unordered_map>

namespace vplc::deploy {
namespace {

/// With more pairs of equal lines to weigh than this, no line counts as certain.
constexpr std::size_t kMostPairs = 4'000'000;

/// A line of each text, which are equal.
struct Pair {
  std::size_t from = 0;
  std::size_t to = 0;
  /// The most lines that an edit which keeps this pair can keep before it, and after it.
  std::size_t before = 0;
  std::size_t after = 0;
};

/// Those that an edit which keeps `kept` lines can reach, by rising `from` and then falling `to`.
std::vector<Pair> pairs_of(const Lines& from, const Lines& to, std::size_t kept) {
  std::unordered_map<std::string_view, std::vector<std::size_t>> places;
  for (std::size_t at = 0; at < to.size(); ++at) places[to[at]].push_back(at);
  std::vector<Pair> pairs;
  for (std::size_t at = 0; at < from.size(); ++at) {
    const std::vector<std::size_t>& equal = places[from[at]];
    const auto first = std::ranges::lower_bound(equal, at - std::min(at, from.size() - kept));
    for (auto each = std::ranges::upper_bound(equal, at + to.size() - kept); each != first;)
      pairs.push_back({at, *--each});
    if (pairs.size() > kMostPairs) return {};
  }
  return pairs;
}

/// Takes places one by one, and gives the length of the longest rising row before each.
class RisingRows {
 public:
  std::size_t add(std::size_t place) {
    const std::size_t length = std::ranges::lower_bound(lowest_ends_, place) - lowest_ends_.begin();
    lowest_ends_.resize(std::max(lowest_ends_.size(), length + 1));
    lowest_ends_[length] = place;
    return length;
  }

 private:
  std::vector<std::size_t> lowest_ends_;
};

}  // namespace

std::map<std::size_t, std::size_t> certain_lines(const Lines& from, const Lines& to) {
  const std::size_t kept = kept_lines(from, to).size() - 1;
  std::vector<Pair> pairs = pairs_of(from, to, kept);
  RisingRows forward;
  for (Pair& pair : pairs) pair.before = forward.add(pair.to);
  RisingRows backward;
  for (auto pair = pairs.rbegin(); pair != pairs.rend(); ++pair)
    pair->after = backward.add(to.size() - pair->to);

  // Each shortest edit keeps one pair of each rank. So a pair with no rival is in all of them.
  std::erase_if(pairs, [&](const Pair& pair) { return pair.before + 1 + pair.after < kept; });
  std::map<std::size_t, std::size_t> of_rank;
  for (const Pair& pair : pairs) ++of_rank[pair.before];
  std::map<std::size_t, std::size_t> certain{{from.size(), to.size()}};
  for (const Pair& pair : pairs) {
    if (of_rank[pair.before] == 1) certain[pair.from] = pair.to;
  }
  return certain;
}

}  // namespace vplc::deploy
