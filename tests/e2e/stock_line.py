"""Three hosts and no field drive stock devices, with each machine in a network namespace.

One switch joins the hosts, and two join them to the devices. Every scan writes its number to
each device, so a device's own log shows any safe value, any value that goes back, and any gap.
"""

import contextlib
import itertools
import os
import pathlib
import signal
import subprocess

from plant_case import VPLC, PlantCase
from processes import Process

HOSTS = ("host1", "host2", "host3")
DEVICES_IP = "198.18.1.50"
SECOND_IP = "198.18.2.50"
FIRST_PORT = 5020

PROGRAM = """
PROGRAM Line
VAR
    Out AT %QD0 : ARRAY[0..63] OF UDINT;
END_VAR
VAR RETAIN Scans : UDINT; END_VAR
VAR_TEMP Index : INT; END_VAR
    Scans := Scans + 1;
    FOR Index := 0 TO 63 DO Out[Index] := Scans; END_FOR;
END_PROGRAM
"""

# Once the file $FREEZE_IF exists, this stops the process on its way into the kernel with outputs.
FREEZER = r"""
#define _GNU_SOURCE
#include <netinet/in.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const unsigned char* bytes = message->msg_iov->iov_base;
  if (!message->msg_name && message->msg_iov->iov_len == 17 && bytes[7] == 16 &&
      unlink(getenv("FREEZE_IF")) == 0)
    raise(SIGSTOP);
  return syscall(SYS_sendmsg, socket, message, flags);
}

int sendmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags) {
  const struct sockaddr_in* to = messages->msg_hdr.msg_name;
  const struct iovec* frame = messages->msg_hdr.msg_iov;
  const int is_profinet =
      !to && frame->iov_len > 18 && ((uint16_t*)frame->iov_base)[8] == htons(0x8892);
  if ((is_profinet || (to && to->sin_port == htons(2222))) && unlink(getenv("FREEZE_IF")) == 0)
    raise(SIGSTOP);
  return syscall(SYS_sendmmsg, socket, messages, count, flags);
}
"""


def device_table(name, place, keys="", port=None):
    """The device with that place in %I and %Q."""
    if "own_watchdog" not in keys:
        keys += '\nown_watchdog = "60s"'
    return f"""
[[controller.device]]
name = "{name}"
inputs_at = {4 * place}
outputs_at = {4 * place}
{keys}
[controller.device.modbus]
address = "{DEVICES_IP}:{port or FIRST_PORT + place}"
read = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
write = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
watchdog_register = 100
"""


def disorder_in(log):
    """What no fault may do to a device that runs."""
    found = []
    for before, after in itertools.pairwise(log):
        if after["count"] < before["count"]:
            found.append(("went back" if after["count"] else "went safe", before, after))
        elif after["count"] == before["count"] and after["writer"][-1] != before["writer"][-1]:
            found.append(("has two writers", before, after))
    return found


class Machine:
    """A network namespace, which lasts as long as the process that holds it."""

    def __init__(self, case):
        self.holder = case.enterContext(subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        if not self.holder.stdout.readline():
            case.skipTest("it may not make network namespaces")
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]

    def ip(self, *commands):
        subprocess.run([*self.enter, "ip", "-batch", "-"], input="\n".join(commands), text=True,
                       check=True)

    def plug(self, port, bridge, machine, address):
        self.ip(f"link add {port} type veth peer name {bridge} netns {machine.holder.pid}",
                f"link set {port} master {bridge} up")
        machine.ip(f"address add {address}/24 dev {bridge}", f"link set {bridge} up")


