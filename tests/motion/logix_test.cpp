// The motion instructions of Logix.
#include <cmath>

#include "listing/listing.hpp"
#include "motion/rig.hpp"
#include "st/logix_export.hpp"

namespace vplc::motion {
namespace {

using testing::HasSubstr;
namespace l5x = st::l5x;

std::string axis(const std::string& name, const std::string& type, const std::string& more) {
  return fmt::format(
      "<Tag Name='{}' DataType='{}'><Data Format='Axis'><AxisParameters ConversionConstant='100.0' "
      "MaximumSpeed='1000.0' MaximumAcceleration='50000.0' MaximumDeceleration='50000.0' "
      "HomeMode='Passive' HomeSequence='Immediate' HomePosition='12.5' {}/></Data></Tag>",
      name, type, more);
}

/// M is a rotary virtual axis, and S has a drive. The bit `go.N` enables the rung N.
std::string project(const std::vector<std::string>& instructions, const std::string& text = "") {
  std::vector<std::string> rungs;
  rungs.reserve(instructions.size() + 1);
  for (const std::string& each : instructions)
    rungs.push_back(fmt::format("XIC(go.{}){}", rungs.size(), each));
  rungs.emplace_back("JSR(Text,0)");
  return l5x::Project{
      .tags = axis("M", "AXIS_VIRTUAL", "RotaryAxis='Rotary' PositionUnwind='36000'") +
              axis("S", "AXIS_CIP_DRIVE", "") +
              "<Tag Name='G' DataType='MOTION_GROUP'><Data Format='MotionGroup'/></Tag>" +
              l5x::tags("go,kind:DINT x:REAL c:MOTION_INSTRUCTION:20 points:CAM:4 "
                        "first,second:CAM_PROFILE:4"),
      .routines = l5x::ladder(rungs) + l5x::structured(text, "Text")}
      .text();
}

class Logix : public testing::Test {
 protected:
  enum Rung : std::uint8_t {
    kOn,
    kOff,
    kReset,
    kHome,
    kMove,
    kJog,
    kStop,
    kChange,
    kDefine,
    kGear,
    kTurn,
    kCalculate,
    kCalculateSecond,
    kLock,
    kPend,
    kAdd,
    kResetAll,
    kInText,
    kArm,
    kDisarm,
  };

  static std::shared_ptr<const st::Program> compiled() {
    const std::string rates = "100,Units per sec,1000,Units per sec2,2,% of Maximum,";
    const std::string trapezoid = rates + "Trapezoidal,0,0,% of Time,";
    st::CompileOptions options;
    options.dialect.wired_tags = {
        {"S.Drive.ControlWord", "%QW0"},    {"S.Drive.Mode", "%QB2"},
        {"S.Drive.TargetPosition", "%QD4"}, {"S.Drive.StatusWord", "%IW0"},
        {"S.Drive.ModeDisplay", "%IB2"},    {"S.Drive.Position", "%ID4"},
        {"S.Drive.ProbeFunction", "%QW8"},  {"S.Drive.ProbeStatus", "%IW8"},
        {"S.Drive.ProbeRising", "%ID12"}};
    return compile_text(
        project({"MSO(S,c[0])",
                 "MSF(S,c[1])",
                 "MAFR(S,c[2])",
                 "MAH(S,c[3])",
                 "MAM(M,c[4],kind,x," + rates +
                     "S-Curve,100,100,% of Time,Enabled,Programmed,0,None,0,0)",
                 "MAJ(S,c[5],1," + trapezoid + "Disabled,Programmed,0,None)",
                 "MAS(S,c[6],Jog,Yes,500,Units per sec2,No,100,% of Time)",
                 "MCD(S,c[7],Jog,Yes,25,No,0,No,0,No,0,No,0,% of Maximum,0,0,2)",
                 "MRP(M,c[8],Absolute,Command,x)",
                 "MAG(S,M,c[9],1,2.5,0,0,Command,Real,Disabled,0,Units per sec2)",
                 "MAJ(M,c[10],0," + trapezoid + "Disabled,Programmed,0,None)",
                 "MCCP(c[11],points,4,0,0,first)",
                 "MCCP(c[12],points[0],2,0,0,second[0])",
                 "MAPC(S,M,c[13],0,first,2,1,Once,Forward Only,90.03,0,Command,Bi-Directional)",
                 "MAPC(S,M,c[14],1,second,1,2,Continuous,Pending,0,0,Command,Bi-Directional)",
                 "MAM(S,c[15],1,5," + trapezoid + "Disabled,Programmed,0,None,0,0)",
                 "MGSR(G,c[16])",
                 "NOP()",
                 "MAR(S,c[18],Positive_Edge,Enabled,-2000,-1000,1)",
                 "MDR(S,c[19],1)"},
                "IF go.17 THEN MAS(M,c[17],all,no,0,%ofmaximum,no,0,%oftime); END_IF; go.17 := 0;"),
        options);
  }

