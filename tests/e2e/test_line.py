"""The example line, whose machines are interlocked by links, on real processes."""

import pathlib
import re
import shutil
import signal

from plant_case import PlantCase, own_network

EXAMPLE = pathlib.Path(__file__).parents[2] / "examples" / "line"
MACHINES = ("tank", "filler", "capper", "packer")


class LineCase(PlantCase):
    """Its periods are so long that no stall of a busy machine counts as a silent sender."""

    period = "400ms"

    def write_plant(self) -> None:
        for source in EXAMPLE.glob("*.st"):
            shutil.copy(source, self.folder)
        text = (EXAMPLE / "plant.toml").read_text().replace("127.0.2.", own_network(self.folder))
        self.plant.write_text(re.sub(r'period = "\w+"', f'period = "{self.period}"', text))
        self.run_vplc("check", self.plant)

    def text_of(self, controller: str, tag: str) -> str:
        return str(self.run_vplc("read", self.plant, controller, tag).stdout.strip())

    def wait_until(self, controller: str, tag: str, value: str) -> None:
        self.wait_for(lambda: self.text_of(controller, tag) == value,
                      f"{controller}.{tag} to be {value}")

    def let_signals_pass(self) -> None:
        """Until orders have reached the packer, and its reports the line, for a few scans more."""
        for controller, tag in (("packer", "Orders.Scans"), ("line", "Last.Scans")):
            first = self.read(controller, tag)
            self.wait_for(lambda: self.read(controller, tag) > first + 1, f"{controller}.{tag}")

    def assert_no_signal_failed(self) -> None:
        for name in self.controllers:
            self.assertEqual(self.read(name, "SignalsLost"), 0, name)
            self.assertEqual(self.read(name, "SignalsGoneBack"), 0, name)


class KillTest(LineCase):
    def test_each_host_dies_in_turn_with_no_false_interlock(self) -> None:
        running = self.up()
        self.wait_until("filler", "Own.Doing", "Producing")
        self.wait_until("packer", "Own.Doing", "Starved")
        epochs = {name: self.status_of(name)["epoch"] for name in self.controllers}
        restarted = []
        for host in self.status()["hosts"]:
            self.signal_host(host, signal.SIGKILL)
            self.let_signals_pass()
            self.wait_for_state("protected")
            restarted.append(self.start("host", self.plant, host))
            self.wait_until_whole()
        self.let_signals_pass()
        self.assert_no_signal_failed()
        for name in self.controllers:
            self.assertGreater(self.status_of(name)["epoch"], epochs[name], name)
        self.interrupt(running)
        for process in restarted:
            self.interrupt(process)
