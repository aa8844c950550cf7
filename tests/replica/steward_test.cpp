#include "replica/devices/steward.hpp"

#include <gtest/gtest.h>

#include "replica/devices/lease.hpp"

namespace vplc::replica {
namespace {

using namespace std::chrono_literals;

/// Counts the steps in which it could send.
struct Sender final : device::Driver {
  explicit Sender(int& count) : sent(count) {}

  void lease(Instant time) override { until = time; }
  void order(const device::Orders& /*orders*/) override {}
  void hurry() override {}
  void leave() override {}
  void await(device::Waits& /*waits*/) const override {}
  void step(device::Waits& /*waits*/, Instant now) override { sent += now < until ? 1 : 0; }
  [[nodiscard]] bool has_left() const override { return false; }
  [[nodiscard]] Instant silent_since() const override { return kNever; }
  [[nodiscard]] std::uint64_t dropped() const override { return 0; }

  int& sent;
  Instant until = Instant::min();
};

struct Machine final : Steward::Outside {
  std::unique_ptr<device::Driver> make_driver(const IoMap& /*io*/, std::size_t /*device*/,
                                              device::Listener& /*listener*/,
                                              const device::Memory& /*inherited*/) override {
    return std::make_unique<Sender>(sent);
  }
  void publish(std::size_t /*device*/, const DeviceReport& /*report*/) override {}
  void tell(const IoMap& /*io*/, std::size_t /*device*/, const std::string& /*state*/) override {}
  bool has_slept() override { return std::exchange(slept, false); }

  int sent = 0;
  bool slept = false;
};

TEST(Steward, SendsNothingAfterASleepUntilAScanHasBegunSince) {
  Machine machine;
  Steward steward(machine);
  device::Waits waits;
  const auto io = std::make_shared<IoMap>();
  io->couplers.resize(1);
  PortOrders orders{.io = io, .period = 1s, .served = 1, .devices = {{}}};
  const auto sends = [&](Duration now, std::optional<Duration> scan_began) {
    if (scan_began) {
      orders.lease = Instant(*scan_began) + Lease::length(orders.period);
      steward.take(orders, Instant(now));
    }
    steward.step(waits, Instant(now));
    return std::exchange(machine.sent, 0) > 0;
  };
  EXPECT_TRUE(sends(10ms, 0s));
  machine.slept = true;
  EXPECT_FALSE(sends(1010ms, std::nullopt));
  EXPECT_FALSE(sends(1020ms, 1s));
  EXPECT_TRUE(sends(2010ms, 2s));
}

}  // namespace
}  // namespace vplc::replica
