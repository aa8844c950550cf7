"""Forces, and changes to the plant's description, each with a failure in the middle of it."""

import os
import re

import checks
import ledger
import record
from changes import Changes
from clients import Clients, await_clients
from plant import HOST, LEDGER, LEDGERS, rewrite, wait_for

KINDS = ("force", "add_controller", "replace_host")


class Operations(Changes):
    def __init__(self, plant, histories, seed, clients):
        super().__init__(plant, histories, seed)
        self.clients = clients
        self.network = plant.network

    def cycle_of(self, method, resource, body=None):
        """Repeats a call under one id until it is confirmed."""
        key, answer = f"{method}-{len(self.log)}", {}

        def confirmed():
            answer.update(self.clients.call(method, self.controller, resource, body, key) or {})
            return answer

        wait_for(confirmed, f"{method} {resource}")
        return answer["cycle"]

    def force(self):
        """A force holds in every scan until it is released, on whichever hosts."""
        self.aim(LEDGERS)
        history, value = self.histories[self.controller], len(self.log) + 1
        resumes = len(history.during(record.RESUME))
        before = self.cycle_of("GET", "tags/Lamp")
        first = self.cycle_of("PUT", "forces/Lamp", str(value))
        for step in self.random.sample([self.fail_one, self.fail_one, self.drain], 3):
            self.aim([self.controller])
            step()
            self.settle("a force")
        last = self.cycle_of("GET", "tags/Lamp")
        self.operate("force", self.controller, "--release-all")
        # The program clears Lamp in the first scan that is not forced, after showing it.
        possible = range(before + 1, self.cycle_of("GET", "tags/Lamp") + 2)
        from_disk = len(history.during(record.RESUME)) > resumes
        held = range(0) if from_disk else range(first, last + 1)
        history.forces.append(record.Force(value, held, possible))

    def reshape(self, text):
        """Deploys that description while a host fails, and again if the failure stopped that."""
        rewrite(self.plant.file, text)
        with self.interrupting(self.host, "prepare", "deploy") as running:
            self.fail_one()
        if running.result().returncode != 0:
            wait_for(lambda: self.plant.command("deploy").returncode == 0, "a repeated deploy")
        self.editions.append(self.editions[-1])

    def add_controller(self):
        """A ledger is added, used, removed, brought back with its values, and removed again."""
        name, without = f"added{len(self.log)}", self.plant.file.read_text()
        table = LEDGER.format(
            name=name, period="100ms", on_standby_loss="continue", network=self.network,
            port=21000 + len(self.log),
        )
        self.reshape(without + table)
        self.settle("both")  # The host that starts it is its only copy at first.
        self.use(name)
        self.operate("stop", name)
        kept = self.backup(name)
        self.reshape(without)
        if name in self.settle("a deploy"):
            self.findings.append(record.Finding("not_removed", name))
        rewrite(self.plant.file, without + table)
        self.operate("deploy")
        wait_for(lambda: self.plant.command("resume", name).returncode == 0, f"{name} to resume")
        self.operate("stop", name)
        if (back := self.backup(name)).scans < kept.scans:
            self.findings.append(record.Finding("lost_count", f"{name} had {kept}, then {back}"))
        rewrite(self.plant.file, without)
        self.operate("deploy")

    def use(self, name):
        """Judges an added ledger by its clients alone."""
        history = record.History(self.plant.controllers["ledger-a"], events_complete=False)
        history.deploys.append(record.Deploy(0, 0, self.editions[-1]))
        with Clients(self.plant, {name: history}, len(self.log)) as clients:
            await_clients({name: history})
            self.host = self.settle()[name]["primary"]
            self.kill()
            self.settle("a kill")
            await_clients({name: history})
        self.findings += clients.findings + checks.check(history)

    def backup(self, name):
        file = self.plant.folder / f"{name}-values.st"
        self.operate("backup", name, file)
        return ledger.from_backup(file.read_text())

    def replace_host(self):
        """A drained host gives its seats to a new one."""
        old, new, plant = self.host, f"new{len(self.log)}", self.plant
        self.operate("drain", old, "--timeout", "90s")
        number = 150 + len(self.log) % 100
        table = HOST.format(name=new, network=self.network, number=number)
        pattern = rf'\[\[host\]\]\nname = "{old}"\n(\w.*\n)*'
        text = re.sub(pattern, f'{table}rack = "{plant.racks[old]}"\n', plant.file.read_text())
        rewrite(plant.file, text)
        self.operate("deploy")
        self.editions.append(self.editions[-1])
        wait_for(lambda: plant.has_ended(old), f"{old} to stop by itself")
        os.close(plant.handles.pop(old))
        plant.adopt_from_supervisor(new)
        del plant.addresses[old]
        plant.addresses[new], plant.racks[new] = f"{self.network}{number}:4100", plant.racks[old]
        self.hosts[self.hosts.index(old)] = new
        self.aim(self.histories)
        self.fail_one()
