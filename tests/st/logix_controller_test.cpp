// What a whole Logix controller has besides its rungs. The expected values follow Rockwell's
// manuals 1756-PM014 (faults), PM009 (FBD), RM003 (MSG and GSV) and RM006 (process blocks).
#include <gtest/gtest-spi.h>

#include <cmath>

#include "st/carry_plan.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"

namespace vplc::st::l5x {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using namespace std::chrono_literals;

const CompileOptions kOldRules{.dialect = {.rules = Level::k0_7}};

std::string with(std::string text, std::string_view old, std::string_view replacement) {
  return text.replace(text.find(old), old.size(), replacement);
}

std::string program(std::string_view name, const std::string& routines) {
  return fmt::format("<Program Name='{}' MainRoutineName='Main'><Routines>{}</Routines></Program>",
                     name, routines);
}

const std::string kRecord = "<DataType Name='Record'><Members>" +
                            tags("Low,High:DINT Type,Code:INT Info:DINT:8", "Member") +
                            "</Members></DataType>";
const std::string kClear = "CLR(r.Type)CLR(r.Code)SSV(Program,THIS,MajorFaultRecord,r.Low)";

/// The controller's handler notes each fault, and clears it if `Clears` is set.
std::string handled(const std::string& routines, const std::string& add_ons = "") {
  const Project project{
      .tags = tags("r:Record list:DINT:4 i,x,y,Kind,Code,Count:DINT Clears,Go,Out:BOOL t:TIMER "
                   "c:CONTROL") +
              (add_ons.empty() ? "" : tags("a,b:Pick")),
      .routines = routines,
      .types = kRecord,
      .add_ons = add_ons,
      .other_programs =
          program("H", ladder({"GSV(Program,THIS,MajorFaultRecord,r.Low)MOV(r.Type,Kind)"
                               "MOV(r.Code,Code)GSV(FaultLog,,MajorEvents,Count)",
                               add_ons.empty() ? "NOP()" : "Pick(b,y)", "XIC(Clears)" + kClear}))};
  return with(project.text(), "<Controller>", "<Controller MajorFaultProgram='H'>");
}

TEST(LogixFaults, AClearedFaultSkipsOnlyItsInstruction) {
  const std::string text = handled(ladder({"XIC(Go)MOV(7,list[i])ADD(x,1,x)", "ADD(y,1,y)"}));
  Machine machine(text);
  machine.set("Clears", "TRUE");
  machine.set("i", "4");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Count x y"), "0 0 1");  // A false rung works out no subscript.
  machine.set("Go", "TRUE");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Kind Code Count x y list[3]"), "4 20 1 1 2 0");
  machine.set("i", "3");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Count list[3]"), "1 7");
  EXPECT_THAT(errors_of(text, kOldRules), HasSubstr("MajorFaultProgram is not supported"));
}

TEST(LogixFaults, OneThatIsNotClearedStopsTheScanAtItsInstruction) {
  Machine machine(handled(ladder({"NOP()", "MOV(list[i],x)"})));
  machine.set("i", "-1");
  EXPECT_THAT(machine.scan(), HasSubstr("rung 1, MOV(list[i],x)"));
}

TEST(LogixFaults, ATestThatFaultsIsFalseAndATimerIsLeftAlone) {
  Machine machine(handled(ladder({"XIO(list[0].[i])OTE(Out)", "TON(t,?,?)", "FFL(x,list,c,?,?)"})));
  machine.set("Clears", "TRUE");
  machine.set("t.PRE", "500");
  EXPECT_EQ(machine.trace("i", "0 32 1", "Out"), "1 0 1");
  machine.set("t.PRE", "-1");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Code t.DN"), "34 FALSE");
  machine.set("t.PRE", "500");
  machine.set("c.LEN", "9");
  machine.set("c.POS", "6");
  machine.set("c.EN", "FALSE");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Code c.POS"), "20 6");
}

TEST(LogixFaults, AnAssignmentInTextRecoversToo) {
  Machine machine(handled(structured("x := list[list[i]];\ny := y + 1;")));
  machine.set("Clears", "TRUE");
  machine.set("list[1]", "9");
  EXPECT_EQ(machine.trace("i", "0 1 5", "Count"), "0 1 2");
  EXPECT_EQ(machine.get("y"), "3");
}

const std::string kPick = "<AddOnInstructionDefinition Name='Pick'><Parameters>" +
                          tags("At:DINT", "Parameter", "Usage='Input' Required='true'") +
                          "</Parameters><LocalTags>" + tags("Own:DINT:2", "LocalTag") +
                          "</LocalTags><Routines>" + ladder({"MOV(1,Own[At])"}, "Logic") +
                          "</Routines></AddOnInstructionDefinition>";

TEST(LogixFaults, TheProgramsOwnRoutineComesFirstAlsoFromAnAddOn) {
  const std::string own = ladder({"ADD(x,1,x)", "XIC(Go)" + kClear}, "Own");
  Machine machine(with(handled(ladder({"Pick(a,i)"}) + own, kPick), "<Program Name='P'",
                       "<Program FaultRoutineName='Own' Name='P'"));
  machine.set("i", "2");
  machine.set("Go", "TRUE");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("x Count"), "1 0");
  machine.set("Go", "FALSE");
  machine.set("Clears", "TRUE");
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("x Count"), "2 2");
  machine.set("y", "2");  // Now the handler faults too.
  EXPECT_THAT(machine.scan(), HasSubstr("MOV(1,Own[At])"));
}

TEST(LogixFaults, AClearedFaultEndsTheAddOnsThatItIsIn) {
  const std::string outer =
      "<AddOnInstructionDefinition Name='Outer'><Parameters>" +
      tags("At:DINT", "Parameter", "Usage='Input' Required='true'") +
      tags("Tried:BOOL", "Parameter", "Usage='InOut'") +
      tags("Runs:DINT", "Parameter", "Usage='Output' Required='true'") +
      "</Parameters><LocalTags>" + tags("Inner:Pick", "LocalTag") + "</LocalTags><Routines>" +
      ladder({"OTL(Tried)ADD(Runs,1,Runs)", "Pick(Inner,At)", "ADD(Runs,10,Runs)"}, "Logic") +
      "</Routines></AddOnInstructionDefinition>";
  const std::string text =
      handled(ladder({"Outer(o,i,Go,x)OTE(Out)", "ADD(list[0],1,list[0])"}), kPick + outer);
  Machine machine(with(text, "<Tags><Tag Name='r'", "<Tags>" + tags("o:Outer") + "<Tag Name='r'"));
  machine.set("Clears", "TRUE");
  EXPECT_EQ(machine.trace("i", "1", "Out"), "1");
  machine.set("Go", "FALSE");
  EXPECT_EQ(machine.trace("i", "2", "Out"), "0");
  EXPECT_EQ(machine.get_all("Count o.Runs x Go list[0]"), "1 12 11 TRUE 2");
}

