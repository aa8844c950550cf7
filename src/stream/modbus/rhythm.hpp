// What the timing of one connection's requests says about a setpoint's age. A panel that writes in
// a cycle decides nothing anew, and one that asks without a break has had nothing held up.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.hpp"

namespace vplc::stream {

class Rhythm {
 public:
  /// The request has come so long after the last answer, or after the connection was opened.
  void note_request(Duration pause) {
    doubt_ = pause < kShortestDelay ? std::max(doubt_ - 1, 0) : kPromptInARow;
  }
  /// The next request has not waited for this one's answer, so both may have been held up.
  void note_backlog() { doubt_ = kPromptInARow + 1; }
  /// Whether the present request cannot have been held up.
  [[nodiscard]] bool is_prompt() const { return doubt_ == 0; }

  /// Whether the write repeats the last that counts there, or keeps the beat of the last two.
  [[nodiscard]] bool is_cyclic(std::uint32_t place, const std::vector<std::uint16_t>& words,
                               Instant now) const {
    const auto found = last_.find(place);
    if (found == last_.end()) return false;
    const Write& last = found->second;
    const Duration gap = now - last.time;
    return (words == last.words && gap <= kLongestRepeat) ||
           std::chrono::abs(gap - last.gap) <= last.gap / 4;
  }

  void note_made(std::uint32_t place, const std::vector<std::uint16_t>& words, Instant now) {
    refused_.erase(place);
    count(place, words, now);
  }
  /// The panel has waited for that refusal. The first in a row does not count, since the repeat of
  /// a single write is no cycle.
  void note_refused(std::uint32_t place, const std::vector<std::uint16_t>& words, Instant now) {
    if (!refused_.insert(place).second) count(place, words, now);
  }

 private:
  /// No other write can be sent and confirmed in less.
  static constexpr Duration kShortestDelay = std::chrono::milliseconds(15);
  static constexpr int kPromptInARow = 3;
  static constexpr Duration kLongestRepeat = std::chrono::seconds(10);

  struct Write {
    std::vector<std::uint16_t> words;
    Instant time;
    Duration gap{};
  };

  void count(std::uint32_t place, const std::vector<std::uint16_t>& words, Instant now) {
    Write& last = last_.try_emplace(place, Write{.time = now}).first->second;
    last = {words, now, now - last.time};
  }

  int doubt_ = 0;
  std::set<std::uint32_t> refused_;
  std::map<std::uint32_t, Write> last_;
};

}  // namespace vplc::stream
