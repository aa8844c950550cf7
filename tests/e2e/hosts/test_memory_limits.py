"""No request and no deploy swells a host, or ends one that is short of memory."""

import contextlib
import http.client
import json
import pathlib
import resource
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase, own_network

PROGRAM = """PROGRAM Line
VAR Scans : DINT; Bin : ARRAY[1..60000] OF BOOL; END_VAR
VAR RETAIN Log : ARRAY[1..{}] OF DINT; END_VAR
Scans := Scans + 1;
END_PROGRAM
"""
HOSTS = ("host1", "host2", "host3")


@unittest.skipIf(b"__asan_init" in pathlib.Path(VPLC).read_bytes(), "it has a heap of its own")
class MemoryCase(PlantCase):
    elements = 10
    tables = ""

    def write_plant(self):
        self.write_small_plant(PROGRAM.format(self.elements), 'period = "100ms"\n' + self.tables)

    def kilobytes(self, key, host):
        status = pathlib.Path(f"/proc/{self.pid_of(host)}/status").read_text()
        return int(status.split(key + ":")[1].split()[0])

    def megabytes(self, key, host="host1"):
        return self.kilobytes(key, host) >> 10

    def ask(self, path, body=None):
        token = (self.folder / "keys/read.token").read_text().strip()
        link = http.client.HTTPConnection(own_network(self.folder) + "1", 4100, PATIENCE_SECONDS)
        with contextlib.closing(link):
            headers = {"Authorization": f"Bearer {token}"}
            link.request("POST" if body else "GET", path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read() if answer.length else b""

    def grow_to(self, elements, status=0):
        (self.folder / "line.st").write_text(PROGRAM.format(elements))
        return self.run_vplc("deploy", self.plant, statuses=(status,))


class BadListsTest(MemoryCase):
    tables = "".join(f'[[controller]]\nname = "k{each}"\nprogram = "line.st"\nperiod = "1s"\n'
                     for each in range(12))

    def test_each_is_refused_within_a_fixed_peak(self):
        self.up()
        before, size = self.megabytes("VmHWM"), 15_000_000
        for path, body in (("/v1/host/samples", "[" * size),
                           ("/v1/host/samples", '{"items":[' + "{}," * (size // 3)),
                           ("/v1/changes", "line.N" + "\x01" * size),
                           ("/v1/changes", "*." + "N" * size),
                           ("/v1/changes", ("*." + "\x01" * 1000 + "\n") * (size // 1003))):
            self.assertEqual(self.ask(path, body)[0], 400, body[:20])
            self.assertLess(self.megabytes("VmHWM") - before, 120, body[:20])


class ManyExposedTest(MemoryCase):
    tables = "[[expose]]\ntag = {}\n".format(
        json.dumps([f"line.Bin[{each}]" for each in range(1, 60001)]))

    def test_many_may_ask_for_the_list_at_once(self):
        self.up()
        digest = json.loads(self.ask("/v1/exposed")[1])["digest"]
        before = self.megabytes("VmHWM")
        paths = [f"/v1/exposed?known={digest}"] * 100 + ["/v1/exposed"] * 30
        with ThreadPoolExecutor(len(paths)) as pool:
            self.assertIn(200, {status for status, _ in pool.map(self.ask, paths)})
        self.assertLess(self.megabytes("VmHWM") - before, 100)


class GrowingTest(MemoryCase):
    elements = 250_000

    def test_deploys_that_add_variables_leave_no_images_behind(self):
        self.up()
        for round in range(1, 31):
            self.grow_to(self.elements + 600 * round)
            if round == 5:
                before = self.megabytes("VmRSS")
        self.assertLess(self.megabytes("VmRSS") - before, 60)


class ShortageTest(MemoryCase):
    def test_a_program_that_no_host_has_room_for_ends_none_and_can_be_taken_back(self):
        self.up()
        self.grow_to(11)
        for host in HOSTS:
            limit = (self.megabytes("VmData", host) + 12) << 20
            resource.prlimit(self.pid_of(host), resource.RLIMIT_DATA, (limit, limit))
        self.assertIn("MB to spare", self.grow_to(1_000_000, status=1).stderr)
        self.wait_until_whole()
        self.run_vplc("deploy", self.plant, "--rollback", "--accept-loss")
        self.run_vplc("write", self.plant, "line", "Log[11]", "7")
        self.wait_until_whole()

    def test_trying_it_again_and_again_uses_up_no_memory(self):
        self.up()
        self.grow_to(11)
        limit = (self.megabytes("VmData") + 35) << 20
        resource.prlimit(self.pid_of("host1"), resource.RLIMIT_DATA, (limit, limit))
        self.assertIn("MB to spare", self.grow_to(1_000_000, status=1).stderr)
        growths = []
        for _ in range(7):
            before = self.kilobytes("VmData", "host1")
            time.sleep(1.5)
            growths.append(self.kilobytes("VmData", "host1") - before)
        # Any new thread has a stack of megabytes, so the sum would tell nothing.
        self.assertLess(sorted(growths)[1], 64, growths)
