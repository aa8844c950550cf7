// Where the tools were seen to differ from the standard, each file gets its own tool's result.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "st/machine.hpp"
#include "st/meanings.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

using testing::Contains;
using testing::HasSubstr;

std::string from(std::string_view tool, std::string_view variables, std::string_view body) {
  return fmt::format("{{tool '{}'}} {}", tool, program_of(variables, body));
}

/// `n` after one scan, in CODESYS, in OpenPLC and by the standard.
std::string by_tool(std::string_view variables, std::string_view body) {
  std::string all;
  for (const char* tool : {"codesys", "openplc", "standard"}) {
    Machine machine(from(tool, fmt::format("n : DINT; {}", variables), body));
    EXPECT_EQ(machine.scan(), "");
    all += (all.empty() ? "" : " ") + machine.get("n");
  }
  return all;
}

TEST(Tools, DifferInWhetherAnythingFallsInTheFirstCall) {
  EXPECT_EQ(by_tool("f : F_TRIG; g : ARRAY[1..2] OF F_TRIG;",
                    "f(); g[2](); n := TO_DINT(f.Q) + TO_DINT(g[2].Q);"),
            "0 0 2");
  Machine machine(
      from("codesys", "x : BOOL; f : F_TRIG; r : REFERENCE TO F_TRIG;", "r REF= f; r(CLK := x);"));
  EXPECT_EQ(machine.trace("x", "0 1 0 0", "f.Q"), "0 0 1 0");
  EXPECT_THAT(machine.program().changes(), Contains(HasSubstr("no longer fires")));
  EXPECT_EQ(Machine(from("codesys", "f : F_TRIG; r : REFERENCE TO F_TRIG;", "r REF= f; r();") +
                    " FUNCTION_BLOCK More EXTENDS F_TRIG END_FUNCTION_BLOCK")
                .scan(),
            "");
}

TEST(Tools, DifferInWhetherATimerOfNoTimeTakesAScan) {
  const std::vector<std::array<const char*, 3>> cases{
      {"TON", "0 1 0 0", "1 1 0 0"}, {"TOF", "1 1 1 0", "1 1 0 0"}, {"TP", "1 0 0 0", "0 0 0 0"}};
  for (const auto& [type, in_openplc, elsewhere] : cases) {
    const std::string variables = fmt::format("x : BOOL; t : {};", type);
    const auto outputs = [&](const char* tool) {
      return Machine(from(tool, variables, "t(IN := x);")).trace("x", "1 1 0 0", "t.Q");
    };
    EXPECT_EQ(outputs("openplc"), in_openplc) << type;
    EXPECT_EQ(outputs("standard"), elsewhere) << type;
  }
}

TEST(Tools, DifferInWhetherATypeStartsAtZero) {
  EXPECT_EQ(by_tool("e : (Back := -1, Halt, Forth);", "n := e;"), "0 -1 -1");
  EXPECT_EQ(by_tool("r : INT(-5..5);", "n := r;"), "0 -5 -5");
  EXPECT_EQ(by_tool("r : INT(3..5); e : (Slow := 10, Fast);", "n := e; n := n + r;"), "13 13 13");
}

TEST(Tools, DifferInWhetherAForReadsItsLimitsAgain) {
  EXPECT_EQ(by_tool("i : INT; last : INT := 6;",
                    "FOR i := 1 TO last DO n := n + 1; last := last - 1; CONTINUE; END_FOR;"),
            "3 3 6");
  EXPECT_EQ(by_tool("i : INT; stride : INT := 1;",
                    "FOR i := 1 TO 9 BY stride DO n := n + 1; stride := 4; END_FOR;"),
            "3 3 9");
  EXPECT_THAT(Machine(from("codesys", "i : DINT; last : DINT := 1;",
                           "FOR i := 1 TO last DO last := last + 1; END_FOR;"))
                  .scan(),
              HasSubstr("budget"));
}

