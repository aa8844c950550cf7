// A restore gives back what was saved, whatever the clock says by then.
#include <fmt/format.h>

#include <random>
#include <regex>

#include "api/backup.hpp"
#include "api/forces.hpp"
#include "deploy/plan/kept_forces.hpp"
#include "host/call.hpp"
#include "plant/scratch.hpp"
#include "st/drawings.hpp"
#include "st/logix_export.hpp"
#include "stream/selection.hpp"
#include "stream/values.hpp"
#include "stream/write.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Running {
  std::shared_ptr<const st::Program> program;
  Duration now{};
  Bytes image{program->initial_image().begin(), program->initial_image().end()};

  void scan(int count = 1) {
    Bytes marks(image.size());
    for (; count > 0; --count) EXPECT_FALSE(program->scan(image.data(), now += 10ms, marks.data()));
  }
  void set(std::string_view name, std::string_view text) {
    const st::Tag tag = program->find_tag(name);
    st::put_parts(tag, st::parse_parts(tag, text), image);
  }
  [[nodiscard]] std::string get(std::string_view name) const {
    const st::Tag tag = program->find_tag(name);
    return program->format(tag, ByteView(image).subspan(tag.region.offset));
  }
  [[nodiscard]] std::string back_up() const { return format_backup(*program, image, now); }
  /// Returns the misfits.
  std::vector<std::string> restore(const std::string& text) {
    const Restoration found = read_backup(*program, text, now);
    wire::apply_patches(found.patches, image, [](Region) {});
    return found.misfits;
  }
};

/// As releases 0.5.0 and 0.6.0 wrote it.
std::string without_legend(const std::string& backup) {
  return backup.substr(0, backup.find("// Here "));
}

std::string by_position(const std::string& backup) {
  return fmt::format("{}\n{}\n", backup, kByPosition);
}

class Restore : public plant::Scratch {
 protected:
  Running start(const std::string& source, const st::Dialect& dialect = {}) {
    write_file(folder_ / "line.st", source);
    return {st::compile({folder_ / "line.st"}, {.dialect = dialect, .cache_folder = folder_})};
  }
  Running retained(const std::string& unit) {
    return start("FUNCTION_BLOCK Unit " + unit +
                 " END_FUNCTION_BLOCK PROGRAM P VAR RETAIN u : Unit; END_VAR u(); END_PROGRAM");
  }

  /// Restores the state into a younger run and an older one. Both must go on as the original does.
  static void expect_same_course(Running original, const std::vector<std::string>& results,
                                 std::mt19937& random) {
    original.now = 1h;
    original.scan(static_cast<int>(5 + random() % 40));
    std::vector<Running> copies{{original.program, 1s}, {original.program, 50h}};
    for (Running& copy : copies) EXPECT_THAT(copy.restore(original.back_up()), IsEmpty());
    for (int scan = 0; scan < 40; ++scan) {
      original.scan();
      for (Running& copy : copies) {
        copy.scan();
        for (const std::string& tag : results)
          ASSERT_EQ(copy.get(tag), original.get(tag)) << tag << " in " << original.back_up();
      }
    }
  }
};

/// Declarations and code that give the result `q@`. `@` is a number of the part's own, and `?` any
/// number.
constexpr std::array<std::pair<const char*, const char*>, 9> kParts{{
    {"t@ : TON; q@ : TIME;", "t@(IN := NOT t@.Q, PT := T#?ms); q@ := t@.ET;"},
    {"t@ : ARRAY[1..2] OF TP; q@ : BOOL;", "t@[2](IN := NOT q@, PT := T#?ms); q@ := t@[2].Q;"},
    {"t@ : BLINK; q@ : BOOL;", "t@(TRUE, T#?ms, T#70ms); q@ := t@.OUT;"},
    {"t@ : RAMP_REAL; q@ : REAL;", "t@(?.0, 9.0, 9.0, T#1s, FALSE); q@ := t@.OUT;"},
    {"t@ : ARRAY[0..1] OF RAMP_INT; q@ : INT;", "t@[1](?, 90, 90, T#1s, FALSE); q@ := t@[1].OUT;"},
    {"q@ AT %MD@0 : DINT; r@ AT %MD@0 : REAL;", "q@ := q@ - ?;"},
    {"q@ AT %MB@0 : ARRAY[0..7] OF BYTE; s@ AT %MB@0 : STRING(7);", "q@[5] := q@[5] + 1;"},
    {"q@ : LREAL := 0.1;", "q@ := q@ / ?.0 + 0.3;"},
    {"q@ : STRING(90);", "q@ := CONCAT(q@, ';');"},
}};

