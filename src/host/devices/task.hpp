#pragma once

#include <map>

#include "device/loop.hpp"
#include "host/devices/knocks.hpp"
#include "host/devices/lookout.hpp"
#include "host/devices/sounding.hpp"
#include "host/devices/test_means.hpp"
#include "host/devices/troubles.hpp"
#include "host/devices/ways.hpp"
#include "os/newest.hpp"
#include "os/sleep.hpp"
#include "replica/devices/steward.hpp"

namespace vplc::host {

/// Runs one controller's replica::Steward with real drivers, and tests the paths to its devices.
class DeviceTask final : public device::Loop::Task, replica::Steward::Outside {
 public:
  DeviceTask(std::string controller, bool loopback)
      : controller_(std::move(controller)), loopback_(loopback) {}

  bool take_turn() override { return is_rung && is_rung.exchange(false); }
  [[nodiscard]] Count count() const override {
    const std::size_t devices = orders.value().devices.size();
    return {devices, devices - std::min(devices, count_bits(pingable_))};
  }
  void await(device::Waits& waits) const override;
  bool step(device::Drivers& drivers, device::Waits& waits, Instant now) override;

  // These are all that the lane touches.
  os::Newest<replica::PortOrders> orders;
  std::array<os::Newest<replica::DeviceReport>, kMaxDirectDevices> reports;
  os::Newest<replica::PathReport> paths;
  std::atomic<bool> is_rung = false;
  std::atomic<bool> is_closed = false;

 private:
  /// The units behind a gateway share its tests, since it takes only a few connections.
  struct Server {
    Ways ways;
    Lookout lookout;
    CouplerSet devices = 0;
  };

  std::unique_ptr<device::Driver> make_driver(const IoMap& io, std::size_t device,
                                              device::Listener& listener,
                                              const device::Memory& inherited) override;
  void publish(std::size_t device, const replica::DeviceReport& report) override;
  void tell(const IoMap& io, std::size_t device, const std::string& state) override;
  void tell_event(const IoMap& io, std::size_t device, const std::string& event) override;
  bool has_slept() override { return sleep_.has_happened(); }

  void post(std::size_t device, const replica::DeviceReport& report);
  /// An answer that waits for this thread is no silence. Tests would only put it further behind.
  /// Nor is a request that waits in this machine.
  void judge_silences(Instant looked_at);
  /// A deploy may have renamed the devices of the alarms.
  void follow_names();
  void follow_addresses(bool has_news, Instant now);
  Ways& ways_to(std::size_t device);
  /// Whether this host has what it takes to drive the device.
  bool prepare(std::size_t device, Instant now);
  /// Empty unless this host does not hear that adapter's group, or the primary answers knocks at
  /// its moving address, but none of this host's.
  [[nodiscard]] std::string why_no_inputs(std::size_t device) const;
  void join_groups(Instant now);
  void look_out(device::Waits& waits, Instant now);
  void sound(Instant now);
  /// Begins a new test, or follows the last.
  void test(device::Waits& waits, Instant now);
  void begin_test(Instant now);
  /// Which of the `untested_` a ping will do for.
  void choose_means(Instant now);
  /// Begins it for that device.
  void widen_test(std::size_t device, Instant now);
  void note_failed_way(std::size_t device, Instant now);
  /// Lets a connection decide for those of these adapters that have not answered their pings.
  void connect_instead(const CouplerSet& adapters, device::Waits& waits, Instant now);
  void follow_test(device::Waits& waits, Instant now);
  void reconnect(Server& server, bool has_moved, Instant now);

  std::string controller_;
  bool loopback_;
  os::Sleep sleep_;
  Instant stepped_at_;
  device::Drivers* drivers_ = nullptr;
  replica::Steward steward_{*this};
  std::shared_ptr<const IoMap> io_;
  replica::PathReport report_;
  /// While the drivers step: those whose reports the lane gets together afterwards.
  std::optional<CouplerSet> drafted_;
  std::map<std::string, Server> servers_;
  /// Without these two, a step need not visit the servers.
  bool has_names_ = false;
  bool is_testing_ = false;
  /// These four are by device.
  std::array<plant::NameCheck, kMaxDirectDevices> name_checks_;
  std::array<Ways*, kMaxDirectDevices> ways_{};
  std::map<std::size_t, std::string> told_;
  std::map<std::size_t, std::shared_ptr<enip::Ear>> ears_;
  std::uint32_t groups_learnt_ = 0;
  Knocks knocks_;
  Sounding sounding_;
  DeviceTroubles troubles_;
  DeviceTroubles failed_ways_;
  /// The devices whose test goes on, when it began, and when it has had its least time.
  CouplerSet tested_ = 0;
  Instant tested_at_;
  Instant test_judged_at_ = kNever;
  Duration least_test_{};
  /// Those whose test has yet to begin.
  CouplerSet untested_ = 0;
  /// How many connections to Modbus devices it has begun, and when it may begin the next.
  std::size_t connections_ = 0;
  Instant connect_at_;
  /// When a test that waits for the last one's handshakes begins anyway.
  Instant next_test_at_ = kNever;
  /// Those that get only a ping in this test, and those of them that have never had one.
  CouplerSet pinged_ = 0;
  CouplerSet unknown_ = 0;
  /// The adapters that are not known to need a connection in each test.
  CouplerSet pingable_ = 0;
  /// The adapters whose answer to such a ping is awaited, until when, and those that gave none.
  CouplerSet awaited_ = 0;
  Instant awaited_until_;
  CouplerSet unanswered_ = 0;
  TestMeans means_;
  Instant silence_judged_at_ = kNever;
};

}  // namespace vplc::host
