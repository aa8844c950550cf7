#include <fmt/format.h>

#include "plant/description/eds_copies.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class Gsdml : public Scratch {
 protected:
  Gsdml() { write_file(folder_ / "a.xml", file_); }

  static std::string text(const std::string& modules, const std::string& head = "'Head'") {
    return "host = {name = 'a', address = '10.0.0.1:4000'}\n[[controller]]\nname = 'press'\n"
           "period = '4ms'\nwatchdog = '100ms'\nprogram = 'press.st'\nstandbys = 0\n"
           "[[controller.device]]\n[controller.device.profinet]\nstation = 'io'\n"
           "address = '10.0.0.50'\ngsdml = 'a.xml'\nmodules = [" +
           modules + "]\n" + (head.empty() ? "" : "access_point = " + head + "\n");
  }
  ProfinetStation station(const std::string& description) {
    return described(description).controllers[0].io.devices.at(0).profinet.value();
  }
  /// A line for each submodule after the access point's.
  std::vector<std::string> modules(const std::string& description) {
    std::vector<std::string> lines;
    for (const ProfinetSubmodule& each : station(description).submodules) {
      if (each.slot == 0) continue;
      lines.push_back(fmt::format("{}.{} {:x}/{:x} in {} out {}", each.slot, each.subslot,
                                  each.module_id, each.submodule_id, each.inputs, each.outputs));
    }
    return lines;
  }
  std::string records(const std::string& parameters) {
    const ProfinetStation made =
        station(text("{ module = 'AI2', parameters = {" + parameters + "} }"));
    std::string all;
    for (const auto& [index, data] : made.submodules.back().records)
      all += fmt::format("{}:{:02x} ", index, fmt::join(data, ""));
    return all;
  }
  std::string refusal(const std::string& description) {
    try {
      described(description);
    } catch (const InputError& error) {
      return error.what();
    }
    return "accepted";
  }
  std::string refusal_of(const std::string& parameters) {
    return refusal(text("{ module = 'AI2', parameters = {" + parameters + "} }"));
  }
  void edit_file(const std::string& from, const std::string& to) {
    write_file(folder_ / "a.xml", std::string(file_).replace(file_.find(from), from.size(), to));
  }

  const std::string file_ = read_file(VPLC_ROOT "/tests/plant/mock_station.xml", 1 << 20);
};

TEST_F(Gsdml, TheAccessPointGivesTheIdentityAndTheShortestCycle) {
  const ProfinetStation made =
      station(text("'DI 16'", "{ module = 'M-100', parameters = { 'Web server' = false } }"));
  EXPECT_EQ(std::tuple(made.vendor_id, made.device_id, made.instance),
            std::tuple(0xFFFE, 0x102, 3));
  EXPECT_EQ(
      std::vector(made.submodules.begin(), made.submodules.end() - 1),
      (std::vector<ProfinetSubmodule>{
          {0, 0, 1, 0x10, 1, 0, 0, {{1, {0}}}}, {0, 0, 0x8000, 0x10, 2}, {0, 0, 0x8001, 0x10, 3}}));
  EXPECT_EQ(made.cycle, 2ms);
  EXPECT_EQ(station(text("", "'Block'")).cycle, 8ms);
  EXPECT_THAT(refusal(text("", "'Block'") + "cycle = '4ms'"), HasSubstr("from \"8ms\""));
  EXPECT_THAT(refusal(text("", "")),
              AllOf(HasSubstr("\"DAP1\": Head, M-100"), HasSubstr("\"DAP2\": Block")));
}

TEST_F(Gsdml, ModulesGoByIdNameOrOrderNumberIntoTheNextSlotThatFits) {
  const std::string description = text("'M-200', { slot = 4, module = 'DO 8' }, 'AI2'");
  EXPECT_THAT(modules(description),
              ElementsAre("1.1 20/1 in 2 out 0", "4.1 30/1 in 0 out 1", "6.1 40/41 in 7 out 0"));
  EXPECT_EQ(described(description).controllers[0].io.couplers[0].inputs.size, 9);
}

TEST_F(Gsdml, NumbersAreToldFromPlainBytes) {
  const auto all =
      station(text("'DI16', 'AI2', { module = 'Drive', submodules = ['TEL1'] }")).submodules;
  EXPECT_THAT(all.at(3).input_numbers, ElementsAre());
  EXPECT_THAT(all.at(4).input_numbers, ElementsAre(Region{0, 2}, Region{2, 4}));
  EXPECT_THAT(all.at(6).input_numbers, ElementsAre(Region{0, 2}, Region{2, 2}));
  EXPECT_THAT(all.at(6).output_numbers, ElementsAre(Region{0, 4}));
}