TEST(LogixFaults, TheRoutinesRunJustWhereAProjectWithNoneFaults) {
  // Each of u, v and w is a subscript.
  const std::vector<std::string> instructions{"XIC(bits[u])",
                                              "XIO(list[u].[v])",
                                              "OTE(bits[u])",
                                              "OTL(list[u].[v])",
                                              "OTU(bits[u])",
                                              "ONS(bits[u])",
                                              "OSR(bits[u],list[v].1)",
                                              "OSF(bits[u],list[v].1)",
                                              "EQU(list[u],list[v])",
                                              "LES(u,4)GRT(list[u],list[v])",
                                              "[LES(u,4)EQU(list[u],0),NEQ(list[v],0)]",
                                              "LIM(list[u],list[v],list[w])",
                                              "MEQ(list[u],list[v],list[w])",
                                              "CMP(u < 4 && list[u] = 0 || list[v] = 0)",
                                              "MOV(list[list[u]],grid[v,w])",
                                              "CLR(list[u])",
                                              "CPT(list[u],list[v]*2+list[w])",
                                              "ADD(list[u],list[v],list[w])",
                                              "NEG(list[u],list[v])",
                                              "AND(list[u],list[v],list[w])",
                                              "MVM(list[u],list[v],list[w])",
                                              "BTD(list[u],0,list[v],0,list[w])",
                                              "SWPB(list[u],REVERSE,list[v])",
                                              "TON(timers[u],?,?)",
                                              "CTU(counters[u],?,?)",
                                              "RES(timers[u])",
                                              "COP(list[u],list[v],list[w])",
                                              "FLL(list[u],list[v],list[w])",
                                              "SIZE(list[u],0,list[v])",
                                              "FFL(list[u],list[v],files[w],?,?)",
                                              "FFU(list[u],list[v],files[w],?,?)",
                                              "BSL(list[u],files[v],bits[w],?)",
                                              "FAL(files[u],?,?,ALL,list[v],list[w]+1)",
                                              "FSC(files[u],?,?,ALL,list[v]=list[w])",
                                              "AVE(list[u],0,list[v],files[w],?,?)",
                                              "SQI(list[u],255,list[v],files[w],?,?)",
                                              "SQO(list[u],255,list[v],files[w],?,?)",
                                              "SQL(list[0],list[v],files[w],?,?)",
                                              "CONCAT(texts[u],texts[v],texts[w])",
                                              "DTOS(list[u],texts[v])",
                                              "GSV(FaultLog,,MinorEvents,list[u])",
                                              "JSR(Sub,1,list[u],list[v])",
                                              "FOR(Idle,list[u],0,list[v],1)",
                                              "Pick(picks[u],list[v])"};
  std::vector<std::string> calls;
  std::string routines = ladder({"SBR(x)RET(list[w])"}, "Sub") + ladder({"NOP()"}, "Idle");
  for (const std::string& instruction : instructions) {
    calls.push_back(fmt::format("EQU(which,{0})JSR(R{0},0)", calls.size()));
    routines +=
        ladder({"XIC(Go)" + instruction + "OTE(Out)"}, fmt::format("R{}", calls.size() - 1));
  }
  const std::string text =
      with(handled(ladder(calls) + routines, kPick), "<Tags><Tag Name='r'",
           "<Tags>" +
               tags("which,u,v,w:DINT bits:BOOL:32 timers:TIMER:4 counters:COUNTER:4 "
                    "files:CONTROL:4 texts:STRING:4 picks:Pick:4") +
               "<Tag Name='grid' DataType='DINT' Dimensions='2 3'/><Tag Name='r'");
  Machine with_routine(text);
  Machine with_none(with(text, " MajorFaultProgram='H'", ""));
  const auto run = [](Machine& machine, std::size_t which, const char* subscript, const char* bad,
                      const char* rung) {
    const ByteView initial = machine.program().initial_image();
    machine.image().assign(initial.begin(), initial.end());
    machine.set("Clears", "TRUE");
    machine.set("which", std::to_string(which));
    machine.set("files[0].LEN", "2");
    EXPECT_EQ(machine.scan(), "");
    machine.set("files[0].POS", "1");
    machine.set(subscript, bad);
    machine.set("Go", rung);
    return machine.scan();
  };
  int faults = 0;
  for (std::size_t which = 0; which < instructions.size(); ++which) {
    for (const char* subscript : {"u", "v", "w"}) {
      for (const auto& [bad, rung] : {std::pair("99", "FALSE"), {"99", "TRUE"}, {"-9", "TRUE"}}) {
        SCOPED_TRACE(fmt::format("{}, {} = {}, {}", instructions[which], subscript, bad, rung));
        const bool has_fault = !run(with_none, which, subscript, bad, rung).empty();
        EXPECT_EQ(run(with_routine, which, subscript, bad, rung), "");
        EXPECT_EQ(with_routine.get("Count"), has_fault ? "1" : "0");
        faults += static_cast<int>(has_fault);
      }
    }
  }
  EXPECT_GT(faults, 180);
}

TEST(LogixFaults, AnotherTaskCannotClearTheFaultOfALongRoutine) {
  const auto with_own = [](const std::string& text, std::string_view name) {
    return with(text, fmt::format("<Program Name='{}'", name),
                fmt::format("<Program FaultRoutineName='Own' Name='{}'", name));
  };
  const std::string faults = ladder({"MOV(1,list[i])"});
  const Project project{
      .tags = tags("r:Record list:DINT:4 i,k,Sum:DINT"),
      .routines = faults + structured("FOR k := 1 TO 100000 DO Sum := Sum + 1; END_FOR;", "Own"),
      .types = kRecord,
      .other_programs = program("Q", faults + ladder({kClear}, "Own")),
      .other_tasks =
          "<Task Name='F' Type='PERIODIC' Rate='0.1'><ScheduledPrograms>"
          "<ScheduledProgram Name='Q'/></ScheduledPrograms></Task>"};
  Machine machine(with_own(with_own(project.text(), "P"), "Q"), {.period = 100us});
  machine.set("i", "4");
  EXPECT_THAT(machine.scan(100), HasSubstr("MOV(1,list[i])"));
}

TEST(LogixFaults, CodeCanRaiseItsOwn) {
  Machine machine(handled(
      ladder({"XIC(Go)MOV(4,r.Type)MOV(990,r.Code)SSV(Program,THIS,MajorFaultRecord,r.Low)"})));
  machine.set("Clears", "TRUE");
  EXPECT_EQ(machine.trace("Go", "FALSE TRUE", "Code"), "0 990");
  machine.set("Clears", "FALSE");
  EXPECT_THAT(machine.scan(), HasSubstr("SSV"));
}

