// Sequential function charts as editors save them. A scan is 10 ms.
#include <fmt/format.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;

std::string tag(std::string_view name, std::string_view attributes, std::string_view content = "") {
  return fmt::format("<{0} {1}>{2}</{0}>", name, attributes, content);
}

std::string from(int source) {
  return tag("connectionPointIn", "", tag("connection", fmt::format("refLocalId='{}'", source)));
}

std::string element(std::string_view kind, int id, std::string_view content,
                    std::string_view attributes = "") {
  return tag(kind, fmt::format("localId='{}' {}", id, attributes), content);
}

std::string body(std::string_view text, std::string_view holder = "body") {
  return tag(holder, "", tag("ST", "", text));
}

std::string transition(int id, int source, std::string_view condition) {
  return element("transition", id, from(source) + tag("condition", "", condition));
}

/// As CODESYS exports it.
std::string written(int id, int source, std::string_view text) {
  return element("inVariable", id + 100, tag("expression", "", text)) +
         transition(id, source, from(id + 100));
}

std::string addition(std::string_view name, std::string_view content) {
  return tag("addData", "", tag("data", "", tag(name, "", content)));
}

std::string property(std::string_view guid, std::string_view value) {
  return tag("attribute", fmt::format("guid='{}'", guid), value);
}

std::string project(std::string_view version, std::string_view content) {
  std::string variables;
  for (const auto& [name, type] : {std::pair{"go", "BOOL"}, {"q", "BOOL"}, {"n", "DINT"}})
    variables += tag("variable", fmt::format("name='{}'", name), tag("type", "", tag(type, "")));
  const std::string pou =
      tag("interface", "", tag("localVars", "", variables)) + std::string(content);
  return tag("project", fmt::format("xmlns='tc6_{}'", version),
             tag("types", "", tag("pou", "name='Main' pouType='program'", pou)));
}

std::string chart(const std::string& rest) {
  return tag("body", "",
             tag("SFC", "", element("step", 1, "", "name='A' initialStep='true'") + rest));
}

std::string step_b(const std::string& more = "") {
  return element("step", 3, from(2) + more, "name='B'");
}

std::string step(int id, std::string_view name, std::string_view before = "") {
  return element("step", id, before, fmt::format("name='{}'", name));
}

std::string macro(int id, const std::string& before, std::string_view content) {
  return element("macroStep", id, before + tag("body", "", tag("SFC", "", content)));
}

std::string back(int source) {
  return element("jumpStep", 50 + source, from(source), "targetName='A'");
}

std::string acts(std::string_view qualifier, std::string_view content) {
  return element("actionBlock", 40,
                 from(3) + tag("action", fmt::format("qualifier='{}'", qualifier), content));
}

std::string flags(std::initializer_list<std::string_view> names) {
  std::string text;
  for (const std::string_view name : names) text += tag(name, "Declare='true' Use='true'");
  return addition("SFCSettings", tag("Flags", "", text));
}

TEST(ChartFile, BeremizReadsAContactAtOnceAndAnEdgeAScanLate) {
  const auto run = [](std::string_view attributes) {
    const std::string rung = element("leftPowerRail", 8, "") +
                             element("contact", 9, from(8) + tag("variable", "", "go"), attributes);
    return Machine(project("0201", chart(rung + transition(2, 1, from(9)) + step_b())))
        .trace("go", "0 1 1", "B.X");
  };
  EXPECT_EQ(run(""), "0 1 1");
  EXPECT_EQ(run("edge='rising'"), "0 0 1");
}

TEST(ChartFile, ANamedTransitionLeadsToAnInlineActionThatFaults) {
  Machine machine(project(
      "0201",
      tag("transitions", "", tag("transition", "name='Ready'", body(":= go; (* The key *)"))) +
          chart(transition(2, 1, "<reference name='Ready'/>") + step_b() +
                acts("N", body("n := 1 / n;", "inline")))));
  EXPECT_EQ(machine.scan(), "");
  machine.set("go", "1");
  EXPECT_THAT(machine.scan(), HasSubstr("Main, step B, action 1: division by zero"));
}

