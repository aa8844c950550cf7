#include "coupler/identities.hpp"

namespace vplc::coupler {

Bytes identities_of(const IoMap& io, std::size_t segment, Duration period) {
  const SegmentMap& map = io.segments[segment];
  std::vector<CouplerIdentity> identities;
  std::size_t input_bytes = 0;
  bool two_each = false;
  for (const std::size_t number : Bits(map.couplers)) {
    const CouplerIdentity& identity = identities.emplace_back(identity_of(io, number, period));
    two_each = two_each || identity.as_written != identity.as_resolved;
    input_bytes += io.couplers[number].inputs.size;
  }
  // An answer always has room for one each.
  two_each = two_each &&
             input_bytes + map.size() * CouplerIdentity::kBytes < max_segment_bytes(map.size());
  Bytes bytes{static_cast<std::uint8_t>(two_each ? 2 : 1)};
  for (const CouplerIdentity& identity : identities) {
    std::ranges::copy(identity.as_written, std::back_inserter(bytes));
    if (two_each) std::ranges::copy(identity.as_resolved, std::back_inserter(bytes));
  }
  return bytes;
}

}  // namespace vplc::coupler
