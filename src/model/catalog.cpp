#include "model/catalog.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "base/error.hpp"
#include "base/random.hpp"
#include "model/machines.hpp"
#include "model/servo.hpp"

namespace vplc::model {
namespace {

static_assert(std::endian::native == std::endian::little, "signals are copied as they lie");

constexpr std::string_view kLoopback = "loopback";
constexpr std::string_view kServo = "servo";

template <typename Value>
Value load(ByteView bytes, std::size_t offset) {
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <typename Value>
void store(ByteSpan bytes, std::size_t offset, const Value& value) {
  std::memcpy(bytes.data() + offset, &value, sizeof value);
}

std::uint32_t echoed_bytes(const CouplerMap& coupler) {
  return std::min(coupler.inputs.size, coupler.outputs.size);
}

/// Wires outputs back to inputs. With no wires, every input is zero.
class Wires final : public Model {
 public:
  Wires() = default;
  explicit Wires(const IoMap& io) {
    std::uint32_t held_at = 0;
    for (const CouplerMap& coupler : io.couplers) {
      wires_.push_back({{coupler.outputs.offset, echoed_bytes(coupler)}, held_at});
      held_at += echoed_bytes(coupler);
    }
  }

  [[nodiscard]] State initial_state() const override { return {}; }

  void advance(State& state, Duration time, ByteView outputs) const noexcept override {
    if (time < state.time) return;
    state.time = time;
    for (const Wire& wire : wires_) {
      std::ranges::copy(outputs.subspan(wire.outputs.offset, wire.outputs.size),
                        state.detail.begin() + wire.held_at);
    }
  }

  void sense(const State& state, std::uint32_t coupler, ByteSpan inputs) const noexcept override {
    std::ranges::fill(inputs, 0);
    if (wires_.empty()) return;
    const Wire& wire = wires_[coupler];
    std::copy_n(state.detail.begin() + wire.held_at, wire.outputs.size, inputs.begin());
  }

 private:
  struct Wire {
    Region outputs;
    std::uint32_t held_at;
  };
  std::vector<Wire> wires_;
};

/// A machine on the first coupler, and a zone on each of the others.
class Station final : public Model {
 public:
  Station(const Physics& physics, std::uint64_t seed, const IoMap& io, Duration period)
      : physics_(physics),
        seed_(Random(seed).next()),
        periods_per_ns_(1.0 / static_cast<double>(period.count())) {
    for (const CouplerMap& coupler : io.couplers) outputs_at_.push_back(coupler.outputs.offset);
  }

  [[nodiscard]] State initial_state() const override {
    State state;
    store(state.detail, kMachineAt, physics_.at_rest);
    return state;
  }

  void advance(State& state, Duration time, ByteView outputs) const noexcept override {
    if (time <= state.time) return;
    const auto head = load<HeadOutputs>(outputs, outputs_at_[0]);
    const bool running = (head.commands & kCommandRun) != 0;
    const Step step{.from = in_periods(state.time),
                    .to = in_periods(time),
                    .running = running,
                    .discharge = running && (head.commands & kCommandDischarge) != 0,
                    .drive = running ? head.drive : 0.0};
    auto machine = load<Machine>(state.detail, kMachineAt);
    physics_.step(machine, step, state.tally);
    store(state.detail, kMachineAt, machine);
    const auto ticks = static_cast<std::int64_t>(step.to) - static_cast<std::int64_t>(step.from);
    if (ticks > 0) settle_zones(state, ticks, outputs);
    state.time = time;
  }

  void sense(const State& state, std::uint32_t coupler, ByteSpan inputs) const noexcept override {
    // Most channels of a coupler are switches that stay as they are.
    std::memset(inputs.data(), static_cast<std::uint8_t>(seed_ + coupler), inputs.size());
    if (coupler == 0) {
      const auto machine = load<Machine>(state.detail, kMachineAt);
      store(inputs, 0,
            HeadInputs{.counter = static_cast<std::uint32_t>(state.tally.produced) - machine.missed,
                       .measurement = static_cast<std::uint16_t>(machine.measurement),
                       .ready = machine.ready});
      return;
    }
    const auto tick = static_cast<std::uint64_t>(in_periods(state.time));
    const std::uint64_t noise = Random(seed_ + tick * kMostStationCouplers + coupler).next();
    const auto value = load<std::uint16_t>(state.detail, zone_at(coupler));
    store(inputs, 0,
          ZoneInputs{.measurement = static_cast<std::uint16_t>(value + noise % kNoise),
                     .switches = static_cast<std::uint16_t>((tick + coupler) / kPeriodsPerSwitch)});
  }

 private:
  static constexpr std::size_t kMachineAt = 0;
  static constexpr std::int32_t kPeriodsToSettle = 16;
  static constexpr std::uint64_t kNoise = 16;
  static constexpr std::uint64_t kPeriodsPerSwitch = 4;

  static constexpr std::size_t zone_at(std::size_t coupler) {
    return sizeof(Machine) + coupler * sizeof(std::uint16_t);
  }
  static_assert(sizeof(Machine) + kMostStationCouplers * sizeof(std::uint16_t) <=
                sizeof(State::detail));

  /// The offset keeps machines from all meeting their neighbours' pauses together.
  [[nodiscard]] double in_periods(Duration time) const {
    return static_cast<double>(time.count()) * periods_per_ns_ + static_cast<double>(seed_ % 1024);
  }

  void settle_zones(State& state, std::int64_t ticks, ByteView outputs) const {
    const auto share = static_cast<std::int32_t>(std::min<std::int64_t>(ticks, kPeriodsToSettle));
    for (std::size_t coupler = 1; coupler < outputs_at_.size(); ++coupler) {
      const std::int32_t before = load<std::uint16_t>(state.detail, zone_at(coupler));
      const std::int32_t drive = load<std::uint16_t>(outputs, outputs_at_[coupler]);
      const std::int32_t after = before + (drive - before) * share / kPeriodsToSettle;
      if (after > kZoneLimit && before <= kZoneLimit) ++state.tally.damage;
      store(state.detail, zone_at(coupler), static_cast<std::uint16_t>(after));
    }
  }

  const Physics& physics_;
  std::uint64_t seed_;
  double periods_per_ns_;
  std::vector<std::uint32_t> outputs_at_;
};

const Physics* find_physics(std::string_view kind) {
  if (kind == "axis") return &kAxis;
  if (kind == "filler") return &kFiller;
  if (kind == "conveyor") return &kConveyor;
  if (kind == "tank") return &kTank;
  return nullptr;
}

}  // namespace

bool counts_units(std::string_view kind) {
  return find_physics(kind) != nullptr;
}

void check_wiring(std::string_view kind, const IoMap& io) {
  if (kind.empty()) return;
  if (kind == kLoopback) {
    std::size_t bytes = 0;
    for (const CouplerMap& coupler : io.couplers) bytes += echoed_bytes(coupler);
    if (bytes <= sizeof(State::detail)) return;
    throw InputError(fmt::format("the loopback model echoes at most {} bytes, not {}",
                                 sizeof(State::detail), bytes));
  }
  if (find_physics(kind) == nullptr && kind != kServo) {
    throw InputError(fmt::format(
        "there is no model '{}': choose axis, conveyor, filler, servo, tank or loopback", kind));
  }
  const auto too_small = [](const CouplerMap& coupler) {
    return echoed_bytes(coupler) < kMachineCouplerBytes;
  };
  if (io.couplers.empty() || std::ranges::any_of(io.couplers, too_small)) {
    throw InputError(fmt::format("the {} model needs couplers of at least {} bytes each way", kind,
                                 kMachineCouplerBytes));
  }
  const std::uint32_t most = kind == kServo ? kMostServos : kMostStationCouplers;
  if (io.couplers.size() > most)
    throw InputError(fmt::format("the {} model has at most {} couplers", kind, most));
}

std::unique_ptr<Model> make_model(std::string_view kind, std::uint64_t seed, const IoMap& io,
                                  Duration period) {
  check_wiring(kind, io);
  if (kind.empty()) return std::make_unique<Wires>();
  if (kind == kLoopback) return std::make_unique<Wires>(io);
  if (kind == kServo) return make_servos(io, period);
  return std::make_unique<Station>(*find_physics(kind), seed, io, period);
}

}  // namespace vplc::model
