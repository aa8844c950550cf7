#pragma once

#include <map>

#include "lab/verify/case.hpp"
#include "lab/verify/recycling_map.hpp"

namespace vplc::verify {

/// Checks what clients were told against the history. A change of program moves variables, so they
/// are known by name. Calls on one whose type is not the same in every program go unchecked.
class ClientCheck {
 public:
  explicit ClientCheck(Case& which) : case_(which), values_(which.subject.watched_tags.size()) {}

  void tell(const ClientRead& read);
  void tell(const ClientWrite& write);

  /// The history's next scan holds this write.
  void entered(ByteView patches, Cycle cycle);
  /// The history's next scan, or the start of a run, left this image.
  void scanned(ScanId scan, ByteView image);
  /// A run began from an older state, which may lack any write so far.
  void rolled_back();
  /// It lacks the scans after `kept` up to `last`, and no write may have been confirmed in those.
  void undone(Cycle kept, Cycle last) { undone_.emplace_back(kept, last); }

  /// The newest scan of an epoch below `epoch` that a client has seen. It counts as released.
  [[nodiscard]] ScanId newest_seen(Epoch epoch) const;
  /// `whole`: the reference run followed the history to its end.
  void finish(bool whole);
  [[nodiscard]] bool in_history(ScanId scan) const;

 private:
  struct Write {
    /// The cycles that hold it.
    std::vector<Cycle> entered;
    std::size_t maybe_undone = 0;
    std::size_t attempts = 0;
    std::vector<ScanId> confirmed;
  };

  void see(ScanId scan) { seen_[scan.epoch] = std::max(seen_[scan.epoch], scan.cycle); }
  [[nodiscard]] bool has_one_type(const st::Tag* tag) const;
  void judge(const ClientRead& read);
  void judge(Write& write);

  Case& case_;
  /// The first and last cycle that each epoch added to the history.
  std::map<Epoch, std::pair<Cycle, Cycle>> epochs_;
  /// For each watched tag, its latest changes.
  std::vector<RecyclingMap<Cycle, Bytes>> values_;
  /// Reads that wait for the history to reach them.
  std::multimap<Cycle, ClientRead> reads_;
  /// By a hash of what they write, and to which variables.
  std::map<std::size_t, Write> writes_;
  std::vector<std::pair<Cycle, Cycle>> undone_;
  /// The highest cycle of each epoch that a client has seen.
  std::map<Epoch, Cycle> seen_;
};

}  // namespace vplc::verify
