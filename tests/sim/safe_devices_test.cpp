// However a controller stops driving its stock devices, they get their safe values, and no lock or
// pulse is missed.
#include <numeric>

#include "host/spec.hpp"
#include "lab/sim/client.hpp"
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

using replica::Presence;

bool is_safe(Line& line) {
  return number_at(line.device(kMotor).log.back()) == 0 &&
         number_at(line.device(kValve).log.back()) == 0;
}

/// As `vplc host` does at SIGTERM.
void shut_down(World& world, std::uint32_t index) {
  Host& host = world.host(index);
  host.set_presence(Presence::shutting_down);
  world.run_until([&] { return host.vacated(); }, 3s);
  host.set_presence(Presence::departing);
  EXPECT_TRUE(world.run_until([&] { return host.vacated(); }, 12s));
  host.stop();
}

void make_valve_vital(plant::Controller& controller) {
  controller.io.couplers[kValve].status_offset.reset();
}

TEST(SafeDevices, AShutdownOfOneHostAfterTheOtherLeavesThemSafe) {
  std::vector<std::uint32_t> order(kHosts);
  std::iota(order.begin(), order.end(), 0);
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    Line line;
    for (const std::uint32_t host : std::span(order).first(kHosts - 2)) {
      shut_down(line.world, host);
      line.world.run_for(1s);
    }
    EXPECT_LE(line.longest_gap(), 2);
    shut_down(line.world, order[kHosts - 2]);
    EXPECT_TRUE(is_safe(line));
    shut_down(line.world, order.back());
    EXPECT_TRUE(is_safe(line));
  } while (std::ranges::next_permutation(order).found);
}

TEST(SafeDevices, TheLineRunsAgainOnceASecondHostIsBack) {
  Line line;
  for (std::uint32_t host = kTieBreaker; host > 0; --host) shut_down(line.world, host);
  line.world.host(2).start();
  EXPECT_TRUE(line.world.run_until([&] { return line.is_on(kValve); }, 3s));
  EXPECT_EQ(line.motor_starts(), 1);
}

TEST(SafeDevices, AHostThatGetsNoAnswersHaltsNothingAsItLeaves) {
  Line line;
  line.world.cut(line.world.to(kTieBreaker), 1min);
  shut_down(line.world, kTieBreaker);
  line.world.run_for(1s);
  EXPECT_LE(line.longest_gap(), 2);
}

TEST(SafeDevices, AShutdownWaitsForASlowOne) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Line line(seed, kPeriod,
              [](auto& controller) { controller.io.couplers[kValve].watchdog = 1s; });
    line.device(kValve).exchange_time = 170ms;
    EXPECT_TRUE(line.world.stop_cleanly());
    EXPECT_TRUE(is_safe(line)) << "seed " << seed;
  }
}

TEST(SafeDevices, AShutdownNamesOneThatSaysItTakesNoSafeValues) {
  Line line;
  line.device(kValve).takes_no_outputs = true;
  for (const std::uint32_t host : Bits(kAllHosts))
    line.world.host(host).set_presence(Presence::shutting_down);
  line.world.run_for(12s);
  CouplerSet left_on = 0;
  for (const std::uint32_t host : Bits(kAllHosts))
    left_on |= line.world.host(host).status(0).devices_left_on;
  EXPECT_EQ(left_on, only(kValve));
}

TEST(SafeDevices, AWaitForAStandbyLeavesThemSafe) {
  Line line(1, kPeriod, [](auto& controller) { controller.stop_on_standby_loss = true; });
  for (std::uint32_t host = 2; host < kHosts; ++host)
    line.world.host(host).set_presence(Presence::draining);
  line.world.run_for(1s);
  line.world.host(1).crash();
  line.world.run_for(3s);
  EXPECT_TRUE(is_safe(line));
}

