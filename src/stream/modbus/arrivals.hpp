// How old the bytes of a connection may be. Modbus carries no time, so all that is known is that
// they had not come yet when the socket was last looked at.
#pragma once

#include <deque>

#include "base/time.hpp"

namespace vplc::stream {

class Arrivals {
 public:
  explicit Arrivals(Instant empty_at) : looks_{{0, empty_at}} {}

  /// At that time, no more than so many bytes were unread.
  void note(std::size_t unread, Instant time) {
    if (looks_.back().total == read_ + unread) looks_.pop_back();
    looks_.push_back({read_ + unread, time});
    drop_outdated_looks();
  }

  void take(std::size_t bytes) {
    read_ += bytes;
    drop_outdated_looks();
  }

  /// The next unread byte came after this.
  [[nodiscard]] Instant next_came_after() const { return looks_.front().time; }

 private:
  struct Look {
    /// No more had come, since the connection began.
    std::uint64_t total = 0;
    Instant time;
  };

  void drop_outdated_looks() {
    while (looks_.size() > 1 && looks_[1].total <= read_) looks_.pop_front();
  }

  std::uint64_t read_ = 0;
  std::deque<Look> looks_;
};

}  // namespace vplc::stream
