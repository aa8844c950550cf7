#include "lab/verify/wording.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace vplc::verify {
namespace {

constexpr std::size_t kStagesNamed = 4;
constexpr std::size_t kEpisodesNamed = 5;

std::string listed(const std::vector<std::string>& parts) {
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string deadline_evidence(const Report& report) {
  std::uint64_t misses = 0;
  std::uint64_t stalled = 0;
  std::uint64_t old = 0;
  for (const PeriodReport& period : report.periods) {
    misses += period.misses;
    stalled += period.misses_in_field_stalls;
    old += period.old_outputs;
  }
  const Counts& counts = report.counts;
  const std::string links = counts.links_checked + counts.link_lapses == 0
                                ? ""
                                : fmt::format(", {} links timed out", counts.link_lapses);
  return fmt::format("{} misses{}, {} trips, {} outputs past the input age{}", misses,
                     stalled == 0 ? "" : fmt::format(" ({} while the field stalled)", stalled),
                     report.safe_trips(), old, links);
}

std::string machine_stops(const Report& report) {
  if (!report.no_canary.empty()) return "not known, with no canary: " + report.no_canary;
  if (report.machine_stops.empty()) return "none";
  return fmt::format(
      "{}, {} confirmed by the lanes; longest {:.2f} ms; the plant recovered within {:.1f} ms",
      report.machine_stops.size(),
      std::ranges::count(report.machine_stops, true, &MachineStop::confirmed),
      to_ms(report.machine_stop_max()), to_ms(report.recovery_max()));
}

std::string pauses_in_words(const Probing::Pauses& pauses, std::string_view noun) {
  if (pauses.longest.empty()) return fmt::format("no {}", noun);
  return fmt::format("{} {}, longest {:.1f} ms ({})", pauses.count, noun, to_ms(pauses.max()),
                     pauses.longest.front().where);
}

}  // namespace

std::string_view statement_of(Promise promise) {
  constexpr std::array<std::string_view, kPromises> kStatements = {
      "Outputs leave only after the standby holds the scan, and nothing retained is lost",
      "Each coupler applies rising cycles from one copy",
      "Outputs are fresh within two periods, or else safe",
      "Every output matches the fault-free reference run",
      "With no standby a controller is flagged, and with no copy its couplers go safe",
  };
  return kStatements.at(static_cast<std::size_t>(promise));
}

std::string evidence_for(const Report& report, Promise promise) {
  std::vector<std::string> found;
  for (std::size_t i = 0; i < kViolations; ++i) {
    const auto violation = static_cast<Violation>(i);
    if (promise_of(violation) != promise || report.count(violation) == 0) continue;
    found.push_back(fmt::format("{} {}", report.count(violation), name_of(violation)));
  }
  if (!found.empty()) return listed(found);

  const Counts& counts = report.counts;
  switch (promise) {
    case Promise::held_first:
      return fmt::format(
          "{} units counted; {} tallies, {} reads and {} writes checked{}", counts.produced,
          counts.tallies_checked, counts.reads_checked, counts.writes_checked,
          counts.rollbacks == 0
              ? ""
              : fmt::format(
                    ". Not covered: {} restarts from an older state, after the loss of every copy",
                    counts.rollbacks));
    case Promise::ordered:
      return fmt::format("{} changes of epoch, {} cycles skipped at a coupler", report.takeovers(),
                         counts.skipped_cycles);
    case Promise::fresh_or_safe:
      return deadline_evidence(report);
    case Promise::like_reference:
      return fmt::format("{} outputs of {} scans compared bit for bit{}", counts.outputs_checked,
                         counts.scans_checked,
                         counts.program_changes == 0 ? ""
                                                     : fmt::format(", across {} changes of program",
                                                                   counts.program_changes));
    case Promise::flagged:
      break;
  }
  return fmt::format("{} scans flagged ({:.0f} per million)", counts.degraded_scans,
                     1e6 * static_cast<double>(counts.degraded_scans) /
                         static_cast<double>(std::max<std::uint64_t>(counts.scans, 1)));
}

std::string summary_of(const Report& report) {
  const bool violated =
      std::ranges::any_of(report.violations, [](auto count) { return count != 0; });
  if (violated) return "A promise on values, order or safe state broke.";
  if (report.verdict() == Verdict::not_shown) {
    return fmt::format(
        "{}, so the promises are not shown to hold. No value, order or safe state was found wrong.",
        !report.complaints.empty()       ? "The run did not go as asked"
        : report.counts.events_lost != 0 ? "The record is incomplete"
                                         : "No scan was recorded");
  }
  return report.verdict() == Verdict::late
             ? "Deadlines were missed. No value, order or safe state was wrong."
             : "Every promise held.";
}

std::string explanation_of(const Gap& gap) {
  std::vector<std::string> parts;
  if (gap.cycle == 0) parts.emplace_back("no output until the end");
  if (gap.takeover) parts.emplace_back("takeover");
  if (!gap.fault.empty()) parts.push_back("near the fault " + gap.fault);
  if (gap.machine_stopped) parts.emplace_back("the machine stopped");
  if (!gap.pause.empty()) parts.push_back(gap.pause);
  if (gap.field_stalled) parts.emplace_back("the field stalled");
  for (const LaneStall& stall : gap.stalls) {
    parts.push_back(fmt::format("{} stalled for {:.2f} ms", stall.host, to_ms(stall.length)));
  }

  std::vector<StageTime> stages = gap.stages;
  std::ranges::stable_sort(stages, std::greater{}, &StageTime::took);
  stages.resize(std::min(stages.size(), kStagesNamed));
  for (const StageTime& stage : stages) {
    parts.push_back(fmt::format("{} {:.2f} ms{}", name_of(stage.stage), to_ms(stage.took),
                                stage.host.empty() ? "" : " on " + stage.host));
  }
  return listed(parts);
}

std::vector<std::vector<std::string>> episode_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {{"Period", "At", "Longest gap", "Misses",
                                                 "No copy running", "Unexplained", "Lanes stalled",
                                                 "Field threads", "Longest stall"}};
  for (const PeriodReport& period : report.periods) {
    std::vector<Episode> largest = period.episodes;
    std::ranges::stable_sort(largest, std::greater{}, &Episode::misses);
    largest.resize(std::min(largest.size(), kEpisodesNamed));
    for (const Episode& episode : largest) {
      rows.push_back(
          {format_duration(period.period), fmt::format("{:.3f} s", to_seconds(episode.from)),
           fmt::format("{:.2f} periods", period.in_periods(episode.gap_max)),
           fmt::to_string(episode.misses), fmt::to_string(episode.misses_with_no_copy_running),
           fmt::to_string(episode.misses_unexplained), fmt::to_string(episode.lanes_stalled),
           fmt::to_string(episode.field_threads_stalled),
           fmt::format("{:.2f} ms", to_ms(episode.stall_max))});
    }
  }
  return rows;
}