TEST(SafeDevices, AFailureAtAnyMomentOfADrainLocks) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Line line(seed);
    line.world.host(0).set_presence(Presence::draining);
    while (line.world.primary(0) == 0) line.world.run_for(100us);
    line.world.run_for(between(line.world.random(), {}, kPeriod));
    line.device(kMotor).refusals = 1;
    line.world.run_for(500ms);
    EXPECT_FALSE(line.is_on(kMotor)) << "seed " << seed;
  }
}

TEST(SafeDevices, OneThatWasDarkAsItsControllerMovedIsLocked) {
  const auto runs_after_cut_from = [](std::uint64_t hosts) {
    Line line(1, kPeriod, [](auto& controller) { controller.io.couplers[kMotor].watchdog = 5s; });
    line.device(kMotor).cut_from = hosts;
    line.world.run_for(700ms);
    line.device(kMotor).cut_from = 0;
    line.world.host(0).crash();
    line.world.run_for(3s);
    return line.is_on(kMotor);
  };
  EXPECT_FALSE(runs_after_cut_from(kAllHosts));
  EXPECT_TRUE(runs_after_cut_from(1));
}

void command(Line& line, replica::RunCommand what) {
  EXPECT_EQ(write_tag(line.world, 0, "Bottles", 0, what), Outcome::done);
}

TEST(SafeDevices, OneThatAStoppedRunLeavesOnIsLockedAtTheNextStart) {
  const auto starts_after_leaving_on = [](std::optional<std::size_t> hung, Duration watchdog) {
    Line line(1, kPeriod, [&](plant::Controller& controller) {
      for (CouplerMap& coupler : controller.io.couplers) coupler.watchdog = watchdog;
    });
    const Duration usual = line.device(kMotor).exchange_time;
    if (hung) line.device(*hung).exchange_time = 11s;
    command(line, replica::RunCommand::stop);
    for (const std::uint32_t host : Bits(kAllHosts))
      line.world.host(host).set_presence(Presence::shutting_down);
    for (const std::uint32_t host : Bits(kAllHosts)) shut_down(line.world, host);
    if (hung) line.device(*hung).exchange_time = usual;
    line.world.run_for(12s);
    line.world.start_hosts();
    line.world.run_for(5s);
    command(line, replica::RunCommand::start);
    line.world.run_for(1s);
    EXPECT_TRUE(line.is_on(kValve));
    return line.is_on(kMotor);
  };
  for (const Duration watchdog : {1s, 20s}) {
    EXPECT_TRUE(starts_after_leaving_on(std::nullopt, watchdog));
    EXPECT_TRUE(starts_after_leaving_on(kValve, watchdog));
    EXPECT_FALSE(starts_after_leaving_on(kMotor, watchdog)) << to_ms(watchdog);
  }
}

TEST(SafeDevices, OneThatTripsAsAStoppedRunEndsIsLockedThoughItTakesSafeValuesLater) {
  Line line(1, kPeriod, [](auto& controller) { controller.io.couplers[kMotor].watchdog = 500ms; });
  const Duration usual = std::exchange(line.device(kMotor).exchange_time, 1s);
  command(line, replica::RunCommand::stop);
  for (const std::uint32_t host : Bits(kAllHosts))
    line.world.host(host).set_presence(Presence::shutting_down);
  line.world.run_for(700ms);
  line.device(kMotor).exchange_time = usual;
  EXPECT_TRUE(line.world.stop_cleanly());
  EXPECT_TRUE(is_safe(line));
  line.world.start_hosts();
  line.world.run_for(5s);
  command(line, replica::RunCommand::start);
  line.world.run_for(1s);
  EXPECT_TRUE(line.is_on(kValve));
  EXPECT_FALSE(line.is_on(kMotor));
}

