// What a project's files say besides its code is followed, or refused.
#include "base/error.hpp"
#include "base/file.hpp"
#include "st/drawings.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"

namespace vplc::st {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

void expect_listed(const Machine& machine) {
  EXPECT_THAT(machine.program().changes(), Contains(EndsWith("(since 0.7.0)")));
}

/// The outputs of one scan, or the errors.
std::string run_folder(const std::vector<std::pair<std::string, std::string>>& files) {
  const TemporaryFolder folder;
  for (const auto& [name, text] : files) {
    create_directories((folder.path() / name).parent_path());
    write_file(folder.path() / name, text);
  }
  std::stringstream out;
  try {
    run_offline(*compile({folder.path()}, {}), {.scans = 1}, out);
  } catch (const InputError& error) {
    return error.what();
  }
  return out.str();
}

std::string with(std::string text, std::string_view after, std::string_view more) {
  return text.insert(text.rfind(after) + after.size(), more);
}

TEST(Externals, CannotClaimARetentionThatTheirGlobalLacks) {
  const auto errors = [](std::string_view global, std::string_view external) {
    return errors_of(fmt::format(
        "VAR_GLOBAL {} g : INT; END_VAR PROGRAM P VAR_EXTERNAL {} g : INT; END_VAR END_PROGRAM",
        global, external));
  };
  EXPECT_THAT(errors("", "RETAIN"), HasSubstr("put RETAIN on its VAR_GLOBAL"));
  EXPECT_THAT(errors("RETAIN", "NON_RETAIN"), HasSubstr("'g' is retained"));
  EXPECT_EQ(errors("RETAIN", "RETAIN"), "");
}

TEST(OpenPlcGlobals, HaveTheirFlags) {
  const auto run = [](const std::string& flag, std::string_view claim) {
    return run_folder(
        {{"project.json", R"({"data": {"configuration": {"resource": {
        "globalVariables": [{"name": "g", "type": {"value": "INT"}, "flag": ")" +
                              flag + "\"}]}}}}"},
         {"pous/p.st", fmt::format("PROGRAM P VAR_EXTERNAL {} g : INT; END_VAR VAR q AT %QW0 : "
                                   "INT; END_VAR g := 5; q := g; END_PROGRAM",
                                   claim)}});
  };
  EXPECT_THAT(run("retain", "RETAIN"), EndsWith("1,5\n"));
  EXPECT_THAT(run("retain", "NON_RETAIN"), HasSubstr("'g' is retained"));
  EXPECT_THAT(run("constant", ""), HasSubstr("constant"));
  EXPECT_THAT(run("shared", ""), HasSubstr("the flag 'shared' is not supported"));
}

TEST(InhibitedLogic, IsPrescannedButNotScanned) {
  for (const bool by_task : {true, false}) {
    Machine machine(l5x::Project{
        .tags = l5x::saved("Fan", "BOOL", "1"),
        .routines = l5x::ladder({"NOP()"}),
        .other_programs = fmt::format("<Program Name='Q' MainRoutineName='Main' "
                                      "Disabled='{}'><Routines>{}</Routines></Program>",
                                      !by_task, l5x::ladder({"OTE(Fan)"})),
        .other_tasks = fmt::format("<Task Name='U' Type='PERIODIC' Rate='10' "
                                   "InhibitTask='{}'><ScheduledPrograms><ScheduledProgram "
                                   "Name='Q'/></ScheduledPrograms></Task>",
                                   by_task)}
                        .text());
    ASSERT_EQ(machine.scan(2), "");
    EXPECT_EQ(machine.get("Fan"), "FALSE");
    expect_listed(machine);
  }
}

TEST(ExportedTasks, TakeTheirIntervalAndKindFromTheirSettings) {
  Drawing d;
  d.write(d.read("n + 1"), "n");
  const auto project = [&](std::string_view settings) {
    return with(d.exported(), "</types>",
                fmt::format("<configuration><resource><task name='T' interval='PT0S'><pouInstance "
                            "name='Main'/><addData><data><TaskSettings "
                            "{}/></data></addData></task></resource></configuration>",
                            settings));
  };
  for (const char* settings : {"Interval='30000' IntervalUnit='us'", "Interval='t#30ms'"}) {
    Machine machine(project(settings));
    ASSERT_EQ(machine.scan(6), "");
    EXPECT_EQ(machine.get("n"), "2");
    expect_listed(machine);
  }
  EXPECT_THAT(errors_of(project("KindOfTask='Status'")), HasSubstr("not supported"));
}

TEST(ExportedInterfaces, KeepTheirBase) {
  const std::string project = with(
      Drawing().exported(), "</types>",
      "<Interface name='Base'><Methods><Method name='Halt'/></Methods></Interface>"
      "<Interface name='More'><Inheritance><Extends>Base</Extends></Inheritance></Interface>"
      "<pou name='User' pouType='functionBlock'><interface><localVars><variable name='i'><type>"
      "<derived "
      "name='More'/></type></variable></localVars></interface><body><ST>i.Halt();</ST></body></"
      "pou>");
  EXPECT_EQ(errors_of(project), "");
}

TEST(ExcludedCode, IsLeftOutOfAnExport) {
  expect_listed(Machine(
      with(Drawing().exported(), "</pou>",
           "<pou name='Tally' pouType='functionBlock'><addData><data><BuildProperties>"
           "<ExcludeFromBuild>true</ExcludeFromBuild></BuildProperties></data></addData></pou>")));
}

TEST(ExcludedCode, IsLeftOutOfATwinCatFolder) {
  const auto part = [](std::string_view kind, std::string_view name, std::string_view heading,
                       std::string_view code, std::string_view members = "") {
    return fmt::format(
        "<{0} "
        "Name='{1}'><Declaration>{2}</Declaration><Implementation><ST>{3}</ST></"
        "Implementation>{4}</{0}>",
        kind, name, heading, code, members);
  };
  const auto file = [](const std::string& unit) {
    return "<TcPlcObject>" + unit + "</TcPlcObject>";
  };
  const auto speed = [&](const char* code) {
    return part("Method", "Speed", "METHOD Speed : INT", code);
  };
  const auto mark = [](std::string_view kind, std::string_view name, bool is_out) {
    return fmt::format("<{0} Include='{1}'><ExcludeFromBuild>{2}</ExcludeFromBuild></{0}>", kind,
                       name, is_out);
  };
  const std::string base = file(part("POU", "Fan", "FUNCTION_BLOCK Fan", "", speed("Speed := 3;")));
  EXPECT_THAT(
      run_folder(
          {{"Fan.TcPOU", base},
           {"spare/Fan.TcPOU", base},
           {"units/Copy.TcPOU", base},
           {"spare/Big.TcPOU",
            file(part("POU", "Big", "FUNCTION_BLOCK Big EXTENDS Fan", "", speed("Speed := 9;")))},
           {"MAIN.TcPOU",
            file(part("POU", "MAIN", "PROGRAM MAIN VAR f : Big; q AT %QW0 : INT; END_VAR",
                      "q := f.Speed();"))},
           {"Hall.plcproj", "<Project><ItemGroup>" + mark("Folder", "Spare", true) +
                                mark("Compile", "spare\\Big.TcPOU", false) +
                                mark("Compile", "units\\Copy.TcPOU", true) +
                                mark("SubObject", "Big.Speed", true) + "</ItemGroup></Project>"}}),
      EndsWith("1,3\n"));
}

TEST(FallingEdges, DoNotFireAtTheStartInOpenPlc) {
  Drawing d;
  d.coil(d.contact(d.rail(), "a", "edge='falling'"), "q");
  const std::string head =
      "{tool 'openplc'} FUNCTION_BLOCK Own VAR_INPUT CLK : BOOL F_EDGE; END_VAR VAR_OUTPUT Q : "
      "BOOL; END_VAR Q := CLK; END_FUNCTION_BLOCK ";
  for (const std::string& source :
       {d.project(), head + program_of("a, q : BOOL; e : F_TRIG;", "e(CLK := a, Q => q);"),
        head + program_of("a, q : BOOL; e : Own;", "e(CLK := a, Q => q);")}) {
    Machine machine(source);
    EXPECT_EQ(machine.trace("a", "0 1 0 0", "q"), "0 0 1 0") << source;
    expect_listed(machine);
  }
}

/// `a` sets `p`. A later rung, which is drawn above that one, copies `source` to `q`.
std::string rungs_upwards(std::string_view source, std::string_view comment,
                          std::string_view saved = "2024-06-01") {
  Drawing d;
  d.y = 500;
  d.coil(d.contact(d.rail(), "a"), "p");
  d.y = 0;
  d.coil(d.contact(d.rail(), source), "q");
  d.add("comment", "", fmt::format("<content><p>{}</p></content>", comment));
  return with(d.project(), "</types>",
              fmt::format("<contentHeader modificationDateTime='{}'/>", saved));
}

TEST(OrderOfRungs, MustBeStatedWhereTheEditorsWouldGiveOtherValues) {
  EXPECT_THAT(errors_of(rungs_upwards("p", "")), HasSubstr("set order = \"file\""));
  EXPECT_THAT(errors_of(rungs_upwards("p", "{order 'file'} {order 'position'}")),
              HasSubstr("one {order}"));
  EXPECT_EQ(errors_of(rungs_upwards("a", "")), "");
  EXPECT_EQ(errors_of(rungs_upwards("p", "", "2021-06-01")), "");
  EXPECT_EQ(Machine(rungs_upwards("p", "{order 'position'}")).trace("a", "1 1", "q"), "0 1");
  Machine saved(rungs_upwards("p", "{order 'file'}"));
  EXPECT_EQ(saved.trace("a", "1 1", "q"), "1 1");
  expect_listed(saved);
}

TEST(OrderOfRungs, MayBeStatedOutsideTheFile) {
  const auto stated = [](std::string_view setting, std::string_view word) {
    CompileOptions options;
    options.dialect.choose(setting, word);
    return options;
  };
  const std::string project = rungs_upwards("p", "");
  EXPECT_EQ(Machine(project, stated("order", "position")).trace("a", "1 1", "q"), "0 1");
  EXPECT_EQ(Machine(project, stated("tool", "beremiz")).trace("a", "1 1", "q"), "0 1");
  EXPECT_EQ(Machine(project, stated("order", "file")).trace("a", "1 1", "q"), "1 1");
  EXPECT_EQ(
      Machine(rungs_upwards("p", "", "2021-06-01"), stated("order", "file")).trace("a", "1 1", "q"),
      "1 1");
  EXPECT_THAT(errors_of(rungs_upwards("p", "{order 'file'}"), stated("order", "position")),
              HasSubstr("one {order}"));
  EXPECT_THROW(stated("order", "top"), InputError);
}

TEST(Table, HasItsRowsOfEmptyCellsUpToTheLastValue) {
  const auto program = compile_text(program_of("a, b : INT; q AT %QW0 : INT;", "q := a + b;"));
  const TemporaryFolder folder;
  const OfflineRun run{.inputs = folder.path() / "in.csv"};
  std::stringstream out;
  write_file(run.inputs, "a,b\n1,2\n,\n,\n");
  run_offline(*program, run, out);
  EXPECT_EQ(out.str(), "cycle,q\n1,3\n");
  write_file(run.inputs, "a,b\n1,2\n,\n3,4\n");
  EXPECT_THAT([&] { run_offline(*program, run, out); },
              testing::ThrowsMessage<InputError>(HasSubstr("in.csv:3: a has no value")));
}

TEST(OpenPlc3, SkipsADivisionByZeroAndAChoicePastTheEnd) {
  for (const bool divides : {true, false}) {
    Drawing drawn;
    std::vector<Drawing::Input> inputs{
        {"EN", drawn.rail()}, {divides ? "IN2" : "K", drawn.read("m")}, {"IN1", drawn.read("12")}};
    if (!divides) inputs.push_back({"IN0", drawn.read("5")});
    const auto outputs = drawn.block(divides ? "DIV" : "MUX", inputs, "ENO OUT");
    drawn.coil(outputs[0], "q");
    drawn.write(outputs[1], "n");
    Machine machine(drawn.project());
    EXPECT_EQ(machine.trace("m", divides ? "1 0" : "1 2", "q"), "1 0");
    EXPECT_EQ(machine.get("n"), "12");
  }
}

}  // namespace
}  // namespace vplc::st
