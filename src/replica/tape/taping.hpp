// A copy's part in the flight recorder. It does nothing on a lane that has no tape.
#pragma once

#include "replica/activity.hpp"
#include "replica/spec.hpp"

namespace vplc::replica {

struct Copy;

class Taping {
 public:
  explicit Taping(const Activity& activity) : trips_(activity.trips), faults_(activity.faults) {}

  /// Puts what only the primary knows into the scan that it is making, so that every copy's
  /// recorder shows the same scans and keeps the same captures.
  void annotate(Copy& copy, bool follows_secure);
  /// The copy has come to its held scan by these changes, which lead there `from` another.
  void record(const Copy& copy, ByteView changes, ScanId from, Instant at);

 private:
  ScanId taped_;
  /// What that one's changes led on from, unless it was taped whole.
  ScanId taped_from_;
  std::uint32_t beginnings_ = 0;
  /// The seat's counts, as far as a ledger has had them.
  std::uint64_t trips_;
  std::uint32_t faults_;
};

}  // namespace vplc::replica
