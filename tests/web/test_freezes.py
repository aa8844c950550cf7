"""The page while hosts stand still."""

import signal
import time

from page_case import ALL_IS_WELL, PageCase

PROGRAM = "PROGRAM P VAR Scans : DINT; END_VAR Scans := Scans + 1; END_PROGRAM"


class FreezeTest(PageCase):
    def write_plant(self) -> None:
        self.write_small_plant(PROGRAM, 'period = "100ms"\n')

    def test_a_host_that_keeps_freezing_is_named_while_it_answers(self) -> None:
        self.up()
        self.visit("host1", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        for _ in range(2):
            self.signal_host("host3", signal.SIGSTOP)
            self.wait_for_text(".trouble", "not answering.*host3")
            self.signal_host("host3", signal.SIGCONT)
            self.wait_for(lambda: "not answering" not in str(self.texts(".trouble")), "its return")
        self.wait_for_text(".trouble", "silent again and again.*host3")
        self.wait_for_text("#headline", "but .*hosts? kept falling silent")
        self.assert_no_script_errors()

    def test_values_are_not_live_while_all_hosts_are_frozen(self) -> None:
        self.up()
        self.visit("host1", "program=line")
        self.submit("token", self.token("read"))
        self.wait_for_text("#scan", "live")
        self.browser.execute_script(
            "const scan = document.getElementById('scan'); window.ages = '';"
            "new MutationObserver(() => { ages += scan.textContent; })"
            ".observe(scan, {childList: true, characterData: true, subtree: true});")
        with self.all_frozen():
            self.wait_for_text("#scan", "old")
            self.assertIn("delayed", self.browser.execute_script("return ages"))
        self.wait_for_text("#scan", "live")
        self.assert_no_script_errors()

    def test_values_are_not_live_once_all_hosts_are_dead(self) -> None:
        self.up()
        self.visit("host1", "program=line")
        self.submit("token", self.token("read"))
        self.wait_for_text("#scan", "live")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in self.addresses:
                self.signal_host(host, number)
        self.wait_for_text("#program-problem", r"^Not read: host\d cannot be reached$")
        self.wait_for_text("#source", "No host has answered")
        self.assertNotRegex(str(self.texts("#scan")), "live")

    def test_tags_are_delayed_and_then_old_while_all_hosts_are_frozen(self) -> None:
        self.up()
        self.visit("host1", "controller=line")
        self.submit("token", self.token("read"))
        self.wait_for_text("#tags-title", "^Live tags$")
        self.browser.execute_script(
            "const title = document.getElementById('tags-title'); window.titles = [];"
            "new MutationObserver(() => titles.push(title.textContent))"
            ".observe(title, {childList: true, characterData: true, subtree: true});")
        with self.all_frozen():
            self.wait_for_text("#tags-note", r"^Not read: host\d did not answer in time$")
            self.assertEqual(self.browser.execute_script("return titles.slice(-2)"),
                             ["Delayed tags", "Old tags"])
        self.wait_for_text("#tags-title", "^Live tags$")
        self.assert_no_script_errors()

    def test_the_headline_tells_of_freezes_that_trip_nothing(self) -> None:
        self.up()
        self.visit("host1", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)

        def tells_after_a_freeze() -> bool:
            for action in (signal.SIGSTOP, signal.SIGCONT):
                for host in self.addresses:
                    self.signal_host(host, action)
                time.sleep(2)
            return "just missed periods" in self.texts("#headline")[0]

        self.wait_for(tells_after_a_freeze, "the headline")
