"""The running program on the page, live and at each scan of a capture."""

import contextlib
import ctypes
import os
import pathlib
import re
import signal

from page_case import PageCase
from redundant_line import RedundantLine
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

MARKUP = "<img src=x onerror=alert(1)></text><script>alert(2)</script>"
TEXT = f"""FUNCTION_BLOCK Pump
VAR_INPUT Speed : INT; END_VAR VAR_OUTPUT Fast : BOOL; END_VAR VAR_TEMP Twice : INT; END_VAR
Twice := 2 * Speed; Fast := Twice > 10;
END_FUNCTION_BLOCK
PROGRAM Main
VAR Left, Right : Pump; constructor : STRING; Ready : BOOL; END_VAR
constructor := '{MARKUP}'; // {MARKUP}
Left(Speed := 3); Right(Speed := 8, Fast => Ready);
END_PROGRAM
"""
RUNG = f"<Rung><Comment><![CDATA[{MARKUP}]]></Comment><Text>%s;</Text></Rung>"
RUNGS = f"""<RSLogix5000Content TargetType="Program"><Controller><Tags>
<Tag Name="Go" DataType="BOOL"/><Tag Name="Lamp" DataType="BOOL"/></Tags><Programs>
<Program Name="P" MainRoutineName="&lt;b&gt;"><Routines><Routine Name="&lt;b&gt;" Type="RLL">
<RLLContent>{RUNG % "XIC(Lamp)NOP()" * 300}{RUNG % "XIC(Go)OTE(Lamp)"}</RLLContent>
</Routine></Routines></Program></Programs></Controller></RSLogix5000Content>"""
WIRE = '<connectionPointIn><connection refLocalId="%d"/></connectionPointIn>'
OUT = '<outputVariables><variable formalParameter="OUT"/></outputVariables>'
BLOCKS = f"""<project xmlns="http://www.plcopen.org/xml/tc6_0201"><types><pous>
<pou name="Main" pouType="program"><interface><localVars>
<variable name="Level"><type><INT/></type></variable>
<variable name="Full"><type><BOOL/></type></variable></localVars></interface><body><FBD>
<comment localId="9"><position x="0" y="0"/><content><![CDATA[{MARKUP}]]></content></comment>
<inVariable localId="1"><position x="0" y="10"/><expression>Level</expression></inVariable>
<inVariable localId="2"><position x="0" y="20"/><expression>80</expression></inVariable>
<block localId="3" typeName="GT"><position x="50" y="10"/><inputVariables>
<variable formalParameter="IN1">{WIRE % 1}</variable>
<variable formalParameter="IN2">{WIRE % 2}</variable></inputVariables>{OUT}</block>
<outVariable localId="4"><position x="99" y="10"/>{WIRE % 3}<expression>Full</expression>
</outVariable></FBD></body></pou></pous></types></project>"""
OTHERS = """period = "200ms"
[[controller]]
name = "packer"
program = "packer.L5X"
period = "200ms"
tags = { Lamp = "%QX0.3" }
[[link]]
from = "line.Ready"
to = "packer.Go"
hold_inputs = true
"""


class ProgramCase(PageCase):
    def follow(self, selector, text):
        """Clicks the first that has this text."""
        self.wait_for(lambda: self.browser.execute_script(
            "const link = [...document.querySelectorAll(arguments[0])]"
            "  .find(each => each.checkVisibility() && each.textContent.includes(arguments[1]));"
            "return link?.dispatchEvent(new MouseEvent('click', {bubbles: true}))",
            selector, text), f"{text} in {selector}")

    def assert_markup_is_text(self):
        self.assertTrue(any(MARKUP in text for text in self.texts("#code > div")))
        self.assertEqual(self.browser.find_elements(
            By.CSS_SELECTOR, "#program :is(img, script), #code b, #unit b, #variable a b"), [])

    def succeeds(self, *command):
        return self.run_vplc(*command, statuses=(0, 1)).returncode == 0

    def keep(self):
        kept = []
        self.wait_for(lambda: kept.extend(self.run_vplc(
            "capture", self.plant, "line", "--keep", statuses=(0, 1)).stdout.split()) or kept,
            "an id")
        return kept[0]


