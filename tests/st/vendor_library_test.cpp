// TwinCAT's and CODESYS's libraries, CFC, and applications that are kept as files.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"
#include "st/study.hpp"
#include "st/survey/survey.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

const CompileOptions kOldRules{.dialect = {.rules = Level::k0_7}};

TEST(VendorLibraries, GiveTheResultsInTheirManuals) {
  expect_values("", {{"DWORD", "SETBIT32(0, 31)", "2147483648"},
                     {"DWORD", "Tc2_System.CLEARBIT32(16#FF, 32)", "254"},
                     {"DWORD", "CSETBIT32(16#80000000, 15, TRUE)", "2147516416"},
                     {"BOOL", "GETBIT32(4, 2)", "TRUE"},
                     {"STRING", "F_ToCHR(16#31)", "'1'"},
                     {"BYTE", "F_ToASC('12')", "49"},
                     {"STRING", "F_LTrim(F_RTrim('  a b '))", "'a b'"},
                     {"STRING", "SYSTEMTIME_TO_STRING(DT_TO_SYSTEMTIME(DT#2024-03-09-07:05:00))",
                      "'2024-03-09-07:05:00.000'"},
                     {"LREAL", "FLOOR(-2.8)", "-3.0"},
                     {"LREAL", "Tc2_Math.CEIL(-2.8)", "-2.0"},
                     {"LREAL", "LTRUNC(-2.8)", "-2.0"},
                     {"LREAL", "FRAC(-2.75)", "-0.75"},
                     {"LREAL", "LMOD(-400.5, 360)", "-40.5"},
                     {"LREAL", "MODABS(-400.5, 360)", "319.5"},
                     {"DINT", "MODTURNS(800.5, 360)", "2"},
                     {"DINT", "MODTURNS(-400.5, 360)", "-2"},
                     {"BOOL", "Util.EXTRACT(81, 4)", "TRUE"},
                     {"DWORD", "PUTBIT(38, 4, TRUE)", "54"},
                     {"BYTE", "PACK(TRUE, FALSE, TRUE, FALSE, FALSE, FALSE, FALSE, TRUE)", "133"}});
}

TEST(VendorLibraries, MoveAndCompareMemoryWithinTheProgramsOwn) {
  const std::string text = program_of(
      "a : ARRAY[0..3] OF BYTE := [1, 2, 3, 4]; b : ARRAY[0..3] OF BYTE; p : Tc2_System.PVOID; "
      "n, none, size : UDINT; same, less : DINT; bits : UNPACK;",
      "p := ADR(b); n := MEMCPY(p, ADR(a), SIZEOF(a)); same := MEMCMP(ADR(a), p, 4);"
      "MEMMOVE(ADR(b[1]), p, 2); MEMSET(ADR(b[3]), 9, 1); less := MEMCMP(p, ADR(a), 4);"
      "none := MEMCPY(NULL, p, 4); MEMSET(p, 0, size); bits(B := b[3]);");
  Machine machine(text);
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("n same less none b[1] b[2] b[3] bits.B3"), "4 0 -1 0 1 2 9 TRUE");
  machine.set("size", "100000000");
  EXPECT_THAT(machine.scan(), HasSubstr("reference"));
  EXPECT_THAT(errors_of(text, kOldRules), HasSubstr("not supported"));
}

TEST(VendorLibraries, GiveWayToAProjectsOwnNamesUnlessQualified) {
  const std::string own =
      "FUNCTION FLOOR : INT VAR_INPUT x : INT; END_VAR FLOOR := 7; END_FUNCTION ";
  Machine machine(own + program_of("n, Pack : INT;", "n := FLOOR(1);"));
  machine.scan();
  EXPECT_EQ(machine.get("n"), "7");
  EXPECT_THAT(errors_of(own + program_of("n : INT;", "n := Tc2_Math.FLOOR(1);")),
              HasSubstr("rename the project's FLOOR"));
}

TEST(VendorLibraries, AreHiddenByAMethodOnlyInItsOwnBlock) {
  Machine machine(
      "FUNCTION_BLOCK Lift VAR Own, Theirs : LREAL; END_VAR METHOD Floor : INT Floor := 7; "
      "END_METHOD Own := Floor(); Theirs := Tc2_Math.FLOOR(2.5); END_FUNCTION_BLOCK " +
      program_of("l : Lift; x : LREAL;", "l(); x := FLOOR(5.5);"));
  machine.scan();
  EXPECT_EQ(machine.get_all("l.Own l.Theirs x"), "7.0 2.0 5.0");
}

