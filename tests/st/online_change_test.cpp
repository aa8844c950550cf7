// A change keeps what is the same, and asks about all else.
#include <fmt/format.h>
#include <malloc.h>

#include <regex>

#include "base/file.hpp"
#include "st/carry_plan.hpp"
#include "st/drawings.hpp"
#include "st/links.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Two programs from one source, in which each difference is written `<<old|new>>`.
struct Edit {
  explicit Edit(const std::string& source, const CompileOptions& options = {})
      : Edit(source, options, options) {}
  Edit(const std::string& source, const CompileOptions& old_options, const CompileOptions& options)
      : before(side(source, "$1"), old_options), after(side(source, "$2"), options) {}

  static std::string side(const std::string& source, const char* choice) {
    return std::regex_replace(source, std::regex(R"(<<([^|]*)\|(.*?)>>(?!>))"), choice);
  }
  /// These two return what needs consent.
  std::vector<std::string> deploy() {
    return apply(plan_online_change(before.program(), after.program()));
  }
  std::vector<std::string> restart() {
    return apply(warm_restart(before.program(), after.program()));
  }
  std::vector<std::string> apply(const CarryPlan& plan) {
    plan.apply(before.image(), after.image(), nullptr);
    return plan.risks();
  }

  Machine before;
  Machine after;
};

std::string retaining(std::string_view variables, std::string_view body = "") {
  return fmt::format("PROGRAM Main VAR RETAIN {} END_VAR {} END_PROGRAM", variables, body);
}

TEST(OnlineChange, GivesAnotherIdToAnotherRetentionOrAlias) {
  const Edit retained(
      "FUNCTION_BLOCK F VAR <<|RETAIN>> n AT %MD0 : DINT; END_VAR END_FUNCTION_BLOCK " +
      program_of("x : F;", "x();"));
  EXPECT_NE(retained.before.program().fingerprint(), retained.after.program().fingerprint());
  const Edit alias(
      l5x::Project{l5x::tags("a,b:DINT level=<<a|b>>"), l5x::ladder({"NOP()"})}.text());
  EXPECT_NE(alias.before.program().fingerprint(), alias.after.program().fingerprint());
}

TEST(OnlineChange, AsksBeforeAFirstAddressCoversARetainedValue) {
  Edit edit(retaining("Total AT %MD8 : DINT; Dose <<|AT %MD8>> : DINT;"));
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("Dose moves onto Total")));
  EXPECT_THAT(edit.restart(), ElementsAre(HasSubstr("Dose moves onto Total")));
  Edit member("FUNCTION_BLOCK F VAR v <<|AT %M*>> : INT; END_VAR END_FUNCTION_BLOCK " +
              retaining("n AT %MW2 : INT; x : F;", "x();") +
              " <<|VAR_CONFIG Main.x.v AT %MW2 : INT; END_VAR>>");
  EXPECT_THAT(member.deploy(), ElementsAre(HasSubstr("meets another retained value")));
}

TEST(OnlineChange, AStartAsksBeforeItDropsWhatIsNoLongerRetained) {
  Edit edit("PROGRAM Main VAR <<RETAIN|>> n : INT; on AT %MX0.1 : BOOL; END_VAR END_PROGRAM");
  EXPECT_THAT(edit.deploy(), IsEmpty());
  EXPECT_THAT(edit.restart(),
              ElementsAre("n was dropped: it is no longer retained", HasSubstr("on was dropped")));
}

TEST(OnlineChange, APointerDoesNotFollowAVariableThatGetsAnotherType) {
  Edit edit(program_of("x : <<LREAL|REAL>>; p : POINTER TO LREAL; go, lost : BOOL;",
                       "IF go THEN p := ADR(x); END_IF; go := FALSE; lost := p = 0;"));
  edit.before.trace("go", "1", "go");
  edit.deploy();
  EXPECT_EQ(edit.after.trace("go", "0", "lost"), "1");
}

TEST(OnlineChange, APointerFollowsAnOutputOfABlock) {
  Edit edit(
      "FUNCTION_BLOCK F VAR Fan AT %QW<<0|2>> : INT; Heat AT %QW<<2|0>> : INT; p : POINTER TO INT; "
      "END_VAR "
      "IF p = 0 THEN p := ADR(Fan); ELSE p^ := 9; END_IF; END_FUNCTION_BLOCK " +
      program_of("x : F;", "x();"));
  edit.before.scan();
  edit.deploy();
  edit.after.scan();
  EXPECT_EQ(edit.after.get_all("F.Fan F.Heat"), "9 0");
}

TEST(OnlineChange, AReferenceFollowsAVariableWhateverItsTypeIsCalled) {
  Edit edit("TYPE Curve : ARRAY[1..2] OF INT; END_TYPE " +
            program_of("<<|more : LINT;>> ramp : ARRAY[1..2] OF INT := [4, 5]; r : REFERENCE TO "
                       "Curve := ramp; n : INT;",
                       "n := r[2];"));
  edit.before.scan();
  EXPECT_THAT(edit.deploy(), IsEmpty());
  EXPECT_EQ(edit.after.scan(), "");
}

TEST(OnlineChange, APointerThatStartsAfreshIsSetAgain) {
  Edit renewed(program_of("n : INT; {attribute 'init_on_onlchange'} p : POINTER TO INT := ADR(n);",
                          "p^ := <<1|2>>;"));
  renewed.before.scan();
  renewed.deploy();
  EXPECT_EQ(renewed.after.scan(), "");
  Edit retained(
      "PROGRAM Main VAR n : INT; END_VAR VAR NON_RETAIN p : POINTER TO INT := ADR(n); END_VAR p^ "
      ":= 1; END_PROGRAM "
      "CONFIGURATION C PROGRAM RETAIN Main : Main; END_CONFIGURATION");
  retained.before.scan();
  retained.restart();
  EXPECT_EQ(retained.after.scan(), "");
}

TEST(OnlineChange, AReferenceToATemporaryLeadsToNoOther) {
  Edit edit(
      "PROGRAM Main VAR r : REFERENCE TO INT; was : INT; END_VAR VAR_TEMP <<|u : INT;>> t : INT; "
      "END_VAR t := 1; <<|u := 2; was := r; r REF= u;>> r REF= t; END_PROGRAM");
  edit.before.scan();
  edit.deploy();
  EXPECT_EQ(edit.after.scan(), "");
  EXPECT_EQ(edit.after.get("was"), "1");
}

TEST(OnlineChange, AsksBeforeItMovesVariablesUnderAnAddressInAnInteger) {
  EXPECT_THAT(
      Edit(program_of("<<|more : INT;>> n : INT; kept : DWORD;", "kept := ADR(n);")).deploy(),
      ElementsAre(HasSubstr("keeps in an integer")));
  EXPECT_THAT(
      Edit(program_of("<<|more : INT;>> m, n : INT; size : DWORD;", "size := ADR(n) - ADR(m);"))
          .deploy(),
      IsEmpty());
}

