// Text and files as CODESYS, TwinCAT and OpenPLC save them.
#include <fmt/core.h>

#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;
using Files = std::map<std::string, std::string>;

/// The outputs of the third scan of a folder with these files, or its errors or fault.
std::string outcome_of(const Files& files) {
  const TemporaryFolder folder;
  for (const auto& [name, text] : files) {
    create_directories((folder.path() / name).parent_path());
    write_file(folder.path() / name, text);
  }
  try {
    std::stringstream out;
    run_offline(*compile({folder.path()}, {}), {.scans = 3}, out);
    std::string last;
    for (std::string row; out >> row;) last = row;
    return last.substr(2);
  } catch (const std::exception& error) {
    return error.what();
  }
}

/// The declaration begins on line 4.
std::string twincat(std::string_view kind, std::string_view name, std::string_view declaration,
                    std::string_view rest = "") {
  return fmt::format(
      "\xEF\xBB\xBF<?xml version=\"1.0\"?>\r\n<TcPlcObject>\r\n<{0} Name=\"{1}\">\r\n"
      "<Declaration><![CDATA[{2}]]></Declaration>\r\n{3}</{0}></TcPlcObject>",
      kind, name, declaration, rest);
}

std::string body(std::string_view text) {
  return fmt::format("<Implementation><ST><![CDATA[{}]]></ST></Implementation>", text);
}

std::string plcopen(std::string_view types, std::string_view rest = "") {
  return fmt::format(
      "<project xmlns='http://www.plcopen.org/xml/tc6_0201'><types>{}</types>{}</project>", types,
      rest);
}

TEST(VendorText, AUnitNeedsNoClosingKeywordUnlessTheFileLooksCutShort) {
  Machine machine(
      "FUNCTION_BLOCK PUBLIC FINAL Up VAR_OUTPUT n : INT; END_VAR n := n + 1;\n"
      "FUNCTION INTERNAL Final : INT Final := 2;\n"
      "PROGRAM Main VAR u : Up; n : INT; END_VAR u(); n := u.n * Final();");
  machine.scan(2);
  EXPECT_EQ(machine.get("n"), "4");
  EXPECT_EQ(errors_of("VAR_GLOBAL n : INT; END_VAR PROGRAM Final n := 1; END_PROGRAM"), "");
  EXPECT_THAT(errors_of("FUNCTION F END_FUNCTION PROGRAM Main F();"),
              HasSubstr("expected 'END_PROGRAM'"));
}

TEST(VendorText, AssignmentsChainSetAndReset) {
  Machine machine(program_of("a : DINT; b : INT; go, on, s : BOOL; r : BIT := TRUE; t : TON;",
                             "a := b := b + 2; on S= r R= go; s := r = go;"
                             "t(IN := go, PT := , Q => , ET => );"));
  EXPECT_EQ(machine.trace("go", "0 1 0", "on"), "0 1 1");
  EXPECT_EQ(machine.get_all("a b r s"), "6 6 FALSE TRUE");
}

TEST(VendorText, InitialValuesMayNameVariables) {
  Machine machine(
      "TYPE Point : STRUCT x, y : INT; END_STRUCT; Move : STRUCT goal : Point; speed : INT := 9; "
      "END_STRUCT END_TYPE VAR_GLOBAL g : INT := 3; h : INT := g + 1; END_VAR "
      "FUNCTION_BLOCK B VAR_OUTPUT k : INT := h; END_VAR END_FUNCTION_BLOCK "
      "FUNCTION Twice : INT VAR_INPUT n : INT; END_VAR VAR m : INT := 2 * n; END_VAR Twice := m; "
      "END_FUNCTION" +
      program_of("home : Point := (x := g, y := 7); b : B; n : INT := home.y; "
                 "path : ARRAY[1..3] OF Move := [(speed := 1), 2((goal := home))];",
                 "home.x := 0; n := Twice(n);"));
  ASSERT_EQ(machine.scan(2), "");
  EXPECT_EQ(machine.get_all("b.k n path[1].speed path[3]"),
            "4 28 1 (goal := (x := 3, y := 7), speed := 9)");
}

