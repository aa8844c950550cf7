"""A plant whose processes are of the release that $RELEASED names, or of the build in $VPLC."""

import os
import signal
import tomllib
from unittest import mock

import plant_case
from plant_case import PATIENCE_SECONDS, PlantCase
from processes import Process

RELEASED = os.environ["RELEASED"]


def with_release():
    """Within it, every command is the release's."""
    return mock.patch.object(plant_case, "VPLC", RELEASED)


class TwoReleases(PlantCase):
    def names_of(self, kind: str) -> list[str]:
        tables = tomllib.loads(self.plant.read_text()).get(kind, [{"name": kind}])
        return [each["name"] for each in tables]

    def words_for(self, program: str, kind: str, name: str) -> list:
        return [program, kind, self.plant, name]

    def launch(self, program: str, name: str, kind: str = "host") -> None:
        """Starts the bare process as systemd would, with nothing prepared for it."""
        with open(self.folder / f"{name}.log", "a") as log:
            process = Process(self.words_for(program, kind, name), stdout=log, stderr=log)
        self.hosts[name] = process
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def end(self, *names: str, by: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.hosts[name].send_signal(by)
        for name in names:
            status = self.hosts.pop(name).wait(PATIENCE_SECONDS)
            self.assertEqual(status, 0 if by == signal.SIGTERM else -by, self.last_words())

    def roll(self, program: str, *hosts: str) -> None:
        """As docs/upgrading.md has it."""
        for host in hosts:
            self.run_vplc("drain", self.plant, host)
            self.end(host)
            self.launch(program, host)
            self.wait_for_hosts()
            self.run_vplc("drain", self.plant, host, "--undo")
            self.wait_until_whole()

    def upgrade(self, *options: str, status: int = 0) -> str:
        done = self.run_vplc("upgrade", self.plant, *options, statuses=(status,))
        return done.stdout + done.stderr

    def commit(self) -> str:
        said = self.upgrade("--commit")
        self.assertIn("no way back", said)
        self.assertIn("The plant is at level 0.9", self.upgrade())
        return said