TEST(ChartFile, AStepOfCodesysHasItsOwnActionsAndTimes) {
  std::string actions;
  for (const int digit : {1, 2, 3})
    actions += tag("action", fmt::format("name='Note{}'", digit),
                   body(fmt::format("n := 10 * n + {};", digit)));
  const std::string properties = property("a6b08bd8", "Note1") + property("700a583f", "Note2") +
                                 property("a2621e18", "Note3") + property("cacf1a68", "T#20ms") +
                                 property("b693554c", "T#10ms");
  Machine machine(project(
      "0200",
      tag("actions", "", actions) +
          chart(written(2, 1, "go") + step_b(addition("attributes", properties)) +
                written(4, 3, "TRUE") + back(4)) +
          flags({"Error", "ErrorStep", "QuitError", "CurrentStep", "Pause", "Tip", "TipMode"})));
  EXPECT_EQ(machine.trace("go", "1 0 0 0 0 0", "n"), "0 12 122 1222 12223 12223");
  EXPECT_EQ(machine.get_all("SFCError SFCErrorStep SFCCurrentStep"), "TRUE 'B' 'A'");
  EXPECT_EQ(machine.trace("SFCQuitError", "1 0", "SFCError"), "0 0");
  machine.set("SFCTipMode", "1");
  EXPECT_EQ(machine.trace("go", "1 1", "B._x"), "0 0");
  EXPECT_EQ(machine.trace("SFCTip", "1", "B._x"), "1");
  EXPECT_EQ(machine.trace("SFCPause", "1 1 0", "B.x"), "0 0 1");
}

TEST(ChartFile, ChartsInActionsShareAStoredActionButNotTheirSteps) {
  const auto action = [](std::string_view name, std::string_view qualifier) {
    return tag("action", fmt::format("name='{}'", name),
               chart(written(2, 1, "A.x") + step_b() + acts(qualifier, "<reference name='q'/>") +
                     written(4, 3, "TRUE") + back(4)) +
                   flags({"Init"}));
  };
  Machine machine(
      project("0200", tag("actions", "", action("Open", "S") + action("Shut", "R")) +
                          body("IF n = 0 THEN Shut(); ELSE THIS^.Open(SFCInit := n = 2); END_IF")));
  EXPECT_EQ(machine.trace("n", "1 1 1 0 0 1 2", "q"), "0 1 1 1 0 1 0");
  EXPECT_EQ(machine.get_all("Open_B.x Shut_B.x"), "FALSE TRUE");
}

TEST(ChartFile, AMacroStepRunsAsIfItsStepsWereInItsPlace) {
  const std::string rung =
      element("leftPowerRail", 8, "") + element("contact", 9, from(8) + tag("variable", "", "go"));
  const std::string inner = step(1, "B") + rung + transition(2, 1, from(9)) + step(3, "C", from(2));
  const std::string outer = macro(1, "", inner) + written(2, 1, "TRUE") + step(3, "D", from(2)) +
                            acts("N", "<reference name='q'/>");
  const std::string whole =
      chart(written(2, 1, "TRUE") + macro(3, from(2), outer) + written(4, 3, "TRUE") + back(4));
  EXPECT_EQ(Machine(project("0200", whole)).trace("go", "0 0 1 0 0 0 0", "q"), "0 0 0 0 1 0 0");
  Machine machine(project("0201", whole));
  EXPECT_EQ(machine.trace("go", "0 0 1 0 0 0", "q"), "0 0 0 1 0 0");
  EXPECT_EQ(machine.get_all("A.X B.X C.X D.X"), "FALSE TRUE FALSE FALSE");
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("this macro step"));
}

TEST(ChartFile, AJoinDoesNotWaitForABranchThatEndsInAJump) {
  Machine machine(
      project("0200", chart(written(2, 1, "TRUE") + element("simultaneousDivergence", 3, from(2)) +
                            step(4, "B", from(3)) + step(5, "C", from(3)) + written(6, 5, "go") +
                            back(6) + element("simultaneousConvergence", 7, from(4) + from(56)) +
                            written(8, 7, "TRUE") + step(9, "D", from(8)))));
  EXPECT_EQ(machine.trace("go", "0 0 0", "D.x"), "0 0 1");
  EXPECT_EQ(machine.get_all("B.x C.x"), "FALSE TRUE");
  EXPECT_EQ(machine.trace("go", "1 0", "A.x"), "0 1");
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("ends in a jump"));
}

