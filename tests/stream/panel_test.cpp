#include <fmt/core.h>

#include "plant/scratch.hpp"
#include "stream/modbus/arrivals.hpp"
#include "stream/write.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart(1h);

TEST(PanelWriteBesideADeploy, IsRefusedOnlyIfItsTagsAreExposedInAnotherWay) {
  plant::Plant plant;
  std::vector<plant::Exposed> tags{
      {.name = {"line", "Run"}, .writable = true, .modbus = {.coil = 3}}};
  plant.scada.tags = plant::ExposedTags(tags);
  client::Call call{.verb = client::Verb::write,
                    .tags = {"Run"},
                    .via = kViaModbus,
                    .revision = 1,
                    .panel = replica::PanelCommand{.map = map_of({{"Run"}}, "line", plant)}};
  tags.push_back({.name = {"line", "Speed"}, .writable = true, .modbus = {.first_register = 3}});
  plant.scada.tags = plant::ExposedTags(tags);
  EXPECT_FALSE(judge_write(call, "line", 2, 0, plant));
  tags[0].modbus.coil = 4;
  plant.scada.tags = plant::ExposedTags(tags);
  EXPECT_TRUE(judge_write(call, "line", 2, 0, plant));
  // A host of a line that the plant has left may have a higher number.
  call.revision = 3;
  EXPECT_TRUE(judge_write(call, "line", 2, 0, plant));
  call.panel->map = map_of({{"Run"}}, "line", plant);
  EXPECT_FALSE(judge_write(call, "line", 2, 0, plant));
}

TEST(Arrivals, EachRequestIsDatedByTheLastLookThatDidNotFindIt) {
  Arrivals arrivals(kStart);
  arrivals.note(0, kStart + 1s);
  arrivals.note(12, kStart + 2s);
  arrivals.note(12, kStart + 3s);
  arrivals.note(36, kStart + 4s);
  EXPECT_EQ(arrivals.next_came_after(), kStart + 1s);
  arrivals.take(12);
  EXPECT_EQ(arrivals.next_came_after(), kStart + 3s);
  arrivals.take(12);
  EXPECT_EQ(arrivals.next_came_after(), kStart + 3s);
  arrivals.take(12);
  EXPECT_EQ(arrivals.next_came_after(), kStart + 4s);
}

TEST(Arrivals, ARequestThatNoLookFoundDoesNotDateTheNext) {
  Arrivals arrivals(kStart);
  arrivals.take(12);
  for (const Duration idle : {1s, 2s, 3s}) {
    arrivals.note(0, kStart + idle);
    EXPECT_EQ(arrivals.next_came_after(), kStart + idle);
  }
}

TEST(Lateness, AShortSpellIsBorneButNotAtTheStart) {
  const Description outdated{.outdated = true};
  Lateness lateness;
  EXPECT_TRUE(lateness.is_lasting(outdated, kStart));
  EXPECT_FALSE(lateness.is_lasting({}, kStart));
  EXPECT_FALSE(lateness.is_lasting(outdated, kStart + 1s));
  EXPECT_TRUE(lateness.is_lasting(outdated, kStart + 4s));
}

TEST(JudgeWrite, APrimaryThatIsBehindTakesOnlyTheRunningRevisionsWord) {
  const plant::Plant plant;
  client::Call call{.verb = client::Verb::write, .tags = {"N"}, .via = kViaMqtt, .revision = 4};
  EXPECT_TRUE(judge_write(call, "p", 4, 5, plant));
  call.revision = 5;
  EXPECT_FALSE(judge_write(call, "p", 4, 5, plant));
}

class ExposedLimits : public plant::Scratch {
 protected:
  void check(const std::string& declaration, const std::string& tags, Level rules = Level::k0_8) {
    write_file(folder_ / "p.st", fmt::format("PROGRAM P VAR {}; END_VAR END_PROGRAM", declaration));
    const std::string text =
        "host = {name = 'a', address = '127.0.0.1:4000'}\n"
        "mqtt = {broker = 'mqtt://b', group = 'g'}\n[[expose]]\ntag = [" +
        tags +
        "]\n[[controller]]\nname = 'p'\nperiod = '50ms'\nprogram = 'p.st'\n"
        "[[controller.segment]]\naddress = '127.0.0.1:5000'\n"
        "couplers = [{inputs = 2, outputs = 2}]\n";
    check_programs(plant::load_text(folder_ / "plant.toml", text, plant::every_controller,
                                    plant::resolve_by_system, rules));
  }
};

TEST_F(ExposedLimits, AStopValueMustBeOneThatAPanelCanWrite) {
  const auto read = [&](const std::string& keys) {
    return described(
               "host = {name = 'a', address = '127.0.0.1:4000'}\nmodbus_server = {}\n"
               "controller = {name = 'p', period = '50ms', program = 'p.st'}\n"
               "expose = {tag = 'p.Run', " +
               keys + "}\n")
        .scada.tags[0]
        .stop_value;
  };
  write_file(folder_ / "p.st", "");
  EXPECT_EQ(read("writable = true, coil = 0, stop_value = true"), 1);
  EXPECT_EQ(read("writable = true, register = 0, as = 'REAL', stop_value = -1"), -1);
  for (const char* keys :
       {"coil = 0, stop_value = false", "writable = true, coil = 0, stop_value = 2",
        "writable = true, coil = 0, stop_value = 'false'",
        "writable = true, register = 0, as = 'UINT', stop_value = -1"}) {
    EXPECT_THAT([&] { read(keys); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("stop_value")))
        << keys;
  }
}