TEST(OnlineChange, ElementsGoWithTheValuesOfTheEnumerationThatNumbersThem) {
  const std::string type = "TYPE Sort : (Tea, <<|Milk,>> Ale, Soda); END_TYPE ";
  Edit named(type + retaining("ml : ARRAY[Sort.Tea..Sort.Soda] OF INT;"));
  named.before.set("ml", "[1, 2, 3]");
  EXPECT_THAT(named.deploy(), IsEmpty());
  EXPECT_EQ(named.after.get("ml"), "[1, 0, 2, 3]");
  Edit numbered(type + retaining("ml : ARRAY[0..9] OF INT; now : Sort;", "ml[now] := 1;"));
  EXPECT_THAT(numbered.deploy(), ElementsAre(HasSubstr("ml keeps its elements by number")));
}

TEST(OnlineChange, KeepsEveryBitOfAValueWhoseTypeIsRenamed) {
  Edit edit("TYPE Bar : REAL; END_TYPE " +
            retaining("raw AT %MD0 : DINT; p AT %MD0 : <<REAL|Bar>>;"));
  edit.before.set("raw", "-6000000");
  edit.deploy();
  EXPECT_EQ(edit.after.get("raw"), "-6000000");
}

TEST(OnlineChange, NeitherAWideRangeNorANarrowBitStringInventsAValue) {
  Edit edit(retaining("n : <<UDINT|ULINT(0..18000000000000000000)>>; valves : <<WORD|BYTE>>;"));
  edit.before.set("n", "12");
  edit.before.set("valves", "16#0102");
  EXPECT_THAT(edit.deploy(), ElementsAre("valves is narrowed to fit BYTE"));
  EXPECT_EQ(edit.after.get_all("n valves"), "12 2");
}

TEST(OnlineChange, ABlockInheritsOnlyFromItsKin) {
  const std::string rest = " VAR_INPUT on : BOOL; END_VAR END_FUNCTION_BLOCK ";
  Edit edit("FUNCTION_BLOCK Fan" + rest + "FUNCTION_BLOCK Saw" + rest +
            "FUNCTION_BLOCK <<Lamp|Light>>" + rest +
            program_of(
                "a : <<Fan|Saw>>; b : <<Lamp|Light>>; c : <<CTU|CTD>>; d : <<CTU|CTU_DINT>>;", ""));
  for (const char* tag : {"a.on", "b.on", "c.CV", "d.CV"}) edit.before.set(tag, "1");
  EXPECT_THAT(edit.deploy(), ElementsAre("a was dropped: its type changed from Fan to Saw"));
  EXPECT_EQ(edit.after.get_all("a.on b.on c.CV d.CV"), "FALSE TRUE 0 1");
}

TEST(OnlineChange, ARenamedBlockKeepsTheVariablesOfItsMethods) {
  Edit edit(
      "FUNCTION_BLOCK <<Old|New>> METHOD Count : INT VAR_INST n : INT; END_VAR n := n + 1; Count "
      ":= n; END_METHOD END_FUNCTION_BLOCK " +
      program_of("x : <<Old|New>>; n : INT;", "n := x.Count();"));
  edit.before.scan(3);
  edit.deploy();
  edit.after.scan();
  EXPECT_EQ(edit.after.get("n"), "4");
}

TEST(OnlineChange, TheOnlyInstanceOfAProgramKeepsItsStateUnderANewName) {
  Edit edit(
      "PROGRAM Main VAR n : INT; END_VAR END_PROGRAM <<|PROGRAM Log VAR n : INT; END_VAR "
      "END_PROGRAM "
      "CONFIGURATION C PROGRAM Batch : Main; PROGRAM Log : Log; END_CONFIGURATION>>");
  edit.before.set("n", "40");
  edit.deploy();
  EXPECT_EQ(edit.after.get_all("Batch.n Log.n"), "40 0");
}

TEST(OnlineChange, AnInputThatMovesForgetsItsOldSensor) {
  Edit edit(program_of("guard AT %IX<<0|9>>.3 : BOOL;", ""));
  edit.before.image()[edit.before.program().inputs().offset] = UINT8_MAX;
  edit.deploy();
  EXPECT_EQ(edit.after.get("guard"), "FALSE");
}

TEST(OnlineChange, AnOutputThatGoesIsOffWithinAWiderOne) {
  Edit edit(
      program_of("lamps AT %QW0 : WORD; <<motor AT %QX0.0 : BOOL;|>> view AT %QW2 : WORD; row AT "
                 "%QB2 : ARRAY[0..<<1|0>>] OF BYTE;",
                 "lamps.7 := TRUE; <<motor := TRUE; row[1] := 1;|>> row[0] := 1;"));
  edit.before.scan();
  edit.deploy();
  EXPECT_EQ(edit.after.get_all("lamps view"), "128 1");
}

TEST(OnlineChange, ARetainedEdgeInputDoesNotFireAfterARestart) {
  Edit edit(
      "FUNCTION_BLOCK F VAR_INPUT RETAIN go : BOOL R_EDGE; END_VAR VAR_OUTPUT q : BOOL; END_VAR q "
      ":= go; END_FUNCTION_BLOCK " +
      program_of("x : F;", "x(go := TRUE);"));
  edit.before.scan(2);
  edit.restart();
  edit.after.scan();
  EXPECT_EQ(edit.after.get("x.q"), "FALSE");
}

TEST(OnlineChange, AnEdgeAtAPinStaysWithWhatFeedsIt) {
  const auto counting = [](const std::vector<std::string>& switches) {
    Drawing sheet;
    for (const std::string& each : switches) {
      const auto sum = sheet.block("ADD",
                                   {{"EN", sheet.read(each), "edge='rising'"},
                                    {"IN1", sheet.read("n")},
                                    {"IN2", sheet.read("1")}},
                                   "ENO OUT");
      sheet.write(sum[1], "n");
    }
    return sheet.project();
  };
  Machine before(counting({"a", "b"}));
  EXPECT_EQ(before.trace("b", "1 1", "n"), "1 1");
  Machine after(counting({"c", "a", "b"}));
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  EXPECT_EQ(after.trace("b", "1", "n"), "1");
}

TEST(OnlineChange, PlansALargeArrayInLittleMemory) {
  const Edit edit("TYPE Code : (A, B, C<<|, D>>); END_TYPE " +
                  program_of("log : ARRAY[1..50000] OF Code;", ""));
  const auto in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = in_use();
  const CarryPlan plan = plan_online_change(edit.before.program(), edit.after.program());
  EXPECT_LT(in_use(), before + (1U << 20));
}

