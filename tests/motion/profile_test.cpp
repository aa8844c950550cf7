// Profiles, against closed forms and for random commands.
#include <fmt/format.h>

#include <cmath>

#include "base/random.hpp"
#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

struct Limits {
  double velocity, acceleration, deceleration, jerk;
};

void give(Rig& rig, const std::string& block, const Limits& limits) {
  rig.put(block + ".Velocity", limits.velocity);
  rig.put(block + ".Acceleration", limits.acceleration);
  rig.put(block + ".Deceleration", limits.deceleration);
  rig.put(block + ".Jerk", limits.jerk);
}

double between(Random& random, double low, double high) {
  return low + (high - low) * static_cast<double>(random.next() >> 11U) / 0x1p53;
}

Limits draw(Random& random) {
  const double acceleration = std::exp(between(random, 4, 9));
  return {std::exp(between(random, 3, 6)), acceleration,
          random.next() % 2 == 0 ? acceleration : std::exp(between(random, 4, 9)),
          random.next() % 5 == 0 ? 0 : std::exp(between(random, 6, 13))};
}

/// Scans once, and checks that the axis X has gone on smoothly within the limits.
void step_within(Rig& rig, const Limits& limits) {
  const double position = rig["X.SetPosition"];
  const double velocity = rig["X.SetVelocity"];
  const double acceleration = rig["X.SetAcceleration"];
  rig.scan();
  const double most = std::max(limits.acceleration, limits.deceleration) * (1 + 1e-9);
  ASSERT_LE(std::abs(rig["X.SetVelocity"]), limits.velocity * (1 + 1e-9));
  ASSERT_LE(std::abs(rig["X.SetAcceleration"]), most);
  ASSERT_NEAR(rig["X.SetVelocity"], velocity, most * kSeconds);
  double slack = most * kSeconds * kSeconds / 4;
  if (limits.jerk > 0) {
    ASSERT_NEAR(rig["X.SetAcceleration"], acceleration, limits.jerk * kSeconds * (1 + 1e-9));
    slack = std::min(slack, limits.jerk * kSeconds * kSeconds * kSeconds / 12);
  }
  ASSERT_NEAR(rig["X.SetPosition"], position + (velocity + rig["X.SetVelocity"]) * kSeconds / 2,
              slack + 1e-9);
}

TEST(Profile, TakesTheShortestTime) {
  const std::vector<std::tuple<double, Limits, double>> cases{
      {100, {50, 100, 100, 0}, 2.5},          // A trapezoid: s/v + v/a.
      {100, {50, 100, 25, 0}, 3.25},          // s/v + v/2a + v/2d.
      {-4, {50, 100, 100, 0}, 0.4},           // A triangle: 2 sqrt(s/a).
      {100, {50, 100, 100, 1000}, 2.6},       // All seven pieces: s/v + v/a + a/j.
      {2, {50, 1000, 1000, 1000}, 0.4},       // Jerk alone: 4 cbrt(s/2j).
      {-100, {10, 1000, 1000, 1000}, 10.2}};  // s/v + 2 sqrt(v/j).
  Rig rig;
  for (const auto& [distance, limits, seconds] : cases) {
    give(rig, "OfX.Shift", limits);
    rig.execute("OfX.Shift", fmt::format("Distance={}", distance));
    const double from = rig["X.SetPosition"];
    EXPECT_NEAR(rig.until("OfX.Shift.Done") * kSeconds, seconds + kSeconds / 2, kSeconds * 0.51);
    EXPECT_NEAR(rig["X.SetPosition"], from + distance, 1e-12);
  }
}

TEST(Profile, FromRestKeepsEachLimitAndNeverGoesBack) {
  Rig rig;
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(round);
    const Limits limits = draw(random);
    const double sign = round % 2 == 0 ? 1 : -1;
    const double target = rig["X.SetPosition"] + sign * std::exp(between(random, -8, 4));
    give(rig, "OfX.Move", limits);
    rig.put("OfX.Move.Position", target);
    rig.execute("OfX.Move");
    while (rig["OfX.Move.Busy"] != 0) {
      ASSERT_NO_FATAL_FAILURE(step_within(rig, limits));
      ASSERT_GE(sign * rig["X.SetVelocity"], -1e-9);
      ASSERT_LE(sign * rig["X.SetAcceleration"], limits.acceleration * (1 + 1e-9));
      ASSERT_GE(sign * rig["X.SetAcceleration"], -limits.deceleration * (1 + 1e-9));
    }
    ASSERT_EQ(rig["X.SetPosition"], target);
  }
}

