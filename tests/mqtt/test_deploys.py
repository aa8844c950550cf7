"""A deploy costs a subscription only the streams that it must."""

import pathlib

import test_sparkplug

OTHER = """[[controller]]
name = "other"
program = "line.st"
period = "50ms"
hosts = ["host1"]
standbys = 0
[[expose]]
tag = "other.Count"
"""


class KeptStreamsTest(test_sparkplug.SparkplugCase):
    more_keys = OTHER

    def samplers(self, process):
        """The threads of its streams, and the one that checks their tokens."""
        found = set()
        for thread in pathlib.Path(f"/proc/{process.pid}/task").iterdir():
            try:
                if (thread / "comm").read_text() == "stream\n":
                    found.add(thread.name)
            except OSError:
                pass
        return found

    def wait_for_data_of_other(self):
        count = self.read("other", "Count")
        self.wait_for(lambda: (self.scada.tag("other.Count").value or 0) > count, "its data")

    def deploy(self, old, new):
        self.rewrite_plant(self.plant.read_text().replace(old, new))
        self.run_vplc("deploy", self.plant)
        self.wait_for_data_of_other()
        self.wait_for_data()

    def test_the_nodes_streams_outlast_another_period_and_another_host(self):
        self.attach()
        self.start("field", self.plant, "field")
        _, second, _ = [self.start("host", self.plant, f"host{number}") for number in (1, 2, 3)]
        self.wait_for(lambda: self.scada.tag("other.Count").value, "its birth")
        self.wait_for_state("protected", ["line"])
        self.wait_for(lambda: len(self.samplers(second)) == 2, "one stream")
        before = self.samplers(second)
        self.deploy('period = "50ms"\nhosts', 'period = "60ms"\nhosts')
        self.assertEqual(self.samplers(second), before)
        self.deploy('["host1"]', '["host2"]')
        self.assertGreater(self.samplers(second), before)


class SlowControllerTest(test_sparkplug.SparkplugCase):
    more_keys = (OTHER.replace('"50ms"', '"2s"')
                 + '[[expose]]\ntag = "other.Flag"\nwritable = true\n')

    def test_it_takes_commands_while_a_new_list_waits_for_its_first_sample(self):
        self.attach()
        self.start("up", self.plant)
        self.wait_for_state("protected", ["line"])
        self.wait_for(lambda: self.scada.tag("other.Count").value, "its birth")
        self.rewrite_plant(self.plant.read_text() + '[[expose]]\ntag = "line.Secret"\n')
        self.read("other", "Count")  # It ends just after a scan.
        self.run_vplc("deploy", self.plant)
        self.wait_for_tag("Secret", quality=192)
        stop = {"name": "Flag", "boolean_value": False}
        self.wait_for(lambda: self.scada.send("DCMD/vplc/other", stop)
                      or self.scada.tag("other.Count").value, "its next birth")
        self.assertNotIn("out of sight", self.logs())
