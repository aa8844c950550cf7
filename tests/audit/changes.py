"""Drains and deploys, each with a failure in the middle of it."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor

import ledger
import record
from faults import Faults
from plant import LEDGERS, wait_for

KINDS = ("troubled_drain", "deploy", "rollback", "deploy_both")
NETWORK_KINDS = ("cut_drain", "cut_deploy")


class Changes(Faults):
    def __init__(self, plant, histories, seed):
        super().__init__(plant, histories, seed)
        self.editions = [0]  # That of each revision, in order.

    @contextlib.contextmanager
    def during(self, *words):
        """Runs a command meanwhile. A failure may make it fail, so its caller must repeat it."""
        with ThreadPoolExecutor(1) as operator:
            running = operator.submit(self.plant.command, *words)
            yield running
        done = running.result()
        last_line = (done.stdout + done.stderr).strip().rpartition("\n")[2]
        print(f"  {' '.join(words)} exited with {done.returncode}: {last_line}", flush=True)

    def wait_within_scans(self):
        period = self.histories[self.controller].controller.period / 1e9
        time.sleep(self.random.uniform(0, 2 * period))

    def audit_lines(self, host, action):
        log = self.plant.disk(host).with_name("audit.log")
        return len(re.findall(f'"{action}"', log.read_text())) if log.exists() else 0

    @contextlib.contextmanager
    def interrupting(self, host, action, *words):
        """Enters just after that host has logged the start of that action of the command."""
        logged = self.audit_lines(host, action)
        with self.during(*words) as running:
            while not running.done() and self.audit_lines(host, action) == logged:
                time.sleep(0.002)
            self.wait_within_scans()
            yield running

    def drain_despite(self, *failures):
        """The drained host fails, or a partner of it, or one that may be taking its copies."""
        drained = self.host
        with self.interrupting(drained, "drain", "drain", drained, "--timeout", "90s"):
            suspects = [self.copies["primary"], self.copies["standby"]]
            self.host = self.random.choice([*suspects, self.random.choice(self.hosts)])
            self.random.choice(failures)()
        wait_for(lambda: all(host["up"] for host in self.plant.status()["hosts"]), "every host")
        self.settle("a drain")
        self.host = drained
        self.drain()

    def troubled_drain(self):
        self.drain_despite(self.kill, self.kill, self.freeze)

    def cut_drain(self):
        self.drain_despite(self.cut)

    def deploy(self):
        self.change_to(max(self.editions) + 1, self.fail_one)

    def rollback(self):
        if len(set(self.editions[-2:])) == 1:  # The newest revision changed no program.
            self.deploy()
        self.change_to(self.editions[-2], self.fail_one, "--rollback")

    def deploy_both(self):
        self.change_to(max(self.editions) + 1, self.both)

    def cut_deploy(self):
        self.change_to(max(self.editions) + 1, self.cut)

    def cut(self):
        self.random.choice([self.isolate, self.one_way, self.split, self.lossy])()

    def fail_one(self):
        self.random.choice([self.kill, self.kill, self.freeze, self.terminate])()

    def write_programs(self, edition):
        (self.plant.folder / "ledger.st").write_text(ledger.source(edition))
        # The generated motion program only has its variables moved.
        heading = f"PROGRAM Motion VAR Moved : ARRAY[0..{edition}] OF LINT; END_VAR"
        for file in self.plant.folder.glob("programs/motion.st"):
            file.write_text(re.sub("(?m)^PROGRAM .*", heading, file.read_text()))

    def change_to(self, edition, fail, *options):
        self.aim(LEDGERS)
        action = self.random.choice(["prepare", "deploy", "deploy", "deploy"])
        words = ("deploy", "--accept-loss")
        start = time.monotonic_ns()
        if not options:
            self.write_programs(edition)
        with self.interrupting(self.copies["primary"], action, *words, *options) as running:
            fail()
        self.settle("both" if fail == self.both else "a deploy")
        self.write_programs(edition)  # A rollback leaves the files as they were.
        if running.result().returncode != 0:
            # A second rollback would undo the first, if that got as far as its revision.
            self.operate(*words)
        self.editions.append(edition)
        end = time.monotonic_ns()
        ledgers = [self.histories[name] for name in LEDGERS]
        for history in ledgers:
            history.deploys.append(record.Deploy(start, end, edition))
        # The reference can follow only a change that somebody saw.
        wait_for(lambda: all(each.reads[-1].sent > end for each in ledgers), "reads after a deploy")
