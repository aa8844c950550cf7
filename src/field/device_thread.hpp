#pragma once

#include <stop_token>

#include "field/rig.hpp"
#include "gateway/modbus/client.hpp"

namespace vplc::field {

/// Keeps one Modbus device in step with its coupler. Only this thread ever waits for the device.
class DeviceThread {
 public:
  /// `sink` may be null. It makes a draft.
  DeviceThread(Rigs& rigs, record::Sink* sink, std::size_t rig, const ModbusDevice& device);

  /// Until this is called it only reads. These two are safe in any thread.
  void let_write() { may_write_ = true; }
  [[nodiscard]] bool may_write() const { return may_write_; }
  /// A revision that the field lacks may have given the device to another field. While that is so,
  /// a device that is safe, and for which no host has sent outputs of late, is *left*: it is only
  /// read until a host does, and sent nothing while no host is heard. Safe in any thread.
  void set_may_be_behind(bool may_be) { may_be_behind_ = may_be; }

  /// Ends by writing the safe values, unless it has left the device.
  void run(const std::stop_token& stop);
  /// Whether `run` has. Safe in any thread.
  [[nodiscard]] bool has_ended() const { return ended_; }

 private:
  /// Until it is asked to stop, or is to send nothing. Throws modbus::Failure.
  void serve(const std::stop_token& stop);
  /// Tries until every block has its safe values. False if it was asked to stop before that.
  bool make_safe(const std::stop_token& stop);
  void pause(Duration length, const std::stop_token& stop) const;
  /// Returns once its name has an address, or it is to stop.
  void await_address(const std::stop_token& stop);
  /// Returns once it may send requests, or it is to stop.
  void await_hosts(const std::stop_token& stop);
  [[nodiscard]] bool is_recent(Instant time) const;
  std::unique_ptr<modbus::Client> connect();
  /// Reads the inputs. If it `writes`, the outputs and the watchdog come first. Returns when to do
  /// so again.
  Instant exchange(modbus::Client& client, bool writes, const std::stop_token& stop);
  Duty tend(const std::optional<Reading>& reading);
  /// Says nothing that it has just said.
  void report(const std::string& state);

  std::size_t rig_;
  ModbusDevice device_;
  const plant::Controller& controller_;
  const CouplerMap& coupler_;
  const os::Wakeup& bell_;
  Draft draft_;
  /// Exchanges in a row that were quick enough, since the device became absent.
  int quick_exchanges_ = 0;
  std::string reported_;
  /// The latest that a Duty has shown.
  Instant heard_at_;
  Instant named_at_;
  bool is_left_ = false;
  std::atomic<bool> may_be_behind_ = false;
  std::atomic<bool> may_write_ = false;
  std::atomic<bool> ended_ = false;
};

}  // namespace vplc::field
