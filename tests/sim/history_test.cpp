#include "lab/sim/history.hpp"

#include <gmock/gmock.h>

#include "lab/sim/trial.hpp"

namespace vplc::sim {
namespace {

void expect_sound(std::string_view family, std::uint64_t seed) {
  const History history = run_history(family_named(family), seed);
  EXPECT_THAT(history.failures, testing::IsEmpty())
      << "vplc simulate --family " << family << " --seeds " << seed << "\n"
      << history.story;
}

using QuickSet = testing::TestWithParam<const char*>;

TEST_P(QuickSet, KeepsEveryPromise) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) expect_sound(GetParam(), seed);
}

INSTANTIATE_TEST_SUITE_P(Families, QuickSet,
                         testing::Values("single", "lossy", "grey", "storm", "restart", "deploy",
                                         "upheaval", "growth", "reshape", "vital", "revenant",
                                         "overlap", "crowd", "throng", "links", "tangle", "boot",
                                         "resize", "wraith", "switch", "crossed", "night",
                                         "multicast", "tempo", "rubato", "renewal", "reseat"),
                         [](const auto& family) { return std::string(family.param); });

TEST(Histories, RunNoProgramWithoutAVitalCouplerThatIsStillOrAgainInTheRoster) {
  expect_sound("vital", 560);
  expect_sound("vital", 2135);
}

TEST(Histories, DegradeNoScanWhenASeatClosesJustAsItIsPaired) {
  for (const std::uint64_t seed : {90030225, 90035251, 90048146, 90062514}) {
    expect_sound("growth", seed);
  }
}

TEST(Histories, KillNoSwitchOfOnePortSegmentsAfterTheStormHasEnded) {
  expect_sound("crossed", 901364);
}

TEST(Histories, AreTheSameEveryTime) {
  const auto trace_of = [](std::uint64_t seed) {
    std::string text;
    run_history(family_named("storm"), seed, [&](Duration time, const std::string& line) {
      text += format_duration(time) + line;
    });
    return std::hash<std::string>()(text);
  };
  EXPECT_EQ(trace_of(7), trace_of(7));
  EXPECT_NE(trace_of(7), trace_of(8));
}

TEST(Trial, SeesAMissAmongManyLongerOnesThatAreExcused) {
  const Shape shape{.hosts = 1, .clients = 0};
  Trial trial(shape, small_plant(shape, 1));
  ASSERT_TRUE(trial.start());
  trial.demand_deadlines();
  const auto stall = [&](double periods) {
    trial.world.host(0).freeze(trial.periods(periods));
    trial.run_periods(periods + 20);
  };
  trial.world.excuse_deadlines();
  for (std::size_t i = 0; i < verify::kWorstGaps; ++i) stall(20);
  trial.world.hold_deadlines();
  trial.run_periods(5);
  stall(4);
  trial.finish();
  EXPECT_THAT(trial.world.auditor().failures(),
              testing::Contains(testing::HasSubstr("a deadline was missed")));
}

}  // namespace
}  // namespace vplc::sim
