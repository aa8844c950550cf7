#include <fmt/core.h>

#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;
using Cases = std::vector<std::pair<std::string, std::string>>;

std::string repeated(std::string_view text, int count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

void expect_errors(const Cases& cases) {
  for (const auto& [source, message] : cases)
    EXPECT_THAT(errors_of(source), HasSubstr(message)) << source.substr(0, 200);
}

std::string statement(std::string_view body) {
  return program_of(
      "n : INT; d : DINT; r : REAL; x : BOOL; s : STRING; t : TON; a : ARRAY[1..3] OF INT; END_VAR "
      "VAR CONSTANT K : INT := 1;",
      body);
}

std::string variable(std::string_view declaration) {
  return program_of(declaration, "");
}

TEST(Diagnostics, ShowTheLineWithACaretAndANearName) {
  EXPECT_EQ(errors_of(program_of("Speed : INT;", "\t(* \u00E9 *) Sped := 1;\nSpeed := 1.5;")),
            "main.st:2:10: error: unknown name 'Sped'; did you mean 'Speed'?\n"
            "  \t(* \u00E9 *) Sped := 1;\n"
            "  \t        ^\n"
            "main.st:3:10: error: expected INT, but this is a real number\n"
            "  Speed := 1.5;\n"
            "           ^");
}

TEST(Diagnostics, ParsingResumesAfterAnErrorWithoutInventingMore) {
  const std::string errors =
      errors_of(statement("n := 1\nn := (2;\nIF n = THEN n := 1; END_IF;\nn = 3;\nn := 4;"));
  for (const char* expected : {"2:7: error: expected ';'", "3:8: error: expected ')'",
                               "4:8: error: expected a value", "5:3: error: expected ':='"}) {
    EXPECT_THAT(errors, HasSubstr(expected));
  }
  EXPECT_EQ(std::ranges::count(errors, '^'), 4);
}

TEST(Diagnostics, AMisspeltKeywordIsNamedAndIsTheOnlyError) {
  const Cases cases{
      {statement("IF x THEN n := 1; ENDIF; n := 2;"),
       "2:19: error: 'ENDIF' is not a keyword; did you mean 'END_IF'?"},
      {statement("IF x THEN n := 1; endif\nn := 2;"), "did you mean 'END_IF'?"},
      {statement("IF x THEN n := 1; END IF; n := 2;"), "'END IF' is not a keyword"},
      {statement("IF x THEN n := 1; END_FI;"), "did you mean 'END_IF'?"},
      {statement("IF x THEN n := 1; END\nIF x THEN END_IF;"), "'END' is not a keyword"},
      {statement("IF x THEN n := 1; ELSEIF (n > 1) THEN n := 2; END_IF;"), "did you mean 'ELSIF'?"},
      {statement("IF x THEN n := 1; ELIF n > 1 THEN n := 2; END_IF;"), "did you mean 'ELSIF'?"},
      {statement("CASE n OF 1: n := 2; ENDCASE;"), "did you mean 'END_CASE'?"},
      {statement("FOR n := 1 TO 2 DO d := 1; EndFor;"), "did you mean 'END_FOR'?"},
      {statement("WHILE x DO d := 1; ENDWHILE;"), "did you mean 'END_WHILE'?"},
      {statement("REPEAT d := 1; UNTIL x ENDREPEAT;"), "did you mean 'END_REPEAT'?"},
      {"PROGRAM P VAR n : INT; ENDVAR n := 1; END_PROGRAM", "did you mean 'END_VAR'?"},
      {"PROGRAM P VAR n : INT; END_VAR n := 1; ENDPROGRAM", "did you mean 'END_PROGRAM'?"},
      {"FUNCTION_BLOCK B END FUNCTION_BLOCK", "did you mean 'END_FUNCTION_BLOCK'?"},
      {"TYPE S : STRUCT n : INT; ENDSTRUCT; END_TYPE", "did you mean 'END_STRUCT'?"},
      {statement("IF n == 1 THEN n := 2; END_IF;"), "write '==' as '='"},
      {statement("IF x || n > 1 THEN n := 2; END_IF;"), "write '||' as 'OR'"},
      {statement("t(IN = x AND n > 1, PT := T#1s);"),
       "'IN' is a parameter of TON; connect it with ':='"},
      {statement("t(IN := x, Q = x);"), "'Q' is a parameter of TON; connect it with '=>'"},
      {statement("x := !x;"), "write '!' as 'NOT'"},
      {statement("t(IN := x, PT := 500ms);"), "'500ms' is not a value; write a time like T#5s"},
      {"FUNCTION_BLOCK B VAR_INOUT n : INT; END_VAR END_FUNCTION_BLOCK",
       "did you mean 'VAR_IN_OUT'?"}};
  expect_errors(cases);
  for (const auto& [source, message] : cases)
    EXPECT_EQ(std::ranges::count(errors_of(source), '^'), 1) << source;
}

TEST(Diagnostics, ANameNearAKeywordIsStillAName) {
  EXPECT_EQ(
      errors_of(program_of(
          "EndIf, End : INT; EndVar AT %MW0 : INT; ElseIf : TON; Vars : ARRAY[0..1] OF INT;",
          "Vars[0] := 1; IF End = 0 THEN EndIf := 1; End.1 := TRUE; ElseIf(IN := TRUE); END_IF;")),
      "");
}

TEST(Diagnostics, ABadDeclarationIsReportedOnce) {
  EXPECT_EQ(std::ranges::count(errors_of(program_of("n : IMT;", "n := n + 1; n := 2;")), '^'), 1);
}

TEST(Diagnostics, MistakesInStatements) {
  expect_errors(
      {{statement("n := d;"), "expected INT, but this is DINT; convert it with DINT_TO_INT"},
       {statement("n := r;"), "REAL_TO_INT"},
       {statement("n := 40000;"), "40000 is outside the range of INT"},
       {statement("IF n THEN END_IF;"), "expected BOOL"},
       {statement("n := n + s;"), "STRING cannot be combined with INT"},
       {statement("r := r MOD 2;"), "'MOD' cannot be applied"},
       {statement("n := n / 0;"), "division by zero"},
       {statement("K := 2;"), "'K' is a constant"},
       {statement("t.Q := TRUE;"), "only the inputs"},
       {statement("a[4] := 1;"), "the index 4 is outside 1..3"},
       {statement("x := n.16;"), "only bits 0 to 15"},
       {statement("t(IM := x);"), "did you mean 'IN'"},
       {statement("t(Q := x);"), "connect it with '=>'"},
       {statement("TON(IN := x);"), "declare a variable of it"},
       {statement("r := SQRRT(r);"), "did you mean 'SQRT'"},
       {statement("n := LIMIT(1, n);"), "LIMIT takes (MN, IN, MX)"},
       {statement("EXIT;"), "inside a loop"},
       {statement("CASE n OF 1..5: ; 3: ; END_CASE;"), "covers 3"},
       {statement("CASE n OF d: ; END_CASE;"), "DINT"},
       {statement("FOR r := 1 TO 2 DO END_FOR;"), "must be an integer"},
       {statement("FOR n := 1 TO 2 BY 0 DO END_FOR;"), "cannot be 0"},
       {statement("IF x THEN\nn := 1;"), "expected END_IF for the IF on line 2"},
       {statement("s := 'abc;"), "no closing quote"},
       {statement("(* open"), "2:1: error: this comment has no closing"},
       {statement("t.PT := T#5x;"), "not a valid TIME"}});
}

TEST(Diagnostics, MistakesInDeclarations) {
  expect_errors(
      {{variable("n : INT; N : BOOL;"), "'N' is already declared"},
       {variable("a : ARRAY[3..1] OF INT;"), "is empty"},
       {variable("a : ARRAY[1..2] OF INT := [1, 2, 3];"), "too many values"},
       {variable("n AT %IW0 : INT; m : INT := n;"), "must be a constant"},
       {variable("n : INT; m AT %QW0 : INT := n;"), "must be a constant"},
       {variable("n : INT; END_VAR VAR CONSTANT m : INT := n;"), "must be a constant"},
       {variable("m : INT := n; END_VAR VAR RETAIN n : INT;"), "must be a constant"},
       {"FUNCTION_BLOCK B VAR_INPUT n : INT; END_VAR VAR m : INT := n; END_VAR",
        "must be a constant"},
       {variable("r AT %QW0 : REAL;"), "%QW0 names 16 bits, but REAL takes 32"},
       {variable("x AT %IX0.8 : BOOL;"), "0 to 7"},
       {variable("p AT %QD0 : REF_TO INT;"), "cannot hold references"},
       {variable("END_VAR VAR RETAIN p : ARRAY[1..2] OF REF_TO INT;"), "cannot hold references"},
       {variable("END_VAR VAR_EXTERNAL g : INT;"), "no VAR_GLOBAL declares 'g'"},
       {variable("END_VAR VAR CONSTANT a : INT := b; b : INT := a;"), "in terms of itself"},
       {"TYPE A : STRUCT b : B; END_STRUCT; B : STRUCT a : A; END_STRUCT; END_TYPE",
        "contains itself"},
       {"FUNCTION F : INT F := G(); END_FUNCTION FUNCTION G : INT G := F(); END_FUNCTION " +
            variable(""),
        "recursive"},
       {"FUNCTION F : INT VAR_IN_OUT n : INT; END_VAR END_FUNCTION " + statement("F(d);"),
        "needs a variable of type INT"},
       {"", "there is no PROGRAM"},
       {"PROGRAM A END_PROGRAM PROGRAM B END_PROGRAM", "several PROGRAMs (A, B)"}});
}

TEST(Diagnostics, UnsupportedFeaturesAreNamed) {
  expect_errors({{"\nCLASS Motor END_CLASS", "2:1: error: classes are not supported"},
                 {"NAMESPACE N END_NAMESPACE", "namespaces are not supported"},
                 {"TYPE U : UNION a : INT; END_UNION END_TYPE", "unions are not supported"},
                 {statement("n := 1; INITIAL_STEP Start: END_STEP"),
                  "steps among statements are not supported"},
                 {statement("LD x\nST x"), "Instruction List is not supported"},
                 {statement("{IF defined (X)}"), "conditional compilation is not supported"},
                 {variable("x : ANY_NUM;"), "generic types"},
                 {"CONFIGURATION C TASK T(SINGLE := TRUE); END_CONFIGURATION", "event tasks"}});
}

TEST(Limits, AreRefusedWithTheirFigure) {
  std::string fan_out = "FUNCTION F0 : INT F0 := 1; END_FUNCTION\n";
  std::string chain = fan_out;
  std::string aliases;
  for (int at = 1; at < 5000; ++at) {
    if (at <= 60)
      fan_out +=
          fmt::format("FUNCTION F{0} : INT F{0} := F{1}() + F{1}(); END_FUNCTION\n", at, at - 1);
    chain += fmt::format("FUNCTION F{0} : INT F{0} := F{1}(); END_FUNCTION\n", at, at - 1);
    aliases += fmt::format("TYPE A{} : ARRAY[0..0] OF A{}; END_TYPE\n", at, at + 1);
  }
  expect_errors(
      {{statement("n := " + repeated("(", 100000)), "limit of 100 levels"},
       {statement(repeated("IF x THEN ", 100000)), "limit of 100 levels"},
       {statement("n := n" + repeated(" + n", 100000) + ";"), "limit of 500 operators"},
       {statement(repeated("n", 300)), "limit of 255"},
       {variable("a : ARRAY[0..2000000000, 0..2000000000] OF LINT;"), "limit of 4194304 bytes"},
       {variable("a : ARRAY[1..2] OF INT := [18446744073709551615(1)];"), "too many values"},
       {variable("s : STRING[100000];"), "1 to 32767"},
       {variable("x AT %QB99999999 : BYTE;"), "below 1048576"},
       {fan_out + statement("n := F60();"), "operations"},
       {chain + statement("n := F4999();"), "limit of 100 levels"},
       {aliases, "levels"},
       {statement(repeated("? ", 1000)), "stopped at 25 errors"}});
}

TEST(Limits, ProgramsAtThemRun) {
  Machine machine(statement("n := 1; n := n" + repeated(" + n", 498) + ";" +
                            repeated("IF n > 0 THEN ", 98) + "d := " + repeated("(", 98) + "n" +
                            repeated(")", 98) + ";" + repeated("END_IF;", 98)));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("d"), "499");
}

}  // namespace
}  // namespace vplc::st
