// Presses, in a program with every kind of task. Each task counts the edges of each button, and the
// reference run checks every scan.
#include <fmt/core.h>

#include "base/file.hpp"
#include "replica/calls/pressing.hpp"
#include "sim/outage.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using replica::Edition;
using replica::Request;
using replica::RunCommand;

/// Buttons 0 and 1 are starts, and the others stops. `Rest` resets `Taken` amid its run.
constexpr std::string_view kSource = R"(
VAR_GLOBAL {} Keys : ARRAY[0..6] OF BOOL; Taken, Never : BOOL; END_VAR
FUNCTION_BLOCK Counter
VAR_INPUT In : BOOL; END_VAR
VAR RETAIN Was : BOOL; Edges, Runs : DINT; END_VAR
    IF In THEN Runs := Runs + 1; END_IF;
    IF In AND NOT Was THEN Edges := Edges + 1; END_IF;
    Was := In;
END_FUNCTION_BLOCK
FUNCTION_BLOCK Station VAR Key AT %M* : BOOL; END_VAR END_FUNCTION_BLOCK
PROGRAM Quick VAR Scans AT %QW2 : UINT; END_VAR Scans := Scans + 1; END_PROGRAM
PROGRAM Counting
VAR Of_ : ARRAY[0..6] OF Counter; END_VAR VAR_TEMP i : DINT; END_VAR
    FOR i := 0 TO 6 DO Of_[i](In := Keys[i]); END_FOR;
END_PROGRAM
PROGRAM Long
VAR Of_ : ARRAY[0..6] OF Counter; Take : Counter; Rounds : INT; END_VAR
VAR_TEMP i, Sum : DINT; END_VAR
    FOR i := 0 TO 6 DO Of_[i](In := Keys[i]); END_FOR;
    Take(In := Taken);
    Rounds := Rounds + 1;
    IF Taken THEN Taken := FALSE; END_IF;
    FOR i := 1 TO 1500 + 500 * (Take.Edges MOD 3) DO Sum := Sum + i; END_FOR;
END_PROGRAM
PROGRAM Roundabout
VAR Panel : Station; Wired : Counter; END_VAR
    Wired(In := Panel.Key);
