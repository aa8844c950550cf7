#include "api/http/lobby.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostGuests = 1024;
/// With fewer, the thread keeps up.
constexpr std::size_t kLongQueue = 8;
constexpr Duration kPause = 150ms;
/// One urgent guest is earned in so long, so pauses take a quarter of the time at most.
constexpr Duration kTimePerUrgentGuest = kPause * 4;
constexpr int kMostUrgentAtOnce = 32;

}  // namespace

std::uint32_t Lobby::most_frequent() const {
  return std::ranges::max_element(queues_, {}, [](const auto& each) { return each.second.size(); })
      ->first;
}

void Lobby::clear() {
  for (const auto& [address, queue] : queues_) {
    for (const Guest& guest : queue) close(guest.socket);
  }
  for (const Guest& guest : std::exchange(urgent_, {})) close(guest.socket);
  queues_.clear();
  size_ = 0;
}

bool Lobby::has_room() const {
  return size_ < kMostGuests || queues_.at(most_frequent()).size() > kMostGuests / 2;
}

Instant Lobby::ready_at() const {
  if (!urgent_.empty()) return Instant::min();
  return size_ == 0 ? kNever : paused_until_;
}

void Lobby::add(Guest guest, Instant now) {
  if (guest.is_urgent && size_ >= kLongQueue &&
      spent_until_ < now + kTimePerUrgentGuest * (kMostUrgentAtOnce - 1)) {
    spent_until_ = std::max(spent_until_, now) + kTimePerUrgentGuest;
    paused_until_ = now + kPause;
    return urgent_.push_back(guest);
  }
  std::deque<Guest>& queue = queues_[guest.peer.sin_addr.s_addr];
  queue.push_back(guest);
  if (++size_ <= kMostGuests) return;
  std::deque<Guest>& longest = queues_.at(most_frequent());
  close(longest.front().socket);
  longest.pop_front();
  --size_;
}

std::vector<Lobby::Guest> Lobby::take(std::size_t of_each, std::size_t in_all, Instant now) {
  if (!urgent_.empty() || now < paused_until_) return std::exchange(urgent_, {});
  std::vector<Guest> taken;
  for (std::size_t turns = queues_.size(); turns > 0 && taken.size() < in_all; --turns) {
    auto next = queues_.upper_bound(served_last_);
    if (next == queues_.end()) next = queues_.begin();
    served_last_ = next->first;
    std::deque<Guest>& queue = next->second;
    for (std::size_t count = 0; count < of_each && !queue.empty(); ++count, --size_) {
      taken.push_back(queue.front());
      queue.pop_front();
    }
    if (queue.empty()) queues_.erase(next);
  }
  return taken;
}

}  // namespace vplc::api
