// What a declaration may work out or set, beyond plain values.
#include <fmt/core.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;

/// Hosts of 0.7.0 must be able to compile all that is deployed under their rules.
const CompileOptions kEarlierRules{.dialect = {.rules = Level::k0_7}};

TEST(Constant, IsWorkedOutAsTheProgramWouldDoIt) {
  const std::vector<std::pair<std::string, std::string>> examples{
      {"BOOL", "K > 5 AND NOT (R <= 1.0)"},
      {"BOOL", "TO_BOOL(K) = (ULINT#3 > -K)"},
      {"INT", "SEL(K = 12, 4, 7) + MUX(K - 11, 1, 20, 3)"},
      {"WORD", "SHR(WORD#16#F000, K) OR ROL(WORD#16#8001, K) XOR ROR(WORD#3, 1)"},
      {"INT", "SHR(TO_INT(-K), 1) / SEL(TRUE, 1, 4) MOD 5"},
      {"LREAL", "4 * ATAN(1.0) + SQRT(R) - EXPT(R, 3) + LN(R)"},
      {"REAL", "LIMIT(0.0, ABS(-R), 2.0) + MAX(R, 1.0)"},
      {"DINT", "TRUNC(R * 3) + TO_DINT(SQRT(R * 50))"},
      {"DINT", "TIME_TO_DINT(T#2s) / K"},
      {"REAL", "TIME_TO_REAL(T#1500us)"},
      {"INT", "Table[LEN('ab')] * Table[1]"},
      {"STRING", "CONCAT('Line ', 'A')"}};
  const std::string known = "K : INT := 12; R : REAL := 2.5; Table : ARRAY[1..2] OF INT := [3, 4];";
  std::string constants;
  std::string variables;
  std::string body;
  for (std::size_t at = 0; at < examples.size(); ++at) {
    const auto& [type, value] = examples[at];
    constants += fmt::format("c{} : {} := {};\n", at, type, value);
    variables += fmt::format("v{} : {};", at, type);
    body += fmt::format("v{} := {};\n", at, value);
  }
  const std::string source = program_of("END_VAR VAR CONSTANT " + known + constants, "");
  const Machine declared(source);
  Machine computed(program_of(known + variables, body));
  ASSERT_EQ(computed.scan(), "");
  for (std::size_t at = 0; at < examples.size(); ++at) {
    EXPECT_EQ(declared.get(fmt::format("c{}", at)), computed.get(fmt::format("v{}", at)))
        << examples[at].second;
  }
  EXPECT_THAT(errors_of(source, kEarlierRules), HasSubstr("must be a constant"));
}

TEST(Constant, SizesAnArrayButNeverHidesAFault) {
  const auto sized = [](std::string_view last) {
    return errors_of(program_of(fmt::format("n : INT; a : ARRAY[0..{}] OF INT; END_VAR VAR "
                                            "CONSTANT T : ARRAY[1..2] OF INT := [3, 4];",
                                            last),
                                "a[4] := 1;"));
  };
  EXPECT_EQ(sized("SHR(T[2], 1) * 2"), "");
  for (const char* last :
       {"SHR(n, 1)", "T[LEN('abc')]", "MUX(LEN('ab'), 5, 6)", "9 / LEN('')", "TRUNC(SQRT(-1.0))"})
    EXPECT_THAT(sized(last), HasSubstr("must be a constant")) << last;
}

constexpr const char* kOven = R"(FUNCTION_BLOCK Oven
  VAR_INPUT Fan : INT; END_VAR VAR Degrees : INT := 5; END_VAR
  METHOD FB_init VAR_INPUT bInitRetains, bInCopyCode : BOOL; END_VAR Degrees := 20; END_METHOD
  PROPERTY Heat : INT SET Degrees := Degrees + Heat + Fan; END_SET END_PROPERTY
  PROPERTY Cold : BOOL GET Cold := Degrees < 30; END_GET END_PROPERTY
END_FUNCTION_BLOCK
FUNCTION_BLOCK Bakery VAR_INPUT Own : Oven := (Heat := 50); END_VAR END_FUNCTION_BLOCK
)";

TEST(Property, IsSetByADeclarationAfterFbInitAndInTheOrderWritten) {
  const std::string source =
      kOven + program_of(
                  "A : Oven := (Fan := 1, Heat := 100); B : Oven := (Heat := Base, Fan := 1); Base "
                  ": INT := 7; Row : ARRAY[1..3] OF Oven := [2((Heat := 10))]; C : Bakery;",
                  "");
  EXPECT_EQ(
      Machine(source).get_all("A.Degrees B.Degrees Row[2].Degrees Row[3].Degrees C.Own.Degrees"),
      "121 27 30 20 70");
  EXPECT_THAT(errors_of(source, kEarlierRules), HasSubstr("no member 'Heat'"));
  EXPECT_THAT(errors_of(kOven + program_of("A : Oven := (Cold := TRUE);", "")),
              HasSubstr("no member 'Cold'"));
  EXPECT_THAT(errors_of(kOven + program_of("i AT %IW0 : INT; A : Oven := (Heat := i);", "")),
              HasSubstr("must be a constant"));
}

}  // namespace
}  // namespace vplc::st
