"""The edge node behind a link that needs longer for the births than the keep-alive lasts."""

import json
import time

import test_sparkplug
import test_troubles

NAME = "Long" * 50


class SlowBirthsTest(test_troubles.FrontCase):
    def start_with(self, devices, tags, rate=20_000):
        """The births of 1,250 tags have about 300 KB, and need 15 s at the usual rate."""
        (self.folder / "wide.st").write_text(
            f"PROGRAM Wide VAR {NAME} : ARRAY[0..{tags}] OF INT; END_VAR END_PROGRAM")
        text = self.plant.read_text()
        for device in range(devices):
            names = json.dumps([f"wide{device}.{NAME}[{at}]" for at in range(tags)], indent=0)
            text += (f'[[controller]]\nname = "wide{device}"\nprogram = "wide.st"\n'
                     f'period = "100ms"\n[[expose]]\ntag = {names}\n')
        self.plant.write_text(text)
        self.put_front_before_broker()
        self.front.node_rate = rate
        self.up()
        last = f"wide{devices - 1}.{NAME}[0]"
        self.wait_for(lambda: self.scada.tag(last).value == 0, "the last birth")
        self.wait_for_data()

    def test_many_births_leave_room_for_the_pings(self):
        self.start_with(10, 125)
        self.assertNotIn("it has stopped answering", self.logs())

    def test_one_long_birth_gets_a_longer_keep_alive(self):
        self.start_with(1, 1250)

    def test_portions_grow_although_the_latency_has_grown_since_the_handshake(self):
        def is_reborn_soon():
            births, began = len(self.scada.births), time.monotonic()
            self.scada.ask_rebirth()
            self.wait_for(lambda: len(self.scada.births) > births, "the node's birth")
            self.wait_for(lambda: len(self.scada.devices) == 21, "all births")
            return time.monotonic() - began < 16 * self.front.delay

        self.start_with(20, 50, rate=1e9)
        self.front.delay = 0.85
        self.assertTrue(any(is_reborn_soon() for _ in range(3)), "each takes a round trip")

    def test_a_new_tag_takes_commands_while_other_devices_births_wait(self):
        self.start_with(10, 125, rate=1e9)
        self.front.node_rate = 100_000
        self.rewrite_plant(
            self.plant.read_text() + '[[expose]]\ntag = "line.Secret"\nwritable = true\n')
        self.start("deploy", self.plant)
        self.wait_for(lambda: self.scada.tag("line.Secret").value == 0, "its birth")
        self.scada.send(test_sparkplug.COMMANDS, {"name": "Secret", "int_value": 7})
        self.wait_for(lambda: self.scada.tag("line.Secret").value == 7, "the command")
