// A survey of a project's blockers, and the stand-ins that it drafts.
#include "st/survey/survey.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::ThrowsMessage;
using Kind = Blocker::Kind;

class Surveys : public testing::Test {
 protected:
  void save(const std::string& name, std::string_view content) {
    create_directories((folder_.path() / name).parent_path());
    write_file(folder_.path() / name, content);
  }

  const ProjectSurvey& look() { return found_ = survey({folder_.path()}, {}); }

  /// Each as "count problem @ first line".
  std::vector<std::string> blockers() {
    std::vector<std::string> lines;
    for (const Blocker& blocker : look().blockers) {
      EXPECT_THAT(blocker.remedy, Not(IsEmpty())) << blocker.problem;
      lines.push_back(fmt::format("{} {} @ {}", blocker.places.size(), blocker.problem,
                                  blocker.places.at(0).line));
    }
    return lines;
  }

  [[nodiscard]] std::string share() const {
    return fmt::format("{}/{}", found_.accepted, found_.statements);
  }

  /// Without its heading, and with single spaces.
  std::string draft(const std::string& name) {
    const std::string text = look().stand_ins.at(name + ".st");
    std::istringstream words(text.substr(text.find("{unfinished}") + 12));
    return fmt::to_string(
        fmt::join(std::vector<std::string>(std::istream_iterator<std::string>(words), {}), " "));
  }

  std::string refusal(Level rules = kNewestLevel) try {
    compile({folder_.path()}, {.dialect = {.rules = rules}});
    return "";
  } catch (const InputError& error) {
    return error.what();
  }

  TemporaryFolder folder_;
  ProjectSurvey found_;
};

TEST_F(Surveys, ASoundProjectHasNoBlockerAndOnlyItsOwnStatementsCount) {
  save("main.st", program_of("t : TON; c : CTU; n : INT;",
                             "t(IN := TRUE, PT := T#1s);\nIF t.Q THEN\nn := n + 1;\nEND_IF;"));
  EXPECT_THAT(blockers(), IsEmpty());
  EXPECT_EQ(share(), "3/3");
}

TEST_F(Surveys, NoBlockerHidesOneOfAnotherKind) {
  save("a.scl", "FUNCTION_BLOCK Old\nBEGIN\nx := 1; y := 2;\nEND_FUNCTION_BLOCK");
  save("b.il", "LD x");
  save("wide.st", std::string("\xFF\xFEP\0", 4));
  save("main.st", program_of("n : INT; v : Lib.FB_Valve; o : Old;",
                             "JMP there;\nn := 'text';\nv(Open := TRUE);\nJMP back;\nn := 1;\n"
                             "n := F_Scale(F_Scale(Gain));\no();"));
  EXPECT_THAT(blockers(), ElementsAre("1 Instruction List (.IL) is not supported @ 1",
                                      "1 Siemens SCL (.SCL) is not supported @ 1",
                                      HasSubstr("UTF-16"), "2 JMP is not supported @ 2",
                                      "2 nothing declares the function F_Scale @ 7",
                                      "1 nothing declares the block Lib.FB_Valve @ 1",
                                      "1 nothing declares the name Gain @ 7",
                                      AllOf(HasSubstr("expected INT"), HasSubstr("@ 3"))));
  EXPECT_EQ(share(), "1/9");
  EXPECT_EQ(found_.files, 4);
}

TEST_F(Surveys, GoesPastTheLimitOnErrors) {
  std::string body;
  for (int line = 0; line < 700; ++line) body += fmt::format("n := F_Lacks{0}_{0}_{0}();\n", line);
  save("main.st", program_of("n : INT;", body));
  EXPECT_EQ(look().blockers.size(), 700);
}

TEST_F(Surveys, LooksInsideWhatAMissingTypeSelectsOrHolds) {
  save("main.st",
       R"(FUNCTION_BLOCK Unit VAR_INPUT Mode : E_Mode; Speed : INT; END_VAR END_FUNCTION_BLOCK
PROGRAM Main VAR u : Unit; END_VAR
CASE u.Mode OF
  E_Mode.Manual: u.Speed := 5;
  E_Mode.Auto: u.Sped := 9;
END_CASE;
END_PROGRAM)");
  EXPECT_THAT(blockers(), ElementsAre("3 nothing declares the type E_Mode @ 1",
                                      "1 Unit has no member 'Sped' @ 5"));
  EXPECT_EQ(share(), "1/3");
}

