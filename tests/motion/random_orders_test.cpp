// Random orders to a chain of axes, with takeovers, trips, stops, deploys, restarts and restores.
// X follows M, and D, which has a drive, follows X.
#include <fmt/format.h>

#include <cmath>

#include "base/file.hpp"
#include "base/random.hpp"
#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

constexpr std::array kAxes{"M", "X", "D"};
constexpr double kMaxVelocity = 400;
constexpr double kLimit = 80;
/// Of all ramps that the orders and the axes have.
constexpr double kFirmestRamp = 30'000;

/// That of rig.st, with all its variables retained. In the second they lie elsewhere.
const std::shared_ptr<const st::Program>& edition(std::size_t number) {
  const auto with = [](const std::string& added) {
    std::string text =
        read_file(std::filesystem::path(VPLC_SOURCES) / "tests/motion/rig.st", 1U << 20U);
    return compile_text(text.replace(text.find("VAR\n    D, W"), 3, "VAR RETAIN " + added));
  };
  static const std::array both{with(""), with("Added : ARRAY[1..99] OF INT;")};
  return both.at(number);
}

struct Sample {
  bool is_powered = false;
  bool is_homed = false;
  /// It follows a profile of its own, and has no error.
  bool is_planned = false;
  double way = 0;
  double position = 0;
  double velocity = 0;
};