std::string filled(const std::string& pattern, std::size_t number, std::mt19937& random) {
  return std::regex_replace(std::regex_replace(pattern, std::regex("@"), std::to_string(number)),
                            std::regex("\\?"), std::to_string(50 + random() % 200));
}

TEST_F(Restore, TextInWindows1252ComesBackFromABackupAndFromScada) {
  const std::string source =
      "PROGRAM P VAR RETAIN s : STRING; a : ARRAY[1..2] OF STRING; END_VAR END_PROGRAM";
  Running line = start(source, {.strings = st::Strings::windows_1252});
  Running other = line;
  line.set("s", "'$C3$A4€'");
  line.set("a", "['Käse', '$81']");
  EXPECT_THAT(other.restore(line.back_up()), IsEmpty());
  EXPECT_EQ(other.get("s") + other.get("a"), "'$C3$A4$80'['K$E4se', '$81']");
  EXPECT_THAT(other.restore("a[1..2] := ['ö', 'ü'];"), IsEmpty());
  EXPECT_EQ(other.get("a"), "['$F6', '$FC']");

  const st::Tag tag = line.program->find_tag("s");
  const ByteView bytes = ByteView(line.image).subspan(tag.region.offset);
  const stream::Value shown = stream::value_of(tag, bytes);
  EXPECT_EQ(std::get<std::string>(shown), "Ã¤€");
  other.set("s", stream::literal_of(shown, "STRING", stream::is_latin1(tag, bytes)));
  EXPECT_EQ(other.get("s"), line.get("s"));
}

TEST_F(Restore, GeneratedProgramsGoOnAsIfNothingHadHappened) {
  for (const unsigned seed : {1, 2, 3}) {
    std::mt19937 random(seed);
    std::string variables;
    std::string code;
    std::vector<std::string> results;
    for (std::size_t at = 0; at < 2 * kParts.size(); ++at) {
      const auto& [declares, does] = kParts.at(at % 2 == 0 ? at / 2 : random() % kParts.size());
      variables += filled(declares, 4 * (at + 1), random);
      code += filled(does, 4 * (at + 1), random);
      results.push_back(fmt::format("{}.q{}", std::strchr(declares, '%') != nullptr ? "Unit" : "u",
                                    4 * (at + 1)));
    }
    expect_same_course(retained(fmt::format("VAR {} END_VAR {}", variables, code)), results,
                       random);
    const std::string chart = filled(
        "VAR late, brief : BOOL; END_VAR INITIAL_STEP Fill: late(SD, T#?ms); brief(SL, T#?ms); "
        "END_STEP STEP Rest: late(R); END_STEP "
        "TRANSITION FROM Fill TO Rest := Fill.T > T#300ms; END_TRANSITION TRANSITION FROM Rest TO "
        "Fill := TRUE; END_TRANSITION",
        0, random);
    expect_same_course(retained(chart), {"u.late", "u.brief", "u.Fill.T"}, random);
  }
}

TEST_F(Restore, TheClockOfCodesysGoesOnFromWhereItWas) {
  Running old = start(
      "{tool 'codesys'} PROGRAM P VAR RETAIN c : RTC; END_VAR "
      "c(EN := TRUE, PDT := DT#2020-01-01-00:00:00); END_PROGRAM");
  Running other{old.program, 50h};
  old.scan(250);
  EXPECT_THAT(other.restore(old.back_up()), IsEmpty());
  other.scan(100);
  EXPECT_EQ(other.get("c.CDT"), "DT#2020-01-01-00:00:03");
}

TEST_F(Restore, TakesNoNamesakeOfATimeForOne) {
  Running line = start(
      "TYPE SFCStepType : STRUCT _T : TIME; __Was, __DelayEnds : BOOL; END_STRUCT END_TYPE "
      "PROGRAM P VAR RETAIN s : SFCStepType; END_VAR END_PROGRAM");
  const std::string saved = line.back_up();
  line.now = 1ns;
  EXPECT_THAT(line.restore(saved), IsEmpty());
  EXPECT_EQ(line.get("s.__DelayEnds"), "FALSE");
}

