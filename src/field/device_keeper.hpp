#pragma once

#include "field/device_place.hpp"
#include "field/rig.hpp"
#include "os/shortfalls.hpp"

namespace vplc::field {

/// Keeps one device in step with its coupler.
class DeviceKeeper {
 public:
  /// `sink` may be null. It makes a draft. Unless it `may_write`, it only reads.
  DeviceKeeper(Rigs& rigs, record::Sink* sink, std::size_t rig, std::size_t coupler, bool may_write,
               os::Shortfalls& shortfalls);
  /// Waits until it has ended.
  ~DeviceKeeper();
  DeviceKeeper(const DeviceKeeper&) = delete;
  DeviceKeeper& operator=(const DeviceKeeper&) = delete;

  void let_write();
  [[nodiscard]] bool may_write() const;
  /// 0 if it is not stated.
  void set_own_watchdog(Duration time);
  /// It ends by writing the safe values, and goes on trying while the device may be on.
  void request_stop();
  /// The same, for some seconds at most.
  void request_prompt_stop();
  [[nodiscard]] bool has_ended() const;
  /// These two wait until it has. The second names a device whose outputs may be on, or is empty.
  [[nodiscard]] bool leaves_it_safe() const;
  [[nodiscard]] std::string left_on() const;

 private:
  class Task;

  DevicePlace place_;
  std::shared_ptr<Task> task_;
};

}  // namespace vplc::field
