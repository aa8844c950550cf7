"""The pictures of simulated machines."""

from page_case import PageCase
from plant_case import own_network

PROGRAM = "PROGRAM P VAR Valve AT %QX0.0 : BOOL; END_VAR Valve := TRUE; END_PROGRAM"


class OwnProgramTest(PageCase):
    def write_plant(self):
        segment = f'{{ address = "{own_network(self.folder)}20:4200", couplers = ["8/8"] }}'
        keys = f'period = "100ms"\nmodel = "tank"\nsegment = [{segment}]\n'
        self.write_small_plant(PROGRAM, keys)

    def test_a_program_with_other_tags_has_no_empty_picture(self):
        self.up("--demo")
        self.visit("host1", f"token={self.token('read')}")
        self.browser.execute_script("performance.setResourceTimingBufferSize(100000)")
        self.wait_for(lambda: self.browser.execute_script(
            "return performance.getEntriesByType('resource').some(({name}) => /Level/.test(name))"),
            "the question for the tank's level")
        self.wait_for(lambda: not self.texts("#machines-panel"), "the end of the panel")
        self.assert_no_script_errors()
