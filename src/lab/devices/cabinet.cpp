#include "lab/devices/cabinet.hpp"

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
                 Gauges& gauges)
    : sink_(sink), gauges_(gauges), packets_(std::ranges::all_of(controllers, is_on_loopback)) {
  for (const plant::Controller* controller : controllers) {
    patience_ = std::min(patience_, controller->period / 2);
    Machine& machine = machines_.emplace_back(*controller, os::now());
    for (const DeviceMap& map : controller->io.devices) {
      if (!has_bit(controller->io.in_use(), map.coupler)) continue;
      if (map.enip) {
        auto adapter = std::make_unique<Adapter>(machine, map, packets_.port());
        packets_.add(*adapter, os::now());
        devices_.push_back(std::move(adapter));
      } else {
        devices_.push_back(std::make_unique<ModbusUnit>(machine, map));
      }
      connections_.add(*devices_.back(), map.address);
    }
  }
  stock_due_ = os::now();
}

void Cabinet::step(bool waits) {
  const Instant due = std::min(packets_.due(), stock_due_);
  const Instant heard_until = connections_.wait(waits ? due : Instant());
  packets_.receive();
  const Instant wanted = std::min(due, connections_.answer());
  const Instant now = os::now();
  packets_.produce(heard_until, now);
  if (now >= stock_due_) take_stock(heard_until, now);
  for (Machine& machine : machines_) machine.record(sink_);
  packets_.send();
  connections_.send();
  if (const Instant done = os::now(); sink_ != nullptr && wanted < done - patience_)
    record::write_stall(*sink_, {wanted, done});
}

void Cabinet::take_stock(Instant heard_until, Instant now) {
  stock_due_ = now + kStockEvery;
  for (const auto& device : devices_) device->watch(heard_until);
  std::uint64_t exchanges = 0;
  for (Machine& machine : machines_) {
    machine.tally(now);
    exchanges += machine.exchanges();
  }
  const std::uint64_t dropped = packets_.dropped();
  gauges_.exchanges += exchanges - std::exchange(exchanges_, exchanges);
  gauges_.dropped += dropped - std::exchange(dropped_, dropped);
}

void Cabinet::finish() {
  stock_due_ = os::now();
  step(false);
}

}  // namespace vplc::devices
