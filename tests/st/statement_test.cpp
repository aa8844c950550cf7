#include <fmt/core.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

TEST(Statement, IfAndCaseTakeOneBranch) {
  Machine machine(program_of("n, size, kind : INT; END_VAR VAR CONSTANT Ten : INT := 10;", R"(
    IF n < 0 THEN size := 1; ELSIF n < 5 THEN size := 2; ELSIF n < 50 THEN size := 3; ELSE size := 4; END_IF
    CASE n OF
      -5..-1: kind := 1;
      0, 2, 4: kind := 2;
      7: ;
      Ten..Ten + 2: kind := 3;
    ELSE kind := 4;
    END_CASE)"));
  EXPECT_EQ(machine.trace("n", "-1 4 5 50", "size"), "1 2 3 4");
  EXPECT_EQ(machine.trace("n", "-5 2 7 12 13", "kind"), "1 2 2 3 4");
}

TEST(Statement, ForEndsAtTheLimitsOfItsType) {
  Machine machine(program_of("s : SINT; u : USINT; l : LINT; ul : ULINT; a, b, c, d, e : INT;", R"(
    FOR s := 120 TO 127 DO a := a + 1; END_FOR;
    FOR u := 5 TO 0 BY -2 DO b := b + 1; END_FOR;
    FOR l := 9223372036854775806 TO 9223372036854775807 DO c := c + 1; END_FOR;
    FOR ul := 18446744073709551610 TO 18446744073709551615 BY 4 DO d := d + 1; END_FOR;
    FOR u := 0 TO 1000 DO e := e + 1; END_FOR;)"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("a b c d e s"), "8 3 2 2 256 -128");
}

TEST(Statement, ForReadsItsEndOnceAndObeysAChangedCounter) {
  Machine machine(program_of("i, j, k, m, a, b, c, d : INT; last : INT := 3; down : INT := -3;", R"(
    FOR i := 1 TO last DO last := 100; a := a + 1; END_FOR;
    FOR j := 1 TO 10 DO j := j + 4; b := b + 1; END_FOR;
    FOR k := 5 TO 4 DO c := 1; END_FOR;
    FOR m := 9 TO 3 BY down DO d := d + m; END_FOR;)"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("a i b c k d"), "3 4 2 0 5 18");
}

TEST(Statement, ExitContinueAndReturn) {
  Machine machine(program_of("i, j, sum, n, r, after : INT;", R"(
    FOR i := 1 TO 10 DO
      CASE i OF 2: CONTINUE; 5: EXIT; END_CASE;
      FOR j := 1 TO 9 DO IF j = 3 THEN EXIT; END_IF; sum := sum + i; END_FOR;
    END_FOR;
    WHILE n < 7 DO n := n + 2; END_WHILE;
    REPEAT r := r + 1; CONTINUE; r := 100; UNTIL r >= 3 END_REPEAT;
    IF sum > 0 THEN RETURN; END_IF;
    after := 1;)"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("sum i n r after"), "16 5 8 3 0");
}

TEST(Statement, PartsOfWordsAndStringsCanBeWritten) {
  Machine machine(program_of(
      "w : WORD := 16#FFFF; d : DINT; s : STRING := 'abc'; END_VAR VAR CONSTANT Top : INT := 31;",
      "w.0 := FALSE; w.%B1 := 1; d.Top := TRUE; s[2] := 'X'; s := CONCAT(RIGHT(s, 2), s);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("w d s"), "510 -2147483648 'XcaXc'");
}

TEST(Statement, DatesSplitIntoFields) {
  Machine machine(program_of("y, mo, d, h, mi, s, ms : INT;",
                             "SPLIT_DT(DT#1900-03-01-04:05:06.7, y, mo, d, h, mi, s, ms);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("y mo d h mi s ms"), "1900 3 1 4 5 6 700");
}

TEST(Statement, ALongBodyMeansTheSameWhenItIsDivided) {
  std::string many;
  for (int at = 0; at < 600; ++at) many += "t := t + i; total := total + 1;\n";
  Machine machine(
      "FUNCTION Long : DINT VAR_IN_OUT total : DINT; END_VAR VAR i, t : DINT; END_VAR FOR i := 1 "
      "TO 9 DO " +
      many + "IF i = 2 THEN CONTINUE; END_IF; Long := t; IF i = 3 THEN RETURN; END_IF;" + many +
      "END_FOR; END_FUNCTION" + program_of("total, result : DINT;", "result := Long(total);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("total result"), "2400 4200");
}

TEST(Fault, NamesItsLineAndKeepsEarlierWrites) {
  Machine machine(
      program_of("which, done, zero, n : INT; a : ARRAY[-1..1] OF INT; p : REF_TO INT; small : "
                 "INT(0..9); big : ULINT := 18446744073709551615; d : DATE;",
                 R"(done := which; CASE which OF
1: n := 1 / zero;
2: n := 1 / (5 MOD zero);
3: a[which - 1] := 1;
4: n := a[big];
5: n := p^;
6: p := 16#7FFFFFFF; p^ := 1;
7: small := which + 3;
8: n := MUX(which, 1, 2);
9: WHILE TRUE DO n := n + 1; END_WHILE;
10: FOR n := 1 TO 2 BY zero DO END_FOR;
11: d := CONCAT_DATE(2023, 2, which + 18);
END_CASE; done := 0;)"));
  int which = 0;
  for (const std::string_view expected :
       {"3:9: division by zero", "4:9: division by zero", "5:6: index out of range",
        "6:11: index out of range", "7:9: this reference is NULL",
        "8:22: this reference is NULL, or points outside", "9:13: value out of range",
        "10:9: index out of range",
        "11:4: this loop took the scan over its budget of 1000000 steps", "12:5: this loop",
        "13:10: value out of range"}) {
    machine.set("which", std::to_string(++which));
    EXPECT_THAT(machine.scan(), testing::StartsWith(std::string(expected)));
    EXPECT_EQ(machine.get("done"), std::to_string(which));
  }
}

TEST(Fault, AGuardProtectsTheRestOfItsCondition) {
  Machine machine(program_of(
      "i : INT := 4; zero, n : INT; a : ARRAY[1..3] OF INT; x, y : BOOL;",
      "x := i <= 3 AND a[i] > 0; y := zero = 0 OR 1 / zero > 0; n := SEL(zero = 0, 1 / zero, 9);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("x y n"), "FALSE TRUE 9");
}

TEST(Fault, TheBudgetCountsRoundsOfAllLoopsInOneScan) {
  Machine machine(
      program_of("i, j, n : INT;", "FOR i := 1 TO 10 DO\nFOR j := 1 TO n DO END_FOR; END_FOR;"),
      {.step_budget = 100});
  machine.set("n", "9");
  EXPECT_EQ(machine.scan(3), "");
  machine.set("n", "10");
  EXPECT_THAT(machine.scan(), testing::StartsWith("3:1: this loop"));
}

TEST(Fault, TheBudgetIsExactWhereTheCompilerCanCountTheRounds) {
  const std::string source =
      "FUNCTION F : INT VAR j : INT; END_VAR FOR j := 9 TO 1 BY -2 DO END_FOR; END_FUNCTION" +
      program_of("i : SINT; last : DINT := 1000;", "FOR i := 118 TO last DO F(); F(); END_FOR;");
  EXPECT_EQ(Machine(source, {.step_budget = 110}).scan(), "");
  EXPECT_THAT(Machine(source, {.step_budget = 109}).scan(), testing::HasSubstr("over its budget"));
}

TEST(Statement, ALongCaseTakesTheRightArm) {
  std::string arms;
  for (int label = -200; label < 200; ++label) arms += fmt::format("{0}: n := {0} * 2; ", label);
  Machine machine(
      program_of("which, n, i : INT;", "FOR i := 1 TO 2 DO CASE which OF " + arms +
                                           "200: n := i; EXIT; 201: n := i; 202: n := 7; RETURN; "
                                           "ELSE n := 9; END_CASE; END_FOR; n := n + 1;"));
  EXPECT_EQ(machine.trace("which", "-200 -1 0 199 200 201 202 203", "n"), "-399 -1 1 399 2 3 7 10");
}

TEST(Fault, AFaultInADividedBodyStopsItsCallersToo) {
  std::string filler;
  for (int count = 0; count < 400; ++count) filler += "n := n + 1; ";
  Machine machine(
      "FUNCTION F : DINT VAR_INPUT d : DINT; END_VAR VAR n : DINT; END_VAR " + filler +
      "IF d < 0 THEN RETURN; END_IF;\nF := n / d; END_FUNCTION" +
      program_of("d : DINT := -1; result, done : DINT;", "result := F(d); done := done + 1;"));
  EXPECT_EQ(machine.trace("d", "-1 100", "result"), "0 4");
  machine.set("d", "0");
  EXPECT_THAT(machine.scan(), testing::MatchesRegex("2:.*division by zero"));
  EXPECT_EQ(machine.get_all("result done"), "4 2");
}

TEST(Fault, AHeavyRoundCostsMoreThanOneStep) {
  Machine machine(program_of("i : DINT; a, b : ARRAY[1..100000] OF DINT;",
                             "FOR i := 1 TO 900000 DO a := b; END_FOR;"));
  EXPECT_THAT(machine.scan(), testing::HasSubstr("over its budget"));
}

}  // namespace
}  // namespace vplc::st
