"""A whole Logix controller on a running plant, with a message, a fault handler and safety tags."""

import signal

from plant_case import PlantCase

EXPORT = """<RSLogix5000Content TargetType="Controller"><Controller MajorFaultProgram="Handler">
<Tags><Tag Name="Get" DataType="MESSAGE"><Data Format="Message"><MessageParameters
 MessageType="CIP Data Table Read" RequestedLength="2" LocalElement="Recipe[1]"/></Data></Tag>
<Tag Name="Recipe" DataType="DINT" Dimensions="4"/><Tag Name="Index" DataType="DINT"/>
<Tag Name="Amount" DataType="DINT"/><Tag Name="Code" DataType="DINT"/>
<Tag Name="Record" DataType="DINT" Dimensions="11"/>
<Tag Name="Guarded" DataType="BOOL" Class="Safety"/></Tags>
<Programs>{}</Programs>
<Tasks><Task Name="Task" Type="CONTINUOUS">
<ScheduledPrograms><ScheduledProgram Name="Main"/></ScheduledPrograms></Task>
<Task Name="Safe" Class="Safety" Type="PERIODIC" Rate="40">
<ScheduledPrograms><ScheduledProgram Name="Guards"/></ScheduledPrograms></Task></Tasks>
</Controller></RSLogix5000Content>""".format("".join(
    f"""<Program Name="{name}" MainRoutineName="Run"><Routines><Routine Name="Run" Type="RLL">
    <RLLContent><Rung Type="N"><Text>{rung};</Text></Rung></RLLContent></Routine></Routines>
    </Program>"""
    for name, rung in (
        ("Main", "[XIO(Get.EN)MSG(Get),XIC(Guarded)MOV(Recipe[Index],Amount)]"),
        ("Guards", "DCS(Guarded)"),
        ("Handler", "GSV(Program,THIS,MajorFaultRecord,Record[0])BTD(Record[2],16,Code,0,16)"
                    "CLR(Record[2])SSV(Program,THIS,MajorFaultRecord,Record[0])"))))
PEER = """PROGRAM Peer VAR Amounts : ARRAY[0..1] OF DINT := [7, 8]; Closed : BOOL := TRUE; END_VAR
END_PROGRAM"""
TABLES = """period = "40ms"
leave_out = ["Safe"]
[[controller]]
name = "peer"
period = "40ms"
program = "peer.st"
[[link]]
from = "peer.Amounts"
to = "line.Get:Message.Reply"
valid = "Get:Message.Connected"
[[link]]
from = "peer.Closed"
to = "line.Guarded"
substitute = false
"""


class LogixControllerTest(PlantCase):
    def write_plant(self):
        (self.folder / "peer.st").write_text(PEER)
        self.write_small_plant(EXPORT, TABLES, "line.L5X")

    def expect(self, tag, value):
        self.wait_for(lambda: self.read("line", tag) == value, f"{tag} = {value}")

    def test_messages_and_cleared_faults_go_on_through_a_takeover(self):
        for host in ("host1", "host2", "host3"):
            self.start("host", self.plant, host)
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "line", "Index", "4")
        self.expect("Code", 20)
        first = self.primary_of("line")
        self.signal_host(first, signal.SIGKILL)
        self.wait_for(lambda: self.primary_of("line") != first, "a takeover")
        self.run_vplc("write", self.plant, "line", "Index", "2")
        self.expect("Amount", 8)
        self.run_vplc("write", self.plant, "peer", "Amounts[1]", "9")
        self.expect("Amount", 9)