TEST(OnlineChange, AsksIfTheSetUpOfAnInstanceNowWritesElsewhere) {
  const auto risks = [](std::string_view variables) {
    return Edit(
               "VAR_GLOBAL used : ARRAY[1..4] OF BOOL; END_VAR FUNCTION_BLOCK Axis METHOD FB_init "
               ": BOOL "
               "VAR_INPUT bInitRetains, bInCopyCode : BOOL; slot : INT; END_VAR used[slot] := "
               "TRUE; END_METHOD END_FUNCTION_BLOCK " +
               program_of(variables, ""))
        .deploy();
  };
  EXPECT_THAT(risks("x : Axis(<<2|3>>);"), ElementsAre(HasSubstr("used[] keeps its value")));
  EXPECT_THAT(risks("<<|more : LINT;>> x : Axis(2);"), IsEmpty());
}

TEST(OnlineChange, AStartThatDropsAnActiveStepBeginsItsChartAfresh) {
  Edit edit(
      "FUNCTION_BLOCK F INITIAL_STEP Idle: END_STEP STEP Mix: END_STEP STEP <<Heat|Warm>>: "
      "END_STEP "
      "TRANSITION FROM Idle TO (Mix, <<Heat|Warm>>) := <<TRUE|FALSE>>; END_TRANSITION "
      "END_FUNCTION_BLOCK " +
      retaining("x : F;", "x();"));
  edit.before.scan(2);
  EXPECT_THAT(edit.restart(), ElementsAre(HasSubstr("x.Heat was dropped")));
  edit.after.scan();
  EXPECT_EQ(edit.after.get_all("x.Idle.X x.Mix.X"), "TRUE FALSE");
}

TEST(ChangedTask, WaitsNoLongerThanItsOldIntervalOrItsNew) {
  Edit edit(program_of("n : INT;", "n := n + 1;") +
            " CONFIGURATION C TASK T(INTERVAL := T#<<80|50>>ms); PROGRAM P WITH T : Main; "
            "END_CONFIGURATION");
  edit.before.scan(6);
  edit.deploy();
  edit.after.scan(3);
  EXPECT_EQ(edit.after.get("n"), "2");
}

const std::string kPlate = "TYPE Plate : STRUCT Run : STRING; END_STRUCT END_TYPE ";
const std::string kFiller = " PROGRAM Filler VAR Run : BOOL; END_VAR Panel(); END_PROGRAM ";

TEST(Names, EachTagAnswersToItsOwn) {
  for (const char* other : {"PROGRAM Panel VAR Filler : Plate; END_VAR END_PROGRAM",
                            "VAR_GLOBAL Filler : Plate; END_VAR PROGRAM Panel END_PROGRAM"}) {
    const auto program = compile_text(fmt::format("{}{}{}", kPlate, other, kFiller));
    for (const Tag& tag : program->tags()) {
      EXPECT_EQ(program->find_tag(tag.name).region, tag.region) << tag.name;
      if (tag.type_name != "Plate") continue;
      EXPECT_EQ(program->find_tag(tag.name + ".Run").region, tag.region) << tag.name;
    }
  }
}

TEST(Names, ADeployAsksBeforeANewGlobalTakesAShortOne) {
  Edit edit("<<|VAR_GLOBAL Run : BOOL; END_VAR>> PROGRAM Panel END_PROGRAM" + kFiller);
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("Run keeps its value as Filler.Run, but")));
}

TEST(Names, AGlobalOfAFileWithAHyphenCanBeNamed) {
  const TemporaryFolder folder;
  const std::vector files{folder.path() / "vat-1.st", folder.path() / "vat 2.st"};
  write_file(files[0], "VAR_GLOBAL n : INT; END_VAR");
  write_file(files[1], "VAR_GLOBAL n : INT; END_VAR PROGRAM Main END_PROGRAM");
  const auto program = compile(files, {.cache_folder = folder.path()});
  EXPECT_NE(program->find_tag("vat_1.n").region, program->find_tag("vat_2.n").region);
}

TEST(LogixChange, KeepsTheBytesBetweenMembers) {
  const l5x::Project project{
      .tags = l5x::tags("slots:Slot:3 n,back:DINT take:BOOL"),
      .routines = l5x::ladder({"XIC(take)COP(n,slots[2],1)OTU(take)", "COP(slots[2],back,1)"}),
      .types = "<DataType Name='Slot'><Members>" + l5x::tags("kind:SINT grams:INT", "Member") +
               "</Members></DataType>"};
  for (const auto carry : {&Edit::deploy, &Edit::restart}) {
    Edit edit(project.text());
    edit.before.set("n", "123456");
    edit.before.trace("take", "1", "take");
    (edit.*carry)();
    EXPECT_EQ(edit.after.trace("take", "0", "back"), "123456");
  }
}

TEST(LogixChange, GivesANewProgramNoTagOfARemovedOne) {
  const l5x::Project project{.routines = l5x::ladder({"XIC(run)OTE(run)"}),
                             .program_tags = l5x::tags("run:BOOL")};
  Edit edit(std::regex_replace(project.text(), std::regex("'P'"), "'<<Fan|Saw>>'"));
  edit.before.set("run", "1");
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("Program:Fan.run was dropped")));
  EXPECT_EQ(edit.after.get("run"), "FALSE");
}

TEST(LogixChange, ShortensAStringAndMakesNoCountOfATime) {
  Edit edit(l5x::Project{l5x::tags("text:<<STRING|STRING_16>> t:<<TIMER|COUNTER>>"),
                         l5x::ladder({"NOP()"})}
                .text());
  edit.before.set("text.LEN", "20");
  edit.before.set("t.ACC", "900");
  EXPECT_THAT(edit.deploy(), Contains(HasSubstr("t was dropped")));
  EXPECT_EQ(edit.after.get_all("text.LEN t.ACC"), "16 0");
}

TEST(OnlineChange, WidensBitsWithNoSign) {
  Edit edit(program_of("valves : <<INT|DWORD>>;", ""));
  edit.before.set("valves", "-32768");
  edit.deploy();
  EXPECT_EQ(edit.after.get("valves"), "32768");
}

TEST(OnlineChange, AsksBeforeItRenumbersAnIndirectIndex) {
  const auto risks = [](const char* use) {
    return Edit(
               "TYPE Product : (Water, <<|Beer,>> Cola); END_TYPE FUNCTION Pick : INT VAR_IN_OUT T "
               ": ARRAY[0..4] OF INT; END_VAR VAR_INPUT C : Product; END_VAR Pick := T[C]; "
               "END_FUNCTION " +
               retaining("Vol : ARRAY[0..4] OF INT; Cur : Product; i, n : INT;", use))
        .deploy();
  };
  for (const char* use :
       {"n := Pick(Vol, Cur);", "n := Vol[TO_INT(Cur)];", "n := Vol[i + 1]; i := Cur;"})
    EXPECT_THAT(risks(use), ElementsAre(HasSubstr("get other numbers"))) << use;
  EXPECT_THAT(risks("n := Cur; Vol[i] := 1;"), IsEmpty());
}

