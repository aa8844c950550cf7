"""Pulses stay apart, end whatever else fails, and come before the next node's commands."""

import signal

from known_bug import known_bug
from pulse_case import PROGRAM, PULSE, PulseCase, flag, mark


class PulsesTest(PulseCase):
    def test_a_slow_task_sees_the_end_of_each(self):
        for _ in range(3):
            self.send(*PULSE)
        self.wait_for(lambda: self.read("line", "Presses") == 3, "three presses")

    def test_a_node_that_is_stopped_cuts_none_short(self):
        node = self.hosts[self.node()]
        self.send(*PULSE)
        self.wait_for_press()
        self.interrupt(node)
        self.wait_for(lambda: self.read("line", "Presses") == 1, "the press")

    def test_a_start_is_not_made_without_the_rest_of_its_part(self):
        other, third = sorted(self.hosts.keys() - {self.node()})
        self.run_vplc("drain", self.plant, third)
        self.wait_for_state("protected")
        self.send(flag("Jog", True), flag("Run", False), flag("Jog", False), flag("Run", True),
                  mark(5))
        self.wait_for_press()
        self.hosts[other].kill()
        self.wait_for(lambda: self.value("Jog") == "FALSE", "the end of the jog")
        self.assertEqual(self.read("line", "Speed"), 5)
        self.wait_for(lambda: self.value("Run") == "TRUE", "the start")

    def test_one_ends_though_the_standby_dies(self):
        other, third = sorted(self.hosts.keys() - {self.node()})
        self.run_vplc("drain", self.plant, third)
        self.wait_for_state("protected")
        self.send(*PULSE)
        self.wait_for_press()
        self.hosts[other].kill()
        self.wait_for(lambda: self.value("Jog") == "FALSE", "the end of the jog")

    def test_one_ends_in_a_clean_shutdown(self):
        self.send(*PULSE)
        self.wait_for_press()
        for host in self.hosts.values():
            host.send_signal(signal.SIGTERM)
        for host in self.hosts.values():
            host.wait()
        self.start_hosts()
        self.wait_for(lambda: self.value("Jog") == "FALSE", "the end of the jog")

    def test_a_former_node_undoes_no_later_stop(self):
        births = len(self.scada.births)
        self.send(*PULSE, *PULSE, flag("Run", True), mark(3))
        self.wait_for_press()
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

    def test_a_pulse_is_not_lost_while_the_program_waits_for_a_coupler(self):
        self.field.send_signal(signal.SIGSTOP)
        self.wait_for_tag("Run", condition="stopped")
        self.send(*PULSE, mark(3))
        self.wait_for(lambda: self.read("line", "Speed") == 3, "the end of the pulse")
        self.field.send_signal(signal.SIGCONT)
        self.settle(4)
        with known_bug("mqtt-pulse-is-lost-in-a-wait", "missed"):
            self.assertEqual(self.read("line", "Presses"), 1, "the program missed it")
