#pragma once

#include <poll.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace vplc::device {

/// What one thread waits for, and afterwards which of it has come.
class Waits {
 public:
  void until(Instant time) { due_ = std::min(due_, time); }
  /// The same, but it may be met from `early` on, if the thread is awake anyway.
  void within(Instant early, Instant time) {
    until(time);
    early_ = std::min(early_, early);
  }
  /// For work that can wait for a gap: see leisure.hpp. Whoever has waited longest comes first.
  void at_leisure(Instant since) { leisure_since_ = std::min(leisure_since_, since); }
  /// `events` are poll's. Several may add one descriptor.
  void add(int descriptor, short events) { watched_.push_back({descriptor, events, 0}); }
  void add(const Waits& others);
  void forget();
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] Instant leisure_since() const { return leisure_since_; }

  /// Sleeps until the first of them, and forgets them all. It may return early.
  void wait();
  /// Whether the descriptor was ready. Only the first to ask is told so.
  bool take(int descriptor);
  /// Whether one piece of such work may be done now. It always may, unless that is rationed.
  bool take_leisure() { return !is_rationed_ || std::exchange(has_leisure_, false); }
  void ration(bool has_leisure) {
    is_rationed_ = true;
    has_leisure_ = has_leisure;
  }
  /// Whether any of those has come, and has not been taken.
  [[nodiscard]] bool has_met(const Waits& others) const;
  /// When it last looked at the descriptors.
  [[nodiscard]] Instant woke_at() const { return woke_at_; }

 private:
  [[nodiscard]] bool is_ready(int descriptor) const;

  Instant woke_at_ = Instant::min();
  Instant due_ = kNever;
  Instant early_ = kNever;
  Instant leisure_since_ = kNever;
  bool is_rationed_ = false;
  bool has_leisure_ = false;
  std::vector<pollfd> watched_;
  /// By descriptor.
  std::vector<bool> ready_;
};

}  // namespace vplc::device
