#include "lab/verify/stalls.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

/// An overloaded machine has thousands a second. The shorter half is then forgotten.
constexpr std::size_t kMostThreadStalls = 1 << 18;

Duration shared(Interval one, Interval other) {
  return std::min(one.until, other.until) - std::max(one.from, other.from);
}

/// The end of the interval that `time` lies within, or else `time`. They are in order, and apart.
Instant end_of(std::span<const Interval> intervals, Instant time) {
  const auto next = std::ranges::upper_bound(intervals, time, {}, &Interval::until);
  return next != intervals.end() && next->from < time ? next->until : time;
}

}  // namespace

Duration covered(Interval time, std::span<const Interval> intervals) {
  Duration sum{};
  for (auto each = std::ranges::lower_bound(intervals, time.from, {}, &Interval::until);
       each != intervals.end() && each->from < time.until; ++each) {
    sum += shared(*each, time);
  }
  return sum;
}

void Stalls::add(record::Role role, const record::Stalled& event) {
  if (event.thread == Address{}) {
    field_.push_back({event.from, event.until});
    return;
  }
  if (threads_.size() == kMostThreadStalls) {
    std::ranges::nth_element(threads_, threads_.begin() + kMostThreadStalls / 2, std::greater{},
                             [](const OfThread& stall) { return stall.time.length(); });
    threads_.resize(kMostThreadStalls / 2);
  }
  threads_.push_back({role, event.thread, {event.from, event.until}});
}

void Stalls::close(std::span<const Interval> machine_stops, std::size_t hosts) {
  machine_ = joined(std::vector(machine_stops.begin(), machine_stops.end()));
  field_ = joined(std::move(field_));
  std::ranges::sort(threads_, {}, [](const OfThread& stall) { return stall.time.from; });
  std::ranges::sort(pauses_, {}, [](const Pause& pause) { return pause.time.from; });
  for (const Pause& pause : pauses_) longest_pause_ = std::max(longest_pause_, pause.time.length());
  ended_by_.clear();
  lanes_.clear();
  field_threads_.clear();
  confirmed_.clear();
  Instant latest = Instant::min();
  for (const OfThread& stall : threads_) {
    latest = std::max(latest, stall.time.until);
    ended_by_.push_back(latest);
    (stall.role == record::Role::host ? lanes_[stall.thread] : field_threads_)
        .push_back(stall.time);
  }
  field_threads_ = joined(std::move(field_threads_));
  for (const Interval& stop : machine_) {
    const std::size_t lanes = std::ranges::count_if(of_threads(stop), [&](const OfThread& stall) {
      return stall.role == record::Role::host && 2 * shared(stall.time, stop) >= stop.length();
    });
    if (2 * lanes > hosts) confirmed_.push_back(stop);
  }
}

bool Stalls::field_stalled(Interval time) const {
  const auto stall = std::ranges::lower_bound(field_, time.from, {}, &Interval::until);
  return stall != field_.end() && stall->from <= time.until;
}

Instant Stalls::lane_runs_at(Address lane, Instant time) const {
  const auto stalls = lanes_.find(lane);
  return stalls == lanes_.end() ? time : end_of(stalls->second, time);
}

Instant Stalls::field_runs_at(Instant time) const {
  return std::min(end_of(field_, time), end_of(field_threads_, time));
}

Duration Stalls::machine_stopped(Interval time) const {
  return covered(time, machine_);
}

bool Stalls::confirmed_stop(Interval time) const {
  return covered(time, confirmed_) > Duration{};
}

const Pause* Stalls::pause_in(Interval time) const {
  const Pause* best = nullptr;
  Duration most{};
  for (auto each = std::ranges::lower_bound(pauses_, time.from - longest_pause_, {},
                                            [](const Pause& pause) { return pause.time.from; });
       each != pauses_.end() && each->time.from < time.until; ++each) {
    if (shared(each->time, time) <= most) continue;
    most = shared(each->time, time);
    best = &*each;
  }
  return best;
}

std::vector<Stalls::OfThread> Stalls::of_threads(Interval time) const {
  std::vector<OfThread> found;
  const auto skipped = std::ranges::lower_bound(ended_by_, time.from) - ended_by_.begin();
  for (const OfThread& stall : std::span(threads_).subspan(static_cast<std::size_t>(skipped))) {
    if (stall.time.from > time.until) break;
    if (stall.time.until < time.from) continue;
    const auto known = std::ranges::find(found, stall.thread, &OfThread::thread);
    if (known == found.end()) {
      found.push_back(stall);
    } else if (stall.time.length() > known->time.length()) {
      *known = stall;
    }
  }
  return found;
}

}  // namespace vplc::verify
