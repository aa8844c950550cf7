// The rare values for which CODESYS was recorded to differ from the standard. A revision with the
// rules of 0.7 keeps the results that it had.
#include <fmt/core.h>

#include "base/error.hpp"
#include "st/machine.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

CompileOptions codesys(Level rules = kNewestLevel, Strings strings = Strings::unstated) {
  return {.dialect = {.rules = rules, .tool = Tool::codesys, .strings = strings}};
}

struct Corner {
  std::string_view type;
  std::string_view expression;
  std::string_view value;
  std::string_view earlier_value;
};

void expect_corners(std::string variables, const std::vector<Corner>& corners,
                    const std::string& units = "") {
  std::string body;
  for (std::size_t at = 0; at < corners.size(); ++at) {
    variables += fmt::format(" x{} : {};", at, corners[at].type);
    body += fmt::format("x{} := {};\n", at, corners[at].expression);
  }
  Machine present(program_of(variables, body) + units, codesys());
  Machine earlier(program_of(variables, body) + units, codesys(Level::k0_7));
  ASSERT_EQ(present.scan() + earlier.scan(), "");
  EXPECT_THAT(earlier.program().changes(), Not(Contains(EndsWith(mark_of_rule(Level::k0_8)))));
  for (std::size_t at = 0; at < corners.size(); ++at) {
    const auto& [type, expression, value, earlier_value] = corners[at];
    SCOPED_TRACE(expression);
    EXPECT_EQ(present.get(fmt::format("x{}", at)), value);
    EXPECT_EQ(earlier.get(fmt::format("x{}", at)), earlier_value);
    if (value == earlier_value) continue;
    EXPECT_THAT(present.program().changes(),
                Contains(testing::AllOf(HasSubstr(fmt::format("main.st:{}:", at + 2)),
                                        EndsWith(mark_of_rule(Level::k0_8)))));
  }
}

/// `n` after one scan, by the newest rules and then by those of 0.7.
std::string by_rules(std::string_view variables, std::string_view body,
                     const std::string& units = "") {
  std::string both;
  for (const Level rules : {kNewestLevel, Level::k0_7}) {
    Machine machine(program_of(fmt::format("n : DINT; {}", variables), body) + units,
                    codesys(rules));
    both += (both.empty() ? "" : " ") + (machine.scan().empty() ? machine.get("n") : "fault");
  }
  return both;
}

void expect_newly_refused(const std::string& source, const std::string& remedy) {
  EXPECT_THAT(errors_of(source, codesys()), HasSubstr(remedy));
  EXPECT_EQ(errors_of(source, codesys(Level::k0_7)), "");
  EXPECT_EQ(errors_of(source), "");
}

TEST(CodesysCorners, OfShifts) {
  expect_corners("b : BYTE := 3; d : DWORD := 6; l : LWORD := 6; n : INT := 33;",
                 {{"DWORD", "SHL(d, n)", "12", "0"},
                  {"DWORD", "SHR(d, 32)", "6", "0"},
                  {"DWORD", "SHL(DWORD#1, 34)", "4", "0"},
                  {"DWORD", "SHL(d, n - 2)", "0", "0"},
                  {"LWORD", "SHL(l, n)", "51539607552", "51539607552"},
                  {"LWORD", "SHR(l, n + 32)", "3", "0"},
                  {"LWORD", "SHL(1, 66)", "4", "0"},
                  {"DWORD", "SHL(1, 40)", "0", "0"},
                  {"BYTE", "SHL(b, n - 25)", "0", "0"},
                  {"BYTE", "SHR(b, -1)", "0", "0"}});
  expect_newly_refused(program_of("b : BYTE; w : WORD;", "w := ROL(b + b, 1);"), "in TO_BYTE()");
  EXPECT_EQ(
      errors_of(program_of("b : BYTE; w : WORD;", "b := ROL(b + b, 1); w := ROL(b AND 7, 1);"),
                codesys()),
      "");
}