TEST(Tools, DifferInWhereAStringBegins) {
  EXPECT_EQ(by_tool("s : STRING := 'ABC'; i : SINT := 1;", "n := TO_DINT(TO_BYTE(s[i]));"),
            "66 65 65");
  Machine machine(from("codesys", "s : STRING(3) := 'ABC'; w : WSTRING := \"x\";",
                       "s[0] := s[2] + 1; w[0] := 121;"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("s w"), "'DBC' \"y\"");
  EXPECT_THAT(errors_of(from("codesys", "s : STRING(3);", "s[4] := 1;")),
              HasSubstr("4 is outside 0..3"));
}

TEST(Tools, DifferInWhatIsShiftedIntoAWiderVariable) {
  EXPECT_EQ(by_tool("high, low : BYTE := 1; w : WORD;", "w := SHL(high, 8) OR low; n := w;"),
            "257 1 1");
  EXPECT_EQ(by_tool("b : BYTE := 129;", "n := BYTE_TO_DINT(SHL(b, 1));"), "2 2 2");
  EXPECT_EQ(by_tool("b : BYTE := 129;", "n := ROL(SHL(b, 1), 1);"), "4 4 4");
}

TEST(Tools, ReadTheEndOfAForWithTheCounterOfThatRound) {
  EXPECT_EQ(by_tool("i : INT := 9;", "FOR i := 1 TO 6 - i DO n := n + 1; END_FOR;"), "3 3 0");
  EXPECT_EQ(by_tool("i : INT; last : INT := 3;", "FOR i := 1 TO last DO ; END_FOR; n := i;"),
            "4 4 4");
  EXPECT_EQ(by_tool("i : INT; last : INT := 9;",
                    "FOR i := 1 TO last DO i := i + 2; n := n + 1; END_FOR;"),
            "3 3 3");
  EXPECT_THAT(errors_of(from("codesys", "i : INT;", "FOR i := 1 TO 9 BY F() DO ; END_FOR;") +
                        " FUNCTION F : INT F := 1; END_FUNCTION"),
              HasSubstr("put the step in a variable"));
}

TEST(Tools, KeepTheChecksOfAForWhoseLimitsChange) {
  const auto fault = [](std::string_view body) {
    return Machine(from("codesys",
                        "i : SINT; j : INT(1..2); k : SINT := 1; a : ARRAY[1..2] OF INT;", body))
        .scan();
  };
  EXPECT_THAT(fault("FOR i := 1 TO k DO a[i] := 1; k := 3; END_FOR;"), HasSubstr("index"));
  EXPECT_THAT(fault("FOR j := 1 TO k DO k := 3; END_FOR;"), HasSubstr("out of range"));
  EXPECT_THAT(fault("FOR i := 1 TO 2 BY k DO k := 0; CONTINUE; END_FOR;"), HasSubstr("budget"));
}

/// The values of expressions in a file of CODESYS.
void expect_in_codesys(const std::string& variables, const std::vector<Example>& examples) {
  std::string declared = variables;
  std::string body;
  for (std::size_t at = 0; at < examples.size(); ++at) {
    declared += fmt::format(" x{} : {};", at, examples[at].type);
    body += fmt::format("x{} := {};\n", at, examples[at].expression);
  }
  Machine machine(from("codesys", declared, body));
  EXPECT_EQ(machine.scan(), "");
  for (std::size_t at = 0; at < examples.size(); ++at)
    EXPECT_EQ(machine.get(fmt::format("x{}", at)), examples[at].expected)
        << examples[at].expression;
}

TEST(Codesys, CountsTimeInWholeMillisecondsThatWrap) {
  expect_in_codesys(
      "t : TIME := T#2s - T#1s; last : DWORD := 16#FFFFFFFE; i : INT := -1; d : DT := "
      "DT#2020-01-01-00:00:00;",
      {{"TIME", "DWORD_TO_TIME(3) - DWORD_TO_TIME(last)", "T#5ms"},
       {"TIME", "t - T#1001ms", "T#49d17h2m47s295ms"},
       {"TIME", "SUB(t, T#1001ms)", "T#49d17h2m47s295ms"},
       {"TIME", "INT_TO_TIME(i)", "T#49d17h2m47s295ms"},
       {"TIME", "REAL_TO_TIME(2.5)", "T#3ms"},
       {"TIME", "t / 3 * 3", "T#999ms"},
       {"TIME", "LTIME_TO_TIME(LTIME#2500us)", "T#2ms"},
       {"DT", "d + T#1500ms", "DT#2020-01-01-00:00:01"}});
}

TEST(Codesys, WritesRealsAndTimesInItsOwnWay) {
  expect_in_codesys("r : REAL := 1; zero : LREAL;",
                    {{"STRING", "REAL_TO_STRING(r / 3)", "'0.3333334'"},
                     {"STRING", "REAL_TO_STRING(-4321.8765)", "'-4321.877'"},
                     {"STRING", "REAL_TO_STRING(0.0007)", "'0.0007'"},
                     {"STRING", "REAL_TO_STRING(0.01)", "'0.01'"},
                     {"STRING", "REAL_TO_STRING(500)", "'500.0'"},
                     {"STRING", "REAL_TO_STRING(2.0E8)", "'2E08'"},
                     {"WSTRING", "TO_WSTRING(r / 40000)", "\"2.5E-05\""},
                     {"STRING", "LREAL_TO_STRING(0.5)", "'5.0e-1'"},
                     {"STRING", "LREAL_TO_STRING(1.1 + 2.2)", "'3.3'"},
                     {"STRING", "LREAL_TO_STRING(-1.25E-300)", "'-1.25e-300'"},
                     {"STRING", "LREAL_TO_STRING(zero)", "'0.0'"},
                     {"STRING", "LREAL_TO_STRING(LN(zero))", "'-#Inf'"},
                     {"STRING", "TO_STRING(LTIME#3us)", "'LTIME#3us'"},
                     {"STRING", "TO_STRING(TOD#01:02:03.5)", "'TOD#01:02:03.500'"}});
}

TEST(Codesys, HasItsOwnCornersOfStrings) {
  expect_in_codesys(fmt::format("s : STRING := 'pump'; many : STRING(300) := '{:x<300}';", ""),
                    {{"STRING", "MID(s, 3, FIND(s, ';'))", "''"},
                     {"STRING", "MID(MID(s, 3, 2), 2, LEN(MID(s, 2, 1)))", "'mp'"},
                     {"STRING", "INSERT(s, '1', 4)", "'pump1'"},
                     {"STRING", "INSERT(s, '1', 5)", "'pump'"},
                     {"STRING", "INSERT(s, '1', -1)", "'pump'"},
                     {"STRING", "REPLACE(s, 'l', 1, 1)", "'lump'"},
                     {"STRING", "REPLACE(s, '1', 1, 7)", "'pump'"},
                     {"INT", "LEN(many)", "255"},
                     {"INT", "STRING_TO_INT('$T42')", "42"},
                     {"BOOL", "STRING_TO_BOOL('1')", "FALSE"},
                     {"BOOL", "STRING_TO_BOOL(' true')", "TRUE"}});
}

TEST(Codesys, HasItsOwnRulesForSigns) {
  expect_in_codesys(
      "i : INT := -32768; d : DINT := -2; u : UDINT := 16#FFFFFFFE; three : UDINT := 3;",
      {{"DINT", "ABS(i)", "32768"},
       {"DINT", "NOT INT#1", "65534"},
       {"INT", "NOT INT#1", "-2"},
       {"LINT", "-three", "-3"},
       {"BOOL", "u = d", "TRUE"},
       {"BOOL", "LT(d, u)", "FALSE"},
       {"BOOL", "u > 5", "TRUE"},
       {"BOOL", "u > i", "TRUE"}});
  EXPECT_THAT(errors_of(from("codesys", "u : UINT; b : BOOL;", "b := u > -1;")),
              HasSubstr("TO_LINT"));
}

TEST(Codesys, HasItsOwnRulesForEnumerationsAndAliases) {
  const std::string pace = " {attribute 'to_string'} TYPE Pace : (Slow, Fast); END_TYPE";
  EXPECT_THAT(errors_of(from("codesys", "Slow : INT; e : Pace;", "e := Slow;") + pace),
              HasSubstr("write Pace.Slow"));
  Machine machine(from("codesys", "e : Pace := Fast; s : STRING;", "s := INT_TO_STRING(e);") +
                  pace);
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("s"), "'Fast'");
  EXPECT_THAT(errors_of(from("codesys", "x : B;", "") + " TYPE A : INT := 4; B : A; END_TYPE"),
              HasSubstr("state one here"));
}

