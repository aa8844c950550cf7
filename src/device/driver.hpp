// The one interface to a stock device, for hosts and fields. No call waits, so one Loop serves
// hundreds. A driver belongs to that loop's thread.
#pragma once

#include <string>

#include "device/orders.hpp"
#include "device/waits.hpp"

namespace vplc::device {

/// It is called from Driver::step, and may give that driver orders.
class Listener {
 public:
  virtual ~Listener() = default;

  virtual void on_reading(const Reading& reading) = 0;
  /// The device could not be reached, did not answer, or refused. If it `was_connected`, its
  /// outputs may have dropped.
  virtual void on_failure(bool was_connected) = 0;
  /// For the log, and often the same again. It ends a sentence that begins "The device is".
  virtual void on_state(const std::string& state) = 0;
  /// For the log and the history. It ends a sentence that begins "The device reports".
  virtual void on_event(const std::string& /*event*/) {}
};

/// Its end sends nothing that would change the device's outputs, since another host may have them.
class Driver {
 public:
  virtual ~Driver() = default;

  /// No request leaves the machine after this time, even if the process is frozen. A later call may
  /// put it off, also once it has passed. Until the first call there is no lease.
  virtual void lease(Instant until) = 0;
  /// For a driver whose device drops a packet that a successor's has overtaken. In its next step it
  /// may send the newest orders' first packet until this time, though its lease has ended.
  virtual void give_last_chance(Instant /*until*/) {}
  /// They hold until the next. New values go out as soon as they can, and are then repeated.
  virtual void order(const Orders& orders) = 0;
  /// It will get a step just before each scan. True if its inputs then wait for that, or for any
  /// other step, and no longer wake the thread.
  virtual bool pace() { return false; }
  /// A scan has confirmed the values. They go out again, and new inputs are wanted.
  virtual void hurry() = 0;
  /// The device has taken a connection that another host began at that time.
  virtual void vouch(Instant /*begun*/, Instant /*now*/) {}
  /// Has it make the device safe, if it writes, and then let go of it. That can take as long as
  /// Orders::own_watchdog.
  virtual void leave() = 0;

  /// Adds its descriptors, and the time at which it is due.
  virtual void await(Waits& waits) const = 0;
  /// Does what is due or ready. It may be called at any time.
  virtual void step(Waits& waits, Instant now) = 0;

  [[nodiscard]] virtual bool has_left() const = 0;
  /// The device may still have outputs of this driver's, and no timeout is known to end them.
  [[nodiscard]] virtual bool owes_safe_values(Instant /*now*/) const { return false; }
  /// Since when the device has owed it a word, or kNever.
  [[nodiscard]] virtual Instant silent_since() const = 0;
  /// About how long its last answers took.
  [[nodiscard]] virtual Duration usual_silence() const { return {}; }
  /// For a device that sends its inputs unasked: since when an open connection has had none.
  [[nodiscard]] virtual Instant unheard_since() const { return kNever; }
  /// How many answers were malformed, late or another's.
  [[nodiscard]] virtual std::uint64_t dropped() const = 0;
  /// Each scan replicates this, as of the last reading.
  [[nodiscard]] virtual Memory memory() const { return {}; }
};

}  // namespace vplc::device
