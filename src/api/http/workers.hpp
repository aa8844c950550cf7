// The threads that answer requests. All but one start when needed, and end after the peak.
#pragma once

#include <deque>
#include <list>
#include <thread>

#include "api/http/exchange.hpp"
#include "api/http/priority.hpp"

namespace vplc::api {

/// Want of memory or threads ends a connection, and not the controllers. False if `step` threw.
bool contain(const std::function<void()>& step);

class Workers {
 public:
  Workers(HttpHandler handler, Priority priority);
  /// Waits for the requests that are being answered.
  ~Workers();

  /// It is answered as busy at once if too many wait for a thread.
  void add(std::shared_ptr<Exchange> exchange);

 private:
  using Threads = std::list<std::thread>;

  /// Starts a thread if a request waits and none is idle or starting. Call it with the lock held.
  void grow();
  void start_thread();
  void work(Threads::iterator self);

  HttpHandler handler_;
  Priority priority_;
  std::mutex mutex_;
  std::condition_variable has_request_;
  std::deque<std::shared_ptr<Exchange>> requests_;
  Threads threads_;
  /// The last that has ended. The next one joins it.
  std::thread ended_;
  /// When all but the spare threads were last in use.
  Instant needed_at_;
  std::size_t busy_ = 0;
  bool stopping_ = false;
};

}  // namespace vplc::api
