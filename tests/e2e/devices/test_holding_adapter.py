"""An adapter that gets no outputs may hold its last ones."""

import subprocess

from adapter_line import AdapterLine


class LostOutputs(AdapterLine):
    watchdog_ms = 1000

    def test_a_new_connection_does_not_make_it_safe(self):
        def connections():
            return [event["event"] for event in self.valves_events()].count("opened")

        self.wait_for(lambda: self.count("valves"), "outputs")
        before = connections()
        for machine in self.machines.values():
            subprocess.run([*machine.enter, "nft", "table ip wall { chain wall {",
                            "type filter hook output priority 0;",
                            "ip daddr 198.18.1.61 udp dport 2222 udp dport set 9; }; }"],
                           check=True)
        self.wait_for(lambda: connections() > before, "a new connection")
        done = self.run_vplc("stop", self.plant, "line", statuses=(0, 1, 3))
        self.assertIn("MAY STILL BE ON", done.stdout + done.stderr)


class LongTimeout(AdapterLine):
    watchdog_ms = 2500

    def test_a_stop_says_why_it_cannot_know_yet_and_later_knows(self):
        def stop():
            done = self.run_vplc("stop", self.plant, "line", statuses=(0, 1, 3))
            return " ".join((done.stdout + done.stderr).split())

        self.wait_for(lambda: self.count("valves"), "outputs")
        self.assertRegex(stop(), "MAY STILL BE ON.* being sent their safe values.*: valves.* 4 s")
        self.wait_for(lambda: "Its outputs are at their safe values" in stop(), "the proof")
