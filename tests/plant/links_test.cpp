#include "st/links.hpp"

#include <fmt/core.h>

#include "plant/description/link_rings.hpp"
#include "plant/description/unwired.hpp"
#include "plant/placement/capacity.hpp"
#include "plant/placement/link_flows.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;

class Linked : public Scratch {
 protected:
  Linked() {
    constexpr std::string_view kProgram = R"(
      TYPE Recipe : STRUCT Volume : INT; {} : REAL; END_STRUCT; END_TYPE
      PROGRAM P
      VAR CONSTANT Fixed : INT := 1; END_VAR
      VAR
        Speed, Other : INT; Wide : DINT; Good, Fine : BOOL; Flags : WORD; Now : Recipe; Delay : TON;
        Table : ARRAY[1..4] OF INT; Huge : ARRAY[0..70000] OF DINT;
        Wired AT %IW0 : INT; Free AT %IW8 : INT;
      END_VAR END_PROGRAM)";
    write_file(folder_ / "p.st", fmt::format(kProgram, "Heat"));
    write_file(folder_ / "q.st", fmt::format(kProgram, "Cold"));
  }

  Plant with(const std::string& links) {
    return described(R"(host = [{ name = "h", address = "127.0.0.1:4100" }]
controller = [{ name = "a", period = "10ms", program = "p.st" },
  { name = "b", period = "2ms", program = "p.st", segment = [{ address = "127.0.0.1:4200", couplers = "2/2" }] },
  { name = "c.1", period = "10ms", program = "q.st" }]
)" + links);
  }

  static std::string link(std::string_view from, std::string_view to, std::string_view more = "") {
    return fmt::format("[[link]]\nfrom = \"{}\"\nto = \"{}\"\n{}\n", from, to, more);
  }

  void expect_refusal(const std::string& links, const std::string& cause) {
    EXPECT_THAT([&] { check_programs(with(links)); }, refuses(cause)) << links;
  }
};

TEST_F(Linked, EndsOfOneTypeMeetWhateverTheirNamesAndPlaces) {
  const Plant plant = with(link("a.Table[2]", "b.Free", "valid = 'Good'") +
                           link("a.now", "b.Now", "substitute = '(Volume := 5)'") +
                           link("a.Flags.9", "b.Fine", "valid = 'b.Good'\nwatchdog = '1s'") +
                           link("c.1.Now.Volume", "b.Speed"));
  EXPECT_EQ(warn_of_unwired(plant.controllers[1], *check_programs(plant)[1]), "");
  const std::vector<Loaded> loaded = load_programs(plant, plant.all_controllers());
  const std::vector<st::Feed>& feeds = loaded[1].program->links()->feeds;
  ASSERT_EQ(feeds.size(), 2U);
  ASSERT_EQ(feeds[0].inlets.size(), 3U);
  for (const st::Inlet& inlet : feeds[0].inlets) {
    EXPECT_NE(loaded[0].program->links()->find_outlet(inlet.key), nullptr) << inlet.name;
    EXPECT_EQ(inlet.watchdog, inlet.name == "Fine" ? 1s : 32ms);
    EXPECT_FALSE(inlet.vital);
  }
  EXPECT_TRUE(feeds[1].inlets.at(0).vital);
}

TEST_F(Linked, TypesThatDifferAreRefused) {
  expect_refusal(link("a.Speed", "b.Wide"),
                 "link a.Speed -> b.Wide: Speed is INT, but Wide is DINT");
  expect_refusal(link("a.Flags", "b.Speed"), "Flags is WORD, but Speed is INT");
  expect_refusal(link("a.Now", "c.1.Now"), "the two programs declare Recipe differently");
  expect_refusal(link("a.Speed", "b.Speed", "valid = 'Wide'"), "must be a BOOL, and Wide is DINT");
}

TEST_F(Linked, WhatCannotWorkIsRefused) {
  expect_refusal(link("aa.Speed", "b.Speed"), "plant.toml:5: ");
  expect_refusal(link("a.Sped", "b.Speed"), "there is no variable 'Sped'");
  expect_refusal(link("a.Speed", "a.Other"), "a link joins two controllers");
  expect_refusal(link("a.Delay", "b.Delay"), "a function block");
  expect_refusal(link("a.Now", "b.Now") + "[[expose]]\ntag = 'b.Now.Volume'\nwritable = true",
                 "a link from a writes it");
  expect_refusal(link("a.Speed", "b.Fixed"), "Fixed is a constant");
  expect_refusal(link("a.Speed", "b.Wired"), "Wired is an input of coupler 'c0'");
  expect_refusal(link("a.Huge", "b.Huge"), "at most 256 KB");
  expect_refusal(link("a.Speed", "b.Speed", "watchdog = '31ms'"), "at least 32ms");
  expect_refusal(link("a.Speed", "b.Speed", "substitute = 1\nhold_inputs = true"), "cannot both");
  expect_refusal(link("a.Speed", "b.Speed", "substitute = 'TRUE'"), "link a.Speed -> b.Speed");
  expect_refusal(link("a.Table", "b.Table") + link("c.1.Speed", "b.Table[3]"),
                 "already writes Table");
  expect_refusal(
      link("a.Speed", "b.Speed", "valid = 'Good'") + link("c.1.Speed", "b.Other", "valid = 'Good'"),
      "already writes Good");
  std::string many;
  for (int i = 0; i <= 100; ++i) many += link("a.Wide", fmt::format("b.Huge[{}]", i));
  expect_refusal(many, "at most 100 links lead from a to b");
}

