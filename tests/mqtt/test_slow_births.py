"""The edge node behind a link that needs longer for the births than the keep-alive lasts."""

import json

import test_troubles

NAME = "Long" * 50


class SlowBirthsTest(test_troubles.FrontCase):
    def start_with(self, devices, tags):
        """Their births have about 300 KB, and need 15 s."""
        (self.folder / "wide.st").write_text(
            f"PROGRAM Wide VAR {NAME} : ARRAY[0..{tags}] OF INT; END_VAR END_PROGRAM")
        text = self.plant.read_text()
        for device in range(devices):
            names = json.dumps([f"wide{device}.{NAME}[{at}]" for at in range(tags)], indent=0)
            text += (f'[[controller]]\nname = "wide{device}"\nprogram = "wide.st"\n'
                     f'period = "100ms"\n[[expose]]\ntag = {names}\n')
        self.plant.write_text(text)
        self.put_front_before_broker()
        self.front.node_rate = 20_000
        self.up()
        last = f"wide{devices - 1}.{NAME}[0]"
        self.wait_for(lambda: self.scada.tag(last).value == 0, "the last birth")
        self.wait_for_data()

    def test_many_births_leave_room_for_the_pings(self):
        self.start_with(10, 125)
        self.assertNotIn("it has stopped answering", self.logs())

    def test_one_long_birth_gets_a_longer_keep_alive(self):
        self.start_with(1, 1250)
