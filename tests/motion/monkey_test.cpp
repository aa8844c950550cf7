// Every block of every axis, used at random.
#include <fmt/format.h>

#include <cmath>

#include "base/random.hpp"
#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

constexpr std::array kAxes{"M", "X", "D"};

class Monkey {
 public:
  explicit Monkey(std::uint64_t seed) : random_(seed) {
    for (const std::string axis : kAxes) {
      rig.set(axis + ".", "Acceleration=2000 Deceleration=3000 Jerk=90000 MaxVelocity=400");
      rig.set("Of" + axis + ".",
              "Table=(Count:=3,Points:=[(Master:=0),(Master:=50,Slave:=20),(Master:=99)])");
      rig.set("Of" + axis + ".",
              "Slow.Enable=1 Switch.Enable=1 Switches[1].TrackNumber=1 Cam.StartMode=mcRampIn");
    }
  }

  void press() {
    const std::string unit = fmt::format("Of{}.", pick(kAxes));
    const std::string flag = pick(std::array{
        "Reset.Execute", "Reset.Execute", "Home.Execute", "Halt.Execute", "Move.Execute",
        "Move2.Execute", "Shift.Execute", "Turn.Execute", "Define.Execute", "Gear.Execute",
        "Ungear.Execute", "Select.Execute", "Select.Periodic", "Select.MasterAbsolute",
        "Cam.Execute", "Jog.JogForward", "Jog.JogBackward", "Probe.Execute"});
    rig.set(unit, fmt::format("{}={}", flag, random_.next() % 2));
    rig.set(unit, fmt::format("Stop.Execute={:d} Power.Enable={:d} {}.BufferMode=INT#{}",
                              random_.next() % 30 == 0, random_.next() % 100 != 0,
                              pick(std::array{"Move", "Turn", "Gear", "Cam", "Halt"}),
                              random_.next() % 2));
  }

  void dial(double value, bool with_settings) {
    const std::string axis = pick(kAxes);
    const std::string input = pick(std::array{
        "Move.Position", "Move.Velocity", "Move2.Position", "Move2.Velocity", "Shift.Distance",
        "Shift.Velocity", "Turn.Velocity", "Jog.Velocity", "Define.Position", "Home.Position",
        "Cam.MasterOffset", "Cam.SlaveOffset", "Cam.VelocityDiff"});
    rig.put(fmt::format("Of{}.{}", axis, input), value);
    if (!with_settings) return;
    rig.put(fmt::format(
                "Of{}.{}", axis,
                pick(std::array{"Move.Jerk", "Move.Acceleration", "Turn.Deceleration", "Stop.Jerk",
                                "Halt.Deceleration", "Cam.MasterScaling", "Slow.VelFactor",
                                "Table.Points[2].Master", "Switches[1].LastOnPosition"})),
            value);
    rig.put(fmt::format(
                "{}.{}", axis,
                pick(std::array{"Modulo", "CountsPerUnit", "Jerk", "Deceleration", "MaxVelocity"})),
            value);
  }

  template <typename Value, std::size_t Count>
  Value pick(const std::array<Value, Count>& choices) {
    return choices[random_.next() % Count];
  }

  Rig rig;

 private:
  Random random_;
};

TEST(Monkey, MakesNoAxisJump) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Monkey monkey(seed);
    Rig& rig = monkey.rig;
    int moving = 0;
    for (int scan = 0; scan < 10'000; ++scan) {
      if (scan % 3 == 0) monkey.press();
      monkey.dial(monkey.pick(std::array{-70.0, -3.0, 0.0, 1.5, 30.0, 110.0}), false);
      const double from = rig["X.Phase"];
      const double velocity = rig["X.SetVelocity"];
      rig.scan();
      ASSERT_NEAR(rig["X.Phase"], from + velocity * kSeconds, 0.8) << seed << " " << scan;
      moving += static_cast<int>(velocity != 0);
    }
    EXPECT_GT(moving, 2'000);
    EXPECT_EQ(rig.drives.tally.damage, 0U) << seed;
  }
}

TEST(Monkey, WithNonsenseFaultsNoScanAndSpoilsNoPosition) {
  for (std::uint64_t seed = 0; seed < 15; ++seed) {
    Monkey monkey(seed);
    for (int scan = 0; scan < 2'000; ++scan) {
      monkey.press();
      monkey.dial(monkey.pick(std::array{std::nan(""), HUGE_VAL, -1e300, 1e99, 1e18, 1e-300, -1.0,
                                         0.0, 0.5, 1.0, 100.0, 100.0, 5000.0}),
                  scan % 5 == 0);
      monkey.rig.scan();
      for (const std::string axis : kAxes)
        ASSERT_TRUE(std::isfinite(monkey.rig[axis + ".SetPosition"]))
            << axis << seed << " " << scan;
    }
  }
}

}  // namespace
}  // namespace vplc::motion
