#include "deploy/folder/merge.hpp"

#include <algorithm>

#include "base/digest.hpp"
#include "deploy/revision/difference.hpp"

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

std::size_t distance(const Lines& from, const Lines& to) {
  return from.size() + to.size() - 2 * (kept_lines(from, to).size() - 1);
}

/// The same part of all three texts.
struct Stretch {
  Lines base;
  Lines theirs;
  Lines ours;

  /// A line that they have deleted is still there if we have edited it.
  [[nodiscard]] bool edits_deleted_lines() const {
    return theirs.empty() && !base.empty() && !ours.empty() && ours != base;
  }

  /// A shortest way from the base to ours leads through theirs. Unlike a comparison of two lists
  /// of changes, this does not depend on which of several equal lines a change is put down to.
  [[nodiscard]] bool passes_theirs() const {
    return distance(base, ours) == distance(base, theirs) + distance(theirs, ours);
  }
};

Lines part_of(const Lines& lines, std::size_t first, std::size_t end) {
  const auto part = std::span(lines).subspan(first, end - first);
  return {part.begin(), part.end()};
}

/// Each line that both have kept is a stretch, and so is what lies between two of those.
std::vector<Stretch> stretches_of(const Stretch& whole) {
  const auto kept = kept_lines(whole.base, whole.ours);
  const std::map<std::size_t, std::size_t> in_ours(kept.begin(), kept.end());
  std::vector<Stretch> stretches;
  std::array<std::size_t, 3> done{};
  const auto cut_at = [&](const std::array<std::size_t, 3>& end) {
    if (end == done) return;
    stretches.push_back({part_of(whole.base, done[0], end[0]),
                         part_of(whole.theirs, done[1], end[1]),
                         part_of(whole.ours, done[2], end[2])});
    done = end;
  };
  for (const auto& [base, theirs] : kept_lines(whole.base, whole.theirs)) {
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

std::size_t distance(std::string_view from, std::string_view to) {
  return distance(bare_lines(from), bare_lines(to));
}

bool has_changes_of(std::string_view base, std::string_view theirs, std::string_view ours) {
  const Stretch whole{bare_lines(base), bare_lines(theirs), bare_lines(ours)};
  return whole.passes_theirs() &&
         std::ranges::none_of(stretches_of(whole), &Stretch::edits_deleted_lines);
}

std::optional<std::string> merge(std::string_view base, std::string_view theirs,
                                 std::string_view ours) {
  if (has_changes_of(base, theirs, ours)) return std::string(ours);
  const std::string_view end = ours.find("\r\n") == std::string_view::npos ? "\n" : "\r\n";
  std::string text(ours.starts_with(kMark) ? kMark : "");
  for (const Stretch& each :
       stretches_of({bare_lines(base), bare_lines(theirs), bare_lines(ours)})) {
    if (each.ours == each.base) {
      text += joined(each.theirs, end);
    } else if (each.passes_theirs() && !each.edits_deleted_lines()) {
      text += joined(each.ours, end);
    } else {
      return std::nullopt;
    }
  }
  return text;
}

}  // namespace vplc::deploy