class LiveTest(ProgramCase):
    def write_plant(self):
        (self.folder / "packer.L5X").write_text(RUNGS)
        self.write_small_plant(TEXT, OTHERS)

    def deploy(self, factor):
        """The new variable moves the others."""
        text = TEXT.replace("VAR Left", "VAR Added : ARRAY[1..99] OF INT; Left")
        (self.folder / "line.st").write_text(text.replace("2 * Speed", f"{factor} * Speed"))
        self.wait_for(lambda: self.succeeds("deploy", self.plant), "the deploy")

    def test_a_reader_follows_an_output_back_into_another_controller(self):
        self.up()
        self.visit("host1", "controller=packer")
        self.submit("token", self.token("read"))
        self.click("#to-program")
        self.wait_for_text("#pages", r"page 1 of \d")
        self.submit("find", "%QX0.3")
        self.follow('#variable [data-key="Written"] a', "P/<b>, rung 300")
        self.wait_for(lambda: self.texts(".wanted .coil .symbol.live"), "power at the coil")
        self.assert_markup_is_text()
        self.follow(".wanted a", "Go")
        self.follow("#variable a", "line.Ready")
        self.wait_for_text('#variable [data-key="Written"]', "Main, line 8")
        self.wait_for_text("#code .reading", "<img src=x")
        self.assert_markup_is_text()
        self.follow("#code a", "Right")
        self.wait_for_text("#code code", r"^Twicetemp := 2 \* Speed8; FastTRUE :=")

        kept = self.keep()
        self.deploy(3)
        self.wait_for_text("#code code", r"3 \* Speed8")
        changed = f"/v1/host/controllers/line/changed?saved={kept}"
        self.wait_for(lambda: any(self.call(host, "GET", changed)[0] == 200
                                  for host in self.addresses),
                      "what changed in the earlier program")
        for query in ("unit=None", "instance=Ready", "at=-1", "cycle=x", "saved=packer-1"):
            path = f"/v1/host/controllers/line/program?{query}"
            self.wait_for(lambda: self.call("host1", "GET", path)[0] == 400, query)

        self.browser.execute_script(f"location.hash += '&saved={kept}'")
        self.wait_for_text("#code code", r"2 \* Speed8; FastTRUE")
        self.wait_for_text("#scan", "earlier program")
        self.deploy(4)
        shown = f"/v1/host/controllers/line/program?saved={kept}"
        self.wait_for(lambda: any("host no longer has" in self.call(host, "GET", shown)[2]
                                  for host in self.addresses), "the end of the first program")
        self.assert_no_script_errors()

    def test_the_mark_and_the_names_follow_a_deploy(self):
        def suggestions(text):
            box = self.browser.find_element(By.ID, "find")
            box.clear()
            box.send_keys(text)
            return self.browser.execute_script(
                "return [...document.querySelectorAll('#found option')].map(each => each.value)")

        self.up()
        self.visit("host1", "program=line&pick=Ready")
        self.submit("token", self.token("read"))
        self.follow('#variable [data-key="Written"] a', "Main, line 8")
        self.wait_for_text(".wanted", "^8Left")
        self.wait_for(lambda: "Ready" in suggestions("Rea"), "the old name")
        text = TEXT.replace("VAR Left", "VAR Added : INT; END_VAR\nVAR Left")
        (self.folder / "line.st").write_text(text)
        self.wait_for(lambda: self.succeeds("deploy", self.plant), "the deploy")
        self.wait_for_text(".wanted", "^9Left")
        self.wait_for(lambda: "Added" in suggestions("Add"), "the new name")
        self.assert_no_script_errors()

    def viewers(self):
        """Each process that shows a program of this plant, with that of its host."""
        hosts = {str(host.get("pid")) for host in self.status()["hosts"].values()}
        found = {}
        for file in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                pid, name, _, parent, *_ = (file / "stat").read_text().split()
                if name == "(vplc-viewer)" and parent in hosts:
                    found[int(pid)] = int(parent)
        return found

    def test_a_crash_of_the_view_kills_no_host(self):
        def is_shown():
            return self.call("host1", "GET", "/v1/host/controllers/line/program")[0] == 200

        self.up()
        self.wait_for(is_shown, "the program")
        self.wait_for(self.viewers, "its process")
        viewers = self.viewers()
        for viewer in viewers:
            os.kill(viewer, signal.SIGKILL)
        self.wait_for(is_shown, "the program again")
        for host in viewers.values():
            self.assertTrue(pathlib.Path(f"/proc/{host}/exe").exists())


