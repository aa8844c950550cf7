"""Stock devices that deploys add and rename, and those that want a setup."""

from fussy_line import FussyLine
from stock_line import FIRST_PORT, SECOND_IP, device_table, disorder_in


class Joining(FussyLine):
    moods = "key"

    def add(self, table, **how):
        self.rewrite_plant(self.plant.read_text() + table)
        self.run_vplc("deploy", self.plant, **how)

    def test_no_request_comes_before_the_setup_in_a_drain_or_a_deploy(self):
        self.reset_motor()
        with self.drained(self.writer()):
            self.assertNotIn("locked", self.said())
            self.wait_for_scans()
        self.assertEqual(disorder_in(self.logs["motor"]()), [])
        self.start_fussy("added", FIRST_PORT + 9, "key")
        self.add(device_table("added", 9) + "setup = { register = 101, value = 1 }\n")

    def test_a_deploy_needs_each_devices_own_watchdog(self):
        text = self.plant.read_text()
        self.rewrite_plant(text.replace('own_watchdog = "60s"', "", 1))
        refusal = self.run_vplc("deploy", self.plant, statuses=(2,))
        self.assertIn("when their cable fails: line/motor. ", refusal.stderr)
        self.rewrite_plant(text.replace('"60s"', '"none"', 1))
        self.run_vplc("deploy", self.plant)

    def test_one_that_answers_only_at_its_second_address_is_added(self):
        table = device_table("added", 2) + f'second_address = "{SECOND_IP}:{FIRST_PORT + 2}"\n'
        self.add(table.replace("198.18.1.50", "198.18.1.51"))

    def test_one_that_is_slower_than_a_try_of_the_change_is_added(self):
        _, events = self.start_fussy("added", FIRST_PORT + 9, "sluggish")
        self.add(device_table("added", 9), statuses=(0, 1))
        self.wait_for(lambda: any(each.get("count") for each in events()), "its outputs")

    def test_one_that_is_switched_off_in_its_pause_is_not_blamed_on_hosts(self):
        def let_rounds_pass():
            goal = self.count("valves") + 60
            self.wait_for(lambda: self.count("valves") > goal, "scans")

        self.set_moods("motor", "refuse")
        let_rounds_pass()
        self.motor.kill()
        let_rounds_pass()
        self.run_vplc("drain", self.plant, self.writer())

    def test_an_alarm_has_the_cause_of_a_refused_write_and_the_present_name(self):
        self.rewrite_plant(self.plant.read_text().replace('"motor"', '"pump"'))
        self.run_vplc("deploy", self.plant)
        self.set_moods("motor", "refuse")
        self.wait_for(lambda: "line/pump at 198.18.1.50:5020 is in ALARM" in self.said(), "it")
