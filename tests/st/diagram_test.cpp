// Ladder and FBD in PLCopen XML.
#include "st/drawings.hpp"
#include "st/links.hpp"
#include "st/machine.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using Wires = Drawing::Wires;

constexpr const char* kNegated = "negated='true'";
constexpr const char* kRising = "edge='rising'";
constexpr const char* kUp = "instanceName='up'";

TEST(Ladder, SealsIn) {
  Drawing d;
  const Wires rail = d.rail();
  d.coil(d.contact(d.contact(rail, "a") + d.contact(rail, "q"), "b", kNegated), "q");
  for (const std::string& text : {d.project(), d.exported()}) {
    Machine machine(text);
    EXPECT_EQ(machine.trace("a", "0 1 0", "q"), "0 1 1");
    EXPECT_EQ(machine.trace("b", "1 0", "q"), "0 0");
  }
}

TEST(Ladder, HasEveryKindOfContactAndCoil) {
  const std::vector<std::array<const char*, 3>> cases{
      {kRising, "", "0 1 0 0 0"},  {"edge='falling'", "", "0 0 0 1 0"},
      {"", kRising, "0 1 0 0 0"},  {"", "edge='falling'", "0 0 0 1 0"},
      {"", kNegated, "1 0 0 1 1"}, {"", "storage='set'", "0 1 1 1 1"}};
  for (const auto& [contact, coil, expected] : cases) {
    Drawing d;
    d.coil(d.contact(d.rail(), "a", contact), "q", coil);
    d.coil(d.contact(d.rail(), "b"), "q", "storage='reset'");
    Machine machine(d.project());
    EXPECT_EQ(machine.trace("a", "0 1 1 0 0", "q"), expected) << contact << coil;
    EXPECT_EQ(machine.trace("b", "1", "q"), "0");
  }
}

TEST(Ladder, InCodesysNothingFallsInTheFirstScanAndNoCoilHasAnEdge) {
  Drawing d;
  d.coil(d.contact(d.rail(), "a", "edge='falling'"), "q");
  EXPECT_EQ(Machine(d.exported()).trace("a", "0 0 1 0 0", "q"), "0 0 0 1 0");
  d.coil(d.contact(d.rail(), "a"), "p", kRising);
  EXPECT_THAT(errors_of(d.exported()), HasSubstr("coil p: an edge on a coil"));
}

TEST(Ladder, BeremizReadsASharedContactForEachCoilAndCodesysOnce) {
  Drawing d;
  const Wires shared = d.contact(d.rail(), "a");
  d.coil(shared, "a", "storage='reset'");
  d.coil(shared, "q");
  EXPECT_EQ(Machine(d.project()).trace("a", "1", "q"), "0");
  EXPECT_EQ(Machine(d.exported()).trace("a", "1", "q"), "1");
}

TEST(Ladder, BeremizTakesHeightsUnderTenApartAsOneRow) {
  for (const int lower : {9, 10}) {
    Drawing d;
    const Wires one = d.read("1");
    const Wires two = d.read("2");
    d.x = 100;
    d.write(one, "n");
    d.x = 0;
    d.y += lower - 20;
    d.write(two, "n");
    EXPECT_EQ(Machine(d.project()).trace("a", "0", "n"), lower == 9 ? "1" : "2");
  }
}

TEST(Ladder, ABlockThatIsNotEnabledLeavesItsVariableButNotItsCoil) {
  Drawing d;
  const Wires enable = d.contact(d.rail(), "a");
  const auto sum =
      d.block("ADD", {{"EN", enable}, {"IN1", d.read("n")}, {"IN2", d.read("2")}}, "ENO OUT");
  d.write(sum[1], "n");
  d.coil(d.block("GT", {{"EN", sum[0]}, {"IN1", d.read("n")}, {"IN2", d.read("2")}}, "ENO OUT")[1],
         "q");
  for (const std::string& text : {d.project(), d.exported()}) {
    Machine machine(text);
    EXPECT_EQ(machine.trace("a", "1 1 0", "q"), "0 1 0");
    EXPECT_EQ(machine.get("n"), "4");
  }
}

TEST(Ladder, CodesysBypassesABlockBesideAContactThatConducts) {
  for (const std::string mode : {"sce", "seq"}) {
    Drawing d;
    const Wires start = d.contact(d.rail(), "b", kNegated);
    const Wires block = d.block("Tally", {{"IN", start}}, "Q", kUp)[0];
    const Wires contact = d.contact(start, "a");
    d.add("vendorElement", "",
          fmt::format(
              "<addData><data><ParallelBranch mode='{}'><BranchInput>{}</BranchInput><BranchTrees>"
              "<Tree>{}</Tree><Tree>{}</Tree></BranchTrees></ParallelBranch></data></addData>",
              mode, Drawing::point(start), Drawing::point(block), Drawing::point(contact)));
    d.coil(block + contact, "q");
    Machine machine(d.exported());
    EXPECT_EQ(machine.trace("a", "0 1 1", "q"), "1 1 1");
    EXPECT_EQ(machine.get("up.calls"), mode == "sce" ? "1" : "3");
  }
}