TEST(Profile, StaysSmoothWhenCommandsInterruptEachOther) {
  Rig rig;
  Random random(2);
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(round);
    // What holds is the widest of the limits that have been in force since the axis stood.
    Limits widest{0, 0, 0, 1};
    const Limits same = draw(random);
    double target = 0;
    for (int command = 0; command < 5; ++command) {
      const Limits limits = round % 2 == 0 ? same : draw(random);
      widest = {std::max(widest.velocity, limits.velocity),
                std::max(widest.acceleration, limits.acceleration),
                std::max(widest.deceleration, limits.deceleration),
                widest.jerk == 0 || limits.jerk == 0 ? 0 : std::max(widest.jerk, limits.jerk)};
      const bool turns = command < 4 && random.next() % 3 == 0;
      const std::string block = turns ? "OfX.Turn" : "OfX.Move";
      give(rig, block, limits);
      rig.put("OfX.Move.Position", target = rig["X.SetPosition"] + between(random, -20, 20));
      rig.set("OfX.Turn.", fmt::format("Direction={}Direction",
                                       random.next() % 2 == 0 ? "mcPositive" : "mcNegative"));
      rig.set(block, ".Execute=1");
      ASSERT_NO_FATAL_FAILURE(step_within(rig, widest));
      ASSERT_EQ(rig[block + ".Active"], 1);
      rig.set(block, ".Execute=0");
      for (auto scans = 1 + random.next() % 100; scans > 0; --scans)
        ASSERT_NO_FATAL_FAILURE(step_within(rig, widest));
    }
    while (rig["OfX.Move.Busy"] != 0) ASSERT_NO_FATAL_FAILURE(step_within(rig, widest));
    ASSERT_EQ(rig["X.SetPosition"], target);
  }
}

TEST(Profile, IsTheSameBitsWhicheverScansAreMissed) {
  Rig whole;
  Rig gapped;
  for (Rig* rig : {&whole, &gapped}) {
    rig->execute("OfX.Gear", "RatioNumerator=7 RatioDenominator=3");
    rig->execute("OfM.Move",
                 "Position=77.7 Velocity=90 Acceleration=300 Deceleration=170 Jerk=999");
  }
  Random random(3);
  while (whole["OfM.Move.Busy"] != 0) {
    const int missed = static_cast<int>(random.next() % 4);
    whole.scan(missed + 1);
    gapped.miss(kPeriod * missed);
    gapped.scan();
    ASSERT_EQ(gapped["X.SetPosition"], whole["X.SetPosition"]);
  }
  EXPECT_NEAR(whole["X.SetPosition"], 77.7 * 7 / 3, 1e-12);
}

TEST(Profile, OfAModuloAxisAndItsSlavesDoesNotDriftInAYear) {
  Rig rig(compile_files({"tests/motion/rig.st"}), {16, 8});
  rig.set("", "M.Modulo=360 X.Modulo=360 D.Modulo=360 OfD.Power.Enable=0 OfW.Power.Enable=0");
  rig.scan(2);
  rig.execute("OfX.Gear", "RatioNumerator=-5 RatioDenominator=7");
  // The ramp takes a second, and so costs half a second's way.
  rig.execute("OfM.Turn", "Velocity=1001 Acceleration=1001 Deceleration=1001");
  constexpr std::int64_t kHours = 365 * 24;
  for (std::int64_t hour = 1; hour <= kHours; ++hour) {
    rig.miss(1h - kPeriod);
    rig.scan();
    const std::int64_t halves = 1001 * (2 * 3600 * hour - 1);
    ASSERT_NEAR(rig["M.SetPosition"], static_cast<double>(halves % 720) / 2, 1e-9);
    // A quotient of 10^10 has a last place of 4 millionths, which never adds up.
    ASSERT_NEAR(rig["X.SetPosition"], 360 - static_cast<double>(halves * 5 % 5040) / 14, 4e-6);
  }
}

}  // namespace
}  // namespace vplc::motion
