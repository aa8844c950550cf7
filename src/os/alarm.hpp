// Interrupts the thread that made it, at a given time.
#pragma once

#include <ctime>
#include <functional>

#include "base/time.hpp"

namespace vplc::os {

class Alarm {
 public:
  /// `action` runs in a signal handler, wherever the thread is. It must know whether it is safe
  /// there.
  explicit Alarm(std::function<void()> action);
  ~Alarm();
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  /// In place of any earlier setting. kNever clears it. Takes a system call.
  void set(Instant time);

 private:
  std::function<void()> action_;
  timer_t timer_{};
};

}  // namespace vplc::os