TEST(LogixFaults, AJumpToTheFaultRoutineWithACodeRaisesIt) {
  const std::string routines = ladder({"XIC(Go)JSR(Own,1,999)"}) + ladder({"ADD(x,1,x)"}, "Own");
  Machine machine(
      with(handled(routines), "<Program Name='P'", "<Program FaultRoutineName='Own' Name='P'"));
  machine.set("Clears", "TRUE");
  EXPECT_EQ(machine.trace("Go", "FALSE TRUE", "Code"), "0 999");
  EXPECT_EQ(machine.get_all("Kind x"), "4 1");
  machine.set("Clears", "FALSE");
  EXPECT_THAT(machine.scan(), HasSubstr("JSR(Own,1,999)"));
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("raises a major fault"));
}

TEST(LogixNames, AnAddOnMayHaveThatOfAStandardFunction) {
  for (const char* name : {"Max", "Min", "Sel"}) {
    Machine machine(Project{.tags = tags(fmt::format("a:{}", name)),
                            .routines = ladder({fmt::format("{}(a,1)", name)}),
                            .add_ons = with(kPick, "Pick", name)}
                        .text());
    EXPECT_EQ(machine.scan(), "");
    EXPECT_EQ(machine.get("a.Own[1]"), "1");
  }
}

TEST(LogixSystem, TellsOfTasksModulesAndTheFaultLog) {
  const auto module = [](std::string_view name, std::string_view more) {
    return fmt::format(
        "<Module Name='{}' {}><Communications><Connections><Connection/></Connections>"
        "</Communications></Module>",
        name, more);
  };
  const Project project{
      .tags = tags("Light,Bits,Rate,Dog,Rank:DINT"),
      .routines = ladder({"GSV(Module,,LedStatus,Light)",
                          "SSV(FaultLog,,MinorFaultBits,Light)GSV(FaultLog,,MinorFaultBits,Bits)"}),
      .modules = "<Module Name='Local'/>" + module("A", "") + module("B", "") +
                 module("Off", "Inhibited='true'"),
      .other_programs = program("Q", ladder({"GSV(Task,THIS,Rate,Rate)GSV(Task,F,Watchdog,Dog)"
                                             "GSV(Task,THIS,Priority,Rank)"})),
      .other_tasks =
          "<Task Name='F' Type='PERIODIC' Rate='10' Priority='6' Watchdog='500'>"
          "<ScheduledPrograms><ScheduledProgram Name='Q'/></ScheduledPrograms></Task>"};
  Machine machine(project.text());
  EXPECT_EQ(machine.trace("A:Module.Connected", "FALSE TRUE", "Light"), "1 2");
  EXPECT_EQ(machine.trace("B:Module.Connected", "TRUE", "Light"), "3");
  EXPECT_EQ(machine.get_all("Bits Rate Dog Rank"), "3 10000 500000 6");
}

std::string messaging(std::string_view settings, const std::string& rung = "XIC(Go)MSG(m)") {
  return Project{.tags = tags("Go:BOOL Data:INT:6 Level:REAL") +
                         fmt::format("<Tag Name='m' DataType='MESSAGE'><Data Format='Message'>"
                                     "<MessageParameters {}/></Data></Tag>",
                                     settings),
                 .routines = ladder({rung})}
      .text();
}

TEST(LogixMessages, AReadMovesItsDataOnceForEachRise) {
  Machine machine(
      messaging("MessageType='CIP Data Table Read' RequestedLength='2' LocalElement='Data[3]'"));
  EXPECT_THAT(machine.program().unwired_inputs(),
              ElementsAre("m:Message.Connected", "m:Message.Reply"));
  machine.set("m:Message.Connected", "TRUE");
  EXPECT_THAT(machine.unconfirmed(), HasSubstr("when MSG changes its bits"));
  machine.set("m:Message.Reply[1]", "8");
  machine.set("Data[5]", "1");
  EXPECT_EQ(machine.trace("Go", "FALSE TRUE TRUE", "m.FLAGS"), "0 132 160");  // EN EW, then EN DN.
  EXPECT_EQ(machine.get_all("Data[4] Data[5]"), "8 1");
  machine.set("m:Message.Reply[1]", "9");
  EXPECT_EQ(machine.trace("Go", "TRUE FALSE TRUE FALSE", "Data[4]"), "8 8 8 9");
  EXPECT_EQ(machine.get_all("m.EN m.DN m.ER"), "FALSE TRUE FALSE");
}

TEST(LogixMessages, OneWithNoPeerWaitsAndThenFails) {
  Machine machine(
      messaging("MessageType='CIP Data Table Write' RequestedLength='1' LocalElement='Level'"),
      {.period = 10s});
  machine.set("Level", "2.5");
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE TRUE TRUE TRUE", "m.ST"), "0 1 1 1 0");
  EXPECT_EQ(machine.get_all("m.ER m.DN m.ERR m.EXERR m:Message.Request"), "TRUE FALSE 1 516 0.0");
  machine.set("m:Message.Connected", "TRUE");
  EXPECT_EQ(machine.trace("Go", "FALSE TRUE TRUE", "m.ER"), "1 0 0");
  EXPECT_EQ(machine.get_all("m.DN m.ERR m:Message.Request"), "TRUE 0 2.5");
}

TEST(LogixMessages, WhatAWriteHasDeliveredOutlastsARestartAndNeedsAWayOut) {
  Machine machine(
      messaging("MessageType='CIP Data Table Write' RequestedLength='1' LocalElement='Level'"));
  const Program& program = machine.program();
  EXPECT_THAT(program.unwired_inputs(), ElementsAre("m:Message.Connected"));
  EXPECT_THAT(program.warnings(), ElementsAre(HasSubstr("m:Message.Request")));
  machine.set("Level", "2.5");
  machine.set("m:Message.Connected", "TRUE");
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE FALSE", "m.DN"), "0 1 1");
  Bytes restarted(program.initial_image().begin(), program.initial_image().end());
  warm_restart(program, program).apply(machine.image(), restarted, nullptr);
  machine.image() = restarted;
  EXPECT_EQ(machine.trace("Level", "9", "m:Message.Request"), "2.5");
}

