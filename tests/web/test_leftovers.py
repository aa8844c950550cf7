"""The page shows nothing of an earlier time, or of another controller, as if it held now."""

import signal

import test_program

PROGRAM = """PROGRAM Main VAR Motor : BOOL; Divisor : INT := 1; Ratio : INT; END_VAR
Motor := NOT Motor; Ratio := 1 / Divisor;
END_PROGRAM
"""
TABLES = 'period = "200ms"\n[[controller]]\nname = "other"\nprogram = "line.st"\nperiod = "200ms"\n'


class LeftoversTest(test_program.ProgramCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES)

    def open(self, fragment, *options):
        self.up(*options)
        self.visit("host1", fragment)
        self.submit("token", self.token("operate"))

    def go_to(self, fragment):
        self.browser.execute_script("location.hash = arguments[0]", fragment)

    def measure(self, selector, side):
        return self.browser.execute_script(
            "return document.querySelector(arguments[0]).getBoundingClientRect()", selector)[side]

    def test_a_stop_that_was_undone_is_not_shown_and_a_resume_says_what_it_resets(self):
        self.open("controller=line")
        self.click('#actions [data-key="stop"]')
        self.click("#confirm")
        self.wait_for_text("#outcome", "safe values")
        self.wait_for(lambda: self.succeeds("start", self.plant, "line"), "the start")
        self.wait_for(lambda: not any(self.texts("#outcome")), "the answer to go")
        self.wait_for(lambda: self.try_vplc("write", self.plant, "line", "Divisor", "0")
                      and self.status_of("line")["state"] == "faulted", "the fault")
        self.click('#actions [data-key="resume"]')
        self.wait_for_text("#question-effect", "other variables begin at their initial values")

    def test_captures_keep_to_their_controller_and_their_program(self):
        self.browser.set_window_size(700, 400)
        self.open("program=line")
        is_ready = "return !document.getElementById('conditions').disabled"
        self.wait_for_text("#signals", "Motor")
        self.submit("conditions", "Ratio > 5")
        self.wait_for_text("#watched", "Ratio > 5")
        self.browser.execute_script("document.getElementById('keep').scrollIntoView()")
        self.click("#keep")
        self.wait_for_text("#plot-note", "scans? of")
        self.assertGreaterEqual(self.measure("#plot-panel", "top"), -1)
        self.wait_for_text("#plot > div > a", "×")
        for side in ("width", "height"):
            self.assertGreaterEqual(self.measure("#plot > div > a", side), 32)
        self.assertEqual(self.browser.execute_script(
            "return document.getElementById('capture').options[0].text"), "Live")

        capture = self.browser.execute_script("return location.hash")
        self.go_to("program=line")
        self.wait_for_text("#scan", "live")
        # The hosts have that program no longer, and are silent about the other controller.
        self.browser.execute_script("""const real = fetch;
            fetch = (url, options) => url.includes('/other/') ? new Promise(() => {})
              : /program.*saved=/.test(url) ? Promise.resolve(new Response('{}', {status: 400}))
              : real(url, options);""")
        self.go_to(capture)
        self.wait_for_text("#program-problem", "Not read")
        self.assertFalse(any(self.texts("#scan, #code")))
        self.go_to("program=other")
        self.wait_for_text("#program-name", "other")
        self.assertFalse(any(self.texts("#watched")) or self.browser.execute_script(is_ready))

    def test_the_overview_names_a_missing_controller_and_offers_only_true_kills(self):
        self.browser.set_window_size(700, 900)
        self.open("controller=gone", "--demo")
        self.wait_for_text("#verdict", "no controller “gone”")
        self.wait_for_text('[data-kill="host3"]', "kill")
        self.assertGreaterEqual(self.browser.execute_script(
            "const name = document.querySelector('[data-host]'); name.textContent = 'a';"
            "return name.offsetWidth"), 32)
        self.browser.execute_script("""alert = (text) => { window.said = text; };
            window.kill = document.querySelector('[data-kill="host3"]').cloneNode();""")
        frozen = self.pid_of("host3")
        self.expect_end(frozen)
        self.signal_host("host3", signal.SIGSTOP)
        try:
            self.browser.execute_script("overview.append(kill); kill.click(); kill.remove()")
            self.wait_for(lambda: self.browser.execute_script("return window.said"), "an answer")
        finally:
            self.signal_host("host3", signal.SIGKILL)
        self.assertIn("may yet be killed", self.browser.execute_script("return said"))
        self.click("#sign-out")
        self.submit("token", self.token("read"))
        self.wait_for_text("#hosts", "host1")
        self.assertEqual(self.texts("[data-kill]"), [])
