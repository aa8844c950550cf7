#pragma once

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::os {

/// Lets a thread sleep until a deadline, a datagram, or a ring from another thread.
class Wakeup {
 public:
  Wakeup();

  /// Ends the present or next `wait`. Never blocks. Safe in any thread and in a signal handler.
  void ring() const;

  /// For one thread. Returns whether `watched` is readable. May return early.
  bool wait(Instant deadline, int watched = -1) const;

 private:
  Descriptor event_;
  /// It stays armed between waits, because setting a timer is dear in a virtual machine.
  Descriptor timer_;
  mutable Instant armed_ = kNever;
};

}  // namespace vplc::os