TEST(SafeDevices, AResetFromBeforeAWaitOrASilenceDoesNotCount) {
  for (const std::size_t silent : {kValve, kMotor}) {
    Line line(1, kPeriod, make_valve_vital);
    line.device(kMotor).refusals = 1;
    line.world.run_for(200ms);
    wire::ScanId seen = line.newest_scan();
    line.device(silent).cut_from = kAllHosts;
    line.world.run_for(1500ms);
    if (silent == kMotor) seen = line.newest_scan();
    line.device(silent).cut_from = 0;
    ASSERT_TRUE(line.settles());
    EXPECT_FALSE(line.reset(seen)) << silent;
    EXPECT_TRUE(line.reset(line.newest_scan()));
  }
}

TEST(SafeDevices, APulseOutlastsAShortWaitForInputs) {
  Line line(1, kPeriod / 2, make_valve_vital);
  line.device(kValve).refusals = INT_MAX;
  for (const std::uint8_t level : {0, 1, 0}) {
    line.device(kMotor).inputs = {level};
    line.world.run_for(5 * kPeriod);
  }
  line.device(kValve).refusals = 0;
  ASSERT_TRUE(line.settles());
  line.world.run_for(5 * kPeriod);
  EXPECT_EQ(number_at(line.device(kValve).log.back(), 4), 1);
}

TEST(SafeDevices, ASlowNeighbourDelaysNoHandover) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Line line(seed, kPeriod,
              [](auto& controller) { controller.io.couplers[kValve].watchdog = 1s; });
    line.device(kValve).exchange_time = kPeriod * 5 / 4;
    line.world.run_for(between(line.world.random(), 500ms, 1s));
    const auto& log = line.device(kMotor).log;
    line.cut_from_devices(1);
    line.world.run_for(1ms);
    const std::size_t last = log.size() - 1;
    line.world.run_for(200ms);
    EXPECT_LE(to_ms(log.at(last + 1).time - log[last].time), to_ms(3 * kPeriod)) << "seed " << seed;
  }
}

TEST(SafeDevices, ScansThatOverrunLeaveThemSafe) {
  Line line(1, kPeriod, [](auto& controller) { controller.scan_cost = kPeriod / 4; });
  for (std::uint32_t host = 0; host < kHosts; ++host) line.world.host(host).set_slowdown(5);
  line.world.run_for(1s);
  EXPECT_TRUE(is_safe(line));
}

TEST(SafeDevices, AStandbyThatIsCutFromThemAndThePrimaryTripsNone) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Line line(seed);
    line.device(kMotor).exchange_time = kPeriod * 2 / 3;
    line.cut_from_devices(bit(1));
    line.world.cut(line.world.between_hosts(0, 1), 1s);
    line.world.run_for(500ms);
    EXPECT_TRUE(line.is_on(kMotor)) << "seed " << seed;
  }
}

TEST(SafeDevices, APrimaryThatIsCutFromThemHandsOverAtALongPeriod) {
  World world(setup_of(1, 12s, [](plant::Controller& controller) {
    controller.period = 12s;
    for (CouplerMap& coupler : controller.io.couplers) coupler.watchdog = 72s;
  }));
  world.start_hosts();
  world.run_for(10min);
  StockDevice& valve = world.stock()[{1, kValve}];
  const std::uint32_t primary = world.primary(0).value();
  valve.cut_from = bit(primary);
  world.run_for(24s);
  EXPECT_NE(valve.log.back().host, primary);
}

TEST(SafeDevices, ChangesOfPrimaryUseUpLittleOfAWatchdog) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Duration watchdog = 900ms + kPeriod / 10 * static_cast<int>(seed);
    Line line(seed, 2 * kPeriod,
              [&](auto& controller) { controller.io.couplers[kValve].watchdog = watchdog; });
    line.device(kValve).exchange_time = 1h;
    const Duration fed = line.device(kValve).log.back().time;
    for (const std::uint32_t host : {0, 1}) {
      line.device(kMotor).cut_from |= bit(host);
      line.world.run_for(200ms);
    }
    ASSERT_EQ(line.primary(), 2);
    line.world.run_for(fed + watchdog - kPeriod / 2 - line.world.now());
    EXPECT_TRUE(has_bit(line.world.status(0).valid_couplers, kValve)) << "seed " << seed;
  }
}

