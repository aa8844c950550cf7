// The last scans of one controller, as one host's copy held them.
#pragma once

#include "capture/edges.hpp"
#include "replica/tape/tape.hpp"

namespace vplc::capture {

class Reel {
 public:
  /// Call before a whole state is added. Drops the scans that it may not descend from, and returns
  /// whether there were any.
  bool make_way(const replica::TapedScan& scan, const Frame& whole);
  /// Call before a scan that `undoes` is added. False if it has let go of the newest already.
  [[nodiscard]] bool undo();
  /// `names` are those of the scan's edition.
  void add(const replica::TapedScan& scan, const Frame& frame,
           const std::shared_ptr<const Names>& names);
  /// Lets go of strips that have none of the last `span` released scans.
  void trim(Cycle span);
  /// Lets go of the oldest strip, for want of memory.
  void shorten();
  /// Keeps only the newest state, to which changes may still come.
  void drop_all();

  /// The released scans from `label.first` to `label.last`, as far as it has them.
  [[nodiscard]] Film cut(Label label) const;
  /// After the newest scan, released or not.
  [[nodiscard]] State newest_state() const;
  /// Null if it has no scan.
  [[nodiscard]] std::shared_ptr<const Names> newest_names() const {
    return strips_.empty() ? nullptr : strips_.back().strip->names;
  }

  /// Those in the scans that it has let go.
  [[nodiscard]] const Edges& earlier_edges() const { return edges_; }
  [[nodiscard]] Cycle first() const { return strips_.empty() ? newest() + 1 : strips_[0].first; }
  [[nodiscard]] Cycle released() const { return released_; }
  [[nodiscard]] Cycle newest() const { return newest_.cycle; }
  /// Whether it would have that scan, but for `shorten`.
  [[nodiscard]] bool has_given_up(Cycle cycle) const { return cycle <= given_up_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  struct Held {
    /// Films share all but the last, which alone may change.
    std::shared_ptr<Strip> strip;
    Cycle first = 0;
    Cycle last = 0;
  };

  void begin_strip(Strip strip, Cycle first, Cycle last);
  void drop_oldest();
  void drop_after(Cycle kept);

  /// The state before the first strip.
  State before_;
  Edges edges_;
  std::deque<Held> strips_;
  std::size_t bytes_ = 0;
  wire::ScanId newest_;
  /// No takeover can undo this scan, or any before it.
  Cycle released_ = 0;
  Cycle given_up_ = 0;
  std::uint64_t birth_ = 0;
};

}  // namespace vplc::capture
