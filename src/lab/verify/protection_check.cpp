#include "lab/verify/protection_check.hpp"

#include <algorithm>
#include <utility>

namespace vplc::verify {

using replica::Milestone;

void ProtectionCheck::reached(const record::Reached& event, record::Source source) {
  case_.copies.reached(event.time, static_cast<Milestone>(event.milestone), event.cycle,
                       case_.host_of(source));
  if (event.is(Milestone::handed_over)) handed_over_.insert(event.epoch);
  if (event.is(Milestone::regrouped)) regrouped_.insert(event.epoch);
  if (event.is(Milestone::stopped_cleanly) || event.is(Milestone::faulted)) run_ended_ = true;
  if (event.is(Milestone::took_over) || event.is(Milestone::went_on_alone)) {
    alone_since_.try_emplace(source, event.time);
  } else if (event.is(Milestone::paired)) {
    const auto since = alone_since_.extract(source);
    if (since) alone_.push_back({since.mapped(), event.time});
  } else if (event.is(Milestone::yielded) || event.is(Milestone::held) ||
             event.is(Milestone::stopped_cleanly)) {
    alone_since_.erase(source);
  } else if (event.is(Milestone::mismatch)) {
    ++case_.counts.checksum_mismatches;
  } else if (event.is(Milestone::faulted)) {
    ++case_.counts.program_faults;
  }
}

void ProtectionCheck::run_began() {
  // Hosts' events are fed ahead of the field's, so the end of the first run may be known already.
  if (epoch_ != Epoch::none && !std::exchange(run_ended_, false)) case_.was_lost = true;
  new_run_ = true;
  was_protected_ = false;
  flagged_since_.reset();
}

void ProtectionCheck::applied(const record::Applied& frame, PastScan* scan) {
  if (frame.epoch > epoch_) {
    note_epoch(frame.epoch, frame.time, frame.degraded, case_.host_at(frame.primary));
    if (scan != nullptr && !frame.degraded) judge_inherited(frame, *scan);
  }
  new_run_ = false;
  if (frame.epoch == epoch_ && frame.scan.cycle >= cycle_) note_flag(frame);
  if (scan == nullptr) return;
  if (frame.degraded) {
    if (!std::exchange(scan->left_flagged, true)) ++case_.counts.degraded_scans;
  } else if (!std::exchange(scan->left_unflagged, true)) {
    judge_unflagged(frame, *scan);
  }
}

/// A scan looks released too early if only the record of its standby is missing.
bool ProtectionCheck::doubt_holder(const PastScan& scan) {
  const auto has_it = [&](CycleSpan span) {
    return span.first <= scan.id.cycle && scan.id.cycle <= span.last;
  };
  if (case_.controller.seats.size() < 2 ||
      std::ranges::none_of(case_.run.options.unrecorded, has_it))
    return false;
  ++unshown_;
  return true;
}

void ProtectionCheck::judge_unflagged(const record::Applied& frame, const PastScan& scan) {
  const std::uint32_t holder = notes_.holder(frame, scan, scan.host);
  if (holder != kNoHost) {
    standby_ = holder;
  } else if (!doubt_holder(scan)) {
    case_.found(
        case_.controller.seats.size() > 1 ? Violation::early_release : Violation::unflagged_alone,
        "{} left {} unflagged before any other host held it", describe(scan.id),
        case_.host_name(scan.host));
  }
  // This does not take the hosts' word: the scan came after its sample, so after the block began.
  for (const Fault& fault : case_.run.faults) {
    if (fault.blocks_replication && fault.from < frame.sampled && frame.time < fault.until &&
        std::ranges::find(fault.hosts, scan.host) != fault.hosts.end()) {
      case_.found(Violation::unflagged_alone, "{} left unflagged while {} could reach no standby",
                  describe(scan.id), case_.host_name(scan.host));
    }
  }
}

/// A standby that takes over cannot count on the copy that computed the scan.
void ProtectionCheck::judge_inherited(const record::Applied& frame, const PastScan& scan) {
  if (primary_ == scan.host || handed_over_.contains(frame.epoch)) return;
  if (notes_.holder(frame, scan, primary_) != kNoHost || doubt_holder(scan)) return;
  case_.found(Violation::early_release, "{} took over, and released {} unflagged with no standby",
              case_.host_name(primary_), describe(scan.id));
}

void ProtectionCheck::secured(const PastScan& scan, Instant time) {
  if (scan.id.epoch > epoch_) note_epoch(scan.id.epoch, time, false, scan.host);
  new_run_ = false;
  was_protected_ = true;
  cycle_ = scan.id.cycle;
}

void ProtectionCheck::note_epoch(Epoch epoch, Instant time, bool flagged, std::uint32_t primary) {
  if (epoch_ != Epoch::none)
    takeovers_.push_back(
        {time, epoch, cycle_, new_run_, flagged, primary_, standby_, primary, epoch_began_});
  epoch_ = epoch;
  epoch_began_ = time;
  cycle_ = 0;
  primary_ = primary;
}

void ProtectionCheck::note_flag(const record::Applied& frame) {
  cycle_ = frame.scan.cycle;
  case_.copies.released(frame.time, primary_, frame.degraded);
  if (frame.degraded) {
    if (was_protected_ && !flagged_since_) flagged_since_ = frame.time;
    return;
  }
  end_flagged_spell(frame.time);
}

void ProtectionCheck::end_flagged_spell(Instant time) {
  was_protected_ = true;
  if (flagged_since_) flagged_.push_back({*flagged_since_, time});
  flagged_since_.reset();
}

void ProtectionCheck::removed(Instant time) {
  end_flagged_spell(time);
  removals_.push_back(time);
}

std::uint64_t ProtectionCheck::measure(std::span<const Interval> spells, Duration& longest) const {
  std::uint64_t measured = 0;
  for (const Interval& spell : spells) {
    if (case_.excused(spell)) continue;
    longest = std::max(longest, spell.until - spell.from);
    case_.run.upset(spell);
    ++measured;
  }
  return measured;
}

void ProtectionCheck::count(const Takeover& takeover) {
  Counts& counts = case_.counts;
  if (takeover.new_run || (!takeover.flagged && handed_over_.contains(takeover.epoch))) {
    ++(takeover.new_run ? counts.restarts : counts.handovers);
    return;
  }
  const bool regrouped = !takeover.flagged && regrouped_.contains(takeover.epoch);
  ++(takeover.primary != takeover.former_primary ? counts.standby_took_over
     : regrouped                                 ? counts.regroups
                                                 : counts.primary_went_on_alone);
  std::vector<std::uint32_t> hosts = case_.copies.holders_near(takeover.cycle);
  hosts.insert(hosts.end(), {takeover.former_primary, takeover.former_standby, takeover.primary});
  if (case_.cause_of({takeover.time, takeover.time}, hosts) != nullptr) return;
  // A regroup waits for its turn, and so may come long after the standby has failed.
  const auto was_struck = [&](const std::pair<std::uint32_t, Instant>& dropout) {
    const auto& [host, last] = dropout;
    return case_.cause_of({last, last + case_.period * 2}, {&host, 1}) != nullptr;
  };
  if (!regrouped ||
      std::ranges::none_of(case_.copies.dropouts(takeover.former_epoch_began, takeover.cycle),
                           was_struck))
    ++counts.unprovoked_takeovers;
}

void ProtectionCheck::measure_shortfalls(Instant end, bool whole) {
  Duration& longest = case_.run.report.full_standbys_max;
  for (Interval time : case_.copies.shortfalls(case_.run.options.shared_clock)) {
    const auto removal = std::ranges::lower_bound(removals_, time.from);
    if (removal != removals_.end()) time.until = std::min(time.until, *removal);
    const bool open = time.until == kNever;
    if (open) time.until = end;
    if ((open && (!whole || time.from >= end)) || case_.excused(time)) continue;
    longest = std::max(longest, time.length());
    if (open) ++case_.counts.short_of_standbys_at_end;
  }
}

void ProtectionCheck::finish(Instant end, bool whole) {
  if (unshown_ != 0) {
    case_.run.hole(fmt::format("{}: no standby's record shows {} scans held", case_.controller.name,
                               unshown_));
  }
  for (const Takeover& takeover : takeovers_) {
    if (takeover.time <= end) count(takeover);
  }
  Report& report = case_.run.report;
  case_.counts.reprotections += measure(flagged_, report.reprotect_max_by_flag);
  if (!case_.run.hosts_lost_events) {
    measure(alone_, report.reprotect_max_by_hosts);
    measure_shortfalls(end, whole);
  }
  if (!whole) return;
  if (flagged_since_ && *flagged_since_ < end) {
    const Interval open{*flagged_since_, end};
    case_.counts.degraded_at_end += measure({&open, 1}, report.reprotect_max_by_flag);
  } else if (!was_protected_ && epoch_ != Epoch::none && case_.controller.seats.size() > 1) {
    ++case_.counts.degraded_at_end;
  }
}

}  // namespace vplc::verify
