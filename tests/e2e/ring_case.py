"""Two controllers that wait for each other, as in a revision of release 0.7.0."""

from plant_case import PlantCase

PROGRAM = """PROGRAM Member
VAR Sent, Got, Seen, Least : LDT; Armed : BOOL; Changes, Early : DINT; END_VAR
IF Armed THEN Sent := CURRENT_LDT(); END_IF;
Armed := FALSE;
IF Got <> Seen THEN
  Changes := Changes + 1;
  IF Got < Least THEN Early := Early + 1; END_IF;
END_IF;
Seen := Got;
IF Changes = 0 AND Sent = Seen THEN Least := CURRENT_LDT() + LTIME#2s; END_IF;
END_PROGRAM
"""
TABLES = """period = "50ms"
[[controller]]
name = "cell"
program = "line.st"
period = "100ms"
"""
RING = """[[link]]
from = "cell.Sent"
to = "line.Got"
watchdog = "20s"
[[link]]
from = "line.Sent"
to = "cell.Got"
watchdog = "20s"
"""


def deploy_with_old_rules(case):
    """With keys of 0.7.0 and no host, a revision gets that release's rules, which allow a ring."""
    (case.folder / "keys/plant.id").write_text("ab" * 16)
    case.run_vplc("deploy", case.plant, "--stopped")


class RingCase(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES)
        self.rewrite_plant(self.plant.read_text() + RING)

    def start(self, *words, **options):
        if words[0] == "up":
            deploy_with_old_rules(self)
        return super().start(*words, **options)

    def let_cell_scan(self, count):
        goal = self.status_of("cell")["cycle"] + count
        self.wait_for(lambda: self.status_of("cell")["cycle"] > goal, "some scans")

    def restart_ring(self, *armed):
        """Those that are armed send the time of their first scan after the stop."""
        self.up()
        self.restart_line(*((name, "Armed") for name in armed))

    def restart_line(self, *tags):
        """Each pair of a controller and a tag is set during the stop."""
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")
        for name, tag in tags:
            self.run_vplc("write", self.plant, name, tag, "TRUE")
        self.let_cell_scan(35)
        self.run_vplc("start", self.plant, "line")
        self.wait_for_state("protected")
        self.let_cell_scan(10)

    def total(self, tag):
        return sum(self.read(name, tag) for name in self.controllers)

    def is_set(self, name, tag):
        return self.run_vplc("read", self.plant, name, tag).stdout.strip() == "TRUE"
