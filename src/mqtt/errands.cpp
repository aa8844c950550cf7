#include "mqtt/errands.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "client/limits.hpp"
#include "os/clock.hpp"
#include "st/presses.hpp"
#include "stream/background.hpp"

namespace vplc::mqtt {
namespace {

/// For one controller. A stop is answered only once slow tasks have seen it, and the next must not
/// wait for that.
constexpr std::size_t kMostWorkers = 8;

bool has_stop(const Errand& errand) {
  return !errand.stops_alone.assignments.empty();
}

}  // namespace

void Errands::add(std::vector<Errand> command, Instant taken_at, Duration unread) {
  const bool stops = command.front().stops;
  const std::scoped_lock lock(mutex_);
  if (is_closed_) throw InputError("this host is stopping");
  std::erase_if(queues_, [](const auto& each) { return each.second.serving == 0; });
  if (values_waiting() >= kMaxWaiting + (stops ? client::kMaxTagsPerWrite + kMaxWaiting : 0)) {
    throw InputError(fmt::format("{} writes are waiting already", kMaxWaiting));
  }
  Queue& queue = queues_[command.front().write.controller];
  std::erase_if(queue.workers, [](const std::future<void>& worker) {
    return worker.wait_for(Duration()) == std::future_status::ready;
  });
  try {
    if (queue.serving == 0 || (stops && queue.serving < kMostWorkers)) {
      queue.workers.reserve(queue.workers.size() + 1);
      queue.workers.push_back(std::async(std::launch::async, [this, &queue] { work(queue); }));
      ++queue.serving;
    }
  } catch (const std::system_error& error) {
    if (queue.serving == 0)
      throw InputError(fmt::format("this host can start no thread for it: {}", error.what()));
  }
  for (auto job = queue.jobs.begin(); stops && job != queue.jobs.end(); ++job) {
    if (!job->is_begun) {
      drop_presses(job->errand, "a stop came while its press was waiting");
    } else if (job->errand.presses) {
      job->press_by = Instant::min();
    }
  }
  for (Errand& errand : command) {
    queue.jobs.push_back({std::move(errand), taken_at, stops ? kNever : taken_at + kMaxAge});
    queue.jobs.back().unread = unread;
  }
  changed_.notify_all();
}

void Errands::drop_presses(Errand& errand, std::string cause) {
  if (std::exchange(errand.presses, false))
    failures_.push_back({std::exchange(errand.write, errand.remainder), std::move(cause)});
}

std::size_t Errands::values_waiting() const {
  std::size_t values = 0;
  for (const auto& [controller, queue] : queues_) {
    for (const Job& job : queue.jobs)
      values += job.is_begun ? 0 : job.errand.write.assignments.size();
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
    std::erase_if(queue.jobs, [&](const Job& job) {
      if (!job.is_begun)
        failures_.push_back({job.errand.write, "this host is no longer the edge node"});
      return !job.is_begun;
    });
  }
  changed_.notify_all();
  changed_.wait(lock, [&] {
    return std::ranges::all_of(queues_, [](const auto& each) { return each.second.serving == 0; });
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

void Errands::clear_way_for(Jobs::iterator stop, Queue& queue) {
  for (auto job = queue.jobs.begin(); job != stop;) {
    if (job->errand.stops || job->errand.only_sets) {
      ++job;
    } else if (job->is_begun) {
      (job++)->begin_by = Instant::min();
    } else {
      failures_.push_back({job->errand.write, "a later stop could not wait for it"});
      const stream::ExposedWrite& stops = job->errand.stops_alone;
      *job = {{.write = stops, .stops_alone = stops, .stops = true}, job->taken_at, kNever};
      job = has_stop(job->errand) ? std::next(job) : queue.jobs.erase(job);
    }
  }
}

Errands::Jobs::iterator Errands::next_job(Queue& queue, Instant& until) {
  Jobs& jobs = queue.jobs;
  const Instant now = os::now();
  // One that is too old is only refused, which needs no lease.
  const bool is_allowed = now <= allowed_until_;
  if (!jobs.front().is_begun && (is_allowed || now > jobs.front().begin_by)) return jobs.begin();
  const auto is_waiting_stop = [](const Job& job) { return job.errand.stops && !job.is_begun; };
  const auto stop = std::ranges::find_if(jobs, is_waiting_stop);
  if (stop == jobs.end() || !is_allowed) return jobs.end();
  if (now < stop->taken_at + kLongestWaitOfStop) {
    until = std::min(until, stop->taken_at + kLongestWaitOfStop);
    return jobs.end();
  }
  clear_way_for(stop, queue);
  return std::ranges::find_if(jobs, is_waiting_stop);
}

void Errands::work(Queue& queue) {
  stream::enter_background("mqtt-write");
  std::unique_lock lock(mutex_);
  while (!queue.jobs.empty()) {
    Instant until = os::now() + kMaxAge;
    const auto job = next_job(queue, until);
    if (job == queue.jobs.end()) {
      changed_.wait_for(lock, until - os::now());
      continue;
    }
    // Presses can take long, and what waits behind them may be a stop that nobody has declared.
    const auto presses = [](const Job& each) { return each.errand.presses; };
    const bool holds_up = presses(*job) && !std::ranges::all_of(queue.jobs, presses);
    Made made = Made::nothing;
    if (os::now() + (holds_up ? 3 * st::kLongestPress : Duration()) > job->begin_by) {
      failures_.push_back({job->errand.write, "it has waited too long"});
    } else {
      job->is_begun = true;
      const std::optional<std::uint32_t> own_stop = queue.stops.mark_for(job->came_after());
      const std::uint64_t before = cancellations_;
      lock.unlock();
      made = perform(*job, queue, own_stop, before);
      lock.lock();
    }
    go_on(queue, job, made);
    queue.jobs.erase(job);
    changed_.notify_all();
  }
  --queue.serving;
  changed_.notify_all();
}

/// The first write decides. After one that was made, any other may be its stop, so each is tried.
void Errands::go_on(Queue& queue, Jobs::iterator last, Made made) {
  const auto begins = [](const Job& each) { return !each.errand.follows || each.errand.stops; };
  const auto next = std::next(last);
  const auto end = std::find_if(next, queue.jobs.end(), begins);
  if (next == end || last->errand.stops) return;
  if (begins(*last) && made == Made::nothing) {
    queue.jobs.erase(next, end);
    return;
  }
  if (begins(*last) && made == Made::part) {
    for (auto each = next; each != end; ++each)
      drop_presses(each->errand, "its command's first write was not confirmed");
  }
  // A command that has begun does not age, but its presses must not make a later one too old.
  const auto held_up = std::find_if(end, queue.jobs.end(), [&](const Job& each) {
    return begins(each) && !each.errand.presses && !each.errand.stops;
  });
  next->begin_by =
      next->errand.presses && held_up != queue.jobs.end() ? held_up->begin_by : os::now() + kMaxAge;
}

Errands::Made Errands::perform(const Job& job, Queue& queue, std::optional<std::uint32_t> own_stop,
                               std::uint64_t before) {
  using enum client::Result;
  const Errand& errand = job.errand;
  const auto make = [&](stream::ExposedWrite write, const auto& begin_by) {
    write.asked = job.came_after();
    write.own_stop = own_stop;
    client::Reply reply = attempt(write, begin_by, before);
    if (has_stop(errand) && reply.done()) {
      const std::scoped_lock lock(mutex_);
      queue.stops.note(reply, os::now());
    }
    return reply;
  };
  const auto may_be_made = [](const client::Reply& reply) {
    return reply.result == done || reply.result == unknown;
  };
  const auto is_over = [&](const Instant& time) {
    const std::scoped_lock lock(mutex_);
    return time == Instant::min();
  };
  client::Reply reply = make(errand.write, [&] { return std::min(job.begin_by, job.press_by); });
  if (may_be_made(reply)) return reply.done() ? Made::all : Made::part;
  const bool is_refused =
      reply.result == refused || reply.result == bad_input || is_over(job.press_by);
  if (errand.presses && is_refused && !is_over(job.begin_by)) {
    reply = make(errand.remainder, [&] { return job.begin_by; });
    if (may_be_made(reply)) return Made::part;
  }
  const auto never = [] { return kNever; };
  if (!errand.stops) {
    if (!has_stop(errand) || (!reply.overtaken && !is_over(job.begin_by))) return Made::nothing;
    reply = make(errand.stops_alone, never);
    if (may_be_made(reply)) return Made::part;
  }
  if (reply.result != refused) return Made::nothing;
  bool any = false;
  for (const stream::ExposedWrite& stop : stream::one_by_one(errand.stops_alone))
    any |= may_be_made(make(stop, never));
  return any ? Made::part : Made::nothing;
}

client::Reply Errands::attempt(const stream::ExposedWrite& write,
                               const std::function<Instant()>& begin_by, std::uint64_t before) {
  const auto wanted = [&] {
    const std::scoped_lock lock(mutex_);
    return cancellations_ == before;
  };
  const auto lease = [&] {
    const std::scoped_lock lock(mutex_);
    return cancellations_ == before ? std::min(allowed_until_, begin_by()) : Instant::min();
  };
  client::Reply reply;
  try {
    reply = write_(write, wanted, lease);
  } catch (const std::exception& error) {
    reply = {.result = client::Result::refused, .message = error.what()};
  }
  if (reply.done()) return reply;
  const bool is_unknown = reply.result == client::Result::unknown;
  const std::scoped_lock lock(mutex_);
  failures_.push_back({write, (is_unknown ? "the outcome is unknown: " : "") + reply.message});
  return reply;
}

}  // namespace vplc::mqtt
