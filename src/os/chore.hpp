// Work that may hang, as anything on a disk may, and that its callers can stop waiting for.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.hpp"

namespace vplc::os {

/// Thread-safe. It has its thread from the start, so that no later shortage can fail a call.
class Chore {
 public:
  /// `work` must not throw. One run serves all who have asked before it begins.
  Chore(Duration patience, std::function<void()> work, int nice = 10);
  /// Waits for all that has been asked for.
  ~Chore();

  /// Has the work done. Returns false, and leaves it to be done later, once it is stuck.
  bool run();
  /// Has the work done, and does not wait for it.
  void ask();
  /// A run has lasted for longer than the patience.
  [[nodiscard]] bool stuck() const;

 private:
  /// Needs `mutex_`.
  std::uint64_t take_ticket();
  void serve(int nice);

  const Duration patience_;
  const std::function<void()> work_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t asked_ = 0;
  std::uint64_t done_ = 0;
  Instant stuck_at_ = kNever;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace vplc::os
