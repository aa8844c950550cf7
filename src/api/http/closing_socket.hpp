// The last moments of a connection that the library has done with.
#pragma once

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::api {

class ClosingSocket {
 public:
  /// `socket` does not block.
  ClosingSocket(os::Descriptor socket, Instant now);

  /// Call it when the socket is readable, and at `deadline`. True once it can be destroyed.
  bool advance(Instant now);
  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] Instant deadline() const { return deadline_; }

 private:
  void leave_no_timer();

  os::Descriptor socket_;
  Instant deadline_;
  bool lingering_ = false;
};

}  // namespace vplc::api