TEST(SafeDevices, ASuccessorFeedsTheSoundUnitsOfAGatewayBeforeItAsksADeadOne) {
  Line line;
  int& refusals = line.device(kValve).refusals = INT_MAX;
  line.world.run_for(200ms);
  line.world.host(0).crash();
  const int before = refusals;
  for (const Duration end = line.world.now() + 1s; line.device(kMotor).log.back().host == 0;) {
    ASSERT_LT(line.world.now(), end);
    line.world.run_for(100us);
  }
  EXPECT_EQ(refusals, before);
  line.world.run_for(5 * kPeriod);
  EXPECT_LT(refusals, before);
}

/// Its two programs differ in a third device, whose inputs are needed.
class GrowingLine {
 public:
  static constexpr std::uint32_t kTank = 2;
  /// The tank again, with other settings.
  static constexpr std::size_t kTwin = 3;

  GrowingLine() {
    world.start_hosts();
    EXPECT_TRUE(world.run_until([&] { return world.status(0).valid_couplers == 3; }, 10s));
    world.run_for(1s);
  }

  StockDevice& tank() { return world.stock()[{1, kTank}]; }
  /// For the program that does not run.
  void ask() {
    std::swap(from_, to_);
    for (std::uint32_t host = 0; host < 3; ++host)
      world.host(host).install({to_, from_, 4, revision_});
    ++revision_;
    world.run_for(kPeriod);
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      request.edition = host::edition_of(from_).id;
      request.change = {host::edition_of(to_).id,
                        st::plan_online_change(*from_.program, *to_.program)};
    };
    const std::uint32_t primary = world.primary(0).value_or(0);
    world.host(primary).submit({0, prepare, 1s, [](Outcome, const Request&) {}});
  }
  /// Tells the hosts that the tank, which is in use, has a watchdog of its own.
  void state_own_watchdog() {
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::offer;
      request.as_newest = true;
      request.offered = host::edition_of(to_);
      request.offered.provenance = {.revision = revision_ - 1, .self_stopping = only(kTank)};
    };
    for (std::uint32_t host = 0; host < 3; ++host)
      world.host(host).submit({0, prepare, 1s, [](Outcome, const Request&) {}});
    world.run_for(5 * kPeriod);
  }
  bool has_changed() { return world.status(0).edition == host::edition_of(to_).id; }
  /// The next change goes to this other program.
  void aim_at(std::size_t program) { from_ = world.setup().other_programs[program]; }
  void change() {
    ask();
    EXPECT_TRUE(world.run_until([&] { return has_changed(); }, 1s));
  }
  bool runs_without_tank() {
    const replica::SeatStatus status = world.status(0);
    return has_changed() && !status.lacks_inputs && !has_bit(status.valid_couplers, kTank);
  }

  World world{make_setup()};

 private:
  static Setup make_setup() {
    Setup setup = setup_of(1, kPeriod, [](plant::Controller& controller) {
      IoMap& io = controller.io;
      io.couplers.push_back({.inputs = {4, 1},
                             .outputs = {12, 4},
                             .safe_outputs = Bytes(4, 0xEE),
                             .watchdog = 20 * kPeriod});
      io.devices.push_back({.coupler = kTank, .poll = kPeriod});
      io.couplers.push_back(io.couplers[kTank]);
      io.couplers[kTwin].status_offset = 5;
      io.devices.push_back({.coupler = kTwin, .poll = kPeriod});
      io.devices[kTank].address.port = io.devices[kTwin].address.port = 502;
      io.added = io.removed = only(kTank) | only(kTwin);
    });
    setup.other_programs = {setup.programs[0], setup.programs[0]};
    setup.other_programs[0].rewired = only(kTank);
    setup.other_programs[1].rewired = only(kTwin);
    return setup;
  }

  plant::Loaded from_ = world.setup().other_programs[0];
  plant::Loaded to_ = world.setup().programs[0];
  std::uint64_t revision_ = 1;
};

