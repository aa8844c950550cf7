// The frames that carry inputs and outputs.
#pragma once

#include <optional>

#include "base/profinet_station.hpp"
#include "device/profinet/octets.hpp"

namespace vplc::profinet {

/// The cycle counter counts these.
inline constexpr Duration kTick = std::chrono::nanoseconds(31'250);
/// Any other step of the counter is one back, and its frame is dropped.
inline constexpr U16 kLongestStep = 0xF000;

/// Where a submodule's bytes are in the frames of one direction.
struct Place {
  const ProfinetSubmodule* submodule = nullptr;
  U16 offset = 0;
  U16 size = 0;
};

struct Layout {
  /// It points into the station.
  Layout(const ProfinetStation& station, bool of_inputs);

  /// Each is followed by its provider's status.
  std::vector<Place> data;
  /// The consumer's status for what goes the other way.
  std::vector<Place> receipts;
  U16 size = 0;
};

struct Inputs {
  ByteView content;
  U16 counter = 0;
  /// Otherwise the station disowns all of it.
  bool is_valid = false;
  bool has_problem = false;
  /// The first whose inputs are bad, and the first that does not take its outputs.
  const ProfinetSubmodule* bad_provider = nullptr;
  const ProfinetSubmodule* bad_consumer = nullptr;
};

/// `content` follows the frame's id.
std::optional<Inputs> read_inputs(ByteView content, const Layout& layout);
void copy_inputs(const Inputs& inputs, const Layout& layout, Bytes& to);

/// A frame with no outputs yet.
Bytes blank_outputs(std::uint64_t to, std::uint64_t from, U16 id, const Layout& layout);
/// With no `outputs` they are zero and bad, and the controller says that it has stopped.
void write_outputs(Bytes& frame, const Layout& layout, U16 counter, const Bytes* outputs);

}  // namespace vplc::profinet
