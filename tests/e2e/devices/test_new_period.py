"""Stock devices, and another maker's coupler, stay on while their controller's period changes."""

import signal

from adapter_line import AdapterLine
from plant_case import PlantCase, own_network
from reshape import test_settings
from stock_line import StockLine, disorder_in


class Steps:
    def change_period(self, old, new):
        self.rewrite_plant(self.plant.read_text().replace(f'period = "{old}"', f'period = "{new}"'))
        self.assertIn(f"period = {new}, was {old}", self.run_vplc("deploy", self.plant).stdout)

    def test_a_longer_period_a_shorter_one_and_a_death(self):
        self.reset_motor()
        began = {device: len(log()) for device, log in self.logs.items()}
        self.change_period("50ms", "200ms")
        self.wait_for_scans(3)
        self.change_period("200ms", "30ms")
        self.hosts[self.primary_of("line")].send_signal(signal.SIGKILL)
        self.wait_for_scans(30)
        for device, log in self.logs.items():
            self.assertEqual(disorder_in(log()[began[device]:]), [], device)


class ModbusTest(Steps, StockLine):
    def describe_controllers(self):
        """The motor's own watchdog covers each of the periods."""
        return super().describe_controllers().replace("value = 20100", "value = 21000")


class AdapterTest(Steps, AdapterLine):
    def describe_controllers(self):
        return super().describe_controllers().replace("originator =", 'rpi = "50ms"\noriginator =')


class OtherMakersTest(PlantCase):
    change_period = Steps.change_period

    def write_plant(self):
        self.write_small_plant(
            test_settings.PROGRAM,
            'period = "100ms"\nwatchdog = "20s"\n[[controller.segment]]\n'
            f'address = "{own_network(self.folder)}20:4200"\ncouplers = "2/2"\n',
        )

    def test_it_takes_any_period_that_its_watchdog_covers(self):
        _, key = (self.folder / "keys" / "field-field.key").read_text().split()
        ip = own_network(self.folder) + "20"
        _, events = self.start_coupler(ip, "4200", key, "100", "20000", "2")
        for host in "host1", "host2", "host3":
            self.start("host", self.plant, host)
        self.wait_until_whole()
        self.wait_for(lambda: events() and not events()[-1]["safe"], "the outputs")
        began = len(events())
        for old, new in ("100ms", "250ms"), ("250ms", "40ms"):
            self.change_period(old, new)
            count = len(events()) + 3
            self.wait_for(lambda: len(events()) > count, "more outputs")
        self.assertFalse(any(event["safe"] for event in events()[began:]))

        self.rewrite_plant(self.plant.read_text().replace('"20s"', '"30s"').replace("40ms", "11s"))
        refusal = self.run_vplc("deploy", self.plant, statuses=(1,)).stderr
        self.assertIn("has a watchdog of 20s, and would trip at a period of 11s", refusal)
