"""Pulses stay apart, and nothing that fails leaves one on."""

import signal

from pulse_case import PROGRAM, PULSE, PulseCase, flag, mark


class PulsesTest(PulseCase):
    def begin_pulse(self):
        self.send(mark(7), *PULSE)
        self.wait_for_press()

    def assert_ends(self):
        self.wait_for(lambda: self.value("Presses") == "1", "the press")
        self.wait_for(lambda: self.value("Motor") == "FALSE", "the end of the jog")
        self.assertEqual(self.value("Jog"), "FALSE")

    def test_a_slow_task_sees_each_though_another_command_waits_behind_them(self):
        self.send(*PULSE)
        self.send(flag("Step", True))
        self.send(*PULSE)
        self.settle(3)
        self.assertEqual(self.read("line", "Presses"), 3)

    def test_those_of_one_command_keep_their_order(self):
        self.send(*PULSE, flag("Step", True), flag("Step", False))
        self.settle(3)
        self.assertEqual(self.read("line", "Presses"), 2)

    def test_each_of_one_tag_counts_though_they_take_longer_than_a_command_may_wait(self):
        self.send(*PULSE * 7, mark(3))
        self.wait_for(lambda: self.read("line", "Seen") == 3, "the last write")
        self.assertEqual(self.read("line", "Presses"), 7)

    def test_a_stop_does_not_wait_for_them(self):
        for _ in range(7):
            self.send(*PULSE)
        self.send(flag("Run", False))
        self.settle(3)
        self.assertLessEqual(self.read("line", "Presses"), 2)
        self.assertIn("a stop came while its press was waiting", self.logs())

    def test_a_node_that_is_stopped_cuts_none_short(self):
        node = self.hosts[self.node()]
        self.begin_pulse()
        self.interrupt(node)
        self.assert_ends()

    def test_one_ends_though_the_node_dies(self):
        node = self.hosts[self.node()]
        self.begin_pulse()
        node.kill()
        self.assert_ends()

    def test_one_ends_though_the_standby_dies(self):
        other, third = sorted(self.hosts.keys() - {self.node()})
        self.run_vplc("drain", self.plant, third)
        self.wait_for_state("protected")
        self.begin_pulse()
        self.hosts[other].kill()
        self.assert_ends()

    def test_one_ends_in_a_clean_shutdown(self):
        self.begin_pulse()
        for host in self.hosts.values():
            host.send_signal(signal.SIGTERM)
        for host in self.hosts.values():
            host.wait()
        self.start_hosts()
        self.wait_for(lambda: self.value("Jog") == "FALSE", "the end of the jog")

    def test_a_former_node_undoes_no_later_stop(self):
        births = len(self.scada.births)
        self.send(mark(7), *PULSE, *PULSE, flag("Run", True), mark(3))
        self.wait_for(lambda: self.read("line", "Speed") != 2, "the press")
        self.broker.stop()
        self.broker.start()
        self.wait_for(lambda: len(self.scada.births) > births, "the next node")
        self.wait_for_tag("Run", quality=192)
        self.wait_for(lambda: self.send(flag("Run", False), mark(4))
                      or self.scada.tag("line.Speed").value == 4, "the stop")
        goal = self.read("line", "Count") + 5
        self.wait_for(lambda: self.read("line", "Count") >= goal, "the time of the first command")
        self.assertEqual(self.run_vplc("read", self.plant, "line", "Run").stdout.strip(), "FALSE")


class WaitTest(PulseCase):
    program = PROGRAM.replace("Edge : R_TRIG;", "Edge : R_TRIG; Guard AT %IX0.0 : BOOL;")
    coupler = "outputs = 1\ninputs = 1"

    def wait_for_a_coupler(self):
        self.field.send_signal(signal.SIGSTOP)
        self.wait_for_tag("Run", condition="stopped")

    def test_a_pulse_is_refused_with_an_alarm_and_its_lasting_values_are_made(self):
        self.wait_for_a_coupler()
        self.send(*PULSE, mark(3))
        self.wait_for(lambda: self.read("line", "Speed") == 3, "the lasting value")
        self.wait_for(lambda: "takes no press" in self.alarms(), "the alarm")
        self.field.send_signal(signal.SIGCONT)
        self.settle(4)
        self.assertEqual(self.read("line", "Presses"), 0)


class StopInAWaitTest(PulseCase):
    program, coupler = WaitTest.program, WaitTest.coupler
    jog = "stop_value = true"

    def test_a_pulse_that_stops_is_not_lost_while_the_program_waits_for_a_coupler(self):
        WaitTest.wait_for_a_coupler(self)
        self.send(*PULSE, mark(3))
        self.wait_for(lambda: self.read("line", "Speed") == 3, "the end of the pulse")
        self.field.send_signal(signal.SIGCONT)
        self.settle(4)
        self.assertEqual(self.read("line", "Presses"), 1, "the program missed it")


class CutShortTest(PulseCase):
    program = PROGRAM.replace("Step : BOOL;", "Step, Halt : BOOL;").replace("Jog OR Step", "Step")
    jog = '[[expose]]\ntag = "line.Halt"\nwritable = true\nmomentary = true\nstop_value = true\n'

    def test_a_start_does_not_follow_a_reset_that_a_stop_has_cut_short(self):
        def is_cut_short():
            self.starts = self.read("line", "Presses")
            self.send(mark(7), *PULSE, flag("Step", True))
            self.wait_for_press()
            self.run_vplc("write", self.plant, "line", "Halt", "TRUE")
            self.settle(3)
            return "the outcome is unknown" in self.logs()

        self.wait_for(is_cut_short, "a stop within the first press")
        self.assertEqual(self.read("line", "Presses"), self.starts)


class CommandWordTest(PulseCase):
    program = (PROGRAM.replace("T#1s", "T#50ms").replace("Count, Limit1,", "Count, Limit1, Word1,")
               .replace("Seen := Speed;", "Seen := Speed; IF Word1 = 2 THEN Limit1 := 9; END_IF;"))
    jog = '[[expose]]\ntag = "line.Word1"\nwritable = true\nstop_value = 2\n'

    def test_the_program_sees_a_stop_value_that_its_command_takes_back(self):
        self.send(*({"name": "Word1", "int_value": value} for value in (2, 0)))
        self.settle(4)
        self.assertEqual([self.value("Limit1"), self.value("Word1")], ["9", "0"])
