"""Pulses stay apart, end whatever else fails, and come before the next node's commands."""

import signal

from pulse_case import PROGRAM, PULSE, PulseCase, flag, mark


class PulsesTest(PulseCase):
    def test_a_slow_task_sees_the_end_of_each(self):
        for _ in range(3):
            self.send(*PULSE)
        self.settle(3)
        self.assertEqual(self.read("line", "Presses"), 3)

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

    def test_a_pulse_is_not_lost_in_silence_while_the_program_waits_for_a_coupler(self):
        self.field.send_signal(signal.SIGSTOP)
        self.wait_for_tag("Run", condition="stopped")
        self.send(*PULSE)
        goal = self.status_of("line")["cycle"] + 10
        self.wait_for(lambda: self.status_of("line")["cycle"] > goal, "the time of a pulse")
        self.field.send_signal(signal.SIGCONT)
        self.wait_for(lambda: self.read("line", "Presses") == 1
                      or "would miss a pulse" in self.logs(), "the pulse, or its refusal")