std::vector<std::vector<std::string>> period_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {{"Period", "Couplers", "Longest gap",
                                                 "Oldest input", "Misses", "Trips",
                                                 "Excused misses", "Excused trips"}};
  for (const PeriodReport& period : report.periods) {
    rows.push_back({format_duration(period.period), fmt::to_string(period.couplers),
                    fmt::format("{:.2f} periods", period.in_periods(period.gap_max)),
                    fmt::format("{:.2f} periods", period.in_periods(period.input_age_max)),
                    fmt::to_string(period.misses), fmt::to_string(period.trips),
                    fmt::to_string(period.excused_misses), fmt::to_string(period.excused_trips)});
  }
  return rows;
}

std::vector<std::vector<std::string>> floor_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {
      {"Period", "Longest gap", "Its floor", "Most over a floor", "Misses", "Avoidable"}};
  for (const PeriodReport& period : report.periods) {
    if (!period.gap_excess_max || period.worst.empty()) continue;
    const auto periods = [&](Duration time) {
      return fmt::format("{:.2f} periods", period.in_periods(time));
    };
    const Gap& longest = period.worst.front();
    rows.push_back({format_duration(period.period), periods(longest.length),
                    periods(longest.floor.value_or(period.period)), periods(*period.gap_excess_max),
                    fmt::to_string(period.misses), fmt::to_string(period.avoidable_misses)});
  }
  return rows;
}

std::vector<std::vector<std::string>> cost_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {{"Period", "Overhead", "Kernel", "Own code",
                                                 "Background", "Floor", "Program", "Waiting",
                                                 "Datagrams out", "In"}};
  const auto tenths = [](double value) { return fmt::format("{:.1f}", value); };
  for (const PeriodReport& period : report.periods) {
    if (!period.cost) continue;
    const ScanCost& cost = *period.cost;
    rows.push_back({format_duration(period.period), tenths(cost.overhead_us()),
                    tenths(cost.kernel_us), tenths(cost.own_us), tenths(cost.background_us),
                    cost.floor_us ? tenths(*cost.floor_us) : "unknown", tenths(cost.program_us),
                    tenths(cost.waiting_us), tenths(cost.datagrams_sent),
                    tenths(cost.datagrams_received)});
  }
  return rows;
}

