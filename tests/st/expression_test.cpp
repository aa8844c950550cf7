#include "st/machine.hpp"

namespace vplc::st {
namespace {

constexpr std::string_view kIntegers =
    "zero : INT; one : INT := 1; seven : INT := 7; minus : INT := -1; top : INT := 32767; "
    "low : DINT := -2147483648; lowest : LINT := -9223372036854775808; "
    "ubig : UDINT := 4294967295; ulbig : ULINT := 18446744073709551615; u : UINT := 65535; "
    "b : BYTE := 16#81; w : WORD := 16#1234; yes : BOOL := TRUE; no : BOOL;";

TEST(Expression, LiteralsInEveryForm) {
  expect_values("", {{"DINT", "1_000_000", "1000000"},
                     {"WORD", "16#fF_00", "65280"},
                     {"BYTE", "2#1010_0101", "165"},
                     {"INT", "8#17", "15"},
                     {"INT", "INT#-5", "-5"},
                     {"DWORD", "WORD#16#FF", "255"},
                     {"BOOL", "1", "TRUE"},
                     {"BOOL", "BOOL#FALSE", "FALSE"},
                     {"LREAL", "1.5E3", "1500.0"},
                     {"REAL", "1e-7", "1.0e-07"},
                     {"LREAL", "REAL#0.1", "0.10000000149011612"},
                     {"TIME", "t#1d2h3m4s5ms", "T#1d2h3m4s5ms"},
                     {"TIME", "TIME#1.5s", "T#1s500ms"},
                     {"TIME", "T#-90m", "T#-1h30m"},
                     {"LTIME", "LT#1us_5ns", "LT#1us5ns"},
                     {"DATE", "D#2024-02-29", "D#2024-02-29"},
                     {"TIME_OF_DAY", "TOD#7:05:09.25", "TOD#07:05:09.25"},
                     {"DT", "DATE_AND_TIME#1969-12-31-23:59:59", "DT#1969-12-31-23:59:59"},
                     {"STRING", "'a$'b$$$N$41'", "'a$'b$$$0AA'"},
                     {"WSTRING", "\"\u00E9$20AC\"", "\"$00E9$20AC\""},
                     {"CHAR", "CHAR#65", "'A'"}});
}

TEST(Expression, PrecedenceFollowsTheStandard) {
  expect_values(kIntegers, {{"INT", "one + seven * 2 - 3", "12"},
                            {"INT", "seven - 2 - one", "4"},
                            {"LREAL", "2 * seven ** 2", "98.0"},
                            {"LREAL", "-seven ** 2", "49.0"},
                            {"LREAL", "seven ** 2 ** 2", "2401.0"},
                            {"BOOL", "yes OR yes AND no", "TRUE"},
                            {"BOOL", "yes XOR yes OR yes", "TRUE"},
                            {"BOOL", "NOT yes & no", "FALSE"},
                            {"BOOL", "one < seven = yes", "TRUE"},
                            {"DINT", "2 ** 10", "1024"}});
}

TEST(Expression, IntegersWrapWhenStored) {
  expect_values(kIntegers, {{"INT", "top + one", "-32768"},
                            {"UINT", "u + 1", "0"},
                            {"UINT", "u * u", "1"},
                            {"DINT", "low - 1", "2147483647"},
                            {"DINT", "-low", "-2147483648"},
                            {"DINT", "ABS(low)", "-2147483648"},
                            {"UDINT", "ubig + 2", "1"},
                            {"ULINT", "ulbig * ulbig", "1"},
                            {"LINT", "lowest - 1", "9223372036854775807"},
                            {"DINT", "low / minus", "-2147483648"},
                            {"LINT", "lowest MOD minus", "0"}});
}

TEST(Expression, SmallIntegersAreWorkedOutIn32Bits) {
  expect_values(kIntegers, {{"INT", "top * 100 / 200", "16383"},
                            {"DINT", "top * top", "1073676289"},
                            {"BOOL", "top + one > 0", "TRUE"},
                            {"DINT", "INT_TO_DINT(top + one)", "-32768"},
                            {"LINT", "ubig + 1", "0"}});
}

TEST(Expression, DivisionTruncatesTowardsZero) {
  expect_values(kIntegers, {{"INT", "-seven / 2", "-3"},
                            {"INT", "-seven MOD 2", "-1"},
                            {"INT", "seven MOD -2", "1"},
                            {"INT", "seven MOD zero", "0"},
                            {"INT", "seven / (one + one)", "3"},
                            {"REAL", "seven / 2", "3.0"},
                            {"REAL", "seven / 2.0", "3.5"}});
}

TEST(Expression, MixedSignsCompareByValue) {
  expect_values(kIntegers, {{"BOOL", "minus < ubig", "TRUE"},
                            {"BOOL", "minus = ubig", "FALSE"},
                            {"BOOL", "minus < ulbig", "TRUE"},
                            {"BOOL", "u > -1", "TRUE"},
                            {"BOOL", "b < 300", "TRUE"},
                            {"LINT", "ubig / minus", "-4294967295"},
                            {"DINT", "MAX(minus, u)", "65535"},
                            {"BOOL", "ulbig > 1", "TRUE"}});
}

TEST(Expression, BitsShiftAndRotateWithinTheirType) {
  expect_values(kIntegers, {{"BYTE", "SHL(b, 1)", "2"},
                            {"BYTE", "SHR(b, seven)", "1"},
                            {"BYTE", "SHL(b, 8)", "0"},
                            {"BYTE", "SHR(b, minus)", "0"},
                            {"BYTE", "ROL(b, 1)", "3"},
                            {"BYTE", "ROR(IN := b, N := 9)", "192"},
                            {"BYTE", "ROL(b, zero)", "129"},
                            {"INT", "SHR(minus, 8)", "-1"},
                            {"ULINT", "SHL(ulbig, 64)", "0"},
                            {"WORD", "NOT w", "60875"},
                            {"WORD", "w AND NOT 16#FF", "4608"},
                            {"WORD", "w XOR b", "4789"},
                            {"BOOL", "w.2", "TRUE"},
                            {"BOOL", "w.%X3", "FALSE"},
                            {"BYTE", "w.%B1", "18"},
                            {"BOOL", "w.%B1.4", "TRUE"},
                            {"WORD", "TO_BIG_ENDIAN(w)", "13330"},
                            {"WORD", "TO_LITTLE_ENDIAN(w)", "4660"},
                            {"DWORD", "SHL(1, seven)", "128"}});
}

TEST(Expression, SelectionAndOperatorFunctions) {
  expect_values(kIntegers, {{"INT", "SEL(yes, one, seven)", "7"},
                            {"INT", "MUX(one + one, 5, 6, seven)", "7"},
                            {"INT", "MAX(one, seven, minus)", "7"},
                            {"INT", "MIN(one, seven, minus)", "-1"},
                            {"INT", "LIMIT(0, top + top, 100)", "100"},
                            {"REAL", "LIMIT(MX := 2.5, MN := 0, IN := seven)", "2.5"},
                            {"INT", "ADD(one, seven, 2)", "10"},
                            {"INT", "MOD(seven, 4)", "3"},
                            {"BOOL", "AND(yes, yes, no)", "FALSE"},
                            {"BOOL", "GT(seven, one, zero)", "TRUE"},
                            {"BOOL", "LE(one, seven, zero)", "FALSE"},
                            {"INT", "MOVE(seven)", "7"},
                            {"STRING", "SEL(no, 'a', 'longer')", "'a'"},
                            {"STRING", "MAX('apple', 'pear')", "'pear'"}});
}

TEST(Expression, RealsRoundToEvenAndSaturate) {
  expect_values("half : REAL := 0.5; huge : LREAL := 1e30; none : REAL;",
                {{"INT", "REAL_TO_INT(half)", "0"},
                 {"INT", "REAL_TO_INT(half * 3)", "2"},
                 {"INT", "REAL_TO_INT(half * 5)", "2"},
                 {"INT", "REAL_TO_INT(-half * 3)", "-2"},
                 {"INT", "TRUNC(-half * 3)", "-1"},
                 {"SINT", "REAL_TRUNC_SINT(half * 7)", "3"},
                 {"INT", "LREAL_TO_INT(huge)", "32767"},
                 {"LINT", "TO_LINT(-huge)", "-9223372036854775808"},
                 {"UINT", "REAL_TO_UINT(-half * 9)", "0"},
                 {"ULINT", "TO_ULINT(half * 2e19)", "9999999980506447872"},
                 {"DINT", "REAL_TO_DINT(none / none)", "0"},
                 {"INT", "REAL_TO_INT(32767 + half)", "32767"},
                 {"INT", "REAL_TO_INT(-32768 - half)", "-32768"},
                 {"INT", "REAL_TRUNC_INT(-32767 - half)", "-32767"},
                 {"USINT", "REAL_TRUNC_USINT(-half)", "0"},
                 {"LINT", "TO_LINT(half * -1e19)", "-4999999990253223936"},
                 {"LINT", "REAL_TRUNC_LINT(none / none)", "0"},
                 {"REAL", "half / none", "inf"},
                 {"BOOL", "IS_VALID(half / none)", "FALSE"},
                 {"BOOL", "REAL_TO_BOOL(half)", "TRUE"},
                 {"REAL", "16777216.0 + half + half", "16777216.0"}});
}

TEST(Expression, ZeroMinusZeroHasNoSign) {
  expect_values("n : DINT; x : LREAL;", {{"REAL", "0.0 - DINT_TO_REAL(n)", "0.0"},
                                         {"REAL", "-DINT_TO_REAL(n) + 0.0", "0.0"},
                                         {"LREAL", "0.0 - ABS(x)", "0.0"},
                                         {"LREAL", "-x", "-0.0"}});
}

TEST(Expression, EveryComputedNotANumberHasTheSameBits) {
  Machine machine(
      program_of("given AT %MD0 : REAL; given_bits AT %MD0 : UDINT := 16#FFC01234; "
                 "result AT %MD4 : REAL; bits AT %MD4 : UDINT; zero : REAL; which : INT;",
                 "CASE which OF 1: result := zero / zero; 2: result := -(zero / zero); "
                 "3: result := given + SQRT(zero - 1); 4: result := MAX(given * 2, 1); "
                 "5: result := SEL(zero = 0, 1.0, LN(zero - 1)); 6: result := given; END_CASE;"));
  for (const char* which : {"1", "2", "3", "4", "5"})
    EXPECT_EQ(machine.trace("which", which, "bits"), std::to_string(0x7FC00000U)) << which;
  EXPECT_EQ(machine.trace("which", "6", "bits"), std::to_string(0xFFC01234U)) << "a copy is exact";
}

TEST(Expression, IntegerConversionsKeepTheLowBits) {
  expect_values(kIntegers, {{"SINT", "INT_TO_SINT(top)", "-1"},
                            {"UDINT", "INT_TO_UDINT(minus)", "4294967295"},
                            {"INT", "BOOL_TO_INT(yes)", "1"},
                            {"BOOL", "WORD_TO_BOOL(w)", "TRUE"},
                            {"LREAL", "ubig", "4294967295.0"},
                            {"UINT", "WORD_BCD_TO_UINT(w)", "1234"},
                            {"WORD", "UINT_TO_BCD_WORD(1234)", "4660"},
                            {"BOOL", "IS_VALID_BCD(w)", "TRUE"},
                            {"BOOL", "IS_VALID_BCD(w OR 8)", "FALSE"}});
}

// Each is the correctly rounded result, but for TAN, which is one unit in the last place below it.
TEST(Expression, MathsGivesFixedBits) {
  expect_values("one : LREAL := 1.0; two : LREAL := 2.0;",
                {{"LREAL", "SQRT(two)", "1.4142135623730951"},
                 {"LREAL", "SIN(one)", "0.8414709848078965"},
                 {"LREAL", "COS(one)", "0.5403023058681398"},
                 {"LREAL", "TAN(one)", "1.557407724654902"},
                 {"LREAL", "ASIN(one)", "1.5707963267948966"},
                 {"LREAL", "ACOS(-one)", "3.141592653589793"},
                 {"LREAL", "ATAN(one)", "0.7853981633974483"},
                 {"LREAL", "ATAN2(one, -one)", "2.356194490192345"},
                 {"LREAL", "LN(two)", "0.6931471805599453"},
                 {"LREAL", "LOG(1000 * one)", "3.0"},
                 {"REAL", "EXP(one)", "2.7182817"},
                 {"LREAL", "EXPT(two, 10)", "1024.0"},
                 {"LREAL", "SQRT(-one)", "nan"},
                 {"LREAL", "(one + 1e-10) * (one - 1e-10) - one", "0.0"}});
}

TEST(Expression, MathsOfARealIsThatOfAnLrealRounded) {
  Machine machine(program_of("i, wrong : DINT; x : REAL; wide : LREAL;", R"(
    FOR i := -20000 TO 20000 DO
      x := DINT_TO_REAL(i) * ABS(i) / 3000.0;
      wide := x;
      IF SIN(x) <> LREAL_TO_REAL(SIN(wide)) OR COS(x) <> LREAL_TO_REAL(COS(wide))
         OR EXP(x) <> LREAL_TO_REAL(EXP(wide)) OR LN(ABS(x)) <> LREAL_TO_REAL(LN(ABS(wide))) THEN
        wrong := wrong + 1;
      END_IF;
    END_FOR;)"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("wrong"), "0");
}

TEST(Expression, PowersOfARealAreExactWhereTheyCanBe) {
  expect_values("ten : REAL := 10.0; none : REAL;", {{"REAL", "LOG(ten * 100)", "3.0"},
                                                     {"REAL", "ten ** 7", "10000000.0"},
                                                     {"REAL", "ten ** -2", "0.01"},
                                                     {"REAL", "(-ten) ** 5", "-100000.0"},
                                                     {"REAL", "(ten - 1) ** 0.5", "3.0"},
                                                     {"REAL", "ten ** 3", "1000.0"},
                                                     {"REAL", "none ** none", "1.0"},
                                                     {"REAL", "ten ** 400", "inf"}});
}

TEST(Expression, StringFunctions) {
  expect_values(
      "s : STRING := 'ABCDE'; x : STRING[2] := 'xy'; two : INT := 2; w : WSTRING := \"wide\";",
      {{"INT", "LEN(s)", "5"},
       {"STRING", "LEFT(s, two)", "'AB'"},
       {"STRING", "RIGHT(s, two)", "'DE'"},
       {"STRING", "MID(s, two, 3)", "'CD'"},
       {"STRING", "CONCAT(s, x, '!')", "'ABCDExy!'"},
       {"STRING", "INSERT(s, x, two)", "'ABxyCDE'"},
       {"STRING", "DELETE(s, two, 2)", "'ADE'"},
       {"STRING", "REPLACE(s, x, 3, two)", "'AxyE'"},
       {"INT", "FIND(s, 'CD')", "3"},
       {"INT", "FIND(s, x)", "0"},
       {"STRING", "LEFT(s, 99)", "'ABCDE'"},
       {"STRING", "RIGHT(s, -two)", "''"},
       {"STRING", "MID(s, 9, 5)", "'E'"},
       {"STRING[3]", "s", "'ABC'"},
       {"BOOL", "s < 'ABD'", "TRUE"},
       {"BOOL", "s > 'ABCD'", "TRUE"},
       {"CHAR", "s[two]", "'B'"},
       {"BOOL", "s[1] = 'A'", "TRUE"},
       {"WSTRING", "CONCAT(RIGHT(w, two), w)", "\"dewide\""},
       {"INT", "FIND(w, \"de\")", "3"}});
}

TEST(Expression, StringConversions) {
  expect_values("n : INT := -42; r : REAL := 0.1; t : TIME := T#1m30s;",
                {{"STRING", "INT_TO_STRING(n)", "'-42'"},
                 {"STRING", "REAL_TO_STRING(r)", "'0.1'"},
                 {"STRING", "TO_STRING(t)", "'T#1m30s'"},
                 {"STRING", "BOOL_TO_STRING(n < 0)", "'TRUE'"},
                 {"WSTRING", "INT_TO_WSTRING(n)", "\"-42\""},
                 {"INT", "STRING_TO_INT(' -12x')", "-12"},
                 {"WORD", "STRING_TO_WORD('16#fF')", "255"},
                 {"INT", "STRING_TO_INT('x')", "0"},
                 {"REAL", "STRING_TO_REAL('1.5e2')", "150.0"},
                 {"TIME", "STRING_TO_TIME('T#2s')", "T#2s"},
                 {"DATE", "STRING_TO_DATE('D#2024-13-01')", "D#1970-01-01"},
                 {"BOOL", "STRING_TO_BOOL('true')", "TRUE"},
                 {"STRING", "WSTRING_TO_STRING(\"a$20AC\")", "'a?'"},
                 {"BYTE", "CHAR_TO_BYTE('A')", "65"}});
}

TEST(Expression, TimesAndDates) {
  expect_values(
      "t : TIME := T#1s500ms; day : DATE := D#2024-02-28; clock : TOD := TOD#23:30:00; stamp : DT "
      ":= DT#2024-02-28-23:30:00;",
      {{"DINT", "TIME_TO_DINT(t)", "1500"},
       {"REAL", "TIME_TO_REAL(t + T#500us)", "1500.5"},
       {"TIME", "DINT_TO_TIME(250)", "T#250ms"},
       {"TIME", "REAL_TO_TIME(2.6)", "T#3ms"},
       {"LINT", "LTIME_TO_LINT(t)", "1500000000"},
       {"TIME", "t + t", "T#3s"},
       {"TIME", "2 * t", "T#3s"},
       {"TIME", "t * 0.5", "T#750ms"},
       {"TIME", "t / 4", "T#375ms"},
       {"TIME", "T#1s - t", "T#-500ms"},
       {"TOD", "clock + T#1h", "TOD#00:30:00"},
       {"DT", "ADD_DT_TIME(stamp, T#1h)", "DT#2024-02-29-00:30:00"},
       {"TIME", "D#2024-03-01 - day", "T#2d"},
       {"UDINT", "DATE_TO_UDINT(day)", "1709078400"},
       {"DATE", "DT_TO_DATE(stamp)", "D#2024-02-28"},
       {"TOD", "DT_TO_TOD(stamp)", "TOD#23:30:00"},
       {"BOOL", "CONCAT_DATE_TOD(day, clock) = stamp", "TRUE"},
       {"DT", "CONCAT_DT(2000, 2, 29, 1, 2, 3, 4)", "DT#2000-02-29-01:02:03.004"},
       {"INT", "DAY_OF_WEEK(day)", "3"}});
}

}  // namespace
}  // namespace vplc::st
