"""Memory that goes after a host has found enough for a deploy ends no host, and loses nothing."""

import contextlib
import os
import subprocess
from unittest import mock

from hosts.test_memory_limits import HOSTS, PROGRAM, MemoryCase

LIBRARY = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_memalign(size_t, size_t);

/* The order names how a thread's name begins, and how many large blocks it may still have. */
static int is_refused(size_t size) {
  static int granted;
  if (size < 200000) return 0;
  char order[40] = "", wanted[40] = "", thread[16] = "";
  int allowed = 0, file = open(ORDER, O_RDONLY);
  if (file < 0) return granted = 0;
  read(file, order, sizeof order - 1);
  close(file);
  prctl(PR_GET_NAME, thread);
  if (sscanf(order, "%s %d", wanted, &allowed) != 2 || strncmp(thread, wanted, strlen(wanted)))
    return 0;
  if (granted++ < allowed) return 0;
  close(open(REFUSED, O_CREAT | O_WRONLY, 0600));
  return errno = ENOMEM;
}

void* malloc(size_t size) { return is_refused(size) ? NULL : __libc_malloc(size); }
void* aligned_alloc(size_t step, size_t size) {
  return is_refused(size) ? NULL : __libc_memalign(step, size);
}
"""


class FailedAllocationsCase(MemoryCase):
    def up_with_a_value(self):
        self.order, self.refused = self.folder / "order", self.folder / "refused"
        library = self.folder / "scarce.so"
        subprocess.run(["cc", "-w", "-shared", "-fPIC", f'-DORDER="{self.order}"',
                        f'-DREFUSED="{self.refused}"', "-o", library, "-xc", "-"],
                       input=LIBRARY, text=True, check=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
            self.up()
        self.pids = [self.pid_of(host) for host in HOSTS]
        self.run_vplc("write", self.plant, "line", "Log[1]", "7")

    @contextlib.contextmanager
    def no_memory_for(self, thread, allowed=0):
        self.refused.unlink(missing_ok=True)
        self.order.write_text(f"{thread} {allowed}")
        yield
        self.wait_for(self.refused.exists, "an allocation to fail")
        self.order.unlink()

    def assert_all_is_well(self, controller="line"):
        """The same hosts confirm a write, so they have stored the new image."""
        self.wait_until_whole()
        self.wait_for(lambda: self.run_vplc("write", self.plant, controller, "Log[2]", "8",
                                            statuses=(0, 1)).returncode == 0, "a write")
        self.assertEqual([self.pid_of(host) for host in HOSTS], self.pids)
        self.assertEqual(self.read("line", "Log[1]"), 7)

    def try_to_grow_to(self, elements):
        (self.folder / "line.st").write_text(PROGRAM.format(elements))
        return self.run_vplc("deploy", self.plant, statuses=(0, 1, 3))


class FailedAllocationsTest(FailedAllocationsCase):
    def test_a_lane_refuses_the_program_and_runs_on(self):
        self.up_with_a_value()
        for allowed, elements in ((0, 100_000), (3, 300_000)):
            with self.no_memory_for("lane", allowed):
                self.assertIn("no memory", self.try_to_grow_to(elements).stderr)
            self.wait_for(lambda: self.try_to_grow_to(elements).returncode == 0, "the deploy")
            self.assert_all_is_well()

    def test_the_store_catches_up(self):
        self.up_with_a_value()
        with self.no_memory_for("store"):
            self.try_to_grow_to(100_000)
        self.wait_for(lambda: self.try_to_grow_to(100_000).returncode == 0, "the deploy")
        self.assert_all_is_well()

    def test_a_new_controller_waits(self):
        self.up_with_a_value()
        (self.folder / "large.st").write_text(PROGRAM.format(100_000))
        self.plant.write_text(self.plant.read_text() + '[[controller]]\nname = "large"\n'
                              'program = "large.st"\nperiod = "100ms"\n')
        with self.no_memory_for("lane"):
            deploy = self.start("deploy", self.plant)
        deploy.wait()
        self.assert_all_is_well("large")
