#include "field/device_place.hpp"

#include <list>
#include <set>

#include "base/device_load.hpp"
#include "field/crew.hpp"

namespace vplc::field {
namespace {

/// Below the workers, and above the hosts' lanes.
constexpr int kDevicePriority = 60;

}  // namespace

struct DevicePlace::Thread {
  device::Loop loop;
  std::multiset<Address> addresses;
  double load = 0;
  std::jthread running;
};

DevicePlace::DevicePlace(const DeviceMap& device, Duration period, os::Shortfalls& shortfalls)
    : address_{device.address.ip, device.address.port},
      load_(cpu_of_device(device, period)),
      thread_(choose()) {
  if (thread_.addresses.empty()) {
    thread_.running =
        start_thread({"device", {}, kDevicePriority}, shortfalls,
                     [&its = thread_.loop](const std::stop_token& stop) { its.run(stop); });
  }
  thread_.addresses.insert(address_);
  thread_.load += load_;
}

DevicePlace::~DevicePlace() {
  thread_.addresses.extract(address_);
  thread_.load -= load_;
  if (thread_.addresses.empty()) thread_.running = {};
}

device::Loop& DevicePlace::loop() const {
  return thread_.loop;
}

DevicePlace::Thread& DevicePlace::choose() const {
  static std::list<Thread> threads;
  auto chosen = std::ranges::find_if(
      threads, [this](const Thread& each) { return each.addresses.contains(address_); });
  if (chosen != threads.end()) return *chosen;
  chosen = std::ranges::find_if(
      threads, [this](const Thread& each) { return thread_has_room(each.load, load_); });
  return chosen != threads.end() ? *chosen : threads.emplace_back();
}

}  // namespace vplc::field
