#include "mqtt/errands.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "os/clock.hpp"
#include "stream/background.hpp"
#include "stream/write.hpp"

namespace vplc::mqtt {
namespace {

constexpr std::size_t kMostWorkers = 8;

/// Why it failed, if it did.
std::string perform(const Errands::Errand& errand, const client::Caller::Lease& lease) {
  if (os::now() > errand.taken_at + Errands::kMaxAge) return "it has waited too long";
  try {
    const client::Reply reply =
        stream::write_exposed(*errand.plant, errand.name, errand.literal, "mqtt", lease);
    if (reply.result == client::Result::unknown) return "the outcome is unknown: " + reply.message;
    return reply.done() ? "" : reply.message;
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

void Errands::add(Errand errand) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() >= kMaxWaiting) {
    throw InputError(fmt::format("{} writes are waiting already", kMaxWaiting));
  }
  waiting_.push_back(std::move(errand));
  if (workers_.size() < std::min(kMostWorkers, busy_.size() + waiting_.size())) {
    workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
  changed_.notify_all();
}

void Errands::allow_until(Instant time) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(allowed_until_, time) != time && !waiting_.empty()) changed_.notify_all();
}

void Errands::cancel() {
  const std::scoped_lock lock(mutex_);
  allowed_until_ = Instant::min();
  ++cancellations_;
  for (const Errand& errand : std::exchange(waiting_, {})) {
    failures_.push_back({errand.name, "this host is no longer the edge node"});
  }
}

std::vector<Errands::Failure> Errands::take_failures() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(failures_, {});
}

std::deque<Errands::Errand>::iterator Errands::next() {
  if (os::now() > allowed_until_) return waiting_.end();
  return std::ranges::find_if(
      waiting_, [&](const Errand& errand) { return !busy_.contains(errand.name.controller); });
}

void Errands::work(const std::stop_token& stop) {
  stream::enter_background("mqtt-write");
  std::unique_lock lock(mutex_);
  auto found = waiting_.end();
  while (changed_.wait(lock, stop, [&] { return (found = next()) != waiting_.end(); })) {
    const Errand errand = std::move(*found);
    waiting_.erase(found);
    busy_.insert(errand.name.controller);
    const auto lease = [this, before = cancellations_] {
      const std::scoped_lock again(mutex_);
      return cancellations_ == before ? allowed_until_ : Instant::min();
    };
    lock.unlock();
    std::string cause = perform(errand, lease);
    lock.lock();
    if (!cause.empty()) failures_.push_back({errand.name, std::move(cause)});
    busy_.erase(errand.name.controller);
    changed_.notify_all();
  }
}

}  // namespace vplc::mqtt
