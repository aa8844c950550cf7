#pragma once

#include <set>

#include "lab/verify/host_notes.hpp"

namespace vplc::verify {

/// Checks that an output leaves unflagged only after a standby holds its scan. Also counts the
/// takeovers, and times the way back to protection and to the full number of standbys.
class ProtectionCheck {
 public:
  ProtectionCheck(Case& which, const HostNotes& notes) : case_(which), notes_(notes) {}

  void reached(const record::Reached& event, record::Source source);
  /// `scan` is null if the reference does not know it.
  void applied(const record::Applied& frame, PastScan* scan);
  /// In place of frames, for a controller that drives its devices itself.
  void secured(const PastScan& scan, Instant time);
  /// The next frame is the first of a new run.
  void run_began();
  /// A deploy has removed the controller.
  void removed(Instant time);
  /// `whole`: the couplers' record reaches the end of the run.
  void finish(Instant end, bool whole);

  /// When couplers first followed the newest epoch, unless it was the first.
  [[nodiscard]] Instant last_takeover() const {
    return takeovers_.empty() ? Instant::min() : takeovers_.back().time;
  }

 private:
  struct Takeover {
    Instant time;
    Epoch epoch{};
    /// The last of the epoch before.
    Cycle cycle = 0;
    bool new_run = false;
    bool flagged = false;
    std::uint32_t former_primary = kNoHost;
    std::uint32_t former_standby = kNoHost;
    std::uint32_t primary = kNoHost;
    Instant former_epoch_began;
  };

  bool doubt_holder(const PastScan& scan);
  void judge_unflagged(const record::Applied& frame, const PastScan& scan);
  void judge_inherited(const record::Applied& frame, const PastScan& scan);
  void note_epoch(Epoch epoch, Instant time, bool flagged, std::uint32_t primary);
  void count(const Takeover& takeover);
  void measure_shortfalls(Instant end, bool whole);
  void note_flag(const record::Applied& frame);
  void end_flagged_spell(Instant time);
  /// Returns how many of the spells no fault excuses, and raises `longest` to theirs.
  std::uint64_t measure(std::span<const Interval> spells, Duration& longest) const;

  Case& case_;
  const HostNotes& notes_;
  Epoch epoch_{};
  Instant epoch_began_;
  Cycle cycle_ = 0;
  std::uint32_t primary_ = kNoHost;
  std::uint32_t standby_ = kNoHost;
  /// Scans that only an unrecorded host can have held.
  std::uint64_t unshown_ = 0;
  bool new_run_ = false;
  /// A host has ended the run on purpose, or its program has faulted.
  bool run_ended_ = false;
  std::vector<Takeover> takeovers_;
  /// With two standbys the frames look the same for these as for a claim that nobody planned.
  std::set<Epoch> handed_over_;
  std::set<Epoch> regrouped_;
  /// When the field gave up its couplers.
  std::vector<Instant> removals_;

  /// Spells of being degraded, by the frames' flag. The time before a run is first protected is
  /// none.
  bool was_protected_ = false;
  std::optional<Instant> flagged_since_;
  std::vector<Interval> flagged_;
  /// The same by the hosts' milestones, each on its own clock.
  std::map<record::Source, Instant> alone_since_;
  std::vector<Interval> alone_;
};

}  // namespace vplc::verify
