"""A host that started while nobody could give it a controller's program."""

import shutil
import signal
import time

import test_reshape
from known_bug import known_bug

SECONDS_TO_ASK_AGAIN = 10


class LeftSeatTest(test_reshape.ReshapeCase):
    def test_it_takes_its_seat_once_the_others_answer(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "d"]
        self.lines["other"] = {"port": 2, "hosts": ["a", "b", "c"]}
        self.describe()
        program = shutil.copy(self.folder / "counter.st", self.folder / "other.st")
        whole = '"other.st"'.join(self.plant.read_text().rsplit('"counter.st"', 1))
        self.rewrite_plant(whole)
        self.run_vplc("check", self.plant)
        self.start_apart()
        self.wait_until_whole()
        self.interrupt(self.servers["a"])
        program.unlink()
        del self.lines["other"]
        self.describe()

        for host in "bc":
            self.servers[host].send_signal(signal.SIGSTOP)
        try:
            self.start("host", self.plant, "a", log_name="a.log")
            log = self.folder / "a.log"
            self.wait_for(lambda: "takes no seat of other" in log.read_text(), "a to leave it")
        finally:
            for host in "bc":
                self.servers[host].send_signal(signal.SIGCONT)
        shutil.copy(self.folder / "counter.st", program)
        self.rewrite_plant(whole)
        self.wait_for(lambda: all(self.status()["hosts"][host]["up"] for host in "abc"), "all up")

        def has_copy():
            found = self.status()["controllers"]["other"]
            return "a" in (found.get("primary"), *found.get("standbys", ()))

        give_up = time.monotonic() + SECONDS_TO_ASK_AGAIN
        while not has_copy() and time.monotonic() < give_up:
            time.sleep(0.2)
        with known_bug("left-seat-is-counted-on", "its seat stays empty"):
            self.assertTrue(has_copy(), "its seat stays empty")
