// Touch probes and cam switches.
#include <cmath>

#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

TEST(Probe, InADriveGivesTheMarkInItsWindowAndNeverAnOldOne) {
  Rig rig;
  rig.execute("OfD.Define", "Position=10");
  rig.execute("OfD.Turn", "Velocity=900 Acceleration=5000 Deceleration=5000");
  rig.set("OfD.Trigger.", "InDrive=1");
  rig.execute("OfD.Probe", "WindowOnly=1 FirstPosition=100 LastPosition=150");
  rig.until("OfD.Probe.Done");
  EXPECT_NEAR(rig["OfD.Probe.RecordedPosition"], 10 + 2 * 65.536, 1e-9);
  rig.execute("OfD.Probe", "WindowOnly=0");
  rig.until("OfD.Probe.Done");
  EXPECT_NEAR(rig["OfD.Probe.RecordedPosition"], 10 + 3 * 65.536, 1e-9);
  rig.execute("OfD.Probe");
  rig.execute("OfD.Unprobe");
  EXPECT_EQ(rig.get("", "OfD.Probe.CommandAborted OfD.Unprobe.Done D.Drive.ProbeFunction"),
            "1 1 0");
}

TEST(Probe, InTheProgramWaitsForItsEdge) {
  Rig rig;
  rig.execute("OfX.Turn", "Velocity=100 Acceleration=5000 Deceleration=5000");
  rig.set("OfX.Trigger.", "Falling=1");
  rig.execute("OfX.Probe");
  rig.set("OfX.Trigger.", "Signal=1");
  rig.scan(20);
  EXPECT_EQ(rig["OfX.Probe.Busy"], 1);
  rig.set("OfX.Trigger.", "Signal=0");
  rig.scan();
  EXPECT_EQ(rig["OfX.Probe.Done"], 1);
  EXPECT_EQ(rig["OfX.Probe.RecordedPosition"], rig["X.SetPosition"]);
  rig.set("OfX.Trigger.", "InDrive=1");
  rig.execute("OfX.Probe");
  EXPECT_EQ(rig["OfX.Probe.Error"], 1);
}

TEST(CamSwitch, SwitchesByPositionDirectionAndTime) {
  Rig rig(compile_files({"tests/motion/rig.st"}), {16, 8});
  rig.set("", "X.Modulo=20 X.Acceleration=1E9 X.Deceleration=1E9");
  rig.set("OfX.Switches",
          "=[(TrackNumber:=1,FirstOnPosition:=2.5,LastOnPosition:=5.5),"
          "(TrackNumber:=2,FirstOnPosition:=17.5,LastOnPosition:=1.5,AxisDirection:=1),"
          "(TrackNumber:=3,FirstOnPosition:=7.3,LastOnPosition:=7.4),"
          "(TrackNumber:=3,FirstOnPosition:=12.5,CamSwitchMode:=1,Duration:=T#6ms),"
          "(TrackNumber:=4,FirstOnPosition:=9.5,LastOnPosition:=12.5)]");
  rig.set("OfX.",
          "Tracks[4].OnCompensation=-0.004 Tracks[4].OffCompensation=0.002 Switch.Enable=1");
  rig.scan(2);
  // What each track shows at the positions 0 to 19, at one a scan.
  const auto turn = [&](const std::string& velocity) {
    rig.execute("OfX.Turn", "Velocity=" + velocity);
    rig.scan(20);
    std::vector<std::string> tracks(4, std::string(20, ' '));
    for (int scan = 0; scan < 20; ++scan, rig.scan()) {
      const auto at = static_cast<std::size_t>(std::lround(rig["X.SetPosition"])) % 20;
      for (std::size_t track = 0; track < tracks.size(); ++track)
        tracks[track][at] = rig["OfX.Outputs[" + std::to_string(track + 1) + "]"] != 0 ? '#' : '.';
    }
    return tracks;
  };
  EXPECT_THAT(turn("500"), testing::ElementsAre("...###..............", "##................##",
                                                "........#....###....", "........######......"));
  EXPECT_THAT(turn("-500"), testing::ElementsAre("...###..............", "....................",
                                                 ".......#..###.......", ".........######....."));
  rig.until("OfX.Outputs[1]");
  rig.set("OfX.Switch.", "Enable=0");
  rig.scan();
  EXPECT_EQ(rig.get("OfX.", "Outputs[1] Switch.InOperation"), "0 0");
}

}  // namespace
}  // namespace vplc::motion
