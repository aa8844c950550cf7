#include "os/chore.hpp"

#include "os/clock.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"

namespace vplc::os {

Chore::Chore(Duration patience, std::function<void()> work, int nice)
    : patience_(patience), work_(std::move(work)), thread_([this, nice] { serve(nice); }) {}

Chore::~Chore() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

std::uint64_t Chore::take_ticket() {
  changed_.notify_all();
  return ++asked_;
}

void Chore::ask() {
  const std::lock_guard lock(mutex_);
  take_ticket();
}

bool Chore::run() {
  std::unique_lock lock(mutex_);
  const std::uint64_t ticket = take_ticket();
  while (done_ < ticket) {
    const Instant time = now();
    if (time >= stuck_at_) return false;
    changed_.wait_for(lock, std::min(stuck_at_ - time, patience_));
  }
  return true;
}

bool Chore::stuck() const {
  const std::lock_guard lock(mutex_);
  return now() >= stuck_at_;
}

void Chore::serve(int nice) {
  block_all_signals();
  set_up_thread({.name = "chore", .nice = nice});
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return ending_ || done_ < asked_; });
    if (done_ == asked_) return;
    const std::uint64_t served = asked_;
    stuck_at_ = now() + patience_;
    lock.unlock();
    work_();
    lock.lock();
    stuck_at_ = kNever;
    done_ = served;
    changed_.notify_all();
  }
}

}  // namespace vplc::os
