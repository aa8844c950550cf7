#include "lab/verify/deadline_check.hpp"

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "lab/verify/floor.hpp"

namespace vplc::verify {
namespace {

constexpr int kGapPeriods = 2;
constexpr int kDirectGapPeriods = 3;
constexpr int kAgePeriods = 2;
constexpr int kAgePeriodsAcrossTakeover = 3;
/// Scan time is compared with wall time over stretches of this length, and may differ by a tenth.
constexpr int kPacePeriods = 64;
/// Shorter gaps are too many to keep until the stalls are known. Their floor counts as a period.
constexpr double kNearMissPeriods = 1.25;
/// A takeover is over long before the later of these.
constexpr Duration kAbandonedAfter = std::chrono::seconds(1);
constexpr int kAbandonedAfterPeriods = 10;
/// A week.
constexpr std::int64_t kMostTimelineSteps = 6'048'000;

}  // namespace

DeadlineCheck::DeadlineCheck(Case& which, const HostNotes& notes)
    : case_(which),
      notes_(notes),
      gap_periods_(which.controller.io.is_direct() ? kDirectGapPeriods : kGapPeriods),
      present_since_(which.subject.added ? kNever : which.run.options.start) {
  const IoMap& io = which.controller.io;
  const bool has_one_clock = !io.is_direct() || which.run.options.shared_clock;
  for (std::size_t index = 0; index < io.couplers.size() && has_one_clock; ++index) {
    couplers_.push_back({static_cast<std::uint32_t>(io.segment_of(index))});
  }
  PeriodReport& report = which.run.report.of_period(which.period);
  ++report.controllers;
  report.couplers += couplers_.size();
}

void DeadlineCheck::applied(const record::Applied& frame, const PastScan* scan,
                            Instant last_takeover) {
  newest_ = std::max(newest_, frame.scan.cycle);
  // The frame's echo is the primary's word. The reference knows which sample was really used.
  const std::size_t first = *Bits(frame.couplers);
  const Instant sampled = scan == nullptr
                              ? frame.sampled
                              : std::min(frame.sampled, scan->sampled[couplers_[first].segment]);
  const int limit = sampled <= last_takeover ? kAgePeriodsAcrossTakeover : kAgePeriods;
  const Interval age{sampled, frame.time};
  const bool within_age = aged(age, limit * case_.period_in(age), count_bits(frame.couplers));

  // The couplers of a frame nearly always share their last output too.
  Late gap{{kNever, frame.time}};
  for (const std::size_t index : Bits(frame.couplers)) {
    Coupler& coupler = couplers_[index];
    const Cycle before = std::exchange(coupler.cycle, frame.scan.cycle);
    const bool is_new = before < frame.scan.cycle;
    // No outputs were due while it was removed.
    if (frame.scan.cycle > before + 1 &&
        case_.removal_after(index, before).value_or(UINT64_MAX) < frame.scan.cycle) {
      coupler.fresh = kNever;
    }
    coupler.halted = kNever;
    if (coupler.fresh == kNever) {
      coupler.fresh = frame.time;
      pace_ = {};  // It cannot say whether scans paused before it came.
    }
    if (!is_new || !within_age || coupler.fresh >= frame.time) continue;
    const Instant since = std::exchange(coupler.fresh, frame.time);
    if (since != gap.time.from) {
      add_gap(gap.time, gap.couplers);
      gap = {{since, frame.time}};
      consider_for_worst(gap.time, index, &frame, scan, since < last_takeover);
    }
    ++gap.couplers;
  }
  add_gap(gap.time, gap.couplers);
  if (within_age && scan != nullptr) judge_pace(frame.time, *scan);
}

bool DeadlineCheck::aged(Interval time, Duration limit, std::uint64_t couplers) {
  if (time.length() > limit) {
    old_outputs_.push_back({time, couplers});
    return false;
  }
  Duration& oldest = report_for(time).input_age_max;
  oldest = std::max(oldest, time.length());
  return true;
}

void DeadlineCheck::went_safe(const record::WentSafe& event) {
  if (event.is(coupler::SafeCause::program_halted)) couplers_[event.coupler].halted = event.time;
}

void DeadlineCheck::confirmed(const replica::DeviceEvent& event) {
  Coupler& device = couplers_[event.device];
  if (event.what == replica::DeviceEvent::What::took_safe) {
    device.halted = std::min(device.halted, event.ended);
    return;
  }
  if (std::exchange(device.cycle, event.scan.cycle) >= event.scan.cycle) return;
  newest_ = std::max(newest_, event.scan.cycle);
  device.halted = kNever;
  const Interval gap{std::exchange(device.fresh, event.ended), event.ended};
  if (gap.from >= gap.until) return;
  add_gap(gap, 1);
  const record::Applied frame{.scan = event.scan};
  consider_for_worst(gap, event.device, &frame, nullptr, false);
}

void DeadlineCheck::secured(Cycle cycle, Instant time, bool ran) {
  if (!couplers_.empty()) return;
  newest_ = std::max(newest_, cycle);
  secured_at_ = time;
  if (!ran) {
    ++halted_scans_;
    return;
  }
  if (case_.run.options.shared_clock && ran_at_ != kNever) add_standstill({ran_at_, time});
  ran_at_ = time;
}

void DeadlineCheck::add_standstill(Interval time) {
  if (time.length() <= longest_takeover()) return;
  add_gap(time, 1);
}

Duration DeadlineCheck::longest_takeover() const {
  return std::max(kAbandonedAfter, kAbandonedAfterPeriods * case_.longest_period());
}

void DeadlineCheck::left(Instant time) {
  add_final_gaps(time, faulted_in_ > newest_ ? std::nullopt : std::optional(Duration{}));
  for (Coupler& coupler : couplers_) coupler.fresh = coupler.halted = kNever;
  present_since_ = kNever;
}

void DeadlineCheck::add_gap(Interval time, std::uint64_t couplers) {
  if (couplers == 0) return;
  const Duration length = time.until - time.from;
  PeriodReport& report = report_for(time);
  const double periods = report.in_periods(length);
  const Duration binned = std::clamp(length, Duration(1), report.period * int{kGapBins});
  const std::size_t bin = (binned * int{kGapBinsPerPeriod} - Duration(1)) / report.period;
  report.histogram[std::min(bin, kGapBins - 1)] += couplers;

  const auto step = static_cast<std::size_t>(std::clamp<std::int64_t>(
      (time.until - case_.run.options.start) / kTimelineStep, 0, kMostTimelineSteps));
  if (report.timeline.size() <= step) report.timeline.resize(step + 1);
  report.timeline[step] = std::max(report.timeline[step], static_cast<float>(periods));

  if (length <= gap_periods_ * report.period) {
    report.gap_max = std::max(report.gap_max, length);
    if (periods > kNearMissPeriods) {
      near_misses_.push_back(time);
    } else {
      note_excess(report, length - report.period);
    }
  } else {
    misses_.push_back({time, couplers});
    missed_until_ = std::max(missed_until_, time.until);
    case_.run.misses += couplers;
  }
}

void DeadlineCheck::consider_for_worst(Interval time, std::size_t coupler,
                                       const record::Applied* frame, const PastScan* scan,
                                       bool takeover) {
  const Duration length = time.until - time.from;
  if (length <= case_.period_in(time) ||
      (worst_.size() == kWorstGaps && length <= worst_.back().length)) {
    return;
  }
  // One late scan is one entry, however many segments it reached.
  const Cycle cycle = frame == nullptr ? 0 : frame->scan.cycle;
  const auto twin = std::ranges::find(worst_, cycle, &Gap::cycle);
  if (twin != worst_.end()) {
    if (twin->length >= length) return;
    worst_.erase(twin);
  }
  Gap gap{case_.controller.name,
          case_.coupler(coupler).name,
          time.from - case_.run.options.start,
          length,
          cycle,
          takeover};
  if (scan != nullptr && case_.run.options.shared_clock) {
    gap.stages = notes_.explain(time.from, *frame, *scan);
  }
  worst_.insert(std::ranges::upper_bound(worst_, length, std::greater{}, &Gap::length),
                std::move(gap));
  if (worst_.size() > kWorstGaps) worst_.pop_back();
}

void DeadlineCheck::judge_pace(Instant arrived, const PastScan& scan) {
  if (scan.run == pace_.run && case_.period_in({pace_.arrived, arrived}) == pace_.period &&
      case_.period == pace_.period) {
    const Duration wall = arrived - pace_.arrived;
    const Duration passed = scan.time - pace_.scan_time;
    if (std::max(wall, passed) < kPacePeriods * case_.period) return;
    const Duration allowed = std::max(wall, passed) / 10;
    // Time may stand still while no scan runs. A field that is behind reports frames out of order.
    const bool behind = wall - passed > allowed && missed_until_ <= pace_.arrived;
    if (behind || passed - wall > allowed) {
      case_.found(Violation::wrong_time, "the scan time moved {:.3f} ms in {:.3f} ms, up to {}",
                  to_ms(passed), to_ms(wall), describe(scan.id));
    }
  }
  // A late scan's outputs can arrive after the next scan has shortened the period.
  pace_ = {arrived, scan.time, scan.run,
           case_.period_in({arrived - case_.longest_period(), arrived})};
}

void DeadlineCheck::add_final_gaps(Instant end, std::optional<Duration> after_halt) {
  for (const std::size_t index : Bits(case_.couplers())) {
    const Coupler& coupler = couplers_[index];
    const Instant last = coupler.fresh == kNever ? present_since_ : coupler.fresh;
    const bool ends_sooner = after_halt && coupler.halted < end - *after_halt;
    const Interval time{std::max(last, case_.added_at(index)),
                        ends_sooner ? coupler.halted + *after_halt : end};
    if (time.until <= time.from) continue;
    // The next scan may have been the first of a longer period.
    const Duration longest = case_.longest_period();
    if (case_.period_in(time) < longest && time.length() <= longest) continue;
    add_gap(time, 1);
    consider_for_worst(time, index, nullptr, nullptr, false);
  }
}

bool DeadlineCheck::abandoned(Instant end) const {
  Instant last = present_since_;
  for (const Coupler& coupler : couplers_) {
    if (coupler.halted != kNever) return false;
    if (coupler.fresh != kNever) last = std::max(last, coupler.fresh);
  }
  return last < end - longest_takeover();
}

void DeadlineCheck::measure_beyond_stops(Interval gap) {
  const Duration stopped = case_.run.stalls.machine_stopped(gap);
  if (stopped == Duration{}) return;
  PeriodReport& report = report_for(gap);
  report.gap_beyond_stop_max = std::max(report.gap_beyond_stop_max, gap.length() - stopped);
}

void DeadlineCheck::note_excess(PeriodReport& report, Duration excess) const {
  if (!case_.run.options.shared_clock) return;
  report.gap_excess_max = std::max(report.gap_excess_max.value_or(Duration()), excess);
}

std::optional<Duration> DeadlineCheck::find_floor(Interval gap) {
  if (!case_.run.options.shared_clock) return std::nullopt;
  const Duration floor = floor_of(case_, gap);
  note_excess(report_for(gap), gap.length() - floor);
  return floor;
}

void DeadlineCheck::explain(const Late& miss) {
  PeriodReport& report = report_for(miss.time);
  Episode episode{miss.time.from - case_.run.options.start,
                  miss.time.until - case_.run.options.start, miss.time.length(), miss.couplers};
  if (const auto floor = find_floor(miss.time); floor && *floor < report.period * 3 / 2) {
    report.avoidable_misses += episode.avoidable_misses = miss.couplers;
  }
  // Hosts that a fault has struck, or whose lane for this controller stood still.
  std::vector<std::uint32_t> absent;
  for (const Fault& fault : case_.run.faults) {
    if (!miss.time.overlaps(fault.from, fault.until)) continue;
    absent.insert(absent.end(), fault.hosts.begin(), fault.hosts.end());
  }
  for (const Stalls::OfThread& stall : case_.run.stalls.of_threads(miss.time)) {
    const bool lane = stall.role == record::Role::host;
    ++(lane ? episode.lanes_stalled : episode.field_threads_stalled);
    episode.stall_max = std::max(episode.stall_max, stall.time.length());
    if (lane) absent.push_back(case_.host_at(stall.thread));
  }
  if (case_.copies.were_all_on(absent, miss.time.from, miss.time.from)) {
    episode.misses_with_no_copy_running = miss.couplers;
  }
  const bool stopped = case_.run.stalls.machine_stopped(miss.time) > Duration{};
  if (case_.run.stalls.confirmed_stop(miss.time)) report.misses_in_confirmed_stops += miss.couplers;
  if (stopped) report.misses_in_machine_stops += miss.couplers;
  const Pause* const pause = case_.run.stalls.pause_in(miss.time);
  if (pause != nullptr && pause->network) episode.misses_in_network_pauses = miss.couplers;
  report.misses_in_network_pauses += episode.misses_in_network_pauses;
  if (pause != nullptr && !pause->network) report.misses_in_machine_stalls += miss.couplers;
  if (case_.run.stalls.field_stalled(miss.time)) {
    report.misses_in_field_stalls += miss.couplers;
  } else if (!stopped && pause == nullptr) {
    episode.misses_unexplained = miss.couplers - episode.misses_with_no_copy_running;
  }
  report.add(episode);
}

void DeadlineCheck::judge_misses(Instant end) {
  for (Late miss : misses_) {
    miss.time.until = std::min(miss.time.until, end);
    const Duration length = miss.time.until - miss.time.from;
    PeriodReport& report = report_for(miss.time);
    if (length <= gap_periods_ * report.period) continue;
    if (case_.excused(miss.time)) {
      report.excused_gap_max = std::max(report.excused_gap_max, length);
      report.excused_misses += miss.couplers;
      continue;
    }
    report.gap_max = std::max(report.gap_max, length);
    report.misses += miss.couplers;
    explain(miss);
    measure_beyond_stops(miss.time);
    case_.run.upset(miss.time);
  }
  for (const Interval& gap : near_misses_) {
    measure_beyond_stops(gap);
    find_floor(gap);
  }
  for (const Late& old : old_outputs_) {
    if (old.time.until > end || case_.excused(old.time)) continue;
    PeriodReport& report = report_for(old.time);
    report.old_outputs += old.couplers;
    if (const Pause* pause = case_.run.stalls.pause_in(old.time);
        pause != nullptr && pause->network)
      report.old_outputs_in_network_pauses += old.couplers;
    report.input_age_max = std::max(report.input_age_max, old.time.until - old.time.from);
  }
}

void DeadlineCheck::finish_without_couplers(Instant end) {
  // Nothing tells when it was removed.
  if (case_.run.hosts_lost_events || case_.subject.removed) return;
  const CheckOptions& options = case_.run.options;
  if (secured_at_ == kNever) {
    secured_at_ = present_since_;
  } else if (!options.shared_clock) {
    secured_at_ = end - options.silent_for;
    ran_at_ = secured_at_ - halted_scans_ * case_.period;
  }
  if (secured_at_ == kNever) return;
  const bool ended = stopped_in_ != 0 && stopped_in_ >= newest_;
  const Instant from = ran_at_ != kNever ? ran_at_ : secured_at_ - halted_scans_ * case_.period;
  add_standstill({from, ended ? std::min(secured_at_, end) : end});
  if (!ended && end - secured_at_ > longest_takeover()) case_.was_lost = true;
}

void DeadlineCheck::finish(Instant end, bool whole) {
  if (whole && couplers_.empty()) {
    finish_without_couplers(end);
  } else if (whole) {
    // A program that was halted before the last scan of its run kept its couplers waiting.
    const auto halted_scans = static_cast<std::int64_t>(stopped_in_ - newest_) - 1;
    add_final_gaps(
        end, stopped_in_ > newest_ ? std::optional(halted_scans * case_.period) : std::nullopt);
    if (abandoned(end)) case_.was_lost = true;
  }
  judge_misses(end);
  for (Gap& gap : worst_) {
    const Instant from = case_.run.options.start + gap.from;
    const Interval time{from, std::min(from + gap.length, end)};
    gap.length = time.until - time.from;
    PeriodReport& report = report_for(time);
    const bool excused = gap.length > gap_periods_ * report.period && case_.excused(time);
    if (gap.length <= report.period || excused) continue;
    gap.floor = find_floor(time);
    gap.field_stalled = case_.run.stalls.field_stalled(time);
    gap.machine_stopped = case_.run.stalls.machine_stopped(time) > Duration{};
    if (const Pause* pause = case_.run.stalls.pause_in(time)) {
      gap.pause = fmt::format("{} for {:.1f} ms",
                              pause->network ? "the network paused " + pause->where
                                             : "the machine of " + pause->where + " stalled",
                              to_ms(pause->time.length()));
    }
    for (const Stalls::OfThread& stall : case_.run.stalls.of_threads(time)) {
      const std::uint32_t host = case_.host_at(stall.thread);
      if (host == kNoHost) continue;
      gap.stalls.push_back({case_.host_name(host), stall.time.from - from, stall.time.length()});
    }
    if (const Fault* fault = case_.cause_of(time, case_.controller.seats)) {
      gap.fault = fault->kind + " " + fault->target;
    }
    report.worst.push_back(std::move(gap));
  }
}

}  // namespace vplc::verify
