// What a check found. Times count from the start of the run.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace vplc::verify {

enum class Verdict : std::uint8_t { held, late, not_shown, broken };
std::string_view name_of(Verdict verdict);

enum class Promise : std::uint8_t { held_first, ordered, fresh_or_safe, like_reference, flagged };
inline constexpr std::size_t kPromises = 5;

enum class Violation : std::uint8_t {
  early_release,       ///< An unflagged output of a scan that no other host held.
  lost_count,          ///< A retained value fell, or parted from the plant's own count.
  lost_write,          ///< A confirmed write is not in the history.
  repeated_write,      ///< A write took effect twice.
  wrong_read,          ///< A client read what the history does not hold.
  repeated_cycle,      ///< A coupler applied a cycle no higher than its last.
  epoch_went_back,     ///< A coupler followed an older epoch.
  two_owners,          ///< Frames of one epoch named different primaries.
  split_history,       ///< Applied scans do not form one chain.
  stale_output,        ///< A coupler held or took outputs that its watchdog forbids.
  wrong_output,        ///< An applied output differs from the reference run.
  forged_input,        ///< A scan used inputs that no coupler sent.
  wrong_time,          ///< A scan's time went back, or parted from wall time.
  wrong_start,         ///< A run began from the wrong image.
  unflagged_alone,     ///< An unflagged output while no standby could be reached.
  not_safe_when_lost,  ///< A coupler held its outputs after the controller was lost.
  unreleased_link,     ///< A link gave a scan that is not in its sender's history.
  link_went_back,      ///< A link gave an earlier scan than before.
  stale_link,          ///< A link was valid past its watchdog time.
  wrong_link,          ///< A link's value or validity differs from its sender's reference run.
};
inline constexpr std::size_t kViolations = 20;
std::string_view name_of(Violation violation);
Promise promise_of(Violation violation);
/// Whether a faultless run could seem to have it, if some of its events were missing.
bool a_hole_can_explain(Violation violation);

struct Finding {
  Violation violation{};
  std::string controller;
  Duration time{};
  std::string detail;
};

enum class Stage : std::uint8_t {
  wake_up,
  scan,
  record,
  acknowledgement,
  suspicion,  ///< From when the output was due until a copy claimed.
  claim,
  commit,
  release,
  field,
};
std::string_view name_of(Stage stage);

struct StageTime {
  Stage stage{};
  std::string host;
  Duration took{};
};

/// A host's lane stood still.
struct LaneStall {
  std::string host;
  /// From the start of the gap.
  Duration from{};
  Duration length{};
};

/// One long gap, and where its time went.
struct Gap {
  std::string controller;
  std::string coupler;
  Duration from{};
  Duration length{};
  /// The cycle that ended it. 0 if the run ended first.
  std::uint64_t cycle = 0;
  bool takeover = false;
  bool field_stalled = false;
  bool machine_stopped = false;
  /// The injected fault behind it, if any.
  std::string fault;
  /// In order of time. Empty if the hosts' clocks are not the field's.
  std::vector<StageTime> stages;
  /// Of the controller's own lanes. Empty in the same case.
  std::vector<LaneStall> stalls;
  /// For people: what the probes of a drill on several machines found meanwhile, if anything.
  std::string pause;
  /// See floor.hpp. Nothing if the hosts' clocks are not the field's.
  std::optional<Duration> floor;
};

/// Misses of one period that overlap in time, and so mostly have one cause.
struct Episode {
  Duration from{};
  Duration until{};
  Duration gap_max{};
  std::uint64_t misses = 0;
  /// Each copy was on a host that a fault had struck, or on a lane that stalled during the gap.
  std::uint64_t misses_with_no_copy_running = 0;
  /// Neither that, nor a stall of the field, nor a machine stop, nor a pause that probes found.
  std::uint64_t misses_unexplained = 0;
  /// The most threads that stalled during one of its gaps, and their longest stall.
  std::uint64_t lanes_stalled = 0;
  std::uint64_t field_threads_stalled = 0;
  Duration stall_max{};
  std::uint64_t misses_in_network_pauses = 0;
  std::uint64_t avoidable_misses = 0;
};

struct Spell {
  Duration from{};
  Duration until{};
};

struct MachineStop {
  Duration from{};
  Duration until{};
  /// Most hosts' lanes stood still too.
  bool confirmed = false;
};

/// What the machines of a drill found by probing each other.
struct Probing {
  struct Entry {
    Duration from{};
    Duration length{};
    std::string where;
  };
  /// Those that overlap count once.
  struct Pauses {
    std::uint64_t count = 0;
    /// Longest first.
    std::vector<Entry> longest;

