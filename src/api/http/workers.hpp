// The threads that answer requests. They start when needed, and end after the peak.
#pragma once

#include <atomic>
#include <list>
#include <thread>
#include <vector>

#include "api/http/exchange.hpp"
#include "api/http/priority.hpp"
#include "os/semaphore.hpp"

namespace vplc::api {

/// Want of memory or threads ends a connection, and not the controllers. False if `step` threw.
bool contain(const std::function<void()>& step);

class Workers {
 public:
  Workers(HttpHandler handler, Priority priority);
  /// Waits for the requests that are being answered.
  ~Workers();

  /// It is answered as busy at once if too many wait for a thread. Only the listener's thread may
  /// call this. It takes no lock, since on a busy CPU a worker that held one would not run for
  /// long.
  void add(std::shared_ptr<Exchange> exchange);

 private:
  using Threads = std::list<std::thread>;

  /// Starts a thread if none is idle or starting. Call it with the lock held.
  void grow();
  void start_thread();
  void work(Threads::iterator self);

  HttpHandler handler_;
  Priority priority_;
  /// A ring, which has those from `taken_` to `added_`.
  std::vector<std::shared_ptr<Exchange>> requests_;
  std::atomic<std::size_t> added_ = 0;
  std::atomic<std::size_t> taken_ = 0;
  os::Semaphore has_request_;
  /// For the workers.
  std::mutex mutex_;
  Threads threads_;
  /// The last that has ended. The next one joins it.
  std::thread ended_;
  /// When all but the spare threads were last in use.
  Instant needed_at_;
  std::size_t busy_ = 0;
  bool stopping_ = false;
};

}  // namespace vplc::api
