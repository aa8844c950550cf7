"""The page while hosts stand still."""

import signal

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
        self.assert_no_script_errors()

    def test_values_are_not_live_while_all_hosts_are_frozen(self) -> None:
        self.up()
        self.visit("host1", "program=line")
        self.submit("token", self.token("read"))
        self.wait_for_text("#scan", "live")
        with self.all_frozen():
            self.wait_for_text("#scan", "delayed")
        self.wait_for_text("#scan", "live")
        self.assert_no_script_errors()