class BlocksTest(ProgramCase):
    def write_plant(self):
        self.write_small_plant(BLOCKS, 'period = "200ms"\n', "line.xml")

    def test_blocks_are_drawn_with_their_values_and_flow(self):
        self.up()
        self.visit("host1", "program=line")
        self.submit("token", self.token("read"))
        for level, full, flow in ((7, "FALSE", "dead"), (90, "TRUE", "live")):
            self.wait_for(lambda: self.call("host1", "PUT", "/v1/controllers/line/tags/Level",
                                            body=str(level))[0] == 200, "the write")
            self.wait_for_text("#code .diagram", f"Level{level}.*80.*GT IN1IN2OUT.*Full{full}")
            wires, parts = self.browser.execute_script(
                "const all = (selector) => [...document.querySelectorAll(selector)];"
                "return [all('#code .wire').map(each => each.classList[1]),"
                "  all('#code rect').map(each => each.getBoundingClientRect())]")
            self.assertEqual(set(wires), {"data", flow})
            first, second, block, result = parts
            self.assertLess(first["bottom"], second["top"])
            self.assertLess(max(first["right"], second["right"]), block["left"])
            self.assertLess(block["right"], result["left"])
        self.assert_markup_is_text()
        self.assert_no_script_errors()


class MovedTest(ProgramCase):
    def write_plant(self):
        self.write_small_plant(TEXT, 'period = "200ms"\nstandbys = 0\nhosts = ["host3"]\n')

    def calls(self, ending):
        return self.browser.execute_script(
            "return called.filter(url => url.endsWith(arguments[0])).length", ending)

    def test_former_hosts_are_asked_once_and_their_captures_stay_listed(self):
        hosts = [self.start("host", self.plant, f"host{n}") for n in (1, 2, 3)]
        self.wait_for_hosts()
        kept = self.keep()
        self.wait_for(lambda: self.succeeds("stop", self.plant, "line"), "the stop")
        self.rewrite_plant(self.plant.read_text().replace('["host3"]', '["host2"]'))
        self.wait_for(lambda: self.succeeds("deploy", self.plant, "--accept-loss"), "the deploy")
        hosts[2].kill()
        hosts[2].wait()
        self.start("host", self.plant, "host3")

        def is_listed(query):
            status, *answer = self.call("host1", "GET", f"/v1/controllers/line/captures{query}")
            return kept in str(answer) if status == 200 else None

        def is_offered():
            return self.browser.find_elements(By.CSS_SELECTOR, f'#capture [value="{kept}"]')

        def opens_with_it():
            self.browser.execute_script("location.hash = ''")
            self.wait_for(lambda: not self.texts("#program-name"), "the overview")
            self.browser.execute_script("called.length = 0; location.hash = 'program=line'")
            self.wait_for(lambda: self.calls("/captures?quick=1") >= 3, "three polls")
            self.assertEqual(self.calls("/captures"), 1)
            return is_offered()

        self.wait_for(lambda: is_listed("") and is_listed("?quick=1") is False, "the two lists")
        self.visit("host1", "controller=line")
        self.submit("token", self.token("read"))
        self.wait_for_text("#to-program", "Program")
        self.browser.execute_script(
            "const plain = fetch; window.called = [];"
            "window.fetch = (url, how) => { called.push(String(url)); return plain(url, how); }")
        # The former host may stall just as it is asked.
        self.wait_for(opens_with_it, "the capture in the list")
        self.assert_no_script_errors()