class StockLine(PlantCase):
    """`motor` is served by pymodbus, and `valves` by libmodbus, which has `spare_ports` more."""

    machine_names = HOSTS
    period_ms = 50
    # No stall of a busy machine is as long.
    watchdog_ms = 20_000
    spare_ports = 1
    # libmodbus cannot use a descriptor above 1023.
    ports_per_server = 75
    device_wrapper = ()
    has_second_addresses = False
    loss_percent = 80

    def describe_controllers(self):
        own_watchdog = self.watchdog_ms + 2 * self.period_ms
        motor, valves = (f'second_address = "{SECOND_IP}:{FIRST_PORT + place}"\n'
                         if self.has_second_addresses else "" for place in (0, 1))
        return (f'[[controller]]\nname = "line"\nprogram = "line.st"\n'
                f'period = "{self.period_ms}ms"\nwatchdog = "{self.watchdog_ms}ms"\n'
                + device_table("motor", 0, "stay_safe = true\nstatus_at = 100") + motor
                + f"setup = {{ register = 101, value = {own_watchdog} }}\n"
                + device_table("valves", 1) + valves)

    def move_into(self, folder):
        self.folder, self.plant = folder, folder / "plant.toml"
        self.plant.write_text("".join(
            f'[[host]]\nname = "{host}"\naddress = "198.18.0.{host[-1]}:4100"\n'
            for host in self.machine_names
        ) + self.describe_controllers())
        (folder / "line.st").write_text(PROGRAM)
        return f"namespaces of {os.getpid()}"

    def lay_cables(self):
        self.switch, self.cabinet = Machine(self), Machine(self)
        self.switch.ip(*(f"link add {name} up type bridge" for name in ("plant", "io", "io2")),
                       "address add 198.18.0.100/24 dev plant")
        self.switch.plug("io-cabinet", "io", self.cabinet, DEVICES_IP)
        self.switch.plug("io2-cabinet", "io2", self.cabinet, SECOND_IP)
        self.machines = {host: Machine(self) for host in self.machine_names}
        for host, machine in self.machines.items():
            for network, name in enumerate(("plant", "io", "io2")):
                self.switch.plug(f"{name}-{host}", name, machine, f"198.18.{network}.{host[-1]}")

    def setUp(self):
        self.lay_cables()
        super().setUp()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.folder / "freezer.so", "-xc", "-"],
                       input=FREEZER, text=True, check=True)
        self.run_vplc("check", self.plant)
        self.logs, self.hosts = {}, {}
        self.start_devices()
        for host in self.machine_names:
            self.start_host(host)
        self.wait_until_whole()

    def start_devices(self):
        self.start_motor()
        self.start_valves()

    def start_device_program(self, *words):
        return super().start_device_program(*self.cabinet.enter, *self.device_wrapper, *words)

    def start_valves(self):
        ports = range(FIRST_PORT + 1, FIRST_PORT + 2 + self.spare_ports)
        logs = [self.start_device_program(
            pathlib.Path(VPLC).with_name("modbus_device"), "0.0.0.0",
            str(first), str(min(self.ports_per_server, ports.stop - first)))[1]
            for first in ports[::self.ports_per_server]]
        self.logs["valves"] = lambda: [event for log in logs for event in log()]

    def start_motor(self):
        self.motor, self.logs["motor"] = self.start_device_program(
            "/usr/bin/python3", "-u",
            pathlib.Path(__file__).with_name("modbus_device.py"), "0.0.0.0", str(FIRST_PORT), "0")

    def start_host(self, host, *wrapper):
        self.format_once(self.plant, host)
        freezer = {"LD_PRELOAD": self.folder / "freezer.so", "FREEZE_IF": self.folder / host,
                   "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
        with open(self.folder / f"{host}.log", "a") as log:
            self.hosts[host] = Process(
                [*self.machines[host].enter, *wrapper, VPLC, "host", self.plant, host],
                stdout=log, stderr=log, env=os.environ | freezer)
        self.addCleanup(self.hosts[host].wait)
        self.addCleanup(self.hosts[host].kill)

    def try_vplc(self, *words, wrapper=()):
        return super().try_vplc(*words, wrapper=[*self.switch.enter, *wrapper])

    def wait_until_whole(self):
        super().wait_until_whole()
        self.wait_for(lambda: not any(each.get("silent_couplers")
                                      for each in self.status()["controllers"].values()), "devices")

    def count(self, device):
        log = self.logs[device]()
        return log[-1]["count"] if log else 0

    def wait_for_scans(self, count=10):
        for device in self.logs:
            goal = self.count(device) + count
            self.wait_for(lambda: self.count(device) >= goal, f"scans at {device}")

    def drain_the_motors_writer(self):
        self.reset_motor()
        primary = self.primary_of("line")
        # A device that comes up amid a test of the ways costs protection, and so a drain, for 2 s.
        self.wait_for(lambda: self.run_vplc("drain", self.plant, primary, statuses=(0, 1))
                      and self.primary_of("line") != primary, "the drain")
        self.wait_for(lambda: self.logs["motor"]()[-1]["writer"][-1] != primary[-1],
                      "another writer")

    def reset_motor(self):
        self.wait_for(lambda: self.run_vplc("reset", self.plant, "line", "motor",
                                            statuses=(0, 1)).returncode == 0, "the reset")
        self.wait_for_scans()

    def writer(self):
        return "host" + self.logs["valves"]()[-1]["writer"][-1]

    # Each fault lasts as long as its `with`.

    @contextlib.contextmanager
    def unplugged(self, host, *switches):
        """Its links stay up, so nothing tells it."""
        self.switch.ip(*(f"link set {name}-{host} nomaster" for name in switches))
        yield
        self.switch.ip(*(f"link set {name}-{host} master {name}" for name in switches))

    def cut_from_hosts(self, host):
        return self.unplugged(host, "plant")

    def cut_from_devices(self, host):
        return self.unplugged(host, "io")

    def first_cable_out(self, _host):
        return self.unplugged("cabinet", "io")

    def second_cable_out(self, _host):
        return self.unplugged("cabinet", "io2")

    @contextlib.contextmanager
    def losing(self, side, host, *switches):
        """The switches drop a share of the packets that pass that side of the host's ports."""
        ports = ", ".join(f'"{name}-{host}"' for name in switches)
        nft = [*self.switch.enter, "nft"]
        subprocess.run([*nft, "table bridge loss { chain loss {",
                        "type filter hook forward priority 0;", side, "{", ports, "}",
                        f"numgen random mod 100 < {self.loss_percent} drop;", "}; }"], check=True)
        yield
        subprocess.run([*nft, "delete table bridge loss"], check=True)

    def hard_of_hearing(self, host):
        return self.losing("oifname", host, "plant", "io", "io2")

    def hardly_heard(self, host):
        return self.losing("iifname", host, "plant", "io", "io2")

    def losing_answers(self, host):
        return self.losing("oifname", host, "io")

    def losing_requests(self, host):
        return self.losing("iifname", host, "io")

    @contextlib.contextmanager
    def dead(self, host):
        self.hosts[host].send_signal(signal.SIGSTOP)
        with self.unplugged(host, "plant", "io", "io2"):
            self.hosts[host].kill()
            self.hosts[host].wait()
            yield
        self.start_host(host)

    @contextlib.contextmanager
    def frozen(self, host):
        self.hosts[host].send_signal(signal.SIGSTOP)
        yield
        self.hosts[host].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def frozen_in_a_write(self, host):
        (self.folder / host).touch()
        self.wait_for(lambda: not (self.folder / host).exists(), "a write")
        os.waitid(os.P_PID, self.hosts[host].pid, os.WSTOPPED)
        yield
        self.hosts[host].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def drained(self, host):
        self.run_vplc("drain", self.plant, host)
        yield
        self.run_vplc("drain", self.plant, host, "--undo")
