#pragma once

#include "replica/io/reach.hpp"

namespace vplc::replica {

/// An answer tells which probe it is for only by that probe's cycle. So each timed test of the
/// field names a cycle of its own, or a late echo would make the next round trip look short.
class TestNames {
 public:
  /// A cycle that none of the last tests had, nor any frame in flight. Nothing else waits for its
  /// answer.
  Cycle next(Cycle held) {
    if (held <= Reach::kCycle + kLongAgo) return 0;
    const Cycle newest = held - kLongAgo;
    // A controller's first scans leave no choice.
    if (newest <= Reach::kCycle + kNames) return newest;
    turn_ = (turn_ + 1) % kNames;
    return newest - (newest - turn_) % kNames;
  }

 private:
  static constexpr Cycle kLongAgo = 4;
  static constexpr Cycle kNames = 8;

  Cycle turn_ = 0;
};

}  // namespace vplc::replica
