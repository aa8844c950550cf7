// Simulated machinery behind one controller's couplers, in which a wrong output does visible harm.
#pragma once

#include <array>
#include <string_view>

#include "base/io_map.hpp"

namespace vplc::model {

struct Tally {
  /// Units that really left the machine, to compare with the program's retained `Produced`.
  std::uint64_t produced = 0;
  /// Overflows, dry runs, jams, bad fills and lost positions.
  std::uint64_t damage = 0;
};

/// Plain bytes that may be copied with memcpy.
struct State {
  Tally tally;
  Duration time{};
  alignas(8) std::array<std::uint8_t, 224> detail{};
};

/// The fixed rules of one machine. It keeps no state, so threads may share it.
class Model {
 public:
  virtual ~Model() = default;
  [[nodiscard]] virtual State initial_state() const = 0;

  /// Runs the machine on to `time`, with `outputs` (the whole %Q area) driving it since
  /// `state.time`. An earlier time does nothing. Never allocates.
  virtual void advance(State& state, Duration time, ByteView outputs) const noexcept = 0;

  /// What the sensors wired to one coupler show. `inputs` is that coupler's bytes alone.
  virtual void sense(const State& state, std::uint32_t coupler, ByteSpan inputs) const noexcept = 0;
};

}  // namespace vplc::model
