#include "base/coupler_identity.hpp"

#include "base/bits.hpp"
#include "base/random.hpp"

namespace vplc {
namespace {

/// Hosts and fields of different releases must agree on this.
CouplerIdentity::Digest digest_of(const CouplerMap& coupler, const ModbusDevice* device,
                                  Duration period, bool resolved) {
  std::uint64_t digest = 0;
  const auto mix = [&](auto... values) {
    ((digest = Random(digest + static_cast<std::uint64_t>(values)).next()), ...);
  };
  for (const Region region : {coupler.inputs, coupler.outputs}) {
    mix(region.size, region.size > 0 ? region.offset : 0);
  }
  // Only the field acts on these, so nothing else would show that it has missed a change.
  mix(coupler.stay_safe, coupler.latched_bits.size());
  // A revision that only changes the period must not halt a controller whose hosts have yet to take
  // it up.
  mix(coupler.watchdog == kWatchdogPeriods * period ? 0 : coupler.watchdog.count());
  for (const std::uint16_t latched : coupler.latched_bits) mix(latched);
  for (const std::uint8_t safe : coupler.safe_outputs) mix(safe);
  if (device != nullptr) {
    for (const auto& setting : {device->watchdog_register, device->watchdog_value})
      mix(setting.has_value(), setting.value_or(0));
    mix(device->setup.size());
    for (const auto& [place, value] : device->setup) mix(place, value);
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

CouplerIdentity identity_of(const IoMap& io, std::size_t coupler, Duration period) {
  const ModbusDevice* device = io.device_of(coupler);
  return {digest_of(io.couplers[coupler], device, period, false),
          digest_of(io.couplers[coupler], device, period, true)};
}

std::uint32_t numbering_of(const IoMap& io, Duration period) {
  std::uint64_t digest = 0;
  for (const std::size_t coupler : Bits(io.original())) {
    digest = Random(digest + io.segment_of(coupler)).next();
    for (const std::uint8_t byte : identity_of(io, coupler, period).as_written)
      digest = Random(digest + byte).next();
  }
  return static_cast<std::uint32_t>(digest);
}

}  // namespace vplc
