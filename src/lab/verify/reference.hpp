// The reference run: one fault-free copy of a controller, fed the input images that its scans
// used. The couplers decide which scans are the history. A scan joins it when a coupler applies
// it, or applies one that builds on it. Where the history changes program, the reference carries
// its own variables over, and follows the couplers that come and go. A controller
// with no couplers says itself which scans are secure, and they too must form one chain.
#pragma once

#include <deque>
#include <functional>

#include "lab/verify/client_check.hpp"
#include "lab/verify/count_check.hpp"
#include "lab/verify/link_check.hpp"

namespace vplc::verify {

/// A recent scan of the history.
struct PastScan {
  ScanId id;
  /// The host that computed it, and its times there.
  std::uint32_t host = kNoHost;
  /// The program's time, and the periods for which it has stood still while the program was halted.
  Duration time{};
  /// When its period began, or the first that was missed just before it.
  Instant due;
  Instant began;
  Instant ended;
  bool ran = true;
  /// Counts the runs.
  std::uint32_t run = 0;
  /// See InputCheck::used.
  std::vector<Instant> sampled;
  /// Those that its edition drives.
  CouplerSet couplers = 0;
  /// As much of %Q as is wired.
  Bytes outputs;
  /// Whether a coupler has applied it with the degraded flag, and without.
  bool left_flagged = false;
  bool left_unflagged = false;
};

class Reference {
 public:
  explicit Reference(Case& which);

  /// `listener` is told of each scan as it joins the history.
  void follow(std::function<void(const PastScan&)> listener) { listener_ = std::move(listener); }
  void started(const record::Started& start);
  /// `event` is the whole of the batch that `scan` was read from.
  void scanned(const record::Scanned& scan, ByteView event, std::uint32_t host);

  /// Runs up to the frame's scan if need be, and compares the frame's outputs with its own.
  /// Null if the reference has no such scan. Valid until the next call.
  PastScan* compare(const record::Applied& frame);
  /// Runs up to that scan, which must be of the history. Null as for `compare`.
  PastScan* reach(ScanId scan);
  /// `whole`: the couplers' record reaches the end of the run.
  void finish(bool whole);

  /// Scans before this cycle can no longer be applied.
  [[nodiscard]] Cycle horizon() const;
  InputCheck& inputs() { return inputs_; }
  CountCheck& counts() { return counts_; }
  ClientCheck& clients() { return clients_; }
  LinkCheck& links() { return links_; }

 private:
  struct Reported {
    std::uint32_t host = kNoHost;
    Bytes event;
    /// Points into `event`.
    record::Scanned scan;
    const Edition* edition = nullptr;
  };
  struct Start {
    const Edition* edition = nullptr;
    Bytes image;
  };
  /// The retained values after one scan.
  struct Savable {
    Cycle cycle = 0;
    const Edition* edition = nullptr;
    std::uint64_t digest = 0;
  };
  enum class Link : std::uint8_t { to_head, to_start, forks, missing };
  using Chain = std::vector<const Reported*>;
  using ScanKey = std::pair<Cycle, Epoch>;

  static ScanKey key_of(ScanId scan) { return {scan.cycle, scan.epoch}; }
  /// Null, and a hole in the record, if the subject does not know it.
  const Edition* edition_of(wire::Digest edition, ScanId scan);
  void add_start(ScanId from, Start start);
  PastScan* find_past(ScanId scan);
  /// Fills `chain` with the scans that lead to `target`, newest first.
  Link trace_back(ScanId target, Chain& chain) const;
  void run_chain(Link link);
  void lose_track(ScanId target, Link link);
  /// Follows the runs that no coupler saw, and then the one that starts after `from`.
  void begin_runs(ScanId from);
  void begin_run(ScanId from, Start start);
  void keep_for_lagging_segments();
  void judge_restart(ScanId from, const Start& start);
  /// Judges a start from an older state, after a fault that left the disks as they were.
  void judge_rollback(const Start& start);
  void note_savable();
  void judge_forces(const record::Scanned& scan);
  /// The scans after the head that the run before `from` most likely ended with, newest first.
  [[nodiscard]] Chain last_scans_before(ScanId from) const;
  [[nodiscard]] const st::Tag* first_retained_difference(const Start& start) const;
  void take_image(const Edition& edition, Bytes image, Cycle from);
  void run_scan(const Reported& reported);
  void deepen();
  void remember(const Reported& reported);

  Case& case_;
  std::function<void(const PastScan&)> listener_;
  /// A program was reported that the subject does not know.
  bool other_edition_ = false;
  bool start_of_another_size_ = false;
  InputCheck inputs_;
  CountCheck counts_;
  ClientCheck clients_;
  LinkCheck links_;
  RecyclingMap<ScanKey, Reported> reported_;
  /// The images of runs that have not joined the history yet, by the scan that they start after.
  std::map<ScanId, Start> starts_;
  /// The same in an older recording, where only its first scan tells a run's edition.
  std::map<ScanId, Bytes> unnamed_starts_;
  Chain chain_;

  /// The newest scan of the history. While `following_`, `image_` is the state after it.
  ScanId head_;
  bool following_ = false;
  bool ever_lost_ = false;
  std::uint32_t runs_ = 0;
  std::optional<Duration> time_;
  /// Those of the run's newest scan.
  std::optional<Bytes> forces_;
  Duration paused_{};
  bool ran_ = true;
  Bytes image_;
  Bytes marks_;
  /// The states that a sound disk may have as its newest, oldest first.
  std::deque<Savable> savable_;
  /// Indexed by cycle modulo `depth_`.
  std::vector<PastScan> past_;
  std::size_t depth_ = 0;
  /// The scans of earlier runs that a segment which lags may still apply. They are kept apart,
  /// because cycles jump at a start.
  std::map<ScanId, PastScan> of_earlier_runs_;
  /// The present run started after this cycle.
  Cycle run_from_ = 0;
  /// The last cycle that each segment applied.
  std::vector<Cycle> applied_;
  std::uint32_t wired_output_bytes_ = 0;
};

}  // namespace vplc::verify