TEST(OnlineChange, MovesAReferenceWithAReorderedElement) {
  Edit edit("TYPE E : (First, <<A, B|B, A>>, Last); END_TYPE" +
            program_of("Vol : ARRAY[E#First..E#Last] OF INT; r : REFERENCE TO INT; n : INT;",
                       "IF n = 0 THEN r REF= Vol[E#A]; r := 5; END_IF n := r;"));
  edit.before.scan();
  edit.deploy();
  edit.after.scan();
  EXPECT_EQ(edit.after.get("n"), "5");
}

TEST(OnlineChange, AsksBeforeItMovesWhatAnIntegerInputMayPointTo) {
  Edit edit("FUNCTION_BLOCK F VAR_INPUT a : UDINT; END_VAR END_FUNCTION_BLOCK" +
            program_of("<<|more : INT;>> speed : INT; drive : F;", "drive(a := ADR(speed));"));
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("keeps in an integer")));
}

TEST(OnlineChange, AndARestartEndALinkThatHasGone) {
  for (const bool is_online : {true, false}) {
    Edit edit(retaining("Permit : <<INT|DINT>>; Ok, Other : BOOL;") +
              " CONFIGURATION C PROGRAM One : Main; <<|PROGRAM Two : Main;>> END_CONFIGURATION");
    const Program& old = edit.before.program();
    const Inlet inlet{.name = "Permit",
                      .end = link_end_of(old.find_tag("Permit")),
                      .valid = link_end_of(old.find_tag("Ok")),
                      .valid_name = "Ok",
                      .substitute = {7, 0}};
    const auto linked =
        with_links({std::shared_ptr<void>(), &old}, {.feeds = {{.inlets = {inlet}}}});
    for (const char* name : {"Permit", "Ok", "Other"}) edit.before.set(name, "1");
    edit.before.image().resize(linked->initial_image().size());
    edit.apply(is_online ? plan_online_change(*linked, edit.after.program())
                         : warm_restart(*linked, edit.after.program()));
    EXPECT_EQ(edit.after.get_all("One.Permit One.Ok One.Other"), "7 FALSE TRUE");
  }
}

/// What needs consent in a start from a layout that has no notes. An unedited program needs none.
std::vector<std::string> risks_after_upgrade(Machine before, const Machine& after) {
  const std::string layout =
      std::regex_replace(before.program().layout(), std::regex("\"notes\":"), "\"unknown\":");
  const CarryPlan& plan = after.program().warm_restart(layout, before.image().size());
  EXPECT_FALSE(plan.endangers(before.image(), true));
  EXPECT_EQ(plan.endangers(before.image(), false), !plan.risks().empty());
  return plan.risks();
}

Machine recipes(const std::string& names) {
  return Machine("TYPE E : (" + names + "); END_TYPE " + retaining("v : ARRAY[E#A..E#Z] OF INT;"));
}

TEST(Upgrade, AsksBeforeAnEditShiftsWhatWasStoredByNumber) {
  EXPECT_THAT(risks_after_upgrade(recipes("A, Z"), recipes("A, B, Z")),
              ElementsAre(HasSubstr("elements of v")));
  EXPECT_THAT(risks_after_upgrade(recipes("A, B, C, Z"), recipes("A, C, B, Z")),
              ElementsAre(HasSubstr("elements of v")));
  EXPECT_THAT(risks_after_upgrade(Machine(retaining("v : ARRAY[1..2] OF INT;")),
                                  Machine(retaining("v : ARRAY[0..2] OF INT;"))),
              IsEmpty());
  const auto latches = [](const std::vector<const char*>& motors) {
    Drawing drawn;
    for (const char* motor : motors) {
      const auto pressed = drawn.read("a");
      drawn.write(drawn.block("OR", {{"IN1", pressed}, {"IN2", drawn.next("OUT")}})[0], motor);
    }
    return Machine(drawn.retained());
  };
  EXPECT_THAT(risks_after_upgrade(latches({"p"}), latches({"q", "p"})),
              ElementsAre(HasSubstr("feedback wires")));
  EXPECT_THAT(risks_after_upgrade(latches({"p", "q"}), latches({"q", "p"})),
              ElementsAre(HasSubstr("feedback wires")));
}

TEST(OnlineChange, LeavesTheNamesakeOfARemovedActionOfCode) {
  Edit edit(
      "FUNCTION_BLOCK F VAR n : INT; END_VAR INITIAL_STEP A: <<Dose(N);|>> END_STEP <<ACTION Dose: "
      "n := 1; END_ACTION|>> END_FUNCTION_BLOCK " +
      retaining("Dose : BOOL; END_VAR VAR one : F;", "one();"));
  edit.before.set("Dose", "TRUE");
  edit.deploy();
  EXPECT_EQ(edit.after.get("Dose"), "TRUE");
}

TEST(OnlineChange, AsksBeforeTwoNamesOfAnIndexPart) {
  Edit edit("TYPE E : (Water := 1, Milk := 2, <<Last := 2|Oil := 3, Last := 3>>); END_TYPE " +
            retaining("v : ARRAY[E#Water..E#Last] OF INT;"));
  edit.before.set("v", "[5, 6]");
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("get different numbers")));
  EXPECT_EQ(edit.after.get("v"), "[5, 6, 0]");
}

TEST(OnlineChange, GivesNoBlockOfTheLibraryTheStateOfAnother) {
  Edit edit(
      "<<FUNCTION_BLOCK Delay VAR_INPUT IN : BOOL; PT : TIME; END_VAR VAR M : BOOL; END_VAR "
      "M := IN; END_FUNCTION_BLOCK|>> " +
      program_of("purge : <<Delay|TON>>;", "purge(IN := TRUE, PT := T#1s);"));
  edit.before.scan();
  EXPECT_THAT(edit.deploy(), ElementsAre(HasSubstr("from Delay to TON")));
  EXPECT_EQ(edit.after.get("purge.M"), "FALSE");
}

TEST(OnlineChange, KeepsTheOutputsAndStaticsOfARenamedBlock) {
  Edit edit(
      "FUNCTION_BLOCK <<Pump|Feed>> VAR_INPUT go : BOOL; END_VAR VAR seen : INT; motor AT %QX0.0 : "
      "BOOL; END_VAR VAR_STAT n : INT; END_VAR IF go THEN motor := TRUE; n := 10; END_IF "
      "seen := n + TO_INT(motor); END_FUNCTION_BLOCK " +
      program_of("p : ARRAY[1..2] OF <<Pump|Feed>>;", "p[1](go := <<TRUE|FALSE>>);"));
  edit.before.scan();
  EXPECT_THAT(edit.deploy(), IsEmpty());
  edit.after.scan();
  EXPECT_EQ(edit.after.get("p[1].seen"), "11");
}

