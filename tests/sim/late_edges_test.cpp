// The pulses on a stock device's latched input, while its controller changes hosts.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

void drain(Line& line, std::uint32_t host) {
  line.world.host(host).set_presence(replica::Presence::draining);
}

void pulse(Line& line, Duration length) {
  line.device(kMotor).inputs = {1};
  line.world.run_for(length);
  line.device(kMotor).inputs = {0};
  line.world.run_for(length);
}

std::uint32_t bottles(Line& line) {
  return number_at(line.device(kValve).log.back(), 4);
}

bool has_alarm(Line& line) {
  return line.world.status(0).activity.lossy_latches != 0;
}

/// Drains the primary's host amid pulses, and returns how many there were. They come in bursts
/// that the queue can hold.
std::uint32_t drain_amid_pulses(Line& line, Duration length) {
  std::uint32_t count = 0;
  drain(line, 0);
  for (int more = 6; more > 0; more -= line.primary() != 0 ? 1 : 0) {
    pulse(line, length);
    if (++count == 100) ADD_FAILURE() << "no handover";
    if (count == 100) break;
  }
  line.world.run_for(2 * (count + 5) * kPeriod);
  return count;
}

TEST(LateEdges, ADrainLosesNoPulseAndRaisesNoAlarm) {
  for (const Duration poll : {kPeriod / 5, kPeriod * 3 / 2}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      Line line(seed, poll);
      const std::uint32_t count = drain_amid_pulses(line, std::min(2 * poll, kPeriod * 3 / 2));
      EXPECT_EQ(bottles(line), count) << "seed " << seed;
      EXPECT_FALSE(has_alarm(line)) << "seed " << seed;
    }
  }
}

TEST(LateEdges, ADrainWhoseWordIsLostRaisesTheAlarm) {
  Line line(1, kPeriod / 5);
  line.world.cut(carrying(wire::Kind::device_word), 1h);
  drain_amid_pulses(line, kPeriod * 2 / 5);
  EXPECT_TRUE(has_alarm(line));
}

TEST(LateEdges, ASuccessorThatIsSlowToReadRaisesTheAlarm) {
  Line line(1, kPeriod / 5);
  drain(line, 0);
  for (int step = 0; step < 20'000 && line.world.primary(0) != 1; ++step) line.world.run_for(100us);
  line.device(kMotor).exchange_time = kPeriod / 2;
  line.world.run_for(10 * kPeriod);
  EXPECT_TRUE(has_alarm(line));
}

TEST(LateEdges, NoPulseIsLostUntoldWhenAnyHostDiesOrStalls) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Line line(seed, kPeriod / 50);
    Host& host = line.world.host(seed % kHosts);
    seed % 2 == 0 ? host.crash() : host.freeze(kPeriod * 3 / 2);
    constexpr std::uint32_t kPulses = 20;
    for (std::uint32_t count = 0; count < kPulses; ++count) pulse(line, kPeriod / 12);
    line.world.run_for(3 * kPulses * kPeriod);
    EXPECT_TRUE(bottles(line) == kPulses || has_alarm(line)) << "seed " << seed;
  }
}

TEST(LateEdges, NoPulseIsLostWhenAnyHostButThePrimaryDies) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Line line(seed, kPeriod / 50);
    line.world.host(1 + seed % (kHosts - 1)).crash();
    constexpr std::uint32_t kPulses = 20;
    for (std::uint32_t count = 0; count < kPulses; ++count) pulse(line, kPeriod / 12);
    line.world.run_for(3 * kPulses * kPeriod);
    EXPECT_EQ(bottles(line), kPulses) << "seed " << seed;
    EXPECT_FALSE(has_alarm(line)) << "seed " << seed;
  }
}

TEST(LateEdges, NoPulseIsLostUntoldOrCountedTwiceWhateverStalls) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Line line(seed, kPeriod / 5);
    Random dice(seed);
    drain(line, 0);
    constexpr std::uint32_t kPulses = 60;
    bool was_told = false;
    for (std::uint32_t count = 0; count < kPulses; ++count) {
      // A primary that stalls does not poll either.
      if (line.world.primary(0) == 0 && dice.chance(0.2))
        line.world.host(1).freeze(between(dice, 0ms, 2 * kPeriod));
      pulse(line, kPeriod * 2 / 5);
      was_told = was_told || has_alarm(line);
    }
    line.world.run_for(2 * kPulses * kPeriod);
    EXPECT_LE(bottles(line), kPulses) << "seed " << seed;
    EXPECT_TRUE(bottles(line) == kPulses || was_told || has_alarm(line)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace vplc::sim::stock
