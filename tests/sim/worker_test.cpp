#include <gmock/gmock.h>

#include "lab/sim/history.hpp"

namespace vplc::sim {
namespace {

TEST(Simulator, ALaneIsGivenWorkWhileItTakesWhatWasPosted) {
  EXPECT_THAT(run_history(family_named("reshape"), 98000861).failures, testing::IsEmpty());
}

}  // namespace
}  // namespace vplc::sim
