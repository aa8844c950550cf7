#pragma once

#include <deque>

#include "device/driver.hpp"
#include "replica/devices/port.hpp"

namespace vplc::replica {

/// The far side of a DevicePort: it carries out the orders with drivers, and makes the reports. A
/// host runs it on another thread than the lane, and the simulator with drivers of its own.
class Steward {
 public:
  class Outside {
   public:
    virtual ~Outside() = default;

    /// Null if it cannot have one just now.
    virtual std::unique_ptr<device::Driver> make_driver(const IoMap& io, std::size_t device,
                                                        device::Listener& listener,
                                                        const device::Memory& inherited) = 0;
    virtual void publish(std::size_t device, const DeviceReport& report) = 0;
    /// As device::Listener::on_state.
    virtual void tell(const IoMap& io, std::size_t device, const std::string& state) = 0;
    /// As device::Listener::on_event.
    virtual void tell_event(const IoMap& /*io*/, std::size_t /*device*/,
                            const std::string& /*event*/) {}
    /// Whether the machine has been suspended since the last call, which its clock leaves out.
    virtual bool has_slept() { return false; }
  };

  explicit Steward(Outside& outside) : outside_(outside) {}

  void take(const PortOrders& orders, Instant now);
  void step(device::Waits& waits, Instant now);
  void await(device::Waits& waits) const;
  /// Gives the device a new driver, once the old one's last request must have arrived. That is a
  /// failure if it `was_dark`, since it may have rebooted.
  void reconnect(std::size_t device, bool was_dark, Instant now);
  /// Whether the device's inputs are read only at its steps.
  [[nodiscard]] bool paces(std::size_t device) const {
    return device < charges_.size() && charges_[device].is_paced;
  }
  /// As device::Driver::usual_silence.
  [[nodiscard]] Duration usual_silence(std::size_t device) const {
    const bool has_driver = device < charges_.size() && charges_[device].driver;
    return has_driver ? charges_[device].driver->usual_silence() : Duration();
  }
  /// All but the test.
  void describe(PathReport& report) const;

 private:
  struct Charge final : device::Listener {
    Charge(Steward& its_steward, std::size_t its_number)
        : steward(its_steward), number(its_number) {}

    void on_reading(const device::Reading& reading) override;
    void on_failure(bool was_connected) override;
    void on_state(const std::string& state) override;
    void on_event(const std::string& event) override;
    [[nodiscard]] bool follows_a_pause(const device::Reading& reading) const;
    void write_nothing(bool sets_up = false) const;
    void publish();

    Steward& steward;
    std::size_t number;
    std::unique_ptr<device::Driver> driver;
    DeviceReport report;
    /// It has failed, and gets nothing until a secure scan knows that, and so orders `safe`.
    bool is_held = false;
    /// Its driver only ends its connection.
    bool is_leaving = false;
    /// As device::Driver::pace.
    bool is_paced = false;
    /// It has no driver until then.
    Instant reconnects_at = kNever;
    /// A bit for each latched input, as last read.
    std::uint8_t levels = 0;
  };

  void void_leases_of_a_sleep(Instant now);
  void pass_on_orders(Instant now);
  /// Paced drivers are read between two of these and one before each scan.
  [[nodiscard]] Duration time_to_read() const;
  /// The device drops any other host's packet once it has had one of this host's: see spec/fence.
  [[nodiscard]] bool is_fenced(const Charge& charge) const;
  /// As PortOrders::may_be_late. Instant::min() for any other device.
  [[nodiscard]] Instant last_chance(const Charge& charge) const;
  void renew(Charge& charge, Instant now);
  void instruct(Charge& charge) const;
  void let_go(Charge& charge) const;
  void dismiss(Charge& charge);
  /// Without a lease, a connection only takes up one of the device's few.
  [[nodiscard]] Instant idle_at(const Charge& charge) const;

  Outside& outside_;
  PortOrders orders_;
  /// When the present step began.
  Instant now_;
  /// The cycle whose orders all drivers have, and the same for those that are fenced.
  std::uint64_t passed_on_ = 0;
  std::uint64_t passed_to_fenced_ = 0;
  /// A lease that ends by then may be from before a sleep.
  Instant void_until_ = Instant::min();
  std::deque<Charge> charges_;
  /// By drivers that have gone.
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::replica
