"""An operator resets, stops, starts and resumes a controller from its page."""

import os
import re
import signal

from page_case import PageCase
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


class ActionsTest(PageCase):
    size = ["--hosts", "3", "--controllers", "200ms=1", "--couplers", "3"]

    def setUp(self):
        super().setUp()
        self.plant.write_text(self.plant.read_text().replace(
            'name = "head"', 'name = "head", stay_safe = true, watchdog = "20s"', 1))
        (self.name,) = self.controllers
        self.up()
        self.visit("host01", f"controller={self.name}")

    def answer(self, outcome):
        self.browser.find_element(By.ID, "confirm").click()
        self.wait_for_text("#outcome", outcome)

    def ask(self, verb):
        """Returns once the page has all that it will send."""
        self.browser.execute_script(
            "performance.clearResourceTimings(); performance.setResourceTimingBufferSize(1e5)")
        self.click(f'#actions [data-key="{verb}"]')
        self.wait_for_text("#question h2", f"(?i)^{verb} {self.name}\\?$")
        self.wait_for(lambda: verb == "stop" or self.has_fetched("/id"), "an id")

    def has_fetched(self, path):
        return self.browser.execute_script(
            "return performance.getEntries().some(each => each.name.endsWith(arguments[0]))", path)

    def wait_for_a_new_overview(self):
        cycle = self.status_of(self.name)["cycle"] + 3
        self.wait_for(lambda: any(text.replace(",", "").isdigit()
                                  and int(text.replace(",", "")) > cycle
                                  for text in self.texts("#facts dd")), "a later scan")

    def is_locked(self):
        return "locked_couplers" in self.status_of(self.name)

    def test_an_operator_is_asked_first_and_a_reader_is_offered_nothing(self):
        self.submit("token", self.token("read"))
        self.wait_for(lambda: self.has_fetched("/v1/token"), "its rights")
        self.wait_for_text("#own-advice", "locked safe")
        self.wait_for_a_new_overview()
        self.assertEqual(self.texts("#actions button"), [])
        self.click("#sign-out")
        self.submit("token", self.token("operate"))

        self.ask("stop")
        self.browser.switch_to.active_element.send_keys(Keys.ENTER)
        self.assertEqual(self.texts("#question"), [])
        self.ask("reset")
        self.answer("Released: head")
        self.wait_for(lambda: not self.is_locked(), "the release")
        self.assertNotEqual(self.status_of(self.name)["state"], "stopped")

        self.ask("stop")
        self.answer(".")
        self.wait_for_state("stopped")
        self.ask("start")
        self.answer(".")
        self.wait_for_state("protected")

        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in self.addresses:
                self.signal_host(host, number)
        for host in self.addresses:
            self.start("host", self.plant, host)
        self.wait_for(lambda: self.texts("#actions button") == ["Resume…", "Stop…"], "the offers")
        self.ask("resume")
        self.answer(".")
        self.wait_for_state("protected")
        self.wait_for_text("#history .event", "the web page")
        self.assert_no_script_errors()

    def test_a_late_answer_undoes_nothing_that_came_after_the_question(self):
        self.submit("token", self.token("operate"))
        self.wait_for_text("#source", "host01")
        # From here on, each call goes to another host than the page's own.
        self.signal_host("host01", signal.SIGKILL)
        self.wait_for_text("#source", "Live from host0[23]")

        self.ask("reset")
        self.run_vplc("coupler", self.plant, self.name, "head", "reboot")
        self.answer("Not done: Still locked: head")
        self.wait_for(self.is_locked, "the new lock")
        self.wait_for_a_new_overview()
        self.ask("reset")
        self.answer("Released: head")

        self.run_vplc("stop", self.plant, self.name)
        self.ask("start")
        self.run_vplc("stop", self.plant, self.name)
        self.answer("Not done: .*stop")
        self.assertEqual(self.status_of(self.name)["state"], "stopped")

    def test_a_stop_that_fails_is_reported_though_its_page_was_left(self):
        self.submit("token", self.token("operate"))
        self.ask("stop")
        pids = [self.pid_of(host) for host in self.status()["hosts"]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            self.browser.execute_script(
                "document.getElementById('confirm').click(); location.hash = ''")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        self.wait_for_text("#missed", f"Stop of {self.name}: (Not done|The outcome is unknown)")

    def test_a_press_does_not_wait_for_a_host_that_has_frozen(self):
        self.submit("token", self.token("operate"))
        for verb, runs in [("stop", False), ("start", True)]:
            self.ask(verb)
            self.wait_for_text("#source", "Live from host")
            frozen = self.pid_of(re.search(r"host\d+", self.texts("#source")[0])[0])
            os.kill(frozen, signal.SIGSTOP)
            try:
                self.answer(".")
                self.wait_for(lambda: ("operator" in self.status_of(self.name).get("halts", ()))
                              != runs, f"the {verb}")
            finally:
                os.kill(frozen, signal.SIGCONT)
            self.wait_for(self.has_all_standbys, "the thawed host")