TEST(VendorLibraries, ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed) {
  const auto copying = [](const std::string& call) {
    return "TYPE Recipe : STRUCT Dwell : TIME; END_STRUCT END_TYPE " +
           program_of(
               "a, b : Recipe; p : POINTER TO BYTE; Word_ : UINT; Buffer : ARRAY[0..9] OF BYTE;",
               call);
  };
  EXPECT_THAT(errors_of(copying("MEMCPY(ADR(Word_), ADR(a), SIZEOF(a));")),
              HasSubstr("runs past the end of 'Word_'"));
  EXPECT_THAT(
      compile_text(copying("MEMMOVE(ADR(a), ADR(Buffer), SIZEOF(a)); p := ADR(b);"))->warnings(),
      ElementsAre(HasSubstr("8 bytes of nanoseconds")));
  EXPECT_THAT(compile_text(copying("MEMCPY(ADR(b), ADR(a), SIZEOF(a));"))->warnings(), IsEmpty());
}

TEST(VendorLibraries, ACopyThatFitsOnlyTheToolsBytesOfTimesGetsThose) {
  Machine machine(
      "TYPE Recipe : STRUCT Kind : BYTE; Dwell : ARRAY[1..2] OF TIME; Made : DT; Speed : INT; "
      "END_STRUCT END_TYPE " +
      program_of("a : Recipe := (Kind := 3, Dwell := [T#1500ms, T#2s], Speed := 7, "
                 "Made := DT#2023-11-14-22:13:20); b : Recipe; Words : ARRAY[0..4] OF UDINT; "
                 "Next : UDINT := 99; Bytes : ARRAY[0..7] OF BYTE; t : TIME; n : UDINT;",
                 "n := MEMCPY(ADR(Words), ADR(a), SIZEOF(a)); MEMMOVE(ADR(b), ADR(Words), 20); "
                 "MEMCPY(n := 4, srcAddr := ADR(a.Dwell[1]), destAddr := ADR(Bytes[1])); "
                 "MEMCPY(ADR(t), ADR(Next), SIZEOF(Next));"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Words Next n"), "[3, 1500, 2000, 1700000000, 7] 99 20");
  EXPECT_EQ(machine.get("b"), machine.get("a"));
  EXPECT_EQ(machine.get_all("Bytes t"), "[0, 220, 5, 0, 0, 0, 0, 0] T#99ms");
  EXPECT_THAT(machine.program().warnings(), IsEmpty());
}

/// Copies a time into a buffer with room to spare, and then does that.
std::string copying_a_time(const std::string& then) {
  return program_of(
      "a : TIME := T#1500ms; b : TIME; p : POINTER TO TIME; "
      "Buffer : ARRAY[0..2] OF UDINT := [7, 7, 7];",
      "MEMCPY(ADR(Buffer), ADR(a), SIZEOF(a)); " + then);
}

TEST(VendorLibraries, EveryCopyOfATimeGetsTheToolsBytesIfNoPointerCouldSeeOthers) {
  Machine machine(copying_a_time("MEMCPY(ADR(b), ADR(Buffer[0]), SIZEOF(b));"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Buffer b"), "[1500, 7, 7] " + machine.get("a"));
  EXPECT_THAT(machine.program().warnings(), IsEmpty());
}

TEST(VendorLibraries, ATimeThatIsReadBackThroughAPointerSurvives) {
  for (const char* back :
       {"p := ADR(Buffer); b := p^;", "p := ADR(b); MEMCPY(p, ADR(Buffer), SIZEOF(b));",
        "p := ADR(Buffer); MEMCPY(ADR(b), p, SIZEOF(b));"}) {
    Machine machine(copying_a_time(back));
    EXPECT_EQ(machine.scan(), "");
    EXPECT_EQ(machine.get("b"), machine.get("a")) << back;
  }
}

// memcpy-of-a-time.md
TEST(KnownBugVendorLibraries, ACopyOfATimeGetsTheToolsBytesBesideAPointerToOne) {
  Machine machine(copying_a_time("p := ADR(b);"));
  machine.scan();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(machine.get("Buffer[0]"), "1500"), "1500000000");
}

TEST(ConstantInOut, TakesATextOfAnyLength) {
  Machine machine(
      "FUNCTION Inner : INT VAR_IN_OUT CONSTANT Text : STRING; END_VAR Inner := LEN(Text); "
      "END_FUNCTION FUNCTION Size : INT VAR_IN_OUT CONSTANT Text : STRING; END_VAR "
      "Size := Inner(Text); END_FUNCTION " +
      program_of("a, b, c : INT; Short : STRING := 'abc'; Long : STRING[200];",
                 fmt::format("Long := '{}'; a := Size('{}'); b := Size(Short); c := Size(Long);",
                             std::string(150, 'x'), std::string(100, 'x'))));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("a b c"), "100 3 150");
}

TEST(VendorLibraries, LeaveInstancesOfTheirNamesAlone) {
  Machine machine(
      "FUNCTION_BLOCK B VAR n : INT; END_VAR n := n + 1; END_FUNCTION_BLOCK "
      "VAR_GLOBAL Pack : B; END_VAR " +
      program_of("Frac : B; Floor : LREAL;", "Pack(); Frac(); Floor := FLOOR(2.5);"));
  machine.scan();
  EXPECT_EQ(machine.get_all("Pack.n Frac.n Floor"), "1 1 2.0");
}

TEST(VendorLibraries, TheNextVersionOfPackMlDoesNotGetThisOnesValues) {
  EXPECT_THAT(errors_of(program_of("s : E_PMLState; m : FB_PMLStateMachine;", "")),
              HasSubstr("unknown type 'E_PMLState'"));
}

TEST(VendorLibraries, AConversionFromAnyGoesByItsOperand) {
  const std::string text =
      "{tool 'codesys'} " + program_of("r : REAL;", "r := ANY_TO_REAL(7) / 2;");
  Machine machine(text);
  machine.scan();
  EXPECT_EQ(machine.get("r"), "3.5");
  EXPECT_THAT(errors_of(text, kOldRules), HasSubstr("ANY_TO_REAL"));
}

/// Each scan takes a command by its number, or with 99 says that the state's work is done.
Machine packaging(const std::string& mode, const std::string& more = "") {
  return Machine(
      "{tool 'twincat'} " +
      program_of(
          fmt::format("Mode : DINT := {}; Order, State : INT; m : Tc3_PackML_V2.PML_StateMachine;"
                      "Subs : ARRAY[1..2] OF ST_PMLSubUnitInfo; c : PML_UnitModeConfig;",
                      mode),
          more + "IF Order = 99 THEN m.M_StateComplete(); ELSE m.eCommand := Order; END_IF;"
                 "m(eMode := Mode); State := m.eState;"));
}

TEST(PackMl, ProductionHasAllSeventeenStates) {
  Machine machine = packaging("ePMLProtUnitMode_Production");
  EXPECT_EQ(
      machine.trace("Order", "0 8 99 9 99 1 99 2 99 4 99 5 99 6 99 7 99 99 99 1 3 99", "State"),
      "0 8 9 1 2 15 4 3 6 10 11 12 6 13 5 14 6 16 17 15 7 2");
  EXPECT_EQ(machine.get("m.sState"), "'Stopped'");
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("PML_StateMachine"));
}

// The three figures in section 2.3.1.1 of Beckhoff's manual of Tc3_PackML_V2, version 1.2.
TEST(PackMl, EachStateHasTheArrowsOfItsFigureAndNoOthers) {
  // Each state by its number, where its own orders lead, and the modes up to which it exists.
  struct State {
    int number;
    std::map<int, int> arrows;
    int last_mode = 3;
  };
  const std::vector<State> states{
      {1, {{99, 2}}},      {2, {{1, 15}}},     {3, {{99, 6}}},
      {4, {{2, 3}}},       {5, {{7, 14}}, 1},  {6, {{4, 10}, {6, 13}, {99, 16}}},
      {7, {{99, 2}}},      {8, {{99, 9}}},     {9, {{9, 1}}},
      {10, {{99, 11}}, 2}, {11, {{5, 12}}, 2}, {12, {{99, 6}}, 2},
      {13, {{99, 5}}, 1},  {14, {{99, 6}}, 1}, {15, {{99, 4}}},
      {16, {{99, 17}}, 1}, {17, {{1, 15}}, 1}};
  const std::set<int> without_stop{1, 2, 7, 8, 9};
  Machine machine = packaging("1");
  const Bytes fresh = machine.image();
  for (const int mode : {1, 2, 3}) {
    for (auto [number, arrows, last_mode] : states) {
      if (mode > last_mode) continue;
      if (!without_stop.contains(number)) arrows[3] = 7;
      if (number != 8 && number != 9) arrows[8] = 8;
      for (const int order : {1, 2, 3, 4, 5, 6, 7, 8, 9, 99}) {
        const bool leads_on = arrows.contains(order) && mode <= states[arrows[order] - 1].last_mode;
        machine.image() = fresh;
        machine.set("Mode", std::to_string(mode));
        machine.set("m.eState", std::to_string(number));
        EXPECT_EQ(machine.trace("Order", std::to_string(order), "State"),
                  std::to_string(leads_on ? arrows[order] : number))
            << "mode " << mode << ", state " << number << ", order " << order;
      }
    }
  }
}

TEST(PackMl, OtherModesLackSomeStates) {
  const std::string to_execute = "8 99 9 99 1 99 2 99 ";
  const auto after = [&](Machine machine, const std::string& orders) {
    machine.trace("Order", to_execute, "State");
    return machine.trace("Order", orders, "State");
  };
  EXPECT_EQ(after(packaging("2"), "6 99 4 99"), "6 6 10 11");
  EXPECT_EQ(after(packaging("3"), "6 99 4 3"), "6 6 6 7");
  Machine own = packaging("4", "c(eMode := 4, bDisableIdle := TRUE, bDisableStopping := TRUE);");
  EXPECT_EQ(own.trace("Order", "3 1 2 99", "State"), "2 2 3 6");
}

TEST(PackMl, AStartThatCameTooEarlyIsNotKeptAndNoModeRunsNothing) {
  Machine machine = packaging("1");
  EXPECT_EQ(machine.trace("Order", "3 99 1 2 99 2 0 2", "State"), "7 2 15 15 4 4 4 3");
  machine.set("Mode", "0");
  EXPECT_EQ(machine.trace("Order", "99 8", "State"), "3 8");
  EXPECT_EQ(machine.get("m.bError"), "TRUE");
}

TEST(PackMl, AUnitWaitsForItsActiveSubunits) {
  Machine machine = packaging("1",
                              "m.stSubUnitInfoRef.pArray := ADR(Subs); Subs[2].bActive := TRUE;"
                              "m.stSubUnitInfoRef.nArraySize := SIZEOF(Subs);"
                              "m.stSubUnitInfoRef.nNoOfSubUnits := 2;");
  EXPECT_EQ(machine.trace("Order", "8 99", "State"), "8 8");
  machine.set("Subs[2].eState", "ePMLState_Aborted");
  EXPECT_EQ(machine.trace("Order", "99", "State"), "9");
}

// The figure in section 2.3.1.3.
TEST(PackMl, AModeChangesOnlyInTheStatesThatBothAllow) {
  Machine machine(
      "{tool 'twincat'} " +
      program_of("Wanted : DINT; State : INT; m : PML_UnitModeManager;",
                 "m(bExecute := Wanted > 0, eModeCommand := Wanted, ePMLState := State);"));
  machine.set("State", "11");  // Held.
  EXPECT_EQ(machine.trace("Wanted", "1 0 2 0 3", "m.eModeStatus"), "1 1 2 2 2");
  EXPECT_EQ(machine.get_all("m.bError m.sModeStatus"), "TRUE 'Maintenance'");
  machine.set("State", "2");
  EXPECT_EQ(machine.trace("Wanted", "3 0 3 0 9", "m.eModeStatus"), "2 2 3 3 3");
}

/// Builds a CFC, whose pins are numbered by the test.
struct Chart {
  static std::string pin(int id) { return fmt::format("<v n='Id'>{}L</v>", id); }
  static std::string text(std::string_view words) {
    return fmt::format("<v n='Text'>\"{}\"</v>", words);
  }
  static std::string list(std::string_view name, const std::string& items) {
    return fmt::format("<o n='{}'><l2 n='InnerList'>{}</l2></o>", name, items);
  }

  Chart& end(std::string_view kind, std::string_view words, int id, std::string_view more = "") {
    items += fmt::format("<o t='CFC{}Element'><o n='{}'>{}{}</o><o n='Text'>{}</o></o>", kind,
                         kind == "Input" ? "Output" : "Input", pin(id), more, text(words));
    return *this;
  }
  /// `names` are those of its pins, which are numbered from `first`, its type and its instance.
  Chart& box(int first, int inputs, const std::vector<std::string>& names,
             std::string_view more = "") {
    std::array<std::string, 3> lists;
    for (int at = 0; at < std::ssize(names); ++at) {
      if (at + 2 < std::ssize(names))
        lists.at(at < inputs ? 0 : 1) += "<o>" + pin(first + at) + "</o>";
      lists[2] += "<o>" + text(names[at]) + "</o>";
    }
    items += fmt::format("<o t='CFCBoxElement'>{}{}{}{}</o>", list("Inputs", lists[0]),
                         list("Outputs", lists[1]), list("Texts", lists[2]), more);
    return *this;
  }
  [[nodiscard]] std::string wired(const std::vector<std::pair<int, int>>& wires) const {
    std::string all = items;
    for (const auto& [from, to] : wires) {
      all += fmt::format(
          "<o t='CFCConnection'><v n='SourcePinId'>{}L</v><v n='DestPinId'>{}L</v></o>", from, to);
    }
    return fmt::format(
        "<TcPlcObject><POU Name='Main'><Declaration>PROGRAM Main VAR x, y, z : INT; Go, Old, Now : "
        "BOOL; r : R_TRIG; END_VAR</Declaration><Implementation><CFC><XmlArchive><Data><o>{}</o>"
        "</Data></XmlArchive></CFC></Implementation></POU></TcPlcObject>",
        list("Items", all));
  }

  std::string items;
};

TEST(Cfc, EachBoxAndOutputTakesItsTurn) {
  const auto text = [](std::string_view more) {
    return Chart()
        .end("Input", "x", 1)
        .end("Input", "5", 2)
        .box(10, 2, {"", "", "", "ADD", ""}, more)
        .end("Output", "x", 20)
        .end("Output", "y", 21)
        .end("Output", "z", 22)
        .wired({{1, 10}, {2, 11}, {2, 20}, {12, 21}, {1, 22}});
  };
  Machine machine(text(""));
  machine.set("x", "1");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("x y z"), "5 6 5");
  EXPECT_THAT(errors_of(text(""), kOldRules), HasSubstr("CFC and other"));
  EXPECT_THAT(errors_of(text("<v n='EnEno'>true</v>")),
              HasSubstr("a box with EN is not supported"));
  const std::string newer = text("<v n='IsFeedbackStart'>false</v>");
  EXPECT_THAT(errors_of(newer), HasSubstr("does not say in which order"));
  EXPECT_EQ(errors_of(newer, {.dialect = {.order = Order::by_file}}), "");
  const auto stating = [&](const std::string& is_explicit) {
    return std::string(newer).insert(newer.find("</POU>"),
                                     "<ObjectProperties><o><v n='UseExplicitExecutionOrder'>" +
                                         is_explicit + "</v></o></ObjectProperties>");
  };
  EXPECT_EQ(errors_of(stating("true")), "");
  EXPECT_THAT(errors_of(stating("false"), {.dialect = {.order = Order::by_file}}),
              HasSubstr("runs in the order of its wires"));
}