// 1756-RM003N, "MESSAGE Structure", page 157, and 1756-PM012, chapter 1, page 11.
TEST(LogixMessages, ItsBitsFollowTheManual) {
  Machine machine(
      messaging("MessageType='CIP Data Table Write' RequestedLength='1' LocalElement='Level'"),
      {.period = 10s});
  const auto after = [&](const std::string& rungs) {
    machine.trace("Go", rungs, "Go");
    std::string bits;
    for (const auto& [name, number] :
         {std::pair("EW", 2), {"ER", 4}, {"DN", 5}, {"ST", 6}, {"EN", 7}}) {
      const bool is_set = machine.get(fmt::format("m.{}", name)) == "TRUE";
      EXPECT_EQ((std::stoi(machine.get("m.FLAGS")) >> number & 1) != 0, is_set) << name;
      if (is_set) bits += fmt::format("{}{}", bits.empty() ? "" : " ", name);
    }
    return bits;
  };
  EXPECT_EQ(after("TRUE"), "EW EN");
  EXPECT_EQ(after("FALSE"), "ST EN");  // ST takes the place of EW, and EN outlasts the rung.
  EXPECT_EQ(after("FALSE FALSE FALSE FALSE"), "ER");
  EXPECT_EQ(machine.get("m.ERR"), "1");  // A connection's failure, by page 165.
  EXPECT_EQ(after("TRUE"), "EW EN");     // Only a rise of the rung clears ER, or DN.
  machine.set("m:Message.Connected", "TRUE");
  EXPECT_EQ(after("TRUE TRUE"), "DN EN");
  EXPECT_EQ(after("FALSE FALSE"), "DN");
  EXPECT_EQ(after("TRUE"), "EW EN");
}

// The rung that page 156 of 1756-RM003N advises.
TEST(LogixMessages, ARungWithItsOwnEnableBitWaitsForEachEnd) {
  Machine machine(
      messaging("MessageType='CIP Data Table Write' RequestedLength='1' LocalElement='Level'",
                "XIC(Go)XIO(m.EN)MSG(m)"));
  EXPECT_EQ(machine.trace("Go", "TRUE FALSE TRUE FALSE TRUE", "m.EW"), "1 0 0 0 0");
  machine.set("m:Message.Connected", "TRUE");
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE TRUE TRUE", "m.DN"), "1 0 1 0");
}

TEST(LogixMessages, AnAttributeComesFromAnAddress) {
  const CompileOptions wired{
      .dialect = {.wired_tags = {{"m:Message.Connected", "%IX0.0"}, {"m:Message.Reply", "%ID4"}}}};
  Machine machine(
      messaging("MessageType='CIP Generic' ServiceCode='16#000e' DestinationTag='Level'"), wired);
  EXPECT_THAT(machine.program().unwired_inputs(), IsEmpty());
  machine.set("%IX0.0", "TRUE");
  machine.set("%ID4", "1.5");
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE", "Level"), "0.0 1.5");
}

TEST(LogixMessages, WhatNoLinkCanCarryIsRefused) {
  const char* const read = "MessageType='CIP Data Table Read' LocalElement='Data[3]' ";
  EXPECT_THAT(errors_of(messaging("MessageType='CIP Generic' ServiceCode='16#004b'")),
              HasSubstr("CIP service 16#4B is not supported"));
  EXPECT_THAT(errors_of(messaging(fmt::format("{} RequestedLength='4'", read))),
              HasSubstr("it is longer than Data"));
  EXPECT_THAT(
      errors_of(messaging(fmt::format("{} RequestedLength='1'", read), "MOV(2,m.Instance)MSG(m)")),
      HasSubstr("the member Instance of a MESSAGE is not supported"));
}

/// A tag with the members that its saved value shows, from words such as `In,Out:REAL Gain:REAL=1`.
std::string shown(std::string_view name, std::string_view type, const std::string& words) {
  std::string members;
  std::istringstream stream("EnableIn,EnableOut:BOOL " + words);
  for (std::string word; stream >> word;) {
    const std::size_t sign = word.find('=');
    members +=
        tags(word.substr(0, sign), "DataValueMember",
             fmt::format("Value='{}'", sign == std::string::npos ? "0" : word.substr(sign + 1)));
  }
  return fmt::format(
      "<Tag Name='{0}' DataType='{1}'><Data Format='Decorated'><Structure DataType='{1}'>{2}"
      "</Structure></Data></Tag>",
      name, type, members);
}

/// Elements are numbered from 0. Wires are words such as `0>1.SourceA`, and `~` assumes its data.
std::string sheet(const std::vector<std::string>& elements, const std::string& wires) {
  std::string text = "<Sheet Number='1'>";
  for (std::size_t id = 0; id < elements.size(); ++id)
    text += fmt::format("<{} ID='{}'/>", elements[id], id);
  std::istringstream stream(wires);
  for (std::string wire; stream >> wire;) {
    const std::size_t sign = wire.find_first_of(">~");
    const auto end = [](const std::string& side, const std::string& pin) {
      const std::size_t dot = pin.find('.');
      return fmt::format("{0}ID='{1}' {0}Param='{2}'", side, pin.substr(0, dot),
                         dot == std::string::npos ? "" : pin.substr(dot + 1));
    };
    text += fmt::format("<{} {} {}/>", wire[sign] == '~' ? "FeedbackWire" : "Wire",
                        end("From", wire.substr(0, sign)), end("To", wire.substr(sign + 1)));
  }
  return text + "</Sheet>";
}

std::string drawn(const std::string& sheets) {
  return "<Routine Name='Main' Type='FBD'><FBDContent>" + sheets + "</FBDContent></Routine>";
}

const std::string kMath = "SourceA,SourceB,Dest:REAL";

TEST(LogixSheets, ReferencesAreLatchedAndWiresGiveTheOrder) {
  const Project project{
      tags("x,y:DINT") + shown("sum", "FBD_MATH", kMath) + shown("twice", "FBD_MATH", kMath),
      drawn(sheet({"ORef Operand='x'", "Block Type='MUL' Operand='twice'", "ICon Name='n'",
                   "IRef Operand='2'"},
                  "1.Dest>0 2>1.SourceA 3>1.SourceB") +
            sheet({"Block Type='ADD' Operand='sum'", "IRef Operand='x'", "IRef Operand='1'",
                   "OCon Name='n'", "ORef Operand='y'"},
                  "1>0.SourceA 2>0.SourceB 0.Dest>3 1>4"))};
  Machine machine(project.text());
  EXPECT_EQ(machine.scan(2), "");
  EXPECT_EQ(machine.get_all("x y sum.EnableOut"), "6 2 TRUE");
  EXPECT_THAT(errors_of(project.text(), kOldRules), HasSubstr("in FBD are not supported"));
}

