// On the wire a coupler is only a place in its segment. Its identity shows whether a field and a
// host mean the same one by that place.
#pragma once

#include "base/io_map.hpp"

namespace vplc {

/// Two digests of its places in %I and %Q, of how it goes safe and latches, and of its device and
/// that device's blocks. Its name is left out, since that may change while it runs. They differ
/// only if the device's machine is given by a name, which may stand for different addresses at the
/// two ends, or at only one.
struct CouplerIdentity {
  static constexpr std::size_t kBytes = 3;
  using Digest = std::array<std::uint8_t, kBytes>;

  Digest as_written{};
  Digest as_resolved{};

  [[nodiscard]] bool has(ByteView digest) const {
    return std::ranges::equal(digest, as_written) || std::ranges::equal(digest, as_resolved);
  }
};

/// It goes by the first settings, if the map has a history.
CouplerIdentity identity_of(const IoMap& io, std::size_t coupler, Duration period);
/// The same for only a device's address and unit.
CouplerIdentity identity_of(const DeviceMap& device);
/// Its addresses in words, as in "10.0.0.5:502": each first as it is written, and then with the
/// address that a name stands for, if it has one.
std::vector<std::string> places_of(const DeviceMap& device);
/// The same with its unit, as in "10.0.0.5:502 unit 1".
std::vector<std::string> names_of(const DeviceMap& device);

/// A digest of the couplers that the controller was built with. Two maps with the same one mean the
/// same coupler by a number.
std::uint32_t numbering_of(const IoMap& io, Duration period);

}  // namespace vplc