TEST(VendorText, AnAddressMayFollowItsType) {
  Machine machine(program_of("n : UINT AT %QW2 := 20; fan : BOOL AT %QX0.1;", "fan := n > 5;"));
  ASSERT_EQ(machine.scan(), "");
  const auto outputs = machine.image().begin() + machine.program().outputs().offset;
  EXPECT_EQ(Bytes(outputs, outputs + 4), (Bytes{2, 0, 20, 0}));
}

TEST(VendorText, StringFunctionsTakeTheVendorsNames) {
  expect_values("s : STRING := 'abcd';", {{"STRING", "CONCAT(STR2 := s, STR1 := 'x')", "'xabcd'"},
                                          {"STRING", "MID(POS := 2, LEN := 1, STR := s)", "'b'"},
                                          {"STRING", "LEFT(SIZE := 2, STR := s)", "'ab'"}});
}

TEST(VendorText, APointerMayBeIndexed) {
  Machine machine(program_of(
      "a : ARRAY[1..3] OF INT := [5, 6, 7]; p : POINTER TO INT; i : LINT := 1; none : BOOL;",
      "p := SEL(none, ADR(a[2]), NULL);\np[i] := p[-1] + p[0];"));
  ASSERT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("a"), "[5, 6, 11]");
  for (const char* index : {"100000", "-100000", "2147483648", "-9223372036854775808"}) {
    machine.set("i", index);
    EXPECT_THAT(machine.scan(), HasSubstr("3:1: this reference")) << index;
  }
  machine.set("i", "40");
  machine.set("none", "TRUE");
  EXPECT_THAT(machine.scan(), HasSubstr("this reference is NULL"));
}

TEST(VendorText, AStaticVariableIsSharedByAllCalls) {
  Machine machine(
      "FUNCTION Next : INT VAR_STAT n : INT := 10; END_VAR n := n + 1; Next := n; END_FUNCTION\n"
      "FUNCTION_BLOCK B VAR_STAT n : INT; END_VAR VAR_OUTPUT o : INT; END_VAR\n"
      "n := n + 1; THIS^.o := n; END_FUNCTION_BLOCK" +
      program_of("n : INT; x, y : B;", "n := Next(); x(); y();"));
  machine.scan(2);
  EXPECT_EQ(machine.get_all("n y.o Next.n"), "12 4 12");
}

TEST(VendorText, AProgramMayBeCalledAndReadByName) {
  const std::string part =
      "PROGRAM Belt VAR_INPUT Step : INT; END_VAR VAR Sum : INT; On AT %QX0.0 : BOOL; END_VAR\n"
      "Sum := Sum + 1; On := TRUE; END_PROGRAM";
  Machine machine(part + program_of("n : INT; x : BOOL;",
                                    "Belt(Step := 3); Belt(); n := Belt.Sum; x := Belt.On;"));
  machine.scan(2);
  EXPECT_EQ(machine.get_all("Main.n Main.x Belt.Step"), "4 TRUE 3");
  EXPECT_THAT(errors_of(part + program_of("n : INT;", "n := Belt.Sum;"), {.program_name = "Main"}),
              HasSubstr("Belt never runs"));
  EXPECT_THAT(errors_of(part + program_of("", "Belt();") +
                        "CONFIGURATION C PROGRAM Other : Belt; END_CONFIGURATION"),
              HasSubstr("one instance"));
}

TEST(VendorFiles, AGlobalIsQualifiedByItsList) {
  Files files{
      {"Fill.st", "VAR_GLOBAL Speed : INT := 4; Own : INT := 7; END_VAR"},
      {"b/saved.TcGVL", twincat("GVL", "Cap", "VAR_GLOBAL CONSTANT Speed : INT := 2; END_VAR")},
      {"main.st", program_of("a AT %QW0 : INT; Own : ARRAY[1..Cap.Speed] OF INT;",
                             "Fill.Speed := Fill.Speed + Cap.Speed; a := Fill.Speed + .Own;")}};
  EXPECT_EQ(outcome_of(files), "17");
  files["main.st"] = program_of("", "Speed := Fill.Sped;");
  EXPECT_THAT(outcome_of(files), HasSubstr("several files declare the global 'Speed'"));
}

