"""Breaks in an axis's world, and faults of Logix, that take a whole plant."""

from plant_case import PlantCase

FOLLOWER = """PROGRAM Line
VAR
  Belt : AXIS_REF;
  Knife : AXIS_REF_VIRTUAL := (Acceleration := 1.0E6, Deceleration := 1.0E6);
  Power : MC_Power;
  Gear : MC_GearIn;
END_VAR
Power(Axis := Knife, Enable := TRUE);
Gear(Master := Belt, Slave := Knife, Execute := Power.Status AND Belt.SetPosition = 3000.0);
END_PROGRAM
VAR_CONFIG Line.Belt.Drive.Position AT %ID0 : DINT; END_VAR
"""
LINK = """period = "40ms"
[[controller]]
name = "belt"
period = "40ms"
program = "belt.st"
[[link]]
from = "belt.Count"
to = "line.Line.Belt.Drive.Position"
watchdog = "10s"
substitute = 0
"""
JOG = """<RSLogix5000Content TargetType="Controller"><Controller><Tags>
<Tag Name="Belt" DataType="AXIS_VIRTUAL"><Data Format="Axis"><AxisParameters/></Data></Tag>
<Tag Name="Start" DataType="BOOL"/><Tag Name="Jog" DataType="MOTION_INSTRUCTION"/></Tags>
<Programs><Program Name="Main" MainRoutineName="Run"><Routines><Routine Name="Run" Type="RLL">
<RLLContent><Rung Type="N"><Text>XIC(Start)MAJ(Belt,Jog,0,100,Units per sec,1000,Units per sec2,
1000,Units per sec2,Trapezoidal,0,0,% of Time,Disabled,Programmed,0,None);</Text></Rung>
</RLLContent></Routine></Routines></Program></Programs>
<Tasks><Task Name="Task" Type="CONTINUOUS">
<ScheduledPrograms><ScheduledProgram Name="Main"/></ScheduledPrograms></Task></Tasks>
</Controller></RSLogix5000Content>"""
TROUBLE = """<RSLogix5000Content TargetType="Controller"><Controller><Tags>
<Tag Name="No" DataType="DINT"/><Tag Name="Logged" DataType="DINT"/>
<Tag Name="Table" DataType="DINT" Dimensions="5"/></Tags>
<Programs><Program Name="Main" MainRoutineName="Run" FaultRoutineName="Trouble"><Routines>
<Routine Name="Run" Type="RLL"><RLLContent><Rung Type="N"><Text>CLR(Table[No]);</Text></Rung>
</RLLContent></Routine>
<Routine Name="Trouble" Type="RLL"><RLLContent><Rung Type="N"><Text>MOV(1,Logged);</Text></Rung>
</RLLContent></Routine></Routines></Program></Programs>
<Tasks><Task Name="Task" Type="CONTINUOUS">
<ScheduledPrograms><ScheduledProgram Name="Main"/></ScheduledPrograms></Task></Tasks>
</Controller></RSLogix5000Content>"""


class AxisCase(PlantCase):
    def shown(self, tag):
        return self.run_vplc("read", self.plant, "line", tag).stdout.strip()

    def expect(self, tag, value):
        self.wait_for(lambda: self.shown(tag) == value, f"{tag} = {value}")


class LinkTest(AxisCase):
    def write_plant(self):
        (self.folder / "belt.st").write_text(
            "PROGRAM Belt VAR Count : DINT := 3000; END_VAR END_PROGRAM"
        )
        self.write_small_plant(FOLLOWER, LINK)

    def test_a_slave_does_not_follow_its_master_to_the_substitute_of_a_link(self):
        self.up()
        self.expect("Knife.State", "mcSynchronizedMotion")
        self.run_vplc("stop", self.plant, "belt")
        self.expect("Knife.ErrorID", "mcErrorMasterLost")
        self.assertEqual(self.shown("Knife.SetPosition"), "0.0")


class RestoreTest(AxisCase):
    def write_plant(self):
        self.write_small_plant(JOG, 'period = "40ms"\n', "line.L5X")

    def test_a_restore_stops_the_jog_that_its_prescan_makes_the_program_forget(self):
        self.up()
        backup = self.folder / "values.st"
        self.run_vplc("backup", self.plant, "line", backup)
        self.run_vplc("write", self.plant, "line", "Start", "TRUE")
        self.expect("Belt.CommandVelocity", "100.0")
        self.run_vplc("restore", self.plant, "line", backup)
        self.expect("Belt.CommandVelocity", "0.0")


class StandingFaultTest(AxisCase):
    def write_plant(self):
        self.write_small_plant(TROUBLE, 'period = "40ms"\n', "line.L5X")

    def test_a_resume_after_a_restart_does_not_deny_what_the_routine_wrote(self):
        up = self.up()
        self.run_vplc("write", self.plant, "line", "No", "9", statuses=(0, 1))
        self.wait_for_state("faulted")
        self.run_vplc("write", self.plant, "line", "No", "0")
        self.interrupt(up)
        self.start("up", self.plant)
        self.wait_for_state("faulted")
        self.assertIn("fault routine left them", self.run_vplc("resume", self.plant, "line").stdout)
        self.expect("Logged", "1")
