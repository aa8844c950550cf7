"""A primary whose port to the PROFINET stations still receives, but no longer sends."""

import contextlib
import subprocess

from devices.test_profinet import Stations

# A routine test of the paths finds it in time in about one cut of four.
CUTS = 4


class MuteHost(Stations):
    def describe_controllers(self):
        return super().describe_controllers().replace("1800ms", "400ms")

    @contextlib.contextmanager
    def mute(self, host):
        nft = [*self.switch.enter, "nft"]
        subprocess.run([*nft, "table bridge guard { chain guard {",
                        f'type filter hook forward priority 0; iifname "io-{host}" drop; }}; }}'],
                       check=True)
        yield
        subprocess.run([*nft, "delete table bridge guard"], check=True)

    def test_it_hands_over_before_the_station_trips(self):
        for _ in range(CUTS):
            victim = self.primary()
            connection = self.frames()[-1]["id"]
            with self.mute(victim):
                self.wait_for(lambda: self.writer() != victim, "another writer")
                self.wait_for_inputs()
            self.assertEqual(self.frames()[-1]["id"], connection, "a new connection")
