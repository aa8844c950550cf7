#include "mqtt/birth_queue.hpp"

#include <algorithm>

namespace vplc::mqtt {

void BirthQueue::advance(Connection& connection, Instant now) {
  constexpr Duration kQuick = std::chrono::milliseconds(750);
  if (connection.confirmed() < last_) return;
  if (sent_) {
    const Duration took = wait(now);
    longest_wait_ = std::max(longest_wait_, took);
    room_ =
        std::max(kLeastBytes, took < kQuick + connection.round_trip() ? 2 * bytes_ : bytes_ / 2);
    sent_.reset();
  }
  if (empty()) {
    room_ = kLeastBytes;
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