TEST_F(Restore, ABackupWithoutAClockCountsFromNow) {
  Running old = retained("VAR r : RAMP_REAL; END_VAR r(5.0, 100.0, 100.0, T#1s, FALSE);");
  Running young = old;
  old.scan(500);
  const std::string text = old.back_up();
  EXPECT_THAT(young.restore(text.substr(text.find('\n'))), IsEmpty());
  young.scan();
  EXPECT_EQ(young.get("u.r.OUT"), "5.0");
}

TEST_F(Restore, SetsNoMemberThatIsNotRetained) {
  Running line = retained("VAR hours : INT; END_VAR VAR NON_RETAIN on : BOOL; END_VAR");
  EXPECT_THAT(line.restore("u := (hours := 3, on := TRUE);"),
              ElementsAre(HasSubstr("not retained")));
  EXPECT_EQ(line.get("u"), "(hours := 3, on := FALSE)");
}

TEST_F(Restore, TellsAProgramFromAnInstanceOfItsName) {
  Running line = start("PROGRAM Press VAR RETAIN PV : INT; Press : CTU; END_VAR END_PROGRAM");
  Running other = line;
  line.set("PV", "800");
  line.set("Press.PV", "6");
  other.restore(line.back_up());
  EXPECT_EQ(other.image, line.image);
}

TEST_F(Restore, TakesNoNumberForAVariableThatIsNoneNow) {
  Running line =
      retained("VAR t : TIME; e : (A, B); s : STRING; m : ARRAY[1..2, 1..2] OF INT; END_VAR");
  EXPECT_THAT(
      line.restore("// Of the PROGRAM P\nu.t := 3; u.e := 1; u.s := 4; u.m[1..2] := [1, 2];"),
      testing::AllOf(testing::SizeIs(4), testing::Each(HasSubstr("is now"))));
}

TEST_F(Restore, MakesNoSecondStepActive) {
  const std::string first = "INITIAL_STEP Fill: END_STEP ";
  Running old = retained(first);
  old.scan();
  Running line =
      retained(first + "STEP Cap: END_STEP TRANSITION FROM Fill TO Cap := TRUE; END_TRANSITION");
  line.scan(3);
  EXPECT_THAT(line.restore(old.back_up()), ElementsAre(HasSubstr("lacks the step u.Cap")));
  EXPECT_EQ(line.get("u.Fill.X"), "FALSE");
}

TEST_F(Restore, GivesLogixItsValuesAndStartsNoSealedInCoil) {
  Running line = start(
      st::l5x::Project{.tags = st::l5x::tags("Motor,True:BOOL pair:Pair hours:TIMER"),
                       .routines = st::l5x::ladder({"XIC(Motor)OTE(Motor)RTO(hours,9000,0)"}),
                       .types = "<DataType Name='Pair'><Members>" +
                                st::l5x::tags("False:INT", "Member") + "</Members></DataType>"}
          .text());
  line.scan();
  Running stopped = line;
  for (const char* tag : {"Motor", "True", "pair.False"}) line.set(tag, "1");
  line.scan(4);
  EXPECT_THAT(stopped.restore(line.back_up()), IsEmpty());
  stopped.scan();
  EXPECT_EQ(stopped.get("Motor"), "FALSE");
  for (const char* tag : {"True", "pair", "hours.ACC"}) EXPECT_EQ(stopped.get(tag), line.get(tag));
}