TEST(LogixSheets, ALoopTakesTheLastScansValueWhereItIsMarked) {
  const auto counting = [](const std::string& back) {
    return Project{tags("Go:BOOL") + shown("sum", "FBD_MATH", kMath) +
                       shown("copy", "FBD_MATH_ADVANCED", "Source,Dest:REAL"),
                   drawn(sheet({"Block Type='ABS' Operand='copy'", "Block Type='ADD' Operand='sum'",
                                "IRef Operand='1'", "IRef Operand='Go'"},
                               "1.Dest>0.Source 2>1.SourceB 3>1.EnableIn " + back))}
        .text();
  };
  Machine machine(counting("0.Dest~1.SourceA"));
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE FALSE TRUE", "copy.Dest"), "1.0 2.0 2.0 3.0");
  EXPECT_THAT(errors_of(counting("0.Dest>1.SourceA")), HasSubstr("this loop of wires needs one"));
  const Project backwards{tags("x:DINT"),
                          drawn(sheet({"ORef Operand='x'", "ORef Operand='x'"}, "0>1"))};
  EXPECT_THAT(errors_of(backwards.text()), HasSubstr("a wire from the element ORef"));
}

TEST(LogixSheets, ABlockMayFeedItselfWithNoMark) {
  Machine machine(Project{tags("Step:REAL") + shown("sum", "FBD_MATH", kMath),
                          drawn(sheet({"Block Type='ADD' Operand='sum'", "IRef Operand='Step'"},
                                      "1>0.SourceA 0.Dest>0.SourceB"))}
                      .text());
  EXPECT_EQ(machine.trace("Step", "2 3 4", "sum.Dest"), "2.0 5.0 9.0");
}

TEST(LogixSheets, ThePrescanLeavesOutABlockWhoseSubscriptIsOutOfRange) {
  const std::string each =
      drawn(sheet({"Block Type='TONR' Operand='t[i]'", "IRef Operand='1'"}, "1>0.TimerEnable"));
  Machine machine(Project{tags("t:FBD_TIMER:3") + saved("i", "DINT", "3"),
                          ladder({"FOR(Each,i,0,2,1)"}) + with(each, "'Main'", "'Each'")}
                      .text());
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("t[2].EN"), "TRUE");
}

// 1756-RM003N, CTUD, page 151: the instruction's first run.
TEST(LogixSheets, ABlockThatADeployAddsSeesNoEdgeInItsFirstRun) {
  Machine before(Project{tags("Eye:BOOL"), ladder({"NOP()"})}.text());
  before.set("Eye", "TRUE");
  before.scan();
  Machine after(
      Project{tags("Eye:BOOL up,down:FBD_ONESHOT n:FBD_COUNTER"),
              drawn(sheet({"IRef Operand='Eye'", "Block Type='OSRI' Operand='up'",
                           "Block Type='CTUD' Operand='n'", "Block Type='OSFI' Operand='down'"},
                          "0>1.InputBit 0>2.CUEnable"))}
          .text());
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  after.scan();
  EXPECT_EQ(after.get_all("up.OutputBit down.OutputBit n.ACC"), "FALSE FALSE 0");
  EXPECT_EQ(after.trace("Eye", "FALSE TRUE", "n.ACC"), "0 1");
}

TEST(LogixSheets, NorDoesOneWhoseTagHasASubscriptOrWasSavedWhileItRan) {
  Machine before(Project{tags("Eye:BOOL"), ladder({"NOP()"})}.text());
  before.set("Eye", "TRUE");
  before.scan();
  Machine after(Project{
      tags("Eye:BOOL i:DINT up:FBD_ONESHOT:2 n:FBD_COUNTER:2") +
          "<Tag Name='saved' DataType='FBD_ONESHOT'><Data Format='Decorated'><Structure "
          "DataType='FBD_ONESHOT'><DataValueMember Name='EnableOut' DataType='BOOL' Value='1'/>"
          "</Structure></Data></Tag>",
      drawn(sheet({"IRef Operand='Eye'", "Block Type='OSRI' Operand='up[i]'",
                   "Block Type='CTUD' Operand='n[i]'", "Block Type='OSRI' Operand='saved'"},
                  "0>1.InputBit 0>2.CUEnable 0>3.InputBit"))}
                    .text());
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  after.scan();
  EXPECT_EQ(after.get_all("up[0].OutputBit n[0].ACC saved.OutputBit"), "FALSE 0 FALSE");
  EXPECT_EQ(after.trace("Eye", "FALSE TRUE TRUE", "up[0].OutputBit"), "0 1 0");
  EXPECT_EQ(after.get("n[0].ACC"), "1");
}

// 1756-RM003N, page 540: EnableOut means that the instruction has produced a valid result.
TEST(LogixSheets, ABlockWhoseResultIsNoNumberEnablesNoOther) {
  Machine machine(
      Project{tags("By,Out:REAL") + shown("part", "FBD_MATH", "SourceA:REAL=30 SourceB,Dest:REAL") +
                  shown("sum", "FBD_MATH", "SourceA,SourceB,Dest:REAL"),
              drawn(sheet({"IRef Operand='By'", "Block Type='DIV' Operand='part'",
                           "Block Type='ADD' Operand='sum'", "ORef Operand='Out'"},
                          "0>1.SourceB 1.Dest>2.SourceA 1.EnableOut>2.EnableIn 2.Dest>3"))}
          .text());
  EXPECT_EQ(machine.trace("By", "2 0 3", "Out"), "15.0 15.0 10.0");
}

TEST(LogixSheets, HaveLogicTimersAddOnsAndSubroutines) {
  const Project project{
      .tags = tags("Go,Done:BOOL n:DINT t:FBD_TIMER a:Pick") +
              shown("low", "FBD_COMPARE", "SourceA:REAL SourceB:REAL=3 Dest:BOOL") +
              shown("both", "FBD_BOOLEAN_AND", "In1,In2,In3,In4,In5,In6,In7,In8:BOOL=1 Out:BOOL") +
              shown("latch", "DOMINANT_RESET", "Set,Reset,Out,OutNot:BOOL") +
              shown("choice", "SELECT", "In1:REAL In2:REAL=1 SelectorIn:BOOL Out:REAL"),
      .routines =
          drawn(sheet(
              {"IRef Operand='Go'", "IRef Operand='n'", "Block Type='LES' Operand='low'",
               "Block Type='BAND' Operand='both'", "Block Type='TONR' Operand='t'",
               "IRef Operand='10'", "Block Type='RESD' Operand='latch'",
               "Block Type='SEL' Operand='choice'", "AddOnInstruction Name='Pick' Operand='a'",
               "JSR Routine='Count'", "ORef Operand='Done'"},
              "1>2.SourceA 0>3.In1 2.Dest>3.In2 3.Out>4.TimerEnable 5>4.PRE 4.DN>6.Set "
              "6.Out>7.SelectorIn 7.Out>8.At 6.Out>10")) +
          ladder({"ADD(n,1,n)"}, "Count"),
      .add_ons = kPick};
  Machine machine(project.text(), {.period = 10ms});
  EXPECT_EQ(machine.trace("Go", "TRUE TRUE TRUE TRUE", "Done"), "0 1 1 1");
  EXPECT_EQ(machine.get_all("t.DN a.Own[1] latch.OutNot n"), "FALSE 1 FALSE 4");
  EXPECT_THAT(errors_of(with(project.text(), "'SEL'", "'PIDE'")),
              HasSubstr("sheet 1, PIDE choice: the block PIDE is not supported"));
}

