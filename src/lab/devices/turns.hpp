#pragma once

#include <functional>
#include <queue>

#include "base/random.hpp"
#include "base/time.hpp"

namespace vplc::devices {

/// When the devices of one thread send their cyclic packets. Each has a phase of its own.
template <typename Sender>
class Turns {
 public:
  /// `sender` must outlive this.
  void add(Sender& sender, Instant now) {
    turns_.emplace(now + Duration(Random(sender.ip()).below(sender.interval().count())), &sender);
    tick_ = std::min(tick_, sender.interval() / kTicksPerInterval);
  }

  /// One whose turn has come, or null. Turns that were missed are left out.
  Sender* next(Instant now) {
    if (turns_.empty() || turns_.top().first > now) return nullptr;
    const auto [time, sender] = turns_.top();
    turns_.pop();
    const Duration interval = sender->interval();
    turns_.emplace(time + ((now - time) / interval + 1) * interval, sender);
    return sender;
  }

  /// Times are rounded up to an eighth of the shortest interval.
  [[nodiscard]] Instant due() const {
    if (turns_.empty()) return kNever;
    const Instant first = turns_.top().first;
    return first + tick_ - first.time_since_epoch() % tick_;
  }

 private:
  static constexpr int kTicksPerInterval = 8;
  using Turn = std::pair<Instant, Sender*>;

  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
  Duration tick_ = std::chrono::milliseconds(2);
};

}  // namespace vplc::devices