TEST_F(Restore, LeadsEachReferenceToItsVariable) {
  const auto with = [&](const std::string& more) {
    return start(
        "INTERFACE Gear METHOD Ratio : INT END_METHOD END_INTERFACE "
        "FUNCTION_BLOCK Low IMPLEMENTS Gear METHOD Ratio : INT Ratio := 3; END_METHOD "
        "END_FUNCTION_BLOCK PROGRAM P VAR " +
        more +
        " first : Low; rows : ARRAY[1..3] OF INT := [1, 20, 5]; go : BOOL; n : INT; END_VAR "
        "VAR RETAIN now : ARRAY[1..2] OF Gear; p : REFERENCE TO INT; END_VAR "
        "IF go THEN now[2] := first; p REF= rows[2]; END_IF; n := now[2].Ratio() * p; END_PROGRAM");
  };
  Running old = with("");
  old.set("go", "TRUE");
  old.scan();
  Running line = with("added : LINT;");
  EXPECT_THAT(line.restore(old.back_up()), IsEmpty());
  line.scan();
  EXPECT_EQ(line.get("n"), "60") << old.back_up();
  EXPECT_THAT(line.restore("now[1] := REF(n); p := 64;"),
              ElementsAre(HasSubstr("cannot lead to n"), HasSubstr("expected NULL")));
}

TEST_F(Restore, GivesAnotherOwnersNamesakeNothing) {
  const std::string saved =
      start("PROGRAM Oven VAR RETAIN most : INT := 250; END_VAR END_PROGRAM").back_up();
  Running line = start("PROGRAM Tank VAR RETAIN most : INT := 60; END_VAR END_PROGRAM");
  EXPECT_THAT(line.restore(saved), ElementsAre(HasSubstr("was of the PROGRAM Oven")));
  EXPECT_EQ(line.get("most"), "60");
  line = start("VAR_GLOBAL RETAIN most, own : INT := 60; END_VAR PROGRAM P END_PROGRAM");
  const std::string of_oven = "// Of the whole controller, in the list oven\nmost := 250;";
  EXPECT_THAT(line.restore(line.back_up() + of_oven), ElementsAre(HasSubstr("of the list line")));
  EXPECT_EQ(line.get("most"), "60");
  EXPECT_THAT(line.restore(line.back_up() + "// Of the whole controller\nmost := 5;"), IsEmpty());
}

TEST_F(Restore, KeepsEachElementWithTheNameOfItsIndex) {
  const auto with = [&](const std::string& names) {
    return start(
        "TYPE E : (" + names +
        "); END_TYPE PROGRAM P VAR RETAIN v : ARRAY[E#A..E#C] OF INT; END_VAR END_PROGRAM");
  };
  Running old = with("A, B, C");
  old.set("v", "[1, 2, 3]");
  Running line = with("A, Added, B, C");
  EXPECT_THAT(line.restore(old.back_up()), IsEmpty());
  EXPECT_EQ(line.get("v"), "[1, 0, 2, 3]");
  line = with("A := 1, B := 2, C := 3");
  EXPECT_THAT(line.restore(with("A := 1, B := 2, C := 2").back_up()),
              ElementsAre(HasSubstr("lacks 1")));
}

TEST_F(Restore, StrandsNoActionAndNoChart) {
  const auto chart = [&](const std::string& steps) {
    return start("FUNCTION_BLOCK Unit VAR v : BOOL; list : ARRAY[1..2] OF INT; END_VAR " + steps +
                 " END_FUNCTION_BLOCK PROGRAM P VAR RETAIN u : Unit; END_VAR u(); END_PROGRAM");
  };
  Running old = chart(
      "INITIAL_STEP A: v(S); END_STEP TRANSITION FROM A TO B := TRUE; END_TRANSITION STEP B: "
      "END_STEP");
  old.scan(4);
  Running line = chart(
      "INITIAL_STEP A: v(N); END_STEP TRANSITION FROM A TO B := TRUE; END_TRANSITION STEP B: "
      "END_STEP");
  EXPECT_THAT(line.restore(old.back_up()), IsEmpty());
  line.scan();
  EXPECT_EQ(line.get("u.v"), "FALSE");
  line = chart("INITIAL_STEP A: v(S); END_STEP");
  EXPECT_THAT(line.restore(old.back_up()), testing::Not(IsEmpty()));
  line.scan();
  EXPECT_EQ(line.get("u.A.X"), "TRUE");
}