TEST(OnlineChange, LeadsNoReferenceFromARemovedElementToAnother) {
  Edit edit(
      "TYPE K : (Cola, <<Beer, Milk|Milk, Tea>>, Last); END_TYPE " +
      program_of("v : ARRAY[K#Cola..K#Last] OF INT; r : REFERENCE TO INT; bound : BOOL;",
                 "IF NOT bound THEN r REF= v[<<Beer|Tea>>]; v[Milk] := 7; bound := TRUE; END_IF "
                 "IF __ISVALIDREF(r) THEN r := 99; END_IF"));
  edit.before.scan();
  std::ignore = edit.deploy();
  EXPECT_EQ(edit.after.scan(), "");
  EXPECT_EQ(edit.after.get("v[1]"), "7");
}

TEST(OnlineChange, FollowsAReferenceIntoAValueOfAnotherType) {
  Edit edit(
      "{tool 'codesys'} TYPE Base : STRUCT a : INT; END_STRUCT END_TYPE TYPE Other : Base; "
      "END_TYPE "
      "TYPE More EXTENDS Base : STRUCT b : INT; END_STRUCT END_TYPE " +
      program_of("<<|added : LINT;>> own : More := (a := 100); by_alias : REFERENCE TO Other; "
                 "buffer : ARRAY[0..3] OF BYTE := [0, 0, 7, 0]; view : REFERENCE TO Base; "
                 "s : STRING := 'aAb'; letter : REFERENCE TO BYTE; n : INT; "
                 "END_VAR VAR_TEMP p : POINTER TO Base;",
                 "IF n = 0 THEN by_alias REF= own; p := ADR(buffer[2]); view REF= p^; "
                 "letter REF= s[1]; END_IF n := by_alias.a + view.a + letter;"));
  edit.before.scan();
  EXPECT_THAT(edit.deploy(), IsEmpty());
  EXPECT_EQ(edit.after.scan(), "");
  EXPECT_EQ(edit.after.get("n"), "172");
}

TEST(OnlineChange, FollowsAReferenceToATemporaryOfAProgram) {
  for (const char* added : {"", "<<|added : ARRAY[1..99] OF LINT;>>"}) {
    for (const char* temporaries : {"t, u : INT;", "<<t, u|u, t>> : INT;"}) {
      Edit edit(
          program_of(fmt::format("{} r, other : REFERENCE TO INT; n : INT; END_VAR VAR_TEMP {}",
                                 added, temporaries),
                     "IF n = 0 THEN r REF= t; END_IF other REF= u; t := <<4|5>>; n := r;"));
      edit.before.scan();
      EXPECT_THAT(edit.deploy(), IsEmpty());
      EXPECT_EQ(edit.after.scan(), "");
      EXPECT_EQ(edit.after.get("n"), "5") << added << temporaries;
    }
  }
  Edit renamed(
      program_of("r : REFERENCE TO INT; END_VAR VAR_TEMP <<t|u>> : INT;", "r REF= <<t|u>>;"));
  EXPECT_THAT(renamed.deploy(), ElementsAre(HasSubstr("r is made NULL")));
}

TEST(OnlineChange, FollowsAViewOfAStructureOrAsks) {
  const auto edit_of = [](const std::string& members) {
    Edit edit(
        "{tool 'codesys'} TYPE Pair : STRUCT a, b : INT; END_STRUCT END_TYPE TYPE Raw : STRUCT " +
        members + " END_STRUCT END_TYPE " +
        program_of("<<|added : LINT;>> own : Raw := (y := 7); view : REFERENCE TO Pair; "
                   "n : INT; END_VAR VAR_TEMP p : POINTER TO Pair;",
                   "IF n = 0 THEN p := ADR(own); view REF= p^; END_IF n := view.b;"));
    edit.before.scan();
    return edit;
  };
  Edit moved = edit_of("x, y : INT;");
  EXPECT_THAT(moved.deploy(), IsEmpty());
  EXPECT_EQ(moved.after.scan(), "");
  EXPECT_EQ(moved.after.get("n"), "7");
  EXPECT_THAT(edit_of("<<x, y|y, x>> : INT;").deploy(),
              ElementsAre(HasSubstr("view is made NULL")));
}

TEST(OnlineChange, AsksBeforeAMethodMayMissItsInOut) {
  const auto risks = [](const std::string& block, const char* variables, const char* body) {
    return Edit("FUNCTION_BLOCK F VAR_IN_OUT axis : INT; END_VAR " + block +
                " END_FUNCTION_BLOCK " + program_of(variables, body))
        .deploy();
  };
  const std::string method = "METHOD Home axis := 0; END_METHOD ";
  EXPECT_THAT(risks(method, "one : F; <<a|b>> : INT;", "one.Home(); one(axis := <<a|b>>);"),
              ElementsAre(HasSubstr("one.axis is made NULL")));
  EXPECT_THAT(risks("<<|" + method + ">>", "one : F; a : INT;", "<<|one.Home();>> one(axis := a);"),
              ElementsAre(HasSubstr("one.axis is NULL until")));
  EXPECT_THAT(risks(method + "Home();", "one : F; <<a|b>> : INT;", "one(axis := <<a|b>>);"),
              IsEmpty());
  EXPECT_THAT(risks(method, "one : F; <<|b,>> a : INT;", "one.Home(); one(axis := a);"), IsEmpty());
}

Edit change_one_of_two_tasks() {
  Edit edit(program_of("n : INT;", "n := n + 1;") +
            " CONFIGURATION C TASK T(INTERVAL := T#<<80|50>>ms); TASK H(INTERVAL := T#1h); PROGRAM "
            "P WITH T : Main; PROGRAM Hourly WITH H : Main; END_CONFIGURATION");
  edit.before.scan(6);
  edit.deploy();
  edit.after.scan(3);
  return edit;
}

TEST(ChangedTask, MovesNoOther) {
  EXPECT_EQ(change_one_of_two_tasks().after.get("Hourly.n"), "1");
}

/// From a task's last run before the change to its first after it, if it comes after `scans`.
int gap_of(Edit edit, const char* count, int scans, int old_period = 1, int period = 1) {
  int gap = 0;
  for (; scans > 0; --scans) {
    const std::string runs = edit.before.get(count);
    edit.before.scan();
    gap = runs == edit.before.get(count) ? gap + 1 : 0;
  }
  edit.deploy();
  // The scan of the change is due by the old period.
  gap = (gap + 1) * old_period - period;
  for (const std::string runs = edit.after.get(count); runs == edit.after.get(count); gap += period)
    edit.after.scan();
  return gap;
}