TEST(VendorFiles, ATwinCatFolderRunsAndErrorsNameItsOwnLines) {
  const std::string head =
      "PROGRAM MAIN\r\nVAR n AT %QW0 : INT; m : Mode := Mode.Run; END_VAR // end";
  Files files{
      {"DUTs/Mode.TcDUT", twincat("DUT", "Mode", "TYPE Mode : (Off, Run := 5) INT; END_TYPE")},
      {"POUs/MAIN.TcPOU", twincat("POU", "MAIN", head, body("n := n + m;"))},
      {".old/MAIN.TcPOU", "rubbish"},
      {"licence.xml", "<other/>"}};
  EXPECT_EQ(outcome_of(files), "15");
  files["POUs/MAIN.TcPOU"] = twincat("POU", "MAIN", head, body("n := 1;\r\n  n := k;"));
  EXPECT_THAT(outcome_of(files), HasSubstr("MAIN.TcPOU:7:8: error: unknown name 'k'"));
  files["POUs/MAIN.TcPOU"] = twincat("POU", "MAIN", head, body("\r\nn := 1 / n;"));
  EXPECT_THAT(outcome_of(files), HasSubstr("MAIN.TcPOU:7:6: division by zero"));
  files["POUs/MAIN.TcPOU"].resize(100);
  EXPECT_THAT(outcome_of(files), HasSubstr("this XML is damaged"));
  EXPECT_THAT(outcome_of({{"notes.txt", "x"}}), HasSubstr("this folder holds no .st"));
}

TEST(VendorFiles, PlcOpenXmlRunsWithItsTypesValuesAndTasks) {
  const std::string text =
      plcopen(R"(<dataTypes>
<dataType name="Mode"><baseType><enum><values><value name="Off"/><value name="Run" value="5"/>
</values></enum></baseType></dataType>
<dataType name="Recipe"><baseType><struct><variable name="Name"><type><string length="3"/></type>
</variable><variable name="Steps"><type><array><dimension lower="1" upper="3"/><baseType>
<subrangeSigned><range lower="0" upper="9"/><baseType><INT/></baseType></subrangeSigned></baseType>
</array></type></variable></struct></baseType></dataType></dataTypes><pous>
<pou name="Twice" pouType="function"><interface><returnType><INT/></returnType><inputVars>
<variable name="n"><type><INT/></type></variable></inputVars></interface>
<body><ST><xhtml>IF n &lt; 9 THEN Twice := 2 * n; END_IF</xhtml></ST></body></pou>
<pou name="Main" pouType="program"><interface><localVars>
<variable name="Sum" address="%QW0"><type><INT/></type></variable></localVars></interface>
<body><ST><xhtml:p><![CDATA[Sum := Sum + Twice(Line.Now.Steps[3]) + LEN(Now.Name) + Run;]]></xhtml:p>
</ST></body></pou></pous>)",
              R"(<instances><configurations><configuration name="c"><resource name="r">
<task name="Slow" priority="1" interval="PT0.02S"><pouInstance name="Main" typeName=""/></task>
<globalVars name="Line"><variable name="Now"><type><derived name="Recipe"/></type><initialValue>
<structValue><value member="Name"><simpleValue value="'milk'"/></value><value member="Steps">
<arrayValue><value repetitionValue="2"><simpleValue value="1"/></value><value><simpleValue value="4"/>
</value></arrayValue></value></structValue></initialValue></variable></globalVars>
</resource></configuration></configurations></instances>)");
  EXPECT_EQ(outcome_of({{"plc.xml", text},
                        {"build/plc.st", "rubbish"},
                        {"beremiz.xml", "<x/>"},
                        {"made.st", "rubbish"}}),
            "32");
  EXPECT_THAT(errors_of(std::string(text).replace(text.rfind("Recipe"), 1, "X")),
              HasSubstr("main.st:16:53: error: unknown type 'Xecipe'"));
}