const std::string kLeadLag =
    "In,Lead,Lag,Bias,OversampleDT,Out,DeltaT:REAL Gain:REAL=1 TimingMode,RTSTimeStamp,Status:DINT "
    "RTSTime:DINT=1 Initialize,InstructFault,LeadInv,LagInv,TimingModeInv,RTSMissed,RTSTimeInv,"
    "RTSTimeStampInv,DeltaTInv:BOOL";

TEST(LogixProcess, ALagFollowsAStepAsItsTimeSays) {
  Machine machine(Project{shown("f", "LEAD_LAG", kLeadLag), structured("LDLG(f);")}.text(),
                  {.period = 10ms});
  for (const auto& [tag, value] : {std::pair("f.Lag", "1"), {"f.Gain", "2"}, {"f.Bias", "5"}})
    machine.set(tag, value);
  EXPECT_EQ(machine.trace("f.In", "10", "f.Out"), "25.0");  // The first scan starts at the input.
  machine.set("f.In", "60");
  machine.scan(100);
  EXPECT_NEAR(std::stod(machine.get("f.Out")), 125 - 100 * std::exp(-0.995), 0.01);
  EXPECT_EQ(machine.trace("f.Initialize", "TRUE", "f.Out"), "125.0");
  machine.set("f.Initialize", "FALSE");
  machine.set("f.Lead", "1");  // An equal lead undoes the lag.
  machine.trace("f.In", "0", "f.Out");
  EXPECT_NEAR(std::stod(machine.get("f.Out")), 5, 0.001);
  EXPECT_EQ(machine.trace("f.Lag", "1 0", "f.Status"), "0 5");
}

TEST(LogixProcess, AScaleMapsItsRangeAndLimitsIfAsked) {
  Machine machine(Project{shown("s", "SCALE",
                                "In,InRawMin,Out:REAL InRawMax:REAL=4000 InEUMin:REAL=20 "
                                "InEUMax:REAL=1020 Status:DINT Limiting,MaxAlarm,MinAlarm,"
                                "InstructFault,InRawRangeInv:BOOL"),
                          structured("SCL(s);")}
                      .text());
  EXPECT_EQ(machine.trace("s.In", "1000 8000", "s.Out"), "270.0 2020.0");
  EXPECT_EQ(machine.trace("s.Limiting", "TRUE", "s.Out"), "1020.0");
  EXPECT_EQ(machine.trace("s.InRawMin", "4000", "s.Status"), "3");
  EXPECT_EQ(machine.get_all("s.MaxAlarm s.Out"), "TRUE 1020.0");
}

/// A scan is a minute. It ramps by 5 to 10, soaks for 2, and ramps by 2 to 6. Its tag has
/// never run.
Machine new_profile() {
  const std::string members =
      "PV,RampDeadband,SoakDeadband,OutProg,SoakTimeProg,OutOper,SoakTimeOper,Out,SoakTimeLeft:"
      "REAL "
      "NumberOfSegs:DINT=2 CurrentSegProg,CurrentSegOper,CurrentSeg,Status:DINT "
      "Manual,"
      "PVFault,ManHoldAftInit,CyclicSingle,TimeRate,GuarRamp,GuarSoak,ProgProgReq,ProgOperReq,"
      "ProgAutoReq,ProgManualReq,ProgHoldReq,OperProgReq,OperOperReq,OperAutoReq,OperManualReq,"
      "Initialize,ProgValueReset,GuarRampOn,GuarSoakOn,ProgOper,Auto,Hold,InstructFault,PVFaulted,"
      "NumberOfSegsInv,RampDeadbandInv,SoakDeadbandInv,CurrSegProgInv,SoakTimeProgInv,"
      "CurrSegOperInv,SoakTimeOperInv,RampValueInv,SoakTimeInv:BOOL";
  Machine machine(Project{shown("r", "RAMP_SOAK", members) + tags("Ramp,Goal,Soak:REAL:2"),
                          structured("RMPS(r,Ramp,Goal,Soak);")}
                      .text(),
                  {.period = 60s});
  for (const auto& [tag, value] : {std::pair("Ramp[0]", "5"),
                                   {"Goal[0]", "10"},
                                   {"Soak[0]", "2"},
                                   {"Ramp[1]", "2"},
                                   {"Goal[1]", "6"}})
    machine.set(tag, value);
  return machine;
}

Machine profile() {
  Machine machine = new_profile();
  machine.set("r.Manual", "TRUE");
  machine.set("r.Initialize", "TRUE");
  machine.scan();
  return machine;
}

void set_all(Machine& machine, std::initializer_list<const char*> tags) {
  for (const char* tag : tags) machine.set(tag, "TRUE");
}

// 1756-RM006K, RMPS, "Execution", page 117: the first run, and the first scan.
TEST(LogixProcess, ANewProfileBeginsInOperatorManualWithItsFirstSoakTime) {
  Machine machine = new_profile();
  machine.set("r.CurrentSeg", "1");
  set_all(machine, {"r.OperProgReq", "r.OperAutoReq", "r.ProgValueReset", "r.ProgProgReq"});
  machine.scan();
  EXPECT_EQ(machine.get_all("r.ProgOper r.Manual r.CurrentSeg r.SoakTimeProg r.SoakTimeOper"),
            "FALSE TRUE 0 2.0 2.0");
  EXPECT_EQ(machine.get_all("r.OperProgReq r.OperAutoReq r.ProgProgReq"), "FALSE FALSE FALSE");
  machine.set("r.OperAutoReq", "TRUE");
  EXPECT_EQ(machine.trace("r.PV", "0 0 0 0 0", "r.Out"), "5.0 10.0 10.0 10.0 8.0");
}