TEST(ChangedTask, WaitsLongerThanEitherIntervalOnlyAsLongAsThePlanSays) {
  const auto edit_of = [](const std::string& intervals, const std::string& others) {
    return Edit(program_of("n : INT;", "n := n + 1;") + " CONFIGURATION C TASK T(INTERVAL := T#" +
                intervals +
                "ms); TASK H(INTERVAL := T#1h); TASK F(INTERVAL := T#20ms); "
                "PROGRAM Quick : Main; PROGRAM P WITH T : Main; " +
                others + " END_CONFIGURATION");
  };
  const char* hourly = "PROGRAM Hourly WITH H : Main;";
  struct Case {
    const char* intervals;
    const char* others;
    int longest;
    bool asks;
  };
  for (const auto [intervals, others, longest, asks] :
       {Case{"<<80|50>>", hourly, 12, true}, Case{"<<80|40>>", hourly, 8, false},
        Case{"<<80|50>>", "", 8, false},
        Case{"80", "<<|PROGRAM Fast WITH F : Main;>>", 8, false}}) {
    Edit edit = edit_of(intervals, others);
    int seen = 0;
    for (int scans = 9; scans < 49; ++scans) seen = std::max(seen, gap_of(edit, "P.n", scans));
    EXPECT_EQ(seen, longest) << intervals << others;
    std::vector<std::string> risks;
    if (asks)
      risks.push_back(
          fmt::format("the task of P may once wait up to {} periods between two runs", longest));
    std::vector<std::string> said = edit.deploy();
    std::erase_if(said,
                  [](const std::string& risk) { return !risk.starts_with("the task of P "); });
    EXPECT_EQ(said, risks);
  }
}

TEST(NewPeriod, KeepsASlowTaskWaitingNoLongerThanItsIntervalOrThePlanSays) {
  using std::chrono::milliseconds;
  constexpr int kInterval = 600;
  const std::string three = "PROGRAM Q WITH U : Main; PROGRAM R WITH V : Main;";
  for (const auto& [from, to, others] : std::vector<std::tuple<int, int, std::string>>{
           {200, 40, ""}, {40, 200, ""}, {100, 10, three}, {30, 100, three}}) {
    Edit edit(program_of("n : INT;", "n := n + 1;") +
                  " CONFIGURATION C TASK T(INTERVAL := T#600ms); TASK U(INTERVAL := T#600ms); TASK "
                  "V(INTERVAL := T#600ms); PROGRAM Quick : Main; PROGRAM P WITH T : Main; " +
                  others + " END_CONFIGURATION",
              {.period = milliseconds(from)}, {.period = milliseconds(to)});
    const std::vector<std::string> said = Edit(edit).deploy();
    if (others.empty()) {
      EXPECT_THAT(said, IsEmpty());
    }
    for (const std::string task : {"P", "Q", "R"}) {
      if (others.empty() && task != "P") continue;
      int longest = 0;
      for (int scans = kInterval / from; scans < 3 * kInterval / from; ++scans)
        longest = std::max(longest, gap_of(edit, (task + ".n").c_str(), scans, from, to));
      int allowed = kInterval;
      for (const std::string& risk : said) {
        const std::string start = "the task of " + task + " may once wait up to ";
        if (risk.starts_with(start)) allowed = std::stoi(risk.substr(start.size()));
      }
      EXPECT_LE(longest, allowed) << task << " from " << from;
      EXPECT_GT(longest, allowed - to) << task << " from " << from;
      EXPECT_LT(allowed, kInterval + 3 * std::max(from, to));
    }
  }
}

TEST(OnlineChange, LeavesNoActionOfARemovedInstanceOnUnasked) {
  const auto edit_of = [](const char* section, const char* instances, const char* calls) {
    Edit edit(
        fmt::format("VAR_GLOBAL Lamp : BOOL; END_VAR FUNCTION_BLOCK F {} Lamp : BOOL; END_VAR "
                    "INITIAL_STEP A: Lamp(N); END_STEP END_FUNCTION_BLOCK {}",
                    section, program_of(instances, calls)));
    edit.before.scan();
    EXPECT_EQ(edit.before.get("Lamp"), "TRUE");
    return edit;
  };
  Edit global = edit_of("VAR_EXTERNAL", "n : INT; <<one : F;|>>", "<<one();|>>");
  EXPECT_THAT(global.deploy(), IsEmpty());
  EXPECT_EQ(global.after.get("Lamp"), "FALSE");
  for (const auto& [instances, calls] :
       {std::pair{"n : INT; <<one : F;|>>", "<<one(Lamp := Lamp);|>>"},
        {"one : <<F|INT>>;", "<<one(Lamp := Lamp);|>>"},
        {"all : ARRAY[1..<<2|1>>] OF F;", "<<all[2](Lamp := Lamp);|>>"},
        {"n : INT; <<all : ARRAY[1..2] OF F;|>>", "<<all[2](Lamp := Lamp);|>>"}}) {
    Edit edit = edit_of("VAR_IN_OUT", instances, calls);
    CarryPlan plan = plan_online_change(edit.before.program(), edit.after.program());
    const RemovedStep* step = plan.step_in_the_way(edit.before.image(), true, false);
    ASSERT_TRUE(step != nullptr && step->keeps_on) << instances;
    plan.give_up_steps([agreed = step->loss()](const std::string& loss) { return loss == agreed; });
    EXPECT_EQ(plan.step_in_the_way(edit.before.image(), true, false), nullptr) << instances;
    EXPECT_NE(plan.step_in_the_way(edit.before.image(), false, false), nullptr) << instances;
  }
}

TEST(OnlineChange, NamesTheElementWhoseRemovedActionIsOn) {
  Edit edit(
      "FUNCTION_BLOCK F VAR_IN_OUT Lent : BOOL; END_VAR INITIAL_STEP A: <<Lent(N);|>> END_STEP "
      "END_FUNCTION_BLOCK " +
      program_of("v : BOOL; all : ARRAY[1..2] OF F;", "all[2](Lent := v);"));
  edit.before.scan();
  const CarryPlan plan = plan_online_change(edit.before.program(), edit.after.program());
  const RemovedStep* step = plan.step_in_the_way(edit.before.image(), false, false);
  EXPECT_EQ(step != nullptr ? step->tag : "", "all[2].A");
}

TEST(OnlineChange, WaitsWhileARemovedActionThatIsAnInOutIsOn) {
  const auto objection = [](const std::string& action, const char* go) {
    Edit edit(
        "FUNCTION_BLOCK F VAR_IN_OUT Lent : BOOL; END_VAR VAR go : BOOL; END_VAR "
        "INITIAL_STEP A: <<" +
        action +
        "|>> END_STEP STEP B: END_STEP "
        "TRANSITION FROM A TO B := go; END_TRANSITION END_FUNCTION_BLOCK " +
        retaining("Valve : BOOL; END_VAR VAR one : F;", "one(Lent := Valve);"));
    edit.before.scan();
    edit.before.set("one.go", go);
    const CarryPlan plan = plan_online_change(edit.before.program(), edit.after.program());
    const RemovedStep* step = nullptr;
    for (int scan = 0; scan < 4; ++scan) {
      edit.before.scan();
      step = plan.step_in_the_way(edit.before.image(), scan % 2 == 0, false);
      EXPECT_TRUE(step != nullptr || edit.before.get("Valve") == "FALSE") << action << scan;
    }
    return step != nullptr ? step->objection() : "";
  };
  EXPECT_THAT(objection("Lent(N);", "FALSE"), HasSubstr("an action on (by one.A)"));
  EXPECT_THAT(objection("Lent(S);", "TRUE"), HasSubstr("stored an action"));
  EXPECT_EQ(objection("Lent(N);", "TRUE"), "");
  EXPECT_EQ(objection("Lent(P0);", "TRUE"), "");
  EXPECT_EQ(objection("Lent(R);", "FALSE"), "");
}