TEST(CodesysCorners, OfReals) {
  expect_corners("zero : REAL; big : LREAL := 4.0E9; r : REAL := 7.0; i : INT := 11;",
                 {{"REAL", "MAX(SQRT(zero - 1), 2)", "2.0", "nan"},
                  {"REAL", "MIN(2, SQRT(zero - 1))", "nan", "2.0"},
                  {"REAL", "LIMIT(1, SQRT(zero - 1), 9)", "9.0", "1.0"},
                  {"REAL", "LIMIT(1, r, 9) + MAX(r, 8, 2) + MIN(r, 8, 2)", "17.0", "17.0"},
                  {"DINT", "TRUNC(big)", "-2147483648", "2147483647"},
                  {"INT", "TRUNC_INT(big)", "0", "10240"},
                  {"INT", "TRUNC(r * -1.1)", "-7", "-7"},
                  {"LREAL", "EXPT(r, i)", "1977326743.0", "1977326720.0"}});
}

TEST(CodesysCorners, OfIntegers) {
  expect_corners("u : ULINT := 9; i : INT := -2; two : UINT := 2;",
                 {{"LINT", "u / i", "-4", "0"},
                  {"LINT", "DIV(i * 9, u)", "-2", "2049638230412172399"},
                  {"ULINT", "u / two", "4", "4"}});
}

TEST(CodesysCorners, OfTimes) {
  expect_corners(
      "t : TIME := T#4s; l : LTIME := LTIME#1s; d : TOD := TOD#23:00:00; i : INT := -1; many : "
      "UDINT := 16#FFFFFFFF;",
      {{"UDINT", "TO_UDINT(d + T#2h)", "90000000", "3600000"},
       {"BOOL", "ADD(d, T#2h) > d", "TRUE", "FALSE"},
       {"UDINT", "TO_UDINT(UDINT_TO_TOD(many))", "4294967295", "61367295"},
       {"TOD", "DT_TO_TOD(DT#2020-01-02-03:04:05)", "TOD#03:04:05", "TOD#03:04:05"},
       {"TOD", "TOD#01:02:03.4567", "TOD#01:02:03.456", "TOD#01:02:03.4567"},
       {"TIME", "t / i", "T#0ms", "T#49d17h2m43s296ms"},
       {"TIME", "t / -i + t * 2 + i * -t", "T#16s", "T#16s"},
       {"BOOL", "many * t = t * i", "TRUE", "FALSE"},
       {"BOOL", "TO_LTIME(i) > l", "TRUE", "FALSE"},
       {"LTIME", "MIN(l - t, l)", "LT#1s", "LT#-3s"},
       {"LTIME", "l / 4", "LT#250ms", "LT#250ms"},
       {"BOOL", "(l - t) / 2 > l * 2 AND TO_LREAL(l - t) > 0", "TRUE", "FALSE"},
       {"TIME", "TO_TIME(l * 3)", "T#3s", "T#3s"},
       {"STRING", "TO_STRING(l - l)", "'LTIME#0ns'", "'LTIME#0ns'"},
       {"STRING", "TO_STRING(TO_LTIME(i))", "'LTIME#213503d23h34m33s709ms551us615ns'",
        "'LTIME#-1ns'"}});
  expect_newly_refused(program_of("d : TOD; l : LTIME;", "l := TO_LTIME(d);"), "TO_TIME(...)");
}

TEST(CodesysCorners, OfACallWhoseDateIsTaken) {
  expect_corners("calls : INT;",
                 {{"DATE", "DT_TO_DATE(Clock(calls))", "D#2020-01-02", "D#2020-01-02"},
                  {"INT", "calls + 0 * TO_INT(DT_TO_DATE(Clock(calls)))", "2", "1"}},
                 "FUNCTION Clock : DT VAR_IN_OUT n : INT; END_VAR n := n + 1; Clock := "
                 "DT#2020-01-02-03:04:05; END_FUNCTION");
}

TEST(CodesysCorners, OfNumbersInText) {
  expect_corners(fmt::format("far : STRING(300) := '{:>256}';", 789),
                 {{"INT", "STRING_TO_INT('-16#F')", "-16", "-15"},
                  {"INT", "STRING_TO_INT('016#F')", "16", "15"},
                  {"INT", "STRING_TO_INT('$T16#1_fz')", "31", "31"},
                  {"INT", "STRING_TO_INT('-2#1') + STRING_TO_INT('2#11')", "1", "2"},
                  {"INT", "TO_INT(far)", "78", "789"},
                  {"UINT", "STRING_TO_UINT('-5')", "0", "65531"},
                  {"INT", "LEN(TO_STRING(far))", "80", "255"},
                  {"INT", "LEN(TO_WSTRING(far))", "255", "256"},
                  {"INT", "WSTRING_TO_INT(\" -1_2\")", "-12", "-12"},
                  {"INT", "WSTRING_TO_INT(\"12 kg\")", "0", "12"}});
}