TEST_F(Restore, GivesNoNetworkTheLatchOfAnother) {
  const auto latches = [&](const std::vector<std::pair<const char*, const char*>>& motors) {
    st::Drawing drawn;
    for (const auto& [button, motor] : motors) {
      const auto pressed = drawn.read(button);
      drawn.write(drawn.block("OR", {{"IN1", pressed}, {"IN2", drawn.next("OUT")}})[0], motor);
    }
    return start(drawn.retained());
  };
  Running old = latches({{"a", "p"}});
  old.set("u.a", "TRUE");
  old.scan();
  Running line = latches({{"b", "q"}, {"a", "p"}});
  EXPECT_THAT(line.restore(old.back_up()), IsEmpty());
  line.scan();
  EXPECT_EQ(line.get("u.q"), "FALSE");

  const std::string numbered = without_legend(old.back_up());
  EXPECT_THAT(line.restore(numbered), ElementsAre(HasSubstr("edges and feedback wires")));
  line.scan();
  EXPECT_EQ(line.get("u.q"), "FALSE");
  Running same = latches({{"a", "p"}});
  EXPECT_THAT(same.restore(by_position(numbered)), IsEmpty());
  EXPECT_EQ(same.back_up(), old.back_up());
}

TEST_F(Restore, LeavesAChartWhatItMustTurnOff) {
  Running line = retained("VAR __held_1 : BOOL; END_VAR");
  const std::string saved = line.back_up();
  line.set("u.__held_1", "TRUE");
  EXPECT_THAT(line.restore(saved), IsEmpty());
  EXPECT_EQ(line.get("u.__held_1"), "TRUE");
}

TEST_F(Restore, KeepsALogixStringWithinItsRoom) {
  Running line =
      start(st::l5x::Project{st::l5x::tags("s:STRING"), st::l5x::ladder({"NOP()"})}.text());
  line.restore("s.LEN := 90;");
  EXPECT_EQ(line.get("s.LEN"), "82");
}

std::string recipes(const std::string& kinds) {
  return fmt::format(
      "TYPE {}; END_TYPE PROGRAM P VAR RETAIN v : ARRAY[{}#Cola..{}#Milk] OF INT; "
      "chosen, pace : REFERENCE TO INT; END_VAR VAR go : BOOL; speed : INT := 100; sum : INT; "
      "END_VAR "
      "IF go THEN chosen REF= v[Milk]; pace REF= speed; END_IF sum := chosen + pace; END_PROGRAM",
      kinds, kinds[0], kinds[0]);
}

TEST_F(Restore, ReferencesAndElementsFollowTheirNames) {
  Running old = start(recipes("K : (Cola, Beer, Milk)"));
  old.set("v", "[1, 2, 3]");
  old.set("go", "TRUE");
  old.scan();
  for (const std::string& source :
       {recipes("K : (Cola, Tea, Beer, Milk)"), recipes("E : (Cola, Tea, Beer, Milk)"),
        "VAR_GLOBAL speed : INT := 3000; END_VAR " + recipes("K : (Cola, Beer, Milk)")}) {
    Running line = start(source);
    EXPECT_THAT(line.restore(old.back_up()), IsEmpty());
    line.scan();
    EXPECT_EQ(line.get("sum"), "103") << source;
    EXPECT_THAT(line.get("v"), testing::EndsWith("2, 3]"));
  }
}

TEST_F(Restore, TakesNoNumberForAnEnumerationInAnyKindOfVariable) {
  for (const char* source :
       {"VAR_GLOBAL RETAIN mode : {}; END_VAR PROGRAM P END_PROGRAM",
        "PROGRAM P VAR RETAIN mode : {}; END_VAR END_PROGRAM PROGRAM Q END_PROGRAM "
        "CONFIGURATION C PROGRAM a : P; PROGRAM b : Q; END_CONFIGURATION"}) {
    const std::string saved = start(fmt::format(fmt::runtime(source), "INT := 1")).back_up();
    Running line =
        start("TYPE K : (Idle, Clean); END_TYPE " + fmt::format(fmt::runtime(source), "K"));
    EXPECT_THAT(line.restore(saved), ElementsAre(HasSubstr("is now K")));
  }
}

