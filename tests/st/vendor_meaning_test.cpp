// Code from other tools computes what it does there, or is refused.
#include <fmt/core.h>

#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/carry_plan.hpp"
#include "st/front/folders.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

TEST(Counters, CountInAWordIfTheProgramShowsThatTheyShould) {
  for (const char* call : {"c(CU := x, PV := w);", "c(CU := x, PV := 32769);",
                           "c.PV := w; c(CU := x);", "c(CU := x, RESET := FALSE);"}) {
    Machine machine(program_of("x : BOOL; w : WORD := 32769; c : CTU := (CV := 32767);", call));
    EXPECT_EQ(machine.trace("x", "1 0 1", "c.CV"), "32768 32768 32769") << call;
  }
  EXPECT_EQ(Machine(program_of("x : BOOL; c : CTU := (CV := 32767, PV := 32769);", "c(CU := x);"))
                .trace("x", "1 0 1", "c.Q"),
            "0 0 1");
  Machine standard(program_of("x : BOOL; c : CTU := (CV := 32767);", "c(CU := x, PV := -5);"));
  EXPECT_EQ(standard.trace("x", "1", "c.CV"), "32767");
  EXPECT_THAT(standard.program().changes(), IsEmpty());
}

TEST(Counters, StopAtZero) {
  for (const char* type : {"CTD", "CTUD", "CTD_DINT"}) {
    Machine machine(program_of(fmt::format("x : BOOL; c : {} := (CV := 1);", type), "c(CD := x);"));
    EXPECT_EQ(machine.trace("x", "0 1 0 1", "c.CV"), "1 0 0 0");
    EXPECT_THAT(machine.program().changes(),
                ElementsAre(HasSubstr(":1:33: this counter now stops")));
  }
}

TEST(Counters, BecomeWordsOnlyWithThoseThatTheyAreDeclaredOrPassedWith) {
  const std::string units =
      "TYPE Row : ARRAY[1..2] OF CTU; Box : STRUCT c : CTU; END_STRUCT END_TYPE "
      "FUNCTION Fill : BOOL VAR_IN_OUT c : CTU; END_VAR c(CU := TRUE, PV := 40000); END_FUNCTION "
      "FUNCTION_BLOCK Peek VAR_IN_OUT c : CTU; END_VAR METHOD M END_METHOD END_FUNCTION_BLOCK "
      "FUNCTION_BLOCK Base VAR c : CTU; END_VAR METHOD M END_METHOD END_FUNCTION_BLOCK "
      "FUNCTION_BLOCK Own EXTENDS CTU PV := 40000; END_FUNCTION_BLOCK VAR_GLOBAL g : CTU; END_VAR "
      "FUNCTION_BLOCK More EXTENDS Base c(PV := 40000); END_FUNCTION_BLOCK";
  for (const auto& [variables, body, counter] :
       {std::tuple{"c : CTU;", "c(TRUE, FALSE, w);", "c"},
        {"c : CTU := (PV := w);", "", "c"},
        {"c : Row;", "c[2](PV := w);", "c[2]"},
        {"b : Box := (c := (PV := 40000));", "", "b.c"},
        {"c : Own;", "c();", "c"},
        {"END_VAR VAR_EXTERNAL g : CTU;", "g(PV := w);", "g"},
        {"b : More;", "b();", "b.c"},
        {"c : CTU; p : Peek;", "Fill(c); p(c := c);", "c"},
        {"c : CTU; r : REFERENCE TO CTU;", "r REF= c; r.PV := w;", "c"},
        {"c : CTU; p : POINTER TO CTU;", "p := ADR(c); p^(PV := w);", "c"}}) {
    Machine machine(units + program_of(fmt::format("w : WORD := 40000; other : CTU; {}", variables),
                                       fmt::format("other(PV := -5); {}", body)));
    ASSERT_EQ(machine.scan(), "");
    EXPECT_EQ(machine.get_all(fmt::format("{}.PV other.PV other.Q", counter)), "40000 -5 TRUE")
        << variables;
  }
}

