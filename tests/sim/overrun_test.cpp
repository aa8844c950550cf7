// A scan that takes longer than its period stays with its owner.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

/// Lets every scan of the owner take several periods, while it lasts.
class Overrunning : public Scenario {
 public:
  Overrunning() : Scenario({.period = 10ms, .scan_cost = 2ms, .clients = 0}) {
    world.excuse_deadlines();
    run_periods(20);
    host(0).set_slowdown(15);
  }
};

TEST(Overrun, IsNotTakenOverAndRunAgain) {
  Overrunning plant;
  plant.run_periods(12);
  EXPECT_EQ(plant.count(Milestone::took_over), 0);
  plant.host(0).set_slowdown(1);
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Overrun, IsTakenOverIfItsHostDies) {
  Overrunning plant;
  plant.run_periods(2.5);
  plant.host(0).crash();
  plant.run_periods(6);
  EXPECT_EQ(plant.count(Milestone::took_over), 1);
}

}  // namespace
}  // namespace vplc::sim
