#include "replica/devices/steward.hpp"

#include <gmock/gmock.h>

namespace vplc::replica {
namespace {

using namespace std::chrono_literals;
using device::Writing;
using testing::ElementsAre;

class Idle final : public device::Driver {
 public:
  Idle(Writing& writing, Instant& last_chance) : writing_(writing), last_chance_(last_chance) {}

  void lease(Instant /*until*/) override {}
  void give_last_chance(Instant until) override { last_chance_ = until; }
  void order(const device::Orders& orders) override { writing_ = orders.writing; }
  bool pace() override { return true; }
  void hurry() override {}
  void leave() override {}
  void await(device::Waits& /*waits*/) const override {}
  void step(device::Waits& /*waits*/, Instant /*now*/) override {}
  [[nodiscard]] bool has_left() const override { return false; }
  [[nodiscard]] Instant silent_since() const override { return kNever; }
  [[nodiscard]] std::uint64_t dropped() const override { return 0; }

 private:
  Writing& writing_;
  Instant& last_chance_;
};

/// A successor's first scan. It inherits a connection to each device but the last adapter.
class Successor : public testing::Test, Steward::Outside {
 protected:
  Successor() {
    IoMap io;
    io.couplers.resize(4);
    io.devices = {{.coupler = 0, .enip = EnipConnection{.originator = 1}},
                  {.coupler = 1},
                  {.coupler = 2, .enip = EnipConnection{}},
                  {.coupler = 3, .enip = EnipConnection{.originator = 1}}};
    PortOrders orders{.io = std::make_shared<IoMap>(io),
                      .period = 10ms,
                      .term = 1,
                      .lease = start + 11ms,
                      .cycle = 1,
                      .due = start + 4ms,
                      .fenced_due = start,
                      .may_be_late = true,
                      .next_scan = start + 10ms,
                      .served = 0b1111};
    orders.devices.assign(
        4, {{.writing = Writing::outputs, .watchdog = 60ms, .lease_length = 11ms}, 0, {1}});
    orders.devices.back().inherited = {};
    steward_.take(orders, start);
  }

  /// Gives the time of the next.
  Instant step(Instant now) {
    device::Waits waits;
    steward_.step(waits, now);
    steward_.await(waits);
    return waits.due();
  }

  const Instant start{1h};
  std::array<Writing, 4> writing{};
  std::array<Instant, 4> last_chances{};
  bool sleeps = false;

 private:
  std::unique_ptr<device::Driver> make_driver(const IoMap& /*io*/, std::size_t device,
                                              device::Listener& /*listener*/,
                                              const device::Memory& /*inherited*/) override {
    return std::make_unique<Idle>(writing.at(device), last_chances.at(device));
  }
  bool has_slept() override { return sleeps; }
  void publish(std::size_t /*device*/, const DeviceReport& /*report*/) override {}
  void tell(const IoMap& /*io*/, std::size_t /*device*/, const std::string& /*state*/) override {}

  Steward steward_{*this};
};

TEST_F(Successor, WaitsWithAllButAnAdapterWhoseNumbersFenceTheOldPrimary) {
  const Instant due = step(start);
  EXPECT_THAT(writing,
              ElementsAre(Writing::outputs, Writing::nothing, Writing::nothing, Writing::nothing));
  EXPECT_EQ(due, start + 4ms);
  step(due);
  EXPECT_THAT(writing, testing::Each(Writing::outputs));
}

TEST_F(Successor, LetsOnlyThatAdapterBeLateAndNotAfterASleep) {
  step(start + 20ms);
  EXPECT_THAT(last_chances,
              ElementsAre(start + 30ms, Instant::min(), Instant::min(), Instant::min()));
  sleeps = true;
  step(start + 21ms);
  EXPECT_THAT(last_chances, testing::Each(Instant::min()));
}

TEST_F(Successor, WakesOnceToReadJustBeforeTheNextScan) {
  EXPECT_EQ(step(start + 4ms), start + 9ms);
  EXPECT_GT(step(start + 8500us), start + 10ms);
}

}  // namespace
}  // namespace vplc::replica
