"""The page and the history say nothing false of a plant in trouble, or of one that is well."""

import http.client
import signal
import time

from page_case import ALL_IS_WELL, PageCase
from plant_case import own_network

PROGRAM = "PROGRAM P VAR In AT %IB0 : BYTE; Out AT %QB0 : BYTE; END_VAR Out := In; END_PROGRAM"


class SmallPlantCase(PageCase):
    keys = ""
    coupler = '"1/1"'

    def write_plant(self) -> None:
        address = f"{own_network(self.folder)}9:4200"
        segment = f'segment = {{ address = "{address}", couplers = [{self.coupler}] }}\n'
        self.write_small_plant(PROGRAM, 'period = "200ms"\n' + self.keys + segment)

    def open(self) -> None:
        self.visit("host1", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)

    def advice(self) -> str:
        return " ".join(self.texts("#attention .trouble"))


class StandbyTest(SmallPlantCase):
    keys = 'hosts = ["host2", "host3"]\nstandbys = 1\non_standby_loss = "stop"\n'

    def test_a_halt_that_ends_by_itself_is_not_put_down_to_an_operator(self) -> None:
        self.up()
        self.open()
        standby = self.hosts_of_copies("line")[1]
        self.signal_host(standby, signal.SIGKILL)
        self.wait_for_text(".trouble", "waiting for a standby.*goes on by itself")
        self.assertNotIn("until somebody starts it", self.advice())
        self.wait_for_event("line", "halted until it has a standby")
        self.start("host", self.plant, standby)
        self.wait_for_text("#headline", ALL_IS_WELL)
        self.assert_no_script_errors()