TEST_F(Surveys, WhatWasNotReadIsNotAlsoListedAsMissing) {
  save("Limits.var", "VAR_GLOBAL High, Low : INT; END_VAR");
  save("buffer.st",
       "FUNCTION_BLOCK Buffer VAR_GENERIC CONSTANT N : INT; END_VAR\n"
       "METHOD Push x := 1; END_METHOD END_FUNCTION_BLOCK");
  save("main.st", program_of("b : Buffer; bad : ARRAY OF INT; n : INT;",
                             "b.Push(); n := Limits.High + Low; bad[1] := 0; n := 2;"));
  EXPECT_THAT(blockers(), ElementsAre(HasSubstr("(.VAR)"), HasSubstr("VAR_GENERIC"),
                                      HasSubstr("expected '['")));
  EXPECT_THAT(found_.stand_ins, IsEmpty());
  EXPECT_EQ(share(), "1/5");
}

TEST_F(Surveys, AMisspeltNameKeepsItsSuggestion) {
  save("main.st", program_of("Level : INT;", "Level := Levle;"));
  EXPECT_THAT(blockers(), ElementsAre(HasSubstr("Levle (did you mean 'Level'?)")));
}

TEST_F(Surveys, TasksAreCheckedBesideOtherBlockers) {
  save("main.st", program_of("n : INT;", "n := F_Lacks();") +
                      "\nCONFIGURATION C TASK T(INTERVAL := T#15ms); PROGRAM P WITH T : Main; "
                      "END_CONFIGURATION");
  ASSERT_EQ(look().blockers.size(), 2);
  EXPECT_EQ(found_.blockers[1].kind, Kind::setting);
}

TEST_F(Surveys, AnExportCountsItsRungsAndTheElementsThatAreNotRead) {
  save("line.L5X", R"(<RSLogix5000Content TargetType="Program"><Controller Name="C"><Tags>
<Tag Name="A" DataType="BOOL"/></Tags><Programs><Program Name="P" MainRoutineName="R"><Routines>
<Routine Name="R" Type="RLL"><RLLContent>
<Rung Number="0"><Text>XIC(A)OTE(A);</Text></Rung>
<Rung Number="1"><Text>IOT(A)IOT(A)XIC(Lacks)OTE(A);</Text></Rung>
<Rung Number="2"><Text>XIC(A)JSR(D,0);</Text></Rung><Rung Number="3"><Text>DCS(A);</Text></Rung></RLLContent></Routine>
<Routine Name="D" Type="SFC"><SFCContent><Step ID="0"/><Step ID="1"/></SFCContent>
</Routine></Routines></Program></Programs></Controller></RSLogix5000Content>)");
  EXPECT_THAT(blockers(), ElementsAre("2 the instruction IOT is not supported @ 5",
                                      HasSubstr("SFC"), HasSubstr("DCS"), HasSubstr("Lacks")));
  EXPECT_THAT(found_.blockers[2].remedy, HasSubstr("must stay on a safety controller"));
  EXPECT_EQ(found_.blockers[0].places[0].within, "P, routine R, rung 1, IOT(A)");
  EXPECT_EQ(share(), "2/6");
}

