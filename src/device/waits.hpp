#pragma once

#include <poll.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "device/leisure.hpp"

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
  void at_leisure(Instant since, Haste haste = Haste::patient) {
    leisure_since_[static_cast<std::size_t>(haste)] = std::min(leisure_since(haste), since);
  }
  /// `events` are poll's. Several may add one descriptor.
  void add(int descriptor, short events) { watched_.push_back({descriptor, events, 0}); }
  void add(const Waits& others);
  void forget();
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] Instant leisure_since(Haste haste) const {
    return leisure_since_[static_cast<std::size_t>(haste)];
  }

  /// Sleeps until the first of them, and forgets them all. It may return early.
  void wait();
  /// Whether the descriptor was ready. Only the first to ask is told so.
  bool take(int descriptor);
  /// Whether one piece of such work may be done now. It always may, unless a Loop deals them out.
  bool take_leisure(Haste haste = Haste::patient) {
    return !is_dealt_ || (leisure_ == haste && std::exchange(leisure_, std::nullopt));
  }
  void deal(std::optional<Haste> leisure) {
    is_dealt_ = true;
    leisure_ = leisure;
  }
  /// Whether any of those has come, and has not been taken.
  [[nodiscard]] bool has_met(const Waits& others) const;
  /// When it last looked at the descriptors.
  [[nodiscard]] Instant woke_at() const { return woke_at_; }
  /// For how long before that it had nothing to do.
  [[nodiscard]] Duration rest() const { return rest_; }

 private:
  [[nodiscard]] bool is_ready(int descriptor) const;

  Instant woke_at_ = Instant::min();
  Duration rest_{};
  Instant due_ = kNever;
  Instant early_ = kNever;
  /// By Haste.
  std::array<Instant, 2> leisure_since_{kNever, kNever};
  bool is_dealt_ = false;
  std::optional<Haste> leisure_;
  std::vector<pollfd> watched_;
  /// By descriptor.
  std::vector<bool> ready_;
};

}  // namespace vplc::device