END_PROGRAM
VAR_GLOBAL Where : REF_TO BOOL; END_VAR
PROGRAM Owner VAR Own : BOOL; END_VAR Where := REF(Own); END_PROGRAM
PROGRAM Pointing VAR Pointed : Counter; END_VAR Pointed(In := Where^); END_PROGRAM
CONFIGURATION C
    TASK First(INTERVAL := T#2ms, PRIORITY := 0);
    TASK Middle(INTERVAL := T#14ms); TASK Slow(INTERVAL := T#40ms);
    TASK Either(INTERVAL := T#22ms, SINGLE := Never); TASK Rest(CONTINUOUS := TRUE, SLICE := 900);
    TASK Far(INTERVAL := T#18ms);
    PROGRAM Q : Quick; PROGRAM O WITH First : Owner; PROGRAM A : Counting;
    PROGRAM B WITH Middle : Counting; PROGRAM D WITH Slow : Counting;
    PROGRAM E WITH Either : Counting; PROGRAM F WITH Rest : Long;
    PROGRAM G WITH Slow : Roundabout; PROGRAM H WITH Far : Pointing;
    VAR_CONFIG G.Panel.Key AT %MX0.1 : BOOL; END_VAR
END_CONFIGURATION
)";
constexpr std::array kTasks{"A", "B", "D", "E", "F"};
constexpr int kFirstStop = 2;
constexpr int kKeys = 7;

Edition compile(std::string_view added, Level rules) {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "keys.st", fmt::format(kSource, added));
  st::CompileOptions options{.period = 2ms, .cache_folder = folder.path()};
  options.dialect.rules = rules;
  const auto program = st::compile({folder.path() / "keys.st"}, options);
  const ByteView image = program->initial_image();
  return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
}

/// The second has its buttons in other places, and the newest rules.
const std::array<Edition, 2>& editions_of(Level rules) {
  static std::map<Level, std::array<Edition, 2>> all;
  if (!all.contains(rules))
    all[rules] = {compile("", rules), compile("Added : ARRAY[1..99] OF DINT;", kNewestLevel)};
  return all[rules];
}

std::string key(int number) {
  return fmt::format("Keys[{}]", number);
}

/// A write, as the API prepares it.
struct Write {
  std::vector<std::string> buttons;
  bool stops = false;
  std::uint64_t id = 0;
  std::optional<std::uint32_t> stop_mark;
};

class Plant : public Scenario {
 public:
  explicit Plant(Level rules, std::uint64_t seed = 1, Level level = kNewestLevel)
      : Scenario(kShape, setup_for(editions_of(rules), seed, level)),
        editions_(editions_of(rules)) {
    world.excuse_deadlines();
  }

  /// With the id that a client would get now.
  Write write_of(std::vector<std::string> buttons, bool stops) {
    return {std::move(buttons), stops, world.random().next() | 1, world.status(0).stop_mark};
  }
  Write write_of(int number) { return write_of({key(number)}, number >= kFirstStop); }

  Call call_for(const Write& write) const {
    const auto prepare = [write, edition = running()](Request& request) {
      request.kind = Request::Kind::write;
      request.id = write.id;
      request.edition = edition.id;
      request.stop_mark = write.stop_mark;
      request.intent = {.stops = write.stops, .starts = !write.stops, .only_stops = write.stops};
      for (const std::string& name : write.buttons) {
        st::Button button = st::button_for(*edition.program, edition.program->find_tag(name));
        button.value = button.momentary = 1;
        button.stops = write.stops ? 1 : 0;
        request.presses.push_back(button);
        wire::append_patch(request.bytes, {button.offset(), button.mask(), Bytes{0}});
      }
    };
    return {0, prepare, 1s};
  }

  /// Repeats it as a relay does.
  Outcome make(const Write& write) {
    for (int attempt = 0; attempt < 1000; ++attempt) {
      const std::optional<std::uint32_t> primary = world.primary(0);
      const Outcome outcome =
          primary ? world.call(*primary, call_for(write)) : Outcome::not_primary;
      if (outcome != Outcome::not_yet && outcome != Outcome::not_primary &&
          outcome != Outcome::timed_out && outcome != Outcome::no_standby &&
          outcome != Outcome::not_saved)
        return outcome;
      run_periods(1);
    }
    return Outcome::timed_out;
  }
  Outcome press(int number) { return make(write_of(number)); }

  /// Sends it once, and does not wait.
  std::shared_ptr<std::optional<Outcome>> send(const Write& write) {
    auto outcome = std::make_shared<std::optional<Outcome>>();
    Call call = call_for(write);
    call.answered = [outcome](Outcome end, const Request& /*request*/) { *outcome = end; };
    host(world.primary(0).value()).submit(std::move(call));
    return outcome;
  }

  void command(RunCommand which) {
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      request.command = which;
    };
    ASSERT_EQ(world.call(world.primary(0).value(), {0, prepare, 3s}), Outcome::done);
  }

  void deploy() {
    const Edition& from = editions_[0];
    const Edition& to = editions_[1];
    for (const std::uint32_t each : {0, 1, 2}) {
      const auto offer = [&](Request& request) {
        request.kind = Request::Kind::offer;
        request.offered = to;
      };
      ASSERT_EQ(world.call(each, {0, offer, 1s}), Outcome::done);
    }
    const auto change = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = to.id;
      request.edition = from.id;
      request.change = {to.id, st::plan_online_change(*from.program, *to.program)};
    };
    ASSERT_EQ(world.call(world.primary(0).value(), {0, change, 3s}), Outcome::done);
    running_ = 1;
  }

  void cut_power() {
    black_out(*this);
    world.start_hosts();
    world.run_for(2s);
    ASSERT_TRUE(world.resume(0));
    ASSERT_TRUE(world.run_until([&] { return world.primary(0).has_value(); }, 3s));
  }

  std::string get(const std::string& name) {
    const st::Tag tag = running().program->find_tag(name);
    std::string text;
    const auto prepare = [&](Request& request) {
      request.bytes.resize(tag.region.size);
      request.region = tag.region;
    };
    const auto answered = [&](Outcome /*outcome*/, const Request& request) {
      text = running().program->format(tag, request.bytes);
    };
    EXPECT_EQ(world.call(world.primary(0).value(), {0, prepare, 1s, answered}), Outcome::done);
    return text;
  }
  /// Of each task, once all have had time to see the key.
  std::string edges(int number) {
    run_periods(120);
    std::string all;
    for (const char* task : kTasks) all += get(fmt::format("{}.Of_[{}].Edges", task, number));
    return all;
  }

 private:
  static inline const Shape kShape{.scan_cost = 200us, .clients = 0};

  static Setup setup_for(const std::array<Edition, 2>& both, std::uint64_t seed, Level level) {
    Setup setup = small_plant(kShape, seed);
    setup.plant.level = level;
    setup.programs = {{both[0].program, both[0].initial_image}};
    setup.other_programs = {{both[1].program, both[1].initial_image}};
    return setup;
  }
  [[nodiscard]] const Edition& running() const { return editions_[running_]; }

  const std::array<Edition, 2>& editions_;
  std::size_t running_ = 0;
};

