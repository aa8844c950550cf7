#include "mqtt/birth_queue.hpp"

#include <algorithm>

namespace vplc::mqtt {

bool BirthQueue::holds(const std::string& topic) const {
  return std::ranges::find(waiting_, topic, &Message::topic) != waiting_.end();
}

void BirthQueue::advance(Connection& connection, Instant now) {
  constexpr Duration kQuick = std::chrono::milliseconds(750);
  // A portion of twice the size must still be through within the least keep-alive.
  constexpr Duration kMostLatency = std::chrono::seconds(1);
  if (connection.confirmed() < last_) return;
  if (sent_) {
    const Duration took = wait(now);
    longest_wait_ = std::max(longest_wait_, took);
    least_wait_ = std::min(least_wait_, took);
    // The latency may have grown since the handshake.
    const Duration latency = std::max(connection.round_trip(), std::min(least_wait_, kMostLatency));
    room_ = std::max(kLeastBytes, took < kQuick + latency ? 2 * bytes_ : bytes_ / 2);
    sent_.reset();
  }
  if (empty()) {
    room_ = kLeastBytes;
    least_wait_ = Duration::max();
    return;
  }
  for (bytes_ = 0; !empty() && (bytes_ == 0 || bytes_ + waiting_.front().payload.size() <= room_);
       waiting_.pop_front()) {
    connection.publish(waiting_.front());
    bytes_ += waiting_.front().topic.size() + waiting_.front().payload.size();
  }
  last_ = connection.published();
  sent_ = now;
  connection.hurry();
}

}  // namespace vplc::mqtt