TEST(Codesys, NeedsAValueWhereItDropsThatOfAType) {
  const std::string type = " TYPE A : INT := 4; END_TYPE";
  EXPECT_THAT(errors_of(from("codesys", "END_VAR VAR CONSTANT x : A;", "") + type),
              HasSubstr("give it a value"));
  EXPECT_THAT(errors_of(from("codesys", "x : ARRAY[1..2] OF A := [1];", "") + type),
              HasSubstr("list every element"));
  EXPECT_EQ(errors_of(from("codesys", "x : ARRAY[1..2] OF INT := [1]; y : A;", "y := F(y);") +
                      type + " FUNCTION F : INT VAR_INPUT v : A; END_VAR F := v; END_FUNCTION"),
            "");
}

TEST(KnownBugCodesys, RareCornersGiveItsValues) {
  for (const Example& example :
       std::vector<Example>{{"STRING", "REAL_TO_STRING(1.0 / 9)", "'0.11111111'"},
                            {"BOOL", "SIZEOF(f) > 8", "TRUE"}})
    EXPECT_NONFATAL_FAILURE(expect_in_codesys("f : R_TRIG;", {example}),
                            std::string(example.expression));
}

TEST(KnownBugCodesys, ABoolKeepsAByteAboveOne) {
  Machine machine(from("codesys", "n : INT; b : BOOL; p : POINTER TO BYTE;",
                       "p := ADR(b); p^ := 2; n := TO_INT(NOT b);"));
  ASSERT_EQ(machine.scan(), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(machine.get("n"), "1"), "\"0\"");
}