/// By the rules that the program was compiled with.
class Press : public testing::TestWithParam<Level> {};
INSTANTIATE_TEST_SUITE_P(Rules, Press, testing::Values(Level::k0_8, Level::k0_9),
                         [](const auto& each) { return each.index == 0 ? "OneView" : "OwnViews"; });

TEST_P(Press, EachTaskCountsEachOneThroughHaltsTakeoversAndADeploy) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Plant plant(GetParam(), seed);
    Random& random = plant.world.random();
    std::array<int, kKeys> presses{};
    for (int step = 0; step < 36; ++step) {
      const int number = static_cast<int>(random.below(4));
      if (presses[number] == 9) continue;
      const std::uint32_t primary = plant.world.primary(0).value();
      const std::uint64_t event = random.below(8);
      if (step == 24) plant.deploy();
      if (event == 0) plant.host(primary).freeze_after(random.below(60), 100ms);
      const bool halts = event == 1 && number >= kFirstStop;
      if (halts) plant.command(RunCommand::stop);
      ASSERT_EQ(plant.press(number), Outcome::done) << "seed " << seed << ", step " << step;
      ++presses[number];
      if (halts) {
        plant.command(RunCommand::start);
        plant.run_periods(60);
      }
      if (event == 0) {
        plant.run_periods(100);
        ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 20s));
      }
      if (event == 2) plant.run_periods(static_cast<double>(random.below(30)));
    }
    for (int number = 0; number < 4; ++number) {
      EXPECT_EQ(plant.edges(number), std::string(kTasks.size(), '0' + presses[number]))
          << "seed " << seed << ", key " << number;
    }
    EXPECT_EQ(plant.get("Keys"), "[FALSE, FALSE, FALSE, FALSE, FALSE, FALSE, FALSE]");
  }
}

TEST_P(Press, ASecondStopHasItsOwnEdgeWhileTheFirstIsHeld) {
  Plant plant(GetParam());
  const auto first = plant.send(plant.write_of(2));
  plant.run_periods(4);
  EXPECT_EQ(plant.press(2), Outcome::done);
  EXPECT_EQ(*first, Outcome::done);
  EXPECT_EQ(plant.edges(2), "22222");
}

TEST_P(Press, OneWriteMayHaveMoreStopsThanAViewHasRoomFor) {
  Plant plant(GetParam());
  EXPECT_EQ(plant.make(plant.write_of({key(2), key(3), key(4), key(5), key(6)}, true)),
            Outcome::done);
  for (int number = kFirstStop; number < kKeys; ++number) EXPECT_EQ(plant.edges(number), "11111");
}

TEST_P(Press, AStartWaitsOutsideTheControllerAndNeverFollowsALaterStop) {
  Plant plant(GetParam());
  const Write held = plant.write_of(0);
  const auto outcome = plant.send(held);
  plant.run_periods(2);
  const Write start = plant.write_of(1);
  EXPECT_EQ(plant.world.call(0, plant.call_for(start)), Outcome::not_yet);
  ASSERT_EQ(plant.press(2), Outcome::done);
  EXPECT_EQ(*outcome, Outcome::press_cut_short);
  plant.host(0).crash();
  EXPECT_EQ(plant.make(start), Outcome::overtaken);
  EXPECT_EQ(plant.make(held), Outcome::press_cut_short);
  EXPECT_EQ(plant.edges(1), "00000");
  EXPECT_EQ(plant.press(1), Outcome::done);
}

