#pragma once

#include "plant/plant.hpp"

namespace vplc::drill {

/// The drill's own address, and then each field's, within kTestNetwork. No segment has one of them.
inline constexpr std::uint32_t kDrillIp = kTestNetwork + 1;
constexpr std::uint32_t field_ip(std::uint32_t field) {
  return kDrillIp + 1 + field;
}

/// For a plant that has two: the halves of kTestNetwork.
inline constexpr Networks kTestNetworks{
    {Subnet::of(kTestNetwork, kTestNetworkBits + 1),
     Subnet::of(kTestNetwork + (1 << 16), kTestNetworkBits + 1)}};

/// Writes a copy of the description into `folder`, and loads it. Each host, segment and device has
/// an address of its own in kTestNetwork, and keeps its ports. The copy shares the plant's programs
/// and cache, but not its keys, since a certificate among those would turn on TLS for the plant
/// itself. Throws InputError for a plant that cannot run apart from the machine's network.
plant::Plant readdress(const plant::Plant& plant, const std::filesystem::path& folder);

}  // namespace vplc::drill
