#include "history/repeats.hpp"

#include <utility>

namespace vplc::history {

bool Repeats::passes(const std::string& series, const Note& note, Instant now) {
  Series& seen = series_[series];
  seen.last = now;
  if (++seen.count <= kUnfolded) return true;
  if (!seen.held) seen.due = now + seen.hold;
  const std::uint64_t before = seen.held ? seen.held->event.repeats + 1 : 0;
  seen.held = note;
  seen.held->event.repeats += before;
  return false;
}

std::vector<Note> Repeats::take_due(Instant now) {
  std::vector<Note> due;
  for (auto& [name, seen] : series_) {
    if (!seen.held || now < std::min(seen.due, seen.last + kPause)) continue;
    due.push_back(*std::exchange(seen.held, std::nullopt));
    seen.hold = std::min(2 * seen.hold, kLongestHold);
  }
  std::erase_if(series_, [&](const auto& each) { return each.second.last + kLongestHold < now; });
  return due;
}

std::optional<Note> Repeats::take(const std::string& series) {
  const auto found = series_.find(series);
  return found != series_.end() ? std::exchange(found->second.held, std::nullopt) : std::nullopt;
}

const Note* Repeats::held(const std::string& series) const {
  const auto found = series_.find(series);
  if (found == series_.end()) return nullptr;
  const std::optional<Note>& note = found->second.held;
  return note ? &*note : nullptr;
}

}  // namespace vplc::history