TEST_F(Linked, AMistakeIsReportedAtItsOwnLine) {
  const std::string good = link("a.Wide", "b.Wide");
  for (const std::string& bad :
       {link("a.Sped", "b.Speed"), link("a.Speed", "b.Sped"), link("a.Flags", "b.Speed"),
        link("a.Delay", "b.Delay"), link("a.Speed", "b.Wired"), link("a.Huge", "b.Huge"),
        link("c.1.Wide", "b.Wide"), link("a.Speed", "b.Speed", "valid = 'Other'"),
        link("a.Speed", "b.Speed", "substitute = 'TRUE'")}) {
    expect_refusal(good + bad, "plant.toml:9: link ");
  }
  // A host loads only its own controllers.
  EXPECT_THAT([&] { load_programs(with(good + link("a.Sped", "b.Speed")), {0}); },
              refuses("plant.toml:9: link from a.Sped"));
  EXPECT_EQ(with(good).controllers[1].links, with("\n" + good).controllers[1].links);
  EXPECT_EQ(with(good).controllers[0].links, with("\n" + good).controllers[0].links);
}

TEST_F(Linked, TheirVariablesCountTwiceTowardsTheLimit) {
  write_file(folder_ / "p.st",
             "PROGRAM P VAR Rest : ARRAY[1..3800000] OF BYTE; Huge : ARRAY[1..200000] OF BYTE; "
             "END_VAR END_PROGRAM");
  expect_refusal(link("a.Huge", "b.Huge"), "those that links write count twice");
}

TEST_F(Linked, AControllerWithNoCouplersNeedsThreeHostsAndLeavesARackToItsWitness) {
  const auto on = [&](int hosts) {
    std::string text;
    for (int i = 0; i < hosts; ++i) {
      text += fmt::format("[[host]]\nname = 'h{0}'\naddress = '127.0.0.1{0}:4100'\n", i);
    }
    return described(text + "[[controller]]\nname = 'a'\nperiod = '10ms'\nprogram = 'p.st'\n");
  };
  for (const int hosts : {2, 3, 4}) {
    const Plant plant = on(hosts);
    EXPECT_EQ(assess(plant, forecast(plant)).fits, hosts > 2);
    EXPECT_EQ(plant.controllers[0].standbys, hosts > 3 ? 2U : 1U);
  }
}

