// Reads a tag in recorded scans as `vplc read` would have. Only a scan that runs to its end copies
// an input to a wired member, and a force is never copied, so both are taken from the address.
// A press is shown in the scans that saw it.
#pragma once

#include "capture/film.hpp"

namespace vplc::capture {

class Probe {
 public:
  Probe() = default;
  /// The region is within the program's image, which begins at `ledger_bytes` of a state.
  Probe(Region region, const Names& names, std::uint32_t ledger_bytes);

  /// Valid until the next call of this or of the state. Throws Damaged.
  [[nodiscard]] ByteView read(State& state);
  /// The parts of a state that the value depends on.
  [[nodiscard]] std::vector<Region> sources() const;

 private:
  Region region_;
  std::uint32_t ledger_bytes_ = 0;
  /// Those of members in the region.
  std::vector<st::Twin> twins_;
  Bytes value_;
};

}  // namespace vplc::capture
