// The types in which operands and arguments are taken.
#include <gtest/gtest-spi.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string after_scan(const std::string& source, const std::string& tags,
                       Rules rules = Rules::present) {
  Machine machine(source, {.dialect = {.rules = rules}});
  const std::string fault = machine.scan();
  return fault.empty() ? machine.get_all(tags) : fault;
}

TEST(Comparisons, OfARealMeanTheSameOnBothSides) {
  const std::string source = program_of(
      "Level : REAL := 0.7; Fine : LREAL := 1; k : INT := 1; Tenths : INT := 7; a, b, c, d : BOOL;",
      "a := SEL(k > 0, 0.5, 0.7) <= Level; b := MUX(k, 0.5, 0.7) = Level;"
      "c := Tenths / 10.0 <= Level; d := Fine * (Tenths / 10.0) > Level;");
  EXPECT_EQ(after_scan(source, "a b c d"), "TRUE TRUE TRUE TRUE");
  EXPECT_EQ(after_scan(source, "a b c d", Rules::second), "FALSE FALSE FALSE TRUE");
}

TEST(KnownBugInOut, KeepsALongerStringWhole) {
  const std::string source =
      "FUNCTION Append : BOOL VAR_IN_OUT s : STRING(4); END_VAR s := CONCAT(s, 'x'); "
      "END_FUNCTION " +
      program_of("long : STRING(9) := 'abcdef'; short : STRING(4);",
                 "Append(long); Append(short);");
  EXPECT_THAT(compile_text(source)->warnings(),
              ElementsAre(HasSubstr("'s' has room for 4 characters and this has 9")));
  const std::string text = after_scan(source, "long");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(text, "'abcdefx'"), "'abcd'");
}

TEST(KnownBugShift, TakesASumBeforeItWraps) {
  const std::string mean =
      after_scan(program_of("a, b : INT := 27648; Mean : INT;", "Mean := SHR(a + b, 1);"), "Mean");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mean, "27648"), "-5120");
}

}  // namespace
}  // namespace vplc::st