// "Ramping" and "Guaranteed Ramping", page 124.
TEST(LogixProcess, ARampGoesByRateOrByTimeAndStopsAtItsSoakValue) {
  const auto ramp = [](const char* by_time, const char* from, const char* value) {
    Machine machine = profile();
    machine.set("r.TimeRate", by_time);
    machine.set("Ramp[0]", value);
    machine.trace("r.OutOper", from, "r.Out");
    machine.set("r.OperAutoReq", "TRUE");
    return machine.trace("r.PV", "0 0 0 0", "r.Out");
  };
  EXPECT_EQ(ramp("FALSE", "0", "4"), "4.0 8.0 10.0 10.0");
  EXPECT_EQ(ramp("FALSE", "20", "4"), "16.0 12.0 10.0 10.0");
  EXPECT_EQ(ramp("TRUE", "2", "4"), "4.0 6.0 8.0 10.0");
  EXPECT_EQ(ramp("TRUE", "20", "2.5"), "16.0 12.0 10.0 10.0");

  Machine machine = profile();
  machine.set("Ramp[0]", "3");
  machine.set("r.RampDeadband", "1");
  set_all(machine, {"r.GuarRamp", "r.OperAutoReq"});
  EXPECT_EQ(machine.trace("r.PV", "0 1.5 4.5 2.5", "r.GuarRampOn"), "0 1 1 0");
  EXPECT_EQ(machine.get("r.Out"), "6.0");
}

// The operands of RMPS, in the help of Logix Designer 37.
TEST(LogixProcess, AnInvalidRampOrSoakTimeEndsInOperatorManualOrProgramHold) {
  for (const auto& [entry, bit] :
       {std::pair("Ramp[0]", "r.RampValueInv"), {"Soak[0]", "r.SoakTimeInv"}}) {
    for (const bool by_program : {false, true}) {
      Machine machine = profile();
      by_program ? set_all(machine, {"r.ProgProgReq", "r.ProgAutoReq"})
                 : set_all(machine, {"r.OperAutoReq"});
      EXPECT_EQ(machine.trace(entry, "5 -1 -1", "r.Out"), "5.0 5.0 5.0");
      EXPECT_EQ(machine.get_all(std::string(bit) + " r.Auto r.Hold r.Manual"),
                by_program ? "TRUE FALSE TRUE FALSE" : "TRUE FALSE FALSE TRUE");
    }
  }
}

// "Description", page 117.
TEST(LogixProcess, AProfileGoesOnFromItsLastValidOutput) {
  Machine machine = profile();
  set_all(machine, {"r.TimeRate", "r.OperAutoReq"});
  EXPECT_EQ(machine.trace("Goal[0]", "10 NAN 10", "r.Out"), "2.0 nan 4.0");
}

// 1756-PM009J, chapter 1, page 19, on the control by program or operator.
TEST(LogixProcess, TheProgramsRequestsComeFirstAndOperatorControlWinsATie) {
  const auto has_program_control = [](std::initializer_list<const char*> requests) {
    Machine machine = profile();
    set_all(machine, requests);
    machine.scan();
    return machine.get("r.ProgOper") == "TRUE";
  };
  EXPECT_TRUE(has_program_control({"r.OperProgReq"}));
  EXPECT_TRUE(has_program_control({"r.ProgProgReq", "r.OperOperReq"}));
  EXPECT_FALSE(has_program_control({"r.ProgOperReq", "r.OperProgReq"}));
  EXPECT_FALSE(has_program_control({"r.ProgProgReq", "r.ProgOperReq"}));
}

TEST(LogixProcess, AProfileRampsAndSoaksAndThenFallsToManual) {
  Machine machine = profile();
  machine.set("r.OperAutoReq", "TRUE");
  EXPECT_EQ(machine.trace("r.PV", "0 0 0 0 0 0 0", "r.Out"), "5.0 10.0 10.0 10.0 8.0 6.0 6.0");
  EXPECT_EQ(machine.get_all("r.Auto r.Manual r.CurrentSeg r.OutOper"), "FALSE TRUE 1 6.0");
  EXPECT_EQ(machine.trace("r.OutOper", "3", "r.Out"), "3.0");
}

TEST(LogixProcess, AProfileWaitsForItsProcessAndHoldsOnABadInput) {
  Machine machine = profile();
  for (const char* tag : {"r.ProgProgReq", "r.ProgAutoReq", "r.TimeRate", "r.GuarRamp"})
    machine.set(tag, "TRUE");
  EXPECT_EQ(machine.trace("r.PV", "0 0 2", "r.Out"), "2.0 2.0 4.0");  // By time: 10 in 5 minutes.
  EXPECT_EQ(machine.trace("r.PVFault", "TRUE", "r.Hold"), "1");
  EXPECT_EQ(machine.get_all("r.Out r.Status r.ProgOper"), "4.0 3 TRUE");
}

std::string part(const Project& project) {
  const std::string text = with(project.text(), "'Controller'", "'Program'");
  return with(text, "<Task ", "<Task Use='Reference' ");
}

TEST(LogixParts, TagsStateTheModulesThatAnExportOnlyNames) {
  const std::string text =
      part({tags("x:REAL Card=Rack:1:I Unused=Rack:9:I"),
            ladder({"XIC(Card.2)XIC(Meter:I1.Ok)ADD(Meter:I1.Ch[1].Flow,1,x)OTE(Valve:O.Open)"})});
  CompileOptions options{.dialect = {.wired_tags = {{"Rack:1:I", "SINT"},
                                                    {"Rack:1:I.2", "%IX0.0"},
                                                    {"Meter:I1.Ok", "BOOL"},
                                                    {"Valve:O.Open", "%QX0.0"},
                                                    {"Meter:I1.Ch[1].Flow", "%ID4 : real"}}}};
  Machine machine(text, options);
  EXPECT_THAT(machine.program().unwired_inputs(), ElementsAre("Meter:I1.Ok"));
  for (const auto& [tag, value] :
       {std::pair("%IX0.0", "TRUE"), {"Meter:I1.Ok", "TRUE"}, {"%ID4", "2.5"}})
    machine.set(tag, value);
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("x %QX0.0"), "3.5 TRUE");
  options.dialect.wired_tags.back().second = "%ID4";
  EXPECT_THAT(errors_of(text, options), HasSubstr("state it after the address"));
  EXPECT_THAT(errors_of(text), AllOf(HasSubstr("the module's tag Rack:1:I"),
                                     Not(HasSubstr("the module's tag Rack:9:I"))));
}

TEST(LogixParts, ACopyUsesEveryInputThatItCovers) {
  const auto unwired = [](const std::string& rung) {
    const Project project{
        .tags = tags("Own:INT:8 Both,n:DINT") + tags("Far:INT:4", "Tag", "TagType='Consumed'"),
        .routines = ladder({rung})};
    const auto program =
        compile_text(project.text(), {.dialect = {.wired_tags = {{"Far[0]", "%IW0"}}}});
    return fmt::to_string(fmt::join(program->unwired_inputs(), " "));
  };
  EXPECT_EQ(unwired("COP(Far[0],Own[0],1)"), "");
  EXPECT_EQ(unwired("COP(Far[0],Own[0],3)"), "Far[1] Far[2]");
  EXPECT_EQ(unwired("CPS(Far[0],Both,1)"), "Far[1]");
  EXPECT_EQ(unwired("COP(Far[2],Own[0],n)"), "Far[2] Far[3]");
}

