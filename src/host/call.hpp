#pragma once

#include <atomic>

#include "os/semaphore.hpp"
#include "os/wakeup.hpp"
#include "replica/calls/request.hpp"

namespace vplc::host {

/// A request whose outcome another thread can wait for. It is submitted once.
class Call final : public replica::Request {
 public:
  Call() = default;
  Call(const Call&) = delete;

  void finish(replica::Outcome outcome) noexcept override;

  /// For one thread, once. Gives `timed_out` shortly after the deadline even if the lane is stuck,
  /// so read the results only after another outcome.
  replica::Outcome wait();
  /// In place of `wait`, for a thread that has many calls and waits for their `bell`.
  std::optional<replica::Outcome> poll(Instant now);
  [[nodiscard]] Instant given_up_at() const { return deadline + std::chrono::milliseconds(250); }

  /// May be null.
  std::shared_ptr<const os::Wakeup> bell;

  /// The lane will not touch it again.
  [[nodiscard]] bool released() const { return released_; }
  /// These two are for a call that is released. The time is by the calendar.
  [[nodiscard]] replica::Outcome outcome() const { return outcome_; }
  [[nodiscard]] Duration finished_at() const { return finished_at_; }

 private:
  os::Semaphore finished_;
  replica::Outcome outcome_ = replica::Outcome::timed_out;
  Duration finished_at_{};
  std::atomic<bool> released_ = false;
};

}  // namespace vplc::host
