// The time of day, by the names that each vendor has for it.
#include "st/calendar.hpp"

#include <sstream>

#include "base/error.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"

namespace vplc::st {
namespace {

using namespace std::chrono_literals;

/// 2027-03-27 23:30:05.25 UTC, a Saturday. An hour to the east it is Sunday.
constexpr Duration kUtc = 1806190205250ms;

void scan_at(Machine& machine, Duration utc) {
  put_calendar(machine.image(), {utc, utc + 1h});
  ASSERT_EQ(machine.scan(), "");
}

TEST(Calendar, EveryNameGivesTheSameMoment) {
  Machine machine(program_of(
      "a, b : DT; c, d : LDT; s : DWORD; e : RTS_IEC_RESULT := 9; ms : SYSTIME; ticks : ULINT;"
      "whole : BOOL;",
      "a := CURRENT_DT(); b := CURRENT_LOCAL_DT(); c := CURRENT_LDT(); d := CURRENT_LOCAL_LDT();"
      "whole := a = DT#2027-03-27-23:30:05; s := SysTimeRtcGet(e); SysTimeRtcHighResGet(ms);"
      "ticks := F_GetSystemTime();"));
  scan_at(machine, kUtc);
  EXPECT_EQ(machine.get_all("a b whole"), "DT#2027-03-27-23:30:05 DT#2027-03-28-00:30:05 TRUE");
  EXPECT_EQ(machine.get_all("c d"), "LDT#2027-03-27-23:30:05.25 LDT#2027-03-28-00:30:05.25");
  EXPECT_EQ(machine.get_all("s e ms ticks"), "1806190205 0 1806190205250 134506638052500000");
}

TEST(Calendar, TwinCatsBlocksGiveLocalTime) {
  Machine machine(program_of("clock : FB_LocalSystemTime; ask, far : NT_GetTime; t : TIMESTRUCT;",
                             "clock(sNetID := '', bEnable := TRUE, dwCycle := 5);"
                             "ask(NETID := '', START := TRUE, TMOUT := T#1s); t := ask.TIMESTR;"
                             "far(NETID := '10.1.1.1.1.1', START := TRUE);"));
  scan_at(machine, kUtc);
  EXPECT_EQ(machine.get_all("clock.bValid ask.BUSY"), "TRUE TRUE");
  scan_at(machine, kUtc);
  EXPECT_EQ(machine.get_all("ask.BUSY ask.ERR far.ERR"), "FALSE FALSE TRUE");
  EXPECT_EQ(machine.get_all("t.wYear t.wMonth t.wDay t.wDayOfWeek t.wHour t.wMinute t.wSecond "
                            "t.wMilliseconds"),
            "2027 3 28 0 0 30 5 250");
  EXPECT_EQ(machine.get("clock.systemTime"), machine.get("t"));
}

TEST(Calendar, RtcRunsOnFromItsPreset) {
  Machine machine(
      program_of("clock : RTC; on : BOOL;", "clock(IN := on, PDT := DT#1999-12-31-23:59:59);"));
  scan_at(machine, kUtc);
  EXPECT_EQ(machine.get("clock.CDT"), "DT#2027-03-27-23:30:05");
  machine.set("on", "TRUE");
  scan_at(machine, kUtc);
  scan_at(machine, kUtc + 2s);
  EXPECT_EQ(machine.get_all("clock.CDT clock.Q"), "DT#2000-01-01-00:00:01 TRUE");
}

TEST(Calendar, AProgramMayUseThoseNamesForItsOwnThings) {
  const std::string source =
      "TYPE Origin : (Manual, RTC, SysTime); TIMESTRUCT : STRUCT h : INT; END_STRUCT END_TYPE\n"
      "FUNCTION CURRENT_DT : INT CURRENT_DT := 4; END_FUNCTION\n"
      "FUNCTION_BLOCK NT_GetTime VAR_OUTPUT TIMESTR : TIMESTRUCT; END_VAR END_FUNCTION_BLOCK\n" +
      program_of("o : Origin := SysTime; t : TIMESTRUCT; F_GetSystemTime : INT;",
                 "o := RTC; F_GetSystemTime := CURRENT_DT(); t.h := F_GetSystemTime;");
  Machine machine(source);
  EXPECT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get("t.h"), "4");
  EXPECT_FALSE(reads_calendar(machine.image()));
}

TEST(Calendar, AnOfflineRunCountsFromItsClock) {
  const auto program = compile_text(program_of("now AT %QB0 : DT;", "now := CURRENT_LOCAL_DT();"));
  EXPECT_TRUE(reads_calendar(program->initial_image()));
  std::ostringstream out;
  run_offline(*program, {.period = 1s, .scans = 2, .clock = "2027-12-31-23:59:59"}, out);
  EXPECT_EQ(out.str(), "cycle,now\n1,DT#2027-12-31-23:59:59\n2,DT#2028-01-01-00:00:00\n");
  EXPECT_THROW(run_offline(*program, {.scans = 1, .clock = "noon"}, out), InputError);
}

}  // namespace
}  // namespace vplc::st
