// Lets a lane speak while it is inside a program that runs long.
#pragma once

#include <atomic>

#include "os/alarm.hpp"
#include "os/clock.hpp"
#include "replica/platform.hpp"

namespace vplc::host {

/// A program touches only its own image and holds no lock, so the lane's own code may run on top
/// of it. Anywhere else the alarm does nothing. All calls come from the lane's thread.
class ScanWatch {
 public:
  void begin(replica::Overrun& overrun) {
    overrun_ = &overrun;
    // One setting serves a whole round of scans.
    if (overrun.due() < set_for_.load()) set(overrun.due());
  }
  void end() { overrun_ = nullptr; }
  /// After a round, so that the alarm does not wake the lane.
  void rest() {
    if (set_for_.load() != kNever) set(kNever);
  }

 private:
  void set(Instant time) {
    set_for_ = time;
    alarm_.set(time);
  }
  void ring() {
    set_for_ = kNever;
    replica::Overrun* const overrun = overrun_;
    if (overrun == nullptr) return;
    if (const Instant now = os::now(); now >= overrun->due()) overrun->announce(now);
    set(overrun->due());
  }

  std::atomic<replica::Overrun*> overrun_ = nullptr;
  std::atomic<Instant> set_for_ = kNever;
  os::Alarm alarm_{[this] { ring(); }};
};

}  // namespace vplc::host
