#include "base/error.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kDeclarations = R"(
  TYPE
    Mode : (Idle, Fill := 5, Drain) := Fill;
    Other : BYTE (Idle := 1, Busy := 2);
    Percent : SINT(1..100);
    Recipe : STRUCT on : BOOL; volume : REAL := 0.5; steps : ARRAY[1..3] OF INT := [1, 2(7)]; name : STRING[4]; END_STRUCT;
  END_TYPE
  VAR_GLOBAL CONSTANT Count : INT := Half * 2; Half : INT := 2; END_VAR
  VAR_GLOBAL RETAIN Recipes : ARRAY[1..Count] OF Recipe := [(name := 'cola'), 2((volume := 2.0))]; END_VAR
  PROGRAM Main
    VAR m : Mode; o : Other := Idle; p : Percent; grid : ARRAY[0..1, 0..2] OF INT := [1, 2(), 2(4)]; flags : WORD; END_VAR
    VAR in AT %IX1.2 : BOOL; lamp AT %QX0.7 : BOOL := TRUE; block AT %QB4 : Recipe; word0 AT %QW0 : WORD; END_VAR
    IF m = Fill THEN m := Mode#Drain; o := Other.Busy; END_IF;
    %QX1.0 := %IX1.2; block := Recipes[1];
  END_PROGRAM)";

TEST(Image, InitialValuesNestAndRepeat) {
  Machine machine(kDeclarations);
  EXPECT_EQ(machine.get_all("m o p grid"), "Fill Idle 1 [[1, 0, 0], [4, 4, 0]]");
  EXPECT_EQ(machine.get("recipes[1]"),
            "(on := FALSE, volume := 0.5, steps := [1, 7, 7], name := 'cola')");
  EXPECT_EQ(machine.get_all("Recipes[3].volume Recipes[4].volume"), "2.0 0.5");
  machine.scan();
  EXPECT_EQ(machine.get_all("m o"), "Drain Busy");
}

TEST(Image, ConstantTablesServeAsInitialValues) {
  Machine machine(
      program_of("copy : ARRAY[1..2] OF INT := Sizes; n : DINT := Sizes[2]; END_VAR VAR CONSTANT "
                 "Sizes : ARRAY[1..2] OF INT := 3, 4;",
                 ""));
  EXPECT_EQ(machine.get_all("copy n"), "[3, 4] 4");
}

TEST(Image, AStructureMayHaveVeryManyMembers) {
  std::string members;
  for (int at = 0; at < 600; ++at) members += "m" + std::to_string(at) + " : INT := 7; ";
  Machine machine(program_of(members + "s : STRUCT " + members + "END_STRUCT;",
                             "m599 := s.m1 + 1; s.m599 := m599 + m0;"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("m598 m599 s.m599"), "7 8 15");
}

TEST(Image, LocatedVariablesLieAtTheirByteOffsets) {
  Machine machine(kDeclarations);
  const Region inputs = machine.program().inputs();
  const Region outputs = machine.program().outputs();
  EXPECT_EQ(inputs.size, 2);
  machine.image()[inputs.offset + 1] = 4;
  machine.scan();
  EXPECT_EQ(machine.get_all("in word0 %QX1.0"), "TRUE 384 TRUE");
  EXPECT_THAT(
      Bytes(machine.image().begin() + outputs.offset, machine.image().begin() + outputs.end()),
      ElementsAre(128, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 63, 1, 0, 7, 0, 7, 0, 'c', 'o', 'l', 'a', 0,
                  0));
}

TEST(Tags, AreFoundInAnyCaseAndKnowWhatTheyAre) {
  const auto program = compile_text(kDeclarations);
  const Tag step = program->find_tag("RECIPES[2].Steps[3]");
  EXPECT_EQ(step.name, "Recipes[2].steps[3]");
  EXPECT_EQ(step.type_name, "INT");
  EXPECT_TRUE(step.retained && step.writable);
  EXPECT_FALSE(program->find_tag("Count").writable);
  EXPECT_FALSE(program->find_tag("in").writable);
  EXPECT_EQ(program->find_tag("flags.9").bit, 1);
  EXPECT_EQ(program->find_tag("flags.9").region.offset,
            program->find_tag("flags").region.offset + 1);
  for (const auto& [path, cause] :
       std::map<std::string, std::string>{{"Recipe", "did you mean 'Recipes'"},
                                          {"Recipes[5]", "outside 1..4"},
                                          {"Recipes[1].volme", "did you mean 'volume'"},
                                          {"m[1]", "not an array"},
                                          {"", "expected a value"},
                                          {"1 + 1", "not the name"}}) {
    EXPECT_THAT(([&, name = path] { (void)program->find_tag(name); }),
                ThrowsMessage<InputError>(HasSubstr(cause)));
  }
}

TEST(Tags, ParseIsTheInverseOfFormatAndRefusesWhatDoesNotFit) {
  Machine machine(kDeclarations);
  machine.scan();
  for (const Tag& tag : machine.program().tags()) {
    const Bytes before = machine.image();
    machine.set(tag.name, machine.get(tag.name));
    EXPECT_EQ(machine.image(), before) << tag.name;
  }
  for (const auto& entry : std::multimap<std::string, std::string>{{"p", "101"},
                                                                   {"flags", "65536"},
                                                                   {"flags", "1.5"},
                                                                   {"m", "Busy"},
                                                                   {"m", "3"},
                                                                   {"lamp", "2"},
                                                                   {"block.name", "lemon"},
                                                                   {"block.volume", "1e39"},
                                                                   {"block.steps", "[4(0)]"},
                                                                   {"flags", "1; 2"},
                                                                   {"flags", "TIME()"}}) {
    EXPECT_THROW(machine.set(entry.first, entry.second), InputError) << entry.second;
  }
}

TEST(Marks, AWriteToALargeTableMarksOnlyItsLine) {
  Machine machine(
      program_of("i : DINT; table : ARRAY[0..16383] OF DINT;", "i := i + 1000; table[i] := i;"));
  EXPECT_EQ(machine.scan(5), "");
  EXPECT_EQ(machine.marked_lines(), 2);
}

TEST(Marks, ALoopThatSweepsATableMarksItOnlyWhenItRuns) {
  Machine machine(program_of("go : BOOL; i, j : INT; table : ARRAY[0..9, 0..99] OF DINT;",
                             "IF go THEN FOR i := 0 TO 9 DO FOR j := 0 TO 99 DO table[i, j] := i + "
                             "j; END_FOR; END_FOR; END_IF;"));
  machine.scan();
  EXPECT_EQ(machine.marked_lines(), 1);
  EXPECT_EQ(machine.trace("go", "1", "table[9,99]"), "108");
}

TEST(Marks, CoverWritesThatStraddleLines) {
  Machine machine(
      R"(
    FUNCTION Set : BOOL VAR_IN_OUT small : LINT; large : ARRAY[0..99] OF LINT; END_VAR small := small - 1; large[7] := small; END_FUNCTION)" +
      program_of("odd AT %QB61 : ARRAY[0..99] OF LINT; one AT %MB63 : DINT; i : INT; text : "
                 "STRING[300]; copy : ARRAY[0..99] OF LINT;",
                 "i := i + 1; odd[8 * i] := -1; one := -i; Set(odd[16 + 8 * i], odd); copy := odd; "
                 "text := CONCAT(text, 'thirty letters, more or less..');"));
  EXPECT_EQ(machine.scan(10), "");
  EXPECT_EQ(machine.get_all("copy[96] one"), "-1 -10");
}

