#include <fmt/ranges.h>

#include "plant/plant.hpp"

namespace vplc::plant {
namespace {

std::string describe(const DeviceMap& device) {
  std::string text =
      fmt::format("{} {} {} {} {} {}", device.coupler, format_address(device.address), device.unit,
                  device.poll.count(), device.watchdog_register ? *device.watchdog_register : -1,
                  device.watchdog_value ? *device.watchdog_value : -1);
  for (const auto* blocks : {&device.reads, &device.writes}) {
    for (const ModbusBlock& block : *blocks) {
      text += fmt::format(" {} {} {}", static_cast<int>(block.table), block.first, block.count);
      // What 0.3.0 could describe keeps its text.
      if (block.word_order == WordOrder::high_first) text += fmt::format("w{}", block.value_words);
      if (block.swaps_bytes) text += 'b';
    }
    text += ';';
  }
  for (const auto& [address, value] : device.setup) text += fmt::format("{} {};", address, value);
  if (device.register_function != 0 || device.coil_function != 0) {
    text += fmt::format("f{} {};", device.register_function, device.coil_function);
  }
  if (device.second_address.port != 0) text += format_address(device.second_address);
  if (const std::optional<EnipConnection>& enip = device.enip) {
    text += fmt::format("enip {} {} {} {} {} {};", enip->originator, enip->rpi.count(),
                        enip->timeout_code, enip->path, enip->has_output_header,
                        enip->has_input_header);
    if (enip->multicast) text += "multicast;";
  }
  if (const std::optional<ProfinetStation>& station = device.profinet) {
    text += fmt::format("profinet {} {} {} {} {} {};", station->name, station->vendor_id,
                        station->device_id, station->instance, station->controller_mac,
                        station->hold_factor);
    for (const ProfinetSubmodule& each : station->submodules) {
      text += fmt::format("{} {} {} {} {} {} {};", each.api, each.slot, each.subslot,
                          each.module_id, each.submodule_id, each.inputs, each.outputs);
      for (const auto& [offset, size] : each.input_numbers)
        text += fmt::format("in {} {};", offset, size);
      for (const auto& [offset, size] : each.output_numbers)
        text += fmt::format("out {} {};", offset, size);
      for (const auto& [index, data] : each.records) text += fmt::format("{} {};", index, data);
    }
  }
  return text;
}

Build build_with(const Plant& plant, const Controller& controller, Duration period,
                 bool has_standbys, bool stop_on_standby_loss) {
  return {{"period", std::to_string(period.count())},
          {"field", plant.fields[controller.field].name},
          {"model", fmt::format("{} {}", controller.model.kind, controller.model.seed)},
          {"standby rules", fmt::format("{:d} {}", has_standbys, stop_on_standby_loss)}};
}

}  // namespace

Build build_of(const Plant& plant, const Controller& controller) {
  std::string couplers;
  for (const CouplerMap& map : controller.io.couplers) {
    couplers +=
        fmt::format("{} {} {} {} {} {} {} {} {} {} {};", map.name, map.inputs.offset,
                    map.inputs.size, map.outputs.offset, map.outputs.size, map.safe_outputs,
                    map.substitute, map.watchdog.count(), map.status_offset.value_or(UINT32_MAX),
                    map.latched_bits, map.stay_safe);
    // Stored revisions have a digest of this text, and the older ones know of no such key.
    if (map.hold_inputs) couplers += "holds;";
  }
  for (const SegmentMap& segment : controller.io.segments) {
    couplers += fmt::format("{} {};", format_address(segment.address), segment.size());
  }
  for (const DeviceMap& device : controller.io.devices) couplers += describe(device);
  const CouplerSet& removed = controller.io.removed;
  if (removed != 0) couplers += fmt::format("without {}", removed.word(0));
  if (!removed.is_narrow()) couplers += fmt::format(" {}", removed.word(1));
  Build build = build_with(plant, controller, controller.period, controller.standbys > 0,
                           controller.stop_on_standby_loss);
  build["couplers"] = std::move(couplers);
  return build;
}

Build lasting_build_of(const Plant& plant, const Controller& controller) {
  const auto& history = controller.io.settings;
  const std::size_t founders = Past{.founding = controller.founding}.founders();
  return build_with(
      plant, controller, controller.first_period(),
      founders != 0 ? founders > 1 : controller.standbys > 0,
      history ? history->first.stop_on_standby_loss : controller.stop_on_standby_loss);
}

Build build_of(const Plant& plant, const Host& host) {
  const Tuning& tuning = plant.tuning;
  std::string tuned = fmt::format("{} {} {} {} {}", static_cast<int>(tuning.release),
                                  static_cast<int>(tuning.changes), tuning.suspicion,
                                  tuning.share_datagrams, tuning.offload);
  // Stored revisions have a digest of this text, and the older ones know of no lead.
  if (tuning.lead != Tuning{}.lead) tuned += fmt::format(" {}", tuning.lead);
  return {{"address", format_address(host.address)},
          {"cores", std::to_string(host.cores)},
          {"tuning", tuned}};
}

}  // namespace vplc::plant
