#include "base/io_map.hpp"

#include <utility>

#include "base/bits.hpp"

namespace vplc {

const DeviceMap* IoMap::device_of(std::size_t coupler) const {
  const auto found = std::ranges::find(devices, coupler, &DeviceMap::coupler);
  return found != devices.end() ? &*found : nullptr;
}

bool IoMap::has_room(const SegmentMap& segment) const {
  std::size_t inputs = 0;
  std::size_t outputs = 0;
  for (const std::size_t number : Bits(segment.couplers)) {
    inputs += couplers[number].inputs.size;
    outputs += couplers[number].outputs.size;
  }
  return segment.size() <= kMaxCouplersPerSegment &&
         std::max(inputs, outputs) <= max_segment_bytes(segment.size());
}

std::set<std::string> unresolved_names(const IoMap& io) {
  std::set<std::string> names;
  for_each_address(io, [&](const NamedAddress& address) {
    if (address.is_unresolved()) names.insert(address.machine);
  });
  return names;
}

IoMap first_couplers(IoMap io, std::size_t count) {
  io.couplers.resize(std::min(count, io.couplers.size()));
  for (SegmentMap& segment : io.segments) segment.couplers &= io.all();
  std::erase_if(io.segments, [](const SegmentMap& segment) { return segment.couplers == 0; });
  std::erase_if(io.devices, [&](const DeviceMap& device) { return device.coupler >= count; });
  io.added &= io.all();
  io.removed &= io.all();
  if (io.settings) {
    io.settings->first.couplers.resize(io.couplers.size());
    io.settings->present.couplers.resize(io.couplers.size());
  }
  return io;
}

CouplerSettings settings_of(const IoMap& io, std::size_t coupler) {
  const CouplerMap& map = io.couplers[coupler];
  const DeviceMap* const device = io.device_of(coupler);
  return {map.watchdog, device != nullptr ? device->poll : Duration(), map.substitute,
          map.hold_inputs};
}

std::vector<CouplerSettings> coupler_settings_of(const IoMap& io) {
  std::vector<CouplerSettings> all;
  for (const std::size_t number : Bits(io.all())) all.push_back(settings_of(io, number));
  return all;
}

void put_settings(IoMap& io, std::size_t coupler, const CouplerSettings& settings) {
  CouplerMap& map = io.couplers[coupler];
  map.watchdog = settings.watchdog;
  map.substitute = settings.substitute;
  map.hold_inputs = settings.hold_inputs;
  const auto device = std::ranges::find(io.devices, coupler, &DeviceMap::coupler);
  if (device != io.devices.end()) device->poll = settings.poll;
}

void put_settings(IoMap& io, const Settings& settings) {
  for (const std::size_t number : Bits(io.all() & all_below(settings.couplers.size())))
    put_settings(io, number, settings.couplers[number]);
}

IoMap as_built(IoMap io) {
  if (const auto history = std::exchange(io.settings, std::nullopt))
    put_settings(io, history->first);
  return io;
}

bool extends(const IoMap& later, const IoMap& earlier) {
  if (later.settings || earlier.settings) return extends(as_built(later), as_built(earlier));
  if (later.original() != earlier.original()) return false;
  IoMap part = first_couplers(later, earlier.couplers.size());
  part.removed = earlier.removed;
  for (std::size_t i = 0; i < part.couplers.size(); ++i) {
    part.couplers[i].name = earlier.couplers[i].name;
  }
  return part == earlier;
}

IoMap with_outputs_apart(IoMap io) {
  std::uint32_t offset = 0;
  for (CouplerMap& coupler : io.couplers) {
    coupler.outputs.offset = offset;
    offset = coupler.outputs.end();
  }
  return io;
}

}  // namespace vplc
