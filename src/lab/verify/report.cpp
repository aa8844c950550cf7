#include "lab/verify/report.hpp"

#include <algorithm>

#include "lab/verify/stalls.hpp"

namespace vplc::verify {
namespace {

struct ViolationKind {
  std::string_view name;
  Promise promise;
};

/// In the order of Violation.
constexpr std::array<ViolationKind, kViolations> kViolationKinds = {{
    {"early_release", Promise::held_first},    {"lost_count", Promise::held_first},
    {"lost_write", Promise::held_first},       {"repeated_write", Promise::held_first},
    {"wrong_read", Promise::held_first},       {"repeated_cycle", Promise::ordered},
    {"epoch_went_back", Promise::ordered},     {"two_owners", Promise::ordered},
    {"split_history", Promise::ordered},       {"stale_output", Promise::fresh_or_safe},
    {"wrong_output", Promise::like_reference}, {"forged_input", Promise::like_reference},
    {"wrong_time", Promise::like_reference},   {"wrong_start", Promise::like_reference},
    {"unflagged_alone", Promise::flagged},     {"not_safe_when_lost", Promise::flagged},
    {"unreleased_link", Promise::held_first},  {"link_went_back", Promise::ordered},
    {"stale_link", Promise::fresh_or_safe},    {"wrong_link", Promise::like_reference},
}};

constexpr auto kNamedCounts = std::to_array<NamedCount>({
    {"scans", &Counts::scans},
    {"scans_checked", &Counts::scans_checked},
    {"scans_discarded", &Counts::scans_discarded},
    {"degraded_scans", &Counts::degraded_scans},
    {"missed_periods", &Counts::missed_periods},
    {"outputs_checked", &Counts::outputs_checked},
    {"stock_devices", &Counts::stock_devices},
    {"skipped_cycles", &Counts::skipped_cycles},
    {"tallies_checked", &Counts::tallies_checked},
    {"reads_checked", &Counts::reads_checked},
    {"reads_unchecked", &Counts::reads_unchecked},
    {"writes_checked", &Counts::writes_checked},
    {"links_checked", &Counts::links_checked},
    {"link_lapses", &Counts::link_lapses},
    {"produced", &Counts::produced},
    {"model_damage", &Counts::model_damage},
    {"program_changes", &Counts::program_changes},
    {"coupler_changes", &Counts::coupler_changes},
    {"standby_took_over", &Counts::standby_took_over},
    {"primary_went_on_alone", &Counts::primary_went_on_alone},
    {"regroups", &Counts::regroups},
    {"handovers", &Counts::handovers},
    {"restarts", &Counts::restarts},
    {"unprovoked_takeovers", &Counts::unprovoked_takeovers},
    {"rollbacks", &Counts::rollbacks},
    {"reprotections", &Counts::reprotections},
    {"degraded_at_end", &Counts::degraded_at_end},
    {"short_of_standbys_at_end", &Counts::short_of_standbys_at_end},
    {"controllers_lost", &Counts::controllers_lost},
    {"checksum_mismatches", &Counts::checksum_mismatches},
    {"program_faults", &Counts::program_faults},
    {"events_lost", &Counts::events_lost},
    {"doubts", &Counts::doubts},
});
static_assert(kNamedCounts.size() * sizeof(std::uint64_t) == sizeof(Counts));

template <typename Item>
void append(std::vector<Item>& items, const std::vector<Item>& more) {
  items.insert(items.end(), more.begin(), more.end());
}

template <typename Item>
void cut_to(std::vector<Item>& items, std::size_t most) {
  items.resize(std::min(items.size(), most));
}

void merge_period(PeriodReport& sum, const PeriodReport& other) {
  for (const auto count :
       {&PeriodReport::controllers, &PeriodReport::couplers, &PeriodReport::misses,
        &PeriodReport::misses_in_field_stalls, &PeriodReport::misses_in_machine_stops,
        &PeriodReport::misses_in_confirmed_stops, &PeriodReport::misses_in_network_pauses,
        &PeriodReport::misses_in_machine_stalls, &PeriodReport::old_outputs_in_network_pauses,
        &PeriodReport::excused_misses, &PeriodReport::old_outputs, &PeriodReport::trips,
        &PeriodReport::excused_trips, &PeriodReport::avoidable_misses}) {
    sum.*count += other.*count;
  }
  sum.excused_gap_max = std::max(sum.excused_gap_max, other.excused_gap_max);
  sum.gap_max = std::max(sum.gap_max, other.gap_max);
  sum.gap_beyond_stop_max = std::max(sum.gap_beyond_stop_max, other.gap_beyond_stop_max);
  sum.gap_excess_max = std::max(sum.gap_excess_max, other.gap_excess_max);
  sum.input_age_max = std::max(sum.input_age_max, other.input_age_max);
  for (std::size_t bin = 0; bin < kGapBins; ++bin) sum.histogram[bin] += other.histogram[bin];
  sum.timeline.resize(std::max(sum.timeline.size(), other.timeline.size()));
  for (std::size_t step = 0; step < other.timeline.size(); ++step) {
    sum.timeline[step] = std::max(sum.timeline[step], other.timeline[step]);
  }
  append(sum.worst, other.worst);
  for (const Episode& episode : other.episodes) sum.add(episode);
}

}  // namespace

std::string_view name_of(Verdict verdict) {
  constexpr auto kNames = std::to_array<std::string_view>({"held", "late", "not shown", "broken"});
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::string_view name_of(Violation violation) {
  return kViolationKinds.at(static_cast<std::size_t>(violation)).name;
}

Promise promise_of(Violation violation) {
  return kViolationKinds.at(static_cast<std::size_t>(violation)).promise;
}

bool a_hole_can_explain(Violation violation) {
  // The others rest on the couplers' record up to its first hole, or on an unbroken chain of scans.
  return promise_of(violation) == Promise::held_first || violation == Violation::split_history ||
         violation == Violation::forged_input || violation == Violation::wrong_start;
}

std::string_view name_of(Stage stage) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"wake-up", "scan", "record", "acknowledgement", "suspicion",
                                       "claim", "commit", "release", "field"});
  return kNames.at(static_cast<std::size_t>(stage));
}