class Line {
 public:
  explicit Line(std::uint64_t seed) : random_(seed) {
    for (const std::string axis : kAxes) {
      rig.set(axis + ".",
              fmt::format("Acceleration=5000 Deceleration={} Jerk={} MaxVelocity={}",
                          pick({2000, 8000}), pick({0, 30'000, 1'000'000}), kMaxVelocity));
      if (axis != "M")
        rig.set(axis + ".", fmt::format("LowLimit={} HighLimit={}", -kLimit, kLimit));
      rig.set("Of" + axis + ".",
              fmt::format("Table=(Count:=3,Points:=[(Master:=0),(Master:=50,Slave:=40),"
                          "(Master:=99,Slave:={})]) Slow.Enable=1",
                          pick({0, 0, 25})));
    }
    rig.set("OfW.", "Power.Enable=0");
  }

  void give_an_order() {
    const std::string axis = pick({"M", "M", "X", "X", "D"});
    const std::string unit = "Of" + axis + ".";
    if (rig.get(axis, ".State") == "mcErrorStop") return press(unit + "Reset");
    if (axis != "M" && rig[axis + ".Homed"] == 0) {
      rig.set(unit, "Home.HomingMode=mcDirect");
      return press(unit + "Home");
    }
    const std::string block = axis == "M"
                                  ? pick({"Move", "Shift", "Turn", "Turn", "Halt", "Jog", "Slow"})
                                  : pick({"Move", "Shift", "Turn", "Halt", "Jog", "Slow", "Gear",
                                          "Gear", "Cam", "Cam", "Ungear"});
    const std::string to = unit + block + ".";
    if (block == "Slow") return rig.put(to + "VelFactor", pick({0.0, 0.3, 1.0, 1.0}));
    if (block == "Ungear") return press(unit + block);
    give_ramps(to);
    if (block != "Halt") rig.put(to + "Acceleration", pick({0.0, 1000.0, kFirmestRamp}));
    if (block == "Move") rig.put(to + "Position", pick({-kLimit, -30.0, 0.0, 79.0, kLimit}));
    if (block == "Shift") rig.put(to + "Distance", pick({-50.0, -1.0, 20.0}));
    if (block == "Turn") rig.put(to + "Velocity", pick({-350.0, -60.0, 100.0, 400.0}));
    if (block == "Move" || block == "Shift" || block == "Jog")
      rig.put(to + "Velocity", pick({50.0, 200.0, 400.0}));
    if (block == "Jog")
      return rig.set(to, fmt::format("JogForward={} JogBackward={}", pick({0, 1}), pick({0, 1})));
    if (block == "Gear") rig.set(to, fmt::format("RatioNumerator={}", pick({-2, -1, 1, 1})));
    if (block == "Cam") {
      rig.set(to, fmt::format("StartMode={} VelocityDiff={}", pick({"mcRelative", "mcRampIn"}),
                              pick({50, 200})));
      rig.set(unit, fmt::format("Select.Periodic={} Select.MasterAbsolute={}", pick({0, 1, 1}),
                                pick({0, 1})));
      press(unit + "Select");
    }
    rig.set(to, fmt::format("BufferMode={}", pick({"mcAborting", "mcAborting", "mcBuffered"})));
    press(unit + block);
  }

  void disturb() {
    switch (random_.below(8)) {
      case 0:
        rig.halt(30);
        break;
      case 1:
        rig.trip(1);
        break;
      case 2:
        rig.set("D.", "IsInterrupted=1");
        break;
      case 3:
        rig.trip(100);
        rig.change_to(edition(edition_), true);
        last_ = {};
        break;
      case 4:
        rig.change_to(edition(edition_ ^= 1U));
        backup_.clear();
        break;
      case 5:
        if (!backup_.empty()) rig.restore(backup_);
        backup_.assign(rig.image().begin(), rig.image().end());
        break;
      case 6:
        rig.set("", fmt::format("Of{}.Power.Enable=0", pick({"M", "X", "D"})));
        break;
      default:
        rig.miss(kPeriod);
        periods_ = 2;
    }
  }

  /// Some of its inputs are wrong.
  void expect_a_stop_to_end_at_rest() {
    const std::string axis = pick({"M", "X", "D"});
    const std::string stop = "Of" + axis + ".Stop.";
    give_ramps(stop);
    if (random_.chance(0.3)) rig.put(stop + pick({"Jerk", "Deceleration"}), pick({-1.0, HUGE_VAL}));
    rig.set(stop, "Execute=1");
    scan();
    int scans = 0;
    for (; scans < 1000 && rig[axis + ".Powered"] != 0 && !stands(axis); ++scans) scan();
    EXPECT_LT(scans, 1000) << axis;
    rig.set(stop, "Execute=0");
  }

  void scan() {
    rig.scan();
    for (std::size_t at = 0; at < kAxes.size(); ++at) {
      const Sample now = sample(kAxes[at]);
      if (now.is_powered && last_[at].is_powered) judge(kAxes[at], last_[at], now);
      last_[at] = now;
      rig.set("", fmt::format("Of{}.Power.Enable=1", kAxes[at]));
    }
    for (const std::string& block : std::exchange(pressed_, {})) rig.set(block, ".Execute=0");
    periods_ = 1;
  }

  template <typename Value>
  Value pick(std::initializer_list<Value> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

  Rig rig{edition(0), {16, 8}};
  /// The scans in which a slave moved, and those in which an axis moved within 1 of a limit.
  int following = 0;
  int at_limits = 0;

 private:
  void press(const std::string& block) {
    rig.set(block, ".Execute=1");
    pressed_.push_back(block);
  }

  void give_ramps(const std::string& block) {
    rig.put(block + "Deceleration", pick({0.0, 0.0, 500.0, kFirmestRamp}));
    rig.put(block + "Jerk", pick({0.0, 0.0, 20'000.0, 3e6}));
  }

  bool stands(const std::string& axis) {
    return rig[axis + ".SetVelocity"] == 0 && rig[axis + ".SetAcceleration"] == 0;
  }

  Sample sample(const std::string& axis) {
    const std::string state = rig.get(axis, ".State");
    const double velocity = rig[axis + ".SetVelocity"];
    following += static_cast<int>(state == "mcSynchronizedMotion" && velocity != 0);
    return {rig[axis + ".Powered"] != 0,
            rig[axis + ".Homed"] != 0,
            state != "mcSynchronizedMotion" && state != "mcErrorStop",
            axis == "D" ? rig["D.Drive.TargetPosition"] / 1000 : rig[axis + ".Phase"],
            rig[axis + ".SetPosition"],
            velocity};
  }

  void judge(const std::string& axis, const Sample& from, const Sample& to) {
    const double seconds = periods_ * kSeconds;
    const double gain = std::abs(to.velocity - from.velocity);
    // An axis may speed up and slow down within one scan, and two gears may double that twice.
    const double unseen = (axis == "D"   ? 4
                           : axis == "X" ? 2
                                         : 1) *
                          kFirmestRamp * seconds * seconds / 4;
    EXPECT_NEAR(to.way - from.way, (from.velocity + to.velocity) / 2 * seconds,
                gain * seconds / 2 + unseen + 0.001)
        << "a step of " << axis;
    EXPECT_LE(std::abs(to.way - from.way), 1.05 * kMaxVelocity * seconds) << "too fast: " << axis;
    if (from.is_planned && to.is_planned) {
      // A profile may begin with a cam's deceleration, which is up to three times as firm.
      EXPECT_LE(gain, 3 * kFirmestRamp * seconds) << "a step in the velocity of " << axis;
    }
    if (axis == "M" || !from.is_homed || !to.is_homed) return;
    EXPECT_LE(std::abs(to.position), std::max(kLimit, std::abs(from.position)) + 1e-6)
        << "past a limit: " << axis;
    at_limits += static_cast<int>(std::abs(to.position) > kLimit - 1 && to.velocity != 0);
  }

  Random random_;
  std::size_t edition_ = 0;
  int periods_ = 1;
  std::array<Sample, kAxes.size()> last_;
  std::vector<std::string> pressed_;
  Bytes backup_;
};

TEST(RandomOrders, MakeNoStepPassNoLimitAndLeaveNoStopUndone) {
  int following = 0;
  int at_limits = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    Line line(seed);
    for (int round = 0; round < 600; ++round) {
      line.give_an_order();
      if (round % 25 == 24) line.disturb();
      for (int rest = line.pick({2, 2, 5, 20, 60}); rest > 0; --rest) line.scan();
      if (round % 20 == 10) line.expect_a_stop_to_end_at_rest();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", round " << round;
    }
    following += line.following;
    at_limits += line.at_limits;
  }
  EXPECT_GT(following, 20'000);
  EXPECT_GT(at_limits, 2'000);
}

}  // namespace
}  // namespace vplc::motion