TEST(OnlineChange, GivesAnotherIdToAllThatAStateIsSavedBy) {
  for (const std::string& source :
       {"TYPE E : (First, <<A, B|B, A>>, Last); END_TYPE " +
            retaining("v : ARRAY[First..Last] OF INT;"),
        std::string("PROGRAM <<Filler|Capper>> VAR RETAIN n : INT; END_VAR END_PROGRAM")}) {
    const Edit edit(source);
    EXPECT_NE(edit.before.program().fingerprint(), edit.after.program().fingerprint()) << source;
  }
}

TEST(OnlineChange, KeepsLocatedVariablesThatHaveOneName) {
  const std::string source =
      "FUNCTION_BLOCK Base METHOD Run VAR RETAIN n AT %MW2 : INT; END_VAR n := n + 1; END_METHOD "
      "PROPERTY Speed : INT GET VAR RETAIN s AT %QW0 : INT; END_VAR Speed := s; END_GET "
      "SET VAR RETAIN s AT %QW0 : INT; END_VAR s := Speed; END_SET END_PROPERTY END_FUNCTION_BLOCK "
      "FUNCTION_BLOCK Own EXTENDS Base METHOD Run VAR RETAIN n AT %MW4 : INT; END_VAR n := n + 10; "
      "SUPER^.Run(); END_METHOD END_FUNCTION_BLOCK " +
      program_of("<<|more : INT;>> x : Own; speed : INT;",
                 "x.Run(); x.Speed := 180; speed := x.Speed;");
  for (const bool is_online : {true, false}) {
    Edit edit(source);
    edit.before.scan(2);
    EXPECT_THAT(is_online ? edit.deploy() : edit.restart(), IsEmpty());
    EXPECT_EQ(edit.after.get_all("Own.Speed.s"), "180");
    EXPECT_THAT(edit.after.get_all("Own.Run.n Own.Run.n_2"), testing::AnyOf("20 2", "2 20"));
  }
}

TEST(OnlineChange, KeepsTheStaticsOfARenamedBaseOrProgramOrAsks) {
  const std::string unit = " VAR_STAT n : INT; END_VAR n := n + 1; seen := n; ";
  const std::string seen = "VAR_GLOBAL seen : INT; END_VAR ";
  const auto base = [&](const std::string& names, const std::string& child) {
    return fmt::format(
        "FUNCTION_BLOCK {0} {1} END_FUNCTION_BLOCK FUNCTION_BLOCK {2} EXTENDS {0} SUPER^(); "
        "END_FUNCTION_BLOCK ",
        names, unit, child);
  };
  for (const std::string& source :
       {seen + base("<<Station|Unit>>", "Own") + program_of("x : Own;", "x();"),
        fmt::format("{}PROGRAM <<Filler|Capper>>{}END_PROGRAM", seen, unit)}) {
    Edit edit(source);
    edit.before.scan(3);
    EXPECT_THAT(edit.deploy(), IsEmpty());
    edit.after.scan();
    EXPECT_EQ(edit.after.get("seen"), "4") << source;
  }
  EXPECT_THAT(Edit(seen + base("<<A|B>>", "One") + base("<<C|D>>", "Two") +
                   program_of("x : One; y : Two;", "x(); y();"))
                  .deploy(),
              Contains(HasSubstr("rename one unit at a time")));
}

TEST(OnlineChange, SeesAnAddressReachAnIntegerByAnyWay) {
  const auto risks = [](std::string_view code) {
    return Edit(
               "FUNCTION Of_ : DWORD VAR_IN_OUT x : INT; END_VAR VAR_OUTPUT o : DWORD; END_VAR Of_ "
               ":= "
               "ADR(x); o := Of_; END_FUNCTION FUNCTION Put VAR_IN_OUT to_ : DWORD; END_VAR "
               "VAR_INPUT "
               "a : DWORD; END_VAR to_ := a; END_FUNCTION " +
               program_of("<<|more : INT;>> n : INT; kept : DWORD; list : ARRAY[0..1] OF DWORD; "
                          "END_VAR VAR_TEMP t : DWORD; p : POINTER TO DWORD;",
                          code))
        .deploy();
  };
  for (const char* code :
       {"kept := Of_(n);", "t := ADR(n); list[1] := t + 2;", "Of_(n, o => kept);",
        "Put(kept, Of_(n));", "p := ADR(n); MEMCPY(ADR(kept), ADR(p), 4);",
        "t := ADR(n); p := ADR(t); kept := p[0];", "p := ADR(kept); p^ := SEL(n > 0, 0, Of_(n));"})
    EXPECT_THAT(risks(code), ElementsAre(HasSubstr("keeps in an integer"))) << code;
  for (const char* code :
       {"t := Of_(n); p := t; kept := p^;", "p := ADR(list); kept := kept + p[n];",
        "MEMCPY(ADR(kept), ADR(list), 4);"})
    EXPECT_THAT(risks(code), IsEmpty()) << code;
}

TEST(OnlineChange, SeesAnAddressReachAnIntegerAmongOtherBytes) {
  const auto risks = [](std::string_view code) {
    return Edit(R"(
TYPE Box : STRUCT place : POINTER TO INT; count : DINT; END_STRUCT END_TYPE
TYPE Pair : STRUCT one, other : DWORD; END_STRUCT END_TYPE
FUNCTION First : DWORD VAR_INPUT p : POINTER TO DWORD; END_VAR First := p^; END_FUNCTION
FUNCTION Store VAR_INPUT p : POINTER TO DWORD; v : DWORD; END_VAR p^ := v; END_FUNCTION
FUNCTION Copy VAR_INPUT to_, from_ : PVOID; END_VAR MEMCPY(to_, from_, 8); END_FUNCTION
)" + program_of("<<|more : INT;>> n : INT; kept : DWORD; pair : Pair; boxes : ARRAY[0..1] OF Box; "
                "bytes : ARRAY[0..15] OF BYTE; END_VAR VAR_TEMP box : Box; two : Pair; t : DWORD; "
                "any_ : PVOID; view : POINTER TO Pair; own : POINTER TO Box;",
                "box.place := ADR(n); " + std::string(code)))
        .deploy();
  };
  for (const char* code :
       {"MEMCPY(ADR(kept), ADR(box), 4);", "MEMMOVE(ADR(pair), ADR(box), 8);",
        "MEMCPY(ADR(bytes) + 8, ADR(boxes), 8);", "Copy(ADR(pair), ADR(box));",
        "kept := First(ADR(box));", "any_ := ADR(box); view := any_; kept := view^.one;",
        "two.one := ADR(n); MEMCPY(ADR(bytes), ADR(two), 8);", "t := ADR(n); Store(ADR(pair), t);"})
    EXPECT_THAT(risks(code), testing::Contains(HasSubstr("keeps in an integer"))) << code;
  for (const char* code : {"MEMCPY(ADR(boxes[1]), ADR(box), 8); kept := boxes[1].count;",
                           "MEMSET(ADR(box), 0, 8); MEMSET(ADR(pair), 0, 8); kept := pair.one;",
                           "any_ := ADR(box); own := any_; kept := own^.count;",
                           "MEMCPY(ADR(boxes), ADR(box), 8); MEMCPY(ADR(bytes), ADR(pair), 8);"})
    EXPECT_THAT(risks(code), testing::Not(testing::Contains(HasSubstr("keeps in an integer"))))
        << code;
}