class CarryOver : public testing::Test {
 protected:
  std::vector<std::string> carry(Carry what) {
    return carry_over(old_.program().layout(), old_.image(), new_.program().layout(), new_.image(),
                      what);
  }

  Machine old_{R"(
    TYPE Mode : (Idle, Run, Clean); Item : STRUCT a, b : INT; END_STRUCT END_TYPE
    FUNCTION_BLOCK Meter VAR RETAIN total : DINT := 8; END_VAR VAR last : INT := 9; END_VAR END_FUNCTION_BLOCK
    PROGRAM Main
      VAR RETAIN count : INT := 5; big : DINT := 70000; gone : INT; kind : REAL := 1.0; m : Mode := Clean;
        items : ARRAY[1..3] OF Item := [3((a := 1, b := 2))]; label : STRING := 'abcdef'; lamp AT %QX0.1 : BOOL := TRUE; END_VAR
      VAR plain : INT := 3; meter : Meter; END_VAR
      VAR CONSTANT Limit : INT := 1; END_VAR
    END_PROGRAM)"};
  Machine new_{R"(
    TYPE Mode : (Clean, Idle, Run) := Idle; Item : STRUCT c : INT := 7; b, a : INT; END_STRUCT END_TYPE
    FUNCTION_BLOCK Meter VAR last : INT; END_VAR VAR RETAIN total : DINT; END_VAR END_FUNCTION_BLOCK
    PROGRAM Renamed
      VAR meter : Meter; plain : INT; END_VAR
      VAR RETAIN m : Mode; COUNT : DINT; big : INT; kind : TIME; items : ARRAY[2..4] OF Item; label : STRING[3]; lamp AT %QX2.5 : BOOL; END_VAR
      VAR CONSTANT Limit : INT := 2; END_VAR
    END_PROGRAM)"};
};

TEST_F(CarryOver, CopiesRetainedValuesByNameAndSaysWhatWasLost) {
  EXPECT_THAT(
      carry(Carry::retained_only),
      ElementsAre("big was narrowed to fit INT", "gone was dropped: it is no longer a variable",
                  "kind was dropped: its type changed from REAL to TIME",
                  "items was narrowed: its elements outside 2..4 were dropped",
                  "label was narrowed to fit STRING[3]"));
  EXPECT_EQ(new_.get_all("count big m label lamp plain meter"),
            "5 32767 Clean 'abc' TRUE 0 (last := 0, total := 8)");
  EXPECT_EQ(new_.get_all("items[3] items[4]"), "(c := 7, b := 2, a := 1) (c := 7, b := 0, a := 0)");
}

TEST_F(CarryOver, CanCopyEverythingButConstants) {
  carry(Carry::everything);
  EXPECT_EQ(new_.get_all("plain meter.last Limit"), "3 9 2");
}

TEST_F(CarryOver, ReferencesFollowTheirVariables) {
  const std::string both =
      "table : ARRAY[1..3] OF INT; p : REF_TO INT := REF(table[2]); q : REF_TO INT;";
  old_ = Machine(program_of("gone : INT; " + both, "p^ := 5; q := REF(gone);"));
  new_ = Machine(program_of("added : ARRAY[1..9] OF DINT; " + both, "p^ := p^ + 1;"));
  old_.scan();
  EXPECT_THAT(carry(Carry::everything),
              ElementsAre("q is now NULL: what it pointed to could not be followed"));
  EXPECT_EQ(new_.scan(), "");
  EXPECT_EQ(new_.get_all("table q"), "[0, 6, 0] 0");
}

TEST_F(CarryOver, RefusesADamagedLayoutOrImage) {
  const std::string& layout = old_.program().layout();
  EXPECT_THROW(
      carry_over(layout.substr(0, 50), old_.image(), layout, old_.image(), Carry::everything),
      InputError);
  EXPECT_THROW(carry_over(layout, Bytes(64), layout, old_.image(), Carry::everything), InputError);
}

}  // namespace
}  // namespace vplc::st
