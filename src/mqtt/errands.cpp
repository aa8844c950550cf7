#include "mqtt/errands.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "mqtt/election.hpp"
#include "os/clock.hpp"
#include "st/presses.hpp"
#include "stream/background.hpp"

namespace vplc::mqtt {

void Errands::add(std::vector<Errand> command, Instant taken_at) {
  const bool stops = command.front().stops;
  const std::scoped_lock lock(mutex_);
  if (is_closed_) throw InputError("this host is stopping");
  std::erase_if(queues_, [](const auto& each) { return !each.second.is_served; });
  if (values_waiting() >= (stops ? 2 : 1) * kMaxWaiting) {
    throw InputError(fmt::format("{} writes are waiting already", kMaxWaiting));
  }
  Queue& queue = queues_[command.front().write.controller];
  try {
    if (!queue.is_served) queue.worker = std::jthread([this, &queue] { work(queue); });
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("this host can start no thread for it: {}", error.what()));
  }
  queue.is_served = true;
  for (auto each = queue.waiting.begin(); stops && each != queue.waiting.end(); ++each)
    drop_presses(each->errand, "a stop came while its press was waiting");
  for (Errand& errand : command) queue.waiting.push_back({std::move(errand), taken_at});
  changed_.notify_all();
}

void Errands::drop_presses(Errand& errand, std::string cause) {
  if (std::exchange(errand.presses, false))
    failures_.push_back({std::exchange(errand.write, errand.remainder), std::move(cause)});
}

std::size_t Errands::values_waiting() const {
  std::size_t values = 0;
  for (const auto& [controller, queue] : queues_) {
    for (const Waiting& each : queue.waiting) values += each.errand.write.assignments.size();
  }
  return values;
}

void Errands::allow_until(Instant time) {
  const std::scoped_lock lock(mutex_);
  allowed_until_ = time;
  changed_.notify_all();
}

void Errands::cancel() {
  std::unique_lock lock(mutex_);
  allowed_until_ = Instant::min();
  ++cancellations_;
  for (auto& [controller, queue] : queues_) {
    for (const Waiting& each : std::exchange(queue.waiting, {}))
      failures_.push_back({each.errand.write, "this host is no longer the edge node"});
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

/// Presses can take long, and what waits behind them may be a stop that must not grow too old.
Instant Errands::begin_by(const Queue& queue) {
  const auto presses = [](const Waiting& each) { return each.errand.presses; };
  const Waiting& next = queue.waiting.front();
  const bool holds_up = presses(next) && !std::ranges::all_of(queue.waiting, presses);
  return next.taken_at + kMaxAge - (holds_up ? 3 * st::kLongestPress : Duration());
}

void Errands::work(Queue& queue) {
  stream::enter_background("mqtt-write");
  std::unique_lock lock(mutex_);
  while (!queue.waiting.empty()) {
    const Instant latest = begin_by(queue);
    // One that is too old is only refused, which needs no lease.
    if (os::now() > allowed_until_ && os::now() <= latest) {
      changed_.wait(lock);
      continue;
    }
    const Waiting next = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    if (os::now() > latest) {
      failures_.push_back({next.errand.write, "it has waited too long"});
      go_on(queue, next.errand, Made::nothing);
      continue;
    }
    const std::uint64_t before = cancellations_;
    lock.unlock();
    const Made made = perform(next.errand, next.taken_at + kMaxAge, before);
    lock.lock();
    go_on(queue, next.errand, made);
  }
  queue.is_served = false;
  changed_.notify_all();
}

/// The first write decides. After one that was made, any other may be its stop, so each is tried.
void Errands::go_on(Queue& queue, const Errand& last, Made made) {
  const auto begins = [](const Waiting& each) { return !each.errand.follows; };
  const auto end = std::ranges::find_if(queue.waiting, begins);
  if (end == queue.waiting.begin()) return;
  if (!last.follows && made == Made::nothing) {
    queue.waiting.erase(queue.waiting.begin(), end);
    return;
  }
  if (!last.follows && made == Made::part) {
    for (auto each = queue.waiting.begin(); each != end; ++each)
      drop_presses(each->errand, "its command's first write was not confirmed");
  }
  // A command that has begun does not age, but its presses must not make a later one too old.
  const auto held_up = std::ranges::find_if(
      queue.waiting, [&](const Waiting& each) { return begins(each) && !each.errand.presses; });
  Waiting& next = queue.waiting.front();
  next.taken_at =
      next.errand.presses && held_up != queue.waiting.end() ? held_up->taken_at : os::now();
}

Errands::Made Errands::perform(const Errand& errand, Instant begin_by, std::uint64_t before) {
  using enum client::Result;
  const auto may_be_made = [](client::Result result) {
    return result == done || result == unknown;
  };
  const client::Result result = make(errand.write, begin_by, before).result;
  if (may_be_made(result)) return result == done ? Made::all : Made::part;
  if (!errand.presses || (result != refused && result != bad_input)) return Made::nothing;
  return may_be_made(make(errand.remainder, begin_by, before).result) ? Made::part : Made::nothing;
}

client::Reply Errands::make(const stream::ExposedWrite& write, Instant begin_by,
                            std::uint64_t before) {
  const auto wanted = [&] {
    const std::scoped_lock lock(mutex_);
    return cancellations_ == before;
  };
  const auto lease = [&] {
    const std::scoped_lock lock(mutex_);
    return cancellations_ == before ? std::min(allowed_until_, begin_by) : Instant::min();
  };
  if (!write.pulse_ends.empty() && write.description.plant->level < Level::k0_8)
    return make_and_end_pulses(write, lease);
  return attempt(write, wanted, lease);
}

client::Reply Errands::attempt(const stream::ExposedWrite& write,
                               const client::Caller::Wanted& wanted,
                               const client::Caller::Lease& lease) {
  client::Reply reply;
  try {
    reply = stream::write_exposed(write, wanted, lease);
  } catch (const std::exception& error) {
    reply = {.result = client::Result::refused, .message = error.what()};
  }
  if (reply.done()) return reply;
  const bool is_unknown = reply.result == client::Result::unknown;
  const std::scoped_lock lock(mutex_);
  failures_.push_back({write, (is_unknown ? "the outcome is unknown: " : "") + reply.message});
  return reply;
}

/// A primary of 0.7.0 knows no presses, and leaves them on. To end them needs no lease, but is
/// given up if this host has stood still for so long that another may have made later commands.
client::Reply Errands::make_and_end_pulses(const stream::ExposedWrite& write,
                                           const client::Caller::Lease& lease) {
  Instant awake_until = os::now() + Election::kSilence;
  const auto while_awake = [&] {
    if (os::now() <= awake_until) awake_until = os::now() + Election::kSilence;
    return awake_until;
  };
  const auto wanted = [&] { return os::now() <= while_awake(); };
  client::Reply reply = attempt(write, wanted, lease);
  if (!reply.done() && reply.result != client::Result::unknown) return reply;
  while_awake();
  std::this_thread::sleep_for(reply.seen_within);
  stream::ExposedWrite ends = write;
  ends.assignments = std::exchange(ends.pulse_ends, {});
  ends.later_values.clear();
  ends.needs_no_standby = true;
  const auto still_awake = [&] { return std::max(while_awake(), lease()); };
  std::this_thread::sleep_for(attempt(
                                  ends, [] { return true; }, still_awake)
                                  .seen_within);
  return reply;
}

}  // namespace vplc::mqtt