TEST(SafeDevices, NoProgramRunsWithoutANewOneThatFailsAroundTheChange) {
  for (Duration delay{}; delay < 8 * kPeriod; delay += kPeriod / 2) {
    GrowingLine line;
    line.ask();
    line.world.run_for(delay);
    line.tank().refusals = INT_MAX;
    EXPECT_FALSE(line.world.run_until([&] { return line.runs_without_tank(); }, 200ms));
  }
}

TEST(SafeDevices, NoProgramRunsWithoutOneThatARollbackBringsBack) {
  GrowingLine line;
  line.change();
  line.change();
  line.world.run_for(5 * kPeriod);
  line.change();
  EXPECT_TRUE(has_bit(line.world.status(0).valid_couplers, GrowingLine::kTank));
}

TEST(SafeDevices, ARemovedOneThatMissesARequestIsTriedAgain) {
  GrowingLine line;
  line.change();
  line.world.run_for(5 * kPeriod);
  line.tank().cut_from = kAllHosts;
  line.change();
  line.world.run_for(5 * kPeriod);
  line.tank().cut_from = 0;
  line.world.run_for(100ms);
  line.tank().refusals = 30;
  line.world.run_for(3s);
  EXPECT_EQ(line.tank().log.back().outputs, Bytes(4, 0xEE));
}

TEST(SafeDevices, ARemovedOneWithNoWatchdogOfItsOwnIsTriedUntilItAnswers) {
  GrowingLine line;
  line.change();
  line.world.run_for(5 * kPeriod);
  line.tank().cut_from = kAllHosts;
  line.change();
  line.world.run_for(70s);
  EXPECT_NE(line.tank().log.back().outputs, Bytes(4, 0xEE));
  line.tank().cut_from = 0;
  line.world.run_for(3s);
  EXPECT_EQ(line.tank().log.back().outputs, Bytes(4, 0xEE));
  EXPECT_FALSE(line.world.status(0).owes_removed);
}

TEST(SafeDevices, ARemovedOneWithAWatchdogOfItsOwnIsGivenUpThoughAllHostsHaveRestarted) {
  GrowingLine line;
  line.change();
  line.state_own_watchdog();
  line.tank().cut_from = kAllHosts;
  line.change();
  for (std::uint32_t host = 0; host < 3; ++host) {
    line.world.host(host).crash();
    line.world.run_for(1s);
    line.world.host(host).start();
    line.world.run_for(5s);
  }
  EXPECT_TRUE(line.world.status(0).owes_removed);
  line.world.run_for(65s);
  EXPECT_EQ(line.world.status(0).role, replica::Role::primary);
  EXPECT_FALSE(line.world.status(0).owes_removed);
}

TEST(SafeDevices, OneThatIsAddedAgainGetsNothingWhileItsRemovedSelfIsTried) {
  for (const int refusals : {300, INT_MAX}) {
    GrowingLine line;
    line.change();
    line.world.run_for(5 * kPeriod);
    line.tank().refusals = refusals;
    line.change();
    line.world.run_for(100ms);
    line.aim_at(1);
    line.change();
    const StockDevice& twin = line.world.stock()[{1, GrowingLine::kTwin}];
    ASSERT_TRUE(line.world.run_until([&] { return !twin.log.empty(); }, 11s));
    EXPECT_EQ(line.tank().log.back().outputs == Bytes(4, 0xEE), refusals != INT_MAX);
    const std::pair tried(line.tank().refusals, line.tank().log.size());
    line.world.run_for(2s);
    EXPECT_EQ(std::pair(line.tank().refusals, line.tank().log.size()), tried);
    EXPECT_TRUE(has_bit(line.world.status(0).valid_couplers, GrowingLine::kTwin));
  }
}

}  // namespace
}  // namespace vplc::sim::stock