TEST(Tools, DifferInTheOrderOfOrAndXorSoThatNeedsBrackets) {
  EXPECT_THAT(errors_of(from("codesys", "a : BOOL;", "a := a OR a XOR a;")),
              HasSubstr("add brackets"));
  EXPECT_EQ(by_tool("a : BOOL := TRUE;", "n := TO_DINT(a XOR a OR (a XOR a) OR a);"), "1 1 1");
}

TEST(Tools, DifferInWhetherARealWraps) {
  EXPECT_EQ(by_tool("r : REAL := -500.0;", "n := REAL_TO_WORD(r);"), "65036 0 0");
  Machine machine(
      from("codesys",
           "r : LREAL := 40000.5; a, b, c : INT; d, e : DINT; w : WORD := REAL_TO_WORD(-2.0);",
           "a := TO_INT(r); b := TRUNC_INT(r); c := TO_INT(r * 1E30); d := TO_DINT(r * -1E6); e := "
           "TO_DINT(r * 1E5);"));
  machine.scan();
  EXPECT_EQ(machine.get_all("a b c d e w"), "-25535 -25536 0 -2147483648 -294917296 65534");
}

TEST(Codesys, GivesTheLastInputOfAMuxForAnyOtherSelector) {
  Machine machine(from("codesys", "k, n : INT;", "n := MUX(k, 6, 7, 8);"));
  EXPECT_EQ(machine.trace("k", "-1 0 1 2 3", "n"), "8 6 7 8 8");
}

TEST(Codesys, RunsItsClockWhileItIsEnabled) {
  Machine machine(from("codesys", "c : RTC; go : BOOL := TRUE;",
                       "c(EN := go, PDT := DT#2026-05-04-06:00:00);"));
  EXPECT_THAT(machine.program().warnings(), testing::IsEmpty());
  machine.scan(150);
  EXPECT_EQ(machine.get_all("c.Q c.CDT"), "TRUE DT#2026-05-04-06:00:01");
  EXPECT_EQ(machine.trace("go", "0", "c.CDT"), "DT#1970-01-01-00:00:00");
}