TEST_F(Surveys, ABlockIsDraftedFromItsCallsAndMembers) {
  save("main.st",
       program_of("v : FB_Valve := (Name := 'V1'); all : ARRAY[1..2] OF FB_Valve; t : TON;"
                  "r : REAL; n : UDINT;",
                  "v(Gain := 2.0, Delay := T#1s, Clock := t, Code => n, EN := TRUE);\n"
                  "all[1].Gain := r; v.Limits.High := r;\n"
                  "IF NOT v.Busy AND v.Flow > r THEN n := v.Reset(TRUE); END_IF;\n"
                  "v.Log(Text := v.Odd); r := v.Trend[n];"));
  EXPECT_EQ(draft("FB_Valve"),
            "FUNCTION_BLOCK FB_Valve "
            "VAR_INPUT Name : STRING(255); Gain : REAL; Delay : TIME; Limits : FB_Valve_Limits; "
            "END_VAR VAR_IN_OUT Clock : TON; END_VAR "
            "VAR_OUTPUT Code : UDINT; Busy : BOOL; Flow : REAL; Odd : __UNKNOWN; "
            "Trend : ARRAY[0..__UNKNOWN] OF REAL; END_VAR "
            "METHOD Reset : UDINT VAR_INPUT In1 : BOOL; END_VAR END_METHOD "
            "METHOD Log VAR_INPUT Text : __UNKNOWN; END_VAR END_METHOD END_FUNCTION_BLOCK "
            "TYPE FB_Valve_Limits : STRUCT High : REAL; END_STRUCT END_TYPE");
}

TEST_F(Surveys, FunctionsTypesAndValuesAreDrafted) {
  save("main.st", program_of("m : E_Mode; p : ST_Pid; id : T_NetId; r : LREAL;",
                             "m := eAuto; m := E_Mode.Manual; p.Gain := r; id := '1.2';\n"
                             "r := Maths.F_Root(Of_ := r) * PI; r := Maths.F_Root(r);"));
  EXPECT_THAT(draft("E_Mode"), HasSubstr("TYPE E_Mode : ( eAuto, Manual ); END_TYPE"));
  EXPECT_EQ(draft("ST_Pid"), "TYPE ST_Pid : STRUCT Gain : LREAL; END_STRUCT END_TYPE");
  EXPECT_EQ(draft("T_NetId"), "TYPE T_NetId : STRING(255); END_TYPE");
  EXPECT_EQ(draft("F_Root"), "FUNCTION F_Root : LREAL VAR_INPUT Of_ : LREAL; END_VAR END_FUNCTION");
  EXPECT_EQ(draft("PI"), "VAR_GLOBAL CONSTANT PI : LREAL := __UNKNOWN; END_VAR");
  EXPECT_THAT(found_.stand_ins.at("F_Root.st"), HasSubstr("{stand_in 'Maths'}"));
  EXPECT_EQ(found_.stand_ins.size(), 5);
}

TEST_F(Surveys, AMissingBaseGetsWhatItsExtensionsUse) {
  save("main.st", R"(FUNCTION_BLOCK Sealer EXTENDS FB_Module VAR n : INT; END_VAR
METHOD Start SUPER^.Start(); Step_ := n; Complete(); n := 1; END_METHOD END_FUNCTION_BLOCK
PROGRAM Main VAR s : Sealer; b : BOOL; END_VAR s(Enable := b); b := s.Ready; END_PROGRAM)");
  EXPECT_THAT(blockers(), ElementsAre("1 nothing declares the block FB_Module @ 1"));
  EXPECT_EQ(draft("FB_Module"),
            "FUNCTION_BLOCK FB_Module VAR_INPUT Enable : BOOL; Step_ : INT; END_VAR "
            "VAR_OUTPUT Ready : BOOL; END_VAR METHOD Start END_METHOD METHOD Complete END_METHOD "
            "END_FUNCTION_BLOCK");
}

void replace(std::string& text, std::string_view old, std::string_view with) {
  text.replace(text.find(old), old.size(), with);
}

TEST_F(Surveys, ADraftRunsOnlyOnceItIsFinishedAndHasCode) {
  save("main.st", program_of("d : Plant.Lib.FB_Double; n AT %QW0 : INT; k : INT := 4;",
                             "d(Given := k, Twice => n);"));
  std::string text = look().stand_ins.at("FB_Double.st");
  save("stand-ins/FB_Double.st", text);
  EXPECT_THAT(refusal(), HasSubstr("FB_Double.st:4:1: error: this stand-in is unfinished"));
  EXPECT_THAT(blockers(), ElementsAre("1 this stand-in is unfinished @ 4"));
  replace(text, "{unfinished}", "");
  for (const std::string_view empty : {"", ";", "// Later.\n"}) {
    std::string still = text;
    replace(still, "END_FUNCTION_BLOCK", fmt::format("{} END_FUNCTION_BLOCK", empty));
    save("stand-ins/FB_Double.st", still);
    EXPECT_THAT(refusal(), HasSubstr("the stand-in FB_Double is empty"));
  }
  replace(text, "END_FUNCTION_BLOCK", "Twice := 2 * Given; END_FUNCTION_BLOCK");
  save("stand-ins/FB_Double.st", text);
  EXPECT_THAT(blockers(), IsEmpty());
  EXPECT_EQ(share(), "1/1");
  std::ostringstream out;
  run_offline(*compile({folder_.path()}, {}), {.scans = 1}, out);
  EXPECT_EQ(out.str(), "cycle,n\n1,8\n");
  EXPECT_THAT(refusal(Level::k0_7), HasSubstr("vplc upgrade --commit"));
}

