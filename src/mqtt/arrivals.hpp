// When what is read from a socket came. A start must not pass for newer than a stop that was made
// while it lay unread, nor for much older than it is.
#pragma once

#include <cstdint>

#include "os/clock.hpp"

namespace vplc::mqtt {

/// For one TCP connection.
class Arrivals {
 public:
  /// Notes it if nothing waits to be read. Call it often.
  void look(int socket);
  /// What has been read since the last `look` had not come by then.
  [[nodiscard]] Instant earliest(int socket) const;

 private:
  /// When nothing last waited, and how many segments with data had come by then.
  Instant empty_at_ = os::now();
  std::uint32_t segments_ = 0;
};

}  // namespace vplc::mqtt
