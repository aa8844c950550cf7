#include "model/servo.hpp"

#include <bit>
#include <cmath>
#include <cstring>

namespace vplc::model {
namespace {

/// The status word of each state.
enum class Stage : std::uint8_t {
  disabled = 0x40,
  ready = 0x21,
  switched_on = 0x23,
  enabled = 0x27,
  quick_stop = 0x07,
  fault = 0x08,
};

constexpr std::int8_t kHomingMode = 6;
constexpr std::int8_t kPositionMode = 8;
constexpr std::int8_t kVelocityMode = 9;
constexpr std::uint16_t kStartHoming = 0x10;
constexpr std::uint16_t kResetFault = 0x80;
constexpr std::uint16_t kProbeOnRisingEdge = 0x11;
constexpr std::uint16_t kTargetReached = 0x400;
constexpr std::uint16_t kHomingAttained = 0x1000;

/// In counts a period, each period: in a quick stop or a fault, and with no power.
constexpr double kBraking = 64;
constexpr double kFriction = 4;
/// The shares of its error by which a setpoint corrects the position and the velocity.
constexpr double kPositionGain = 0.5;
constexpr double kVelocityGain = 0.125;
/// After so many periods, a setpoint that has not changed is meant, and not just late.
constexpr double kLongestGap = 2.5;
constexpr double kCountRange = 4294967296.0;

/// Times are in periods.
struct Servo {
  double position = 0;
  float velocity = 0;
  float age = 0;  ///< Of `target`.
  std::int32_t target = 0;
  std::int32_t latched = 0;
  Stage stage = Stage::disabled;
  std::int8_t mode = 0;
  std::uint8_t last_command = 0;
  std::uint8_t probe_status = 0;
  bool is_homed = false;
};
static_assert(kMostServos * sizeof(Servo) <= sizeof(State::detail));
static_assert(sizeof(ServoOutputs) == 16 && sizeof(ServoInputs) == 16);

std::int32_t counts_of(double position) {
  return static_cast<std::int32_t>(std::llround(position));
}

Stage next_stage(const Servo& servo, std::uint16_t command) {
  const Stage stage = servo.stage;
  const bool stands = servo.velocity == 0;
  if (stage == Stage::fault)
    return (command & ~servo.last_command & kResetFault) != 0 ? Stage::disabled : stage;
  if ((command & 2U) == 0) return Stage::disabled;
  if (stage == Stage::quick_stop) return stands ? Stage::disabled : stage;
  if ((command & 4U) == 0) return stage == Stage::enabled ? Stage::quick_stop : Stage::disabled;
  if ((command & 1U) == 0) return Stage::ready;
  if (stage == Stage::disabled) return stage;
  return (command & 8U) == 0 ? Stage::switched_on : Stage::enabled;
}

void slow_down(Servo& servo, double rate, double length) {
  const double speed = std::abs(servo.velocity);
  const double time = std::min(length, speed / rate);
  servo.position += std::copysign(time * (speed - rate * time / 2), servo.velocity);
  servo.velocity =
      time < length ? 0.0F : static_cast<float>(std::copysign(speed - rate * time, servo.velocity));
}

/// False after a following error.
bool follow(Servo& servo, std::int32_t target, double length) {
  // However long the step, it has settled after so many corrections.
  constexpr int kMostCorrections = 200;
  for (int round = 0; length > 0 && round < kMostCorrections; ++round) {
    if (target != servo.target || servo.age >= kLongestGap) {
      const double error = std::remainder(target - servo.position, kCountRange);
      if (std::abs(error) > kFollowingWindow) return false;
      servo.position += kPositionGain * error;
      servo.velocity += static_cast<float>(kVelocityGain * error);
      servo.target = target;
      servo.age = 0;
    }
    const double time = std::min(length, kLongestGap - servo.age);
    servo.position += servo.velocity * time;
    servo.age = static_cast<float>(servo.age + time);
    length -= time;
  }
  return true;
}

class Servos final : public Model {
 public:
  Servos(const IoMap& io, Duration period) : period_(period) {
    for (const CouplerMap& coupler : io.couplers) outputs_.push_back(coupler.outputs);
  }

