#include "api/stream.hpp"

#include <utility>

#include "client/limits.hpp"

namespace vplc::api {

bool Stream::send(std::string_view bytes) {
  std::unique_lock lock(mutex_);
  if (state_ != State::open) return false;
  if (bytes_.size() - taken_ > client::kMaxStreamBacklog) {
    state_ = State::broken;
    wake_if(true, lock);
    return false;
  }
  if (2 * taken_ >= bytes_.size()) bytes_.erase(0, std::exchange(taken_, 0));
  bytes_ += bytes;
  wake_if(starved_, lock);
  return true;
}

std::size_t Stream::backlog() const {
  const std::lock_guard lock(mutex_);
  return bytes_.size() - taken_;
}

bool Stream::open() const {
  const std::lock_guard lock(mutex_);
  return state_ == State::open;
}

void Stream::finish() {
  std::unique_lock lock(mutex_);
  if (state_ == State::open) state_ = State::finished;
  wake_if(starved_, lock);
}

void Stream::attach(std::string_view first, std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  bytes_.insert(0, first);
  wake_ = std::move(wake);
}

Stream::Taken Stream::take(std::span<char> into) {
  const std::lock_guard lock(mutex_);
  if (state_ == State::broken) return {0, state_};
  const std::size_t count = bytes_.copy(into.data(), into.size(), taken_);
  taken_ += count;
  starved_ = count == 0;
  return {count, state_};
}

bool Stream::broken() const {
  const std::lock_guard lock(mutex_);
  return state_ == State::broken;
}

void Stream::cut() {
  const std::lock_guard lock(mutex_);
  state_ = State::broken;
  std::string().swap(bytes_);
  taken_ = 0;
  wake_ = nullptr;
}

void Stream::wake_if(bool needed, std::unique_lock<std::mutex>& lock) {
  if (!needed || !wake_) return;
  starved_ = false;
  const std::function<void()> wake = wake_;
  lock.unlock();
  wake();
}

}  // namespace vplc::api