TEST(OnlineChange, TakesNoValueForAnAddressBecauseTwoPointersLeadToIt) {
  for (const char* code : {"pp := ADR(p); total := pp^^;", "pp := ADR(p); q := pp^; total := q^;",
                           "list[0] := p; all := ADR(list); total := all^[0]^;"}) {
    EXPECT_THAT(Edit(program_of("<<|more : INT;>> n, total : DINT; p, q : POINTER TO DINT; "
                                "pp : POINTER TO POINTER TO DINT; "
                                "list : ARRAY[0..1] OF POINTER TO DINT; "
                                "all : POINTER TO ARRAY[0..1] OF POINTER TO DINT;",
                                "p := ADR(n); " + std::string(code)))
                    .deploy(),
                testing::Not(testing::Contains(HasSubstr("keeps in an integer"))))
        << code;
  }
}

TEST(OnlineChange, AsksBeforeTheLastArrayGrowsUnderAnAddress) {
  EXPECT_THAT(Edit("TYPE S : STRUCT a<<|, b>> : DINT; END_STRUCT END_TYPE " +
                   program_of("kept : DWORD; list : ARRAY[1..4] OF S;", "kept := ADR(list[3]);"))
                  .deploy(),
              ElementsAre(HasSubstr("keeps in an integer")));
}

TEST(OnlineChange, GivesNoMotionBlockTheStateOfAnother) {
  Edit edit(program_of("m : <<MC_MoveRelative|MC_MoveAbsolute>>; r : <<RAMP_INT|RAMP_REAL>>;", ""));
  edit.before.set("m.Done", "TRUE");
  edit.before.set("r.OUT", "5");
  edit.deploy();
  EXPECT_EQ(edit.after.get_all("m.Done r.OUT"), "FALSE 0.0");
}

TEST(OnlineChange, AReferenceFollowsAConstant) {
  Edit edit("VAR_GLOBAL <<|more : LINT;>> END_VAR VAR_GLOBAL CONSTANT Slow : INT := 200; END_VAR " +
            program_of("r : REFERENCE TO INT; p : POINTER TO INT; n : INT;",
                       "IF n = 0 THEN p := ADR(Slow); r REF= p^; END_IF; n := r + p^;"));
  edit.before.scan();
  edit.deploy();
  EXPECT_EQ(edit.after.scan(), "");
  EXPECT_EQ(edit.after.get("n"), "400");
}

TEST(OnlineChange, AStartAsksBeforeItNarrowsTheCountOfAnyElement) {
  Edit edit("<<|{tool 'codesys'}>>" + retaining("c : ARRAY[1..3] OF CTUD;"));
  const CarryPlan& plan = warm_restart(edit.before.program(), edit.after.program());
  EXPECT_FALSE(plan.endangers(edit.before.image(), false));
  edit.before.set("c[3].CV", "-5");
  EXPECT_TRUE(plan.endangers(edit.before.image(), false));
}

TEST(OnlineChange, AsksBeforeAnInstanceMissesANewOneThatItsSetUpEnters) {
  const auto edit = [](std::string_view valves, std::string_view section,
                       std::string_view entries) {
    return Edit(fmt::format(
        "INTERFACE Part END_INTERFACE FUNCTION_BLOCK Valve IMPLEMENTS Part END_FUNCTION_BLOCK "
        "FUNCTION_BLOCK Unit VAR {} : Valve; END_VAR VAR {} parts : ARRAY[1..4] OF Part; END_VAR "
        "METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; END_VAR parts[1] := a; "
        "{} "
        "END_METHOD END_FUNCTION_BLOCK {}",
        valves, section, entries, program_of("u : Unit;", "")));
  };
  const auto asks = ElementsAre(HasSubstr("u.parts[] keeps its value"));
  EXPECT_THAT(edit("<<|b,>> a", "", "<<|parts[2] := b;>>").deploy(), asks);
  EXPECT_THAT(edit("<<|b,>> a", "RETAIN", "<<|parts[2] := b;>>").restart(), asks);
  EXPECT_THAT(edit("<<|b,>> a", "", "<<|parts[2] := b;>>").restart(), IsEmpty());
  EXPECT_THAT(edit("<<|b,>> a", "", "").deploy(), IsEmpty());
}

TEST(OnlineChange, AsksBeforeItUndoesWhatASetUpCopiesOrWritesToARetainedValue) {
  const auto source = [](std::string_view write, std::string_view instances) {
    return fmt::format(
        "{{tool 'twincat'}} VAR_GLOBAL RETAIN ids : ARRAY[1..4] OF INT; END_VAR FUNCTION_BLOCK "
        "Valve "
        "METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; id : INT; END_VAR {} "
        "END_METHOD END_FUNCTION_BLOCK {}",
        write, program_of(instances, ""));
  };
  for (const char* write :
       {"ids[id] := id;", "MEMCPY(ADR(ids[id]), ADR(id), 2);", "MEMSET(ADR(ids[id]), 1, 2);"}) {
    Edit added(source(write, "a : Valve(1); <<|b : Valve(2);>>"));
    EXPECT_THAT(added.deploy(), ElementsAre(HasSubstr("ids[] keeps its value"))) << write;
    EXPECT_THAT(added.restart(), ElementsAre(HasSubstr("do not retain it"))) << write;
    for (const Level rules : {Level::k0_8, kNewestLevel}) {
      Edit other(source(write, "<<|more : INT;>> a : Valve(1);"), {.dialect = {.rules = rules}},
                 {});
      EXPECT_THAT(other.deploy(), IsEmpty()) << write;
      EXPECT_THAT(other.restart(), IsEmpty()) << write;
    }
  }
}

}  // namespace
}  // namespace vplc::st
