#include "history/repeats.hpp"

#include <algorithm>
#include <utility>

namespace vplc::history {

bool Repeats::passes(const std::string& series, const Note& note, Instant now) {
  Series& seen = series_[series];
  const bool has_paused = std::exchange(seen.last, now) + kPause <= now && seen.held.empty();
  if (++seen.count <= kUnfolded || has_paused) return true;
  if (seen.held.empty()) seen.due = now + seen.hold;
  Note folded = note;
  const auto alike = std::ranges::find_if(
      seen.held, [&](const Note& each) { return each.event.kind == note.event.kind; });
  if (alike != seen.held.end()) {
    folded.event.repeats += alike->event.repeats + 1;
    seen.held.erase(alike);
  }
  seen.held.push_back(std::move(folded));
  return false;
}

std::vector<Note> Repeats::take_due(Instant now) {
  std::vector<Note> due;
  for (auto& [name, seen] : series_) {
    if (seen.held.empty() || now < std::min(seen.due, seen.last + kPause)) continue;
    std::ranges::move(std::exchange(seen.held, {}), std::back_inserter(due));
    seen.hold = std::min(2 * seen.hold, kLongestHold);
  }
  std::erase_if(series_, [&](const auto& each) { return each.second.last + kLongestHold < now; });
  return due;
}

std::vector<Note> Repeats::take(const std::string& series) {
  const auto found = series_.find(series);
  return found != series_.end() ? std::exchange(found->second.held, {}) : std::vector<Note>();
}

const Note* Repeats::held(const std::string& series) const {
  const auto found = series_.find(series);
  if (found == series_.end()) return nullptr;
  const std::vector<Note>& notes = found->second.held;
  return notes.empty() ? nullptr : &notes.back();
}

}  // namespace vplc::history