TEST(LogixParts, ACopyFindsStatedMembersAsTheirAddressesLie) {
  const CompileOptions options{.dialect = {.wired_tags = {{"Scale:I.Data[0]", "%IW8 : INT"},
                                                          {"Scale:I.Data[1]", "%IW10 : INT"},
                                                          {"Scale:I.High", "%IW2 : INT"},
                                                          {"Scale:I.Low", "%IW0 : INT"},
                                                          {"Scale:I.Tare", "%IW6 : INT"}}}};
  const auto copying = [](const std::string& rung) {
    return part({tags("Weight,n:DINT Own:INT:4"), ladder({rung})});
  };
  Machine machine(copying("COP(Scale:I.Low,Weight,1)COP(Scale:I.Data[0],n,1)"), options);
  machine.set("%IW0", "1");
  EXPECT_EQ(machine.trace("%IW2", "2", "Weight"), "131073");
  for (const char* rung :
       {"COP(Scale:I.High,Weight,1)", "COP(Scale:I.Data[0],Own[0],3)", "COP(Scale:I.Low,Own[0],n)"})
    EXPECT_THAT(errors_of(copying(rung), options), HasSubstr("what follows this member")) << rung;
}

TEST(LogixParts, AStatedTagMayHaveTheTypeThatAnAddOnWants) {
  const std::string text =
      part({.tags = tags("a,b:Drive"),
            .routines = ladder({"Drive(a,One:O)Drive(b,Two:O)"}),
            .add_ons = "<AddOnInstructionDefinition Name='Drive'><Parameters><Parameter Name='Out' "
                       "DataType='AB:Vfd:O:0' Usage='InOut'/></Parameters><Routines>" +
                       ladder({"OTE(Out.Start)MOV(50,Out.Hertz)"}, "Logic") +
                       "</Routines></AddOnInstructionDefinition>"});
  EXPECT_THAT(errors_of(text), HasSubstr("give a module's tag this type"));
  Machine machine(text, {.dialect = {.wired_tags = {{"One:O", "AB:Vfd:O:0"},
                                                    {"One:O.Start", "%QX0.0"},
                                                    {"Two:O", "AB:Vfd:O:0"},
                                                    {"Two:O.Hertz", "%QW2:INT"}}}});
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("%QX0.0 %QW2 One:O.Hertz"), "TRUE 50 50");
}

TEST(LogixParts, CodeThatNothingCallsNeedsNoSupport) {
  const std::string chart = "<Routine Name='Old' Type='SFC'/>";
  const Project project{tags("n:DINT"),
                        ladder({"ADD(n,1,n)"}) + chart + ladder({"JSR(Old,0)"}, "Spare")};
  Machine machine(project.text());
  EXPECT_EQ(machine.scan(), "");
  EXPECT_THAT(machine.program().warnings(), ElementsAre(HasSubstr("Old: nothing calls this")));
  EXPECT_THAT(errors_of(with(project.text(), "ADD(n,1,n)", "JSR(Spare,0)")),
              HasSubstr("in SFC are not supported"));
  EXPECT_THAT(errors_of(project.text(), kOldRules), HasSubstr("in SFC are not supported"));
}

TEST(LogixParts, AnEditThatIsNotAssembledRunsAsInItsController) {
  std::string text =
      Project{tags("n:DINT"), ladder({"OTL(n.0)", "OTL(n.1)", "OTL(n.2)", "OTL(n.3)", "OTL(n.4)"})}
          .text();
  for (const char* type : {"Type='I'", "Type='D'", "Type='IR'", "Type='R'"})
    text = with(text, "Type='N'", type);
  for (const auto& [tests, bits] : {std::pair("false", "26"), {"true", "21"}}) {
    Machine machine(with(text, "<Program ", fmt::format("<Program TestEdits='{}' ", tests)));
    EXPECT_EQ(machine.scan(), "");
    EXPECT_EQ(machine.get("n"), bits);
    EXPECT_THAT(machine.unconfirmed(), HasSubstr("edited rung"));
  }
  EXPECT_THAT(errors_of(text), HasSubstr("online edit that is not finished"));
}

TEST(LogixParts, ASafetyTaskIsLeftOutByNameAndItsTagsBecomeInputs) {
  const std::string text =
      Project{.tags = tags("Run:BOOL") + tags("Guarded,Inner:BOOL", "Tag", "Class='Safety'"),
              .routines = ladder({"XIC(Guarded)XIC(\\S.Public)OTE(Run)"}),
              .other_programs =
                  with(program("S", ladder({"DCS(Inner)OTE(Guarded)"})), "><Routines>",
                       " Class='Safety'><Tags>" + tags("Public:BOOL") + "</Tags><Routines>"),
              .other_tasks =
                  "<Task Name='Safe' Class='Safety' Type='PERIODIC' Rate='20'><ScheduledPrograms>"
                  "<ScheduledProgram Name='S'/></ScheduledPrograms></Task>"}
          .text();
  EXPECT_THAT(errors_of(text), HasSubstr("name it in the controller's `leave_out`"));
  EXPECT_THAT(compile_text(text, {.dialect = {.left_out = {"safe"}}})->unwired_inputs(),
              ElementsAre("Guarded", "Program:S.Public"));
  EXPECT_THAT(errors_of(text, {.dialect = {.left_out = {"T"}}}), HasSubstr("no safety task"));
}

TEST(LogixParts, TheOutputOfASafetyConnectionIsAnInput) {
  const auto reading = [](std::string_view type) {
    return compile_text(Project{
        .tags = tags("Run:BOOL"),
        .routines = ladder({"XIC(Guard:O.On)OTE(Run)"}),
        .modules =
            fmt::format("<Module Name='Guard'><Communications><Connections><Connection Type='{}'>"
                        "<OutputTag><Data Format='Decorated'><Structure DataType='AB:Guard:O:0'>"
                        "<DataValueMember Name='On' DataType='BOOL' Value='1'/></Structure></Data>"
                        "</OutputTag></Connection></Connections></Communications></Module>",
                        type)}
                            .text());
  };
  EXPECT_THAT(reading("SafetyOutput")->unwired_inputs(), ElementsAre("Guard:O.On"));
  EXPECT_THAT(reading("Output")->unwired_inputs(), IsEmpty());
}

TEST(LogixParts, ASafetyProgramIsRefusedByItselfToo) {
  const std::string text = part({tags("n:DINT"), ladder({"ADD(n,1,n)"})});
  EXPECT_THAT(errors_of(with(text, "<Program Name='P'", "<Program Class='Safety' Name='P'")),
              HasSubstr("a safety program is not supported"));
}

}  // namespace
}  // namespace vplc::st::l5x
