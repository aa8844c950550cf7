#pragma once

#include <optional>

#include "base/time.hpp"

namespace vplc::modbus {

/// A device that has been sent outputs is owed its safe values until it confirms them, or until its
/// own watchdog has run out. Any request that it answers may feed that watchdog.
class Debt {
 public:
  /// For so long a driver that leaves tries in any case.
  static constexpr Duration kLeastEffort = std::chrono::seconds(10);

  /// `watchdog` is the coupler's, which the device's own is longer than.
  explicit Debt(Duration watchdog) : watchdog_(watchdog) {}

  void set_watchdog(Duration time) { watchdog_ = time; }
  /// 0 if it is not stated.
  void set_own_watchdog(Duration time) { stated_ = time; }
  /// Other values than the safe ones are about to be sent.
  void incur(Instant now);
  void note_answer(Instant now) { answered_at_ = now; }
  /// Before requests that would feed a watchdog which has run out.
  void review(Instant now) { is_open_ = is_open(now); }
  void settle() { is_open_ = false; }
  [[nodiscard]] bool is_open(Instant now) const;

  /// For a driver that leaves, whose attempt at the safe values has failed: how long it waits for
  /// the next. Nothing if it gives up.
  std::optional<Duration> pause(bool was_answered, Instant now);

 private:
  Duration watchdog_;
  Duration stated_{};
  bool is_open_ = false;
  /// The last outputs arrived by then, if at all.
  Instant arrived_by_ = Instant::min();
  Instant answered_at_ = Instant::min();
  Instant leaving_since_ = kNever;
  bool has_rested_ = false;
};

}  // namespace vplc::modbus