TEST(Cfc, AWireFromALaterBlockHasItsLastValue) {
  Machine machine(Chart()
                      .end("Input", "Go", 1)
                      .end("Output", "Old", 20)
                      .box(10, 1, {"CLK", "Q", "R_TRIG", "r"})
                      .end("Output", "Now", 21, "<v n='SetReset'>Set</v>")
                      .wired({{1, 10}, {11, 20}, {11, 21}}));
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE TRUE", "Old"), "0 1 0");
  EXPECT_EQ(machine.get("Now"), "TRUE");
}

const std::string kUnused = R"({tool 'codesys'}
TYPE Spare : STRUCT a : Missing; END_STRUCT END_TYPE
TYPE Colour : (Red, Green); END_TYPE
FUNCTION_BLOCK Old VAR s : Spare; END_VAR END_FUNCTION_BLOCK
PROGRAM Main VAR n : INT; END_VAR
  Count();
  ACTION Count : n := n + Green; END_ACTION
  ACTION Reset : Gone(); END_ACTION
END_PROGRAM
)";
const std::string kTask =
    "CONFIGURATION C TASK T(INTERVAL := T#10ms); PROGRAM Main WITH T : Main; "
    "END_CONFIGURATION";

TEST(UnusedCode, IsLeftOutOfAProjectThatItsOwnToolWouldBuild) {
  Machine machine(kUnused + kTask);
  EXPECT_EQ(machine.scan(2), "");
  EXPECT_EQ(machine.get("n"), "2");
  EXPECT_THAT(machine.program().warnings(),
              ElementsAre(HasSubstr("nothing uses Spare"), HasSubstr("nothing uses Old"),
                          HasSubstr("nothing uses Reset")));
  EXPECT_THAT(errors_of(kUnused + kTask, kOldRules), HasSubstr("Missing"));
  EXPECT_THAT(errors_of(kUnused), HasSubstr("Missing"));
  EXPECT_THAT(errors_of(kUnused.substr(kUnused.find('\n')) + kTask), HasSubstr("Missing"));
  EXPECT_THAT(
      errors_of(kUnused + "ACTION More : Reset(); END_ACTION VAR_GLOBAL o : Old; END_VAR " + kTask),
      HasSubstr("Missing"));
}

