"""Forces, backups and replays, from the command line."""

import signal
import subprocess

from plant_case import VPLC, PlantCase


class CommissioningTest(PlantCase):
    def setUp(self):
        super().setUp()
        self.name = self.controllers[0]

    def ask(self, command, *words, statuses=(0,)):
        return self.run_vplc(command, self.plant, self.name, *words, statuses=statuses)

    def kill_primary(self):
        victim = self.primary_of(self.name)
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
        self.assertEqual(self.status_of(self.name)["forces"], 1)

        self.ask("force", "BatchTarget", "--release")
        self.ask("write", "BatchTarget", "5")
        self.assertEqual(self.read(self.name, "BatchTarget"), 5)
        refused = self.ask("force", "Produced", "--release", statuses=(1,))
        self.assertIn("not forced", refused.stderr)
        for words in (["Recipe", "1"], ["BatchTarget", "many"], ["BatchTarget"], ["--release"]):
            self.ask("force", *words, statuses=(2,))

        self.ask("force", "BatchTarget", "9")
        self.assertEqual(self.interrupt(up), 0)
        self.run_vplc("verify", self.plant, record, statuses=(0, 3))
        self.start("up", self.plant)
        self.wait_for_hosts()
        self.wait_for_state("stopped", [self.name])
        self.assertIn("no forces", self.ask("force").stdout)

    def test_a_backup_goes_back_whole_or_not_at_all(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        file = self.folder / "values.st"
        self.ask("write", "BatchTarget", "4242")
        self.ask("stop")
        self.ask("backup", file)
        saved = file.read_text()
        self.ask("write", "BatchTarget", "1")
        self.ask("write", "Recipe[3]", "2")
        self.kill_primary()

        file.write_text(saved + "Gone := 1;\n", encoding="utf-8-sig", newline="\r\n")
        self.assertIn("Gone", self.ask("restore", file, statuses=(2,)).stderr)
        cut = self.folder / "cut.st"
        cut.write_text("\nGone := 1")
        self.assertIn(f"{cut}:2:", self.ask("restore", cut, statuses=(2,)).stderr)
        self.assertEqual(self.read(self.name, "BatchTarget"), 1)
        self.assertIn("Gone", self.ask("restore", file, "--partial").stdout)
        self.assertEqual(self.read(self.name, "BatchTarget"), 4242)
        self.ask("backup", file)
        self.assertEqual(file.read_text().splitlines()[1:], saved.splitlines()[1:])

        # The reference run and a replay follow all of that, and a count that is set back.
        produced = self.read(self.name, "Produced")
        self.ask("start")
        self.wait_for(lambda: self.read(self.name, "Produced") > produced, "a unit")
        self.ask("restore", file)
        self.assertEqual(self.interrupt(up), 0)
        self.verify(record)
        self.assertIn("BatchTarget := 4242;", self.ask("replay", record).stdout)

    def test_a_backup_that_cannot_be_written_leaves_the_earlier_one(self):
        self.up()
        file = self.folder / "backups" / "values.st"
        file.parent.mkdir()
        self.ask("backup", file)
        file.chmod(0o600)
        saved = file.read_text()
        no_room = ["sh", "-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"]
        words = [VPLC, "backup", self.plant, self.name, file]
        failed = subprocess.run(no_room + words, capture_output=True, text=True)
        self.assertEqual((failed.returncode, failed.stderr), (1, f"vplc: {file}: File too large\n"))
        self.assertEqual(file.read_text(), saved)
        self.assertEqual(list(file.parent.iterdir()), [file])

        link = self.folder / "latest.st"
        link.symlink_to(file)
        self.ask("write", "BatchTarget", "4242")
        self.ask("backup", link)
        self.assertIn("BatchTarget := 4242;", file.read_text())
        self.assertEqual(file.stat().st_mode & 0o777, 0o600)
        self.assertIn("BatchTarget := 4242;", self.ask("backup", "/dev/stdout").stdout)

    def test_a_replay_says_that_it_ends_where_a_host_was_not_recorded(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.ask("write", "BatchTarget", "5")
        # All of them, or a recorded host might take over again from one that is not.
        hosts = list(self.status()["hosts"])
        for host in hosts:
            self.signal_host(host, signal.SIGKILL)
        by_hand = [self.start("host", self.plant, host) for host in hosts]
        self.wait_for_hosts()
        self.wait_for_state("lost", [self.name])
        self.ask("resume")
        self.ask("watch", "Produced", "--count", "2")
        for process in (up, *by_hand):
            self.interrupt(process)

        note = r"couplers went on to cycle \d+, but the host that made those scans was not recorded"
        self.assertRegex(self.ask("replay", record).stderr, note)
        self.assertRegex(self.ask("replay", record, "--cycle", "99999", statuses=(2,)).stderr, note)
        self.assertEqual(self.ask("replay", record, "--cycle", "1").stderr, "")

    def test_a_replay_shows_what_a_client_saw(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.ask("write", "Recipe[3]", "17")
        self.ask("force", "BatchTarget", "23")
        self.kill_primary()
        self.wait_for(lambda: self.read(self.name, "Produced") > 0, "a unit")
        tags = ["Produced", "Recipe[3]", "BatchTarget"]
        _, cycle, *seen = self.ask("watch", *tags, "--count", "1").stdout.split()
        self.wait_for(
            lambda: self.status()["controllers"][self.name]["cycle"] > int(cycle), "another scan"
        )
        self.assertEqual(self.interrupt(up), 0)

        options = [word for tag in tags for word in ("--tag", tag)]
        replayed = self.ask("replay", record, "--cycle", cycle, *options).stdout.splitlines()[1:]
        self.assertEqual(replayed, [f"{tag} := {value};" for tag, value in zip(tags, seen[2::3])])
        self.assertIn("BatchTarget := 23;", self.ask("replay", record).stdout)
        self.assertNotIn("BatchTarget := 23;", self.ask("replay", record, "--cycle", "1").stdout)
        late = self.ask("replay", record, "--cycle", "99999999", statuses=(2,))
        self.assertRegex(late.stderr, r"ends at cycle \d+$")
