#include "api/http/workers.hpp"

#include "client/limits.hpp"
#include "os/log.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"

namespace vplc::api {

void enter_api_thread() {
  constexpr int kNice = 10;
  // With SIGPIPE blocked, a closed peer is an error to return.
  os::block_all_signals();
  os::set_up_thread({.name = "api", .nice = kNice});
}

bool contain(const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const std::exception& error) {
    os::log(std::string("vplc: dropped an API connection: ") + error.what());
    return false;
  }
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  has_request_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::add(std::shared_ptr<Exchange> exchange) {
  const std::lock_guard lock(mutex_);
  if (busy_ + requests_.size() >= threads_.size() && threads_.size() < client::kMaxThreads)
    threads_.emplace_back([this] { work(); });
  requests_.push_back(std::move(exchange));
  has_request_.notify_one();
}

void Workers::work() {
  enter_api_thread();
  std::unique_lock lock(mutex_);
  while (true) {
    has_request_.wait(lock, [this] { return stopping_ || !requests_.empty(); });
    if (stopping_) return;
    const std::shared_ptr<Exchange> exchange = std::move(requests_.front());
    requests_.pop_front();
    ++busy_;
    lock.unlock();
    contain([&] { exchange->answer(handler_); });
    lock.lock();
    --busy_;
  }
}

}  // namespace vplc::api
