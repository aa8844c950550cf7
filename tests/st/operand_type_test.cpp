// The types in which operands and arguments are taken.
#include <gtest/gtest-spi.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string after_scan(const std::string& source, const std::string& tags) {
  Machine machine(source);
  const std::string fault = machine.scan();
  return fault.empty() ? machine.get_all(tags) : fault;
}

TEST(Comparisons, WithARealKeepTheDigitsOfTheLeftSide) {
  const std::string source = program_of(
      "Start : UDINT := 4000000000; Total : UDINT := 4000000129; Dose : REAL := 0.25;"
      "n : INT := 10; early, done, one : BOOL;",
      "early := Total * 0.001 - Start * 0.001 >= Dose; Total := Start + 251;"
      "done := Total * 0.001 - Start * 0.001 >= Dose;"
      "one := EXP(n * 20.0) / EXP(n * 20.0) > Dose;");
  EXPECT_EQ(after_scan(source, "early done one"), "FALSE TRUE TRUE");
}

TEST(KnownBugComparison, OfARealMeansTheSameOnBothSides) {
  const std::string both =
      after_scan(program_of("Level : REAL := 0.7; Tenths : INT := 7; a, b : BOOL;",
                            "a := Level >= Tenths / 10.0; b := Tenths / 10.0 <= Level;"),
                 "a b");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(both, "TRUE TRUE"), "TRUE FALSE");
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
