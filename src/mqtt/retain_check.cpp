#include "mqtt/retain_check.hpp"

#include <set>
#include <utility>

#include "base/error.hpp"

namespace vplc::mqtt {

void RetainCheck::hold(Message command, Instant now) {
  if (held_.size() >= kMostCommands || bytes_ + command.payload.size() > kMostBytes) {
    throw InputError("too many commands wait for the broker to tell whether they are retained");
  }
  bytes_ += command.payload.size();
  held_.push_back({std::move(command), now});
}

bool RetainCheck::begin() {
  if (under_way()) return false;
  asked_for_ = std::ssize(held_);
  return under_way();
}

std::vector<RetainCheck::Held> RetainCheck::finish() {
  std::set<std::string> replaced;
  for (std::ptrdiff_t at = std::ssize(held_) - 1; at >= 0; --at) {
    Message& message = held_[at].message;
    // An empty message may have made the broker forget what it kept.
    const auto kept = kept_.find(message.topic);
    if (message.payload.empty() || (kept != kept_.end() && kept->second == message.payload)) {
      replaced.insert(message.topic);
    }
    if (at >= asked_for_) continue;
    message.retained = replaced.contains(message.topic);
    bytes_ -= message.payload.size();
  }
  const auto end = held_.begin() + std::exchange(asked_for_, 0);
  std::vector<Held> checked(std::make_move_iterator(held_.begin()), std::make_move_iterator(end));
  held_.erase(held_.begin(), end);
  kept_.clear();
  return checked;
}

}  // namespace vplc::mqtt
