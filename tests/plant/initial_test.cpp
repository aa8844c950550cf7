// The description's `initial`, beside initial values and FB_init calls that read variables.
#include <gtest/gtest-spi.h>

#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

class Initial : public Scratch {
 protected:
  std::string values(const std::string& initial) {
    write_file(folder_ / "p.st", R"(
      FUNCTION_BLOCK Timed VAR pt : TIME; END_VAR
        METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; t : TIME; END_VAR
          pt := t; Count := Count + 1;
        END_METHOD
      END_FUNCTION_BLOCK
      VAR_GLOBAL Capacity : INT := 1000; Parts : INT := 10; Purge : TIME := T#1s; Count : INT;
        Half : INT := Capacity / 2; Quarter : INT := Half / 2; END_VAR
      TYPE Limits : STRUCT Low, Top, Speed : INT; END_STRUCT END_TYPE
      FUNCTION_BLOCK Keeps VAR kept : POINTER TO INT; END_VAR
        METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; p : POINTER TO INT;
          END_VAR kept := p; END_METHOD
      END_FUNCTION_BLOCK
      FUNCTION_BLOCK Follows VAR n : INT; END_VAR
        METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; p : POINTER TO INT;
          END_VAR n := p^; END_METHOD
      END_FUNCTION_BLOCK
      FUNCTION_BLOCK Refers VAR n : INT; END_VAR
        METHOD FB_init : BOOL VAR_INPUT bInitRetains, bInCopyCode : BOOL; r : REFERENCE TO INT;
          END_VAR n := r; END_METHOD
      END_FUNCTION_BLOCK
      PROGRAM P VAR High : INT := Capacity * 9 / Parts; Alarm : INT := High + 1;
        Valve : Timed(Purge); Wait : TON := (PT := Purge); )" +
                                     more_ + " END_VAR END_PROGRAM");
    Plant plant = described(R"(
      host = [{ name = "a", address = "127.0.0.1:4100" }]
      [[controller]]
      name = "tank"
      period = "10ms"
      program = "p.st"
      initial = )" + initial);
    const Loaded loaded = load_programs(plant, {0})[0];
    std::string text;
    for (const char* name : {"Capacity", "High", "Alarm", "Valve.pt", "Wait.PT", "Count"}) {
      const st::Tag tag = loaded.program->find_tag(name);
      const ByteView image = *loaded.initial_image;
      text += loaded.program->format(tag, image.subspan(tag.region.offset, tag.region.size)) + ' ';
    }
    return text;
  }

  /// Further variables of the PROGRAM.
  std::string more_;
};

TEST_F(Initial, ReachesWhatIsWorkedOutFromIt) {
  const std::string initial = R"({ Capacity = 500, Purge = "T#5s" })";
  EXPECT_EQ(values(initial), "500 450 451 T#5s T#5s 1 ");
}

TEST_F(Initial, CountsForMoreThanWhatIsWorkedOut) {
  EXPECT_EQ(values(R"({ Alarm = 7, Valve.pt = "T#2s", Wait.PT = "T#3s" })"),
            "1000 900 7 T#2s T#3s 1 ");
}

TEST_F(Initial, IsRefusedWhereItCannotReachThem) {
  EXPECT_THAT([&] { values("{ High = 5 }"); }, refuses("initial value of High: it is worked out"));
  EXPECT_THAT([&] { values("{ Half = 5 }"); }, refuses("initial value of Half: it is worked out"));
  EXPECT_THAT([&] { values("{ Parts = 0 }"); }, refuses("division by zero"));
}

TEST_F(Initial, IsTakenIfOnlyTheAddressOrAnotherMemberIsRead) {
  more_ =
      "r : REFERENCE TO INT REF= Alarm; k : Keeps(ADR(Alarm));"
      "c : Limits := (Top := Capacity, Speed := Parts); s : INT := c.Speed;";
  EXPECT_EQ(values("{ Alarm = 7, c.Top = 5 }"), "1000 900 7 T#1s T#1s 1 ");
  EXPECT_THAT([&] { values("{ c.Speed = 5 }"); }, refuses("it is worked out"));
}

TEST_F(Initial, IsRefusedIfItIsReadThroughItsAddress) {
  for (const char* more : {"f : Follows(ADR(Alarm));", "f : Refers(Alarm);"}) {
    more_ = more;
    EXPECT_THAT([&] { values("{ Alarm = 7 }"); }, refuses("it is worked out")) << more;
  }
}

TEST_F(Initial, IsTakenIfItsOnlyReaderIsGivenToo) {
  EXPECT_EQ(values("{ High = 50, Alarm = 40 }"), "1000 50 40 T#1s T#1s 1 ");
  for (const char* more : {"n : INT := High;", "n : INT := Alarm;", "f : Follows(ADR(High));"}) {
    more_ = more;
    EXPECT_THAT([&] { values("{ High = 50, Alarm = 40 }"); }, refuses("it is worked out")) << more;
  }
}

TEST_F(Initial, IsTakenIfOnlyAnotherElementIsRead) {
  more_ = "a : ARRAY[1..2] OF INT := [Capacity, Parts]; n : INT := a[2]; k : Keeps(ADR(a[1]));";
  EXPECT_NO_THROW(values("{ 'a[1]' = 5 }"));
  EXPECT_THAT([&] { values("{ 'a[2]' = 5 }"); }, refuses("it is worked out"));
  more_ += "any : INT := a[Parts / 10];";
  EXPECT_THAT([&] { values("{ 'a[1]' = 5 }"); }, refuses("it is worked out"));
}

TEST_F(Initial, IsTakenIfOnlyAnotherAddressIsFollowed) {
  more_ = "k : Keeps(ADR(Alarm)); f : Follows(ADR(High));";
  EXPECT_EQ(values("{ Alarm = 40 }"), "1000 900 40 T#1s T#1s 1 ");
}

TEST_F(Initial, IsRefusedIfItsAddressIsFollowedAfterADetour) {
  for (const char* more : {"p : POINTER TO INT := ADR(Alarm); f : Follows(p);",
                           "k : Keeps(ADR(Alarm)); f : Follows(k.kept);",
                           "p : ARRAY[1..1] OF POINTER TO INT := [ADR(Alarm)]; f : Follows(p[1]);",
                           "p : POINTER TO INT := ADR(Alarm); f : Follows(p + 0);"}) {
    more_ = std::string(more) + "g : Follows(ADR(High));";
    EXPECT_THAT([&] { values("{ Alarm = 7 }"); }, refuses("it is worked out")) << more;
  }
}

using KnownBugInitial = Initial;

TEST_F(KnownBugInitial, IsTakenIfAPointerInAnArrayIsFollowed) {
  more_ =
      "k : Keeps(ADR(Alarm)); p : ARRAY[1..1] OF POINTER TO INT := [ADR(High)]; f : Follows(p[1]);";
  const auto load = [&] { values("{ Alarm = 40 }"); };
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(load()), "Alarm: it is worked out");
}

}  // namespace
}  // namespace vplc::plant
