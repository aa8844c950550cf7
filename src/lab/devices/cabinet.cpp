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

Cabinet::Cabinet(const std::vector<const plant::Controller*>& controllers, record::Sink* sink,
                 const Board* board)
    : sink_(sink), board_(board), packets_(std::ranges::all_of(controllers, is_on_loopback)) {
  for (const plant::Controller* controller : controllers) {
    patience_ = std::min(patience_, controller->period / 2);
    Station& station = stations_.emplace_back(Station{{*controller, os::now()}});
    station.devices.resize(controller->io.couplers.size());
    for (const DeviceMap& map : controller->io.devices) {
      if (!has_bit(controller->io.in_use(), map.coupler)) continue;
      std::unique_ptr<Device>& device = station.devices[map.coupler];
      if (map.enip) {
        auto adapter = std::make_unique<Adapter>(station.machine, map, packets_.port());
        packets_.add(*adapter, os::now());
        device = std::move(adapter);
      } else {
        device = std::make_unique<ModbusUnit>(station.machine, map);
      }
      connections_.add(*device, map.address);
    }
  }
  stock_due_ = os::now();
}

void Cabinet::step() {
  const Instant due = std::min(packets_.due(), stock_due_);
  const Instant heard_until = connections_.wait(due);
  packets_.receive();
  const Instant wanted = std::min(due, connections_.answer());
  const Instant now = os::now();
  packets_.produce(heard_until, now);
  if (now >= stock_due_) take_stock(heard_until, now);
  for (Station& station : stations_) station.machine.record(sink_);
  packets_.send();
  connections_.send();
  const Instant done = os::now();
  if (sink_ != nullptr && wanted < done - patience_) record::write_stall(*sink_, {wanted, done});
  if (board_ == nullptr) return;
  for (Station& station : stations_) follow_switches(station, done);
}

void Cabinet::follow_switches(Station& station, Instant now) {
  const plant::Controller& controller = station.machine.controller();
  const std::uint64_t off = board_->switched_off(controller);
  if (off == station.switched_off) return;
  const std::uint64_t changed = off ^ std::exchange(station.switched_off, off);
  for (const DeviceMap& map : controller.io.devices) {
    Device* const device = station.devices[map.coupler].get();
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
  for (Station& station : stations_) {
    for (const auto& device : station.devices) {
      if (device) device->watch(heard_until);
    }
    station.machine.tally(now);
    exchanges += station.machine.exchanges();
  }
  if (board_ == nullptr) return;
  const std::uint64_t dropped = packets_.dropped();
  board_->gauges().exchanges += exchanges - std::exchange(exchanges_, exchanges);
  board_->gauges().dropped += dropped - std::exchange(dropped_, dropped);
}

void Cabinet::finish() {
  stock_due_ = os::now();
  step();
}

}  // namespace vplc::devices
