#include "api/writes/committer.hpp"

#include <utility>

#include "api/expiry.hpp"
#include "api/seat/failures.hpp"
#include "api/seat/values.hpp"
#include "base/error.hpp"
#include "client/limits.hpp"
#include "replica/calls/anchor.hpp"

namespace vplc::api {

using replica::Outcome;

Committer::Committer()
    : confirmer_(Duration(), [this] { contain([this] { confirm_open(); }); }),
      beginner_(Duration(), [this] { contain([this] { begin_added(); }); }) {}

void Committer::add(Backend& backend, AuditLog& audit, const plant::Plant& plant,
                    PendingWrite write) {
  const std::lock_guard lock(mutex_);
  if (added_.empty()) beginner_.ask();
  added_.push_back({backend, audit, plant, std::move(write)});
}

std::shared_ptr<void> Committer::make_way(std::uint32_t controller) {
  std::unique_lock lock(mutex_);
  const auto entry = passed_.emplace(controller, 0);
  lock.unlock();
  return {nullptr, [this, entry](void* /*nothing*/) {
            const std::lock_guard again(mutex_);
            passed_.erase(entry);
          }};
}

void Committer::begin_added() {
  std::unique_lock lock(mutex_);
  Jobs jobs = std::exchange(added_, {});
  lock.unlock();
  std::string lines;
  for (auto job = jobs.begin(); job != jobs.end();) {
    if (const std::optional<client::Reply> refusal = prepare(*job)) {
      job->write.answer(*refusal);
      job = jobs.erase(job);
    } else {
      lines += job->audit.line_for(job->write.call);
      ++job;
    }
  }
  if (jobs.empty()) return;
  jobs.front().audit.append(lines);
  for (Job& job : jobs) {
    // The audit log's disk may have taken long.
    if (is_expired(job.write.call)) {
      job.request->finish(Outcome::expired);
    } else {
      job.backend.submit(job.visit->controller().id, job.request);
    }
  }
  lock.lock();
  open_.splice(open_.end(), jobs);
  lock.unlock();
  bell_->ring();
  confirmer_.ask();
}

std::optional<client::Reply> Committer::prepare(Job& job) try {
  if (!job.write.call.wanted()) return caller_gone();
  const plant::Controller& controller = job.plant.controllers[job.write.call.subject];
  job.loaded = job.backend.loaded(controller.id);
  if (job.loaded == nullptr) return no_seat(controller);
  job.visit =
      std::make_unique<SeatVisit>(job.backend, job.audit, job.plant, *job.loaded, job.write.call);
  SeatVisit& visit = *job.visit;
  if (visit.seat().role != replica::Role::primary) return elsewhere(controller, visit.seat());
  job.request = visit.new_request(replica::Request::Kind::write);
  if (std::optional<client::Reply> refusal = prepare_write(visit, *job.request)) return refusal;
  job.request->may_queue = !job.request->is_only_stop();
  job.request->bell = bell_;
  visit.label(*job.request);
  if (is_expired(job.write.call)) return expired();
  if (!take_room(job)) return visit.reply_to(*job.request, Outcome::busy);
  return std::nullopt;
} catch (const InputError& error) {
  return client::Reply{.result = client::Result::bad_input, .message = error.what()};
} catch (const std::exception& error) {
  return client::Reply{.message = error.what()};
}

bool Committer::take_room(const Job& job) {
  const std::lock_guard lock(mutex_);
  std::size_t& count = counts_[job.visit->controller().id];
  // The first is the oldest.
  const auto [first, end] = passed_.equal_range(job.visit->controller().id);
  const bool is_full = count >= replica::kMostQueuedWrites ||
                       patch_bytes_ >= client::kMaxWriteBytes ||
                       (first != end && first->second >= replica::kAnchorDepth);
  if (is_full && job.request->may_queue) return false;
  for (auto each = first; each != end; ++each) ++each->second;
  ++count;
  patch_bytes_ += job.request->bytes.size();
  return true;
}

std::pair<Committer::Jobs, Instant> Committer::take_ended() {
  Jobs ended;
  Instant next = kNever;
  const Instant now = os::now();
  const std::lock_guard lock(mutex_);
  for (auto at = open_.begin(); at != open_.end();) {
    const auto job = at++;
    if (!job->outcome) job->outcome = job->request->poll(now);
    const std::optional<Outcome> outcome = job->outcome;
    if (!outcome) {
      next = std::min(next, job->request->given_up_at());
      continue;
    }
    if (outcome == Outcome::done && now < job->request->given_up_at() &&
        !job->visit->shows_stop_of(*job->request)) {
      next = std::min(next, now + std::chrono::milliseconds(1));
      continue;
    }
    job->reply = job->visit->reply_to(*job->request, *outcome);
    job->visit->place_stop_of(*job->request, job->reply);
    --counts_[job->visit->controller().id];
    patch_bytes_ -= job->request->bytes.size();
    ended.splice(ended.end(), open_, job);
  }
  return {std::move(ended), next};
}

void Committer::confirm_open() {
  while (true) {
    const auto [ended, next] = take_ended();
    if (!ended.empty()) {
      std::string lines;
      for (const Job& job : ended) lines += job.audit.line_for(job.write.call, &job.reply);
      ended.front().audit.append(lines);
      ended.front().audit.sync();
      for (const Job& job : ended) job.write.answer(job.reply);
    }
    if (next == kNever) return;
    bell_->wait(next);
  }
}

}  // namespace vplc::api