TEST_F(Surveys, EachMethodOfAStandInNeedsCode) {
  save("main.st", program_of("l : FB_Log;", "l.Put(); l.Flush();"));
  save("log.st",
       "{stand_in}\nFUNCTION_BLOCK FB_Log METHOD Put RETURN; END_METHOD\n"
       "METHOD Flush END_METHOD END_FUNCTION_BLOCK");
  EXPECT_THAT(blockers(), ElementsAre("1 the stand-in FB_Log.Flush is empty @ 3"));
}

TEST_F(Surveys, ALibrarysNameQualifiesOnlyWhatItsStandInsDeclare) {
  save("lib.st",
       "{stand_in 'Lib'}\nTYPE E_Side : (Left_, Right_); END_TYPE\n"
       "FUNCTION F_One : INT F_One := 1; END_FUNCTION");
  const std::string own = "FUNCTION_BLOCK Own END_FUNCTION_BLOCK\n";
  save("main.st", own + program_of("s : lib.E_Side; n : INT;",
                                   "s := Lib.E_Side.Right_; s := Lib.Left_; n := LIB.F_One();"));
  EXPECT_EQ(refusal(), "");
  save("main.st", own + program_of("o : Lib.Own;", ""));
  EXPECT_THAT(refusal(), HasSubstr("vendors' libraries are not supported"));
  save("main.st", own + program_of("s : Other.E_Side;", ""));
  EXPECT_THAT(refusal(), HasSubstr("vendors' libraries are not supported"));
  save("main.st", program_of("Lib : STRUCT F_One : INT; END_STRUCT;", ""));
  EXPECT_THAT(refusal(), HasSubstr("'Lib' is also the name of a stand-in's library"));
  save("lib.st", "{stand_in Lib}\n");
  EXPECT_THAT(refusal(), HasSubstr("write {stand_in}, or {stand_in 'Library'}"));
}

TEST_F(Surveys, APragmaOfTheUsersOwnMakesNoStandIn) {
  save("main.st", "{stand_in_review}\n{unfinished}\n" + program_of("n : INT;", ""));
  EXPECT_EQ(refusal(Level::k0_7), "");
}

TEST_F(Surveys, APathThatIsNotThereIsNoBlocker) {
  EXPECT_THAT([&] { survey({folder_.path() / "gone"}, {}); },
              ThrowsMessage<InputError>(HasSubstr("gone")));
}

TEST_F(Surveys, SuggestOnlyForTheFirstOfManyUnknownNames) {
  std::string variables;
  std::string body;
  for (int at = 0; at < 3000; ++at) {
    variables += fmt::format("Level{} : INT;\n", at);
    body += fmt::format("Level{0} := Levl{0};\n", at);
  }
  save("main.st", program_of(variables, body));
  const auto suggests = [](const Blocker& blocker) {
    return (blocker.problem + blocker.remedy).find("did you mean") != std::string::npos;
  };
  EXPECT_EQ(look().blockers.size(), 3000);
  // Each compares its name with all 3,000.
  EXPECT_THAT(std::ranges::count_if(found_.blockers, suggests),
              AllOf(testing::Gt(50), testing::Lt(400)));
}

