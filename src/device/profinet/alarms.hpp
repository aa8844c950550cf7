// A station's alarms, and its diagnoses in words.
#pragma once

#include <optional>
#include <string>

#include "device/profinet/octets.hpp"

namespace vplc::profinet {

/// The two ends of a connection's alarms.
struct AlarmPath {
  std::uint64_t station = 0;
  std::uint64_t controller = 0;
  U16 station_end = 0;
  U16 controller_end = 0;
};

struct Alarm {
  enum class Kind : U8 {
    /// The station has had the answer with that `number`.
    receipt,
    /// It has ended the connection.
    end,
    /// A module has come or gone, so only a new connection can tell how they stand.
    modules,
    diagnosis,
    other,
  };

  Kind kind = Kind::other;
  bool is_urgent = false;
  std::string text;
  /// The frame that answers it, and its number. That frame is the alarm's only receipt, so the
  /// station repeats the alarm until some primary's answer has come. An alarm says which answer the
  /// station has last had, so a successor needs to know nothing of earlier ones.
  Bytes answer;
  U16 number = 0;
};

/// Nothing for any other frame.
std::optional<Alarm> read_alarm(const Envelope& frame, const AlarmPath& path);
/// It ends the connection, so the station takes its fault action at once.
Bytes abort_frame(const AlarmPath& path);

/// For the answer to `diagnoses_request`. Empty if there is none.
std::string describe_diagnoses(ByteView blocks);

}  // namespace vplc::profinet