TEST(CodesysCorners, OfALoopAtTheLimitOfItsCounter) {
  const std::string counts = "DO n := n + 1; IF n = 5 THEN EXIT; END_IF; END_FOR;";
  EXPECT_EQ(by_rules("i : USINT;", "FOR i := 254 TO 255 " + counts), "5 2");
  EXPECT_EQ(by_rules("i : USINT;", "FOR i := 253 TO 254 " + counts), "2 2");
  EXPECT_EQ(by_rules("i, top : UINT := 1;", "FOR i := top TO 0 BY -1 " + counts), "5 2");
  EXPECT_EQ(by_rules("i : SINT; top : INT := 200;", "FOR i := 126 TO top " + counts), "5 2");
  // This one would hang in CODESYS.
  EXPECT_EQ(by_rules("i, top : USINT := 255;", "FOR i := 254 TO top DO n := n + 1; END_FOR;"),
            "2 2");
  expect_newly_refused(program_of("i : BYTE;", "FOR i := 0 TO 255 DO ; END_FOR;"), "a wider type");
  EXPECT_EQ(errors_of(program_of("i : BYTE;", "FOR i := 1 TO 254 BY 2 DO ; END_FOR;"), codesys()),
            "");
}

TEST(CodesysCorners, OfTheZeroThatEndsAFullString) {
  const char* const full = "s : STRING(3) := 'abc'; next : BYTE := 7;";
  EXPECT_EQ(by_rules(full, "WHILE s[n] <> 0 DO n := n + 1; END_WHILE;"), "3 fault");
  EXPECT_EQ(by_rules(full, "n := 3; s[n] := 65; n := LEN(s) + next;"), "10 fault");
  EXPECT_EQ(by_rules(full, "n := 4; n := s[n];"), "fault fault");
  EXPECT_EQ(errors_of(program_of(full, "s[3] := 0;"), codesys()), "");
  EXPECT_THAT(errors_of(program_of(full, "s[4] := 0;"), codesys()), HasSubstr("outside 0..3"));
}

TEST(CodesysCorners, OfSettingUp) {
  const std::string method =
      "FUNCTION_BLOCK F VAR k : INT; END_VAR {attribute 'call_after_init'} METHOD M k := 1; "
      "END_METHOD END_FUNCTION_BLOCK";
  EXPECT_EQ(by_rules("f1 : F;", "n := f1.k;", method), "0 1");
  EXPECT_EQ(by_rules("f1 : F;", "n := f1.k;", "{attribute 'call_after_init'} " + method), "1 1");
  const std::string init = "METHOD FB_init VAR_INPUT bInitRetains, bInCopyCode : BOOL; ";
  const std::string own =
      "PROGRAM P VAR k : INT; END_VAR " + init + "END_VAR k := 1; END_METHOD END_PROGRAM";
  EXPECT_EQ(by_rules("", "P(); n := P.k;", own), "0 1");
  EXPECT_THAT(compile_text(own, codesys())->warnings(), Contains(HasSubstr("never called")));
  expect_newly_refused(
      "VAR_GLOBAL a : INT; END_VAR FUNCTION_BLOCK F " + init +
          "v : INT; END_VAR END_METHOD END_FUNCTION_BLOCK TYPE S : STRUCT a : INT; "
          "b : F(v := a); END_STRUCT END_TYPE" +
          program_of("s1 : S;", ""),
      "give a constant");
}

TEST(CodesysCorners, LeaveAConstantMaskOfAllBits) {
  const Machine machine(program_of("END_VAR VAR CONSTANT Bits : INT := 8; B : BYTE := SHL(BYTE#1, "
                                   "Bits) - 1; D : DWORD := SHL(1, 32) - 1;",
                                   ""),
                        codesys());
  EXPECT_EQ(machine.get_all("B D"), "255 4294967295");
  expect_newly_refused(program_of("END_VAR VAR CONSTANT B : BYTE := SHL(BYTE#1, 9) - 1;", ""),
                       "this is 511, which BYTE cannot hold");
}

