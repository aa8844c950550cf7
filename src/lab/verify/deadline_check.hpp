#pragma once

#include "lab/verify/host_notes.hpp"

namespace vplc::verify {

/// Measures the gaps between fresh outputs at each coupler, and the age of their inputs. Only the
/// field's clock is used. Misses are judged at the end, when all faults and stalls are known.
class DeadlineCheck {
 public:
  DeadlineCheck(Case& which, const HostNotes& notes);

  /// `scan` is null if the reference does not know it.
  void applied(const record::Applied& frame, const PastScan* scan, Instant last_takeover);
  void went_safe(const record::WentSafe& event);
  /// Of an exchange, where all hosts share a clock.
  void confirmed(const replica::DeviceEvent& event);
  /// So many couplers got outputs at the end of `time`, from inputs of its beginning. False if that
  /// is past `limit`.
  bool aged(Interval time, Duration limit, std::uint64_t couplers);
  /// A host ended the run on purpose with that scan, after which nothing waits for outputs.
  void stopped_cleanly(Cycle cycle) { stopped_in_ = std::max(stopped_in_, cycle); }
  void faulted(Cycle cycle) { faulted_in_ = std::max(faulted_in_, cycle); }
  /// Of a controller with no couplers, on its host's clock. No deadline binds it, but it must not
  /// stand still for longer than any takeover lasts.
  void secured(Cycle cycle, Instant time, bool ran);
  /// A deploy has given the field these couplers, or taken them away. Only in between, and not
  /// after the program was stopped for its removal, do they wait for outputs.
  void arrived(Instant time) { present_since_ = time; }
  void left(Instant time);
  /// `whole`: the couplers' record reaches the end.
  void finish(Instant end, bool whole);

 private:
  struct Coupler {
    std::uint32_t segment = 0;
    Cycle cycle = 0;
    /// When it last applied a fresh output, or its first output of any kind.
    Instant fresh = kNever;
    Instant halted = kNever;
  };
  /// A gap, or an input age, that some couplers share.
  struct Late {
    Interval time;
    std::uint64_t couplers = 0;
  };
  struct PacePoint {
    Instant arrived;
    Duration scan_time{};
    std::uint32_t run = 0;
    Duration period{};
  };

  /// That of the period in force in that time.
  [[nodiscard]] PeriodReport& report_for(Interval time) const {
    return case_.run.report.of_period(case_.period_in(time));
  }
  void add_gap(Interval time, std::uint64_t couplers);
  void consider_for_worst(Interval time, std::size_t coupler, const record::Applied* frame,
                          const PastScan* scan, bool takeover);
  void judge_pace(Instant arrived, const PastScan& scan);
  /// With `after_halt`, a gap ends that long after its coupler was halted.
  void add_final_gaps(Instant end, std::optional<Duration> after_halt);
  void add_standstill(Interval time);
  void finish_without_couplers(Instant end);
  [[nodiscard]] Duration longest_takeover() const;
  void judge_misses(Instant end);
  /// Whether no coupler has had outputs for so long that no copy can be left.
  [[nodiscard]] bool abandoned(Instant end) const;
  void measure_beyond_stops(Interval gap);
  void note_excess(PeriodReport& report, Duration excess) const;
  /// Also notes the gap's excess over it. Nothing if the hosts' clocks are not the field's.
  std::optional<Duration> find_floor(Interval gap);
  /// Adds it to an episode, with the stalls behind it.
  void explain(const Late& miss);

  Case& case_;
  const HostNotes& notes_;
  int gap_periods_;
  std::vector<Coupler> couplers_;
  std::vector<Late> misses_;
  /// Long gaps that are no misses.
  std::vector<Interval> near_misses_;
  std::vector<Late> old_outputs_;
  /// Longest first.
  std::vector<Gap> worst_;
  PacePoint pace_;
  /// The end of the latest miss.
  Instant missed_until_ = Instant::min();
  /// kNever while the field does not have the couplers.
  Instant present_since_;
  /// The newest scan that was applied, or with no couplers secured.
  Cycle newest_ = 0;
  Cycle stopped_in_ = 0;
  Cycle faulted_in_ = 0;
  /// With no couplers: when the newest scan was secured, and the newest that ran the program.
  Instant secured_at_ = kNever;
  Instant ran_at_ = kNever;
  std::int64_t halted_scans_ = 0;
};

}  // namespace vplc::verify