/// A PLCopen file in that version of the format, with a BOOL x, an LREAL r, a DINT n and a counter
/// c.
std::string saved_as(std::string_view version, std::string_view counter, std::string_view body) {
  return fmt::format(R"(<project xmlns="http://www.plcopen.org/xml/tc6_{}"><types><pous>
    <pou name="Main" pouType="program"><interface><localVars>
    <variable name="x"><type><BOOL/></type></variable>
    <variable name="r"><type><LREAL/></type></variable>
    <variable name="n"><type><DINT/></type></variable>
    <variable name="c"><type><derived name="{}"/></type></variable></localVars></interface>
    <body><ST><xhtml>{}</xhtml></ST></body></pou></pous></types></project>)",
                     version, counter, body);
}

constexpr std::string_view kCodesys = "0200";
constexpr std::string_view kOpenPlc = "0201";

TEST(Counters, OfOpenPlcStopAtTheirPreset) {
  const auto counts = [](const std::string& source) {
    return Machine(source).trace("x", "1 0 1", "c.CV");
  };
  const char* const body = "c(CU := x, PV := 1);";
  for (const char* type : {"CTU", "CTUD", "CTU_UDINT"})
    EXPECT_EQ(counts(saved_as(kOpenPlc, type, body)), "1 1 1") << type;
  EXPECT_EQ(counts(saved_as(kCodesys, "CTU", body)), "1 1 2");
  const std::string text = program_of("x : BOOL; c : CTU;", body);
  EXPECT_EQ(counts(text), "1 1 2");
  EXPECT_EQ(counts(text + "CONFIGURATION Config0 RESOURCE Res0 ON PLC PROGRAM instance0 : Main; "
                          "END_RESOURCE END_CONFIGURATION"),
            "1 1 1");
}

TEST(Counters, OfCodesysAlwaysCountInAWord) {
  Machine machine(saved_as(kCodesys, "CTU", "c(CU := x);"));
  machine.set("c.CV", "32767");
  EXPECT_EQ(machine.trace("x", "1", "c.CV"), "32768");
}

TEST(Ties, RoundAsInTheToolThatSavedTheFile) {
  const auto rounded = [](std::string_view version, std::string_view value) {
    return Machine(saved_as(version, "TON", fmt::format("n := {};", value)))
        .trace("r", "0.5 2.5 -2.5 0.49999999999999994 1.4999999999999998 1.0E30", "n");
  };
  EXPECT_EQ(rounded(kCodesys, "LREAL_TO_INT(r)"), "1 3 -3 0 1 0");
  EXPECT_EQ(rounded(kCodesys, "TO_INT(TO_REAL(r))"), "1 3 -3 1 2 0");
  EXPECT_EQ(rounded(kCodesys, "TO_DINT(REAL_TO_TIME(2.5)) + TRUNC(2.5)"), "5 5 5 5 5 5");
  EXPECT_EQ(rounded(kOpenPlc, "LREAL_TO_INT(r)"), "0 2 -2 0 1 32767");
}

TEST(PastedText, WithAVendorsPragmaMustStateItsToolWhereThatMatters) {
  const auto pasted = [](const std::string& variables, const std::string& body) {
    return program_of("{attribute 'hide'} n : INT; r : REAL; " + variables, body);
  };
  const std::string rounds = pasted("", "n := TO_INT(r);");
  for (const std::string& text : {rounds, pasted("c : CTU;", "c();")})
    EXPECT_THAT(errors_of(text), AllOf(HasSubstr("main.st:"), HasSubstr("{tool 'codesys'}")));
  EXPECT_EQ(errors_of(pasted("c : CTU; d : CTD_INT;", "c(RESET := TRUE); n := TO_INT(n);")), "");
  EXPECT_EQ(errors_of(program_of("(* {attribute 'hide'} *) c : CTU;", "")), "");
  EXPECT_EQ(Machine("{tool 'codesys'}" + rounds).trace("r", "2.5", "n"), "3");
  EXPECT_EQ(Machine(rounds + "{ Tool 'TwinCAT' }").trace("r", "2.5", "n"), "3");
  EXPECT_EQ(Machine("{tool 'standard'}" + rounds).trace("r", "2.5", "n"), "2");
  EXPECT_THAT(errors_of("{tool 'step7'}" + rounds), HasSubstr("'openplc' or 'standard'"));
  EXPECT_THAT(errors_of("{tool 'codesys'}" + pasted("{tool 'openplc'}", "")), HasSubstr("has one"));
}

