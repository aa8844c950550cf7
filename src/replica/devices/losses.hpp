#pragma once

#include "base/io_map.hpp"

namespace vplc::replica {

/// Whether a seat's way to its devices loses packets now and then. A device that is missed in one
/// test, and reached in those before and after, has lost one. A cut lasts longer.
class Losses {
 public:
  /// A test has had its time.
  void note(const CouplerSet& tested, const CouplerSet& reached, Instant now) {
    if ((missed_once_ & reached) != 0) last_but_one_ = std::exchange(last_, now);
    missed_once_ = (missed_once_ & ~tested) | (reached_ & tested & ~reached);
    reached_ = (reached_ & ~tested) | reached;
  }
  [[nodiscard]] bool are_frequent(Instant now) const { return last_but_one_ > now - kMemory; }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(60);

  /// By the newest test of each device.
  CouplerSet reached_ = 0;
  CouplerSet missed_once_ = 0;
  Instant last_ = Instant::min();
  Instant last_but_one_ = Instant::min();
};

}  // namespace vplc::replica
