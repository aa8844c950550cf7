// `vplc run --expect`, and a FUNCTION_BLOCK that runs by itself.
#include <fstream>
#include <sstream>

#include "st/machine.hpp"
#include "st/offline/run.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;

constexpr const char* kAdder = R"(FUNCTION_BLOCK Adder
  VAR_INPUT n : INT; END_VAR VAR_IN_OUT sum : DINT; END_VAR
  VAR_OUTPUT half : REAL; odd : BOOL; END_VAR VAR text : STRING; END_VAR
  sum := sum + n; half := sum / 2.0; odd := sum.0; text := SEL(odd, 'even', '');
)";

class Expect : public testing::Test {
 protected:
  /// What the run prints, or else why it ends.
  std::string run(const std::string& results, const std::string& more = "END_FUNCTION_BLOCK",
                  const std::string& name = "") {
    OfflineRun run{.inputs = folder_.path() / "in.csv",
                   .expected = folder_.path() / "out.csv",
                   .tolerance = tolerance_};
    std::ofstream(run.inputs) << "n\n2\n1\n3\n";
    std::ofstream(run.expected) << results;
    std::ostringstream out;
    try {
      run_offline(*compile_text(kAdder + more, {.program_name = name, .runs_blocks = true}), run,
                  out);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return out.str();
  }

  Tolerance tolerance_;

 private:
  TemporaryFolder folder_;
};

constexpr const char* kPrinted = "cycle,sum,half,odd\n1,2,1.0,0\n2,3,1.5,1\n3,6,3.0,0\n";

TEST_F(Expect, AllowsOnlyRealsTheirTolerance) {
  EXPECT_THAT(run("cycle,half\n3,3.01\n"), HasSubstr("3.01 was expected"));
  tolerance_ = {.difference = 0.02};
  EXPECT_EQ(run("cycle,half\n3,3.01\n"), kPrinted);
  EXPECT_THAT(run("cycle,half\n3,2.97\n"), HasSubstr("2.97 was expected"));
  tolerance_ = {.share = 0.5};
  EXPECT_EQ(run("cycle,half\n3,5.9\n"), kPrinted);
  EXPECT_THAT(run("cycle,half\n3,1.9\n"), HasSubstr("1.9 was expected"));
  EXPECT_THAT(run("cycle,sum\n3,7\n"), HasSubstr("7 was expected"));
}

TEST_F(Expect, PassesWhatWasPrintedAndWhatASpreadsheetMakesOfIt) {
  EXPECT_EQ(run(kPrinted), kPrinted);
  EXPECT_EQ(run("\xEF\xBB\xBFHALF;odd;text;sum.1\r\n1;FALSE;even;1\r\n1,50;TRUE;'';\r\n;0;;\r\n"),
            kPrinted);
  EXPECT_EQ(run("cycle,sum\n3,6\n"), kPrinted);
}

TEST_F(Expect, NamesTheFirstScanAndVariableThatDiffer) {
  EXPECT_THAT(run("sum,half\n2,1\n3,1.6\n7,3\n"),
              HasSubstr("out.csv:3: in cycle 2, half is 1.5, but 1.6 was expected"));
  EXPECT_THAT(run("cycle,sum.2\n3,0\n"), HasSubstr("sum.2 is TRUE, but FALSE"));
}

TEST_F(Expect, RefusesATableThatDoesNotFitTheRun) {
  EXPECT_THAT(run("sum\n2\n3\n"), HasSubstr("ends with cycle 2, but the run ends with cycle 3"));
  EXPECT_THAT(run("sum\n2\n3\n6\n6\n"), HasSubstr("ends with cycle 4, but"));
  EXPECT_THAT(run("cycle\n1\n2\n3\n"), HasSubstr("no value to compare"));
  EXPECT_THAT(run("cycle,sum\n3,6\n2,3\n"), HasSubstr("out.csv:3: cycle must be a number above 3"));
  EXPECT_THAT(run("summ\n1\n"), HasSubstr("there is no variable 'summ'"));
}

TEST_F(Expect, RunsABlockWithMethodsOrBesideAProgram) {
  EXPECT_EQ(run(kPrinted, "METHOD Clear sum := 0; END_METHOD END_FUNCTION_BLOCK"), kPrinted);
  const std::string main =
      "END_FUNCTION_BLOCK " + program_of("a : Adder; s : DINT;", "a(sum := s);");
  EXPECT_EQ(run(kPrinted, main, "adder"), kPrinted);
  EXPECT_THAT(run(kPrinted, "END_FUNCTION_BLOCK FUNCTION_BLOCK Other END_FUNCTION_BLOCK"),
              HasSubstr("name a FUNCTION_BLOCK (Adder, Other) with --program"));
}

TEST(Controller, NeverRunsABlockByItself) {
  EXPECT_THAT(errors_of(kAdder), HasSubstr("there is no PROGRAM to run"));
}

}  // namespace
}  // namespace vplc::st