std::span<const NamedCount> named_counts() {
  return kNamedCounts;
}

void PeriodReport::add(Episode episode) {
  const auto first = std::ranges::lower_bound(episodes, episode.from, {}, &Episode::until);
  const auto end = std::ranges::upper_bound(episodes, episode.until, {}, &Episode::from);
  for (const Episode& other : std::span(first, end)) {
    episode.from = std::min(episode.from, other.from);
    for (const auto longest : {&Episode::until, &Episode::gap_max, &Episode::stall_max}) {
      episode.*longest = std::max(episode.*longest, other.*longest);
    }
    for (const auto most : {&Episode::lanes_stalled, &Episode::field_threads_stalled}) {
      episode.*most = std::max(episode.*most, other.*most);
    }
    for (const auto count :
         {&Episode::misses, &Episode::misses_with_no_copy_running, &Episode::misses_unexplained,
          &Episode::misses_in_network_pauses, &Episode::avoidable_misses}) {
      episode.*count += other.*count;
    }
  }
  episodes.insert(episodes.erase(first, end), episode);
}

std::uint64_t Report::count(Promise promise) const {
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < kViolations; ++i) {
    if (kViolationKinds[i].promise == promise) sum += violations[i];
  }
  return sum;
}

std::uint64_t Report::takeovers() const {
  return counts.standby_took_over + counts.primary_went_on_alone + counts.regroups +
         counts.handovers + counts.restarts;
}

std::uint64_t Report::safe_trips() const {
  std::uint64_t sum = 0;
  for (const PeriodReport& period : periods) sum += period.trips;
  return sum;
}

Duration Report::recovery_from(const MachineStop& stop) const {
  if (periods.empty()) return {};
  // A claim that the stop provoked shows in the frames a period or two later.
  const Duration reach = stop.until + 2 * periods.front().period;
  const auto later = std::ranges::upper_bound(upsets, reach, {}, &Spell::from);
  return later == upsets.begin() ? Duration{}
                                 : std::max(std::prev(later)->until - stop.until, Duration{});
}

Duration Report::recovery_max() const {
  Duration longest{};
  for (const MachineStop& stop : machine_stops) longest = std::max(longest, recovery_from(stop));
  return longest;
}

Duration Report::machine_stop_max() const {
  Duration longest{};
  for (const MachineStop& stop : machine_stops) longest = std::max(longest, stop.until - stop.from);
  return longest;
}

Verdict Report::verdict(Promise promise) const {
  if (count(promise) != 0) return Verdict::broken;
  const bool late =
      counts.link_lapses != 0 || std::ranges::any_of(periods, [](const PeriodReport& period) {
        return period.misses + period.old_outputs + period.trips != 0;
      });
  if (late && promise == Promise::fresh_or_safe) return Verdict::late;
  // A plant that missed every deadline has no scans either, and is late.
  const bool shown = counts.events_lost == 0 && complaints.empty() && (counts.scans != 0 || late);
  return shown ? Verdict::held : Verdict::not_shown;
}

Verdict Report::verdict() const {
  Verdict worst = Verdict::held;
  for (std::size_t i = 0; i < kPromises; ++i) {
    worst = std::max(worst, verdict(static_cast<Promise>(i)));
  }
  return worst;
}

int Report::exit_status() const {
  constexpr std::array kStatuses = {0, 3, 1, 1};
  return kStatuses.at(static_cast<std::size_t>(verdict()));
}

PeriodReport& Report::of_period(Duration period) {
  const auto place = std::ranges::lower_bound(periods, period, {}, &PeriodReport::period);
  if (place != periods.end() && place->period == period) return *place;
  return *periods.insert(place, {period});
}

void Report::merge(const Report& other) {
  if (plant.empty()) plant = other.plant;
  hosts = std::max(hosts, other.hosts);
  if (faults.empty()) faults = other.faults;
  if (machine_stops.empty()) machine_stops = other.machine_stops;
  for (const auto longest :
       {&Report::duration, &Report::reprotect_max_by_flag, &Report::reprotect_max_by_hosts,
        &Report::full_standbys_max, &Report::field_stall_max}) {
    this->*longest = std::max(this->*longest, other.*longest);
  }
  link_age_max = std::max(link_age_max, other.link_age_max);
  // Every checker is told of the same stalls.
  field_stalls = std::max(field_stalls, other.field_stalls);
  for (const NamedCount& named : kNamedCounts) counts.*named.member += other.counts.*named.member;
  for (std::size_t i = 0; i < kViolations; ++i) violations[i] += other.violations[i];
  append(findings, other.findings);
  append(holes, other.holes);
  append(upsets, other.upsets);
  append(complaints, other.complaints);
  for (const PeriodReport& period : other.periods) merge_period(of_period(period.period), period);
  trim();
}

void Report::trim() {
  std::ranges::stable_sort(findings, {}, &Finding::time);
  cut_to(findings, kMostFindings);
  cut_to(holes, kMostFindings);
  upsets = joined(std::move(upsets));
  for (PeriodReport& period : periods) {
    std::ranges::stable_sort(period.worst, std::greater{}, &Gap::length);
    cut_to(period.worst, kWorstGaps);
  }
}

}  // namespace vplc::verify
