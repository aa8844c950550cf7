"""Pulses that the program still misses."""

import signal

import test_pulses
from known_bug import known_bug
from pulse_case import PULSE, PulseCase, mark


class UndeclaredPulsesTest(PulseCase):
    program = test_pulses.WaitTest.program.replace(
        "Seen := Speed;", "Seen := Speed; IF Speed = 9 THEN Limit1 := 9; END_IF;")
    coupler = test_pulses.WaitTest.coupler

    def test_one_with_no_stop_value_is_not_lost_while_the_program_waits_for_a_coupler(self):
        test_pulses.WaitTest.wait_for_a_coupler(self)
        self.send(*PULSE, mark(3))
        self.wait_for(lambda: self.read("line", "Speed") == 3, "the end of the pulse")
        self.field.send_signal(signal.SIGCONT)
        self.settle(4)
        with known_bug("undeclared-pulses-are-missed", "missed"):
            self.assertEqual(self.read("line", "Presses"), 1, "the program missed it")

    def test_the_program_sees_both_values_of_a_number(self):
        self.send(mark(9), mark(0))
        self.settle(4)
        with known_bug("undeclared-pulses-are-missed", "missed"):
            self.assertEqual(self.read("line", "Limit1"), 9, "the program missed it")
