// What a host's main thread and its API tell each other about its stop.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "client/reply.hpp"

namespace vplc::api {

/// Thread-safe.
class Departure {
 public:
  /// See deploy/rollout/turn.hpp.
  std::atomic<bool> claims_turn = false;
  /// It has been shut down, or has got its turn to stop.
  std::atomic<bool> is_under_way = false;

  /// Has the host stop without waiting for its turn, and returns once its runs have ended.
  client::Reply shut_down(const std::string& user) {
    const bool was_stopping = is_under_way.exchange(true);
    {
      const std::scoped_lock lock(mutex_);
      if (!ordered_by_) ordered_by_ = user;
    }
    client::Reply reply = std::shared_future(outcome_).get();
    reply.was_stopping = was_stopping;
    return reply;
  }

  [[nodiscard]] std::optional<std::string> ordered_by() const {
    const std::scoped_lock lock(mutex_);
    return ordered_by_;
  }

  /// For a request to keep until its answer has been sent.
  [[nodiscard]] std::shared_ptr<const void> stay() const { return stay_; }

  /// Answers all calls of `shut_down`, later ones too, and gives those answers time to leave. Only
  /// the first conclusion counts.
  void conclude(const client::Reply& reply) {
    using namespace std::chrono_literals;
    std::call_once(concluded_, [&] { promise_.set_value(reply); });
    for (Duration waited{}; stay_.use_count() > 1 && waited < 5s; waited += 5ms)
      std::this_thread::sleep_for(5ms);
  }

 private:
  const std::shared_ptr<const void> stay_ = std::make_shared<char>();
  mutable std::mutex mutex_;
  std::optional<std::string> ordered_by_;
  std::once_flag concluded_;
  std::promise<client::Reply> promise_;
  const std::shared_future<client::Reply> outcome_ = promise_.get_future();
};

}  // namespace vplc::api