TEST(ImplicitChecks, AreRefusedEvenIfTheCodeCallsThem) {
  const auto errors = [](std::string_view name, std::string_view body) {
    return errors_of(
        fmt::format("FUNCTION {} : DINT VAR_INPUT n : DINT; END_VAR END_FUNCTION", name) +
        program_of("", body));
  };
  for (const char* name : {"CheckBounds", "checkdivreal", "CheckLRangeUnsigned", "CheckPointer"})
    EXPECT_THAT(errors(name, ""), AllOf(HasSubstr("main.st:1:10"), HasSubstr("leave it out")));
  EXPECT_THAT(errors("CheckBounds", "CheckBounds(1);"), HasSubstr("rename it"));
  EXPECT_EQ(errors("CheckDiverter", ""), "");
}

const std::string kBits =
    "TYPE Bits : STRUCT a, b : BIT; c : BIT := TRUE; d, e, f, g, h, ninth : BIT; n : BYTE; last : "
    "BIT; END_STRUCT; More : STRUCT x, y : BIT; END_STRUCT END_TYPE";

TEST(Bits, ShareTheBytesOfTheirStructure) {
  Machine machine(kBits +
                  program_of("s AT %QB0 : Bits; raw AT %QD0 : DWORD; size : INT; k : BOOL := K1.y; "
                             "END_VAR VAR CONSTANT K1 : More := (y := TRUE);",
                             "s.b := s.c; s.ninth := NOT s.a; s.last := K1.y; size := SIZEOF(s);"));
  ASSERT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("raw size k s.a s.b"), fmt::format("{} 4 TRUE FALSE TRUE", 0x01000106));
  EXPECT_THAT(errors_of(kBits + program_of("s : Bits; p : DWORD;", "p := ADR(s.b);")),
              HasSubstr("has no address"));
}

TEST(Bits, ThatAClientLeavesOutStay) {
  Machine machine(kBits + program_of("two : ARRAY[1..2] OF More := [2((x := TRUE))];", ""));
  const Tag tag = machine.program().find_tag("two");
  put_parts(tag, parse_parts(tag, "[(y := TRUE), (x := FALSE, y := TRUE)]"), machine.image());
  EXPECT_EQ(machine.get("two"), "[(x := TRUE, y := TRUE), (x := FALSE, y := TRUE)]");
  machine.set("two[1].y", "FALSE");
  EXPECT_EQ(machine.get("two[1]"), "(x := TRUE, y := FALSE)");
}

TEST(Upgrade, KeepsRetainedBitsAndCountsAndNeedsConsentOnlyBelowZero) {
  const auto with = [](std::string_view bit, std::string_view preset) {
    return fmt::format("TYPE S : STRUCT a, b, c : {}; n : INT; END_STRUCT END_TYPE", bit) +
           program_of("END_VAR VAR RETAIN s : S; up : CTU; down : CTD;",
                      fmt::format("up(PV := {0}); down(PV := {0});", preset));
  };
  // Release 0.5.0 gave the second program the layout of the first.
  Machine before(with("BOOL", "-25536"));
  Machine after(with("BIT", "WORD#40000"));
  ASSERT_EQ(before.scan(), "");
  before.set("s", "(a := TRUE, c := TRUE, n := 9)");
  before.set("up.CV", "1234");
  const CarryPlan& plan = warm_restart(before.program(), after.program());
  EXPECT_FALSE(plan.endangers(before.image(), true));
  before.set("down.CV", "-3");
  EXPECT_TRUE(plan.endangers(before.image(), true));
  plan.apply(before.image(), after.image(), nullptr);
  EXPECT_EQ(after.get_all("s up.PV up.CV down.CV"),
            "(a := TRUE, b := FALSE, c := TRUE, n := 9) 40000 1234 0");
}

