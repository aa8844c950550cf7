"""Open bugs of stock devices whose controller changes hosts."""

from adapter_line import AdapterLine
from fussy_line import FussyLine
from known_bug import known_bug
from stock_line import disorder_in


def assert_a_drain_trips(case, entry):
    case.reset_motor()
    primary = case.primary_of("line")
    # A device that comes up amid a test of the ways costs protection, and so a drain, for 2 s.
    case.wait_for(lambda: case.run_vplc("drain", case.plant, primary, statuses=(0, 1))
                  and case.primary_of("line") != primary, "the drain")
    case.wait_for(lambda: case.logs["motor"]()[-1]["writer"][-1] != primary[-1], "another writer")
    with known_bug(entry, "went safe"):
        case.assertEqual(disorder_in(case.logs["motor"]()), [])


class LongSetup(FussyLine):
    moods = "slow"
    watchdog_ms = 2000

    def describe_controllers(self):
        settings = ", ".join(f"{{ register = {200 + each}, value = 1 }}" for each in range(50))
        return super().describe_controllers().replace("{ register = 101, value = 2100 }",
                                                      f"[{settings}]")

    def test_a_drain_trips_nothing(self):
        assert_a_drain_trips(self, "long-setup-trips-a-device")


class OwnAddress(AdapterLine):
    originator = "host"
    watchdog_ms = 3000

    def test_a_drain_trips_nothing(self):
        assert_a_drain_trips(self, "hosts-own-address-trips-adapters")
