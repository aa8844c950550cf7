#pragma once

#include <variant>

#include "base/io_map.hpp"
#include "device/driver.hpp"
#include "device/modbus/debt.hpp"
#include "device/modbus/exchange.hpp"
#include "device/modbus/line.hpp"
#include "device/modbus/rivals.hpp"
#include "device/modbus/safe_attempt.hpp"

namespace vplc::modbus {

/// One unit, with one request in flight, so that it gets its outputs in order. After a failure it
/// gives no reading under an order of `safe` until every block has taken that.
class Driver final : public device::Driver {
 public:
  Driver(Lines& lines, DeviceMap device, const CouplerMap& coupler, device::Listener& listener);

  void lease(Instant until) override;
  void order(const device::Orders& orders) override;
  void hurry() override { exchange_at_ = Instant::min(); }
  void vouch(Instant begun, Instant now) override;
  void leave() override;
  void await(device::Waits& waits) const override;
  void step(device::Waits& waits, Instant now) override;

  [[nodiscard]] bool has_left() const override { return has_left_; }
  [[nodiscard]] bool owes_safe_values(Instant now) const override { return debt_.is_open(now); }
  [[nodiscard]] Instant silent_since() const override { return silent_since_; }
  [[nodiscard]] Duration usual_silence() const override { return usual_silence_; }
  [[nodiscard]] std::uint64_t dropped() const override { return dropped_; }

 private:
  /// From a failure until the device is safe.
  struct Recovery {
    bool is_due = false;
    std::string cause;
    /// This driver reset the connection, to keep back late outputs. That calls for no pause.
    bool was_only_late = false;
    std::size_t probe = 0;
    bool has_answered = false;
    bool was_silent = false;
    /// The next pause after a refusal.
    Duration quiet{};
  };

  [[nodiscard]] bool is_idle() const { return job_.index() == 0; }
  [[nodiscard]] bool writes() const { return orders_.writing != device::Writing::nothing; }
  [[nodiscard]] bool sets_up() const { return writes() || orders_.sets_up; }
  /// Until then it may read though its lease has ended, as Orders::reads_on allows.
  [[nodiscard]] Instant reads_until() const;
  /// No part of the present request may leave after this.
  [[nodiscard]] Instant lease_of_request() const;
  /// Only an old connection shows a reboot. So a device that is driven fails if it has no new one
  /// by then.
  [[nodiscard]] Instant connect_by() const;
  [[nodiscard]] Instant next_job_at() const;
  [[nodiscard]] Duration timeout() const;
  /// For Line::User::reconnect_after.
  [[nodiscard]] Duration time_to_reconnect() const;
  /// Whether an exchange must come between two requests of the setup. Each new connection gets the
  /// setup, and a long one would outlast the `watchdog` of a device that has had it before.
  [[nodiscard]] bool interrupts_setup(Instant now) const;
  void begin_job(Instant now);
  void begin_exchange(Instant now);
  /// Begins the job's next request, or ends the job.
  void go_on(Instant now);
  void ask(Request request, Instant until, Instant now);
  void take(const Outcome& outcome, Instant now);
  void fail(const Outcome& outcome, Instant now);
  void finish(const Setup& setup, Instant now);
  void finish(Exchange& exchange, Instant now);
  void finish(const SafeAttempt& attempt, Instant now);
  void finish(const Rivals::Look& look, Instant now);
  void disconnect();

  Lines& lines_;
  const DeviceMap device_;
  const Bytes safe_;
  /// The longest that it has had, which the device's own is longer than. Orders have the present.
  Duration watchdog_;
  device::Listener& listener_;
  device::Orders orders_;
  Instant lease_ = Instant::min();
  /// The same, but it stays until `reads_until` has passed.
  Instant last_lease_ = Instant::min();

  std::unique_ptr<Line::User> user_;
  bool is_set_up_ = false;
  /// The rest of the setup, while an exchange interrupts it.
  std::optional<Setup> rest_of_setup_;
  /// Not after a failure, which may have been a reboot, nor once the device has refused that.
  enum class Interruptions : std::uint8_t { allowed, begun, barred } interruptions_{};
  /// While there is one, `request_` is under way.
  std::variant<std::monostate, Setup, Exchange, SafeAttempt, Rivals::Look> job_;
  Request request_;
  Instant exchange_at_ = Instant::min();
  Instant paused_until_ = Instant::min();
  Recovery recovery_;
  std::uint16_t feeds_ = 0;
  /// Exchanges in a row that were quick enough, and when the last reading goes stale.
  int quick_exchanges_ = 0;
  Instant stale_at_ = Instant::min();
  bool is_in_service_ = false;
  Instant silent_since_ = kNever;
  Duration usual_silence_{};
  /// The silence that began then is no reboot.
  Instant excused_ = kNever;
  std::uint64_t dropped_ = 0;
  Debt debt_{watchdog_};
  Rivals rivals_;
  Instant look_ends_at_ = kNever;

  bool is_leaving_ = false;
  /// The job began after `leave`.
  bool is_last_job_ = false;
  /// That job makes no new connection after this.
  Instant give_up_at_ = kNever;
  bool has_left_ = false;
};

}  // namespace vplc::modbus
