"""Every kind of client, stock devices and two networks under mixed faults: see journal/audit.md.

It needs root and scripts/install-opcua-tests. Exit status: 0 nothing found, 1 a finding.
"""

import argparse
import asyncio
import collections
import contextlib
import ctypes
import json
import math
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from time import monotonic as now

import mixed_checks
from instance import Instance
from loopback import CLONE_NEWNET
from mixed_checks import CONTROLLERS, OWNERS, REGISTERS, TAGS
from mixed_clients import ADDRESSES, Clients, register_of
from redundant_line import RedundantLine, cables_of
from scada import Broker
from stock_line import HOSTS

HERE = pathlib.Path(__file__).resolve().parent
SURVIVED = ("kill", "die", "freeze", "terminate", "isolate", "network", "network_and_kill",
            "crossed", "patch", "bad_disk", "troubled_deploy", "stop_and_kill", "middlemen",
            "freeze_all", "freeze_in_write", "parted", "lossy", "trip_and_kill")
ALL_LOST = ("power_cut", "cut_with_bad_disk", "cut_in_deploy", "cut_while_stopped", "hold",
            "two_down", "shutdown", "program_fault", "flicker", "flurry", "cut_while_forced",
            "cut_while_parted")


def describe(period_ms):
    """The devices of examples/redundant, shared between two controllers. A third has no I/O."""
    example = (HERE.parents[1] / "examples" / "redundant" / "plant.toml").read_text()
    text = example.split("[[controller]]")[0]
    devices = dict(zip(OWNERS, example.split("[[controller.device]]")[1:], strict=True))
    for name in CONTROLLERS:
        text += (f'[[controller]]\nname = "{name}"\nprogram = "mixed.st"\n'
                 f'period = "{period_ms}ms"\nwatchdog = "{10 * period_ms}ms"\n'
                 'after_power_loss = "restart"\n')
        text += "".join("[[controller.device]]" + table for device, table in devices.items()
                        if OWNERS[device] == name)
    text = (text.replace("count = 2 }", 'count = 2, word_order = "low_first" }')
            .replace('"400ms"', f'"{20 * period_ms}ms"')
            .replace("value = 400", f"value = {20 * period_ms}")
            .replace("outputs_at = 8", "outputs_at = 0")
            .replace("outputs_at = 16", "outputs_at = 8"))
    text += ('[[link]]\nfrom = "line.Scans"\nto = "tally.Heard"\nhold_inputs = true\n'
             '[modbus_server]\n[mqtt]\nbroker = "mqtt://198.18.0.100"\ngroup = "works"\n')
    for name in CONTROLLERS:
        for tag in TAGS:
            text += (f'[[expose]]\ntag = "{name}.{tag}"\nregister = {register_of(name, tag)}\n'
                     'as = "DINT"\n')
            if tag in REGISTERS:
                text += 'writable = true\nstop_value = "none"\n'
    return text


