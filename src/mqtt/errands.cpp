#include "mqtt/errands.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "mqtt/election.hpp"
#include "os/clock.hpp"
#include "stream/background.hpp"

namespace vplc::mqtt {
namespace {

client::Reply make(const stream::ExposedWrite& write, const client::Caller::Wanted& wanted,
                   const client::Caller::Lease& lease) {
  try {
    return stream::write_exposed(write, wanted, lease);
  } catch (const std::exception& error) {
    return {.result = client::Result::refused, .message = error.what()};
  }
}

using Parts = std::span<const stream::ExposedWrite>;

/// The last value that these parts give each of their tags.
stream::ExposedWrite joined(Parts parts) {
  stream::ExposedWrite all = parts.back();
  for (const stream::ExposedWrite& part : parts) {
    for (const client::Assignment& each : part.assignments) {
      std::erase_if(all.assignments, [&](const auto& other) { return other.tag == each.tag; });
      all.assignments.push_back(each);
    }
  }
  return all;
}

}  // namespace

void Errands::add(std::vector<stream::ExposedWrite> writes, Instant taken_at) {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) throw InputError("this host is stopping");
  std::erase_if(queues_, [](const auto& each) { return !each.second.is_served; });
  if (values_waiting() >= kMaxWaiting) {
    throw InputError(fmt::format("{} writes are waiting already", kMaxWaiting));
  }
  Queue& queue = queues_[writes.front().controller];
  try {
    if (!queue.is_served) queue.worker = std::jthread([this, &queue] { work(queue); });
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("this host can start no thread for it: {}", error.what()));
  }
  queue.is_served = true;
  queue.waiting.push_back({std::move(writes), taken_at});
  changed_.notify_all();
}

std::size_t Errands::values_waiting() const {
  std::size_t values = 0;
  for (const auto& [controller, queue] : queues_) {
    for (const Errand& errand : queue.waiting) {
      for (const stream::ExposedWrite& write : errand.writes) values += write.assignments.size();
    }
  }
  return values;
}

void Errands::allow_until(Instant time) {
  const std::scoped_lock lock(mutex_);
  allowed_until_ = time;
  last_allowed_ = std::max(last_allowed_, time);
  changed_.notify_all();
}

void Errands::cancel() {
  std::unique_lock lock(mutex_);
  allowed_until_ = Instant::min();
  ++cancellations_;
  cancelled_at_ = os::now();
  for (auto& [controller, queue] : queues_) {
    for (const Errand& errand : std::exchange(queue.waiting, {})) {
      for (const stream::ExposedWrite& write : errand.writes) {
        failures_.push_back({write, "this host is no longer the edge node"});
      }
    }
  }
  changed_.notify_all();
  changed_.wait(lock, [&] {
    return std::ranges::none_of(queues_, [](const auto& each) { return each.second.is_served; });
  });
}

void Errands::close() {
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
  }
  cancel();
}

std::vector<Errands::Failure> Errands::take_failures() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(failures_, {});
}

void Errands::work(Queue& queue) {
  stream::enter_background("mqtt-write");
  std::unique_lock lock(mutex_);
  while (!queue.waiting.empty()) {
    // One that is too old is only refused, which needs no lease.
    if (os::now() > allowed_until_ && os::now() <= queue.waiting.front().taken_at + kMaxAge) {
      changed_.wait(lock);
      continue;
    }
    const Errand errand = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    const std::uint64_t before = cancellations_;
    lock.unlock();
    perform(errand, before);
    lock.lock();
  }
  queue.is_served = false;
  changed_.notify_all();
}

void Errands::perform(const Errand& errand, std::uint64_t before) {
  const Instant begin_by = errand.taken_at + kMaxAge;
  bool has_begun = false;
  Instant awake_until = os::now() + Election::kSilence;
  // A pulse that may have begun must end, so only its first part needs the node's lease. The rest
  // is given up if this host has stood still for so long that another may have made later commands.
  const auto lease = [&] {
    const std::scoped_lock lock(mutex_);
    if (const Instant now = os::now(); now <= awake_until) awake_until = now + Election::kSilence;
    const Instant as_node = cancellations_ == before ? allowed_until_ : Instant::min();
    return has_begun ? std::max(as_node, awake_until) : std::min(as_node, begin_by);
  };
  const auto wanted = [&] {
    const std::scoped_lock lock(mutex_);
    return cancellations_ == before ||
           (errand.writes.size() > 1 && os::now() < cancelled_at_ + kMaxAge);
  };
  Parts rest = errand.writes;
  const bool is_pulse = rest.size() > 1;
  const std::string& controller = rest.front().controller;
  const auto attempt = [&](const stream::ExposedWrite& write) {
    const client::Reply reply = make(write, wanted, lease);
    lease();  // It notes that this host is awake.
    const bool is_unknown = reply.result == client::Result::unknown;
    if (!reply.done())
      fail({&write, 1}, (is_unknown ? "the outcome is unknown: " : "") + reply.message);
    const std::scoped_lock lock(mutex_);
    if (is_pulse) seen_by_[controller] = os::now() + reply.seen_within;
    return reply.done() || is_unknown;
  };
  for (; !rest.empty(); rest = rest.subspan(1)) {
    if (is_pulse) await_tasks(controller, has_begun);
    if (!has_begun && os::now() > begin_by) return fail(rest, "it has waited too long");
    // The next node's commands must come after all of this one.
    const bool must_end = has_begun && may_be_replaced(before);
    stream::ExposedWrite part = must_end ? joined(rest) : rest.front();
    if (must_end) {
      fail(rest.first(rest.size() - 1),
           "this host is no longer the edge node, so it went on to the command's last values");
    }
    part.ends_pulse = has_begun;
    if (!attempt(part)) {
      fail(rest.subspan(1), "an earlier part of its command was refused");
      return;
    }
    if (must_end) return;
    has_begun = true;
  }
}

void Errands::await_tasks(const std::string& controller, bool has_begun) {
  std::unique_lock lock(mutex_);
  // A command of one part may be a stop, so the pauses between the pulses before it are left out.
  changed_.wait_for(lock, std::max(seen_by_[controller] - os::now(), Duration()), [&] {
    return !has_begun &&
           std::ranges::any_of(queues_.at(controller).waiting,
                               [](const Errand& each) { return each.writes.size() == 1; });
  });
}

bool Errands::may_be_replaced(std::uint64_t before) {
  const std::scoped_lock lock(mutex_);
  return cancellations_ != before ||
         os::now() - (Election::kSilence - Election::kLease) > last_allowed_;
}

void Errands::fail(std::span<const stream::ExposedWrite> writes, const std::string& cause) {
  const std::scoped_lock lock(mutex_);
  for (const stream::ExposedWrite& write : writes) failures_.push_back({write, cause});
}

}  // namespace vplc::mqtt
