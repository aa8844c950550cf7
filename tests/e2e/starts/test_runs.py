"""How a run begins, as an operator is told."""

import re
import signal

from plant_case import PlantCase


class RunsTest(PlantCase):
    size = ["--hosts", "3", "--controllers", "40ms=1", "--couplers", "2"]

    def origins(self) -> list[str]:
        log = (self.folder / "errors.log").read_text()
        return re.findall(r"event=run_began .* from=(\w+)", log)

    def test_a_resume_names_the_host_it_needs_and_the_log_tells_what_was_restored(self) -> None:
        (name,) = self.controllers
        names = ["host01", "host02", "host03"]
        self.start("field", self.plant, "field1")
        hosts = [self.start("host", self.plant, host) for host in names]
        self.wait_until_whole()
        self.wait_for(lambda: self.origins() == ["initial_values"], "the first run in the log")
        self.run_vplc("stop", self.plant, name)
        self.assertIn("Nothing is lost", self.run_vplc("start", self.plant, name).stdout)
        self.run_vplc("stop", self.plant, name)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for host in hosts:
                host.send_signal(number)
        for host in hosts:
            host.wait()

        resume = ("resume", self.plant, name)

        def is_refused_for_want_of_the_last_host() -> bool:
            return "needs host03." in self.run_vplc(*resume, statuses=(1,)).stderr

        for each in names[:2]:
            self.start("host", self.plant, each)
        self.wait_for(is_refused_for_want_of_the_last_host, "the refusal")
        for _ in range(5):
            self.assertTrue(is_refused_for_want_of_the_last_host())
        self.start("host", self.plant, names[2])
        self.wait_for(lambda: self.run_vplc(*resume, statuses=(0, 1)).returncode == 0, "a resume")
        self.wait_for(lambda: self.origins() == ["initial_values", "disk"], "the second run")
        self.wait_for_state("stopped")
        self.assertIn("only its retained", self.run_vplc("start", self.plant, name).stdout)

    def test_a_stop_acts_at_once_and_is_not_confirmed_until_two_disks_have_it(self) -> None:
        (name,) = self.controllers
        self.start("field", self.plant, "field1")
        hosts = [self.start("host", self.plant, f"host0{number}") for number in (1, 2, 3)]
        self.wait_until_whole()
        self.assertNotIn("ONE DISK", self.run_vplc("stop", self.plant, name).stdout)
        self.run_vplc("start", self.plant, name)
        for host in hosts[:2]:
            host.terminate()
            host.wait()

        def status(*options: str) -> str:
            return self.run_vplc("status", self.plant, *options, statuses=(0, 1)).stdout

        stop = self.run_vplc("stop", self.plant, name, statuses=(3,))
        self.assertIn("ONLY ONE DISK", stop.stdout)
        self.assertIn("in effect, not saved", stop.stderr)
        self.assertIn("its stop may be on one disk only", status())
        self.assertIn("stop_on_one_disk", status("--json"))
        self.start("host", self.plant, "host01")
        self.wait_for(lambda: "one disk" not in status(), "a second disk")
        self.wait_for_state("stopped")
        again = ("stop", self.plant, name)
        self.wait_for(lambda: self.run_vplc(*again, statuses=(0, 3)).returncode == 0, "its saving")

    def test_a_resume_names_each_disk_that_may_have_had_a_later_write(self) -> None:
        (name,) = self.controllers
        names = ["host01", "host02", "host03"]
        self.start("field", self.plant, "field1")
        hosts = [self.start("host", self.plant, host) for host in names]
        self.wait_until_whole()
        sound = self.hosts_of_copies(name)[1]
        failed = [each for each in names if each != sound]
        self.run_vplc("write", self.plant, name, "BatchTarget", "77")
        for number in signal.SIGSTOP, signal.SIGKILL:
            for host in hosts:
                host.send_signal(number)
        for host in hosts:
            host.wait()
        damaged, emptied = (next(self.folder.glob(f"**/{each}/retained.log")) for each in failed)
        damaged.write_bytes(b"?" * 64 + damaged.read_bytes()[64:])
        emptied.unlink()
        for each in names:
            self.start("host", self.plant, each)
        self.wait_for_hosts()
        said, resume = [], ("resume", self.plant, name)

        def resumes() -> bool:
            said.append(self.run_vplc(*resume, "--force", statuses=(0, 1)).stdout)
            return bool(said[-1])

        self.wait_for(lambda: "empty or damaged" in self.run_vplc(*resume, statuses=(1,)).stderr,
                      "the refusal of a plain resume")
        self.wait_for(resumes, "a resume")
        self.assertIn(f"{failed[0]} started with a damaged disk", said[-1])
        self.assertIn(f"{failed[1]} has started with an empty disk", said[-1])
        self.assertNotIn(sound, said[-1])
        self.assertEqual(self.read(name, "BatchTarget"), 77)