TEST(CodesysCorners, OfDeclarations) {
  expect_newly_refused(program_of("END_VAR VAR CONSTANT K : SINT := 127; D : SINT := K + 1;", ""),
                       "this is 128, which SINT cannot hold");
  expect_newly_refused(
      program_of("END_VAR VAR CONSTANT K : DINT := 2000000000; D : DINT := 2 * K - 1;", ""),
      "this is 3999999999");
  expect_newly_refused(
      "FUNCTION_BLOCK F VAR_TEMP t : INT; END_VAR t := THIS^.t; END_FUNCTION_BLOCK" +
          program_of("f1 : F;", "f1();"),
      "write its name alone");
}

TEST(CodesysCorners, LeaveTheIdOfAProgramThatHasNone) {
  const std::string source = program_of(
      "q : BOOL; d : DWORD; t : TIME; i : INT;",
      "INITIAL_STEP A: q(L, T#1s); Work(SD, T#2s); END_STEP ACTION Work: d := SHL(d, 31); t := t "
      "* 2 + A.T / 3; FOR i := 1 TO 9 DO IF q THEN EXIT; END_IF; END_FOR; END_ACTION");
  EXPECT_EQ(compile_text(source, codesys(Level::k0_8))->fingerprint(),
            compile_text(source, codesys(Level::k0_7))->fingerprint());
}

TEST(CodesysCorners, OfBytesAfterAStringsZero) {
  const std::string source =
      program_of(
          "frame : STRING(5) := 'a$00cde'; wide : WSTRING(5) := \"a$0000cde\"; w : WSTRING(9); i : "
          "INT; "
          "b : Pass; s : ARRAY[1..8] OF STRING(9) := [8('ZZZZZZZZZ')]; cut : STRING(3); "
          "third : ARRAY[1..8] OF BYTE; edge : ARRAY[1..4] OF WORD; END_VAR "
          "VAR CONSTANT K : STRING(4) := 'a$00k';",
          "s[1] := frame; s[2] := 'a$00l'; s[3] := K; b(In := frame, Out => s[4]); s[5] := "
          "Same(frame); s[6] := Same('a$00m'); s[7] := CONCAT(frame, ''); s[8] := 'a'; cut := "
          "frame; w := wide; FOR i := 1 TO 8 DO third[i] := s[i][2]; END_FOR; edge[1] := s[1][5]; "
          "edge[2] := s[1][6]; edge[3] := cut[2]; edge[4] := w[2];") +
      "FUNCTION Same : STRING(5) VAR_INPUT In : STRING(5); END_VAR Same := In; END_FUNCTION "
      "FUNCTION_BLOCK Pass VAR_INPUT In : STRING(5); END_VAR VAR_OUTPUT Out : STRING(5); END_VAR "
      "Out := In; END_FUNCTION_BLOCK";
  Machine present(source, codesys());
  Machine earlier(source, codesys(Level::k0_7));
  ASSERT_EQ(present.scan() + earlier.scan(), "");
  EXPECT_EQ(present.get_all("third edge"), "[99, 108, 107, 99, 99, 109, 90, 90] [0, 90, 99, 99]");
  EXPECT_EQ(earlier.get("third"), "[90, 90, 90, 90, 90, 90, 90, 90]");
  EXPECT_THAT(present.program().changes(), Contains(HasSubstr("what follows its zero")));
}

TEST(CodesysCorners, ThatAreNotFollowedAreNamed) {
  const auto named = [](std::string_view body) {
    return Machine(program_of("b : ARRAY[1..2] OF BOOL; y : BYTE; s : STRING; pb : POINTER TO "
                              "BOOL; py : POINTER TO BYTE;",
                              body),
                   codesys())
        .unconfirmed();
  };
  EXPECT_THAT(named("py := ADR(b);"), HasSubstr("more than 1"));
  EXPECT_THAT(named("pb := py;"), HasSubstr("more than 1"));
  EXPECT_EQ(named("pb := ADR(b); py := ADR(y); py := ADR(s); pb := NULL; s := 'a$00b';"), "");
}

std::string text_by(Strings strings, std::string_view body) {
  Machine machine(program_of("s : STRING; w : WSTRING;", body), codesys(kNewestLevel, strings));
  EXPECT_EQ(machine.scan(), "");
  return machine.get_all("s w");
}

