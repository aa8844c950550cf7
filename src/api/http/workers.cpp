#include "api/http/workers.hpp"

#include <utility>

#include "api/response.hpp"
#include "client/limits.hpp"
#include "os/clock.hpp"
#include "os/log.hpp"
#include "os/memory.hpp"

namespace vplc::api {
namespace {

constexpr std::size_t kSpareThreads = 2;
constexpr Duration kLongestIdleness = std::chrono::seconds(5);

}  // namespace

bool contain(const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const std::exception& error) {
    try {
      os::log(std::string("vplc: dropped an API connection: ") + error.what());
    } catch (const std::bad_alloc&) {
      // A lack of memory is the likeliest cause, and must not end the host.
    }
    return false;
  }
}

Workers::Workers(HttpHandler handler, Priority priority)
    : handler_(std::move(handler)), priority_(priority), requests_(client::kMaxQueuedRequests) {
  const std::lock_guard lock(mutex_);
  start_thread();
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (std::size_t left = threads_.size(); left > 0; --left) has_request_.post();
  for (std::thread& thread : threads_) thread.join();
  if (ended_.joinable()) ended_.join();
}

void Workers::add(std::shared_ptr<Exchange> exchange) {
  if (added_ - taken_ >= requests_.size()) {
    return exchange->answer([](const HttpRequest&) {
      return respond(client::Result::busy, "too many requests are waiting");
    });
  }
  requests_[added_ % requests_.size()] = std::move(exchange);
  ++added_;
  has_request_.post();
}

void Workers::grow() {
  if (busy_ + kSpareThreads > threads_.size()) needed_at_ = os::now();
  if (busy_ < threads_.size() || threads_.size() >= client::kMaxThreads) return;
  try {
    start_thread();
  } catch (const std::system_error&) {
    // The next request waits for one of those that there are.
  }
}

void Workers::start_thread() {
  Threads fresh(1);
  fresh.front() = std::thread(&Workers::work, this, fresh.begin());
  threads_.splice(threads_.end(), fresh);
}

void Workers::work(Threads::iterator self) {
  enter_api_thread(priority_);
  while (true) {
    const bool has_request = has_request_.wait_until(os::now() + kLongestIdleness);
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    if (has_request) {
      std::shared_ptr<Exchange> exchange = std::move(requests_[taken_ % requests_.size()]);
      ++taken_;
      ++busy_;
      contain([this] { grow(); });
      lock.unlock();
      contain([&] { std::exchange(exchange, nullptr)->answer(handler_); });
      contain(os::give_back_after_peak);
      lock.lock();
      --busy_;
    }
    if (!stopping_ && threads_.size() > busy_ + kSpareThreads &&
        os::now() >= needed_at_ + kLongestIdleness) {
      std::thread earlier = std::exchange(ended_, std::move(*self));
      threads_.erase(self);
      lock.unlock();
      if (earlier.joinable()) earlier.join();
      contain(os::give_back_freed);
      return;
    }
  }
}

}  // namespace vplc::api
