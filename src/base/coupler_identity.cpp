#include "base/coupler_identity.hpp"

#include <fmt/core.h>

#include "base/bits.hpp"
#include "base/random.hpp"

namespace vplc {
namespace {

/// Hosts and fields of different releases must agree on this.
class Mixer {
 public:
  void operator()(auto... values) {
    ((state_ = Random(state_ + static_cast<std::uint64_t>(values)).next()), ...);
  }

  void add_place(const DeviceMap& device, bool resolved) {
    const NamedAddress& address = device.address;
    if (address.machine.empty() || (resolved && !address.is_unresolved())) {
      (*this)(address.ip);
    } else {
      for (const char letter : address.machine) (*this)(static_cast<std::uint8_t>(letter));
    }
    (*this)(address.port, device.unit);
  }

  [[nodiscard]] CouplerIdentity::Digest digest() const {
    return {static_cast<std::uint8_t>(state_), static_cast<std::uint8_t>(state_ >> 8U),
            static_cast<std::uint8_t>(state_ >> 16U)};
  }

 private:
  std::uint64_t state_ = 0;
};

CouplerIdentity::Digest digest_of(const CouplerMap& coupler, const DeviceMap* device,
                                  Duration watchdog, bool resolved) {
  Mixer mix;
  for (const Region region : {coupler.inputs, coupler.outputs}) {
    mix(region.size, region.size > 0 ? region.offset : 0);
  }
  // Only the field acts on these, so nothing else would show that it has missed a change.
  mix(coupler.stay_safe, coupler.latched_bits.size());
  mix(watchdog.count());
  for (const std::uint16_t latched : coupler.latched_bits) mix(latched);
  for (const std::uint8_t safe : coupler.safe_outputs) mix(safe);
  if (device != nullptr) {
    for (const auto& setting : {device->watchdog_register, device->watchdog_value})
      mix(setting.has_value(), setting.value_or(0));
    mix(device->setup.size());
    for (const auto& [place, value] : device->setup) mix(place, value);
    mix.add_place(*device, resolved);
    if (const std::optional<EnipConnection>& enip = device->enip) {
      mix(enip->has_output_header, enip->has_input_header);
      for (const std::uint8_t byte : enip->path) mix(byte);
    }
    if (const std::optional<ProfinetStation>& station = device->profinet) {
      for (const ProfinetSubmodule& each : station->submodules) {
        mix(each.slot, each.subslot, each.module_id, each.submodule_id, each.inputs, each.outputs);
        for (const Region number : each.input_numbers) mix(number.offset, number.size);
        for (const Region number : each.output_numbers) mix(number.size, number.offset);
      }
    }
    mix(device->reads.size());
    for (const std::vector<ModbusBlock>* blocks : {&device->reads, &device->writes}) {
      for (const ModbusBlock& block : *blocks) {
        mix(block.table, block.first, block.count, block.swaps_bytes,
            block.word_order == WordOrder::high_first ? block.value_words : 0);
      }
    }
  }
  return mix.digest();
}

}  // namespace

CouplerIdentity identity_of(const IoMap& io, std::size_t coupler, Duration period) {
  const DeviceMap* device = io.device_of(coupler);
  const Settings* const first = io.settings ? &io.settings->first : nullptr;
  Duration watchdog =
      first != nullptr ? first->couplers[coupler].watchdog : io.couplers[coupler].watchdog;
  // A revision that rebuilds it for another period must not halt a controller whose hosts have yet
  // to take that up.
  if (watchdog == kWatchdogPeriods * (first != nullptr ? first->period : period)) watchdog = {};
  return {digest_of(io.couplers[coupler], device, watchdog, false),
          digest_of(io.couplers[coupler], device, watchdog, true)};
}

CouplerIdentity identity_of(const DeviceMap& device) {
  Mixer as_written;
  Mixer as_resolved;
  as_written.add_place(device, false);
  as_resolved.add_place(device, true);
  return {as_written.digest(), as_resolved.digest()};
}

std::vector<std::string> places_of(const DeviceMap& device) {
  std::vector<std::string> places;
  for (const NamedAddress& address : device.addresses()) {
    const std::string port = fmt::format(":{}", address.port);
    if (!address.machine.empty()) places.push_back(address.machine + port);
    if (!address.is_unresolved()) places.push_back(format_ip(address.ip) + port);
  }
  return places;
}

std::vector<std::string> names_of(const DeviceMap& device) {
  std::vector<std::string> names = places_of(device);
  for (std::string& name : names) name += fmt::format(" unit {}", device.unit);
  return names;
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