TEST_F(Gsdml, WhatTheFilePlugsInStaysUnlessAnotherIsNamed) {
  EXPECT_THAT(modules(text("", "'Block'")),
              ElementsAre("1.1 20/1 in 2 out 0", "2.1 30/1 in 0 out 1"));
  EXPECT_THAT(modules(text("{ slot = 2, module = 'none' }, 'DO8'", "'Block'")),
              ElementsAre("1.1 20/1 in 2 out 0", "3.1 30/1 in 0 out 1"));
  EXPECT_THAT(refusal(text("{ slot = 1, module = 'DO8' }", "'Block'")),
              HasSubstr("slot 1 always has DI 16"));
}

TEST_F(Gsdml, SubmodulesFollowTheSameRules) {
  const std::string description = text("{ module = 'Drive', submodules = ['Telegram 1'] }");
  EXPECT_THAT(modules(description),
              ElementsAre("5.1 50/ffff in 0 out 0", "5.3 50/1 in 4 out 4", "5.4 50/9 in 2 out 0"));
  EXPECT_EQ(station(description).submodules.back().api, 0x3A00);
  EXPECT_THAT(refusal(text("{ module = 'Drive', submodules = ['Telegram 2'] }")),
              AllOf(HasSubstr("slot 5, Drive: there is no submodule"),
                    HasSubstr("\"TEL1\": Telegram 1, in subslot 3")));
}

TEST_F(Gsdml, AWrongModuleOrSlotListsTheRightOnes) {
  EXPECT_THAT(refusal(text("")), HasSubstr("Name its 'modules'"));
  EXPECT_THAT(refusal(text("'XY'")),
              AllOf(HasSubstr("plant.toml:12: a.xml: there is no module 'XY'"),
                    HasSubstr("\"AI2\": AI 2, in slot 1 to 4, 6"), HasSubstr("DRIVE")));
  EXPECT_THAT(refusal(text("'di-16'")),
              AllOf(HasSubstr("\"DI16\": DI 16, M-200"), Not(HasSubstr("DRIVE"))));
  EXPECT_THAT(refusal(text("'M-300'")), AllOf(HasSubstr("more than one"), HasSubstr("DO8_SAFE")));
  EXPECT_THAT(refusal(text("{ slot = 5, module = 'AI2' }")),
              AllOf(HasSubstr("goes in slot 1 to 4, 6, and not in 5"), HasSubstr("DRIVE")));
  EXPECT_THAT(refusal(text("{ slot = 6, module = 'AI2' }, 'DO8'")),
              HasSubstr("none of those is free after slot 6"));
  EXPECT_THAT(refusal(text("'DO8', { slot = 1, module = 'AI2' }")),
              HasSubstr("slot 1 is described twice"));
  EXPECT_THAT(refusal(text("{ slot = 2 }")), HasSubstr("slot 2 needs a 'module'"));
  EXPECT_THAT(refusal(text("'F-DO 8'")), HasSubstr("PROFIsafe"));
  EXPECT_THAT(refusal(text("'DO8'") + "vendor_id = 1"), HasSubstr("comes from the GSDML file"));
}

TEST_F(Gsdml, RecordsHaveTheirDefaultsUnlessAParameterIsNamed) {
  EXPECT_EQ(records(""), "128:ab09fffe3fc0000020202000 10:01 11:83 ");
  EXPECT_EQ(
      records(
          R"("Channel 1/Range" = "4..20 mA", "Channel 0/Range" = 0, Offset = -100, "Limit in °C" = -2.0, Label = "ab")"),
      "128:ab09ff9cc000000061622000 10:00 11:85 ");
}

TEST_F(Gsdml, EveryParameterRecordIsWrittenOrRefused) {
  edit_file(R"(Access="read")", R"(Access="prm;read")");
  EXPECT_THAT(records(""), HasSubstr("200:00000000"));
  const auto with_child = [&](const std::string& child) {
    std::string file = file_;
    file.insert(file.find(R"(<ParameterRecordDataItem Index="11")"), child);
    file.insert(file.find("</ApplicationProcess>"),
                R"(<RecordDataList><ParameterRecordDataItem ID="R" Index="7" Length="1">)"
                R"(<Ref DataType="Unsigned8" DefaultValue="42" TextId="Shared"/>)"
                "</ParameterRecordDataItem></RecordDataList>");
    write_file(folder_ / "a.xml", file);
  };
  with_child(R"(<ParameterRecordDataRef ParameterRecordDataTarget="R"/>)");
  EXPECT_THAT(records(""), HasSubstr("7:2a"));
  EXPECT_THAT(records("Shared = 1"), HasSubstr("7:01"));
  for (const char* const unknown :
       {R"(<ParameterRecordDataRef ParameterRecordDataTarget="S"/>)", "<OtherRecord/>"}) {
    with_child(unknown);
    EXPECT_THAT(refusal_of(""), HasSubstr("cannot tell which record"));
  }
}

