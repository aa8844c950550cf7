// A PROFINET station, as the plant description gives it.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc {

/// Parameters, which are written on each new connection.
struct ProfinetRecord {
  std::uint16_t index = 0;
  Bytes data;

  bool operator==(const ProfinetRecord&) const = default;
};

struct ProfinetSubmodule {
  /// The application process, which is 0 unless the module follows a profile.
  std::uint32_t api = 0;
  std::uint16_t slot = 0;
  std::uint16_t subslot = 1;
  std::uint32_t module_id = 0;
  std::uint32_t submodule_id = 0;
  /// In bytes, without the status bytes.
  std::uint16_t inputs = 0;
  std::uint16_t outputs = 0;
  std::vector<ProfinetRecord> records;
  /// The numbers among those bytes. A frame has their high bytes first, and a program their low.
  std::vector<Region> input_numbers;
  std::vector<Region> output_numbers;

  /// One with no data at all has a status among the inputs.
  [[nodiscard]] bool provides() const { return inputs > 0 || outputs == 0; }
  bool operator==(const ProfinetSubmodule&) const = default;
};

struct ProfinetStation {
  std::string name;
  std::uint16_t vendor_id = 0;
  std::uint16_t device_id = 0;
  std::uint16_t instance = 1;
  /// It is no port's, and moves with the primary. Its first byte is bits 40 to 47.
  std::uint64_t controller_mac = 0;
  /// The time between frames, each way: a power of two of milliseconds.
  Duration cycle{};
  std::uint16_t hold_factor = 3;
  /// By slot and subslot. One after another, they make up the coupler's inputs and its outputs.
  std::vector<ProfinetSubmodule> submodules;

  /// After this long without a frame, the station ends the connection and faults its outputs.
  [[nodiscard]] Duration timeout() const { return cycle * hold_factor; }
  /// The bytes of a frame's data, with the status bytes.
  [[nodiscard]] std::size_t frame_bytes(bool of_inputs) const {
    std::size_t bytes = 0;
    for (const ProfinetSubmodule& each : submodules) {
      bytes += (of_inputs ? each.inputs : each.outputs) + (each.provides() ? 1 : 0) +
               (each.outputs > 0 ? 1 : 0);
    }
    return bytes;
  }
  bool operator==(const ProfinetStation&) const = default;
};

/// The UDP port of a station's, and a controller's, remote procedure calls.
inline constexpr std::uint16_t kProfinetPort = 0x8894;
inline constexpr std::size_t kMaxProfinetFrameBytes = 1440;
inline constexpr std::size_t kMaxProfinetRecordBytes = 4000;
inline constexpr std::size_t kMaxProfinetNameBytes = 240;
inline constexpr Duration kLongestProfinetCycle = std::chrono::milliseconds(512);
inline constexpr Duration kLongestProfinetTimeout = std::chrono::milliseconds(1920);

}  // namespace vplc