TEST_P(Press, AWriteIsNotConfirmedIfAStopCutsOneOfItsButtonsShort) {
  Plant plant(GetParam());
  Call both = plant.call_for(plant.write_of({key(2), key(0)}, false));
  std::optional<Outcome> outcome;
  both.prepare = [prepare = both.prepare](Request& request) {
    prepare(request);
    request.presses.front().stops = 1;
  };
  both.answered = [&](Outcome end, const Request& /*request*/) { outcome = end; };
  plant.host(0).submit(both);
  plant.run_periods(2);
  ASSERT_EQ(plant.press(3), Outcome::done);
  EXPECT_EQ(outcome, Outcome::press_cut_short);
  EXPECT_EQ(plant.edges(2), "11111");
}

TEST_P(Press, ADeployGetsBetweenPressesThatComeBackToBack) {
  Plant plant(GetParam());
  for (int scan = 0; scan < 1000; ++scan) {
    plant.world.timeline().after(plant.periods(scan), [&] { plant.send(plant.write_of(0)); });
  }
  plant.run_periods(100);
  const Duration began = plant.world.now();
  plant.deploy();
  EXPECT_LT(plant.world.now() - began, plant.periods(200));
  plant.run_periods(1000);
}

TEST_P(Press, AChangeThatWaitsForOneHoldsUpNoRunMeanwhile) {
  Plant plant(GetParam());
  const auto rounds_during = [&](const auto& wait) {
    const int before = std::stoi(plant.get("F.Rounds"));
    wait();
    return std::stoi(plant.get("F.Rounds")) - before;
  };
  const int usual = rounds_during([&] { plant.run_periods(14); });
  ASSERT_GE(usual, 2);
  // Only a task of 20 periods uses it.
  plant.send(plant.write_of({"G.Panel.Key"}, false));
  plant.run_periods(2);
  const Duration began = plant.world.now();
  EXPECT_GE(rounds_during([&] { plant.deploy(); }), usual);
  EXPECT_GE(plant.world.now() - began, plant.periods(14));
}

TEST_P(Press, WhatTheTasksMadeOfAConfirmedOneOutlastsAPowerCut) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Plant plant(GetParam(), seed);
    ASSERT_EQ(plant.press(static_cast<int>(seed)), Outcome::done);
    plant.cut_power();
    EXPECT_EQ(plant.edges(static_cast<int>(seed)), "11111");
  }
}

TEST_P(Press, AStopInAHaltIsConfirmedAndOutlastsADeployAndAPowerCut) {
  for (const bool deploys : {false, true}) {
    Plant plant(GetParam());
    ASSERT_EQ(plant.press(2), Outcome::done);
    plant.command(RunCommand::stop);
    EXPECT_EQ(plant.press(0), Outcome::not_running);
    const Write stop = plant.write_of(2);
    EXPECT_EQ(plant.make(stop), Outcome::done);
    deploys ? plant.deploy() : plant.cut_power();
    plant.command(RunCommand::start);
    EXPECT_EQ(plant.edges(2), "22222") << deploys;
    EXPECT_EQ(plant.make(stop), Outcome::done);
    EXPECT_EQ(plant.edges(0), "00000");
  }
}

TEST_P(Press, AHaltCutsAStartShortAndNoRepeatConfirmsIt) {
  Plant plant(GetParam());
  const Write start = plant.write_of(0);
  const auto outcome = plant.send(start);
  plant.run_periods(2);
  plant.command(RunCommand::stop);
  plant.command(RunCommand::start);
  EXPECT_EQ(*outcome, Outcome::press_cut_short);
  EXPECT_EQ(plant.press(0), Outcome::done);
  EXPECT_EQ(plant.make(start), Outcome::press_cut_short);
}

