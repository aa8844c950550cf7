#include "st/machine.hpp"

namespace vplc::st {
namespace {

TEST(Function, TakesArgumentsByOrderOrNameAndForgetsItsVariables) {
  Machine machine(R"(
    FUNCTION Scale : INT
      VAR_INPUT x : INT; gain : INT := 10; END_VAR
      VAR_OUTPUT negative : BOOL; END_VAR
      VAR calls : INT := 1; table : ARRAY[0..1] OF INT := [5, 6]; END_VAR
      Scale := x * gain * calls + table[1];
      negative := x < 0;
      calls := 7; table[1] := 0; x := 0;
    END_FUNCTION)" +
                  program_of("a, b, c : INT; n : INT := 2; sign, positive : BOOL;", R"(
    a := Scale(n, 3);
    b := Scale(gain := Scale(1, 1), x := -1, negative => sign);
    c := Scale(x := n, NOT negative => positive);)"));
  EXPECT_EQ(machine.scan(2), "");
  EXPECT_EQ(machine.get_all("a b c n sign positive"), "12 -1 26 2 TRUE TRUE");
}

TEST(Function, OperandsAreEvaluatedFromLeftToRightAndCallsAreAlwaysMade) {
  Machine machine(R"(
    FUNCTION Next : INT VAR_IN_OUT n : INT; END_VAR n := n + 1; Next := n; END_FUNCTION
    FUNCTION Pair : INT VAR_INPUT a, b : INT; END_VAR Pair := 10 * a + b; END_FUNCTION)" +
                  program_of("n, a, b : INT; x : BOOL;", R"(
    a := n * 100 + Next(n) * 10 + n;
    b := Pair(n, Next(n));
    x := FALSE AND Next(n) > 0;
    x := FALSE AND_THEN Next(n) > 0;)"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("a b n"), "11 12 3");
}

TEST(Function, PassesAndReturnsStructuresAndStringsByValue) {
  Machine machine(R"(
    TYPE Point : STRUCT x, y : INT := 1; END_STRUCT END_TYPE
    FUNCTION Moved : Point VAR_INPUT p : Point; END_VAR p.x := p.x + 1; Moved.x := p.x; END_FUNCTION
    FUNCTION Twice : STRING VAR_INPUT s : STRING[3]; END_VAR Twice := CONCAT(s, s); END_FUNCTION)" +
                  program_of("p : Point := (x := 5, y := 9); q : Point; n : INT; s : STRING;",
                             "q := Moved(Moved(p)); n := Moved(p).x + Moved().x; s := "
                             "CONCAT(Twice('abcdef'), Twice('z'));"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("p q n s"), "(x := 5, y := 9) (x := 7, y := 1) 8 'abcabczz'");
}

TEST(Function, OpenArraysBringTheirBounds) {
  Machine machine(
      R"(
    FUNCTION Fill : DINT
      VAR_IN_OUT grid : ARRAY[*, *] OF INT; END_VAR
      VAR_INPUT extra : INT; END_VAR
      VAR i, j : DINT; END_VAR
      FOR i := LOWER_BOUND(grid, 1) TO UPPER_BOUND(grid, 1) DO
        FOR j := LOWER_BOUND(grid, 2) TO UPPER_BOUND(grid, 2) + extra DO
          grid[i, j] := DINT_TO_INT(10 * i + j);
          Fill := Fill + 1;
        END_FOR;
      END_FOR;
    END_FUNCTION)" +
      program_of(
          "a : ARRAY[1..2, -1..0] OF INT; b : ARRAY[0..99, 0..9] OF INT; n : DINT; extra : INT;",
          "n := Fill(a, extra) + Fill(b, 0);"));
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("a b[99,9] n"), "[[9, 10], [19, 20]] 999 1004");
  machine.set("extra", "1");
  EXPECT_EQ(machine.scan(), "8:19: index out of range");
}

TEST(Function, EnableSkipsTheCallAndEnoReportsIt) {
  Machine machine(
      R"(
    FUNCTION Half : INT VAR_INPUT n : INT; END_VAR Half := n / 2; ENO := n MOD 2 = 0; END_FUNCTION)" +
      program_of("go, even, ran, added : BOOL; n, result, sum : INT; counter : CTU;", R"(
    result := Half(EN := go, n := n, ENO => even);
    sum := ADD(EN := go, IN1 := n, IN2 := 1, ENO => added);
    counter(EN := go, CU := TRUE, ENO => ran);)"));
  machine.set("n", "6");
  machine.scan();
  EXPECT_EQ(machine.get_all("result even sum added counter.CV ran"), "0 FALSE 0 FALSE 0 FALSE");
  machine.set("go", "1");
  machine.scan();
  EXPECT_EQ(machine.get_all("result even sum added counter.CV ran"), "3 TRUE 7 TRUE 1 TRUE");
  EXPECT_EQ(machine.trace("n", "7 8", "even"), "0 1");
}

