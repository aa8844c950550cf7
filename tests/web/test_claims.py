"""The page calls outputs safe, and values live, only when it knows that they are."""

import pathlib
import re
import signal
import time

from page_case import ALL_IS_WELL, PageCase
from plant_case import PlantCase, own_network

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROGRAM = """PROGRAM P VAR In AT %ID0 : UDINT; Out AT %QD0 : UDINT; END_VAR
Out := Out + 1;
END_PROGRAM"""
DEVICE = """period = "200ms"
[[controller.device]]
name = "motor"
watchdog = "3s"
[controller.device.modbus]
address = "{}:5020"
read = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
write = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
watchdog_register = "none"
"""


class StockDeviceTest(PageCase):
    """The controller's only I/O is a Modbus device that has no watchdog of its own."""

    def write_plant(self):
        self.device_ip = own_network(self.folder) + "50"
        self.write_small_plant(PROGRAM, DEVICE.format(self.device_ip))

    def setUp(self):
        super().setUp()
        self.device, _ = self.start_script("modbus_device.py", self.device_ip, "5020", "0")
        self.up()
        self.visit("host1", f"token={self.token('operate')}")
        self.wait_for_text("#headline", ALL_IS_WELL)

    def test_a_silent_device_is_told_truly(self):
        self.click(".cell")
        self.wait_for_text("#couplers tr", f"^motor{self.device_ip}:5020.*valid$")
        self.device.send_signal(signal.SIGSTOP)
        self.addCleanup(self.device.send_signal, signal.SIGCONT)
        self.wait_for_text("#couplers tr", "^motor.*silent$")
        self.wait_for_text("#own-advice .trouble", "trouble with a device")
        self.assertNotIn("vplc drain", " ".join(self.texts("#own-advice code")))

        self.click('#actions [data-key="stop"]')
        self.click("#confirm")
        self.wait_for_text("#outcome.alarm", "MAY STILL BE ON")
        self.wait_for_text("#own-advice", "may still be moving.*until somebody starts it")
        self.wait_for_text("#facts", "stopped, outputs of a silent device may be on")
        self.wait_for_text("#tags-note", "may still be on")
        self.assertNotRegex(self.texts("#controller")[0], "(?i)outputs are safe|hold their safe")

        self.device.send_signal(signal.SIGCONT)
        self.wait_for_text("#own-advice", "until somebody starts it.*The outputs are safe")
        self.assert_no_script_errors()


class FieldTest(PageCase):
    size = ["--hosts", "3", "--controllers", "200ms=1", "--couplers", "3"]

    def test_a_stop_that_a_coupler_does_not_confirm_is_reported_on_any_page(self):
        self.up()
        self.run_vplc("coupler", self.plant, self.controllers[0], "head", "off")
        self.visit("host01", f"token={self.token('operate')}")
        self.click(".cell")
        self.click('#actions [data-key="stop"]')
        self.browser.execute_script(
            "document.getElementById('confirm').click(); location.hash = '';")
        self.wait_for_text("#missed-text", "Stop of .*MAY STILL BE ON")
        self.wait_for_text("#attention .trouble", "is stopped.*have not confirmed their safe")
        self.assertNotIn("outputs are safe", self.texts("#attention")[0])

    def test_the_pictures_of_a_lost_controller_are_not_live(self):
        self.up("--demo")
        self.visit("host01", f"token={self.token('read')}")
        self.wait_for_text("#machines-line", "^Live")
        self.wait_for_text("#machines", r"Made \d")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in self.addresses:
                self.signal_host(host, number)
        self.wait_for_state("lost")
        self.wait_for_text("#attention .trouble", "No copy is left running")
        self.assertRegex(self.texts("#machines-line")[0], "^Out of date")
        self.assertNotIn("Made", self.texts("#machines")[0])
        self.assert_no_script_errors()


