"""A seeded soak of a station, two adapters and a Modbus device, judged by what those have had.

The faults are queues, losses, cuts, deaths, drains, stops, reboots and deploys that remove a device
and add it again. A second scanner listens to the multicast adapter. Each fault comes once in a
round, in an order and with sizes that $SEED draws. $ROUNDS says how many there are.
"""

import os
import random
import time

from cabinet_plant import (
    Plant,
    adapter,
    age,
    controller,
    ip,
    ip_of,
    modbus,
    now,
    station,
    wait,
)
from second_scanner import listen_in
from stalls import Stalls

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 1))
PERIOD, WATCHDOG = 0.05, 0.3
# A device may take 100 ms over a ping, and outputs leave up to two periods after their inputs came.
OLDEST_INPUTS = WATCHDOG + 0.1 + 2 * PERIOD
DEVICES = [station(0), adapter(1), adapter(2, more="multicast = true"), modbus(3)]
ALL = range(len(DEVICES))
dice, stops, finds, story = random.Random(SEED), [], [], []


def described(without=None):
    return controller(period="50ms") + "".join(DEVICES[k] for k in ALL if k != without)


def last():
    time.sleep(dice.uniform(0.5, 20) * PERIOD)


def dropping(*rules):
    p.drop(*rules)
    last()
    p.drop()


def queue(host):
    p.set(0, delay=dice.uniform(0.6, 0.9))
    time.sleep(dice.uniform(1, 3))
    p.set(0, delay=0)


def loss(host):
    way, share = dice.choice(["iifname", "oifname"]), dice.choice([5, 30, 70])
    dropping('%s "io-%s" numgen random mod 100 < %d' % (way, host, share))


def lost_outputs(host):
    p.drop("ip daddr %s udp dport 2222 ip saddr 198.18.1.200" % ip_of(2))
    time.sleep(2 * WATCHDOG)
    last()
    p.drop()


def cut(host):
    ip("link set io-%s nomaster" % host)
    last()
    p.plug(host, "io")


def death(host):
    p.kill(host)
    last()
    p.start(host)


def drain(host):
    p.cli("drain", host, "--timeout", "10s")
    p.cli("drain", host, "--undo")


def reboot(host):
    p.set(dice.choice([0, 1]), do="reboot")


def stop(host):
    said = p.cli("stop", "line")
    began = now()
    last()
    if said.returncode == 0 and "MAY" not in said.stdout:
        stops.append((began, now()))
    wait(lambda: p.cli("start", "line").returncode == 0, 20)


def readded(host):
    k = dice.choice(ALL)
    for without in (k, None):
        p.describe(described(without))
        if not wait(lambda: p.cli("deploy").returncode in (0, 3), 40, 0.5):
            finds.append("no deploy of d%d" % k)
        last()


def agree():
    """The status calls all devices sound, and each of them has the program's outputs."""
    return p.whole(0, 1) and all(p.runs(k, 1) for k in ALL)


def judge(k, left_at):
    newest = 0
    for e in (e for e in p.outputs(k) if e["scan"]):
        faults = {
            "outputs that go back": e["scan"] < newest,
            "another's outputs": e["to"] != k,
            "outputs while its inputs were not valid": not e["status"] & 1,
            # The mock dates a Modbus request by when it has read it, which a stall may put off.
            "old outputs": k != 3 and e["t"] - left_at[e["scan"]] > WATCHDOG + PERIOD,
            "outputs from old inputs": k != 3 and age(e) > 1000 * OLDEST_INPUTS,
            "outputs during a stop": any(began < e["t"] < ended for began, ended in stops),
        }
        finds.extend("d%d had %s: %s" % (k, what, e) for what, is_so in faults.items() if is_so)
        newest = max(newest, e["scan"])
    for began, _ in stops:
        if [e["scan"] for e in p.outputs(k) if e["t"] <= began][-1]:
            finds.append("d%d was on after a stop that called it safe" % k)


FAULTS = [queue, loss, lost_outputs, cut, death, drain, reboot, stop, readded]
with Plant(described(), "peem", top='etcd = ["http://198.18.0.250:2379"]\n') as p:
    p.etcd()
    p.up()
    stalls = Stalls(p, PERIOD)
    scanner = listen_in(ip_of(2))
    for fault in (each for _ in range(ROUNDS) for each in dice.sample(FAULTS, len(FAULTS))):
        story.append((round(now(), 2), fault.__name__))
        fault(wait(p.primary, 10))
        if not wait(agree, 40):
            finds.append("no agreement after %s: %s %s" % (fault.__name__, p.state(), p.alarms()))
            break
    p.kill("mock")
    left_at = {}
    for e in sorted(p.log(what="out"), key=lambda e: e["t"]):
        left_at.setdefault(e["scan"], e["t"])
    for k in ALL:
        judge(k, left_at)
    print(story, *finds[:10], sep="\n")
    stalls.verdict(
        finds,
        "no disagreement with the seed %d" % SEED,
        "%d in %d faults and %d outputs" % (len(finds), len(story), len(p.log(what="out"))),
    )