  [[nodiscard]] State initial_state() const override {
    State state;
    for (std::size_t index = 0; index < outputs_.size(); ++index) put(state, index, {});
    return state;
  }

  void advance(State& state, Duration time, ByteView outputs) const noexcept override {
    if (time <= state.time) return;
    const double length = std::chrono::duration<double>(time - state.time) / period_;
    for (std::size_t index = 0; index < outputs_.size(); ++index) {
      std::array<std::uint8_t, sizeof(ServoOutputs)> bytes{};
      std::copy_n(&outputs[outputs_[index].offset],
                  std::min<std::size_t>(bytes.size(), outputs_[index].size), bytes.begin());
      Servo servo = get(state, index);
      const std::uint64_t marks =
          step(servo, std::bit_cast<ServoOutputs>(bytes), length, state.tally);
      if (index == 0) state.tally.produced += marks;
      put(state, index, servo);
    }
    state.time = time;
  }

  void sense(const State& state, std::uint32_t coupler, ByteSpan inputs) const noexcept override {
    const Servo servo = get(state, coupler);
    ServoInputs shown{.status_word = static_cast<std::uint16_t>(servo.stage),
                      .mode_display = servo.mode,
                      .position = counts_of(servo.position),
                      .probe_status = servo.probe_status,
                      .probe_rising = servo.latched};
    if (servo.mode == kHomingMode && servo.velocity == 0) shown.status_word |= kTargetReached;
    if (servo.mode == kHomingMode && servo.is_homed) shown.status_word |= kHomingAttained;
    std::ranges::fill(inputs, 0);
    std::memcpy(inputs.data(), &shown, std::min(inputs.size(), sizeof shown));
  }

 private:
  static Servo get(const State& state, std::size_t index) {
    Servo servo;
    std::memcpy(&servo, &state.detail[index * sizeof servo], sizeof servo);
    return servo;
  }

  static void put(State& state, std::size_t index, const Servo& servo) {
    std::memcpy(&state.detail[index * sizeof servo], &servo, sizeof servo);
  }

  /// Gives the marks that it has passed.
  std::uint64_t step(Servo& servo, const ServoOutputs& given, double length, Tally& tally) const {
    servo.stage = next_stage(servo, given.control_word);
    servo.mode = given.mode;
    const bool is_enabled = servo.stage == Stage::enabled;
    // It homes where it stands.
    if (is_enabled && servo.mode == kHomingMode &&
        (given.control_word & ~servo.last_command & kStartHoming) != 0) {
      servo.position = 0;
      servo.is_homed = true;
    }
    servo.last_command = static_cast<std::uint8_t>(given.control_word);
    const double from = std::floor(servo.position / kCountsPerMark);
    if (is_enabled && servo.mode == kPositionMode) {
      if (!follow(servo, given.target, length)) {
        servo.stage = Stage::fault;
        ++tally.damage;
      }
    } else if (is_enabled && servo.mode == kVelocityMode) {
      servo.velocity = static_cast<float>(given.target * period_.count());
      servo.position += servo.velocity * length;
    } else {
      const bool brakes =
          is_enabled || servo.stage == Stage::quick_stop || servo.stage == Stage::fault;
      slow_down(servo, brakes ? kBraking : kFriction, length);
    }
    // The first setpoint is judged at once.
    if (!is_enabled || servo.mode != kPositionMode) servo.age = kLongestGap;
    const double to = std::floor(servo.position / kCountsPerMark);
    const bool is_probing = (given.probe_function & kProbeOnRisingEdge) == kProbeOnRisingEdge;
    servo.probe_status = is_probing ? servo.probe_status | 1U : 0;
    if (servo.probe_status == 1 && from != to) {
      servo.latched = counts_of((to > from ? from + 1 : from) * kCountsPerMark);
      servo.probe_status |= 2U;
    }
    return static_cast<std::uint64_t>(std::abs(to - from));
  }

  std::chrono::duration<double> period_;
  std::vector<Region> outputs_;
};

}  // namespace

std::unique_ptr<Model> make_servos(const IoMap& io, Duration period) {
  return std::make_unique<Servos>(io, period);
}

}  // namespace vplc::model
