// The threads that answer requests. They start when they are first needed.
#pragma once

#include <deque>
#include <thread>

#include "api/http/exchange.hpp"

namespace vplc::api {

/// Makes this one of the API's threads, which have low priority and take no signals.
void enter_api_thread();

/// Want of memory or threads ends a connection, and not the controllers. False if `step` threw.
bool contain(const std::function<void()>& step);

class Workers {
 public:
  explicit Workers(HttpHandler handler) : handler_(std::move(handler)) {}
  /// Waits for the requests that are being answered.
  ~Workers();

  void add(std::shared_ptr<Exchange> exchange);

 private:
  void work();

  HttpHandler handler_;
  std::mutex mutex_;
  std::condition_variable has_request_;
  std::deque<std::shared_ptr<Exchange>> requests_;
  std::vector<std::thread> threads_;
  std::size_t busy_ = 0;
  bool stopping_ = false;
};

}  // namespace vplc::api