TEST_F(ExposedLimits, WhatNoSubscriptionCanServeIsRefused) {
  check("A : ARRAY[1..65536] OF DINT", "'p.A'");
  EXPECT_THAT([&] { check("A : ARRAY[0..65536] OF DINT", "'p.A'"); }, plant::refuses("256 KB"));
  const std::string name(250, 'A');
  std::string tags;
  for (int at = 0; at < 66'000; ++at) tags += fmt::format("'p.{}[{}]',\n", name, at);
  EXPECT_THAT([&] { check(name + " : ARRAY[0..66000] OF SINT", tags); }, plant::refuses("16 MB"));
}

TEST_F(ExposedLimits, AreThoseOfTheEarlierReleaseUntilTheCommitOfAnUpgrade) {
  const auto expose = [&](const std::string& name, int count) {
    std::string tags;
    for (int at = 0; at < count; ++at) tags += fmt::format("'p.{}[{}]',\n", name, at);
    check(fmt::format("{} : ARRAY[0..{}] OF SINT", name, count), tags, Level::k0_7);
  };
  EXPECT_THAT([&] { expose(std::string(100, 'A'), 20'000); }, plant::refuses("2 MB"));
  EXPECT_THAT([&] { expose("A", 100'001); }, plant::refuses("at most 100000"));
}

class ExposedPatterns : public plant::Scratch {
 protected:
  plant::Scada read(const std::string& tables, int controllers = 2) {
    write_file(folder_ / "p.st", "");
    std::string text = "host = {name = 'a', address = '127.0.0.1:4000'}\nmodbus_server = {}\n";
    text += tables + "\n[[controller]]\nname = 'tank'\nperiod = '1s'\nprogram = 'p.st'\n";
    for (int at = controllers; at > 0; --at)
      text += fmt::format("[[controller]]\nname = 'l{}'\nperiod = '1s'\nprogram = 'p.st'\n", at);
    return described(text).scada;
  }
};

TEST_F(ExposedPatterns, GiveATagForEachControllerThatMatches) {
  const plant::Scada scada =
      read("expose = [{tag = '*.Level'}, {tag = 'l*.Start', writable = true, momentary = true}]");
  std::vector<std::string> names;
  for (const plant::Exposed& each : scada.tags) names.push_back(each.name.full());
  EXPECT_THAT(names,
              testing::ElementsAre("tank.Level", "l2.Level", "l1.Level", "l2.Start", "l1.Start"));
  for (const plant::Exposed& each : scada.tags) EXPECT_EQ(each.momentary, each.name.tag == "Start");
}

TEST_F(ExposedPatterns, TakeTheirMemoryOnceForAllDescriptionsThatAgreeOnThem) {
  const plant::Scada first = read("expose = {tag = '*.Level'}");
  EXPECT_EQ(read("\nexpose = {tag = '*.Level'}").tags.begin(), first.tags.begin());
  EXPECT_TRUE(read("expose = {tag = '*.Level', writable = true}").tags[0].writable);
  EXPECT_FALSE(first.tags[0].writable);
  const plant::Scada longer = read("expose = {tag = ['*.Level', 'l1.Run']}");
  EXPECT_EQ(longer.tags[2].name.full() + longer.tags[3].name.full(), "l1.Levell1.Run");
  EXPECT_EQ(read("expose = {tag = 'tank.Level'}").tags.size(), 1);
}

TEST_F(ExposedPatterns, AreRefusedWhereTheyCannotBeMeant) {
  EXPECT_THAT([&] { read("expose = {tag = 'x*.Run'}"); }, plant::refuses("no controller matches"));
  EXPECT_THAT([&] { read("expose = {tag = 'l*.Run', coil = 0}"); }, plant::refuses("for one tag"));
  EXPECT_THAT([&] { read("expose = [{tag = 'l1.RUN', writable = true}, {tag = '*.Run'}]"); },
              plant::refuses("l1.Run is already exposed on line 3"));
}

TEST_F(ExposedPatterns, WaitForTheCommitOfAnUpgrade) {
  read("expose = {tag = '*.Level'}");
  const auto before_the_commit = [file = folder_ / "plant.toml"] {
    plant::load_text(file, read_file(file, 1000), plant::every_controller, plant::resolve_by_system,
                     Level::k0_7);
  };
  EXPECT_THAT(before_the_commit, plant::refuses("needs level 0.8"));
}

TEST_F(ExposedPatterns, CountTowardsTheLimit) {
  std::string tags;
  for (int at = 0; at < 2500; ++at) tags += fmt::format("'l*.V{}',", at);
  EXPECT_EQ(read("expose = {tag = [" + tags + "]}", 100).tags.size(), 250'000);
  EXPECT_THAT([&] { read("expose = {tag = [" + tags + "'tank.V']}", 100); },
              plant::refuses("at most 250000"));
}

}  // namespace
}  // namespace vplc::stream