TEST(VendorFiles, TwinCatMembersRunAndErrorsNameTheirOwnLines) {
  const auto member = [](std::string_view kind, std::string_view declaration,
                         std::string_view rest) {
    return fmt::format("<{0} Name='Bump'><Declaration>{1}</Declaration>{2}</{0}>\n", kind,
                       declaration, rest);
  };
  const auto counter = [&](std::string_view step) {
    return twincat("POU", "Counter",
                   "FUNCTION_BLOCK Counter IMPLEMENTS I_Count VAR n : INT; END_VAR",
                   body("") + "<Action Name='Bump'>" + body("n := n + 1;") + "</Action>\n" +
                       member("Method", "METHOD Add VAR_INPUT k : INT; END_VAR", body(step)) +
                       member("Property", "PROPERTY PUBLIC Count : INT",
                              member("Get", "PUBLIC VAR END_VAR", body("Count := n;")) +
                                  member("Set", "", body("n := Count;"))));
  };
  Files files{
      {"I.TcIO", twincat("Itf", "I_Count", "INTERFACE I_Count",
                         member("Method", "METHOD Add VAR_INPUT k : INT; END_VAR", "") +
                             member("Property", "PROPERTY Count : INT", member("Get", "", "")))},
      {"Counter.TcPOU", counter("Bump(); n := n + k;")},
      {"main.st", program_of("q AT %QW0 : INT; c : Counter; i : I_Count := c;",
                             "c.Count := 2 * c.Count; i.Add(2); q := i.Count;")}};
  EXPECT_EQ(outcome_of(files), "21");
  files["Counter.TcPOU"] = counter("\nn := k / n;");
  EXPECT_THAT(outcome_of(files), HasSubstr("Counter.TcPOU:7:6: division by zero"));
}

TEST(VendorFiles, TwinCatTasksChooseTheProgramsAndTheirIntervals) {
  const auto task = [](std::string_view name, int microseconds, int priority) {
    return fmt::format(
        "<TcPlcObject><Task Name='{0}Task'><CycleTime>{1}</CycleTime><Priority>{2}"
        "</Priority><PouCall><Name>{0}</Name></PouCall></Task></TcPlcObject>",
        name, microseconds, priority);
  };
  Files files{{"a.TcTTO", task("Slow", 20000, 20)},
              {"b.TcTTO", task("Fast", 10000, 1)},
              {"main.st",
               "VAR_GLOBAL n AT %QW0 : INT; END_VAR PROGRAM Fast n := n + 1; "
               "PROGRAM Slow n := n * 10; PROGRAM Spare VAR k : INT; END_VAR k := 1;"
               "PROGRAM Unused n := Spare.k;"}};
  files["c.TcTTO"] = task("VisuElems.Visu_Prg", 1, 30);
  EXPECT_EQ(outcome_of(files), "120");
  files["a.TcTTO"] = task("Slow", 15000, 20);
  EXPECT_THAT(outcome_of(files), HasSubstr("a.TcTTO:1:15: error: the interval must be a multiple"));
  files["own.st"] = "CONFIGURATION C PROGRAM Fast : Fast; END_CONFIGURATION";
  EXPECT_EQ(outcome_of(files), "3");
}

