#include "deploy/folder/merge.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include "base/digest.hpp"
#include "deploy/folder/alignment.hpp"

namespace vplc::deploy {
namespace {

constexpr std::string_view kMark = "\xEF\xBB\xBF";

Lines bare_lines(std::string_view text) {
  Lines lines = lines_of(text.substr(text.starts_with(kMark) ? kMark.size() : 0));
  for (std::string_view& line : lines) line = line.substr(0, line.find_last_not_of("\r\n") + 1);
  return lines;
}

std::string joined(const Lines& lines, std::string_view end) {
  std::string text;
  for (const std::string_view line : lines) text.append(line).append(end);
  return text;
}

/// Whether `edited` has a line more often than `base` has.
bool adds_a_line(const Lines& base, const Lines& edited) {
  std::multiset<std::string_view> left(base.begin(), base.end());
  return std::ranges::any_of(edited, [&](std::string_view line) { return !left.extract(line); });
}

/// The same part of all three texts.
struct Stretch {
  Lines base;
  Lines theirs;
  Lines ours;

  [[nodiscard]] bool is_deleted_by_both() const {
    return ours == theirs && ours != base && !adds_a_line(base, ours);
  }
  [[nodiscard]] bool is_added_to_by_one() const {
    return ours != theirs && (adds_a_line(base, ours) || adds_a_line(base, theirs));
  }
};

Lines part_of(const Lines& lines, std::size_t first, std::size_t end) {
  const auto part = std::span(lines).subspan(first, end - first);
  return {part.begin(), part.end()};
}

/// Each line that both have certainly kept is a stretch, and so is what lies between two of those.
std::vector<Stretch> stretches_of(const Stretch& whole) {
  const std::map<std::size_t, std::size_t> in_ours = certain_lines(whole.base, whole.ours);
  std::vector<Stretch> stretches;
  std::array<std::size_t, 3> done{};
  const auto cut_at = [&](const std::array<std::size_t, 3>& end) {
    if (end == done) return;
    stretches.push_back({part_of(whole.base, done[0], end[0]),
                         part_of(whole.theirs, done[1], end[1]),
                         part_of(whole.ours, done[2], end[2])});
    done = end;
  };
  for (const auto& [base, theirs] : certain_lines(whole.base, whole.theirs)) {
    const auto ours = in_ours.find(base);
    if (ours == in_ours.end()) continue;
    cut_at({base, theirs, ours->second});
    if (base < whole.base.size()) cut_at({base + 1, theirs + 1, ours->second + 1});
  }
  return stretches;
}

}  // namespace

std::string digest_of_lines(std::string_view text) {
  return hex_digest(joined(bare_lines(text), "\n"));
}

std::optional<std::string> merge(std::string_view base, std::string_view theirs,
                                 std::string_view ours) {
  const std::vector<Stretch> stretches =
      stretches_of({bare_lines(base), bare_lines(theirs), bare_lines(ours)});
  // One side may only have moved the lines that the other has deleted.
  if (std::ranges::any_of(stretches, &Stretch::is_deleted_by_both) &&
      std::ranges::any_of(stretches, &Stretch::is_added_to_by_one))
    return std::nullopt;
  const std::string_view end = ours.find("\r\n") == std::string_view::npos ? "\n" : "\r\n";
  std::string text(ours.starts_with(kMark) ? kMark : "");
  for (const auto& [old, their, our] : stretches) {
    if (our != old && their != old && our != their) return std::nullopt;
    text += joined(our == old ? their : our, end);
  }
  return text;
}

bool certainly_lacks(std::string_view base, std::string_view theirs, std::string_view ours) {
  // How many more there are of each line than in the base.
  struct Gains {
    int theirs = 0;
    int ours = 0;
  };
  std::map<std::string_view, Gains> gains;
  for (const std::string_view line : bare_lines(theirs)) ++gains[line].theirs;
  for (const std::string_view line : bare_lines(ours)) ++gains[line].ours;
  for (const std::string_view line : bare_lines(base)) {
    --gains[line].theirs;
    --gains[line].ours;
  }
  const auto is_taken = [](const auto& each) { return each.second.theirs < 0; };
  const auto is_changed_by_both = [](const auto& each) {
    return each.second.theirs != 0 && each.second.ours != 0;
  };
  return std::ranges::any_of(gains, is_taken) && std::ranges::none_of(gains, is_changed_by_both);
}

}  // namespace vplc::deploy
