#include "device/drivers.hpp"

#include "device/enip/driver.hpp"
#include "device/modbus/driver.hpp"
#include "device/profinet/driver.hpp"

namespace vplc::device {

struct Drivers::Shared {
  Filters filters;
  modbus::Lines lines{filters};
  enip::Stations stations{filters};
  profinet::Ports ports{filters, stations.outbox};
};

Drivers::Drivers() : shared_(std::make_unique<Shared>()) {}
Drivers::~Drivers() = default;

std::unique_ptr<Driver> Drivers::make(const IoMap& io, std::size_t coupler, Address address,
                                      Listener& listener, const Memory& inherited) {
  DeviceMap device = *io.device_of(coupler);
  if (device.enip) {
    return std::make_unique<enip::Driver>(shared_->filters, shared_->stations, address,
                                          *device.enip, io.couplers[coupler], listener, inherited);
  }
  if (device.profinet) {
    return std::make_unique<profinet::Driver>(shared_->ports, device, io.couplers[coupler],
                                              listener, inherited);
  }
  device.address = address;
  return std::make_unique<modbus::Driver>(shared_->lines, std::move(device), io.couplers[coupler],
                                          listener);
}

std::shared_ptr<enip::Ear> Drivers::prepare(const IoMap& io, std::size_t coupler, Address address,
                                            std::uint32_t group, Instant now) {
  if (const std::optional<ProfinetStation>& profinet = io.device_of(coupler)->profinet)
    shared_->ports.towards(address.ip, profinet->controller_mac);
  const std::optional<EnipConnection>& enip = io.device_of(coupler)->enip;
  if (!enip) return nullptr;
  enip::Station& station = shared_->stations.towards(address.ip, enip->originator);
  return group != 0 ? station.ear_for(address.ip, group, io.couplers[coupler].watchdog, now)
                    : nullptr;
}

void Drivers::flush() {
  shared_->stations.outbox.flush();
}

enip::Stations& Drivers::stations() {
  return shared_->stations;
}

Filters& Drivers::filters() {
  return shared_->filters;
}

const NamedAddress& address_of(const IoMap& io, std::size_t coupler) {
  return io.device_of(coupler)->address;
}

std::vector<NamedAddress> addresses_of(const IoMap& io, std::size_t coupler) {
  return io.device_of(coupler)->addresses();
}

}  // namespace vplc::device
