#include "base/coupler_identity.hpp"

#include "base/random.hpp"

namespace vplc {
namespace {

/// Hosts and fields of different releases must agree on this.
CouplerIdentity::Digest digest_of(const CouplerMap& coupler, const ModbusDevice* device,
                                  bool resolved) {
  std::uint64_t digest = 0;
  const auto mix = [&](auto... values) {
    ((digest = Random(digest + static_cast<std::uint64_t>(values)).next()), ...);
  };
  for (const Region region : {coupler.inputs, coupler.outputs}) {
    mix(region.size, region.size > 0 ? region.offset : 0);
  }
  if (device != nullptr) {
    const NamedAddress& address = device->address;
    if (address.machine.empty() || (resolved && !address.is_unresolved())) {
      mix(address.ip);
    } else {
      for (const char letter : address.machine) mix(static_cast<std::uint8_t>(letter));
    }
    mix(address.port, device->unit, device->reads.size());
    for (const std::vector<ModbusBlock>* blocks : {&device->reads, &device->writes}) {
      for (const ModbusBlock& block : *blocks) {
        mix(block.table, block.first, block.count, block.swaps_bytes,
            block.word_order == WordOrder::high_first ? block.value_words : 0);
      }
    }
  }
  return {static_cast<std::uint8_t>(digest), static_cast<std::uint8_t>(digest >> 8U),
          static_cast<std::uint8_t>(digest >> 16U)};
}

}  // namespace

CouplerIdentity identity_of(const IoMap& io, std::size_t coupler) {
  const ModbusDevice* device = io.device_of(coupler);
  return {digest_of(io.couplers[coupler], device, false),
          digest_of(io.couplers[coupler], device, true)};
}

}  // namespace vplc
