"""Commands that wait behind a Stop press, which a slow task takes a second to see."""

from pulse_case import PROGRAM, PulseCase, flag, mark

TAGS = """momentary = true
stop_value = true
[[expose]]
tag = "line.Recipe"
writable = true
stop_value = "none"
"""
HALT = flag("Jog", True)


class QueuedCommandsTest(PulseCase):
    program = PROGRAM.replace("Count, Limit1,", "Count, Limit1, Recipe,")
    jog = TAGS

    def test_a_start_follows_its_own_stop_but_not_another_clients(self):
        for stops, expected in (False, "TRUE"), (True, "FALSE"):
            self.send(mark(7), HALT)
            self.send(flag("Run", True))
            self.wait_for_press()
            if stops:
                self.run_vplc("write", self.plant, "line", "Run", "FALSE")
            self.settle(4 if stops else 3)
            self.assertEqual(self.value("Run"), expected)

    def test_a_stop_that_passes_a_declared_setpoint_does_not_drop_it(self):
        self.send(HALT)
        self.send({"name": "Recipe", "int_value": 5})
        self.send(flag("Run", True))
        self.send(flag("Run", False))
        self.settle(3)
        self.assertEqual([self.value("Recipe"), self.value("Run")], ["5", "FALSE"])
