"""Two rooms, and a witness in a third place."""

import signal

from plant_case import PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR RETAIN Setpoint : DINT; END_VAR
VAR Motor AT %QB0 : BYTE; END_VAR
Motor := 1;
END_PROGRAM
"""
ROOMS = {"east": ["e1", "e2"], "west": ["w1", "w2"]}
CONTROLLERS = ["k0", "k1", "k2", "k3"]


class RoomsTest(PlantCase):
    def write_plant(self):
        self.describe(with_witness=False)

    def describe(self, with_witness):
        """Only k0 has couplers. The hosts of the others vote, as with stock devices."""
        network = own_network(self.folder)
        hosts = [(host, f'rack = "{room}"') for room, names in ROOMS.items() for host in names]
        hosts += [("gate", "witness = true")] if with_witness else []
        text = 'name = "mill"\n'
        for number, (host, place) in enumerate(hosts, 1):
            text += f'[[host]]\nname = "{host}"\naddress = "{network}{number}:4100"\n{place}\n'
        for name in reversed(CONTROLLERS):
            text += f'[[controller]]\nname = "{name}"\nprogram = "line.st"\nperiod = "50ms"\n'
        text += f'[[controller.segment]]\naddress = "{network}9:4200"\ncouplers = ["8/8"]\n'
        (self.folder / "line.st").write_text(PROGRAM)
        self.plant.write_text(text)

    def boot(self, hosts):
        return {host: self.start("host", self.plant, host) for host in hosts}

    def runs_only_on(self, hosts):
        every = self.status()["controllers"].values()
        return all(each["state"] == "protected"
                   and {each["primary"], *each["standbys"]} <= set(hosts) for each in every)

    def lose_each_room(self, servers):
        for lost, left in ("east", "west"), ("west", "east"):
            self.wait_until_whole()
            self.wait_for(lambda: all(
                each["primary"]
                and len({host[0] for host in (each["primary"], *each["standbys"])}) == 2
                for each in self.status()["controllers"].values()), "copies in both rooms")
            for number in signal.SIGSTOP, signal.SIGKILL:
                for host in ROOMS[lost]:
                    servers[host].send_signal(number)
            for host in ROOMS[lost]:
                servers[host].wait()
            self.wait_for(lambda left=left: self.runs_only_on(ROOMS[left]), f"all to run in {left}")
            for name in CONTROLLERS:
                self.run_vplc("write", self.plant, name, "Setpoint", "5")
            servers |= self.boot(ROOMS[lost])

    def test_check_names_each_controller_that_a_room_would_stop(self):
        done = self.run_vplc("check", self.plant)
        for room in ROOMS:
            self.assertIn(f"the loss of rack {room} can stop k3, k2, k1. Add a host with `witness",
                          done.stdout + done.stderr)
        self.describe(with_witness=True)
        done = self.run_vplc("check", self.plant)
        self.assertNotIn("can stop", done.stdout + done.stderr)

    def test_either_room_may_be_lost(self):
        self.describe(with_witness=True)
        self.run_vplc("check", self.plant)
        self.start("field", self.plant, "field")
        self.lose_each_room(self.boot([*ROOMS["east"], *ROOMS["west"], "gate"]))

    def test_a_running_plant_gains_a_witness(self):
        self.run_vplc("check", self.plant)
        self.start("field", self.plant, "field")
        servers = self.boot([*ROOMS["east"], *ROOMS["west"]])
        self.wait_until_whole()
        self.run_vplc("deploy", self.plant)
        self.describe(with_witness=True)
        self.run_vplc("deploy", self.plant)
        self.boot(["gate"])
        self.wait_for(lambda: not any(
            each.get("stops_with_rack") or each.get("seats_changing")
            for each in self.status()["controllers"].values()), "its seats")
        self.lose_each_room(servers)
