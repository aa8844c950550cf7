#include "lab/devices/cabinet.hpp"

#include "base/bits.hpp"
#include "lab/devices/modbus_unit.hpp"
#include "record/write_batch.hpp"

namespace vplc::devices {
namespace {

constexpr Duration kStockEvery = std::chrono::milliseconds(50);

bool is_on_loopback(const plant::Controller* controller) {
  return std::ranges::all_of(controller->io.devices,
                             [](const DeviceMap& device) { return is_loopback(device.address); });
}

}  // namespace

Cabinet::Cabinet(std::size_t number, const std::vector<const plant::Controller*>& controllers,
                 record::Sink* sink, const Hall& hall)
    : sink_(sink),
      board_(hall.board ? &*hall.board : nullptr),
      faults_(hall.faults),
      packets_(std::ranges::all_of(controllers, is_on_loopback)) {
  for (const plant::Controller* controller : controllers) {
    patience_ = std::min(patience_, controller->period / 2);
    Bay& bay = bays_.emplace_back(Bay{{*controller, os::now()}});
    bay.devices.resize(controller->io.couplers.size());
    bay.stations.resize(bay.devices.size());
    for (const DeviceMap& map : controller->io.devices) {
      if (!has_bit(controller->io.in_use(), map.coupler)) continue;
      if (map.profinet) {
        if (!rack_) rack_.emplace(number);
        bay.stations[map.coupler] =
            &rack_->add(bay.machine, map, hall.ports.index_of(map.address), os::now());
        continue;
      }
      std::unique_ptr<Device>& device = bay.devices[map.coupler];
      if (map.enip) {
        auto adapter = std::make_unique<Adapter>(bay.machine, map, packets_.port());
        packets_.add(*adapter, os::now());
        device = std::move(adapter);
      } else {
        device = std::make_unique<ModbusUnit>(bay.machine, map);
      }
      connections_.add(*device, map.address);
    }
  }
  stock_due_ = os::now();
}

void Cabinet::step() {
  const Instant due = std::min({packets_.due(), rack_ ? rack_->due() : kNever, stock_due_});
  const Instant heard_until = connections_.wait(due);
  packets_.receive();
  if (rack_) rack_->receive();
  const Instant wanted = std::min(due, connections_.answer());
  const Instant now = os::now();
  packets_.produce(heard_until, now);
  if (rack_) rack_->produce(heard_until, now);
  if (now >= stock_due_) take_stock(heard_until, now);
  for (Bay& bay : bays_) bay.machine.record(sink_);
  packets_.send();
  if (rack_) rack_->send();
  connections_.send();
  const Instant done = os::now();
  if (sink_ != nullptr && wanted < done - patience_) record::write_stall(*sink_, {wanted, done});
  if (board_ == nullptr) return;
  for (Bay& bay : bays_) follow_switches(bay, done);
}

void Cabinet::follow_switches(Bay& bay, Instant now) {
  const plant::Controller& controller = bay.machine.controller();
  const std::uint64_t off = board_->switched_off(controller);
  if (off == bay.switched_off) return;
  const std::uint64_t changed = off ^ std::exchange(bay.switched_off, off);
  for (const DeviceMap& map : controller.io.devices) {
    if (profinet::Station* const station = bay.stations[map.coupler])
      station->switch_power(!has_bit(off, map.coupler), now);
    Device* const device = bay.devices[map.coupler].get();
    if (device == nullptr || !has_bit(changed, map.coupler)) continue;
    if (has_bit(off, map.coupler)) {
      connections_.remove(*device);
      device->lose_power(now);
    } else {
      connections_.add(*device, map.address);
    }
  }
}

void Cabinet::take_stock(Instant heard_until, Instant now) {
  stock_due_ = now + kStockEvery;
  std::uint64_t exchanges = 0;
  for (Bay& bay : bays_) {
    for (const auto& device : bay.devices) {
      if (device) device->watch(heard_until);
    }
    for (profinet::Station* const station : bay.stations) {
      if (station != nullptr) station->suffer(faults_.of(station->name()));
    }
    bay.machine.tally(now);
    exchanges += bay.machine.exchanges();
  }
  if (board_ == nullptr) return;
  const std::uint64_t dropped = packets_.dropped() + (rack_ ? rack_->dropped() : 0);
  board_->gauges().exchanges += exchanges - std::exchange(exchanges_, exchanges);
  board_->gauges().connections += connections_.take_count();
  board_->gauges().dropped += dropped - std::exchange(dropped_, dropped);
}

void Cabinet::finish() {
  stock_due_ = os::now();
  step();
}

}  // namespace vplc::devices
