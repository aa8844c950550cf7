#include "plant/description/unwired.hpp"

#include "plant/scratch.hpp"
#include "st/logix_export.hpp"

namespace vplc::plant {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Unwired : public Scratch {
 protected:
  /// For a controller of p.st with these further keys.
  std::string warning(const std::string& keys) {
    const Plant plant = described(R"(
      host = [{ name = "a", address = "127.0.0.1:4100" }]
      [[controller]]
      name = "tank"
      period = "10ms"
      program = "p.st"
      )" + keys);
    return warn_of_unwired(plant.controllers[0], *check_programs(plant)[0]);
  }

  /// Of the controller `tank`, beside `mixer`.
  std::vector<std::string> of_code(const std::string& file, const std::string& more) {
    write_file(folder_ / "mixer.st", "PROGRAM P VAR Level, Got : REAL; END_VAR END_PROGRAM");
    const Plant plant = described(R"(
      host = [{ name = "a", address = "127.0.0.1:4100" }]
      [[controller]]
      name = "mixer"
      period = "10ms"
      program = "mixer.st"
      [[controller]]
      name = "tank"
      period = "10ms"
      program = ")" + file + "\"\n" +
                                  more);
    return warnings_of_code(plant.controllers[1], check_programs(plant)[1]);
  }
};

TEST_F(Unwired, NamesOnlyVariablesThatNoCouplerReaches) {
  write_file(folder_ / "p.st", R"(PROGRAM P VAR
    Partly AT %IB0 : ARRAY[0..3] OF BYTE; Online AT %IX8.0 : BOOL; Door AT %IX9.1 : BOOL;
    Pump AT %QX0.0 : BOOL; Valve AT %QW2 : INT; Marker AT %MW40 : INT; Plain : INT;
    END_VAR END_PROGRAM)");
  const std::string said = warning(R"(
    status_at = "%IB8"
    segment = [{ address = "127.0.0.1:4200", couplers = "2/2" }])");
  EXPECT_EQ(said, "tank has no coupler for Door (%IB9), Valve (%QB2)");
}

TEST_F(Unwired, RefusesANumberThatIsCut) {
  write_file(folder_ / "p.st", "PROGRAM P VAR Cut AT %ID0 : DINT; END_VAR END_PROGRAM");
  const auto check = [&] {
    warning(R"(segment = [{ address = "127.0.0.1:4200", couplers = "2/2" }])");
  };
  EXPECT_THAT(check, refuses("couplers reach only a part of Cut (%IB2)"));
}

TEST_F(Unwired, NamesABitPastTheLastOfADevicesBlock) {
  write_file(folder_ / "p.st",
             "PROGRAM P VAR Last AT %IX1.1 : BOOL; Past AT %IX1.2 : BOOL; END_VAR END_PROGRAM");
  const std::string said = warning(R"(
    [[controller.segment]]
    address = "127.0.0.1:4200"
    [[controller.segment.couplers]]
    [controller.segment.couplers.modbus]
    address = "127.0.0.1:5020"
    read = [{ table = "discrete_inputs", first = 0, count = 10 }])");
  EXPECT_EQ(said, "tank has no coupler for Past (%IX1.2)");
}

TEST_F(Unwired, SeesTheLocatedVariablesOfBlocks) {
  write_file(folder_ / "p.st",
             "FUNCTION_BLOCK Tank VAR Level AT %IW8 : INT; END_VAR END_FUNCTION_BLOCK "
             "PROGRAM P VAR t : Tank; END_VAR t(); END_PROGRAM");
  const std::string said = warning(R"(
    segment = [{ address = "127.0.0.1:4200", couplers = "2/2" }])");
  EXPECT_EQ(said, "tank has no coupler for Tank.Level (%IB8)");
}

TEST_F(Unwired, AGeneratedPlantHasNone) {
  const Plant plant = generated({.hosts = 3, .controllers = "2ms=4,10ms=4,100ms=4", .couplers = 2});
  const auto programs = check_programs(plant);
  for (std::size_t index = 0; index < programs.size(); ++index) {
    EXPECT_EQ(warn_of_unwired(plant.controllers[index], *programs[index]), "");
  }
}

TEST_F(Unwired, AnInputWithNoAddressNeedsConsent) {
  write_file(folder_ / "p.st", R"(
    FUNCTION_BLOCK Door VAR Shut AT %I* : BOOL := TRUE; Lock AT %Q* : BOOL; END_VAR END_FUNCTION_BLOCK
    PROGRAM P VAR Spare AT %I* : INT; Doors : ARRAY[1..2] OF Door; END_VAR END_PROGRAM)");
  const std::string io = "segment = [{ address = '127.0.0.1:4200', couplers = '2/2' }]\n";
  EXPECT_THAT([&] { warning(io); }, refuses("P.Spare, P.Doors[1].Shut, P.Doors[2].Shut. Give"));
  EXPECT_THAT([&] { warning(io + "unwired = ['*.spare', 'P.Doors[1]', 'P.Door']"); },
              refuses("for good: P.Doors[2].Shut. Give"));
  EXPECT_EQ(warning(io + "unwired = ['P.Spare', 'P.Doors']"), "");
  EXPECT_EQ(warning(""), "");
}

TEST_F(Unwired, NoWarningNamesWhatHasConsent) {
  write_file(folder_ / "p.st", R"(
    FUNCTION_BLOCK Door VAR Shut AT %I* : BOOL; END_VAR END_FUNCTION_BLOCK
    PROGRAM P VAR Spare AT %I* : INT; Doors : ARRAY[1..2] OF Door; Belt : AXIS_REF; END_VAR
    END_PROGRAM)");
  EXPECT_THAT(of_code("p.st", ""), testing::SizeIs(3));
  EXPECT_THAT(of_code("p.st", "unwired = ['P.Spare', 'P.Doors[1]', 'P.Belt']"),
              ElementsAre(HasSubstr("'Shut' has no address")));
  EXPECT_THAT(of_code("p.st", "unwired = ['*']"), IsEmpty());
}

TEST_F(Unwired, NoWarningNamesWhatALinkFeedsOrSends) {
  const auto message = [](std::string_view name, std::string_view type) {
    return fmt::format(
        "<Tag Name='{}' DataType='MESSAGE'><Data Format='Message'><MessageParameters "
        "MessageType='CIP Data Table {}' RequestedLength='1' LocalElement='Level'/></Data></Tag>",
        name, type);
  };
  const st::l5x::Project project{
      .tags = st::l5x::tags("Level:REAL") + message("Get", "Read") + message("Put", "Write"),
      .routines = st::l5x::ladder({"MSG(Get)", "MSG(Put)"})};
  write_file(folder_ / "p.L5X", project.text());
  const std::string reply = "[[link]]\nfrom = 'mixer.Level'\nto = 'tank.Get:Message.Reply'\n";
  EXPECT_THAT(of_code("p.L5X", reply),
              ElementsAre(HasSubstr("reaches 'Get:Message.Connected'; give it"),
                          HasSubstr("reaches 'Put:Message.Connected'")));
  EXPECT_THAT(of_code("p.L5X", "unwired = ['Put:Message.Connected']\n" + reply +
                                   "valid = 'Get:Message.Connected'\n[[link]]\n"
                                   "from = 'tank.Put:Message.Request'\nto = 'mixer.Got'"),
              IsEmpty());
}

}  // namespace
}  // namespace vplc::plant