TEST_F(Linked, TheyLoadTheNetworkOnlyWhileTheirPrimariesAreApart) {
  std::string text;
  for (int i = 0; i < 3; ++i) {
    text +=
        fmt::format("[[host]]\nname = 'h{0}'\naddress = '127.0.0.1{0}:4100'\nlink_gbit = 1\n", i);
  }
  for (const char name : {'a', 'b'}) {
    text += fmt::format("[[controller]]\nname = '{}'\nperiod = '10ms'\nprogram = 'p.st'\n", name);
  }
  Plant plant = described(text + link("a.Table", "b.Table"));
  plant.controllers[0].seats = {0, 1};
  plant.controllers[1].seats = {0, 2};
  for (Controller& controller : plant.controllers) controller.standbys = 0;
  const double cpu_of_a_number = forecast(plant)[0].usual.cpu;
  estimate_flows(plant, [](std::uint32_t, std::size_t) { return SentVariable{125'000}; });
  const std::vector<HostForecast> hosts = forecast(plant);
  EXPECT_LT(hosts[0].usual.link, 0.001);
  EXPECT_GT(hosts[0].usual.cpu, cpu_of_a_number + 0.05);
  // 100 Mbit/s, and a sixth more in headers.
  for (const int host : {1, 2}) EXPECT_NEAR(hosts[host].worst.link, 0.117, 0.003);

  plant.controllers[0].seats = {1, 0};
  EXPECT_NEAR(forecast(plant)[0].usual.link, 0.117, 0.003);
  plant.controllers[0].scan_bytes = 12'500;
  estimate_flows(plant, [](std::uint32_t, std::size_t) { return SentVariable{125'000}; });
  EXPECT_NEAR(forecast(plant)[0].usual.link, 0.0117, 0.0005);
}

TEST_F(Linked, AHeldLinkClosesARingForTheStart) {
  const auto closed_with = [&](const std::string& setting) {
    return with(link("a.Speed", "b.Other") + link("b.Speed", "a.Other", setting)).controllers;
  };
  const std::vector<Controller> held = closed_with("hold_inputs = true");
  EXPECT_EQ(held[0].ring.size, 2U);
  EXPECT_EQ(held[0].ring, held[1].ring);
  EXPECT_EQ(held[2].ring, Ring());
  EXPECT_EQ(held[1].links.incoming.at(0).ring, 0U);
  EXPECT_EQ(closed_with("valid = 'Good'")[0].ring, Ring());
}

TEST_F(Linked, ARingNeedsALinkThatSaysWhatToBeginWith) {
  const std::string chain = link("a.Speed", "b.Other") + link("b.Speed", "c.1.Other");
  for (const char* setting : {"", "hold_inputs = true"}) {
    Plant plant = with(chain + link("b.Speed", "a.Other", setting));
    EXPECT_THAT([&] { require_no_rings(plant); },
                testing::AllOf(refuses("plant.toml:5: a.Speed -> b.Other\nChoose"),
                               refuses("plant.toml:13: b.Speed -> a.Other")));
    plant.rules = Level::k0_7;
    EXPECT_NO_THROW(require_no_rings(plant));
  }
  for (const char* setting :
       {"valid = 'Good'", "substitute = 0", "hold_inputs = true\ninitial = 0"})
    EXPECT_NO_THROW(require_no_rings(with(chain + link("b.Speed", "a.Other", setting)))) << setting;
}

TEST_F(Linked, AnInitialValueIsForALinkThatHoldsAndIsPartOfTheProgram) {
  const auto held = [](const std::string& value) {
    return link("a.Speed", "b.Other", "hold_inputs = true\n" + value);
  };
  expect_refusal(link("a.Speed", "b.Other", "initial = 1"), "would never run on `initial`");
  expect_refusal(link("a.Speed", "b.Other", "initial = 1\nsubstitute = 2"), "takes no `initial`");
  expect_refusal(held("initial = 'TRUE'"), "link a.Speed -> b.Other");
  std::set<std::uint64_t> ids;
  for (const char* value : {"", "initial = 0", "initial = 1"})
    ids.insert(load_programs(with(held(value)), std::vector{1U})[0].program->fingerprint());
  EXPECT_EQ(ids.size(), 3U);
}

TEST_F(Linked, OnlyVitalLinksMakeARing) {
  const auto ring_of_b = [&](const std::string& closing) {
    const Plant plant = with(link("a.Speed", "b.Other") + link("b.Speed", "c.1.Other") + closing);
    return plant.controllers[1].links.incoming.at(0).ring;
  };
  EXPECT_EQ(ring_of_b(""), 0U);
  EXPECT_EQ(ring_of_b(link("c.1.Speed", "a.Other", "valid = 'Good'")), 0U);
  EXPECT_EQ(ring_of_b(link("b.Speed", "a.Other")), 2U);
  EXPECT_EQ(ring_of_b(link("c.1.Speed", "a.Other")), 3U);
}

TEST_F(Linked, TheirOrderChangesNoProgramButTheirSettingsDo) {
  const auto fingerprint = [&](const std::string& links) {
    return load_programs(with(links), {1}).at(0).program->fingerprint();
  };
  const std::string one = link("a.Speed", "b.Other");
  const std::string two = link("a.Wide", "b.Wide");
  EXPECT_EQ(fingerprint(one + two), fingerprint(two + one));
  EXPECT_NE(fingerprint(one), fingerprint(one + "hold_inputs = true\n"));
  EXPECT_EQ(fingerprint(""), compile_programs(with(one), {1}).at(0)->fingerprint());
}

TEST_F(Linked, AGeneratedPlantHasThemOnlyIfAsked) {
  GenerateOptions options{.hosts = 3, .controllers = "2ms=100,10ms=100,100ms=80", .couplers = 2};
  const auto count = [&] {
    std::size_t links = 0;
    for (const Controller& each : generated(options).controllers)
      links += each.links.incoming.size();
    return links;
  };
  EXPECT_EQ(count(), 0U);
  options.interlocks = true;
  // The second time it comes from the cache.
  for (int times = 0; times < 2; ++times) EXPECT_EQ(count(), 14 * (1 + 20 + 2 * 19));
}

}  // namespace
}  // namespace vplc::plant
