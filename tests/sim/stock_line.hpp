// A controller that drives stock devices itself, judged by the logs of those devices.
#pragma once

#include <gmock/gmock.h>

#include "base/file.hpp"
#include "lab/sim/small_plant.hpp"
#include "lab/sim/world.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim::stock {

using namespace std::chrono_literals;
using replica::Outcome;
using replica::Request;

inline constexpr Duration kPeriod = 10ms;
inline constexpr Duration kOwnWatchdog = 8 * kPeriod;
/// The motor is set to stay safe, and has the latched input.
inline constexpr std::size_t kMotor = 0;
inline constexpr std::size_t kValve = 1;

inline constexpr std::string_view kSource = R"(
PROGRAM Line
VAR
    Bottle AT %IX0.0 : BOOL;
    ToMotor AT %QD0 : UDINT;
    ToValve AT %QD8 : UDINT;
    Shown AT %QD12 : UDINT;
    Was : BOOL;
END_VAR
VAR RETAIN Scans, Bottles : UDINT; END_VAR
    Scans := Scans + 1;
    IF Bottle AND NOT Was THEN Bottles := Bottles + 1; END_IF;
    Was := Bottle;
    ToMotor := Scans;
    ToValve := Scans;
    Shown := Bottles;
END_PROGRAM
)";

/// Every history runs on three hosts with one standby, and again on four with two. See
/// CMakeLists.txt.
inline const bool kHasTwoStandbys =
    std::getenv("VPLC_TWO_STANDBYS") != nullptr;  // NOLINT(concurrency-mt-unsafe)
inline const std::uint32_t kHosts = kHasTwoStandbys ? 4 : 3;
inline const std::uint64_t kAllHosts = bit(kHosts) - 1;
/// It votes, and has no copy while all is well.
inline const std::uint32_t kTieBreaker = kHosts - 1;