class Mixed(RedundantLine):
    was_off = False

    def __init__(self, seed, period_ms):
        super().__init__()
        self.random, self.period_ms, self.edition = random.Random(seed), period_ms, 1
        self.record = {key: [] for key in ("faults", "deploys", "stops", "releases", "stuck")}
        self.record["times"] = {}

    def move_into(self, folder):
        claim = super().move_into(folder)
        shutil.copy(HERE / "mixed.st", folder)
        self.rewrite_plant(describe(self.period_ms))
        return claim

    def command(self, verb, *words):
        began, done = now(), self.try_vplc(verb, self.plant, *words)
        print(f"  {began:.2f} to {now():.2f}", verb, *words, done.returncode,
              repr(done.stdout + done.stderr))
        # A stop or a program's fault locks nothing, but a start of the plant does.
        if words[:1] == ("line",) and (
                verb == "reset" or verb in ("start", "resume") and not self.was_off):
            self.record["releases"].append((began, now()))
            self.was_off = False
        return done.returncode == 0

    def linger(self, longest=4):
        time.sleep(self.random.uniform(0.1, longest))

    def victim(self):
        """Mostly a primary."""
        primary = self.status()["controllers"][self.random.choice(CONTROLLERS)]["primary"]
        other = self.random.choice(HOSTS)
        host = self.random.choice([primary, primary, other]) or other
        print(f"  {now():.2f} {host}")
        return host

    @contextlib.contextmanager
    def down(self, *hosts, signals=(signal.SIGSTOP, signal.SIGKILL)):
        for number in signals:
            for host in hosts:
                self.hosts[host].send_signal(number)
        print(f"  {now():.2f} down", *hosts)
        for host in hosts:
            self.hosts[host].wait()
        self.was_off |= all(each.poll() is not None for each in self.hosts.values())
        yield
        for host in self.random.sample(hosts, len(hosts)):
            self.linger(2)
            self.start_host(host)

    def spoil(self, host):
        """An old disk is the folder itself, since a copy would give itself away."""
        disk, old = self.folder / "data" / host, self.folder / f"old-{host}"
        shutil.rmtree(disk)
        print("  ", "old" if old.exists() else "empty", "disk at", host)
        old.rename(disk) if old.exists() else disk.mkdir()

    def keep_old_disk(self, host):
        disk, old = self.folder / "data" / host, self.folder / f"old-{host}"
        if not old.exists() and self.random.random() < 0.5:
            shutil.copytree(disk.rename(old), disk, symlinks=True)

    @contextlib.contextmanager
    def deploying(self):
        self.edition += 1
        (self.folder / "mixed.st").write_text((HERE / "mixed.st").read_text().replace(
            "Edition := 1", f"Edition := {self.edition}").replace(
            "VAR RETAIN", f"VAR RETAIN Pad : ARRAY[0..{9 * self.edition}] OF DINT;"))

        def deploy():
            if self.command("deploy"):
                self.record["deploys"].append((now(), self.edition))
                return True

        thread = threading.Thread(target=deploy)
        thread.start()
        self.linger(3)
        yield
        thread.join()
        self.wait_for(deploy, "the deploy")

    @contextlib.contextmanager
    def staying_halted(self, name):
        stop = [name, now(), math.inf]
        self.record["stops"].append(stop)
        yield
        self.wait_for_hosts()
        self.status_of(name)
        time.sleep(2)
        stop[2] = now()

    def stopped(self):
        name = self.random.choice(CONTROLLERS)
        self.wait_for(lambda: self.command("stop", name), "the stop")
        return self.staying_halted(name)

    @contextlib.contextmanager
    def dropping(self, host, which):
        """The switch drops those of the host's packets, in one direction or both."""
        sides = self.random.choice([["iifname"], ["oifname"], ["iifname", "oifname"]])
        rules = "".join(f'{side} {{"a-{host}", "b-{host}"}} {which} drop;' for side in sides)
        nft = [*self.switch.enter, "nft"]
        print(f"  {now():.2f}", rules)
        subprocess.run([*nft, f"table bridge {host} {{ chain cut {{"
                        f" type filter hook forward priority 0; {rules} }}; }}"], check=True)
        yield
        subprocess.run([*nft, f"delete table bridge {host}"], check=True)

    def apart(self, host):
        """It still reaches devices and clients."""
        hosts = "{" + ",".join(ADDRESSES) + "}"
        return self.dropping(host, f"ip saddr {hosts} ip daddr {hosts}")

    def parted(self):
        with self.apart(self.victim()):
            self.linger(8)

    def lossy(self):
        with self.dropping(self.victim(), f"numgen random mod 10 < {self.random.randint(2, 8)}"):
            self.linger(8)

    def freeze_in_write(self):
        with self.frozen_in_a_write(self.primary_of(self.random.choice(["line", "pack"]))):
            self.linger()

    def trip_and_kill(self):
        with self.without(cables_of("filler")):
            self.linger(2)
        self.kill()

    def flurry(self):
        for _ in range(4):
            with self.apart(self.random.choice(HOSTS)):
                self.linger(1)
                with self.random.choice([self.frozen, self.down])(self.random.choice(HOSTS)):
                    self.linger(1)

    def flicker(self):
        for _ in range(3):
            with self.down(*HOSTS):
                time.sleep(1)  # Runs are told apart by the second in which they began.
            self.linger(1.5)

    def cut_while_forced(self):
        name = self.random.choice(CONTROLLERS)
        self.wait_for(lambda: self.command("force", name, "Divisor", "1"), "the force")
        with contextlib.ExitStack() as stack, self.down(*HOSTS):
            time.sleep(1)  # Devices log what was already on its way.
            stack.enter_context(self.staying_halted(name))

    def cut_while_parted(self):
        """One disk is behind, and another is then spoiled."""
        with contextlib.ExitStack() as cut:
            cut.enter_context(self.apart(self.victim()))
            self.linger()
            with self.down(*HOSTS):
                cut.close()
                self.spoil(self.random.choice(HOSTS))

    def kill(self):
        with self.down(host := self.victim()):
            self.keep_old_disk(host)

    def die(self):
        with self.dead(self.victim()):
            self.linger()

    def freeze(self):
        with self.frozen(self.victim()):
            self.linger(10)

    def freeze_all(self):
        with contextlib.ExitStack() as stack:
            for host in self.random.sample(HOSTS, 3):
                stack.callback(self.linger, 1)
                stack.enter_context(self.frozen(host))
            self.linger()

    def terminate(self):
        with self.down(host := self.victim(), signals=[signal.SIGTERM]):
            self.keep_old_disk(host)

    def isolate(self):
        """Its links stay up, so nothing tells it."""
        host = self.victim()
        self.switch.ip(*(f"link set {each}-{host} nomaster" for each in "ab"))
        self.linger(8)
        self.switch.ip(*(f"link set {each}-{host} master net-{each}" for each in "ab"))

    def network(self):
        with self.without(cables_of(self.random.choice("ab"))):
            self.linger(6)

    def network_and_kill(self):
        with self.without(cables_of(self.random.choice("ab"))):
            self.kill()
            self.linger()

    def crossed(self):
        with self.without(list(zip(self.random.sample(HOSTS, 2), "ab"))):
            self.linger(8)

    def patch(self):
        self.command("drain", host := self.victim())
        with self.down(host, signals=[signal.SIGTERM]):
            self.keep_old_disk(host)
        self.wait_for(lambda: self.command("drain", host, "--undo"), "the drain's end")

    def bad_disk(self):
        with self.down(host := self.victim()):
            self.spoil(host)

    def troubled_deploy(self):
        with self.deploying():
            self.random.choice([self.kill, self.freeze, self.isolate])()

    def stop_and_kill(self):
        with self.stopped():
            self.random.choice([self.kill, self.bad_disk, self.isolate])()

    def middlemen(self):
        instance = self.random.choice(self.clients.instances).process
        instance.send_signal(signal.SIGSTOP)
        self.broker.stop()
        self.kill()
        self.broker.start()
        instance.send_signal(signal.SIGCONT)

    def power_cut(self):
        with self.down(*HOSTS):
            for host in HOSTS:
                self.keep_old_disk(host)

    def cut_with_bad_disk(self):
        host = self.victim()
        with self.down(*HOSTS):
            self.spoil(host)

    def cut_in_deploy(self):
        with self.deploying():
            self.random.choice([self.power_cut, self.cut_with_bad_disk])()

    def cut_while_stopped(self):
        with self.stopped():
            self.cut_with_bad_disk()

    def hold(self):
        """The stop comes while one host has yet to boot, and may exit with 1 for that reason."""
        last, *others = self.random.sample(HOSTS, 3)
        name = self.random.choice(CONTROLLERS)
        for host in HOSTS:
            self.hosts[host].send_signal(signal.SIGSTOP)
        with contextlib.ExitStack() as stack, self.down(last):
            with self.down(*others):
                if self.random.random() < 0.5:
                    self.spoil(self.random.choice(HOSTS))
            self.linger()
            self.command("stop", name)
            stack.enter_context(self.staying_halted(name))

    def two_down(self):
        first, second = self.random.sample(HOSTS, 2)
        with self.down(first):
            self.linger()
            with self.down(second):
                self.linger()

    def shutdown(self):
        with self.down(*HOSTS, signals=[signal.SIGTERM]):
            for host in HOSTS:
                self.keep_old_disk(host)

    def program_fault(self):
        name = self.random.choice(CONTROLLERS)
        self.wait_for(lambda: self.command("write", name, "Divisor", "0"), "the write")
        self.wait_for_state("faulted", [name])
        print("  ", self.status_of(name)["fault"])
        with self.staying_halted(name):
            self.random.choice([self.kill, self.power_cut])()
        self.wait_for(lambda: self.command("resume", name), "the resume")

    def recover(self):
        """As an operator would, but it resumes nothing: that must happen unattended."""
        def runs():
            status = self.status()
            for name, each in status["controllers"].items():
                if "operator" in each.get("halts", []):
                    self.command("start", name)
                elif each.get("locked_couplers"):
                    self.command("reset", name)
            return all(each["up"] for each in status["hosts"].values()) and all(
                each["state"] == "protected" and len(each["standbys"]) == each["standbys_wanted"]
                and not each.get("locked_couplers") and not each.get("silent_couplers")
                for each in status["controllers"].values())

        self.wait_for(runs, "all to run")
        since = now()
        self.wait_for(lambda: {it["controller"] for it in self.clients.sights[-2000:]
                               if it["asked"] > since and it["Life"]} == set(CONTROLLERS), "reads")
        time.sleep(1.5)

    def start_clients(self):
        with open(f"/proc/{self.switch.holder.pid}/ns/net") as network:
            self.assertEqual(ctypes.CDLL(None).setns(network.fileno(), CLONE_NEWNET), 0)
        self.broker = Broker(self.folder, "0.0.0.0", "allow_anonymous true")
        self.addCleanup(self.broker.stop)
        instances = [self.enterContext(Instance(self.folder, f"127.0.0.1:{port}", hosts))
                     for port, hosts in ((4840, ADDRESSES[::2]), (4841, ADDRESSES[1::2]))]
        for each in instances:
            asyncio.run(each.trust_client())
            each.start()
        self.clients = Clients(self.folder / "keys", instances)
        self.clients.connect(self.broker)
        self.addCleanup(self.clients.close)
        self.clients.begin()

    def take_stock(self, name):
        status, answer = self.clients.ask("GET", f"{name}/tags/Slot;Times")
        if status == 200:
            lists = [map(int, re.findall(r"\d+", each)) for each in answer["values"]]
            self.record["times"][name] = list(map(sum, zip(*lists)))
            for saved in self.clients.ask("GET", f"{name}/captures")[1].get("captures", []):
                self.clients.capture(name, f"saved={saved['id']}")
        return status == 200

    def endure(self, kinds, seconds):
        self.start_clients()
        try:
            self.recover()
            until, deck = now() + seconds, []
            while now() < until:
                deck = deck or self.random.sample(kinds, len(kinds))
                kind = deck.pop()
                fault = dict(kind=kind, all_lost=kind in ALL_LOST, began=now(), ended=math.inf)
                self.record["faults"].append(fault)
                print(f"{now():.2f} {time.strftime('%T')} {kind}")
                getattr(self, kind)()
                self.recover()
                fault["ended"] = now()
            self.clients.end()
            for name in CONTROLLERS:
                self.wait_for(lambda: self.take_stock(name), "the slots")
        except (AssertionError, KeyboardInterrupt) as error:
            self.record["stuck"].append(repr(error))
            self.command("status")
            self.clients.end()
        return self.record | {
            "sights": self.clients.sights[:], "writes": self.clients.writes,
            "sparkplug": self.clients.errors, "crashes": self.clients.crashes,
            "devices": {name: log() for name, log in self.logs.items()}}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path,
                        help="for the record and the logs. One that exists is only judged")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--period-ms", type=int, default=100)
    parser.add_argument("--kinds", nargs="+", choices=SURVIVED + ALL_LOST,
                        default=SURVIVED + ALL_LOST)
    options = parser.parse_args()
    file = options.folder / "record.json"
    if not options.folder.exists():
        line = Mixed(options.seed, options.period_ms)
        try:
            line.setUp()
            print(line.folder)
            record = line.endure(options.kinds, options.seconds)
            options.folder.mkdir()
            file.write_text(json.dumps(record))
            for log in line.folder.glob("*.log"):
                shutil.copy(log, options.folder)
        finally:
            line.doCleanups()
    record = json.loads(file.read_text())
    found = collections.Counter()
    for kind, *facts in mixed_checks.findings(record):
        found[kind] += 1
        if found[kind] <= 3:
            print(kind, *facts)
    print(mixed_checks.counts(record), f"Findings: {dict(found)}", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
