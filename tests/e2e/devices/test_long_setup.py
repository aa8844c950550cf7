"""A Modbus device whose `setup` takes longer than its `watchdog`."""

from fussy_line import FussyLine
from stock_line import disorder_in

REGISTERS = range(200, 250)


class LongSetup(FussyLine):
    moods = "slow"
    watchdog_ms = 2000

    def describe_controllers(self):
        settings = ", ".join(f"{{ register = {each}, value = 1 }}" for each in REGISTERS)
        return super().describe_controllers().replace("{ register = 101, value = 2100 }",
                                                      f"[{settings}]")

    def test_a_drain_trips_nothing_and_the_successor_writes_all_of_it(self):
        self.drain_the_motors_writer()
        successor = self.logs["motor"]()[-1]["writer"]
        self.wait_for(lambda: set(REGISTERS) <= {
            each.get("register") for each in self.motor_events() if each["writer"] == successor},
            "the setup")
        self.assertEqual(disorder_in(self.logs["motor"]()), [])
