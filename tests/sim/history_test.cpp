#include "sim/history.hpp"

#include <gmock/gmock.h>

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
                                         "upheaval", "growth", "reshape"),
                         [](const auto& family) { return std::string(family.param); });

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

}  // namespace
}  // namespace vplc::sim