TEST(VendorText, VarConfigGivesOpenAddresses) {
  const std::string text =
      "FUNCTION_BLOCK Valve VAR Open AT %I* : BOOL; Flow AT %Q* : INT; END_VAR\n"
      "Flow := SEL(Open, 0, 7); END_FUNCTION_BLOCK VAR_GLOBAL Lamp AT %Q* : BOOL; END_VAR" +
      program_of("v : ARRAY[1..2] OF Valve; Go, Spare AT %I* : BOOL;",
                 "v[1](); v[2](); Lamp := Go;");
  const auto wired = [&](std::string_view lines) {
    return fmt::format("{} VAR_CONFIG {} END_VAR", text, lines);
  };
  Machine machine(
      wired("Main.Go AT %IX0.0 : BOOL; main.Lamp AT %QX0.3 : BOOL;"
            "Main.v[2].Open AT %IX0.1 : BOOL; Main.v[2].Flow AT %QW2 : INT;"));
  machine.image()[machine.program().inputs().offset] = 3;
  machine.scan();
  const auto outputs = machine.image().begin() + machine.program().outputs().offset;
  EXPECT_EQ(Bytes(outputs, outputs + 4), (Bytes{8, 0, 7, 0}));
  EXPECT_THAT(machine.program().warnings(),
              testing::ElementsAre(HasSubstr("'Main.v[1].Open' has no address"),
                                   HasSubstr("'Main.v[1].Flow' has no address"),
                                   HasSubstr("'Spare' has no address")));
  EXPECT_THAT(errors_of(wired("Main.Go AT %QX0.0 : BOOL;")), HasSubstr("declared with %I*"));
  EXPECT_THAT(errors_of(wired("Main.v[1].Flow AT %QW0 : WORD;")), HasSubstr("is INT"));
  EXPECT_THAT(errors_of(wired("Main.v[3].Flow AT %QW0 : INT;")), HasSubstr("no such element"));
  EXPECT_THAT(errors_of(wired("Main.v AT %QB0 : INT;")), HasSubstr("not declared with"));
}