TEST_F(Gsdml, AWrongParameterListsTheRightOnes) {
  EXPECT_THAT(refusal_of("Version = 1"), AllOf(HasSubstr("no parameter 'Version'"),
                                               HasSubstr("\"Offset\" = -2  # -100 to 100")));
  EXPECT_THAT(refusal_of("'Channel 1/Range' = 'Off'"),
              HasSubstr("it takes \"±10 V\" (1), \"4..20 mA\" (2)"));
  EXPECT_THAT(refusal_of("Offset = 101"), HasSubstr("-100 to 100"));
  EXPECT_THAT(refusal_of("Offset = 1.5"), HasSubstr("a whole number"));
  EXPECT_THAT(refusal_of("'Channel 0/Range' = 256"), HasSubstr("from 0 to 255"));
  EXPECT_THAT(refusal_of("Label = 'long'"), HasSubstr("room for only 3"));
}

TEST_F(Gsdml, OnlyAParameterOfZeroAndOneIsTrueOrFalse) {
  EXPECT_THAT(refusal_of("Offset = true"), HasSubstr("it takes -100 to 100"));
  EXPECT_THAT(refusal_of("'Channel 0/Range' = true"), HasSubstr("it takes"));
  EXPECT_THAT(refusal_of("Offset = 2.5"), HasSubstr("takes -100 to 100"));
  edit_file("-100..100", "0..1");
  EXPECT_EQ(records("Offset = true"), records("Offset = 1"));
}

TEST_F(Gsdml, AFaultyFileIsRefusedOnlyForWhatIsUsed) {
  edit_file(R"(Index="128" Length="12")", R"(Index="128" Length="10")");
  EXPECT_THAT(refusal_of(""), HasSubstr("lies outside its record"));
  EXPECT_EQ(refusal(text("'DO8'")), "accepted");
  edit_file("</ModuleList>", "");
  EXPECT_THAT(refusal_of(""), HasSubstr("not well-formed"));
  edit_file("iso-8859-1", "utf-8");
  EXPECT_EQ(refusal_of("'Limit in °C' = 1"), "accepted");
  edit_file("Limit in", "Limit \x96");
  EXPECT_EQ(refusal_of("'Limit – °C' = 1"), "accepted");
  write_file(folder_ / "a.xml", "PK\3\4");
  EXPECT_THAT(refusal_of(""), HasSubstr("Unpack it"));
  write_file(folder_ / "a.xml", "<Device/>");
  EXPECT_THAT(refusal_of(""), HasSubstr("not a GSDML file"));
}

TEST_F(Gsdml, TheTextKeepsAnExcerptThatStandsInForTheFile) {
  const std::string own =
      text("{ module = 'AI 2', parameters = { 'Channel 1/Range' = '±10 V', 'Limit in °C' = 3 } }");
  const ProfinetStation made = station(own);
  const std::string stored = read_text(folder_ / "plant.toml");
  EXPECT_THAT(stored, AllOf(Not(HasSubstr("DRIVE")), Not(HasSubstr("Kopf"))));
  EXPECT_EQ(station(stored), made);
  edit_file(R"(DefaultValue="-2")", R"(DefaultValue="-3")");
  EXPECT_THAT(refusal(stored), HasSubstr("Delete this [[gsdml_file]]"));
  std::filesystem::remove(folder_ / "a.xml");
  EXPECT_EQ(station(stored), made);

  std::string bare = stored;
  write_file(folder_ / "a.xml", take_out_eds_copies(bare).at("a.xml"));
  EXPECT_EQ(bare, own);
  EXPECT_EQ(station(own), made);
  EXPECT_EQ(read_text(folder_ / "plant.toml"), stored);
  EXPECT_THAT(refusal(text("'DO8'")), HasSubstr("put the vendor's whole file in its place"));
}

}  // namespace
}  // namespace vplc::plant