class TruthTest(SmallPlantCase):
    def test_a_hidden_tab_keeps_its_title(self) -> None:
        self.up()
        self.open()
        self.browser.minimize_window()
        self.wait_for(lambda: self.browser.execute_script("return document.hidden"), "it to hide")
        # A host that is slow may rightly be called silent, but only while it is being asked.
        self.browser.execute_script(
            "const ask = fetch; window.asking = 0; window.asked = 0; window.lies = 0;"
            "window.fetch = (...words) => { asking++; return ask(...words)"
            ".finally(() => { asking--; asked += words[0].endsWith('overview'); }); };"
            "let silent = false; new MutationObserver(() => {"
            " const now = document.title.includes('No host'); lies += now && !silent && !asking;"
            " silent = now; }).observe(document.querySelector('title'), {childList: true});"
        )
        self.wait_for(lambda: self.browser.execute_script("return asked"), "its next request")
        self.assertEqual(self.browser.execute_script("return lies"), 0)

    def test_hosts_that_refuse_are_not_called_silent(self) -> None:
        self.up()
        file = self.folder / "jo.token"
        self.run_vplc("token", self.plant, "issue", "jo", "--file", file)
        self.visit("host1", f"token={file.read_text().strip()}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        for host in self.addresses:
            self.signal_host(host, signal.SIGKILL)
        self.start("host", self.plant, "host1")
        self.wait_for_text(".trouble", "The hosts refuse this pagehost1 .*token")
        self.assertNotIn("No host", " ".join(self.texts("#headline, #source, .trouble")))
        self.assert_no_script_errors()

    def test_a_stop_is_told_beside_a_silent_coupler(self) -> None:
        self.up()
        self.open()
        self.run_vplc("stop", self.plant, "line")
        self.run_vplc("coupler", self.plant, "line", "off")
        self.wait_for_text(".trouble", "1 controller is stopped.*lacks inputs.*vplc start")
        self.wait_for_text(".trouble", "1 coupler is silent.*vplc coupler plant.toml line on")
        self.assertNotIn("goes on by itself", self.advice())

    def test_a_plant_that_stood_still_as_a_whole_is_in_the_history(self) -> None:
        self.up()
        self.open()
        for host in self.addresses:
            self.signal_host(host, signal.SIGSTOP)
        time.sleep(5)
        for host in self.addresses:
            self.signal_host(host, signal.SIGCONT)
        self.wait_for_event("host.", "stood still for")
        self.wait_for_text("#headline", "Couplers have just tripped on 1 of 1 line")
        self.wait_for_text("#headline", ALL_IS_WELL)

    def test_a_tab_that_has_signed_out_asks_for_nothing(self) -> None:
        self.up()
        self.open()
        self.click("#sign-out")
        failure = self.browser.execute_async_script(
            "import('./api.js').then(api => api.listTags('line'))"
            ".catch(error => arguments[0](error.status ?? error.message))"
        )
        self.assertEqual(failure, "nobody is signed in")

    def test_outputs_that_are_not_applied_and_an_outage_show_beside_the_tags(self) -> None:
        self.up()
        self.open()
        self.click(".cell")
        self.wait_for_value("Out", ".+")
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_text("#tags-note", "not sent these values. The outputs are safe")
        for host in self.addresses:
            self.signal_host(host, signal.SIGSTOP)
        self.wait_for_text("#tags-note", "Not read")
        for host in self.addresses:
            self.signal_host(host, signal.SIGCONT)
        self.wait_for(lambda: len(self.texts('tr[data-key="Out"] polyline')) > 1, "a break")

    def test_a_monitor_may_ask_with_head_or_a_whole_url(self) -> None:
        self.up()
        address = self.addresses["host1"]
        connection = http.client.HTTPConnection(address)
        self.addCleanup(connection.close)
        headers = {"Authorization": f"Bearer {self.token('read')}"}
        for method, target in (("HEAD", "/"), ("HEAD", "/v1/changes?tags=line.Out"),
                               ("GET", f"http://{address}/v1/status")):
            connection.request(method, target, headers=headers)
            answer = connection.getresponse()
            self.assertEqual((answer.status, bool(answer.read())), (200, method == "GET"), target)

    def test_a_token_that_is_far_too_long_brings_the_form_back(self) -> None:
        self.up()
        self.visit("host1")
        self.wait_for(lambda: self.texts("#sign-in"), "the form")
        self.browser.execute_script("document.getElementById('token').value = 'x'.repeat(40000)")
        self.click("#sign-in button")
        self.wait_for_text("#sign-in-problem", "not one of this plant's tokens")


class PatientCouplerTest(SmallPlantCase):
    keys = 'watchdog = "60s"\n'

    def test_missed_periods_are_a_warning_though_nothing_trips(self) -> None:
        self.up()
        self.open()

        def warns_after_a_freeze() -> bool:
            for action, seconds in ((signal.SIGSTOP, 0.6), (signal.SIGCONT, 2)):
                for host in self.addresses:
                    self.signal_host(host, action)
                time.sleep(seconds)
            return "just missed periods" in self.advice()

        self.wait_for(warns_after_a_freeze, "the warning")
        self.wait_for(lambda: "missed periods" not in self.advice(), "its end")


class MixedPeriodsTest(PageCase):
    size = ["--hosts", "3", "--controllers", "100ms=3,1s=24", "--couplers", "1"]

    def test_slow_controllers_hide_no_standstill(self) -> None:
        self.up()
        self.visit("host01", f"token={self.token('read')}")
        for host in self.addresses:
            self.signal_host(host, signal.SIGSTOP)
        time.sleep(5)
        for host in self.addresses:
            self.signal_host(host, signal.SIGCONT)
        self.wait_for_event("host..", "stood still for")


class LockTest(SmallPlantCase):
    keys = 'hosts = ["host2", "host3"]\n'
    coupler = "{ inputs = 1, outputs = 1, stay_safe = true }"

    def test_no_trip_and_no_cycle_is_invented(self) -> None:
        self.up()
        self.visit("host1", f"token={self.token('read')}")
        self.wait_for_text(".trouble", "locked safe.*After a trip or a restart")
        self.assertNotIn("history", self.advice())
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in ("host2", "host3"):
                self.signal_host(host, number)
        self.click(".cell")
        self.wait_for_text("#facts div", "^statewaits for host., host.$")
        self.wait_for_text("#facts div", "^cycleunknown$")


class UnattendedTest(SmallPlantCase):
    keys = 'hosts = ["host2", "host3"]\nafter_power_loss = "restart"\n'

    def test_one_that_restarts_by_itself_is_not_said_to_wait_for_somebody(self) -> None:
        self.up()
        self.open()
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in ("host2", "host3"):
                self.signal_host(host, number)
        self.wait_for_text(".trouble", "restarts by itself.*keep clear")
        self.assertNotIn("stopped it cleanly", self.advice())
        self.assert_no_script_errors()


class RefusedTest(SmallPlantCase):
    def test_a_refused_program_is_an_alarm_with_its_cause(self) -> None:
        """Only an earlier release can store one, so the hosts' answers are changed."""
        self.up()
        self.open()
        self.browser.execute_script(
            "const ask = fetch, [from, to] = arguments;"
            "window.fetch = async (...words) => {"
            " const answer = await ask(...words);"
            " if (!words[0].endsWith('overview')) return answer;"
            " return new Response((await answer.text()).replace(from, to), answer); };",
            '"state":"protected"', '"state":"refused","fault":"line.st:1: an odd shift"')
        self.wait_for_text(".trouble", "this release refuses.*an odd shift")
        self.wait_for_text("#headline", "^1 controller is not running")
        self.assert_no_script_errors()


class ManyHostsTest(PageCase):
    size = ["--hosts", "6", "--controllers", "200ms=2", "--couplers", "2"]

    def test_no_silent_host_holds_up_the_question_to_the_next(self) -> None:
        self.up()
        self.visit("host01", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        self.browser.execute_script(
            "const ask = fetch; let open = 0; window.atOnce = 0;"
            "window.fetch = (...words) => {"
            " if (!words[0].endsWith('overview')) return ask(...words);"
            " atOnce = Math.max(atOnce, ++open); return ask(...words).finally(() => open--); };"
        )
        for host in ("host01", "host02"):
            self.signal_host(host, signal.SIGSTOP)
        self.wait_for_text(".trouble", "2 hosts are not answering")
        self.assertGreater(self.browser.execute_script("return atOnce"), 2)
        self.assert_no_script_errors()