TEST(Block, InstancesKeepTheirOwnStateAndInputs) {
  Machine machine(
      R"(
    FUNCTION_BLOCK Total
      VAR_INPUT step : INT := 1; END_VAR
      VAR_OUTPUT sum : INT; END_VAR
      VAR_IN_OUT all : DINT; END_VAR
      VAR_TEMP once : INT := 1; END_VAR
      VAR log : ARRAY[0..299] OF INT; END_VAR
      sum := sum + step * once; once := 50; all := all + 1; log[sum] := sum;
    END_FUNCTION_BLOCK)" +
      program_of(
          "a : Total := (step := 5); many : ARRAY[1..40] OF Total; i, out : INT; all : DINT;", R"(
    a(all := all, sum => out);
    many[2].step := 3;
    FOR i := 1 TO 40 DO many[i](all := all); END_FOR;)"));
  EXPECT_EQ(machine.scan(2), "");
  EXPECT_EQ(machine.get_all("out many[1].sum many[2].sum many[2].log[6] all"), "10 2 6 6 82");
}

TEST(Block, EdgeInputsAreTrueForOneCall) {
  Machine machine(
      "FUNCTION_BLOCK Count VAR_INPUT up : BOOL R_EDGE; down : BOOL F_EDGE; END_VAR VAR_OUTPUT n : "
      "INT; END_VAR "
      "IF up THEN n := n + 10; END_IF; IF down THEN n := n + 1; END_IF; END_FUNCTION_BLOCK " +
      program_of("c : Count; x : BOOL;", "c(up := x, down := x);"));
  EXPECT_EQ(machine.trace("x", "0 1 1 0 0 1", "c.n"), "1 11 11 12 12 22");
}

TEST(Block, Timers) {
  Machine machine(program_of(
      "x : BOOL; on : TON; off : TOF; pulse : TP_LTIME;",
      "on(IN := x, PT := T#20ms); off(IN := x, PT := T#20ms); pulse(IN := x, PT := T#20ms);"));
  EXPECT_EQ(machine.trace("x", "0 1 1 0 0 0 0", "off.Q"), "0 1 1 1 1 0 0");
  EXPECT_EQ(machine.trace("x", "1 1 0 1 1 1 1 0", "on.Q"), "0 0 0 0 0 1 1 0");
  EXPECT_EQ(machine.trace("x", "1 1 1 1 0", "on.ET"), "T#0ms T#10ms T#20ms T#20ms T#0ms");
  EXPECT_EQ(machine.trace("x", "1 0 0 0 1 1 1 1 0 1", "pulse.Q"), "1 1 0 0 1 1 0 0 0 1");
}

TEST(Block, CountersGoPastTheirPresetAndStopAtTheLimitOfTheirType) {
  Machine machine(program_of(
      "x, load : BOOL; up : CTU; down : CTD_UDINT; both : CTUD; full : CTU := (CV := 32766);",
      "up(CU := x, PV := 2); down(CD := x, LOAD := load, PV := 1); both(CU := x, CD := NOT x, PV "
      ":= "
      "1); full(CU := x);"));
  EXPECT_EQ(machine.trace("x", "1 1 0 1 0 1", "up.Q"), "0 0 0 1 1 1");
  EXPECT_EQ(machine.get_all("up.CV full.CV down.CV both.CV both.QU"), "3 32767 0 1 TRUE");
  EXPECT_EQ(machine.trace("load", "1 0", "down.CV"), "1 1");
  EXPECT_EQ(machine.trace("x", "0 1", "down.Q"), "0 1");
}

