// Modbus carries no time, and a panel that gets no answer on one connection turns to another. So
// the primary's host makes no write that the same panel may have replaced since it was sent.
#pragma once

#include <map>
#include <mutex>

#include "client/call.hpp"
#include "client/reply.hpp"

namespace vplc::stream {

/// Thread-safe.
class PanelOrder {
 public:
  /// A panel's TCP has delivered a request by then, or its connection has been reset.
  static constexpr Duration kLongestWay = std::chrono::seconds(5);

  /// Gives the refusal, or else notes the write. Its `user` names the panel's address and port, and
  /// it was sent no earlier than `asked`. Throws InputError.
  std::optional<client::Reply> judge(const client::Call& write, Instant now);

 private:
  struct Latest {
    std::string connection;
    std::string value;
    Instant came_at;
  };

  std::mutex mutex_;
  /// By panel, controller and tag.
  std::map<std::string, Latest> latest_;
  Instant tidied_at_;
};

}  // namespace vplc::stream
