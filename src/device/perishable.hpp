#pragma once

#include <netinet/in.h>
#include <sys/types.h>

#include <span>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::device {

/// Bytes that can be sent only until a deadline. A thread may be paused between a look at the clock
/// and its system call, so a timer's signal empties them before the thread's next instruction.
/// A thread has one at a time.
class Perishable {
 public:
  /// Throws std::system_error if the thread can get no timer.
  Perishable(ByteView bytes, Instant deadline) : Perishable(std::span(&bytes, 1), deadline) {}
  /// For up to 64 datagrams.
  Perishable(std::span<const ByteView> batch, Instant deadline);
  Perishable(const Perishable&) = delete;
  Perishable& operator=(const Perishable&) = delete;

  /// Gives the system call's result, which is 0 after the deadline.
  [[nodiscard]] ssize_t send(const os::Descriptor& socket) const;
  /// With a peer for each datagram, or null for whole frames. Gives a bit for each that was sent
  /// with its bytes.
  [[nodiscard]] std::uint64_t send(const os::Descriptor& socket, const sockaddr_in* peers) const;

  /// Spares the thread the signal, which would wake it, if it has no more to send for now.
  static void rest();

 private:
  struct OfThread;
  static OfThread& of_this_thread();

  OfThread& state_;
  std::size_t count_;
};

}  // namespace vplc::device