class SlowControllerTest(PageCase):
    size = ["--hosts", "3", "--controllers", "5s=1", "--couplers", "3"]

    def write_plant(self):
        PlantCase.write_plant(self)  # With the default watchdog, which suits the period.

    def test_the_tags_come_within_a_period_and_a_half_and_are_old_once_the_primary_freezes(self):
        self.up()
        primary = self.hosts_of_copies(self.controllers[0])[0]
        self.visit(min(self.addresses.keys() - {primary}), f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        began = time.monotonic()
        self.click(".cell")
        self.wait_for_text("#tags .value", ".")
        self.assertLess(time.monotonic() - began, 7.5)

        self.wait_for_text("#tags-title", "^Live tags$")
        self.signal_host(primary, signal.SIGSTOP)
        self.addCleanup(self.signal_host, primary, signal.SIGCONT)
        began = time.monotonic()
        self.wait_for_text("#tags-title", "^Old tags$")
        self.assertLess(time.monotonic() - began, 7.5)


class SmallPlantTest(PageCase):
    def write_plant(self):
        self.write_small_plant("PROGRAM P VAR N : DINT; Table : ARRAY[1..2] OF INT; END_VAR\n"
                               "N := N + 1; END_PROGRAM", 'period = "200ms"\n')

    def setUp(self):
        super().setUp()
        self.up()
        self.visit("host1")
        self.submit("token", self.token("read"))
        self.wait_for_text("#headline", ALL_IS_WELL)

    def test_it_does_not_guess_whether_silent_hosts_run(self):
        self.assertEqual(self.browser.switch_to.active_element.get_attribute("id"), "headline")
        self.run_vplc("shutdown", self.plant)
        self.wait_for_text("#attention .trouble", "No host answers.*cannot tell whether.*shut down")
        self.assertNotIn("may still be running", " ".join(self.texts("#attention .trouble")))

    def test_the_tags_follow_a_deploy_that_adds_one_and_an_added_one_can_be_dropped(self):
        self.click(".cell")
        self.wait_for_value("N", r"\d+")
        self.submit("tag-name", "Table[2]")
        self.wait_for_text("#tags .name", r"^Table\[2\]$")
        program = self.folder / "line.st"
        program.write_text(program.read_text().replace("N : DINT;", "N : DINT; Added : INT := 7;"))
        self.run_vplc("deploy", self.plant)
        self.wait_for_value("Added", "7")
        self.click("[data-drop]")
        self.assertEqual(self.texts("#tags .name"), ["N", "Added"])
        self.browser.refresh()
        self.wait_for_value("Added", "7")
        self.assertEqual(self.texts("#tags .name"), ["N", "Added"])
        self.assert_no_script_errors()

    def test_it_advises_a_drain_only_for_the_alarms_for_which_the_manual_does(self):
        alarms = (ROOT / "docs/alarms.md").read_text().partition("## Events")[0]
        rows = [line.split("|") for line in alarms.splitlines() if line.startswith("| ")]
        drains = {quote: "drain" in row[3].lower()
                  for row in rows for quote in re.findall(r'"(.*?)"', row[1])}
        self.assertGreater(len(drains), 60)
        advice = self.browser.execute_async_script("""const [texts, done] = arguments;
            import('./alarms.js').then(({ALARMS, DRAIN_HOST}) => done(texts.filter(text =>
                ALARMS.find(([pattern]) => pattern.test(text))[3].includes(DRAIN_HOST))))""",
                                                   [*drains, "an alarm of a later release"])
        self.assertEqual([text for text in advice if not drains.get(text)], [])

    def test_no_state_has_safe_outputs_beside_a_coupler_that_may_be_on(self):
        claims = self.browser.execute_async_script("""const done = arguments[0];
            import('./advice.js').then(({findTroubles, showAdvice}) => {
              const states = ['starting', 'degraded', 'faulted', 'stopped', 'lost', 'refused'];
              const more = [{}, {halts: ['operator']}, {halts: ['standby']},
                            {restarts_by_itself: true}, {lacks_inputs: true},
                            {state: 'unknown', awaited: ['a']},
                            {state: 'unknown', stranded: ['a']}];
              const list = document.getElementById('own-advice');
              const isClaimed = (doubt) => states.some(state => more.some(rest => {
                const each = {name: 'x', state, primary: null, standbys: [], ...rest, ...doubt};
                showAdvice(list, findTroubles({}, [each], []), {hosts: []});
                return /outputs are safe/i.test(list.textContent);
              }));
              done([{}, {outputs_unknown: true}, {silent_couplers: ['a']},
                    {unconfirmed_couplers: ['a']}].map(isClaimed));
            })""")
        self.assertEqual(claims, [True, False, False, False])

    def test_a_controller_that_has_not_started_may_have_left_a_device_on(self):
        texts = self.browser.execute_async_script("""const done = arguments[0];
            import('./advice.js').then(({findTroubles, showAdvice}) => {
              const list = document.getElementById('own-advice');
              done(['starting', 'refused'].map(state => {
                const each = {name: 'x', state, primary: null, standbys: []};
                showAdvice(list, findTroubles({}, [each], []), {hosts: []});
                return list.textContent;
              }));
            })""")
        for text in texts:
            self.assertIn("may still be on", text)
            self.assertNotIn("outputs are safe", text)