TEST(Comparison, OfADifferenceWithZeroAgreesWithThatOfItsOperands) {
  expect_values("Level : REAL := 0.7; n : INT := 7;", {{"BOOL", "Level = n / 10.0", "TRUE"},
                                                       {"BOOL", "Level - n / 10.0 = 0.0", "TRUE"},
                                                       {"BOOL", "0 < n / 10.0 - Level", "FALSE"},
                                                       {"BOOL", "Level - n / 9.0 < 0.0", "TRUE"}});
}

TEST(SetUp, GivesAPointerItsAddressBeforeTheFirstCall) {
  Machine machine(
      "FUNCTION_BLOCK Gauge VAR Own : INT := 7; Source : POINTER TO INT := ADR(Own); Level : INT; "
      "END_VAR Level := Source^; END_FUNCTION_BLOCK" +
      program_of("Tank : INT := 55; Early : INT; A : Gauge := (Source := ADR(Tank)); B : Gauge;",
                 "Early := B.Source^; A();"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Early A.Level"), "7 55");
}

TEST(SetUp, GivesDeclaredValuesOnlyAfterFbInit) {
  Machine machine(
      "FUNCTION_BLOCK Pump VAR_INPUT Most : INT := 100; Rated : INT; END_VAR METHOD FB_init : BOOL "
      "VAR_INPUT bInitRetains, bInCopyCode : BOOL; END_VAR Rated := Most; END_METHOD "
      "END_FUNCTION_BLOCK FUNCTION_BLOCK Skid VAR_INPUT P : Pump; END_VAR END_FUNCTION_BLOCK" +
      program_of("A : Pump := (Most := 40); S : Skid := (P := (Most := 30));", ""));
  EXPECT_EQ(machine.get_all("A.Rated A.Most S.P.Rated S.P.Most"), "100 40 100 30");
}

TEST(ValueNames, AreSpeltOutOnceForAllUses) {
  std::string names = "Alarm0";
  std::string uses;
  for (int at = 1; at < 1500; ++at) names += fmt::format(", Alarm{}", at);
  for (int at = 0; at < 50; ++at) uses += "s := TO_STRING(a);";
  const std::string source = "{attribute 'to_string'} TYPE Alarm : (" + names + "); END_TYPE" +
                             program_of("a : Alarm; s : STRING;", uses);
  std::size_t bytes = 0;
  for (const std::string& unit : translate({{"a.st", source}}, {}).emitted.code.units)
    bytes += unit.size();
  EXPECT_LT(bytes, 1500 * 400);
}

TEST(Codesys, TakesItsEverydaySpellings) {
  Machine machine(from("codesys", "n : INT; Parts : CTU; Mask : DINT; Colour : (Red, Green);",
                       "n := Tc2_Standard.LEN('a'); Parts.RESET := TRUE; Parts(); Mask := "
                       "16#80000000; Colour := n;"));
  machine.scan();
  EXPECT_EQ(machine.get_all("Parts.R Mask Colour"), "TRUE -2147483648 Green");
  EXPECT_THAT(errors_of(from("codesys", "e : E;", "e := 1;") +
                        "{attribute 'strict'} TYPE E : (A, B); END_TYPE"),
              HasSubstr("expected E"));
}

TEST(OpenPlc3, TakesTheTextThatItsEditorGenerates) {
  Machine machine(program_of("go, done : BOOL; wait : TON;",
                             "(* once (* more *) wait(EN := go); done := wait.ENO;") +
                  "CONFIGURATION Config0 RESOURCE Res0 ON PLC PROGRAM one : Main; END_RESOURCE "
                  "END_CONFIGURATION");
  EXPECT_EQ(machine.trace("go", "1 0 1", "done"), "1 0 1");
}

TEST(OpenPlc3, LimitsToAMinimumThatIsAboveItsMaximum) {
  EXPECT_EQ(by_tool("low : INT := 5;", "n := LIMIT(low, 1, 3);"), "3 5 3");
  EXPECT_EQ(by_tool("low : INT := 5;", "n := LIMIT(low, 6, 3);"), "3 3 3");
  EXPECT_EQ(by_tool("r : REAL := 9.0; x : INT := 4;",
                    "n := TO_DINT(LIMIT(0, x, r) + LIMIT(1.0, -r, r));"),
            "5 5 5");
  EXPECT_EQ(
      by_tool("u : UDINT := 7; s : DINT := -2;", "n := TO_DINT(LIMIT(s, u, 9) + LIMIT(s, -5, u));"),
      "5 5 5");
  EXPECT_EQ(by_tool("t : TIME := T#2s;", "n := TO_DINT(LIMIT(t, T#0s, T#1s) = t);"), "0 1 0");
}

TEST(OpenPlc3, LimitsConstantsToAMinimumThatIsAboveItsMaximum) {
  EXPECT_EQ(by_tool("", "n := LIMIT(5, 1, 3);"), "3 5 3");
  EXPECT_EQ(by_tool("END_VAR VAR CONSTANT k : INT := LIMIT(5, 1, 3);", "n := k;"), "3 5 3");
}

TEST(Tools, OfPastedTextAreThoseThatTheControllerStates) {
  const std::string rounds = program_of("r : REAL := 2.5; n : INT;", "n := REAL_TO_INT(r);");
  const auto result = [](const std::string& text, Tool tool) {
    Machine machine(text, {.dialect = {.tool = tool}});
    machine.scan();
    return fmt::format("{} by {}, {} warnings", machine.get("n"),
                       meanings_of(machine.program()).describe(),
                       machine.program().warnings().size());
  };
  const std::string standard = "2 by the meanings of the standard, ";
  const std::string codesys = "3 by the meanings of CODESYS and TwinCAT, 0 warnings";
  EXPECT_EQ(result(rounds, Tool::unknown), standard + "0 warnings");
  EXPECT_EQ(result(rounds, Tool::codesys), codesys);
  EXPECT_EQ(result("{attribute 'hide'}" + rounds, Tool::codesys), codesys);
  EXPECT_EQ(result("{attribute 'hide'}" + rounds, Tool::standard), standard + "0 warnings");
  EXPECT_EQ(result("{tool 'standard'}" + rounds, Tool::codesys), standard + "1 warnings");
}

TEST(Tools, HaveWhatNoRecordingConfirmsNamed) {
  const std::string rivals =
      "INITIAL_STEP A: END_STEP STEP B: END_STEP TRANSITION FROM A TO B := go; END_TRANSITION "
      "TRANSITION FROM A TO A := go; END_TRANSITION";
  EXPECT_THAT(Machine(from("openplc", "go : BOOL;", rivals)).unconfirmed(),
              HasSubstr("the newest Beremiz differs"));
  EXPECT_EQ(Machine(from("standard", "go : BOOL;", rivals)).unconfirmed(), "");
  const std::string blocks =
      "{attribute 'call_after_init'} FUNCTION_BLOCK Pump VAR_INPUT Most : INT; END_VAR METHOD "
      "FB_init VAR_INPUT bInitRetains, bInCopyCode : BOOL; END_VAR END_METHOD {attribute "
      "'call_after_init'} METHOD M END_METHOD END_FUNCTION_BLOCK FUNCTION_BLOCK Skid VAR_INPUT P : "
      "Pump; END_VAR END_FUNCTION_BLOCK";
  EXPECT_THAT(
      Machine(from("codesys", "S : Skid := (P := (Most := 3));", "") + blocks).unconfirmed(),
      HasSubstr("FB_init sees this value"));
  EXPECT_EQ(Machine(from("codesys", "P : Pump := (Most := 3);", "") + blocks).unconfirmed(), "");
}

TEST(SetUp, LeavesAnAddressThatDependsOnInputsToTheFirstCall) {
  Machine machine(
      "VAR_GLOBAL v : ARRAY[0..2] OF INT; END_VAR FUNCTION_BLOCK F VAR_INPUT i : INT; END_VAR "
      "VAR_IN_OUT io : INT; END_VAR VAR own : REF_TO INT := REF(v[i]); lent : REF_TO INT := "
      "REF(io); raw : LWORD := ADR(i); END_VAR own^ := 5; lent^ := 6; END_FUNCTION_BLOCK" +
      program_of("one : F; n : INT;", "one(i := 2, io := n);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("v[2] n"), "5 6");
}

}  // namespace
}  // namespace vplc::st
