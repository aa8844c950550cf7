// The drivers' clock is the test's own, and far ahead of the machine's, so no stall ends a lease.
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstring>
#include <functional>

#include "base/random.hpp"
#include "device/enip/driver.hpp"
#include "device/sockets.hpp"
#include "os/clock.hpp"

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;
using device::Writing;

constexpr Duration kRpi = 10ms;
constexpr Duration kLease = 23ms;
constexpr std::uint32_t kInputId = 7;

/// Drivers that go on with one connection, and its adapter, with one byte each way.
class EnipDriver : public testing::Test, device::Listener {
 protected:
  EnipDriver() {
    device::bind_to(adapter_, {ip_ + 1, kIoPort});
    const std::array<std::uint32_t, 6> grant{ip_, 1, kInputId, kRpi / 1us, kRpi / 1us, kIoPort};
    std::memcpy(memory.data(), grant.data(), sizeof grant);
    take_over();
  }

  void take_over() {
    driver.reset();
    driver = std::make_unique<Driver>(
        filters_, stations_, Address{ip_ + 1, 1}, connection,
        CouplerMap{.inputs = {0, 1}, .outputs = {0, 1}, .safe_outputs = {0}, .watchdog = 120ms},
        static_cast<Listener&>(*this), memory);
  }

  void scan(Writing writing) {
    driver->lease(now + kLease);
    driver->order({.writing = writing, .outputs = {1}, .number = ++cycle_, .lease_length = kLease});
    step();
  }

  /// Its orders come when their lease has ended.
  void late_scan(Instant last_chance) {
    driver->lease(now);
    driver->give_last_chance(last_chance);
    driver->order(
        {.writing = Writing::outputs, .outputs = {1}, .number = ++cycle_, .lease_length = kLease});
    step();
  }

  void step() {
    driver->hurry();
    driver->step(waits_, now);
    stations_.outbox.flush();
  }

  /// A scan, and inputs one RPI later.
  void exchange(Writing writing) {
    scan(writing);
    produce();
  }

  void lose(std::uint32_t count) {
    produced_ += count;
    readings_ += count;
  }

  void produce(bool runs = true) {
    now += kRpi;
    Bytes packet;
    write_outputs(packet, {{.has_output_header = true}}, kInputId, ++produced_, runs, Bytes{0});
    const sockaddr_in peer = device::name_of({ip_, kIoPort});
    sendto(adapter_.get(), packet.data(), packet.size(), 0,
           reinterpret_cast<const sockaddr*>(&peer), sizeof peer);
    for (const Instant end = os::now() + 60s; readings_ < produced_; stations_.outbox.flush()) {
      ASSERT_LT(os::now(), end);
      driver->await(waits_);
      waits_.until(end);
      waits_.wait();
      driver->step(waits_, now);
    }
  }

  /// Of the packets that have come to the adapter.
  std::vector<std::uint32_t> take_numbers() {
    std::vector<std::uint32_t> numbers;
    std::array<std::uint8_t, 64> room{};
    while (const auto arrival = device::receive_from(adapter_, room)) {
      const Terms mirrored{{.has_input_header = true}, 1};
      numbers.push_back(read_inputs(arrival->bytes, mirrored).value_or(Inputs()).number);
    }
    return numbers;
  }

 private:
  void on_reading(const device::Reading& taken) override {
    reading = taken;
    ++readings_;
  }
  void on_failure(bool /*was_connected*/) override { ++failures; }
  void on_state(const std::string& state) override {
    if (may_be_absent) {
      readings_ = produced_;
    } else {
      EXPECT_EQ(state, "in service");
    }
  }