TEST(Ladder, AnExportRepeatsTheNegationOfALoneContact) {
  Drawing d;
  d.block("EXECUTE", {{"EN", d.contact(d.rail(), "a", kNegated), kNegated}}, "ENO", "",
          "<addData><data><STCode>n := n + 1;</STCode></data></addData>");
  EXPECT_EQ(Machine(d.exported()).trace("a", "0 1 0", "n"), "1 1 2");
}

TEST(Ladder, AnExportMayNameAWireAfterItsCoil) {
  Drawing d;
  d.block("Tally", {{"IN", d.read("a")}}, "Q calls", kUp);
  d.coil("<connection refLocalId='2' formalParameter='p'/>", "p");
  EXPECT_EQ(Machine(d.exported()).trace("a", "1 0", "p"), "1 0");
}

TEST(Ladder, AnOutputMayStillShowItsQuestionMarks) {
  Drawing d;
  d.add("block", "typeName='Tally' instanceName='up'",
        "<outputVariables><variable formalParameter='Q'><connectionPointOut><expression>???"
        "</expression></connectionPointOut></variable></outputVariables>");
  EXPECT_EQ(Machine(d.exported()).trace("a", "0 0", "up.calls"), "1 2");
}

void count_up(Drawing& d, std::string_view name) {
  d.write(d.block("ADD", {{"IN1", d.read(name)}, {"IN2", d.read("1")}})[0], name);
}

TEST(Ladder, JumpsAndReturnsOnceTheRungIsDone) {
  Drawing d;
  const Wires taken = d.contact(d.rail(), "a");
  d.add("jump", "label='Over'", Drawing::point(taken));
  d.coil(taken, "p");
  count_up(d, "n");
  d.add("label", "label='over'");
  d.add("return", "", Drawing::point(d.contact(d.rail(), "b")));
  count_up(d, "m");
  for (const std::string& text : {d.project(), d.exported()}) {
    Machine machine(text);
    EXPECT_EQ(machine.trace("a", "0 1 1", "n"), "1 1 1");
    EXPECT_EQ(machine.get("p"), "TRUE");
    EXPECT_EQ(machine.trace("b", "1 0", "m"), "3 4");
  }
}

TEST(Ladder, AJumpBackwardsLoopsWithinTheBudget) {
  Drawing d;
  count_up(d, "m");
  d.add("label", "label='Again'");
  count_up(d, "n");
  d.add("jump", "label='Again'", Drawing::point(d.read("n MOD 3 > 0 OR a")));
  Machine machine(d.exported());
  machine.scan(2);
  EXPECT_EQ(machine.get_all("m n"), "2 6");
  machine.set("a", "1");
  EXPECT_THAT(machine.scan(), HasSubstr("steps"));
}

TEST(Fbd, AWireFromABlockThatHasNotRunGivesItsLastResult) {
  Drawing looped;
  looped.write(
      looped.block("ADD", {{"IN1", "<connection refLocalId='2'/>"}, {"IN2", looped.read("5")}})[0],
      "n");
  EXPECT_EQ(Machine(looped.project()).trace("a", "0 0", "n"), "5 10");
  Drawing d;
  const Wires later = d.block("MOVE", {{"IN", d.read("m")}}, "OUT", "executionOrderId='2'")[0];
  d.write(d.block("MOVE", {{"IN", later}}, "OUT", "executionOrderId='0'")[0], "n");
  std::string text = d.project();
  EXPECT_EQ(Machine(text).trace("m", "1 2 3", "n"), "0 1 2");
  text.insert(text.find("<types>"), "<contentHeader modificationDateTime='2025-01-01T00:00:00'/>");
  EXPECT_EQ(Machine(text).trace("m", "1 2 3", "n"), "1 2 3");
}

TEST(Fbd, AnIntWrapsBetweenBlocksOnlyInBeremiz) {
  Drawing d;
  const Wires product = d.block("MUL", {{"In1", d.read("m")}, {"In2", d.read("100")}})[0];
  d.write(d.block("DIV", {{"In1", product}, {"In2", d.read("50")}})[0], "n");
  EXPECT_EQ(Machine(d.project()).trace("m", "700", "n"), "89");
  EXPECT_EQ(Machine(d.exported()).trace("m", "700", "n"), "1400");
}