TEST(Methods, ThatWouldNeverBeCalledAreRefusedUnlessEmpty) {
  for (const char* name : {"FB_exit", "FB_reinit"}) {
    const auto errors = [&](std::string_view body) {
      return errors_of(fmt::format("FUNCTION_BLOCK B VAR n : INT; END_VAR METHOD {} : BOOL {} "
                                   "END_METHOD END_FUNCTION_BLOCK",
                                   name, body) +
                       program_of("b : B;", ""));
    };
    EXPECT_THAT(errors("; n := 0;"), HasSubstr("vplc never calls it"));
    EXPECT_EQ(errors(";"), "");
  }
}

TEST(Attributes, ToStringGivesTheNameOfAValue) {
  Machine machine(
      "{attribute 'to_string'} TYPE Phase : (Idle, Rinse := 5, Same := 5, Dry); END_TYPE TYPE "
      "Plain : (One := 1); END_TYPE VAR_GLOBAL calls : INT; END_VAR FUNCTION Next : Phase calls := "
      "calls + 1; Next := Dry; END_FUNCTION" +
      program_of("p : Phase; s, plain : STRING; w : WSTRING;",
                 "s := TO_STRING(p); w := TO_WSTRING(Next()); plain := TO_STRING(One);"));
  EXPECT_EQ(machine.trace("p", "Idle Same Dry INT#9", "s"), "'Idle' 'Rinse' 'Dry' '9'");
  EXPECT_EQ(machine.get_all("w plain calls"), "\"Dry\" '1' 4");
}

TEST(Attributes, AQualifiedOnlyValueHidesNoVariable) {
  Machine machine("{attribute 'qualified_only'} TYPE Phase : (Idle, Dry); END_TYPE" +
                  program_of("p : Phase; Dry : INT; b : BOOL;", "b := p = Dry;"));
  EXPECT_EQ(machine.trace("Dry", "0 1", "b"), "1 0");
}

TEST(Attributes, DecideWhatAChangeAndARestartKeep) {
  const std::string source = program_of(
      "{attribute 'TcRetain'} kept : INT; plain : INT; END_VAR VAR RETAIN {attribute "
      "'init_on_onlchange'} fresh : ARRAY[0..0] OF INT := [7];",
      "kept := 1; plain := 2; fresh[0] := 3;");
  Machine before(source);
  ASSERT_EQ(before.scan(), "");
  Machine changed(source);
  plan_online_change(before.program(), changed.program())
      .apply(before.image(), changed.image(), nullptr);
  EXPECT_EQ(changed.get_all("kept plain fresh"), "1 2 [7]");
  Machine restarted(source);
  warm_restart(before.program(), restarted.program())
      .apply(before.image(), restarted.image(), nullptr);
  EXPECT_EQ(restarted.get_all("kept plain fresh"), "1 0 [3]");
}

TEST(Attributes, AreRefusedOnlyIfTheyWouldChangeTheMeaning) {
  const auto errors = [](const std::string& pragma) {
    return errors_of(program_of(pragma + " n : INT;", ""));
  };
  for (const char* pragma : {"{attribute 'instance-path'}", "{ Attribute\t'NO_COPY' }",
                             "{attribute 'call_after_global_init_slot' := '50000'}",
                             "{flag noinit}", "{__SET_VAR(data__->,N,,1);}"})
    EXPECT_THAT(errors(pragma), AllOf(HasSubstr("main.st:1:19"), HasSubstr("is not supported; ")));
  for (const char* pragma : {"{attribute 'hide'}", "{attribute 'ours' := 'no_copy'}",
                             "{region 'x'}", "{attribute '}", "{}"})
    EXPECT_EQ(errors(pragma), "");
}