  /// The port is fixed, so each process has addresses of its own.
  const std::uint32_t ip_ = 0x7F00'0001 + 4 * static_cast<std::uint32_t>(getpid());
  os::Descriptor adapter_{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  device::Filters filters_;
  Stations stations_{filters_};
  device::Waits waits_;
  std::uint64_t cycle_ = 0;
  std::uint32_t produced_ = 0;
  std::uint32_t readings_ = 0;

 protected:
  const EnipConnection connection{
      .originator = ip_, .rpi = kRpi, .timeout_code = 2, .has_input_header = true};
  bool may_be_absent = false;
  int failures = 0;
  Instant now = os::now() + 24h;
  device::Memory memory{};
  std::unique_ptr<Driver> driver;
  device::Reading reading;
};

TEST_F(EnipDriver, SendsALateScanOnceAndBelowAnySuccessorsNumbers) {
  exchange(Writing::outputs);
  memory = driver->memory();
  take_numbers();
  late_scan(now);
  EXPECT_EQ(take_numbers().size(), 0);
  late_scan(now + 30ms);
  now += 2 * kRpi;
  step();
  const std::vector<std::uint32_t> late = take_numbers();
  ASSERT_EQ(late.size(), 1);

  take_over();
  late_scan(now + 30ms);
  const std::vector<std::uint32_t> successors = take_numbers();
  ASSERT_EQ(successors.size(), 1);
  EXPECT_GT(successors[0], late[0]);
}

TEST_F(EnipDriver, CallsAnAdapterSafeOnlyOnceItHasOutlivedItsTimeoutOnSafeValues) {
  const std::vector<std::function<void()>> doubts{[&] {
                                                    exchange(Writing::outputs);
                                                    EXPECT_TRUE(reading.is_unconfirmed);
                                                  },
                                                  [&] { take_over(); }};
  for (const auto& doubt : doubts) {
    doubt();
    for (const Instant end = now + connection.timeout(); now <= end;) {
      exchange(Writing::safe);
      ASSERT_FALSE(reading.is_safe());
    }
    for (const Instant end = now + connection.timeout() / 2; now <= end;) exchange(Writing::safe);
    EXPECT_TRUE(reading.is_safe());
  }
}

TEST_F(EnipDriver, LetsAnAdapterReturnAfterItsTimeoutThoughItMayHoldAnEarlierConnectionsOutputs) {
  constexpr std::size_t kMayHold = 22;
  memory[kMayHold] = 1;
  take_over();
  exchange(Writing::safe);
  EXPECT_FALSE(reading.is_reopened);
  for (const Instant end = now + 2 * connection.timeout(); now <= end;) exchange(Writing::safe);
  EXPECT_TRUE(reading.is_reopened);
  EXPECT_FALSE(reading.is_safe());
}

TEST_F(EnipDriver, TellsOfMoreThanOneMissingPacket) {
  for (const std::uint32_t missing : {0, 1, 2, 0}) {
    lose(missing);
    exchange(Writing::outputs);
    EXPECT_EQ(reading.follows_a_gap, missing > 1);
  }
}

TEST_F(EnipDriver, GoesByTheIntervalThatWasGranted) {
  const std::uint32_t granted = 3 * kRpi / 1us;
  std::memcpy(&memory[16], &granted, sizeof granted);
  take_over();
  for (const Instant end = now + 3 * connection.timeout(); now <= end;) exchange(Writing::safe);
  EXPECT_FALSE(reading.is_safe());
  for (const Instant end = now + connection.timeout(); now <= end;) exchange(Writing::safe);
  EXPECT_TRUE(reading.is_safe());
}

TEST_F(EnipDriver, FailsIfTheInputsThatItInheritsAreIdle) {
  may_be_absent = true;
  scan(Writing::outputs);
  produce(false);
  EXPECT_EQ(failures, 1);
}

TEST_F(EnipDriver, DatesTheSecondOfTwoInputsByTheLastOutputs) {
  exchange(Writing::outputs);
  now += kRpi / 2;
  const Instant sent = now;
  exchange(Writing::outputs);
  produce();
  EXPECT_EQ(reading.began, sent);
}

TEST_F(EnipDriver, SendsEachScansOutputsAtOnceWhateverWentBefore) {
  for (const Duration pause : {0ms, 1ms, 0ms, 9ms, 10ms, 11ms}) {
    now += pause;
    scan(Writing::outputs);
    EXPECT_EQ(take_numbers().size(), 1U);
    step();
    EXPECT_EQ(take_numbers().size(), 0U);
  }
  now += kRpi * 9 / 8;
  step();
  EXPECT_EQ(take_numbers().size(), 1U);
}

TEST_F(EnipDriver, NeverRepeatsANumberHoweverQuicklyTakeoversFollow) {
  Random random(1);
  std::uint32_t last = 0;
  for (int term = 0; term < 200; ++term) {
    take_over();
    if (random.chance(0.3)) {
      exchange(Writing::outputs);
      memory = driver->memory();
    }
    for (std::uint64_t scans = 1 + random.next() % 3; scans > 0; --scans) {
      scan(Writing::outputs);
      for (const Instant end = now + kLease; now < end; now += 500us) step();
    }
    for (const std::uint32_t number : take_numbers())
      ASSERT_LT(std::exchange(last, number), number);
  }
  EXPECT_GT(last, 200U);
}

}  // namespace
}  // namespace vplc::enip
