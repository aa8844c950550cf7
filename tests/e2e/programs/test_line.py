"""The example line, whose machines are interlocked by links, on real processes."""

import pathlib
import re
import shutil
import signal

from plant_case import PlantCase, own_network

EXAMPLE = pathlib.Path(__file__).parents[3] / "examples" / "line"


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


class InterlockTest(LineCase):
    period = "40ms"

    def test_a_stuck_packer_blocks_the_line_and_a_stopped_tank_starves_it(self) -> None:
        running = self.up()
        self.run_vplc("write", self.plant, "packer", "Speed", "0")
        self.wait_until("capper", "Own.Doing", "Blocked")
        self.assertEqual(self.read("capper", "Produced") - self.read("packer", "Produced"), 3)
        self.run_vplc("stop", self.plant, "tank")
        self.wait_until("filler", "Own.Doing", "NoSignal")
        self.wait_for(lambda: self.status_of("filler").get("silent_links") == ["tank"], "a note")
        self.wait_for(lambda: "links_silent" in self.events(), "the history to have it")
        self.run_vplc("start", self.plant, "tank")
        self.wait_until("filler", "BeforeValid", "TRUE")
        self.wait_for(lambda: "links_back" in self.events(), "the history to have its end")
        self.interrupt(running)

    def events(self) -> str:
        return str(self.run_vplc("events", self.plant, "--json").stdout)