inline plant::Loaded compile() {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "line.st", kSource);
  const auto program = st::compile({folder.path() / "line.st"}, {.cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  return {program, std::make_shared<Bytes>(image.begin(), image.end())};
}

using Tweak = std::function<void(plant::Controller&)>;

/// In three seeds of four, the racks of four hosts are as a placement has them. In the others the
/// tie-breaker shares the primary's, so that three witnesses vote.
inline void give_two_standbys(Setup& setup) {
  setup.plant.controllers[0].standbys = 2;
  std::vector<plant::Host>& hosts = setup.plant.hosts;
  if (hosts.size() == 4 && setup.seed % 4 != 0)
    hosts[3].rack = std::exchange(hosts[2].rack, hosts[1].rack);
}

inline Setup setup_of(std::uint64_t seed, Duration poll, const Tweak& tweak,
                      std::uint32_t hosts = kHosts) {
  static const plant::Loaded program = compile();
  Setup setup = small_plant({.hosts = hosts, .period = kPeriod, .coordinator = true}, seed);
  setup.programs = {program};
  if (kHasTwoStandbys) give_two_standbys(setup);
  IoMap& io = setup.plant.controllers[0].io;
  for (std::uint32_t number = 0; number < 2; ++number) {
    io.couplers.push_back({.inputs = {number, 1},
                           .outputs = {8 * number, 8},
                           .safe_outputs = Bytes(8),
                           .watchdog = 6 * kPeriod,
                           .status_offset = 2 + number,
                           .stay_safe = number == kMotor});
    io.devices.push_back({.coupler = number, .poll = poll});
  }
  io.couplers[kMotor].latched_bits = {0};
  if (tweak) tweak(setup.plant.controllers[0]);
  return setup;
}

inline std::uint32_t number_at(const StockDevice::Write& write, std::size_t offset = 0) {
  std::uint32_t number = 0;
  std::memcpy(&number, &write.outputs[offset], sizeof number);
  return number;
}

/// It runs, with the motor reset, at a random phase.
class Line {
 public:
  explicit Line(std::uint64_t seed = 1, Duration poll = kPeriod * 3 / 2, const Tweak& tweak = {})
      : Line(setup_of(seed, poll, tweak), [](World&) {}) {}
  /// `prepare` is called while the hosts are down.
  Line(Setup setup, const std::function<void(World&)>& prepare) : world(std::move(setup)) {
    prepare(world);
    world.start_hosts();
    EXPECT_TRUE(settles());
    EXPECT_FALSE(is_on(kMotor));
    EXPECT_TRUE(reset(newest_scan()));
    world.run_for(between(world.random(), 3 * kPeriod, 4 * kPeriod));
    since_ = world.now();
  }
  ~Line() {
    for (const std::size_t number : {kMotor, kValve}) expect_order(device(number));
    EXPECT_THAT(world.auditor().failures(), testing::IsEmpty());
  }

  StockDevice& device(std::size_t number) { return world.stock()[{1, number}]; }
  std::uint32_t primary() { return world.primary(0).value(); }
  void cut_from_devices(std::uint64_t hosts) {
    device(kMotor).cut_from = device(kValve).cut_from = hosts;
  }
  bool is_on(std::size_t number) {
    const auto& log = device(number).log;
    return !log.empty() && number_at(log.back()) != 0 &&
           world.now() < log.back().time + kOwnWatchdog;
  }
  /// It is at home, with its standbys, its voters and both devices.
  bool settles() {
    world.run_for(10 * kPeriod);
    const auto is_whole = [&] {
      const replica::SeatStatus status = world.status(0);
      const bool has_group = world.layout()->controllers[0].seats.size() == 3
                                 ? status.witnesses == 7
                                 : has_bit(status.witnesses, 3) && status.second_standby == 2;
      return world.primary(0) == 0 && world.standby(0) == 1 && has_group &&
             status.valid_couplers == world.setup().plant.controllers[0].io.all() && is_on(kValve);
    };
    return world.run_until(is_whole, 200s);
  }
  wire::ScanId newest_scan() { return {world.status(0).epoch, world.status(0).cycle}; }
  /// Whether the motor is free afterwards.
  bool reset(wire::ScanId seen) {
    bool is_free = false;
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      request.reset = {only(kMotor), seen};
    };
    const auto answered = [&](Outcome outcome, const Request& request) {
      is_free = outcome == Outcome::done && request.reset.value().still_locked == 0;
    };
    world.call(primary(), {0, prepare, 2s, answered});
    return is_free;
  }

  void measure_from_now() { since_ = world.now(); }
  /// In periods, between two new values at either device. A safe value counts as for ever.
  double longest_gap() {
    Duration longest{};
    for (const std::size_t number : {kMotor, kValve}) {
      StockDevice::Write last{since_, 0, Bytes(8)};
      for (const StockDevice::Write& write : device(number).log) {
        if (write.time > since_ && number_at(write) == 0) return HUGE_VAL;
        if (number_at(write) == number_at(last)) continue;
        if (write.time > since_) longest = std::max(longest, write.time - last.time);
        last = write;
      }
      longest = std::max(longest, world.now() - last.time);
    }
    return to_ms(longest) / to_ms(kPeriod);
  }
  /// How often the motor has come on, after `safe` or after its own watchdog.
  int motor_starts() {
    int starts = 0;
    Duration on_until{};
    for (const StockDevice::Write& write : device(kMotor).log) {
      starts += number_at(write) != 0 && write.time >= on_until ? 1 : 0;
      on_until = number_at(write) != 0 ? write.time + kOwnWatchdog : Duration();
    }
    return starts;
  }

  World world;
  bool may_go_back = false;

 private:
  void expect_order(const StockDevice& which) {
    std::uint32_t newest = 0;
    const StockDevice::Write* last = nullptr;
    for (const StockDevice::Write& write : which.log) {
      ASSERT_TRUE(number_at(write) == 0 || number_at(write) >= newest || may_go_back)
          << "seed " << world.setup().seed << " at " << to_ms(write.time);
      ASSERT_TRUE(last == nullptr || last->host == write.host || write.sequence != 0 ||
                  write.time > last->time + kPeriod / 10)
          << "two writers, seed " << world.setup().seed << " at " << to_ms(write.time);
      newest = std::max(newest, number_at(write));
      last = &write;
    }
  }

  Duration since_{};
};

/// How often the controller has moved in that time.
inline int moves_during(Line& line, Duration time) {
  int moves = 0;
  for (const Duration end = line.world.now() + time; line.world.now() < end;) {
    const std::optional<std::uint32_t> before = line.world.primary(0);
    const auto has_moved = [&] { return line.world.primary(0) && line.world.primary(0) != before; };
    moves += line.world.run_until(has_moved, end - line.world.now()) ? 1 : 0;
  }
  return moves;
}

}  // namespace vplc::sim::stock
