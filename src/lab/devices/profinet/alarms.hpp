#pragma once

#include <deque>

#include "base/time.hpp"
#include "lab/devices/profinet/wire.hpp"

namespace vplc::devices::profinet {

/// What a controller asks of the alarms of a connection.
struct AlarmTerms {
  Big16 type;
  Big16 ether_type;
  Big32 properties;
  /// In tenths of a second.
  Big16 timeout;
  Big16 retries;
  Big16 reference;
  Big16 most_bytes;
  Big16 high_tag;
  Big16 low_tag;
};

/// Why a station ends a connection, by the standard's numbers.
enum class Ending : std::uint8_t {
  data_hold_expired = 5,
  start_timed_out = 6,
  alarm_unanswered = 8,
  ready_refused = 12,
  connected_again = 14,
};

/// The alarms of one connection. Each is repeated until its frame is acknowledged, and the next
/// waits until the controller has acknowledged the alarm itself.
class Alarms {
 public:
  static constexpr std::uint16_t kHigh = 0xFC01;
  static constexpr std::uint16_t kLow = 0xFE01;
  enum Kind : std::uint8_t {
    kDiagnosis = 1,
    kPulled = 3,
    kPlugged = 4,
    kReturned = 11,
    kDiagnosisGone = 12
  };

  Alarms(const AlarmTerms& terms, std::uint16_t own_reference, Mac controller, const Plug& plug)
      : terms_(terms), own_reference_(own_reference), controller_(controller), plug_(plug) {}

  /// Gives its number. `diagnosis` says what has come or gone, for those two kinds.
  std::uint16_t raise(Kind kind, const ProfinetSubmodule& source, const Bytes& diagnosis = {});
  /// `frame` follows the id. False if the controller ends the connection.
  bool hear(std::uint16_t id, ByteView frame);
  /// Sends what is due. False once an alarm has been repeated as often as it may be.
  bool poll(Instant now);
  void announce(Ending ending);

 private:
  /// The number of the next frame of one direction, and of the one before it.
  struct Count {
    std::uint16_t next = 0xFFFF;
    std::uint16_t last = 0xFFFE;

    void advance() { last = std::exchange(next, (next + 1) & 0x7FFF); }
  };

  void send(std::uint8_t type, std::uint16_t number, const Bytes& content);

  AlarmTerms terms_;
  std::uint16_t own_reference_;
  Mac controller_;
  Plug plug_;
  Count sent_;
  Count received_;
  std::uint16_t raised_ = 0;
  /// The first is under way.
  std::deque<Bytes> waiting_;
  int attempts_ = 0;
  bool has_arrived_ = false;
  Instant due_;
};

}  // namespace vplc::devices::profinet