class DeployTest(LineCase):
    period = "300ms"

    def deploy(self, text: str) -> str:
        self.rewrite_plant(text)
        return str(self.run_vplc("deploy", self.plant).stdout)

    def test_links_come_and_go_while_the_others_stay_valid(self) -> None:
        record = self.folder / "record"
        running = self.up("--record", record)
        before = self.plant.read_text()
        self.deploy(before)
        # With no flag the link is vital, and its sender had none to this receiver.
        added = before + '[[link]]\nfrom = "tank.Setpoint"\nto = "packer.Speed"\n'
        added += '[[link]]\nfrom = "line.Volume"\nto = "tank.Setpoint"\n'
        vital = added
        added = before + vital[len(before):].replace("\nto", "\nhold_inputs = true\nto")
        self.assertIn("+ link from tank.Setpoint to Speed", self.deploy(added))
        self.wait_until("packer", "Speed", "20000")
        self.assertIn("~ link from tank.Setpoint to Speed", self.deploy(vital))
        self.deploy(added)
        self.wait_until("packer", "Speed", "20000")
        refusal = self.run_vplc("write", self.plant, "packer", "Speed", "7", statuses=(2,)).stderr
        self.assertIn("a link from tank writes it", refusal)
        self.assertIn("No changes", self.deploy(added))

        self.rewrite_plant(added.replace("tank.Setpoint", "tank.Produced", 1))
        refusal = self.run_vplc("deploy", self.plant, statuses=(2,)).stderr
        self.assertIn("Produced is DINT, but Speed is INT", refusal)

        self.assertIn("- link from tank.Setpoint to Speed", self.deploy(before))
        self.run_vplc("write", self.plant, "packer", "Speed", "7")
        self.let_signals_pass()
        self.assertEqual(self.read("packer", "Speed"), 7)
        self.run_vplc("deploy", self.plant, "--rollback")
        self.wait_until("packer", "Speed", "20000")
        self.assert_no_signal_failed()
        self.interrupt(running)
        report = self.verify(record)
        self.assertGreater(report["links_checked"], 0)
        self.assertEqual(report["link_lapses"], 0)
        self.assertEqual(report["controllers_lost"], 0)

    def test_a_running_receiver_gains_and_loses_a_vital_link(self) -> None:
        record = self.folder / "record"
        running = self.up("--record", record)
        before = self.plant.read_text()
        self.deploy(before)
        # The tank has a link from the line already, and the packer none from the tank.
        links = '[[link]]\nfrom = "tank.Setpoint"\nto = "packer.Speed"\n'
        links += '[[link]]\nfrom = "line.Volume"\nto = "tank.Setpoint"\n'
        self.deploy(before + links)
        self.assertEqual(self.text_of("packer", "Speed"), "20000")
        self.deploy(before)
        self.assertIn("No changes", self.deploy(before))
        self.run_vplc("deploy", self.plant, "--rollback")
        self.let_signals_pass()
        self.assert_no_signal_failed()
        self.interrupt(running)
        self.assert_never_safe(self.trace(record))
        self.assertEqual(self.verify(record)["link_lapses"], 0)

    def test_a_running_receiver_gains_no_vital_link_from_a_stopped_sender(self) -> None:
        running = self.up()
        before = self.plant.read_text()
        self.run_vplc("stop", self.plant, "tank")
        self.rewrite_plant(before + '[[link]]\nfrom = "tank.Setpoint"\nto = "packer.Speed"\n')
        refusal = self.run_vplc("deploy", self.plant, statuses=(1,)).stderr
        self.assertIn("packer would run on an old value", refusal)
        self.interrupt(running)

    def test_a_receiver_gains_a_vital_link_from_a_new_sender(self) -> None:
        running = self.up()
        text = self.plant.read_text()
        self.deploy(text)
        text += '[[controller]]\nname = "tally"\nperiod = "300ms"\n'
        text += 'program = ["line.st", "signals.st"]\n'
        text += '[[link]]\nfrom = "tally.Volume"\nto = "tank.Setpoint"\n'
        self.deploy(text)
        self.controllers.append("tally")
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "tally", "Volume", "15000")
        self.wait_until("tank", "Setpoint", "15000")

        # The link is vital, so the receiver halts for as long as its sender does.
        self.run_vplc("stop", self.plant, "tally")
        self.wait_for_state("stopped", ["tank"])
        self.run_vplc("start", self.plant, "tally")
        self.wait_until_whole()
        self.interrupt(running)
        running = self.up()
        self.run_vplc("write", self.plant, "tally", "Volume", "16000")
        self.wait_until("tank", "Setpoint", "16000")
        self.interrupt(running)

    def test_a_new_vital_link_whose_sender_is_never_heard_halts_its_receiver(self) -> None:
        running = self.up()
        text = self.plant.read_text()
        text += '[[controller]]\nname = "tally"\nprogram = ["line.st", "signals.st"]\n'
        self.deploy(text + 'period = "300ms"\n')
        for name in ("tally", "tank"):
            self.run_vplc("stop", self.plant, name)
        # With another model, the sender has no run until it is resumed.
        text += 'period = "300ms"\nmodel_seed = 2\n'
        text += '[[link]]\nfrom = "tally.Volume"\nto = "tank.Setpoint"\n'
        self.deploy(text)
        self.run_vplc("start", self.plant, "tank")
        first = self.status_of("tank")["cycle"]
        self.wait_for(lambda: self.status_of("tank")["cycle"] > first + 3, "some scans")
        self.assertEqual(self.status_of("tank")["state"], "stopped")
        self.run_vplc("resume", self.plant, "tally")
        self.run_vplc("start", self.plant, "tally")
        self.wait_for_state("protected", ["tank"])
        self.interrupt(running)

    def test_a_coordinator_is_added_to_a_running_plant_and_survives_a_restart(self) -> None:
        running = self.up()
        text = self.plant.read_text()
        self.deploy(text)
        text += '[[controller]]\nname = "tally"\nperiod = "300ms"\n'
        text += 'program = ["line.st", "signals.st"]\n'
        text += '[[link]]\nfrom = "packer.Own"\nto = "tally.Last"\n'
        text += '[[link]]\nfrom = "tally.Volume"\nto = "tank.Setpoint"\nhold_inputs = true\n'
        self.deploy(text)
        self.controllers.append("tally")
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "tally", "Volume", "15000")
        self.wait_until("tank", "Setpoint", "15000")
        self.interrupt(running)
        running = self.up()
        self.assertEqual(self.read("tally", "Volume"), 15000)
        self.wait_for(lambda: self.read("tally", "Last.Scans") > 0, "the packer's report")
        self.interrupt(running)


class GeneratedTest(PlantCase):
    size = ["--hosts", "4", "--controllers", "40ms=4", "--couplers", "2", "--interlocks"]

    def test_a_drill_checks_links_through_a_kill_and_new_programs(self) -> None:
        report = self.drill("--duration", "5s", "--kills", "1", "--deploys", "1")
        self.assertGreater(report["links_checked"], report["scans"])
        self.assertGreater(report["program_changes"], 0)
        self.assertEqual(report["controllers_lost"], 0)