TEST(Fbd, LiteralsTakeTheTypeAtTheFarEndOfAConnector) {
  Drawing d;
  d.write(d.add("continuation", "name='Speed'"), "n");
  const Wires inverse = d.block("NOT", {{"IN", d.read("a")}})[0];
  d.add("connector", "name='speed'",
        Drawing::point(
            d.block("SEL", {{"G", inverse}, {"IN0", d.read("-3")}, {"IN1", d.read("4")}})[0]));
  EXPECT_EQ(Machine(d.project()).trace("a", "1 0", "n"), "-3 4");
}

TEST(Ladder, BranchesThatMeetAtAConnectorAreNamedSinceBeremizCanDropTheirBrackets) {
  Drawing d;
  const Wires rail = d.rail();
  d.add("connector", "name='any'", Drawing::point(d.contact(rail, "a") + d.contact(rail, "b")));
  d.coil(d.add("continuation", "name='any'"), "q");
  EXPECT_THAT(Machine(d.project()).unconfirmed(), testing::HasSubstr("their brackets"));
}

TEST(Fbd, BeremizConvertsTimesInSeconds) {
  Drawing d;
  d.write(d.block("TIME_TO_INT", {{"IN", d.read("INT_TO_TIME(m) + T#1999ms")}})[0], "n");
  d.write(d.read("REAL_TO_TIME(1.5) = T#1500ms AND TIME_TO_REAL(T#250ms) = 0.25"), "q");
  Machine machine(d.project());
  EXPECT_EQ(machine.trace("m", "3", "n"), "4");
  EXPECT_EQ(machine.get("q"), "TRUE");
  EXPECT_EQ(Machine(d.exported()).trace("m", "3", "n"), "2002");
}

TEST(Ladder, ALongOneIsDividedAndKeepsItsWires) {
  Drawing d;
  const Wires first = d.block("ADD", {{"IN1", d.read("n")}, {"IN2", d.read("7")}})[0];
  d.write(first, "m");
  for (int rung = 0; rung < 300; ++rung) count_up(d, "n");
  d.write(d.block("ADD", {{"IN1", first}, {"IN2", d.read("m")}})[0], "m");
  EXPECT_EQ(Machine(d.project()).trace("a", "0 0", "m"), "14 614");
}

TEST(Ladder, AnInsertedRungLeavesTheEdgesOfTheOthers) {
  const auto with_coils = [](const std::vector<std::string>& coils) {
    Drawing d;
    for (const std::string& coil : coils) d.coil(d.contact(d.rail(), "a", kRising), coil);
    return Machine(d.project());
  };
  Machine before = with_coils({"q"});
  Machine after = with_coils({"p", "q"});
  EXPECT_EQ(before.trace("a", "1 1", "q"), "1 0");
  carry_over(before.program().layout(), before.image(), after.program().layout(), after.image(),
             Carry::everything);
  after.scan();
  EXPECT_EQ(after.get_all("p q"), "TRUE FALSE");
}

TEST(Ladder, AnyByteButZeroThatReachesAContactIsTrue) {
  Drawing d;
  d.coil(d.contact(d.rail(), "a", kNegated), "q");
  std::string text = d.project();
  EXPECT_EQ(link_end_of(compile_text(text)->find_tag("a")).mask, 1);
  text.insert(text.find("name='a'"), "address='%IB0' ");
  Machine machine(text);
  machine.image()[machine.program().inputs().offset] = 2;
  machine.scan();
  EXPECT_EQ(machine.get("q"), "FALSE");
  Machine before(program_of("a : BOOL; p : POINTER TO BYTE;", "p := ADR(a); p^ := 2;"));
  Machine after(d.project());
  before.scan();
  carry_over(before.program().layout(), before.image(), after.program().layout(), after.image(),
             Carry::everything);
  after.scan();
  EXPECT_EQ(after.get_all("a q"), "TRUE FALSE");
}

TEST(Ladder, OpenPlcsBitsAndWordsMayNotShareAByte) {
  Drawing d;
  d.coil(d.rail(), "q");
  d.write(d.read("55"), "n");
  std::string text = d.project();
  text.insert(text.find("name='q'"), "address='%QX0.2' ");
  text.insert(text.find("name='n'"), "address='%QW0' ");
  EXPECT_THAT(errors_of(text), HasSubstr("--addresses openplc"));
  Machine machine(text, {.dialect = {Addresses::openplc}});
  machine.scan();
  const std::uint32_t outputs = machine.program().outputs().offset;
  EXPECT_EQ(machine.image()[outputs], 4);
  EXPECT_EQ(machine.image()[outputs + 512], 55);
}