TEST(CodesysText, HasTheBytesThatTheProjectsOptionGives) {
  const char* const literal = "s := 'ü€计$FC$80'; w := TO_WSTRING(s);";
  EXPECT_EQ(text_by(Strings::windows_1252, literal), R"('$FC$80?$FC$80' "$00FC$0080?$00FC$0080")");
  EXPECT_EQ(text_by(Strings::utf8, literal),
            R"('$C3$BC$E2$82$AC$E8$AE$A1$C3$BC$E2$82$AC' "$00FC$20AC$8BA1$00FC$20AC")");
  const char* const wide = "s := TO_STRING(\"aö$D83D$DE42\"); w := TO_WSTRING(s);";
  EXPECT_EQ(text_by(Strings::windows_1252, wide), R"('a$F6=B' "a$00F6=B")");
  EXPECT_EQ(text_by(Strings::utf8, wide), R"('a$C3$B6$F0$9F$99$82' "a$00F6$D83D$DE42")");
  EXPECT_EQ(text_by(Strings::utf8, "s := LEFT('a计', 3); w := TO_WSTRING(s);"),
            R"('a$E8$AE' "a$00E8$00AE")");
}

TEST(CodesysText, ThatIsWrittenEqualsTheSameLiteral) {
  for (const Tool tool : {Tool::codesys, Tool::unknown}) {
    Machine machine(program_of("s : STRING(4); same : BOOL;", "same := s = 'Tür€';"),
                    {.dialect = {.tool = tool, .strings = Strings::windows_1252}});
    for (const char* text : {"'Tür€'", "Tür€", "'T$FCr€'", "'T$FCr$80'"}) {
      SCOPED_TRACE(text);
      machine.set("s", text);
      ASSERT_EQ(machine.scan(), "");
      EXPECT_EQ(machine.get_all("s same"), "'T$FCr$80' TRUE");
    }
  }
}

constexpr std::string_view kTexts =
    "TYPE Texts : STRUCT s : ARRAY[1..2] OF STRING; w : WSTRING; c : CHAR; END_STRUCT END_TYPE "
    "PROGRAM P VAR t : Texts; END_VAR END_PROGRAM";

TEST(CodesysText, ThatIsWrittenIsConvertedInEachStringAndOnlyForWindows1252) {
  const auto written = [](const CompileOptions& options) {
    Machine machine(std::string(kTexts), options);
    machine.set("t", "(s := ['ä$E4', ''], w := \"计\")");
    machine.set("t.s[2]", "ö");
    return machine.get_all("t.s t.w");
  };
  EXPECT_EQ(written(codesys(kNewestLevel, Strings::windows_1252)), R"(['$E4$E4', '$F6'] "$8BA1")");
  for (const CompileOptions& other :
       {codesys(kNewestLevel, Strings::utf8), codesys(), codesys(Level::k0_7)})
    EXPECT_EQ(written(other), R"(['$C3$A4$E4', '$C3$B6'] "$8BA1")");
}

TEST(CodesysText, ThatWindows1252CannotHoldIsNotWritten) {
  Machine machine(std::string(kTexts), codesys(kNewestLevel, Strings::windows_1252));
  machine.set("t.c", "'€'");
  EXPECT_EQ(machine.get("t.c"), "'$80'");
  for (const auto& [text, cause] : {std::pair{"'a计'", "lacks the character '计'"},
                                    {"Tu\u0308r", "lacks the character '\u0308'"},
                                    {"T\xFCr", "not UTF-8"}}) {
    EXPECT_THAT(([&, given = text] { machine.set("t.s[1]", given); }),
                testing::ThrowsMessage<InputError>(HasSubstr(cause)));
  }
  EXPECT_THAT(errors_of(program_of("s : STRING;", "s := 'Tu\u0308r';"),
                        codesys(kNewestLevel, Strings::windows_1252)),
              HasSubstr("saved apart from its letter"));
}

TEST(CodesysText, NeedsThatOptionOnlyWhereItMatters) {
  const auto with = [](std::string_view body) {
    return program_of(
        "s : STRING := 'Tür'; few : STRING(3); w : WSTRING; n : INT; p : POINTER TO BYTE;", body);
  };
  EXPECT_THAT(compile_text(with("s := CONCAT(s, ' öffnen');"), codesys())->warnings(), IsEmpty());
  for (const char* body : {"n := LEN(s);", "w := TO_WSTRING(s);", "few := 'Tür';", "p := ADR(s);",
                           "n := TO_INT(s[1]);", "s := TO_STRING(\"ß\");"}) {
    SCOPED_TRACE(body);
    expect_newly_refused(with(body), "strings = \"windows-1252\"");
    EXPECT_EQ(errors_of(with(body), codesys(kNewestLevel, Strings::utf8)), "");
  }
}

}  // namespace
}  // namespace vplc::st