TEST_F(Restore, FillsAnArrayWithoutIndexesOnlyIfToldTo) {
  Running line = start("PROGRAM P VAR RETAIN v : ARRAY[0..1] OF INT; n : INT; END_VAR END_PROGRAM");
  const std::string old = "// Retained values of line, after cycle 9.\nn := 3;\n";
  EXPECT_THAT(line.restore(old + "v := [1, 2];"), ElementsAre(HasSubstr("add --by-position")));
  EXPECT_EQ(line.get("v") + line.get("n"), "[0, 0]3");
  EXPECT_THAT(line.restore(old + "v[1..1] := [1];"), IsEmpty());
  EXPECT_EQ(line.get("v"), "[0, 1]");
  EXPECT_THAT(line.restore(by_position(old + "v := [1, 2];")), IsEmpty());
  EXPECT_EQ(line.get("v"), "[1, 2]");
}

TEST_F(Restore, TakesAnIndexThatNoLegendExplainsOnlyIfToldTo) {
  const std::string source =
      "TYPE E : (A, B); END_TYPE PROGRAM P VAR RETAIN v : ARRAY[E#A..E#B] OF INT; END_VAR "
      "END_PROGRAM";
  Running old = start(source);
  old.set("v", "[1, 2]");
  const std::string saved = without_legend(old.back_up());
  Running line = start(source);
  EXPECT_THAT(line.restore(saved), ElementsAre(HasSubstr("the values of E that choose")));
  EXPECT_EQ(line.get("v"), "[0, 0]");
  EXPECT_THAT(line.restore(by_position(saved)), IsEmpty());
  EXPECT_EQ(line.get("v"), "[1, 2]");
}

TEST_F(Restore, TellsRenamedEnumerationsApartOnlyWhereTheirNumbersDiffer) {
  const auto lanes = [&](const char* name, const char* second) {
    return start(fmt::format(
        "TYPE {0}In : (North, South); {0}Out : ({1}); END_TYPE PROGRAM P VAR RETAIN "
        "v : ARRAY[{0}In#North..{0}In#South] OF INT; w : ARRAY[0..1] OF INT; e : {0}Out; END_VAR "
        "w[e] := 1; END_PROGRAM",
        name, second));
  };
  Running alike = lanes("Lane", "North, South");
  alike.set("v", "[1, 2]");
  Running line = lanes("Way", "North, South");
  EXPECT_THAT(line.restore(alike.back_up()), IsEmpty());
  EXPECT_EQ(line.get("v"), "[1, 2]");
  EXPECT_THAT(line.restore(lanes("Lane", "South, North").back_up()),
              testing::Contains(HasSubstr("several of the backup's")));
}

using Tags = Restore;

TEST_F(Tags, TakeNoTextThatANulWouldCut) {
  Running line = start("PROGRAM P VAR s : STRING; w : ARRAY[1..2] OF WSTRING; END_VAR END_PROGRAM");
  const auto is_cut = plant::refuses("ends at a NUL");
  EXPECT_THAT([&] { line.set("s", std::string_view("a\0b", 3)); }, is_cut);
  EXPECT_THAT([&] { line.set("s", "'a$00b'"); }, is_cut);
  EXPECT_THAT([&] { line.set("w", R"(["", "a$0000b"])"); }, is_cut);
  line.set("s", std::string_view("ab\0\0", 4));
  EXPECT_EQ(line.get("s"), "'ab'");
}

TEST_F(Tags, OnlyOneWithNoWireIsHeldWhileInputsAreMissing) {
  st::Dialect dialect;
  dialect.wired_tags = {{"level", "%IW0"}, {"speed", "%QW0"}};
  const Running line = start(
      st::l5x::Project{st::l5x::tags("level,speed,recipe:INT"), st::l5x::ladder({"NOP()"})}.text(),
      dialect);
  const std::vector<std::string> names{"level", "speed", "recipe"};
  stream::Share share(stream::Share::room_for(0));
  stream::Selection selection({line.program, std::make_shared<Bytes>(line.image)}, IoMap(), names,
                              share);
  selection.look_up(Instant::max());
  host::Call request;
  selection.prepare(request);
  request.scan.epoch = wire::Epoch{1};
  request.sampling.value().waits = request.sampling.value().halted = true;
  std::vector<stream::Quality> qualities;
  for (const auto& each : selection.compare(request).entries) qualities.push_back(each.quality);
  using enum stream::Quality;
  EXPECT_THAT(qualities, ElementsAre(stopped, stopped, held));
}

