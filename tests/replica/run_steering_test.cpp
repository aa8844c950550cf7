#include "replica/calls/run_steering.hpp"

#include <gtest/gtest.h>

namespace vplc::replica {
namespace {

TEST(RunSteering, OnlyAnOperatorsStopOrAFaultLetsARunBeGivenUp) {
  Image image(st::kLineBytes);
  image.program()[st::kRunFlagsAt] = st::kMidRun;
  for (const std::uint8_t wait :
       {std::uint8_t{0}, kStoppedForInputs, kStoppedForLinks, kStoppedForStandby}) {
    image.set(image.ledger().stopped, wait);
    EXPECT_TRUE(has_run_to_end(image));
    image.set(image.ledger().stopped, wait | kStoppedByOperator);
    EXPECT_FALSE(has_run_to_end(image));
  }
  image.set(image.ledger().stopped, 0);
  image.set(image.ledger().fault_kind, st::FaultKind::division_by_zero);
  EXPECT_FALSE(has_run_to_end(image));
}

}  // namespace
}  // namespace vplc::replica