TEST(Block, EdgesAndBistables) {
  Machine machine(program_of(
      "n : BYTE; rise : R_TRIG; fall : F_TRIG; set : SR; reset : RS;",
      "rise(CLK := n.0); fall(CLK := n.0); set(S1 := n.0, R := n.1); reset(S := n.0, R1 := n.1);"));
  EXPECT_EQ(machine.trace("n", "0 1 0 0", "fall.Q"), "1 0 1 0");
  EXPECT_EQ(machine.trace("n", "1 1 0 1", "rise.Q"), "1 0 0 1");
  EXPECT_EQ(machine.trace("n", "2 1 0 3 2", "set.Q1"), "0 1 1 1 0");
  EXPECT_EQ(machine.trace("n", "2 1 0 3 0", "reset.Q1"), "0 1 1 0 0");
}

TEST(Reference, PointersAreOffsetsThatSurviveAMove) {
  Machine machine(
      R"(
    TYPE Node : STRUCT value : INT; next : REF_TO Node; END_STRUCT END_TYPE
    FUNCTION Sum : DINT
      VAR_INPUT bytes : POINTER TO ARRAY[0..2000000] OF BYTE; size : UINT; END_VAR
      VAR i : UINT; END_VAR
      FOR i := 1 TO size DO Sum := Sum + bytes^[i - 1]; END_FOR;
    END_FUNCTION
    FUNCTION Local : DINT VAR d : DWORD := 16#01020304; END_VAR Local := Sum(ADR(d), SIZEOF(d)); END_FUNCTION)" +
      program_of("a, b : Node; table : ARRAY[0..199] OF DINT; p : POINTER TO DINT; total : DINT;",
                 R"(
    IF a.next = NULL THEN a.next := REF(b); p := ADR(table[50]) + 2; RETURN; END_IF;
    a.next^.value := a.next^.value + 1;
    p^ := 16#01010101;
    p := p + 4;
    total := Sum(ADR(table), SIZEOF(table)) + Local();)"));
  EXPECT_EQ(machine.scan(21), "");
  EXPECT_EQ(machine.get_all("b.value total"), "20 90");
}

TEST(Reference, MayBeAnInitialValue) {
  Machine machine(
      program_of("a, b : INT; p : REF_TO INT := REF(a); END_VAR VAR_TEMP q : REF_TO INT := REF(a);",
                 "p^ := p^ + 1; q^ := q^ + 10; p := REF(b); q := p;"));
  EXPECT_EQ(machine.scan(3), "");
  EXPECT_EQ(machine.get_all("a b"), "31 2");
  EXPECT_FALSE(machine.program().find_tag("p").writable);
}

TEST(Reference, NoOffsetReachesOutsideTheImage) {
  Machine machine(program_of("p : POINTER TO LWORD; offset : UDINT;", "p := offset; p^ := p^;"));
  const std::size_t size = machine.image().size();
  for (const std::size_t offset :
       {std::size_t{0}, std::size_t{63}, size - 7, size, std::size_t{UINT32_MAX}}) {
    machine.set("offset", std::to_string(offset));
    EXPECT_THAT(machine.scan(), testing::HasSubstr("reference")) << offset;
  }
  machine.set("offset", std::to_string(size - 8));
  EXPECT_EQ(machine.scan(), "");
}

constexpr std::string_view kConfiguration = R"(
  PROGRAM Digit
    VAR_INPUT digit : DINT; END_VAR
    VAR_EXTERNAL Order : DINT; END_VAR
    VAR runs : INT; END_VAR
    Order := Order * 10 + digit; runs := runs + 1;
  END_PROGRAM
  CONFIGURATION Cell
    VAR_GLOBAL Order : DINT; END_VAR
    RESOURCE Cpu ON PLC
      TASK Slow(INTERVAL := T#30ms, PRIORITY := 1);
      TASK Fast(INTERVAL := T#10ms, PRIORITY := 2);
      PROGRAM Often WITH Fast : Digit(digit := 2);
      PROGRAM Seldom WITH Slow : Digit(digit := 1);
    END_RESOURCE
  END_CONFIGURATION)";

TEST(Configuration, TasksRunByPriorityAtMultiplesOfThePeriod) {
  Machine machine(kConfiguration);
  EXPECT_EQ(machine.scan(4), "");
  EXPECT_EQ(machine.get_all("Order Often.runs seldom.runs"), "122212 4 2");
}

TEST(Configuration, AnIntervalMustBeAMultipleOfThePeriod) {
  EXPECT_THAT(errors_of(kConfiguration, {.period = std::chrono::milliseconds(4)}),
              testing::HasSubstr(
                  "11:17: error: the interval must be a multiple of the controller's period, 4ms"));
}

}  // namespace
}  // namespace vplc::st
