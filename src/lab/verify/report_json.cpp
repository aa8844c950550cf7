#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/verify/opening.hpp"
#include "lab/verify/wording.hpp"

namespace vplc::verify {
namespace {

using Json = nlohmann::ordered_json;

Json in_periods(std::optional<Duration> time, const PeriodReport& period) {
  return time ? Json(period.in_periods(*time)) : Json();
}

Json json_of(const Gap& gap, const PeriodReport& period) {
  Json stages = Json::array();
  for (const StageTime& stage : gap.stages) {
    stages.push_back(
        {{"stage", name_of(stage.stage)}, {"host", stage.host}, {"ms", to_ms(stage.took)}});
  }
  Json stalls = Json::array();
  for (const LaneStall& stall : gap.stalls) {
    stalls.push_back(
        {{"host", stall.host}, {"from_ms", to_ms(stall.from)}, {"ms", to_ms(stall.length)}});
  }
  return {{"periods", period.in_periods(gap.length)},
          {"floor_periods", in_periods(gap.floor, period)},
          {"at_s", to_seconds(gap.from)},
          {"controller", gap.controller},
          {"coupler", gap.coupler},
          {"cycle", gap.cycle},
          {"takeover", gap.takeover},
          {"field_stalled", gap.field_stalled},
          {"machine_stopped", gap.machine_stopped},
          {"fault", gap.fault},
          {"pause", gap.pause},
          {"stages", stages},
          {"lane_stalls", stalls}};
}

Json json_of(const Episode& episode, const PeriodReport& period) {
  return {{"at_s", to_seconds(episode.from)},
          {"ms", to_ms(episode.until - episode.from)},
          {"gap_max_periods", period.in_periods(episode.gap_max)},
          {"misses", episode.misses},
          {"avoidable_misses", period.gap_excess_max ? Json(episode.avoidable_misses) : Json()},
          {"misses_with_no_copy_running", episode.misses_with_no_copy_running},
          {"misses_in_network_pauses", episode.misses_in_network_pauses},
          {"misses_unexplained", episode.misses_unexplained},
          {"lanes_stalled", episode.lanes_stalled},
          {"field_threads_stalled", episode.field_threads_stalled},
          {"stall_ms_max", to_ms(episode.stall_max)}};
}

/// Without a cost, only `overhead_us` is there, as null.
Json json_of(const std::optional<ScanCost>& cost) {
  if (!cost) return {{"overhead_us", nullptr}};
  const auto rounded = [](double value) { return std::round(value * 100) / 100; };
  return {{"overhead_us", rounded(cost->overhead_us())},
          {"overhead_kernel_us", rounded(cost->kernel_us)},
          {"overhead_own_us", rounded(cost->own_us)},
          {"overhead_background_us", rounded(cost->background_us)},
          {"floor_us", cost->floor_us ? Json(rounded(*cost->floor_us)) : Json()},
          {"program_us", rounded(cost->program_us)},
          {"waiting_us", rounded(cost->waiting_us)},
          {"datagrams_sent_per_scan", rounded(cost->datagrams_sent)},
          {"datagrams_received_per_scan", rounded(cost->datagrams_received)},
          {"bytes_sent_per_scan", rounded(cost->bytes_sent)},
          {"bytes_received_per_scan", rounded(cost->bytes_received)}};
}

Json json_of(const PeriodReport& period) {
  Json worst = Json::array();
  for (const Gap& gap : period.worst) worst.push_back(json_of(gap, period));
  Json episodes = Json::array();
  for (const Episode& episode : period.episodes) episodes.push_back(json_of(episode, period));
  Json timeline = Json::array();
  for (const double gap : period.timeline) timeline.push_back(std::round(gap * 1000) / 1000);
  Json json = {{"period_ms", to_ms(period.period)},
               {"gap_max_periods", period.in_periods(period.gap_max)},
               {"gap_excess_max_periods", in_periods(period.gap_excess_max, period)},
               {"input_age_max_periods", period.in_periods(period.input_age_max)},
               {"controllers", period.controllers},
               {"couplers", period.couplers},
               {"misses", period.misses},
               {"avoidable_misses", period.gap_excess_max ? Json(period.avoidable_misses) : Json()},
               {"misses_in_field_stalls", period.misses_in_field_stalls},
               {"misses_in_machine_stops", period.misses_in_machine_stops},
               {"misses_outside_machine_stops", period.misses - period.misses_in_machine_stops},
               {"misses_outside_confirmed_stops", period.misses - period.misses_in_confirmed_stops},
               {"misses_in_network_pauses", period.misses_in_network_pauses},
               {"misses_in_machine_stalls", period.misses_in_machine_stalls},
               {"gap_beyond_stop_max_periods", period.in_periods(period.gap_beyond_stop_max)},
               {"old_outputs", period.old_outputs},
               {"old_outputs_in_network_pauses", period.old_outputs_in_network_pauses},
               {"safe_trips", period.trips},
               {"excused_misses", period.excused_misses},
               {"excused_gap_max_ms", to_ms(period.excused_gap_max)},
               {"excused_trips", period.excused_trips}};
  json.update(json_of(period.cost));
  json.update(Json{{"worst_gaps", worst},
                   {"episodes", episodes},
                   {"gap_histogram", period.histogram},
                   {"timeline", timeline}});
  return json;
}

Json json_of(const Probing::Pauses& pauses) {
  Json longest = Json::array();
  for (const Probing::Entry& entry : pauses.longest) {
    longest.push_back(
        {{"at_s", to_seconds(entry.from)}, {"ms", to_ms(entry.length)}, {"where", entry.where}});
  }
  return {{"count", pauses.count}, {"ms_max", to_ms(pauses.max())}, {"longest", longest}};
}

Json json_of(const Probing& probing) {
  return {{"machines", probing.machines},
          {"sent", probing.sent},
          {"lost", probing.lost},
          {"round_trip_ms_median", to_ms(probing.median_round_trip)},
          {"network_pauses", json_of(probing.network)},
          {"machine_stalls", json_of(probing.stalls)}};
}

std::string_view cause_of(const Report& report) {
  const Verdict verdict = report.verdict();
  if (verdict == Verdict::not_shown && !report.complaints.empty()) return "complaint";
  constexpr auto kCauses = std::to_array<std::string_view>(
      {"none", "missed deadline", "incomplete record", "violation"});
  return kCauses.at(static_cast<std::size_t>(verdict));
}

Json headline_of(const Report& report) {
  const Duration reprotect = std::max(report.reprotect_max_by_flag, report.reprotect_max_by_hosts);
  const std::uint64_t lost =
      report.count(Promise::held_first) - report.count(Violation::early_release);
  // Scripts know three verdicts, and must not take a run that shows nothing for a pass.
  const Verdict verdict =
      report.verdict() == Verdict::not_shown ? Verdict::broken : report.verdict();
  return {{"verdict", name_of(verdict)},
          {"cause", cause_of(report)},
          {"summary", summary_of(report)},
          {"plant", report.plant},
          {"began", iso_beginning_of(report)},
          {"duration_s", to_seconds(report.duration)},
          {"wrong_outputs", report.count(Promise::like_reference)},
          {"link_age_max", report.link_age_max},
          {"order_violations", report.count(Promise::ordered)},
          {"lost_counts", lost},
          {"safe_trips", report.safe_trips()},
          {"takeovers", report.takeovers()},
          {"reprotect_ms_max", to_ms(reprotect)},
          {"reprotect_ms_max_by_flag", to_ms(report.reprotect_max_by_flag)},
          {"reprotect_ms_max_by_hosts", to_ms(report.reprotect_max_by_hosts)},
          {"full_standbys_ms_max", to_ms(report.full_standbys_max)},
          {"replication_bytes", report.replication_bytes},
          {"canary", report.no_canary.empty() ? "watched" : "none: " + report.no_canary},
          {"machine_stop_ms_max", to_ms(report.machine_stop_max())},
          {"recovery_ms_max", to_ms(report.recovery_max())},
          {"field_stalls", report.field_stalls},
          {"field_stall_ms_max", to_ms(report.field_stall_max)}};
}

}  // namespace

std::string to_json(const Report& report) {
  Json json = headline_of(report);
  for (const NamedCount& named : named_counts()) {
    json[std::string(named.name)] = report.counts.*named.member;
  }
  for (const auto& [name, value] : report.extra) json[name] = value;
  for (std::size_t i = 0; i < kPromises; ++i) {
    const auto promise = static_cast<Promise>(i);
    json["promises"].push_back({{"promise", statement_of(promise)},
                                {"verdict", name_of(report.verdict(promise))},
                                {"evidence", evidence_for(report, promise)}});
  }
  for (std::size_t i = 0; i < kViolations; ++i) {
    json["violations"][std::string(name_of(static_cast<Violation>(i)))] = report.violations[i];
  }
  json["holes"] = report.holes;
  json["complaints"] = report.complaints;
  for (const char* list : {"findings", "faults", "machine_stops", "periods"})
    json[list] = Json::array();
  for (const Finding& finding : report.findings) {
    json["findings"].push_back({{"violation", name_of(finding.violation)},
                                {"at_s", to_seconds(finding.time)},
                                {"controller", finding.controller},
                                {"detail", finding.detail}});
  }
  for (const FaultEntry& fault : report.faults) {
    json["faults"].push_back({{"kind", fault.kind},
                              {"target", fault.target},
                              {"from_s", to_seconds(fault.from)},
                              {"until_s", to_seconds(fault.until)}});
  }
  if (report.probing) json["probes"] = json_of(*report.probing);
  for (const MachineStop& stop : report.machine_stops) {
    json["machine_stops"].push_back({{"at_s", to_seconds(stop.from)},
                                     {"ms", to_ms(stop.until - stop.from)},
                                     {"confirmed", stop.confirmed},
                                     {"recovery_ms", to_ms(report.recovery_from(stop))}});
  }
  for (const PeriodReport& period : report.periods) json["periods"].push_back(json_of(period));
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace vplc::verify
