#include "plant/description/direct_devices.hpp"

#include <fmt/core.h>

#include "plant/placement/capacity.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string hosts(int count) {
  std::string text;
  for (int i = 1; i <= count; ++i)
    text += fmt::format("[[host]]\nname = 'h{0}'\naddress = '127.0.0.{0}:4000'\n", i);
  return text;
}

std::string controller(std::string_view keys = "", std::string_view name = "press") {
  return fmt::format("[[controller]]\nname = '{}'\nperiod = '20ms'\nprogram = 'p.st'\n{}\n", name,
                     keys);
}

std::string device(std::string_view keys = "", std::string_view table = "device", int unit = 1) {
  return fmt::format(
      "[[controller.{0}]]\n{1}\n[controller.{0}.modbus]\naddress = '127.0.0.9:502'\nunit = {2}\n"
      "write = {{ table = 'coils', first = 0, count = 8 }}\nwatchdog_register = 9\n",
      table, keys, unit);
}

const std::string kBehindField =
    "[[controller.segment]]\naddress = '127.0.0.8:5000'\n" +
    device("name = 'pump'\nown_watchdog = '1s'", "segment.couplers", 2);

class DirectDevices : public Scratch {
 protected:
  std::string objection(const std::string& text) {
    try {
      described(text);
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }
};

TEST_F(DirectDevices, HaveOneStandbyAndAWatchdogThatCoversATakeover) {
  const Plant plant = described(hosts(3) + controller() + device("own_watchdog = '160ms'"));
  EXPECT_TRUE(plant.controllers[0].io.is_direct());
  EXPECT_EQ(plant.controllers[0].standbys, 1);
  EXPECT_EQ(plant.controllers[0].io.couplers[0].watchdog, 120ms);
  EXPECT_THAT(warn_of_devices(plant), testing::IsEmpty());
}

TEST_F(DirectDevices, NeedAPeriodOfAMillisecondWhereCouplersTakeHalf) {
  std::string fast = hosts(3) + controller();
  fast.replace(fast.find("20ms"), 4, "500us");
  EXPECT_EQ(described(fast + kBehindField).controllers[0].period, 500us);
  EXPECT_THAT(objection(fast + device()), HasSubstr("a period of 1ms or more"));
}

TEST_F(DirectDevices, ThoseWithOutputsAndNoStatedWatchdogOfTheirOwnAreNamed) {
  const Plant plant = described(hosts(3) + controller() + device("name = 'belt'") +
                                device("own_watchdog = '1s'", "device", 2) +
                                "[[controller.device]]\nmodbus = { address = '127.0.0.7:502', "
                                "read = { table = 'coils', first = 0, count = 8 } }");
  EXPECT_THAT(warn_of_devices(plant), testing::ElementsAre(HasSubstr("fails: press/belt. ")));
  EXPECT_EQ(plant.controllers[0].own_watchdog_of(1), 1s);
  EXPECT_THAT([&] { require_own_watchdogs(plant); }, refuses("fails: press/belt. "));
  EXPECT_NO_THROW(
      require_own_watchdogs(described(hosts(3) + controller() + device("own_watchdog = 'none'"))));
}

TEST_F(DirectDevices, RefuseWatchdogsThatCannotWork) {
  EXPECT_THAT(objection(hosts(3) + controller() + device("watchdog = '100ms'")),
              HasSubstr("120ms"));
  EXPECT_THAT(objection(hosts(3) + controller("watchdog = '40ms'") + device()), HasSubstr("120ms"));
  EXPECT_THAT(objection(hosts(3) + controller() + device("own_watchdog = '150ms'")),
              HasSubstr("at least 160ms"));
}

TEST_F(DirectDevices, NeedThreeHostsOrNoStandby) {
  EXPECT_THAT(objection(hosts(2) + controller() + device()), HasSubstr("Add a host"));
  EXPECT_EQ(objection(hosts(6) + controller() + device()), "");
  EXPECT_THAT(objection(hosts(6) + controller("hosts = ['h1', 'h2', 'h3', 'h4', 'h5']") + device()),
              HasSubstr("three or four"));
  EXPECT_THAT(objection(hosts(3) + controller("standbys = 2") + device()),
              HasSubstr("four hosts for two standbys"));
  EXPECT_EQ(objection(hosts(4) + controller("hosts = ['h1', 'h2', 'h4']") + device()), "");
  EXPECT_EQ(objection(hosts(1) + controller("standbys = 0") + device()), "");
}

TEST_F(DirectDevices, HaveTwoStandbysWithFourHostsUnlessTheRulesAreEarlier) {
  const auto standbys = [](int count, std::string_view keys, Level rules = Level::k0_9) {
    return load_text("plant.toml", hosts(count) + controller(keys) + device(), every_controller,
                     resolve_by_system, rules)
        .controllers[0]
        .standbys;
  };
  EXPECT_EQ(standbys(4, ""), 2);
  EXPECT_EQ(standbys(4, "standbys = 2"), 2);
  EXPECT_EQ(standbys(4, "standbys = 1"), 1);
  EXPECT_EQ(standbys(6, "hosts = ['h1', 'h2', 'h4']"), 1);
  EXPECT_EQ(standbys(6, "hosts = ['h1', 'h2', 'h4', 'h6']"), 2);
  EXPECT_EQ(standbys(6, "", Level::k0_8), 1);
  EXPECT_THAT([&] { standbys(6, "standbys = 2", Level::k0_8); }, refuses("needs level 0.9"));
}

TEST_F(DirectDevices, HaveTheSameSeatsUnderAllRules) {
  std::string text;
  for (int i = 1; i <= 9; ++i) {
    text += fmt::format("[[host]]\nname = 'h{0}'\naddress = '127.0.0.{0}:4000'\nrack = 'r{1}'\n", i,
                        i % 3);
  }
  for (const std::string witness : {"", "witness = true\n"}) {
    for (const char* name : {"press", "oven", "mixer", "belt", "saw", "lift"}) {
      const auto seats = [&](Level rules) {
        return load_text("plant.toml", text + witness + controller("", name) + device(),
                         every_controller, resolve_by_system, rules)
            .controllers[0]
            .seats;
      };
      EXPECT_EQ(seats(Level::k0_9), seats(Level::k0_8)) << witness << name;
    }
  }
}

TEST_F(DirectDevices, HaveTheirTieBreakerInARackOfItsOwn) {
  const Plant plant = generated({.hosts = 10, .controllers = "10ms=40", .io = IoKind::enip});
  for (const Controller& each : plant.controllers) {
    ASSERT_EQ(each.standbys, 2);
    ASSERT_EQ(each.seats.size(), 4);
    const auto rack = [&](std::size_t rank) { return plant.hosts[each.seats[rank]].rack; };
    EXPECT_NE(rack(0), rack(1));
    EXPECT_EQ(rack(1), rack(2));
    EXPECT_THAT(rack(3), testing::Not(testing::AnyOf(rack(0), rack(1))));
  }
}

TEST_F(DirectDevices, ThatOverloadAHostAreToldOfOneStandby) {
  const auto overloads = [&](const std::string& keys) {
    std::string text = hosts(4);
    for (std::size_t at = 0; (at = text.find(":4000'", at)) != std::string::npos; at += 6)
      text.insert(at + 6, "\nlink_gbit = 0.1");
    const Plant plant =
        described(text + controller("scan_cost = '1us'\nscan_bytes = 150000\n" + keys) + device());
    return assess(plant, forecast(plant)).overloads;
  };
  EXPECT_THAT(overloads(""), testing::Contains(HasSubstr("`standbys = 1`")));
  EXPECT_THAT(overloads("standbys = 1"), testing::IsEmpty());
}

TEST_F(DirectDevices, ShareNeitherAControllerWithSegmentsNorAnAddressWithAnother) {
  EXPECT_THAT(objection(hosts(3) + controller() + kBehindField + device()), HasSubstr("either"));
  EXPECT_THAT(
      objection(hosts(3) + controller() + device() + controller("", "mixer") + kBehindField),
      HasSubstr("press uses 127.0.0.9:502 too"));
}

TEST_F(DirectDevices, MayHaveTheirTwinAsASecondAddressAndAreNamedWithNone) {
  const std::string line = "networks = ['127.0.0.0/24', '127.0.1.0/24']\n" + hosts(3) +
                           controller() + device("name = 'belt'\nown_watchdog = '1s'");
  EXPECT_THAT(warn_of_devices(described(line)), testing::ElementsAre(HasSubstr("press/belt")));
  EXPECT_THAT(warn_of_devices(described(line + "second_address = '127.0.1.9:502'")),
              testing::IsEmpty());
  EXPECT_THAT(objection(line + "second_address = '127.0.0.9:502'"), HasSubstr("already"));
}

TEST_F(DirectDevices, ShareNoSecondAddressWithAnotherController) {
  EXPECT_THAT(objection(hosts(3) + controller() + device() + controller("", "mixer") +
                        "[[controller.device]]\nmodbus = { address = '127.0.0.7:502', unit = 2, "
                        "second_address = '127.0.0.9:502', "
                        "read = { table = 'coils', first = 0, count = 8 } }"),
              HasSubstr("press uses 127.0.0.9:502 too"));
}

TEST_F(DirectDevices, ThoseBehindAFieldAreNamed) {
  EXPECT_THAT(warn_of_devices(described(hosts(3) + controller() + kBehindField)),
              testing::ElementsAre(HasSubstr("press/pump")));
}

}  // namespace
}  // namespace vplc::plant
