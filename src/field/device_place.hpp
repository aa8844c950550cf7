#pragma once

#include <thread>

#include "device/loop.hpp"
#include "os/shortfalls.hpp"

namespace vplc::field {

/// A device's place on one of the process's device threads. Another starts when none has room.
/// Units at one address share a thread, and so a connection, whichever banks they are in.
class DevicePlace {
 public:
  DevicePlace(const DeviceMap& device, Duration period, os::Shortfalls& shortfalls);
  ~DevicePlace();
  DevicePlace(const DevicePlace&) = delete;
  DevicePlace& operator=(const DevicePlace&) = delete;

  /// It lasts as long as the process, but runs only while it has a device.
  [[nodiscard]] device::Loop& loop() const;

 private:
  struct Thread;

  [[nodiscard]] Thread& choose() const;

  Address address_;
  double load_;
  Thread& thread_;
};

}  // namespace vplc::field
