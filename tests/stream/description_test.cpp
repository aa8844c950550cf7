#include <fmt/core.h>

#include "plant/description/tag_names.hpp"
#include "plant/scratch.hpp"
#include "stream/modbus/map.hpp"
#include "stream/write.hpp"

namespace vplc::stream {
namespace {

using plant::refuses;
using testing::ElementsAre;

class Exposing : public plant::Scratch {
 protected:
  plant::Plant with(const std::string& tables, const std::string& server = "[modbus_server]\n") {
    write_file(folder_ / "p.st",
               "PROGRAM P VAR N : DINT; R : LREAL; On : BOOL; S : STRING; I AT %IW0 : INT; "
               "Shown : REFERENCE TO DINT; END_VAR N := N + 1; END_PROGRAM");
    std::string text = "host = {name = 'a', address = '127.0.0.1:4000'}\n" + server + tables;
    for (const int number : {0, 1}) {
      text += fmt::format(
          "\n[[controller]]\nname = '{}'\nperiod = '50ms'\nprogram = "
          "'p.st'\n[[controller.segment]]\n"
          "address = '127.0.0.1:500{}'\ncouplers = [{{inputs = 2, outputs = 2}}]\n",
          number == 0 ? "p" : "p.2", number);
    }
    return described(text);
  }

  void expect_refusal(const std::string& keys, const std::string& cause) {
    EXPECT_THAT([&] { check_programs(with("[[expose]]\n" + keys)); }, refuses(cause)) << keys;
  }
};

TEST_F(Exposing, MistakesAreRefusedWithTheirCause) {
  expect_refusal("tag = 'q.N'", "plant.toml:4: the plant has no controller 'q'");
  expect_refusal("tag = 'N'", "CONTROLLER.TAG");
  expect_refusal("tag = 'p.Nn'", "plant.toml:4: cannot expose p.Nn");
  expect_refusal("tag = ['p.N', 'p.n']", "already exposed");
  expect_refusal("tag = 'p.I'\nwritable = true", "cannot be written");
  expect_refusal("tag = 'p.Shown'", "is a reference");
  expect_refusal("tag = 'p.N'\ncoil = 0", "a coil holds a BOOL");
  expect_refusal("tag = 'p.S'\nregister = 0\nas = 'INT'", "registers hold a number");
  expect_refusal("tag = 'p.N'\nregister = 0", "'as'");
  expect_refusal("tag = 'p.N'\nregister = 65535\nas = 'DINT'", "65534");
  expect_refusal("tag = 'p.N'\nregister = 0\nas = 'DINT'\nquality_register = 1", "already taken");
  expect_refusal("tag = ['p.N', 'p.R']\nregister = 0\nas = 'DINT'", "for one tag");
  EXPECT_THAT([&] { with("[[expose]]\ntag = 'p.On'\ncoil = 0", ""); }, refuses("[modbus_server]"));
  EXPECT_THAT([&] { with("port = 4000"); }, refuses("a's API"));
}

TEST_F(Exposing, NamesSurviveTheCacheAndNothingIsWritableUnasked) {
  const std::string tables = fmt::format(
      "[[expose]]\ntag = 'p.N'\n[[expose]]\ntag = 'p.2.On'\nwritable = true\ncoil = "
      "7\n#{:.<140000}",
      "");
  with(tables);
  ASSERT_TRUE(exists(folder_ / "cache"));
  const plant::Plant plant = with(tables);
  ASSERT_EQ(plant.scada.tags.size(), 2);
  EXPECT_EQ(plant.scada.modbus.port, 502);
  EXPECT_EQ(plant.scada.tags[1].name, (plant::TagName{"p.2", "On"}));
  EXPECT_EQ(plant.scada.tags[1].modbus.coil, 7);
  EXPECT_TRUE(plant.scada.tags[1].writable);
  const Description description{.plant = std::make_shared<const plant::Plant>(with(tables))};
  for (const char* const tag : {"N", "On"}) {
    const ExposedWrite write{description, kViaMqtt, "test", "p", {{tag, "1"}}};
    EXPECT_EQ(write_exposed(write, {}, {}).result, client::Result::denied);
    const client::Call call{.verb = client::Verb::write, .tags = {tag}, .via = kViaMqtt};
    EXPECT_THAT(judge_write(call, "p", 1, 0, plant).value_or(client::Reply{}).message,
                testing::HasSubstr("no longer exposed"));
  }
  EXPECT_THAT(plant::TagNames(plant).expand("*.N"),
              ElementsAre(plant::TagName{"p", "N"}, plant::TagName{"p.2", "N"}));
}

TEST_F(Exposing, AStarMayStandAnywhereInAControllersName) {
  plant::Plant plant = with("");
  const auto expand = [&](const char* pattern) { return plant::TagNames(plant).expand(pattern); };
  EXPECT_THAT(expand("p.*.N"), ElementsAre(plant::TagName{"p.2", "N"}));
  EXPECT_THAT(expand("*.2.Axis.N"), ElementsAre(plant::TagName{"p.2", "Axis.N"}));
  EXPECT_THAT(expand("*.*.N"), ElementsAre(plant::TagName{"p.2", "N"}));
  EXPECT_THAT(expand("p.A[2*3].N"), ElementsAre(plant::TagName{"p", "A[2*3].N"}));
  EXPECT_THROW(expand("q.*.N"), InputError);
  plant.rules = Level::k0_8;
  EXPECT_THAT(expand("*.2.N"),
              ElementsAre(plant::TagName{"p", "2.N"}, plant::TagName{"p.2", "2.N"}));
}

TEST_F(Exposing, RegistersTakeOnlyWhatFitsInTheStatedOrder) {
  const std::string tables = "[[expose]]\ntag = 'p.N'\nregister = 4\nas = 'DINT'";
  const ModbusMap high(with(tables).scada);
  const ModbusMap low(with("word_order = 'low_first'\n" + tables).scada);
  const Slot slot = high.slots(false, 4, 2).at(0);
  std::array<Word, 2> words{};
  ASSERT_TRUE(high.put(slot, {std::int64_t{-65535}}, words));
  EXPECT_THAT(words, ElementsAre(0xffff, 1));
  EXPECT_EQ(high.get(slot, words), Value(std::int64_t{-65535}));
  ASSERT_TRUE(low.put(slot, {65537.6}, words));
  EXPECT_THAT(words, ElementsAre(2, 1));
  for (const Value& misfit : {Value(std::int64_t{1} << 31), Value(std::nan("")), Value("text")}) {
    EXPECT_FALSE(high.put(slot, {misfit}, words));
  }
  for (const auto& [first, count] : {std::pair{4, 1}, {5, 1}, {3, 3}, {4, 3}}) {
    EXPECT_TRUE(high.slots(false, first, count).empty()) << first << " " << count;
  }
}

TEST(Literal, TextIsQuotedForItsType) {
  EXPECT_EQ(literal_of("it's $5", "STRING"), "'it$27s $245'");
  EXPECT_EQ(literal_of("Tür", "STRING"), "'Tür'");
  EXPECT_EQ(literal_of("Tür", "STRING", true), "'T$FCr'");
  EXPECT_EQ(literal_of("T\xFCr", "STRING"), "'T$FCr'");
  EXPECT_EQ(literal_of("\u20ac", "WSTRING"), "\"$20AC\"");
  EXPECT_EQ(literal_of("D#2027-01-05", "DATE"), "D#2027-01-05");
}

}  // namespace
}  // namespace vplc::stream