TEST(ChartFile, WhatIsLooseOrUnknownIsRefused) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {written(2, 1, "go"), "Main, transition 2: no step is connected after this"},
      {written(2, 7, "go") + step_b(), "from an element that is missing"},
      {element("selectionDivergence", 7, from(7)) + written(2, 7, "go") + step_b(),
       "no step is connected before"},
      {back(1), "must take turns"},
      {written(2, 1, "go") + element("jumpStep", 3, from(2), "targetName='Z'"),
       "there is no step 'Z'"},
      {transition(2, 1, "") + step_b(), "transition from A to B: this has no condition"},
      {element("macroStep", 2, ""), "must hold a chart that begins with one step"},
      {macro(2, "", step(1, "B") + step(2, "C")), "must hold a chart that begins with one step"},
      {macro(2, "", step(1, "A")), "another step has the same name"},
      {macro(2, "", element("step", 1, "", "name='B' initialStep='true'")), "an initial step"},
      {macro(2, "", step(1, "B") + element("label", 2, "")), "<label> in a chart"},
      {macro(2, from(1), step(1, "B")), "must take turns"},
      {written(2, 1, "go") + step_b(addition("attributes", property("01580b27", "TRUE"))),
       "excluded from the build"}};
  for (const auto& [rest, message] : cases)
    EXPECT_THAT(errors_of(project("0200", chart(rest))), HasSubstr(message));
  EXPECT_THAT(errors_of(project("0200", chart("") + flags({"MetaSteps"}))),
              HasSubstr("SFCMetaSteps is not supported"));
}

/// An object of TwinCAT's archive, with a name and one more property.
std::string object(std::string_view type, std::string_view name, std::string_view items = "",
                   std::string_view guid = "", std::string_view value = "TRUE") {
  const auto attribute = [](std::string_view id, std::string_view text) {
    return fmt::format(
        R"(<o><v n="AttributeId">{{{}}}</v><o n="Value"><v n="Value">"{}"</v></o></o>)", id, text);
  };
  return tag("o", fmt::format("t='SFC{}' n='{}'", type, name),
             tag("o", "n='ElementList'", tag("l2", "n='InnerList'", items)) +
                 tag("l2", "n='Attributes'", attribute("38391c6d", name) + attribute(guid, value)));
}

std::string twincat_file(std::string_view root) {
  return fmt::format(
      "<TcPlcObject><POU Name='Main'><Declaration>PROGRAM Main VAR n : INT; q : BOOL; "
      "END_VAR</Declaration><Implementation><SFC><XmlArchive><Data><o>{}</o></Data></"
      "XmlArchive></SFC></Implementation></POU></TcPlcObject>",
      root);
}

TEST(ChartFile, TwinCatsParallelBranchMayEndInAJump) {
  const auto file = [](const std::string& ending) {
    const std::string branches =
        object("Segment", "", object("Step", "B")) +
        object("Segment", "", object("Step", "C") + object("Transition", "q") + ending);
    return twincat_file(object("Segment", "Root",
                               object("Step", "A", "", "6844a48e") + object("Transition", "TRUE") +
                                   object("Branch", "", branches, "23bdaa98") +
                                   object("Transition", "TRUE") + object("Step", "D")));
  };
  Machine machine(file(object("Jump", "A")));
  EXPECT_EQ(machine.trace("q", "0 0 0", "D.x"), "0 0 1");
  EXPECT_EQ(machine.trace("q", "1 0", "A.x"), "0 1");
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("ends in a jump"));
  EXPECT_THAT(errors_of(file("")), HasSubstr("ends in a step or a jump"));
}

TEST(ChartFile, TwinCatsOwnFileHasBranchesWithinBranches) {
  const std::string left =
      object("Step", "B", object("ActionAssociation", "q", "", "e174fc0d", "D T#10ms"));
  const std::string right =
      object("Step", "C") + object("Transition", "TRUE") + object("Step", "D");
  const std::string work =
      object("Transition", "n = 1") +
      object("Branch", "", object("Segment", "", left) + object("Segment", "", right), "23bdaa98") +
      object("Transition", "TRUE");
  const std::string choice =
      object("Segment", "", object("Transition", "n = 2") + object("Jump", "A")) +
      object("Segment", "", work);
  const std::string root = object(
      "Segment", "Root",
      object("Step", "A", "", "6844a48e") + object("Branch", "", choice) + object("Jump", "A"));
  Machine machine(twincat_file(root));
  EXPECT_EQ(machine.trace("n", "2 1 0 0 0", "q"), "0 0 0 1 0");
  EXPECT_EQ(machine.get("A.x"), "TRUE");
}

}  // namespace
}  // namespace vplc::st
