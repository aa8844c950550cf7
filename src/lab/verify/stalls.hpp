#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "record/events.hpp"

namespace vplc::verify {

struct Interval {
  Instant from;
  Instant until;

  [[nodiscard]] Duration length() const { return until - from; }
  [[nodiscard]] bool overlaps(Instant start, Instant end) const {
    return from <= end && start <= until;
  }
};

/// Puts spans of time in order, and joins those that overlap.
template <typename Span>
std::vector<Span> joined(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::from);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.from > result.back().until) result.push_back(span);
    result.back().until = std::max(result.back().until, span.until);
  }
  return result;
}

/// How much of `time` they cover. They are in order, and apart.
Duration covered(Interval time, std::span<const Interval> intervals);

/// In a drill on several machines, the network carried nothing, or one machine stood still.
struct Pause {
  Interval time;
  bool network = false;
  /// Such as "host03", or for the network "at host03" and "between host03 and field1".
  std::string where;
};

/// When the field answered late, and when single threads or the whole machine stood still. They
/// explain misses, and excuse none.
class Stalls {
 public:
  struct OfThread {
    record::Role role{};
    Address thread;
    Interval time;
  };

  void add(record::Role role, const record::Stalled& event);
  void add(const Pause& pause) { pauses_.push_back(pause); }
  /// Call once, after the last `add` and before the rest.
  /// `hosts` is how many the plant has.
  void close(std::span<const Interval> machine_stops, std::size_t hosts);

  /// In order, and apart.
  [[nodiscard]] const std::vector<Interval>& of_field() const { return field_; }
  [[nodiscard]] bool field_stalled(Interval time) const;
  /// For how much of that time the machine was stopped.
  [[nodiscard]] Duration machine_stopped(Interval time) const;
  /// Whether that time overlaps a stop in which most hosts' lanes stood still too. A canary sleeps,
  /// and a busy hypervisor can be slow to wake its CPUs while the plant's run on.
  [[nodiscard]] bool confirmed_stop(Interval time) const;
  /// The one that covers the most of that time, if any overlaps it.
  [[nodiscard]] const Pause* pause_in(Interval time) const;
  /// The longest stall of each thread that had one in that time.
  [[nodiscard]] std::vector<OfThread> of_threads(Interval time) const;
  /// The first moment from `time` on at which that lane ran.
  [[nodiscard]] Instant lane_runs_at(Address lane, Instant time) const;
  /// The same for the field. Its threads cover for each other, and a backlog is not the machine's
  /// doing. So it stands still only while one of them has stalled and answers are late too.
  [[nodiscard]] Instant field_runs_at(Instant time) const;

 private:
  std::vector<Interval> field_;
  std::vector<Interval> field_threads_;
  /// Those that touch are not joined, since the lane ran between them.
  std::map<Address, std::vector<Interval>> lanes_;
  std::vector<Interval> machine_;
  std::vector<Interval> confirmed_;
  std::vector<Pause> pauses_;
  Duration longest_pause_{};
  std::vector<OfThread> threads_;
  /// For each of `threads_`, the latest end up to it.
  std::vector<Instant> ended_by_;
};

}  // namespace vplc::verify