  /// Makes the rung true for one scan.
  void pulse(Rung rung) {
    rig_.set("", fmt::format("go={}", 1 << rung));
    rig_.scan();
    rig_.set("", "go=0");
  }
  static std::string bit(Rung rung, const char* name) {
    return fmt::format("c[{}].{}", static_cast<int>(rung), name);
  }
  std::string bits(Rung rung) { return rig_.get(bit(rung, ""), "DN ER IP PC"); }
  void switch_on() {
    pulse(kOn);
    rig_.until(bit(kOn, "DN"));
  }

  Rig rig_{compiled(), {16}};
};

TEST_F(Logix, JogsOnlyWithTheServoOnAndStopsByItsType) {
  rig_.scan();
  pulse(kJog);
  EXPECT_EQ(rig_.get(bit(kJog, ""), "EN ER ERR"), "1 1 5");
  switch_on();
  pulse(kHome);
  EXPECT_EQ(rig_.get("S.", "AxisHomedStatus CommandPosition ServoActionStatus"), "1 12.5 1");
  pulse(kJog);
  rig_.scan(60);
  EXPECT_EQ(bits(kJog), "1 0 1 0");
  EXPECT_EQ(rig_.get("S.", "JogStatus CommandVelocity"), "1 -100.0");
  pulse(kAdd);
  EXPECT_EQ(rig_.get(bit(kAdd, ""), "ER ERR"), "1 23");
  pulse(kChange);
  rig_.scan(100);
  EXPECT_EQ(rig_["S.CommandVelocity"], -250);
  pulse(kStop);
  EXPECT_EQ(bits(kJog), "1 0 0 0");
  EXPECT_EQ(rig_.until(bit(kStop, "PC")), 250);
  pulse(kOff);
  EXPECT_EQ(rig_["S.ServoActionStatus"], 0);
}

TEST(LogixAxis, ThatWasVirtualWaitsForAServoOnAndObeysAServoOff) {
  const auto of_type = [](const std::string& type, st::CompileOptions options) {
    const l5x::Project export_of_it{
        .tags = axis("S", type, "") + l5x::tags("on,off:BOOL c:MOTION_INSTRUCTION:3"),
        .routines = l5x::ladder({"XIC(on)MAFR(S,c[0])MSO(S,c[1])", "XIC(off)MSF(S,c[2])"})};
    return compile_text(export_of_it.text(), std::move(options));
  };
  const auto with_drive =
      of_type("AXIS_CIP_DRIVE", {.dialect = {.wired_tags = {{"S.Drive.ControlWord", "%QW0"},
                                                            {"S.Drive.Mode", "%QB2"},
                                                            {"S.Drive.TargetPosition", "%QD4"},
                                                            {"S.Drive.StatusWord", "%IW0"},
                                                            {"S.Drive.ModeDisplay", "%IB2"},
                                                            {"S.Drive.Position", "%ID4"}}}});
  for (const bool is_restarted : {false, true}) {
    Rig rig(of_type("AXIS_VIRTUAL", {}), {8});
    rig.until("S.ServoActionStatus");
    rig.change_to(with_drive, is_restarted);
    const auto is_on_after = [&](const std::string& values) {
      rig.set("", values);
      rig.scan(50);
      return rig["S.ServoActionStatus"] != 0;
    };
    EXPECT_FALSE(is_on_after("on=0"));
    EXPECT_TRUE(is_on_after("on=1"));
    EXPECT_FALSE(is_on_after("off=1"));
    rig.change_to(of_type("AXIS_VIRTUAL", {}));
    EXPECT_TRUE(is_on_after("on=0"));
  }
}

TEST_F(Logix, AfterATripNeedsAResetAndAnotherServoOn) {
  switch_on();
  pulse(kJog);
  rig_.scan(60);
  rig_.trip(1);
  rig_.scan(50);
  EXPECT_EQ(rig_.get("", "S.AxisFault S.ServoActionStatus c[5].IP"), "1 0 0");
  pulse(kResetAll);
  rig_.scan(50);
  EXPECT_EQ(rig_.get("S.", "AxisFault ServoActionStatus"), "0 0");
  switch_on();
  EXPECT_EQ(rig_["S.CommandVelocity"], 0);
}

TEST_F(Logix, MovesARotaryAxisByItsType) {
  const auto travel = [&](const std::string& values) {
    rig_.set("", values);
    pulse(kMove);
    double sum = 0;
    for (; rig_[bit(kMove, "IP")] != 0; rig_.scan()) sum += rig_["M.SetVelocity"] * kSeconds;
    EXPECT_EQ(bits(kMove), "1 0 0 1");
    return sum;
  };
  rig_.scan();
  EXPECT_NEAR(travel("kind=0 x=225"), 225, 0.01);
  EXPECT_NEAR(travel("kind=0 x=-90"), -315, 0.01);
  EXPECT_NEAR(travel("kind=2 x=10"), 100, 0.01);
  EXPECT_NEAR(travel("kind=4 x=20"), -350, 0.01);
  // 100% of the time makes each ramp twice as long, and a second increment adds to the first.
  rig_.set("", "kind=1 x=50");
  pulse(kMove);
  EXPECT_NEAR(rig_.until(bit(kMove, "PC")), (0.5 + 0.2) / kSeconds, 1);
  pulse(kMove);
  rig_.scan(100);
  travel("");
  EXPECT_NEAR(rig_["M.CommandPosition"], 170, 1e-4);
  pulse(kDefine);
  EXPECT_EQ(rig_["M.CommandPosition"], 50);
}

TEST_F(Logix, ARungThatStaysTrueThroughAStartMovesNothing) {
  rig_.scan();
  rig_.set("", fmt::format("kind=1 x=5 go={}", 1 << kMove));
  rig_.until(bit(kMove, "PC"));
  rig_.halt(10);
  rig_.prescan();
  rig_.scan(200);
  EXPECT_EQ(rig_.get("", "M.CommandPosition c[4].EN c[4].ER c[4].ERR"), "5.0 1 1 5");
  rig_.change_to(compiled(), true);
  rig_.scan(200);
  EXPECT_EQ(rig_.get("", "M.CommandPosition c[4].EN c[4].ER c[4].ERR"), "0.0 1 1 5");
  rig_.set("", "go=0");
  rig_.scan();
  pulse(kMove);
  rig_.until(bit(kMove, "PC"));
  EXPECT_EQ(rig_["M.CommandPosition"], 5);
}

TEST(LogixMotion, AStopEndsTheWaitOfACamForItsMaster) {
  // S has no drive here, so a stop is no fault of it while it rests.
  Rig rig(compile_text(
      project({"MSO(S,c[0])MCCP(c[1],points,2,0,0,first)",
               "MAPC(S,M,c[2],0,first,1,1,Once,Forward Only,90,0,Command,Bi-Directional)"})));
  rig.set("", "points=[(Master:=0,Slave:=0),(Master:=7,Slave:=7)] go=1");
  rig.until("c[0].DN");
  rig.set("", "go=2");
  rig.until("S.PositionCamStatus", 5);
  rig.halt(10);
  rig.scan();
  EXPECT_EQ(rig.get("", "S.PositionCamStatus c[2].IP"), "0 0");
}

TEST_F(Logix, AGearWithNoClutchLosesNoWay) {
  switch_on();
  pulse(kTurn);
  rig_.scan(100);
  pulse(kGear);
  const double master = rig_["M.SetPosition"];
  rig_.scan(100);
  EXPECT_NEAR(rig_["S.SetPosition"], -2.5 * (rig_["M.SetPosition"] - master), 1e-9);
  EXPECT_EQ(rig_.get("S.", "GearingStatus GearingLockStatus"), "1 1");
  pulse(kInText);
  rig_.until(bit(kInText, "PC"), 5);
  EXPECT_EQ(rig_["S.CommandVelocity"], 0);
}

TEST_F(Logix, ACamLocksBetweenScansAndHandsOverAtItsEnd) {
  // These lie on 3u^2 - 2u^3, which a spline with level ends must give back.
  rig_.set("points",
           "=[(Master:=0,Slave:=0,SegmentType:=1),(Master:=16,Slave:=5,SegmentType:=1),"
           "(Master:=32,Slave:=16,SegmentType:=1),(Master:=64,Slave:=32)]");
  pulse(kCalculate);
  rig_.set("points", "=[(Master:=0,Slave:=0),(Master:=7,Slave:=7)]");
  pulse(kCalculateSecond);
  switch_on();
  pulse(kLock);
  pulse(kTurn);
  EXPECT_EQ(rig_.get("S.", "PositionCamStatus PositionCamLockStatus"), "1 0");
  rig_.until("S.PositionCamLockStatus");
  pulse(kPend);
  EXPECT_EQ(rig_.get("", "S.PositionCamPendingStatus c[13].IP c[14].IP"), "1 1 1");
  const auto past_lock = [&] { return rig_["M.SetPosition"] - static_cast<double>(90.03F); };
  for (; rig_[bit(kLock, "IP")] != 0; rig_.scan()) {
    const double u = past_lock() / 64;
    ASSERT_NEAR(rig_["S.SetPosition"], 64 * u * u * (3 - 2 * u), 1e-9);
  }
  EXPECT_EQ(bits(kLock), "1 0 0 1");
  rig_.scan(200);
  EXPECT_NEAR(rig_["S.SetPosition"], 64 - (past_lock() - 64) / 2, 1e-9);
  EXPECT_EQ(bits(kPend), "1 0 1 0");
  pulse(kLock);
  EXPECT_EQ(rig_.get(bit(kLock, ""), "ER ERR"), "1 23");
  EXPECT_EQ(rig_.drives.tally.damage, 0U);
}

TEST_F(Logix, RegistersAMarkInItsWindowUnlessItIsDisarmed) {
  switch_on();
  pulse(kJog);
  pulse(kArm);
  EXPECT_EQ(bits(kArm), "1 0 1 0");
  rig_.until("S.RegEvent1Status");
  rig_.scan(5);
  EXPECT_EQ(rig_.get("S.", "Registration1Position RegEvent1Status"), "-1310.72 1");
  EXPECT_EQ(bits(kArm), "1 0 0 1");
  pulse(kArm);
  EXPECT_EQ(rig_.get("S.", "RegEvent1ArmedStatus RegEvent1Status"), "1 0");
  pulse(kDisarm);
  EXPECT_EQ(rig_.get("", "S.RegEvent1ArmedStatus c[18].IP c[18].PC c[19].DN"), "0 0 0 1");
}

TEST_F(Logix, IsShownTrulyOnThePage) {
  const listing::Listing listing(compiled());
  ASSERT_TRUE(listing.trace.is_whole);
  rig_.scan();
  for (int scan = 2; scan < 40; ++scan) {
    rig_.set("", fmt::format("go={}", 1 << (scan < 20 ? kOn : kAdd)));
    rig_.scan();
    ASSERT_TRUE(listing::Replay(listing.trace, listing.document.plan,
                                {rig_.image(), rig_.image_before_scan(), true, kPeriod * scan})
                    .is_sound())
        << scan;
  }
}

TEST(LogixMotion, RefusesWhatItLacksByName) {
  EXPECT_THAT(errors_of(project({"MAOC(M,0,c[0])"})), HasSubstr("MAOC is not supported"));
  EXPECT_THAT(errors_of(project({"MAS(S,c[0],Tune,No,0,0,No,0,0)"})), HasSubstr("'Tune'"));
  EXPECT_THAT(errors_of(project({"MOV(S.DCBusVoltage,x)"})), HasSubstr("'DCBusVoltage'"));
  EXPECT_THAT(errors_of(project({"COP(M,S,1)"})), HasSubstr("error"));
  EXPECT_THAT(errors_of(project({"MSO(S,c[0])"}), {.dialect = {.rules = Level::k0_7}}),
              HasSubstr("AXIS_VIRTUAL is not supported"));
}

TEST(LogixExport, IsRefusedIfNothingCalculatesItsCam) {
  std::string text =
      project({"MAPC(S,M,c[0],0,first,1,1,Once,Immediate,0,0,Command,Bi-Directional)"});
  text.insert(text.find("</Rung>"), "<Comment><![CDATA[This needs no MCCP.]]></Comment>");
  EXPECT_THAT(errors_of(text), HasSubstr("MAPC with a saved profile is not supported"));
}

TEST(LogixExport, IsRefusedForWhatCouldOnlyFailWhenItRuns) {
  EXPECT_THAT(errors_of(project({"MCCP(c[0],points,129,0,0,first)"})),
              HasSubstr("MCCP of over 128 points is not supported"));
  EXPECT_EQ(errors_of(project({"MCCP(c[0],points,128,0,0,first)"})), "");
  for (const char* rung : {"MAG(M,S,c[0],0,1,0,0,Actual,Real,Disabled,0,Units per sec2)",
                           "MAPC(M,S,c[0],0,first,1,1,Once,Immediate,0,0,Actual,Bi-Directional)"}) {
    const std::string text = project({rung, "MCCP(c[1],points,4,0,0,first)"});
    st::CompileOptions options;
    options.dialect.wired_tags = {{"S.Drive.Position", "%ID4"}};
    EXPECT_EQ(errors_of(text, options), "");
    options.dialect.wired_tags = {{"S.Drive.ControlWord", "%QW0"},
                                  {"S.Drive.Position", "%ID4"},
                                  {"S.Drive.StatusWord", "%IW0"},
                                  {"S.Drive.TargetPosition", "%QD4"}};
    EXPECT_THAT(errors_of(text, options), HasSubstr("the Actual position of S, which has a drive"));
  }
}

TEST(LogixExport, KeepsTagsThatListTheirMembersAsStructures) {
  const auto listed = [](const char* name, const char* type) {
    return fmt::format(
        "<Tag Name='{0}' DataType='{1}'><Data Format='Decorated'><Structure DataType='{1}'>"
        "<DataValueMember Name='Load' DataType='REAL' Value='2.0'/></Structure></Data></Tag>",
        name, type);
  };
  const l5x::Project project{
      .tags = listed("S", "AXIS_CIP_DRIVE") + listed("G", "MOTION_GROUP") + l5x::tags("x:REAL"),
      .routines = l5x::ladder({"ADD(S.Load,G.Load,x)"})};
  for (const Level rules : {Level::k0_7, Level::k0_8}) {
    Rig rig(compile_text(project.text(), {.dialect = {.rules = rules}}));
    rig.scan();
    EXPECT_EQ(rig.get("", "x"), "4.0");
  }
}

}  // namespace
}  // namespace vplc::motion