TEST_P(Press, IsSeenThroughAWiredMemberWhichNoReadShowsOn) {
  Plant plant(GetParam());
  for (int count = 0; count < 5; ++count) {
    plant.run_periods(count);
    const auto outcome = plant.send(plant.write_of({"G.Panel.Key"}, false));
    EXPECT_EQ(plant.get("G.Panel.Key"), "FALSE");
    plant.run_periods(50);
    ASSERT_EQ(*outcome, Outcome::done);
  }
  EXPECT_EQ(plant.get("G.Wired.Edges"), "5");
}

TEST_P(Press, ATaskInSlicesThatResetsItSeesTheNext) {
  Plant plant(GetParam());
  for (int count = 0; count < 12; ++count)
    ASSERT_EQ(plant.make(plant.write_of({"Taken"}, false)), Outcome::done);
  EXPECT_EQ(plant.get("F.Take.Edges"), "12");
  EXPECT_EQ(plant.get("F.Take.Runs"), "12");
}

TEST(PressInOwnViews, LastsForOneRunOfEachPeriodicTask) {
  Plant plant(Level::k0_9);
  for (int count = 0; count < 5; ++count) ASSERT_EQ(plant.press(0), Outcome::done);
  for (const std::string task : {"A", "B", "D", "E"})
    EXPECT_EQ(plant.get(task + ".Of_[0].Runs"), "5") << task;
}

TEST(PressInOwnViews, AQuickTaskSeesASecondStopAtOnce) {
  Plant plant(Level::k0_9);
  plant.send(plant.write_of(2));
  plant.run_periods(3);
  plant.send(plant.write_of(2));
  plant.run_periods(3);
  EXPECT_EQ(plant.get("A.Of_[2].Edges"), "2");
}

TEST(PressInOwnViews, IsSeenThroughAPointer) {
  Plant plant(Level::k0_9);
  for (int count = 0; count < 5; ++count)
    ASSERT_EQ(plant.make(plant.write_of({"O.Own"}, false)), Outcome::done);
  EXPECT_EQ(plant.get("H.Pointed.Edges"), "5");
}

TEST(PressBeforeTheCommit, AStopInAHaltIsKeptButNotConfirmed) {
  Plant plant(Level::k0_8, 1, Level::k0_8);
  plant.command(RunCommand::stop);
  const Write stop = plant.write_of(2);
  EXPECT_EQ(plant.make(stop), Outcome::press_cut_short);
  plant.command(RunCommand::start);
  EXPECT_EQ(plant.make(stop), Outcome::done);
  EXPECT_EQ(plant.edges(2), "11111");
}

TEST(PressBeforeTheCommit, ItsTimerEndsInTheScanInWhichItIsSeen) {
  const st::Program& program = *editions_of(Level::k0_8)[0].program;
  replica::Image image(program.initial_image().size());
  copy_bytes(program.initial_image(), image.program().data());
  st::Button button = st::button_for(program, program.find_tag("G.Panel.Key"));
  button.value = 1;
  replica::PressList list;
  list.push({button});
  image.set(image.ledger().presses, list);
  replica::ViewPatches room{};
  Bytes marks(image.program().size() / st::kLineBytes);
  for (int scan = 1; scan <= 20; ++scan) {
    replica::show_presses(image, program, room);
    ASSERT_FALSE(program.scan(image.program().data(), {}, marks.data()));
    replica::advance_presses(image, program, true);
    ASSERT_EQ(image.ledger().presses.has_live(), scan < 20);
    EXPECT_EQ(st::Presses(image.program()).is_held(), scan < 20) << "0.8.0 goes by this";
  }
}

TEST(PressOfAForcedTag, IsRefused) {
  Scenario plant({.clients = 0});
  ASSERT_TRUE(force_tag(plant.world, 0, replica::ForceCommand::set, "Churn", 1));
  const auto prepare = [&](Request& request) {
    const st::Tag tag = plant.world.edition_at(0, 0).program().find_tag("Churn");
    request.kind = Request::Kind::write;
    request.id = 1;
    request.presses = {{.bit = 8 * tag.region.offset + 1, .value = 1}};
  };
  EXPECT_EQ(plant.world.call(0, {0, prepare, 1s}), Outcome::forced);
}

}  // namespace
}  // namespace vplc::sim