    [[nodiscard]] Duration max() const { return longest.empty() ? Duration{} : longest[0].length; }
  };

  std::uint64_t machines = 0;
  std::uint64_t sent = 0;
  std::uint64_t lost = 0;
  Duration median_round_trip{};
  Pauses network;
  Pauses stalls;
};

/// What all hosts spend on one scan, on average. Times are microseconds of CPU.
struct ScanCost {
  double program_us = 0;
  /// These two are the lanes', and the third is the hosts' other threads'.
  double kernel_us = 0;
  double own_us = 0;
  double background_us = 0;
  /// No part of the overhead.
  double waiting_us = 0;
  double datagrams_sent = 0;
  double datagrams_received = 0;
  double bytes_sent = 0;
  double bytes_received = 0;
  /// To send and receive the same with bare system calls. Nothing if that failed.
  std::optional<double> floor_us;

  [[nodiscard]] double overhead_us() const { return kernel_us + own_us + background_us; }
};

inline constexpr std::size_t kWorstGaps = 10;
inline constexpr std::size_t kMostFindings = 50;
inline constexpr Duration kTimelineStep = std::chrono::milliseconds(100);
/// Bin `i` of a histogram holds gaps over `i` and up to `i + 1` tenths of a period. The last
/// holds all longer ones too.
inline constexpr std::size_t kGapBinsPerPeriod = 10;
inline constexpr std::size_t kGapBins = 41;

/// The measures of all couplers with one period. Gaps, misses and trips count couplers. What a
/// fault excused is only in the `excused_` counts, the histogram and the timeline.
struct PeriodReport {
  Duration period{};
  std::uint64_t controllers = 0;
  std::uint64_t couplers = 0;
  Duration gap_max{};
  Duration input_age_max{};
  std::uint64_t misses = 0;
  std::uint64_t misses_in_field_stalls = 0;
  std::uint64_t misses_in_machine_stops = 0;
  std::uint64_t misses_in_confirmed_stops = 0;
  /// By the probes of a drill on several machines. No miss is in both.
  std::uint64_t misses_in_network_pauses = 0;
  std::uint64_t misses_in_machine_stalls = 0;
  /// Of the gaps that overlap a machine stop, the longest part outside the stops.
  Duration gap_beyond_stop_max{};
  /// The most that any gap had beyond its floor (floor.hpp), and the misses whose floor is under
  /// one and a half periods. Neither is known if the hosts' clocks are not the field's.
  std::optional<Duration> gap_excess_max;
  std::uint64_t avoidable_misses = 0;
  std::uint64_t excused_misses = 0;
  /// The longest of those.
  Duration excused_gap_max{};
  /// Outputs applied past the input age. They are not fresh, so they end no gap.
  std::uint64_t old_outputs = 0;
  std::uint64_t old_outputs_in_network_pauses = 0;
  std::uint64_t trips = 0;
  std::uint64_t excused_trips = 0;
  std::array<std::uint64_t, kGapBins> histogram{};
  /// The worst gap, in periods, that ended in each kTimelineStep.
  std::vector<float> timeline;
  /// Longest first.
  std::vector<Gap> worst;
  /// In order of time, and apart.
  std::vector<Episode> episodes;
  /// Only a drill knows it.
  std::optional<ScanCost> cost;

  /// Joins it with those that it overlaps.
  void add(Episode episode);
  [[nodiscard]] double in_periods(Duration time) const { return to_ms(time) / to_ms(period); }
};

struct FaultEntry {
  std::string kind;
  std::string target;
  Duration from{};
  Duration until{};
};