TEST_F(Surveys, NoNameOfTheProgramsOwnHidesAStandIns) {
  save("lib.st",
       "{stand_in 'Lib'}\nVAR_GLOBAL CONSTANT Top : INT := 3; END_VAR VAR_GLOBAL Count : INT; "
       "END_VAR\nFUNCTION Scale : INT VAR_INPUT x : INT; END_VAR Scale := 10 * x; END_FUNCTION\n");
  for (const std::string suffix : {"", "2"}) {
    save("main.st",
         fmt::format("FUNCTION_BLOCK B VAR Top{0}, Count{0} : INT := 9; Row : ARRAY[1..Lib.Top] OF "
                     "INT; Text : STRING(Lib.Top); n : INT := Lib.Top; END_VAR\n"
                     "METHOD Scale{0} : INT VAR_INPUT x : INT; END_VAR END_METHOD\n"
                     "CASE n OF 1: n := 0; Lib.Top: Lib.Count := Lib.Scale(Lib.Top); END_CASE;\n"
                     "END_FUNCTION_BLOCK\n",
                     suffix) +
             program_of("Own : B; q AT %QW0 : INT;", "Own(); q := Count + SIZEOF(Own.Row);"));
    std::stringstream out;
    run_offline(*compile({folder_.path()}, {}), {.scans = 1}, out);
    EXPECT_EQ(out.str(), "cycle,q\n1,36\n") << suffix;
  }
}

TEST_F(Surveys, AStepMaySetAStandInsVariable) {
  save("lib.st", "{stand_in 'Lib'}\nVAR_GLOBAL Horn AT %QX0.0 : BOOL; END_VAR\n");
  save("main.st", program_of("Horn : BOOL;", "INITIAL_STEP First: Lib.Horn(N); END_STEP"));
  std::stringstream out;
  run_offline(*compile({folder_.path()}, {}), {.scans = 1}, out);
  EXPECT_THAT(out.str(), testing::EndsWith("\n1,1\n"));
}

TEST_F(Surveys, AStandInDoesNotAnswerForAnotherLibrary) {
  const std::string units =
      "FUNCTION FLOOR : INT VAR_INPUT x : LREAL; END_VAR RETURN; END_FUNCTION\n"
      "FUNCTION_BLOCK TON RETURN; END_FUNCTION_BLOCK\n";
  for (const auto& [variables, body] :
       {std::pair("x : LREAL;", "x := Tc2_Math.FLOOR(x);"), {"t : Tc2_Standard.TON;", "t();"}}) {
    save("main.st", program_of(variables, body));
    save("lib.st", "{stand_in 'Basics'}\n" + units);
    EXPECT_THAT(refusal(), HasSubstr("another library's stand-in"));
    save("lib.st", "{stand_in 'Tc2_Math'}\n{stand_in 'Tc2_Standard'}\n" + units);
    EXPECT_EQ(refusal(), "");
  }
}

TEST_F(Surveys, AnUnfinishedStandInIsRefusedWithAnyLineEnds) {
  save("main.st", program_of("n : INT;", ""));
  for (const char* end : {"\n", "\r\n", "\r"}) {
    save("lib.st",
         fmt::format("{{stand_in}}{0}{{unfinished}}{0}FUNCTION F : INT RETURN; END_FUNCTION", end));
    EXPECT_THAT(refusal(), HasSubstr("lib.st:2"));
  }
}

TEST_F(Surveys, AgreeWithARunOnALibrarysTypeThatNothingUses) {
  const auto project = [](const char* variables) {
    return "{tool 'twincat'}\nFUNCTION_BLOCK Spare VAR Dice : Tc2_System.DRAND; END_VAR "
           "END_FUNCTION_BLOCK\n" +
           program_of(variables, "") +
           "\nCONFIGURATION C TASK T(INTERVAL := T#10ms); PROGRAM P WITH T : Main; "
           "END_CONFIGURATION";
  };
  save("main.st", project("n : INT;"));
  EXPECT_THAT(blockers(), IsEmpty());
  EXPECT_EQ(refusal(), "");
  EXPECT_THAT(refusal(Level::k0_8), HasSubstr("libraries are not supported"));
  save("main.st", project("s : Spare;"));
  EXPECT_THAT(refusal(), HasSubstr("libraries are not supported"));
}

}  // namespace
}  // namespace vplc::st
