// Nothing acknowledges outputs, and a new connection lasts 10 s without any. So the first to arrive
// must show in another way: the adapter's status turns to "run", or the connection outlasts that
// time, or it ends much sooner when the packets stop. See journal/evidence-from-devices.md.
#pragma once

#include <optional>

#include "device/connection.hpp"
#include "device/waits.hpp"

namespace vplc::enip {

/// Whether outputs reach one adapter, over all of a driver's connections.
class Proof {
 public:
  Proof(device::Filters& filters, Address adapter) : filters_(filters), adapter_(adapter) {}

  /// For a new connection, which would last so long with no packet, and for `timeout` after one.
  void begin(Duration first_timeout, Duration timeout, Instant now);
  /// For another host's, whose adapter is in service.
  void inherit(bool is_proven, Duration first_timeout, Instant now);
  /// For another host's that cannot be carried on. The next follows a trip, and not a start.
  void note_earlier_service() { has_connected_ = true; }
  void note_silence(Instant since, Instant now);
  /// The adapter has ended a connection that was sent packets all the time.
  void note_starvation(Instant now) {
    standing_ = Standing::starved;
    timed_out_at_ = now;
  }
  /// The connection has ended.
  void end();

  /// The first packet waits for the status that the adapter has without any, and a trial has none.
  [[nodiscard]] bool holds_packets() const { return is_first_question_ || is_on_trial(); }
  /// The connection is being left to time out.
  [[nodiscard]] bool is_on_trial() const { return trial_ends_at_ != kNever; }
  /// It may be in service already, so a timeout would trip it, and it is not to be called absent.
  void note_service() {
    trial_timeout_ = {};
    may_serve_ = true;
  }
  /// A packet has left in run mode. It `drives` if it had the program's outputs.
  void note_packet(bool drives, Instant now);
  /// Inputs have come `after` that time, and the connection is known to have been `open_at` this.
  /// Returns whether that shows that it has had a packet.
  bool note_inputs(Instant after, Instant open_at);
  void await(device::Waits& waits) const;
  void step(device::Waits& waits, Instant now);

  [[nodiscard]] bool is_proven() const { return standing_ == Standing::proven; }
  [[nodiscard]] bool keeps_out() const { return standing_ >= Standing::denied; }
  /// As for device::Listener::on_state. Empty while the status may yet settle it in a moment.
  [[nodiscard]] std::string state(Instant now) const;

 private:
  enum class Standing : std::uint8_t {
    proven,
    /// Its status cannot tell. It serves, under an alarm.
    unproven,
    /// Its status has yet to say "run".
    denied,
    /// Its last connection fell silent just when one that has had no packet at all would.
    starved
  };

  /// No packet leaves until the first question has been answered.
  [[nodiscard]] device::Haste haste() const {
    return is_first_question_ ? device::Haste::pressing : device::Haste::patient;
  }
  void ask(device::Waits& waits, Instant now);
  void take(std::optional<bool> runs, Instant now);

  device::Filters& filters_;
  Address adapter_;
  Standing standing_ = Standing::proven;
  bool has_connected_ = false;
  /// This host has opened a connection itself.
  bool has_begun_ = false;
  /// Its status has turned to "run" before.
  bool tells_ = false;
  Instant timed_out_at_ = kNever;
  /// That was in a trial, and when it would be for one that has had a packet.
  bool has_passed_trial_ = false;

  // The rest is of the present connection.
  Duration time_to_prove_{};
  Instant proven_at_ = kNever;
  /// If it falls silent from then until it is proven, it may have had no packet.
  Instant starves_from_ = kNever;
  Instant first_packet_at_ = kNever;
  Instant last_packet_at_;
  /// 0 once it has had its trial, or if it is to have none.
  Duration trial_timeout_{};
  /// It passes if it falls silent between these two.
  Instant trial_passes_from_ = kNever;
  Instant trial_ends_at_ = kNever;
  bool may_serve_ = false;
  bool inquires_ = false;
  bool is_first_question_ = false;
  Instant ask_at_ = kNever;
  /// kNever unless a question is under way.
  Instant give_up_at_ = kNever;
  std::optional<device::Connection> connection_;
  bool has_asked_ = false;
  Bytes received_;
};

}  // namespace vplc::enip