TEST(Attributes, AreReadFromPlcopenXml) {
  EXPECT_THAT(errors_of(R"(<project><types><pous><pou name="Main" pouType="program"><interface>
    <localVars><variable name="n"><type><INT/></type><addData><data><Attributes>
    <Attribute Name="noinit" Value=""/></Attributes></data></addData></variable></localVars>
    </interface></pou></pous></types></project>)"),
              HasSubstr("'noinit' is not supported"));
}

TEST(InstancePaths, MustAgreeWithTheirDeclarations) {
  const auto errors = [](const std::string& line) {
    return errors_of("VAR_GLOBAL PERSISTENT RETAIN " + line +
                     " END_VAR FUNCTION_BLOCK Motor VAR PERSISTENT Starts : DINT := 1; END_VAR VAR "
                     "Speed : INT; END_VAR END_FUNCTION_BLOCK" +
                     program_of("m : ARRAY[1..2] OF Motor;", ""));
  };
  EXPECT_EQ(errors("Main.m[1].Starts : DINT; Main.m[2].Starts : DINT := 1;"), "");
  EXPECT_THAT(errors("Main.m[1].Starts : DINT := 2;"), HasSubstr("cannot change the initial"));
  EXPECT_THAT(errors("Main.m[1].Speed : INT;"), HasSubstr("'Main.m[1].Speed' is not retained"));
}

TEST(InitialValues, MayRepeatWithoutBrackets) {
  const Machine machine("TYPE F : STRUCT d : ARRAY[0..2] OF BYTE; n : INT; END_STRUCT END_TYPE" +
                        program_of("x : F := (d := 2(3), 4, n := 9);", ""));
  EXPECT_EQ(machine.get("x"), "(d := [3, 3, 4], n := 9)");
}

TEST(Folders, LeaveNoProgramFileOutInSilence) {
  const TemporaryFolder folder;
  const TemporaryFolder other;
  write_file(folder.path() / "main.st", "");
  write_file(folder.path() / "notes.txt", "");
  const auto expand = [&] { return expand_folders({folder.path()}); };
  EXPECT_EQ(expand().size(), 1);
  for (const std::string name : {"Guard.lad", "Line.L5K", "Steps.sfc"}) {
    write_file(folder.path() / name, "");
    EXPECT_THAT(expand, ThrowsMessage<InputError>(HasSubstr(name + ": ")));
    std::filesystem::remove(folder.path() / name);
  }
  write_file(other.path() / "tasks.st", "");
  std::filesystem::create_directory_symlink(other.path(), folder.path() / "common");
  EXPECT_THAT(expand, ThrowsMessage<InputError>(HasSubstr("would run without tasks.st")));
  EXPECT_EQ(expand_folders({folder.path(), other.path()}).size(), 2);
}

TEST(Cells, MayHoldPlainDates) {
  const TemporaryFolder folder;
  write_file(folder.path() / "in.csv", "d,t,both\n2027-03-14,06:00:00,2027-03-14 22:00:05\n");
  OfflineRun run;
  run.inputs = folder.path() / "in.csv";
  run.watched = {"d", "t", "both"};
  std::ostringstream out;
  run_offline(*compile_text(program_of("d : DATE; t : LTOD; both : DT;", "")), run, out);
  EXPECT_THAT(out.str(), HasSubstr("1,D#2027-03-14,LTOD#06:00:00,DT#2027-03-14-22:00:05"));
}

}  // namespace
}  // namespace vplc::st
