"""The read after a write with an unknown outcome shows whether it was made."""

import signal

import opcua_case
from asyncua import ua


class LastOfTwoTest(opcua_case.OpcUaCase):
    def write_plant(self):
        super().write_plant()
        text = self.plant.read_text()
        self.plant.write_text(text[:text.rindex("[[host]]")] + text[text.index("[[controller]]"):])
        self.run_vplc("check", self.plant)

    def test_a_read_shows_a_write_that_one_disk_has(self):
        self.start("field", self.plant, "field")
        for host in self.hosts:
            self.start("host", self.plant, host)
        self.wait_until_whole()
        session = self.patient_session(self.serve(hosts=[self.hosts["host1"]]))
        session.value("Count")
        self.signal_host("host2", signal.SIGKILL)
        self.wait_for_state("degraded")
        for number in range(2, 7):
            session.write_once("Divisor", ua.Variant(number, ua.VariantType.Int16))
            self.assertEqual(session.value("Divisor").Value, self.read("line", "Divisor"))
        self.assertGreater(self.read("line", "Divisor"), 1)
