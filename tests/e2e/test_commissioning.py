"""Forces, backups and replays, from the command line."""

import signal

from plant_case import PlantCase


class CommissioningTest(PlantCase):
    def setUp(self):
        super().setUp()
        self.name = self.controllers[0]

    def ask(self, command, *words, statuses=(0,)):
        return self.run_vplc(command, self.plant, self.name, *words, statuses=statuses)

    def kill_primary(self):
        victim = self.status()["controllers"][self.name]["primary"]
        self.signal_host(victim, signal.SIGKILL)
        self.wait_for(
            lambda: self.status()["controllers"][self.name]["primary"] not in (victim, None),
            "the takeover",
        )

    def test_a_force_outlives_its_host_but_not_a_restart(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.ask("force", "batchtarget", "-7")
        self.ask("write", "BatchTarget", "5")
        self.kill_primary()
        self.assertEqual(self.read(self.name, "BatchTarget"), -7)
        self.assertEqual(self.ask("force").stdout.split()[-3:], ["BatchTarget", "DINT", "-7"])
        self.assertEqual(self.status()["controllers"][self.name]["forces"], 1)

        self.ask("force", "BatchTarget", "--release")
        self.ask("write", "BatchTarget", "5")
        self.assertEqual(self.read(self.name, "BatchTarget"), 5)
        self.assertIn("not forced", self.ask("force", "Produced", "--release", statuses=(1,)).stderr)
        for words in (["Recipe", "1"], ["BatchTarget", "many"], ["BatchTarget"], ["--release"]):
            self.ask("force", *words, statuses=(2,))

        self.ask("force", "BatchTarget", "9")
        self.assertEqual(self.interrupt(up), 0)
        self.run_vplc("verify", self.plant, record, statuses=(0, 3))
        self.up()
        self.assertIn("no forces", self.ask("force").stdout)
