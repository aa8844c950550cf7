"""Open bugs in what the status says of stock devices."""

from known_bug import known_bug
from stock_line import StockLine


class ChangedWhileStopped(StockLine):
    def test_outputs_that_a_stop_has_made_safe_raise_no_alarm(self):
        self.run_vplc("deploy", self.plant)
        self.reset_motor()
        self.run_vplc("stop", self.plant, "line")
        self.rewrite_plant(self.plant.read_text().replace("register = 101", "register = 102"))
        self.run_vplc("deploy", self.plant)
        self.wait_for_state("lost")
        self.assertEqual([self.count(device) for device in self.logs], [0, 0])
        with known_bug("safe-outputs-raise-an-alarm", "unexpectedly found"):
            self.assertNotIn("outputs_unknown", self.status()["controllers"]["line"])
