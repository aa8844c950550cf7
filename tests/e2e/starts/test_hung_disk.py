"""A stop gets past a disk that hangs. A preloaded library holds up the syncs of chosen files."""

import os
import re
import subprocess
import time
from unittest import mock

from plant_case import PATIENCE_SECONDS, PlantCase, own_network
from scada_case import Subscriber, addresses_of, panel_at

PORT = 5020
PANEL = f"""[modbus_server]
port = {PORT}
[[expose]]
tag = "line.Halt"
coil = 0
writable = true
stop_value = true
"""

# While the file HANGS holds the start of a path, syncs under it hang, and make the file HUNG.
# So does a look at a token file there.
LIBRARY = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int hangs(int file) {
  char link[64], path[1024] = "", start[1024] = "";
  const int order = open(HANGS, O_RDONLY | O_CLOEXEC);
  if (order < 0) return 0;
  const ssize_t size = read(order, start, sizeof start - 1);
  close(order);
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return size > 0 && readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, start, size);
}

static int sync_in_time(long call, int file) {
  while (hangs(file)) {
    close(open(HUNG, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    usleep(10000);
  }
  return syscall(call, file);
}

int stat(const char* path, struct stat* status) {
  const int file = strstr(path, ".token") ? open(path, O_PATH | O_CLOEXEC) : -1;
  if (file >= 0) sync_in_time(SYS_getpid, file), close(file);
  return fstatat(AT_FDCWD, path, status, 0);
}

int fsync(int file) { return sync_in_time(SYS_fsync, file); }
int fdatasync(int file) { return sync_in_time(SYS_fdatasync, file); }
"""


def preloading(folder):
    """Processes that start within it obey the files `hangs` and `hung` of that folder."""
    library = folder / "hang.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DHANGS="{folder}/hangs"', f'-DHUNG="{folder}/hung"',
         "-o", library, "-xc", "-"],
        input=LIBRARY, text=True, check=True,
    )
    sanitizer = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return mock.patch.dict(os.environ, LD_PRELOAD=str(library), ASAN_OPTIONS=sanitizer)


class HungDiskTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(
            "PROGRAM Line VAR RETAIN Scans : DINT; Halt : BOOL; END_VAR Scans := Scans + 1; "
            "END_PROGRAM",
            'period = "100ms"\n' + self.segment(9) + PANEL,
        )

    def segment(self, machine):
        address = f"{own_network(self.folder)}{machine}:4200"
        return f'[[controller.segment]]\naddress = "{address}"\ncouplers = "1/1"\n'

    def setUp(self):
        super().setUp()
        self.hangs, self.hung = self.folder / "hangs", self.folder / "hung"
        self.start("field", self.plant, "field")
        with preloading(self.folder):
            self.hosts = {name: self.start("host", self.plant, name)
                          for name in ("host1", "host2", "host3")}
        self.wait_until_whole()

    def hang(self, host, name):
        self.hangs.write_text(str(self.folder.resolve() / "data" / host / name))

    def add_a_controller(self):
        self.rewrite_plant(
            self.plant.read_text()
            + '[[controller]]\nname = "new"\nprogram = "line.st"\nperiod = "100ms"\n'
            + self.segment(10)
        )

    def hosts_with_new_revision(self):
        log = (self.folder / "errors.log").read_text()
        return set(re.findall(r'host="(\w+)" event=revision number=(?![01]\b)', log))

    def test_a_host_that_takes_up_a_revision_still_stops_a_line(self):
        self.run_vplc("deploy", self.plant)
        primary = self.primary_of("line", seat=0)
        self.hang(primary, "retained.")
        self.wait_for(self.hung.exists, "the store to hang")
        self.add_a_controller()
        self.start("deploy", self.plant)

        def others_have_it():
            return len(self.hosts_with_new_revision() - {primary}) == 2

        self.wait_for(others_have_it, "the other hosts to take up the revision")
        # Nothing tells when it begins to wait for its store, and it looks every second.
        for _ in range(30):
            self.read("line", "Scans")
            time.sleep(0.1)
        self.run_vplc("write", self.plant, "line", "Halt", "TRUE")
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")
        self.hangs.unlink()
        self.wait_for(lambda: primary in self.hosts_with_new_revision(), "it to catch up")

    def test_a_host_whose_disk_hangs_ends_and_says_that_it_has_failed(self):
        self.hang("host1", "retained.")
        self.addCleanup(self.hangs.unlink)
        self.wait_for(self.hung.exists, "the store to hang")
        for host in self.hosts.values():
            host.terminate()
        self.wait_for(lambda: self.hosts["host1"].poll() is not None, "its end")
        self.assertEqual(self.hosts["host1"].returncode, 1)
        self.assertIn("its disk, which hangs", (self.folder / "errors.log").read_text())

    def test_a_deploy_goes_past_a_host_whose_disk_hangs(self):
        self.run_vplc("deploy", self.plant)
        self.primary_of("line", seat=0)
        last = self.hosts_of_copies("line")[-1]
        self.hang(last, "re")
        self.wait_for(lambda: "disk" in str(self.status()["hosts"][last].get("alarms")), "an alarm")
        program = self.folder / "line.st"
        program.write_text(program.read_text().replace("Scans :", "Fresh, Scans :", 1))
        self.run_vplc("deploy", self.plant, wrapper=("timeout", str(PATIENCE_SECONDS)))
        self.assertEqual(self.read("line", "Fresh"), 0)

    def test_a_line_is_stopped_while_the_keys_folder_hangs(self):
        self.hangs.write_text(str(self.folder.resolve() / "keys"))
        self.addCleanup(self.hangs.unlink)
        self.wait_for(lambda: self.status() and self.hung.exists(), "a look at the tokens to hang")
        # Each host looks at least once a second.
        time.sleep(1.5)
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")

    def test_so_it_is_after_a_deploy(self):
        self.run_vplc("deploy", self.plant)
        self.hangs.write_text(str(self.folder.resolve() / "keys" / "operate.token"))
        self.addCleanup(self.hangs.unlink)
        self.wait_for(self.hung.exists, "a look at the tokens to hang")
        self.add_a_controller()
        self.start("deploy", self.plant)
        self.wait_for(lambda: len(self.hosts_with_new_revision()) == 3, "the hosts to take it up")
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")

    def test_a_panel_writes_and_a_stream_begins_while_the_keys_folder_hangs(self):
        self.hangs.write_text(str(self.folder.resolve() / "keys"))
        self.addCleanup(self.hangs.unlink)
        self.wait_for(self.hung.exists, "a look at the tokens to hang")
        address = addresses_of(self.plant)["host1"]

        def is_written():
            with panel_at(address, PORT) as panel:
                return not panel.write_coil(0, True).isError()

        self.wait_for(is_written, "the panel's write")
        token = (self.folder / "keys" / "read.token").read_text().strip()
        with Subscriber([address], token, ["line.Halt"]) as subscriber:
            self.wait_for(lambda: subscriber.latest("line.Halt").get("value"), "its value")

    def test_a_named_token_stops_a_line_while_new_tokens_cannot_be_saved(self):
        token = self.folder / "operator"
        self.run_vplc("token", self.plant, "issue", "operator", "--operate", "--file", token)
        primary = self.primary_of("line", seat=0)
        self.hang(primary, "tokens.")
        for holder in ("second", "third"):
            self.run_vplc("token", self.plant, "issue", holder, "--file", self.folder / holder)
        self.assertTrue(self.hung.exists())
        with mock.patch.dict(os.environ, VPLC_TOKEN_FILE=str(token)):
            self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")

        def alarmed():
            return "tokens cannot be written" in str(self.status()["hosts"][primary])

        self.wait_for(alarmed, "an alarm")
        self.hangs.unlink()
        self.wait_for(lambda: not alarmed(), "the alarm to end")
        self.assertIn("third", (self.folder / "data" / primary / "tokens.json").read_text())