class PulseTest(ProgramCase, RedundantLine):
    period_ms = 100

    def lay_cables(self):
        """The test, and so its browser, moves to the switch."""
        def enter(namespace):
            self.assertEqual(ctypes.CDLL(None).setns(namespace.fileno(), 0), 0)

        super().lay_cables()
        self.addCleanup(enter, self.enterContext(open("/proc/self/ns/net")))
        enter(self.enterContext(open(f"/proc/{self.switch.holder.pid}/ns/net")))

    def visit(self, host, fragment=""):
        """Off loopback, hosts serve with a certificate of the plant's own."""
        self.browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        self.browser.get(f"https://{self.addresses[host]}/#{fragment}")

    def has_set_condition(self):
        if self.texts("#keep-problem"):
            self.submit("conditions", "Stopped")
        return "Watching for: Stopped" in self.texts("#watched")

    def cycle_of_condition(self):
        """Waits for its capture. A stall may trip a device, which leaves other captures."""
        def find():
            listed = self.run_vplc("capture", self.plant, "line", statuses=(0, 1)).stdout
            found.extend(re.findall(r"line-(\d+) .* condition Stopped", listed))
            return found

        found = []
        self.wait_for(find, "the capture")
        return int(found[0])

    def shows_length_of_pulse(self):
        """A stall may have stretched it, and it must then not be said to be for one scan."""
        found = re.search(r"(?s)TRUE.*?scan ([\d,]+)( for one scan)?\s*FALSE.*?scan ([\d,]+)",
                          "".join(self.texts('#signals [data-key="JamSensor"]')))
        if found:
            rise, fall = (int(found[group].replace(",", "")) for group in (1, 3))
            self.assertEqual(bool(found[2]), fall == rise + 1, found[0])
        return found

    def wait_for_contact(self, value, flow):
        self.wait_for_text(".wanted .contact", f"^JamSensor{value}$")
        self.assertTrue(self.texts(f".wanted .coil .symbol.{flow}"))

    def test_a_reader_finds_the_pulse_that_stopped_the_line_after_its_primary_died(self):
        self.reset_filler()
        self.visit("host2", "program=line")
        self.submit("token", self.token("operate"))
        self.wait_for(lambda: self.browser.find_elements(
            By.CSS_SELECTOR, "#capture option"), "the list of captures")
        self.submit("conditions", "Stopped")
        self.wait_for(self.has_set_condition, "the condition")
        self.wait_until_whole()
        self.wait_for_scans()
        self.jam_until_stopped()
        dead = self.primary_of("line")
        self.hosts[dead].kill()

        self.browser.execute_script("sessionStorage.clear()")
        self.visit("host3" if dead != "host3" else "host1")
        self.submit("token", self.token("read"))
        cycle = self.cycle_of_condition()
        self.follow(f'#history a[href$="line-{cycle}"]', "See the scans")
        self.follow('#changed [data-key="JamSensor"] a', "scan")
        self.wait_for_text("#variable", "An input of front, at its byte 0, bit 7")
        self.wait_for_text("#plot-cursor", "at the event")
        self.follow('#variable [data-key="Read"] a', "rung 3")
        self.wait_for_contact("TRUE", "live")
        self.browser.find_element(By.ID, "code").send_keys(Keys.LEFT)
        self.wait_for_text("#plot-cursor", "1 scan before")
        self.wait_for_contact("FALSE", "dead")
        self.wait_for_text('#plot [data-key="Stopped"] .reading', "FALSE")
        self.follow("#code a", "Sequence")
        self.wait_for(lambda: len(self.texts("#code .step.active")) == 1, "the active step")
        # This part needs no condition.
        self.browser.execute_script("location.hash = 'program=line'")
        self.wait_for(self.shows_length_of_pulse, "the pulse")
        self.wait_for_text('#signals [data-key="Stopped"]', f"TRUE.* scan {cycle:,}$")
        self.assert_no_script_errors()