std::vector<std::vector<std::string>> stop_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {{"Period", "Misses in stops", "Misses outside",
                                                 "Outside confirmed stops",
                                                 "Longest gap beyond a stop"}};
  if (report.machine_stops.empty()) return rows;
  for (const PeriodReport& period : report.periods) {
    rows.push_back({format_duration(period.period), fmt::to_string(period.misses_in_machine_stops),
                    fmt::to_string(period.misses - period.misses_in_machine_stops),
                    fmt::to_string(period.misses - period.misses_in_confirmed_stops),
                    fmt::format("{:.2f} periods", period.in_periods(period.gap_beyond_stop_max))});
  }
  return rows;
}

std::vector<std::vector<std::string>> network_table(const Report& report) {
  std::vector<std::vector<std::string>> rows = {
      {"Period", "Misses", "In pauses of the network", "In stalls of a machine", "In neither"}};
  if (!report.probing) return rows;
  for (const PeriodReport& period : report.periods) {
    rows.push_back({format_duration(period.period), fmt::to_string(period.misses),
                    fmt::to_string(period.misses_in_network_pauses),
                    fmt::to_string(period.misses_in_machine_stalls),
                    fmt::to_string(period.misses - period.misses_in_network_pauses -
                                   period.misses_in_machine_stalls)});
  }
  return rows;
}

std::vector<std::pair<std::string, std::string>> figures_of(const Report& report) {
  const Counts& counts = report.counts;
  std::vector<std::pair<std::string, std::string>> figures = {
      {"Scans", fmt::format("{} in {:.1f} s, {} checked, {} discarded, {} periods missed",
                            counts.scans, to_seconds(report.duration), counts.scans_checked,
                            counts.scans_discarded, counts.missed_periods)},
      {"Takeovers",
       fmt::format("{} by the standby, {} by the primary, {} regroups, {} handovers, {} restarts; "
                   "{} unprovoked",
                   counts.standby_took_over, counts.primary_went_on_alone, counts.regroups,
                   counts.handovers, counts.restarts, counts.unprovoked_takeovers)},
      {"Re-protection",
       fmt::format("longest {:.1f} ms by the flag, {:.1f} ms by the hosts; {} degraded at the end",
                   to_ms(report.reprotect_max_by_flag), to_ms(report.reprotect_max_by_hosts),
                   counts.degraded_at_end)},
      {"All standbys",
       fmt::format("back within {:.1f} ms; {} controllers short of one at the end",
                   to_ms(report.full_standbys_max), counts.short_of_standbys_at_end)},
      {"Lost", fmt::format("{} controllers", counts.controllers_lost)},
      {"Machine stops", machine_stops(report)},
      {"Field",
       fmt::format("{} stalls, longest {:.2f} ms; {} cases of damage to machines",
                   report.field_stalls, to_ms(report.field_stall_max), counts.model_damage)},
  };
  if (const std::optional<Probing>& probing = report.probing) {
    std::erase_if(figures, [](const auto& figure) { return figure.first == "Machine stops"; });
    figures.emplace_back(
        "Network", fmt::format("round trip {:.2f} ms; {} of {} probes lost; {}",
                               to_ms(probing->median_round_trip), probing->lost, probing->sent,
                               pauses_in_words(probing->network, "pauses")));
    figures.emplace_back("Machines", fmt::format("{}; {}", probing->machines,
                                                 pauses_in_words(probing->stalls, "stalls")));
  }
  if (counts.checksum_mismatches + counts.program_faults + counts.rollbacks != 0) {
    figures.emplace_back(
        "Alarms",
        fmt::format("{} checksum mismatches, {} program faults, {} restarts from an older state",
                    counts.checksum_mismatches, counts.program_faults, counts.rollbacks));
  }
  if (report.replication_bytes != 0) {
    figures.emplace_back("Replication", fmt::format("{} bytes, {} a scan", report.replication_bytes,
                                                    report.replication_bytes /
                                                        std::max<std::uint64_t>(counts.scans, 1)));
  }
  return figures;
}

std::vector<std::pair<std::string, std::string>> extras_of(const Report& report) {
  std::vector<std::pair<std::string, std::string>> extras;
  for (const auto& [name, value] : report.extra) {
    std::string heading = name;
    std::ranges::replace(heading, '_', ' ');
    extras.emplace_back(heading, fmt::format("{:.{}f}", value, value == std::floor(value) ? 0 : 2));
  }
  return extras;
}

}  // namespace vplc::verify
