#pragma once

#include <deque>
#include <map>

#include "record/events.hpp"

namespace vplc::verify {

/// What one simulated device has lately sent. Its inputs carry no number, so they are found by
/// value.
class SentInputs {
 public:
  void add(const record::DeviceSent& event);
  /// When it last sent `inputs` before `time`, or the oldest of their parts. kNever if it did not.
  /// They may lack an end, and their `latched` bits are not compared. Much older ones are
  /// forgotten.
  Instant take(ByteView inputs, std::span<const std::uint16_t> latched, Instant time);

 private:
  struct Sample {
    Instant time;
    Bytes inputs;
  };

  /// By offset, oldest first. Each block of a Modbus device is read apart.
  std::map<std::uint32_t, std::deque<Sample>> parts_;
  Bytes wanted_;
};

}  // namespace vplc::verify
