// A controller with no couplers asks its witnesses no more than it must.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

/// Four hosts, with two standbys and a tie-breaker.
class CalmLine {
 public:
  static constexpr int kScans = 100;

  CalmLine() : world(two_standbys()) {
    world.start_hosts();
    world.run_for(5s);
    EXPECT_EQ(world.status(0).witnesses, bit(3));
  }

  /// In kScans scans.
  int datagrams(const Path& path) {
    const auto count = std::make_shared<int>();
    world.network().watch([=](const Packet& packet) { *count += path(packet) ? 1 : 0; },
                          world.now() + kScans * kPeriod);
    world.run_for(kScans * kPeriod);
    return *count;
  }

  World world;

 private:
  static Setup two_standbys() {
    Setup setup = setup_of(1, kPeriod, {}, 4);
    if (!kHasTwoStandbys) give_two_standbys(setup);
    return setup;
  }
};

TEST(WitnessProbes, ACalmScanSendsItsTieBreakerOneDatagramAndItsOwnHostNone) {
  CalmLine line;
  EXPECT_LE(line.datagrams(line.world.to(3)), CalmLine::kScans * 3 / 2);
  EXPECT_EQ(line.datagrams(line.world.from_to(0, 0)), 0);
}

TEST(WitnessProbes, AllGoOutAgainAfterALoss) {
  CalmLine line;
  line.world.cut(line.world.to(3), kPeriod);
  line.world.run_for(2 * kPeriod);
  EXPECT_GE(line.datagrams(line.world.from_to(0, 0)), CalmLine::kScans);
}

}  // namespace
}  // namespace vplc::sim::stock
