#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <stop_token>

#include "device/drivers.hpp"
#include "os/descriptor.hpp"

namespace vplc::device {

/// The one thread that serves many devices.
class Loop {
 public:
  /// It has drivers, and tends them.
  class Task {
   public:
    struct Count {
      std::size_t devices = 1;
      /// Those of them whose every test takes a turn of Haste::patient.
      std::size_t tested = 1;
    };

    virtual ~Task() = default;
    /// Whether it wants a step though nothing that it awaits has come. One that shares a
    /// connection with another task always does.
    virtual bool take_turn() { return true; }
    [[nodiscard]] virtual Count count() const { return {}; }
    virtual void await(Waits& waits) const = 0;
    /// False once it has ended, and has destroyed its drivers.
    virtual bool step(Drivers& drivers, Waits& waits, Instant now) = 0;
  };

  Loop();

  /// Safe in any thread.
  void add(std::shared_ptr<Task> task);
  /// Asks every task whether it wants a step. Safe in any thread, and never blocks.
  void ring() const;
  /// Returns once it is asked to stop and its tasks have ended.
  void run(const std::stop_token& stop);

 private:
  os::Descriptor bell_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Task>> added_;
  std::atomic<bool> has_added_ = false;
};

}  // namespace vplc::device