TEST(VendorFiles, PlcOpenXmlRunsWithItsMethodsPropertiesAndInterfaces) {
  EXPECT_EQ(
      outcome_of(
          {{"export.xml",
            plcopen(
                R"(<pous>
<pou name="Base" pouType="functionBlock"><interface><localVars><variable name="n"><type><INT/></type>
</variable></localVars></interface><actions><action name="Bump"><body><ST>n := n + 1;</ST></body>
</action></actions><body><ST/></body><addData><data><Method name="FB_init"><interface><inputVars>
<variable name="a"><type><BOOL/></type></variable><variable name="b"><type><BOOL/></type></variable>
<variable name="First"><type><INT/></type></variable></inputVars></interface>
<body><ST>n := First;</ST></body></Method></data></addData></pou>
<pou name="Heir" pouType="functionBlock"><interface><addData><data><Inheritance><Extends>Base</Extends>
<Implements>I</Implements></Inheritance></data></addData></interface><body><ST>Bump();</ST></body>
<addData><data><Property name="P"><interface><returnType><INT/></returnType></interface><GetAccessor>
<interface/><body><ST>P := 2 * n;</ST></body></GetAccessor></Property></data></addData></pou>
<pou name="Main" pouType="program"><interface><localVars>
<variable name="q" address="%QW0"><type><INT/></type></variable>
<variable name="r"><type><derived name="REFERENCE TO Base"/></type></variable>
<variable name="i"><type><derived name="I"/></type></variable>
<variable name="h"><type><derived name="Heir"/></type><addData><data><InputAssignments><InputAssignment>
<Name>First</Name><Value>10</Value></InputAssignment></InputAssignments></data></addData></variable>
</localVars></interface><body><ST>r REF= h; r(); i := h; q := i.P;</ST></body></pou></pous>)",
                R"(<addData><data><Interface name="I"><Properties><Property name="P"><interface><returnType><INT/>
</returnType></interface><GetAccessor/></Property></Properties></Interface></data></addData>)")}}),
      "26");
}

TEST(VendorFiles, AnExportedStructureKeepsItsPacking) {
  EXPECT_EQ(outcome_of({{"export.xml", plcopen(R"(<dataTypes><dataType name="S"><baseType><struct>
<variable name="a"><type><BYTE/></type></variable><variable name="b"><type><DINT/></type></variable>
</struct></baseType><addData><data><Attributes><Attribute Name="pack_mode" Value="1"/></Attributes>
</data></addData></dataType></dataTypes><pous><pou name="P" pouType="program"><interface><localVars>
<variable name="n" address="%QW0"><type><INT/></type></variable></localVars></interface>
<body><ST>n := SIZEOF(S);</ST></body></pou></pous>)")}}),
            "5");
}

TEST(VendorFiles, OpenPlcMayLeaveOutTheQuotesOfAString) {
  EXPECT_EQ(outcome_of({{"plc.xml", plcopen(R"(<pous><pou name="P" pouType="program"><interface>
<localVars><variable name="s"><type><string/></type><initialValue><simpleValue value="two words"/>
</initialValue></variable><variable name="n" address="%QW0"><type><INT/></type></variable></localVars>
</interface><body><ST>n := LEN(s);</ST></body></pou></pous>)")}}),
            "9");
}

TEST(VendorText, AProgramsOwnMinLeavesTheTimersAlone) {
  Machine machine("FUNCTION MIN : INT VAR_INPUT a, b : INT; END_VAR MIN := 7; END_FUNCTION" +
                  program_of("t : TON; n : INT;", "t(IN := TRUE, PT := T#1ms); n := MIN(1, 2);"));
  machine.scan(3);
  EXPECT_EQ(machine.get_all("t.ET n"), "T#1ms 7");
}

TEST(Unsupported, IsNamedInOneMessageThatSaysWhatToDo) {
  const auto pou = [](std::string_view rest) { return twincat("POU", "P", "PROGRAM P", rest); };
  const auto exported = [](std::string_view rest) {
    return plcopen(fmt::format("<pous><pou name='P' pouType='program'>{}</pou></pous>", rest));
  };
  const std::vector<std::pair<std::string, std::string>> cases{
      {pou("<Method><Implementation><CFC/></Implementation></Method>"), "5:26: error: P: CFC"},
      {exported("<actions><action name='A'><body><IL/></body></action></actions>"),
       "Instruction List is"},
      {"Mover VAR_INPUT n : INT; END_VAR n := 1;", "text outside a unit"},
      {"VAR_CONFIG Main.n : INT := 1; END_VAR", "initial values in VAR_CONFIG"},
      {pou(body("ADSLOGSTR(); DRAND(); ADSLOGSTR();")), "the source of ADSLOGSTR, DRAND\n"},
      {pou("<Implementation><CFC/></Implementation>"), "CFC and"},
      {exported("<body><IL/></body>"), "Instruction List is"},
      {exported("<body><ST/><addData><data><CFC/></data></addData></body>"), "CFC and"},
      {"IF Line.Go THEN n := 1; END_IF", "text outside a unit"},
      {"FUNCTION_BLOCK B VAR_GENERIC CONSTANT n : INT; END_VAR", "VAR_GENERIC"},
      {program_of("", "{{ LogMessage(); }}"), "C code"},
      {"IE_VER := 2.26;", "Rockwell"},
      {program_of("n : INT;", "<<<<<<< HEAD\nn := 1;\n=======\n>>>>>>> new"), "merge conflict"},
      {"<html/>", "this kind of XML"},
      {program_of("a : AXIS_REF; m : MC_TorqueControl;", "m(Axis := a);"), "MC_TorqueControl"},
      {program_of("m : Tc2_System.ADSREAD;", ""), "libraries"},
      {program_of("x : BOOL;", "IF x := TRUE THEN END_IF"), "within an expression"},
      {program_of("x : BOOL;", "__TRY x := TRUE; __CATCH __ENDTRY"), "__TRY"},
      {"FUNCTION_BLOCK \"Belt\" VAR n : INT; END_VAR BEGIN #n := 1; END_FUNCTION_BLOCK", "Siemens"},
      {program_of("n : INT;", "BEGIN\nn := 1;"), "Siemens"}};
  for (const auto& [source, name] : cases) {
    const std::string errors = errors_of(source);
    EXPECT_THAT(errors, testing::AllOf(HasSubstr(name), HasSubstr(" not supported; "))) << source;
    EXPECT_EQ(errors.find("error:"), errors.rfind("error:")) << errors;
  }
}

}  // namespace
}  // namespace vplc::st
