// Histories that miss their family's demands: see journal/bugs/two-storms-end-badly.md. Each test
// fails once its history does not, which a change that only reshuffles it can also cause.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/history.hpp"

namespace vplc::sim {
namespace {

using testing::IsEmpty;

TEST(KnownBugStorm, AControllerThatLostNoCopyComesBack) {
  const History history = run_history(family_named("storm"), 97100749);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "did not come back");
}

TEST(KnownBugStorm, SeatsThatAllSayLostDoNotGoOn) {
  const History history = run_history(family_named("vital"), 97101699);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "neither recovered");
}

}  // namespace
}  // namespace vplc::sim
