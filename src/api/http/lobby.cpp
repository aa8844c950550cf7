#include "api/http/lobby.hpp"

#include <unistd.h>

#include <algorithm>

namespace vplc::api {
namespace {

constexpr std::size_t kMostGuests = 1024;

}  // namespace

std::uint32_t Lobby::most_frequent() const {
  return std::ranges::max_element(queues_, {}, [](const auto& each) { return each.second.size(); })
      ->first;
}

void Lobby::clear() {
  for (const auto& [address, queue] : queues_) {
    for (const Guest& guest : queue) close(guest.socket);
  }
  queues_.clear();
  size_ = 0;
}

bool Lobby::has_room() const {
  return size_ < kMostGuests || queues_.at(most_frequent()).size() > kMostGuests / 2;
}

void Lobby::add(Guest guest) {
  std::deque<Guest>& queue = queues_[guest.peer.sin_addr.s_addr];
  queue.push_back(guest);
  if (++size_ <= kMostGuests) return;
  std::deque<Guest>& longest = queues_.at(most_frequent());
  close(longest.front().socket);
  longest.pop_front();
  --size_;
}

std::vector<Lobby::Guest> Lobby::take(std::size_t of_each, std::size_t in_all) {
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
