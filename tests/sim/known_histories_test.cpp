// Histories that miss their family's demands. Each test names its file in journal/bugs, and fails
// once its history does not, which a change that only reshuffles it can also cause.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/history.hpp"
#include "lab/sim/small_plant.hpp"

namespace vplc::sim {
namespace {

using testing::IsEmpty;

// two-storms-end-badly.md
TEST(Storm, SeatsThatAllSayLostWithNoHopeDoNotGoOn) {
  EXPECT_THAT(run_history(family_named("vital"), 97101699).failures, IsEmpty());
}

// two-false-findings-of-the-simulator.md
TEST(Upheaval, AResumeBesideASilentHostNeedsNoLaterForceOrDeploy) {
  for (const std::uint64_t seed : {7100259, 7200675})
    EXPECT_THAT(run_history(family_named("upheaval"), seed).failures, IsEmpty()) << seed;
}

// two-false-findings-of-the-simulator.md
TEST(Rubato, ALateScanJustBeforeAShorterPeriodIsNoWrongTime) {
  EXPECT_THAT(run_history(family_named("rubato"), 7100346).failures, IsEmpty());
}

// failed-resume-ends-a-claim.md
TEST(KnownBugStorm, AResumeThatFailsLeavesTheCopiesToGoOn) {
  const History history = run_history(family_named("vital"), 38001566);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "lost no copy");
  EXPECT_EQ(history.failures.size(), 1U);
}

// returning-coupler-is-switched-off.md
TEST(Rewiring, ACouplerThatIsBroughtBackStaysOnUntilItIsRemovedAgain) {
  EXPECT_THAT(run_history(family_named("deploy"), 6734).failures, IsEmpty());
}

// kb29-large-records.md
TEST(KnownBugProtection, ADeathAmidALargeRecordOnAGigabitLinkDegradesNoScan) {
  for (const auto& [family, seed] : {std::pair{"switch", 16344}, {"crowd", 13589}}) {
    const History history = run_history(family_named(family), seed);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "degraded");
  }
}

// one-fault-degrades-a-scan.md
TEST(KnownBugProtection, OneFaultDegradesNoScan) {
  for (const auto& [family, seed] :
       {std::pair{"deploy", 75007798}, {"links", 74001438}, {"switch", 44609}}) {
    const History history = run_history(family_named(family), seed);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "degraded");
  }
}

// kb29-large-records.md
TEST(KnownBugProtection, ADrainCausesNoClaimWithLargeRecordsOnAGigabitLink) {
  Family family = family_named("deploy");
  family.restrict = [](Shape& shape) {
    family_named("deploy").restrict(shape);
    shape.hosts = shape.controllers = 3;
    shape.standbys = 1;
    shape.period = std::chrono::milliseconds(2);
    shape.link_bits_per_second = 1'000'000'000;
    shape.large = true;
  };
  const History history = run_history(family, 1265);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "a drain caused a claim");
}

// kb29-large-records.md
TEST(KnownBugProtection, AFreezeAmidALargeChangeOnAGigabitLinkTripsNothing) {
  const History history = run_history(family_named("deploy"), 140044892);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "a deadline was missed");
}

// slow-return-after-cut-and-rewiring.md
TEST(KnownBugProtection, AStandbyReturnsSoonAfterACutAmidRewiring) {
  const History history = run_history(family_named("deploy"), 141004224);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "the full number of standbys");
}

// one-fault-degrades-a-scan.md
TEST(KnownBugProtection, NoPrimaryClaimsAgainOnceACutIsOver) {
  const History history = run_history(family_named("links"), 74003607);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(history.failures, IsEmpty()), "moving back degraded");
}

}  // namespace
}  // namespace vplc::sim