struct Counts {
  /// Scans that are part of the history, and those of them that the reference run repeated.
  std::uint64_t scans = 0;
  std::uint64_t scans_checked = 0;
  /// Computed, but neither released nor built on.
  std::uint64_t scans_discarded = 0;
  std::uint64_t degraded_scans = 0;
  std::uint64_t missed_periods = 0;
  std::uint64_t outputs_checked = 0;
  /// Those of the couplers that hosts drive themselves, whose limit on gaps is longer.
  std::uint64_t stock_devices = 0;
  /// Cycles that a coupler never applied, between two that it did.
  std::uint64_t skipped_cycles = 0;
  std::uint64_t tallies_checked = 0;
  std::uint64_t reads_checked = 0;
  std::uint64_t reads_unchecked = 0;
  std::uint64_t writes_checked = 0;
  /// One for each scan of a receiver and each of its senders.
  std::uint64_t links_checked = 0;
  /// How often a sender's links timed out with no fault to excuse it. Any makes the verdict `late`.
  std::uint64_t link_lapses = 0;
  std::uint64_t produced = 0;
  std::uint64_t model_damage = 0;
  /// Online changes of one controller's program that the reference run followed.
  std::uint64_t program_changes = 0;
  /// Those of them that added or removed couplers.
  std::uint64_t coupler_changes = 0;
  /// Changes of epoch, by kind. A handover is planned, so never unprovoked.
  std::uint64_t standby_took_over = 0;
  std::uint64_t primary_went_on_alone = 0;
  /// The primary went on with one of its two standbys.
  std::uint64_t regroups = 0;
  std::uint64_t handovers = 0;
  std::uint64_t restarts = 0;
  std::uint64_t unprovoked_takeovers = 0;
  /// Restarts from an older state that a fault allowed.
  std::uint64_t rollbacks = 0;
  std::uint64_t reprotections = 0;
  std::uint64_t degraded_at_end = 0;
  /// They lost a standby to a claim, and have not replaced it.
  std::uint64_t short_of_standbys_at_end = 0;
  /// Controllers that ran out of copies at least once, whether or not they were resumed.
  std::uint64_t controllers_lost = 0;
  std::uint64_t checksum_mismatches = 0;
  std::uint64_t program_faults = 0;
  /// Holes in the record. With any, the verdict is at best `not_shown`.
  std::uint64_t events_lost = 0;
  /// What would have been violations, had the record been whole.
  std::uint64_t doubts = 0;
};

/// Each count, with its name in the JSON.
struct NamedCount {
  std::string_view name;
  std::uint64_t Counts::*member;
};
std::span<const NamedCount> named_counts();

struct Report {
  std::string plant;
  std::uint64_t hosts = 0;
  /// Since 1970. Nothing for a simulated run.
  std::optional<Duration> began;
  Duration duration{};
  Counts counts;
  std::array<std::uint64_t, kViolations> violations{};
  /// The earliest few.
  std::vector<Finding> findings;
  /// Where the record is incomplete, for the first few places.
  std::vector<std::string> holes;
  /// How the run was not the one asked for, as when it was interrupted or a host died unasked. With
  /// any, the verdict is at best `not_shown`.
  std::vector<std::string> complaints;
  /// Shortest period first.
  std::vector<PeriodReport> periods;
  std::vector<FaultEntry> faults;
  /// From degraded to protected, by the flag in the frames and by the hosts' own reports.
  Duration reprotect_max_by_flag{};
  Duration reprotect_max_by_hosts{};
  /// From losing a standby, other than by plan, to having the full number again.
  Duration full_standbys_max{};
  /// Of a valid link, as a share of two of its sender's periods and one of its receiver's.
  double link_age_max = 0;
  std::uint64_t field_stalls = 0;
  Duration field_stall_max{};
  /// In order, and apart.
  std::vector<MachineStop> machine_stops;
  /// When a coupler missed, or a controller was degraded. Kept only if the machine stopped.
  std::vector<Spell> upsets;

  /// The caller fills these in. `extra` joins the JSON's top level and the printed figures.
  std::uint64_t replication_bytes = 0;
  std::map<std::string, double> extra;
  std::optional<Probing> probing;
  /// Why no canary looked for machine stops. Empty if one did.
  std::string no_canary = "only a drill runs one";

  [[nodiscard]] std::uint64_t count(Violation violation) const {
    return violations.at(static_cast<std::size_t>(violation));
  }
  [[nodiscard]] std::uint64_t count(Promise promise) const;
  [[nodiscard]] std::uint64_t takeovers() const;
  [[nodiscard]] std::uint64_t safe_trips() const;
  /// From the end of a machine stop to the end of the unbroken upset that began with it.
  [[nodiscard]] Duration recovery_from(const MachineStop& stop) const;
  [[nodiscard]] Duration recovery_max() const;
  [[nodiscard]] Duration machine_stop_max() const;
  [[nodiscard]] Verdict verdict(Promise promise) const;
  [[nodiscard]] Verdict verdict() const;
  /// 0 if held, 1 if broken or not shown, 3 if only late.
  [[nodiscard]] int exit_status() const;

  /// The entry for a period, which is added if need be.
  PeriodReport& of_period(Duration period);
  /// Adds the report on other controllers of the same run.
  void merge(const Report& other);
  /// Puts the findings and the worst gaps in order, and cuts them to their limits. Joins the
  /// upsets.
  void trim();
};

std::string to_json(const Report& report);
/// The verdict on each promise and the longest gap of each period, for a terminal.
std::string to_text(const Report& report);
/// One page that needs no other file.
std::string to_html(const Report& report);

}  // namespace vplc::verify