TEST(TwinCatExports, TheirTasksDecideWhatRunsAndHowOften) {
  const std::string text = R"(<project xmlns="http://www.plcopen.org/xml/tc6_0200"><types/>
    <addData><data><resource name="Line"><task name="Slow" interval="PT0.03S" priority="20">
    <pouInstance name="MAIN" typeName=""/></task><addData><data>
    <pou name="MAIN" pouType="program"><interface><localVars><variable name="n"><type><INT/></type>
    </variable></localVars></interface><body><ST><xhtml>n := n + 1;</xhtml></ST></body></pou>
    </data></addData></resource></data></addData></project>)";
  for (const auto& [options, count] : {std::pair(CompileOptions(), "2"), {kOldRules, "6"}}) {
    Machine machine(text, options);
    EXPECT_EQ(machine.scan(6), "");
    EXPECT_EQ(machine.get("n"), count);
  }
}

TEST(CodesysFiles, AnApplicationHasListsTypesAndTasks) {
  const TemporaryFolder folder;
  const std::filesystem::path root = folder.path() / "Application.iecapp^";
  create_directories(root);
  const auto tasks = [&](std::string_view type) {
    write_file(root / "TaskConfiguration.json",
               fmt::format(R"({{"taskGroups": [{{"tasks": {{"Slow": {{"calls": ["Fill"],
                 "priority": 1, "type": "{}", "interval": 20000}}}}}}]}})",
                           type));
  };
  tasks("Cyclic");
  write_file(root / "Line.gvl",
             "{attribute 'qualified_only'}\nNAMESPACE Line\nVAR_GLOBAL t : Tank; END_VAR\n"
             "END_NAMESPACE\n");
  write_file(root / "Tank.struct", "TYPE Tank : STRUCT Level : INT; k : Kind; END_STRUCT END_TYPE");
  write_file(root / "Kind.enum", "TYPE Kind : (Milk, Juice) INT; END_TYPE");
  write_file(root / "Fill.prg.st", "PROGRAM Fill Line.t.Level := Line.t.Level + 1; END_PROGRAM");
  write_file(root / "Idle.prg.st", "PROGRAM Idle Line.t.Level := 0; END_PROGRAM");
  const CompileOptions options{.period = std::chrono::milliseconds(10)};
  std::ostringstream out;
  run_offline(*compile({root}, options),
              {.period = options.period, .scans = 4, .watched = {"Line.t.Level"}}, out);
  EXPECT_THAT(out.str(), testing::EndsWith("1,1\n2,1\n3,2\n4,2\n"));
  EXPECT_THAT(survey({root}, options).blockers, IsEmpty());
  tasks("Freewheeling");
  EXPECT_THAT([&] { compile({root}, options); },
              ThrowsMessage<InputError>(HasSubstr("'Freewheeling' is not supported")));
}

TEST(CodesysFiles, UnderTheOldRulesAFolderStandsForTheFilesThatItDid) {
  const TemporaryFolder folder;
  const std::filesystem::path root = folder.path() / "Application.iecapp^";
  create_directories(root);
  write_file(root / "TaskConfiguration.json", "{}");
  write_file(root / "Kind.enum", "TYPE Kind : (Milk, Juice) INT; END_TYPE");
  write_file(root / "Fill.prg.st", "PROGRAM Fill END_PROGRAM");
  EXPECT_THAT(origin_of(*compile({root}, kOldRules)).files,
              testing::ElementsAre(root / "Fill.prg.st"));
  EXPECT_EQ(origin_of(*compile({root / "Kind.enum", root / "Fill.prg.st"}, kOldRules)).files.size(),
            2);
}

}  // namespace
}  // namespace vplc::st
