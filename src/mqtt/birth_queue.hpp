// Births go out in portions that the broker has to confirm. If all went at once, the ping could
// wait behind them for longer than the keep-alive.
#pragma once

#include <deque>

#include "mqtt/connection.hpp"

namespace vplc::mqtt {

class BirthQueue {
 public:
  void add(Message message) { waiting_.push_back(std::move(message)); }
  void clear() { waiting_.clear(); }
  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  /// A message of that topic has yet to be published.
  [[nodiscard]] bool holds(const std::string& topic) const;

  /// Publishes the next portion, once the broker has read the last.
  void advance(Connection& connection, Instant now);
  /// The broker has read all.
  [[nodiscard]] bool is_through(const Connection& connection) const {
    return empty() && connection.confirmed() >= last_;
  }
  /// For how long the present portion has been on its way, and the longest that any has needed.
  [[nodiscard]] Duration wait(Instant now) const { return sent_ ? now - *sent_ : Duration(); }
  [[nodiscard]] Duration longest_wait() const { return longest_wait_; }

 private:
  static constexpr std::size_t kLeastBytes = 16U << 10;

  std::deque<Message> waiting_;
  std::size_t room_ = kLeastBytes;
  /// Of the latest portion: its size, its end as Connection::published counts, and when it went.
  std::size_t bytes_ = 0;
  std::uint64_t last_ = 0;
  std::optional<Instant> sent_;
  Duration longest_wait_{};
  /// Since the queue was last empty.
  Duration least_wait_ = Duration::max();
};

}  // namespace vplc::mqtt
