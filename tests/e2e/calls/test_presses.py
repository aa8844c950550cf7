"""Momentary tags, through the API and from a panel."""

import csv
import json
import pathlib
import select
import struct

from calls.test_order import OrderCase
from plant_case import own_network

PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Total AT %QW2 : INT; Edge : R_TRIG; Speed : INT; END_VAR
VAR RETAIN Start, Halt, Run : BOOL; Presses, Loaded : INT; END_VAR
Edge(CLK := Start);
IF Edge.Q THEN Presses := Presses + 1; Loaded := Loaded + Speed; END_IF;
Run := (Run OR Start) AND NOT Halt;
Motor := Run;
Total := Presses;
END_PROGRAM
CONFIGURATION C RESOURCE R ON PLC TASK T(INTERVAL := T#200ms);
PROGRAM Main WITH T : Line; END_RESOURCE END_CONFIGURATION
"""
TABLES = """period = "50ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 4, watchdog = "20s" }}]
[modbus_server]
port = 5020
[[expose]]
tag = "line.Start"
coil = 0
writable = true
momentary = true
stop_value = "none"
[[expose]]
tag = "line.Halt"
writable = true
momentary = true
stop_value = true
"""
SETPOINT = """[[expose]]
tag = "line.Speed"
register = 0
as = "INT"
writable = true
stop_value = "none"
"""
PRESS = struct.pack(">HHHBBHH", 1, 0, 6, 1, 5, 0, 0xFF00)


class PressesTest(OrderCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES.format(network=own_network(self.folder)))

    def press(self, tag, **more):
        return self.run_vplc("write", self.plant, "line", tag, "TRUE", **more)

    def test_each_press_is_seen_with_its_own_values_and_a_recording_agrees(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        for speed in 1, 10, 100:
            key = {"Idempotency-Key": self.run_vplc("id", self.plant, "line").stdout.strip()}
            self.wait_for(lambda: self.call(self.link("host1"), "PUT", "tags",
                                            f"Speed\t{speed}\nStart\tTRUE\n",
                                            **key)["result"] == "done", "a press")
        self.assertEqual([self.value(tag) for tag in ("Presses", "Loaded", "Start")],
                         ["3", "111", "FALSE"])
        self.assertEqual(self.interrupt(up), 0)
        self.run_vplc("verify", self.plant, record, statuses=(0, 3))
        self.assertIn("Loaded := 111;", self.run_vplc("replay", self.plant, "line", record).stdout)

    def test_a_panels_press_is_seen_and_a_capture_shows_it(self):
        self.up()

        def is_captured():
            if not self.is_made(self.panel("host1", "101"), PRESS):
                return False
            done = self.run_vplc("capture", self.plant, "line", "Start", statuses=(0, 1))
            shown = "".join(row["Start"][0] for row in csv.DictReader(done.stdout.splitlines()))
            return "011110" in shown.replace("T", "1").replace("F", "0")

        self.wait_for(is_captured, "a press of four scans")
        self.assertEqual([self.value("Run"), self.value("Start")], ["TRUE", "FALSE"])
        self.wait_for(lambda: "Start" in str(self.call(self.link("host1"), "GET", "captures")
                                             .get("signals")), "its last changes")

    def test_a_stopped_program_refuses_a_press_with_an_event_and_keeps_a_stop(self):
        self.up()
        self.press("Start")
        self.run_vplc("stop", self.plant, "line")
        self.assertIn("takes no press", self.press("Start", statuses=(1,)).stderr)
        self.wait_for(lambda: "takes no press" in self.run_vplc("events", self.plant).stdout,
                      "the event")
        self.press("Halt")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.value("Run") == "FALSE", "the stop")
        self.assertEqual([self.value("Presses"), self.value("Halt")], ["1", "FALSE"])

    def test_a_tag_that_cannot_be_pressed_is_refused_with_its_cause(self):
        text, source = self.plant.read_text(), self.folder / "line.st"
        for tag, program, cause in [
                ("Speed", PROGRAM, "only a BOOL"),
                ("Motor", PROGRAM, "goes to an output"),
                ("Halt", PROGRAM.replace("Run : BOOL", "Run : BOOL := TRUE"), "rests at FALSE"),
                ("Halt", PROGRAM.replace("T#200ms", "T#2s"), "a task of 2s")]:
            with self.subTest(cause=cause):
                source.write_text(program)
                self.rewrite_plant(text.replace("line.Halt", f"line.{tag}"))
                self.assertIn(cause, self.run_vplc("check", self.plant, statuses=(2,)).stderr)

    def test_a_stop_outlasts_a_deploy_and_a_restart_though_the_button_was_released(self):
        up = self.up()
        self.press("Start")
        self.run_vplc("stop", self.plant, "line")
        self.press("Halt")
        self.run_vplc("write", self.plant, "line", "Halt", "FALSE")
        (self.folder / "line.st").write_text(
            PROGRAM.replace("Speed : INT;", "Speed : INT; Ran : BOOL;")
            .replace("RETAIN Start,", "RETAIN Added, Start,")
            .replace("Total := Presses;", "Total := Presses; Ran := TRUE;"))
        self.run_vplc("deploy", self.plant)
        self.assertEqual(self.interrupt(up), 0)
        self.start("up", self.plant)
        self.wait_for_state("stopped")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.value("Ran") == "TRUE", "the task's run")
        self.assertEqual([self.value("Run"), self.value("Halt")], ["FALSE", "FALSE"])

    def keep_a_stop_and_move_its_button_to(self, name):
        """The button is not retained. The edit is left to be deployed."""
        source = self.folder / "line.st"
        program = PROGRAM.replace("Start, Halt,", "Start,").replace("Edge :", "Halt : BOOL; Edge :")
        source.write_text(program)
        up = self.up()
        self.press("Start")
        self.run_vplc("stop", self.plant, "line")
        self.press("Halt")
        self.rewrite_plant(self.plant.read_text().replace("line.Halt", f"line.{name}"))
        source.write_text(program.replace("Halt : BOOL;", "Added : LINT; Ran, Halt : BOOL;")
                          .replace("Total := Presses;", "Total := Presses; Ran := TRUE;")
                          .replace("Halt", name))
        return up

    def deploy_while_off(self, up):
        self.assertEqual(self.interrupt(up), 0)
        self.run_vplc("deploy", self.plant, "--stopped")
        self.start("up", self.plant)

    def start_once_stopped(self):
        self.wait_for_state("stopped")
        self.run_vplc("start", self.plant, "line")

    def deploy_while_off_and_start(self, up):
        self.deploy_while_off(up)
        self.start_once_stopped()
        self.wait_for(lambda: self.value("Ran") == "TRUE", "the task's run")

    def test_a_stop_outlasts_a_deploy_while_the_hosts_are_off(self):
        self.deploy_while_off_and_start(self.keep_a_stop_and_move_its_button_to("Halt"))
        self.assertEqual([self.value("Run"), self.value("Halt")], ["FALSE", "FALSE"])

    def keep_a_stop_and_swap_the_buttons_bits(self):
        """A byte that holds both buttons stays where it is."""
        def write(start, halt):
            (self.folder / "line.st").write_text(PROGRAM.replace("Start, Halt,", "").replace(
                "Edge :", f"Keys AT %MB0 : BYTE; Start AT %MX0.{start} : BOOL; "
                          f"Halt AT %MX0.{halt} : BOOL; Edge :"))
        write(0, 1)
        up = self.up()
        self.press("Start")
        self.run_vplc("stop", self.plant, "line")
        self.press("Halt")
        write(1, 0)
        return up

    def start_and_expect_the_stop(self):
        self.start_once_stopped()
        self.wait_for(lambda: self.value("Run") == "FALSE", "the stop")
        self.assertEqual(self.value("Presses"), "1")

    def test_a_stop_follows_its_button_to_another_bit(self):
        self.keep_a_stop_and_swap_the_buttons_bits()
        self.run_vplc("deploy", self.plant)
        self.start_and_expect_the_stop()

    def test_so_it_does_while_the_hosts_are_off(self):
        self.deploy_while_off(self.keep_a_stop_and_swap_the_buttons_bits())
        self.start_and_expect_the_stop()

    def test_it_is_not_left_to_the_button_that_takes_a_renamed_ones_bit(self):
        self.keep_a_stop_and_swap_the_buttons_bits()
        source = self.folder / "line.st"
        source.write_text(source.read_text().replace("Halt", "Off"))
        self.rewrite_plant(self.plant.read_text().replace("line.Halt", "line.Off"))
        refused = self.run_vplc("deploy", self.plant, statuses=(1,))
        self.assertIn("keeps a Stop press", refused.stderr)

    def keep_a_stop_and_give_its_bit_to_a_new_start(self):
        up = self.keep_a_stop_and_swap_the_buttons_bits()
        source = self.folder / "line.st"
        source.write_text(source.read_text().replace("Halt", "Off").replace("Start", "Go"))
        self.rewrite_plant(self.plant.read_text().replace("line.Halt", "line.Off")
                           .replace("line.Start", "line.Go"))
        return up

    def test_nor_to_a_new_button_at_that_bit(self):
        self.keep_a_stop_and_give_its_bit_to_a_new_start()
        refused = self.run_vplc("deploy", self.plant, statuses=(1,))
        self.assertIn("keeps a Stop press", refused.stderr)

    def test_nor_to_one_that_came_while_the_hosts_were_off(self):
        self.deploy_while_off(self.keep_a_stop_and_give_its_bit_to_a_new_start())
        self.wait_for(lambda: "a Stop press" in self.try_vplc("status", self.plant).stdout,
                      "the alarm")

    def test_a_deploy_that_renames_a_button_waits_until_its_stop_is_taken(self):
        self.keep_a_stop_and_move_its_button_to("Off")
        refused = self.run_vplc("deploy", self.plant, statuses=(1,))
        self.assertIn("keeps a Stop press", refused.stderr)
        self.run_vplc("start", self.plant, "line")
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: self.value("Ran") == "TRUE", "the task's run")
        self.assertEqual(self.value("Run"), "FALSE")

    def test_a_force_gives_that_stop_up(self):
        self.keep_a_stop_and_move_its_button_to("Off")
        self.run_vplc("deploy", self.plant, statuses=(1,))
        self.run_vplc("force", self.plant, "line", "Halt", "FALSE")
        self.run_vplc("force", self.plant, "line", "Halt", "--release")
        self.run_vplc("deploy", self.plant)
        self.assertEqual(self.value("Off"), "FALSE")

    def rename_a_kept_stops_button_while_off(self):
        self.deploy_while_off(self.keep_a_stop_and_move_its_button_to("Off"))
        self.wait_for(lambda: "a Stop press" in self.try_vplc("status", self.plant).stdout,
                      "the alarm")
        self.wait_for_hosts()

    def test_a_stop_outlasts_a_new_name_while_the_hosts_are_off(self):
        self.rename_a_kept_stops_button_while_off()
        self.assertNotEqual(self.try_vplc("start", self.plant, "line").returncode, 0)
        source = self.folder / "line.st"
        source.write_text(source.read_text().replace("Off", "Halt"))
        self.rewrite_plant(self.plant.read_text().replace("line.Off", "line.Halt"))
        self.run_vplc("deploy", self.plant)
        self.start_and_expect_the_stop()

    def test_consent_gives_that_stop_up_and_the_controller_stays_stopped(self):
        self.rename_a_kept_stops_button_while_off()
        self.wait_for(lambda: "! a Stop press" in self.try_vplc("deploy", self.plant).stdout,
                      "the question")
        self.run_vplc("deploy", self.plant, "--accept-loss")
        self.wait_for_state("stopped")
        self.assertEqual(self.value("Off"), "FALSE")

    def test_neither_a_released_force_nor_a_restore_leaves_a_button_on(self):
        self.up()
        self.make("PUT", "forces/Start", "TRUE")
        self.run_vplc("backup", self.plant, "line", self.folder / "saved")
        self.make("DELETE", "forces/Start")
        self.assertEqual(self.value("Start"), "FALSE")
        self.make("PUT", "retained", (self.folder / "saved").read_text())
        self.assertEqual(self.value("Start"), "FALSE")

    def test_a_button_that_was_forced_is_off_at_the_start_after_a_restart(self):
        up = self.up()
        self.make("PUT", "forces/Start", "TRUE")
        self.assertEqual(self.interrupt(up), 0)
        self.start("up", self.plant)
        self.wait_for_state("stopped")
        self.run_vplc("start", self.plant, "line")
        self.assertEqual(self.value("Start"), "FALSE")

    def test_so_it_is_after_a_resume_that_starts(self):
        up = self.up()
        self.make("PUT", "forces/Start", "TRUE")
        self.kill_up(up)
        self.start("up", self.plant)
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "line", "--start")
        self.assertEqual(self.value("Start"), "FALSE")

    def test_a_start_that_a_frozen_host_holds_does_not_follow_a_later_stop(self):
        self.up()
        relay, other = self.others()
        stat = pathlib.Path(f"/proc/{self.pid_of(relay)}/stat")
        thaw, link = self.freeze(relay), self.link(relay)
        self.wait_for(lambda: ") T " in stat.read_text(), "the freeze")
        self.send(link, "PUT", "tags/Start", "TRUE")
        self.make("PUT", "tags/Halt", "TRUE", host=other)
        thaw()
        answer = json.load(link.getresponse())
        self.assertEqual((answer["result"], self.value("Presses")), ("refused", "0"))
        self.assertIn("A LATER STOP", answer["message"])

    def test_a_panels_late_write_undoes_no_write_by_the_api(self):
        self.rewrite_plant(self.plant.read_text() + SETPOINT)
        self.up()
        # To its host, a request on a connection that has had no answer may be of any age.
        late = self.panel("host1", "101")
        self.make("PUT", "tags/Speed", "80")
        self.assertFalse(self.is_made(late, struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 0, 50)))
        self.assertEqual(self.value("Speed"), "80")

    def test_a_force_that_was_given_up_during_a_press_does_not_follow_a_release(self):
        (self.folder / "line.st").write_text(PROGRAM.replace("T#200ms", "T#1s"))
        self.up()
        press, force = self.link("host1"), self.link("host1")
        self.send(press, "PUT", "tags", "Speed\t7\nStart\tTRUE\n")
        self.wait_for(lambda: self.value("Speed") == "7", "the press")
        self.send(force, "PUT", "forces/Motor", "TRUE")
        select.select([force.sock], [], [], 0.2)
        force.close()
        self.make("DELETE", "forces")
        press.getresponse()
        self.press("Halt")
        self.assertFalse(self.call(self.link("host1"), "GET", "forces").get("tags"))

    def test_a_panels_press_that_is_seen_but_cut_short_is_not_refused(self):
        (self.folder / "line.st").write_text(PROGRAM.replace("T#200ms", "T#1s"))
        self.up()

        def is_cut_short():
            before, panel = self.read("line", "Presses"), self.panel("host1", "101")
            panel.sendall(PRESS)
            self.wait_for(lambda: select.select([panel], [], [], 0)[0]
                          or self.read("line", "Presses") > before, "the press")
            self.press("Halt")
            answer = panel.recv(100)
            if self.read("line", "Presses") > before:
                self.assertIn(answer[7:], (PRESS[7:], bytes([0x85, 11])))
            return answer[7:] == bytes([0x85, 11])

        self.wait_for(is_cut_short, "a press that a stop ends")
