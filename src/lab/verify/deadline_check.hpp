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
  /// A host ended the run on purpose, so the couplers that it halted wait for no more outputs.
  void stopped_cleanly() { stopped_cleanly_ = true; }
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
  };

  void add_gap(Interval time, std::uint64_t couplers);
  void consider_for_worst(Interval time, std::size_t coupler, const record::Applied* frame,
                          const PastScan* scan, bool takeover);
  void judge_pace(Instant arrived, const PastScan& scan);
  /// `on_purpose`: a gap ends where its coupler was halted.
  void add_final_gaps(Instant end, bool on_purpose);
  void judge_misses(Instant end);
  /// Whether no coupler has had outputs for so long that no copy can be left.
  [[nodiscard]] bool abandoned(Instant end) const;
  void measure_beyond_stops(Interval gap);
  /// Adds it to an episode, with the stalls behind it.
  void explain(const Late& miss);

  Case& case_;
  const HostNotes& notes_;
  PeriodReport& report_;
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
  bool stopped_cleanly_ = false;
};

}  // namespace vplc::verify