TEST(Ladder, ErrorsWarningsAndFaultsNameTheRungAndTheElement) {
  Drawing d;
  d.coil(d.contact(d.rail(), "a"), "q");
  d.write(d.block("DIV", {{"IN1", d.read("m")}, {"IN2", d.read("n")}})[0], "m");
  d.coil("", "p");
  Machine machine(d.exported());
  EXPECT_EQ(machine.scan(), "7:2: Main, rung 2, block DIV: division by zero");
  EXPECT_THAT(machine.program().warnings(),
              ElementsAre(HasSubstr("Main, rung 3, coil p: nothing is connected")));
  d.coil(d.contact(d.rail(), "Gone"), "q");
  EXPECT_THAT(errors_of(d.project()), HasSubstr("error: Main, rung 4, contact Gone: unknown name"));
}

TEST(Ladder, BrokenWiringIsRefused) {
  const std::vector<std::pair<std::function<void(Drawing&)>, std::string>> cases{
      {[](Drawing& d) { d.coil("<connection refLocalId='9'/>", "q"); },
       "coil q: a wire to this comes from nothing"},
      {[](Drawing& d) { d.coil(d.contact("", "a"), "q"); },
       "contact a: nothing is connected to its left"},
      {[](Drawing& d) {
         d.coil(d.contact(d.contact("<connection refLocalId='2'/>", "a"), "b"), "q");
       },
       "loop"},
      {[](Drawing& d) { d.coil(d.contact("<connection refLocalId='2'/>", "a"), "q"); }, "loop"},
      {[](Drawing& d) { d.coil(d.add("continuation", "name='X'"), "q"); }, "no connector 'X'"},
      {[](Drawing& d) { d.write(d.read("(*" + std::string(9 << 20, 'x') + "*) 1"), "n"); },
       "limit of 8388608"},
      {[](Drawing& d) { d.add("jump", "label='X'"); }, "no label 'X'"},
      {[](Drawing& d) { d.rail(), d.elements += d.elements; }, "two elements have the localId 1"},
      {[](Drawing& d) {
         Wires power = d.rail();
         for (int count = 0; count < 20'000; ++count) power = d.contact(power, "a");
         d.coil(power, "q");
       },
       "limit of 500"}};
  for (const auto& [draw, message] : cases) {
    Drawing d;
    draw(d);
    EXPECT_THAT(errors_of(d.project()), HasSubstr(message));
    EXPECT_THAT(errors_of(d.exported()), HasSubstr(message));
  }
}

TEST(Ladder, AWireFromNothingIsHarmlessOnlyAtAnInputThatIsGoneToo) {
  const auto with_loose = [](const std::string& input) {
    Drawing d;
    d.block("Tally", {{input, "<connection refLocalId='9'/>"}}, "Q", kUp);
    return d;
  };
  EXPECT_EQ(Machine(with_loose("Gone").project()).trace("a", "0 0", "up.calls"), "1 2");
  for (const std::string& text :
       {with_loose("in").project(), with_loose("EN").project(), with_loose("Gone").exported()})
    EXPECT_THAT(errors_of(text), HasSubstr("comes from nothing"));
}

TEST(Ladder, BranchesInSeriesDoNotMultiply) {
  Drawing d;
  Wires power = d.rail();
  for (int stage = 0; stage < 100; ++stage) power = d.contact(power, "a") + d.contact(power, "b");
  d.coil(power, "q");
  EXPECT_EQ(Machine(d.project()).trace("b", "1 0", "q"), "1 0");
}

TEST(Ladder, OneRunCountsAllThatIsNotSupported) {
  Drawing d;
  for (int count = 0; count < 3; ++count) d.add("actionBlock", "");
  for (int count = 0; count < 2; ++count)
    d.write(d.block("VendorScale", {{"X", d.read("m")}})[0], "n");
  EXPECT_THAT(
      errors_of(d.project()),
      AllOf(HasSubstr("(actionBlock) is not supported"), HasSubstr("(the first of 3 places)"),
            HasSubstr("Main, rung 1, block VendorScale: VendorScale (the first of 2 places)")));
}

TEST(Ladder, WhatIsNeededToDrawItIsKept) {
  Drawing d;
  d.coil(d.contact(d.rail(), "a", kNegated), "q");
  const diagram::Diagram kept = translate({{"plc.xml", d.project()}}, {}).diagrams.at(0);
  EXPECT_EQ(kept.name, "Main");
  EXPECT_TRUE(kept.elements.at(1).modifier.negated);
  EXPECT_EQ(kept.elements.at(2).corner.y, 60);
  EXPECT_EQ(kept.elements.at(2).inputs.at(0).wires.at(0).element, 1U);
}

}  // namespace
}  // namespace vplc::st
