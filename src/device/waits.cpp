#include "device/waits.hpp"

#include <utility>

#include "os/clock.hpp"

namespace vplc::device {

void Waits::wait() {
  const Instant now = os::now();
  until(std::ranges::min(leisure_since_));
  const timespec limit = os::to_timespec(std::max(due_, now) - now);
  ppoll(watched_.data(), watched_.size(), due_ == kNever ? nullptr : &limit, nullptr);
  woke_at_ = os::now();
  rest_ = std::clamp(due_, now, woke_at_) - now;
  ready_.assign(ready_.size(), false);
  for (const pollfd& each : watched_) {
    if (each.revents == 0) continue;
    ready_.resize(std::max<std::size_t>(ready_.size(), each.fd + 1));
    ready_[each.fd] = true;
  }
  forget();
}

void Waits::add(const Waits& others) {
  until(others.due_);
  watched_.insert(watched_.end(), others.watched_.begin(), others.watched_.end());
}

void Waits::forget() {
  watched_.clear();
  due_ = early_ = kNever;
  leisure_since_.fill(kNever);
}

bool Waits::is_ready(int descriptor) const {
  return descriptor >= 0 && std::cmp_less(descriptor, ready_.size()) && ready_[descriptor];
}

bool Waits::has_met(const Waits& others) const {
  return std::min(others.due_, others.early_) <= woke_at_ ||
         std::ranges::any_of(others.watched_, [this](pollfd each) { return is_ready(each.fd); });
}

bool Waits::take(int descriptor) {
  if (!is_ready(descriptor)) return false;
  ready_[descriptor] = false;
  return true;
}

}  // namespace vplc::device