TEST_F(Tags, AWriteOfAStructureLeavesVariablesInItsGapsAlone) {
  Running line = start(
      "TYPE S : STRUCT a, b : BIT; n : DINT; END_STRUCT END_TYPE PROGRAM P VAR s AT %QB0 : S; "
      "brake AT %QX0.5 : BOOL := TRUE; gear AT %QB1 : BYTE := 9; END_VAR END_PROGRAM");
  line.set("s", "(a := TRUE, b := TRUE, n := 2)");
  EXPECT_EQ(line.get("brake") + line.get("gear") + line.get("s"),
            "TRUE9(a := TRUE, b := TRUE, n := 2)");
}

TEST_F(Tags, AWordWhoseBitsAreWiredIsForcedByThose) {
  st::Dialect dialect;
  dialect.wired_tags = {{"Out.5", "%QX0.0"}};
  const Running line = start(
      st::l5x::Project{st::l5x::tags("Out:DINT"), st::l5x::ladder({"OTE(Out.5)"})}.text(), dialect);
  EXPECT_THAT([&] { force_on(line.program->find_tag("Out")); }, plant::refuses("Force each bit"));
  EXPECT_EQ(force_on(line.program->find_tag("Out.5")).offset, line.program->outputs().offset);
}

TEST_F(Tags, AForceThroughAnAliasThatGetsAnotherTargetIsAnObjection) {
  const auto with = [&](const std::string& aliases) {
    return start(st::l5x::Project{st::l5x::tags(aliases + " A,B:BOOL W:DINT T1,T2:TIMER Far=Go"),
                                  st::l5x::ladder({"XIC(A)OTE(B)"})}
                     .text());
  };
  const Running one = with("Go=A Bit=W.1 T=T1");
  const Running same = with("New:DINT Go=A Bit=W.1 T=T1");
  const Running two = with("Go=B Bit=W.2 T=T2");
  for (const char* name : {"Go", "Far", "Bit", "T.PRE"}) {
    EXPECT_EQ(deploy::objection_to_force({*one.program, *same.program, IoMap(), {}}, name, "1"),
              std::nullopt);
    EXPECT_THAT(deploy::objection_to_force({*one.program, *two.program, IoMap(), {}}, name, "1"),
                testing::Optional(HasSubstr("names another variable")))
        << name;
  }
}

TEST_F(Tags, AForceOfAnyKindOutlivesAnUnrelatedEdit) {
  const auto with = [&](const std::string& more) {
    return start(
        "TYPE Mode : (Idle, Run := 7); END_TYPE VAR_GLOBAL G : INT; END_VAR PROGRAM Main VAR " +
        more +
        "B : BOOL; W : WORD; R : REAL; E : Mode; T : TON; M AT %MX3.2 : BOOL; N AT %MW8 : INT; "
        "S : INT(1..9); A : ARRAY[1..3] OF Mode; Up : R_TRIG; END_VAR VAR RETAIN K : DINT; END_VAR "
        "T(IN := B); Up(CLK := B); END_PROGRAM");
  };
  const Running one = with("");
  const Running two = with("New : ARRAY[1..99] OF INT; ");
  const std::map<std::string, std::string> forces{
      {"G", "-1"},      {"B", "TRUE"},    {"W.9", "FALSE"}, {"R", "nan"}, {"E", "Run"},
      {"T.PT", "T#1s"}, {"T.Q", "TRUE"},  {"M", "TRUE"},    {"N", "5"},   {"S", "4"},
      {"A[2]", "Idle"}, {"Up.Q", "TRUE"}, {"K", "0"}};
  for (const auto& [name, value] : forces)
    EXPECT_EQ(deploy::objection_to_force({*one.program, *two.program, IoMap(), {}}, name, value),
              std::nullopt);
}

TEST_F(Tags, AForceWhoseNameWouldOutgrowItIsAnObjection) {
  const std::string name(48, 'x');
  const std::string main = "PROGRAM Main VAR " + name + " : BOOL; END_VAR ";
  const Running one = start(main + "END_PROGRAM");
  const Running two = start(main + "Log(); END_PROGRAM PROGRAM Log END_PROGRAM");
  EXPECT_THAT(deploy::objection_to_force({*one.program, *two.program, IoMap(), {}}, name, "TRUE"),
              testing::Optional(HasSubstr("too long")));
}

}  // namespace
}  // namespace vplc::api
