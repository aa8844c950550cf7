// What the threads that serve subscribers have in common.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "os/log.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"

namespace vplc::stream {

/// Puts the calling thread below every lane.
inline void enter_background(std::string name) {
  constexpr int kNice = 10;
  os::block_all_signals();
  os::set_up_thread({.name = std::move(name), .nice = kNice});
}

/// Want of memory, threads or a key file ends one piece of work, and not the controllers.
void contain(const char* what, auto&& work) {
  try {
    work();
  } catch (const std::exception& error) {
    os::log(std::string("vplc: dropped ") + what + ": " + error.what());
    os::sleep_until(os::now() + std::chrono::milliseconds(100));
  }
}

/// False if the thread is to stop.
inline bool rest_until(Instant time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace vplc::stream
