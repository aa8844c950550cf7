"""EtherNet/IP adapters, judged by their own logs and by tshark's dissector."""

import contextlib
import os
import re
import shutil
import signal
import subprocess

from adapter_line import ASSEMBLIES, ORIGINATOR, PROGRAM, AdapterLine, adapter_table, ip_of
from plant_case import VPLC, PlantCase, own_network
from stock_line import HOSTS, disorder_in


def milestones(events):
    return [each["event"] for each in events() if each["event"] != "outputs"]


class Adapters(AdapterLine):
    def primary(self):
        self.wait_until_whole()
        self.primary_of("line", seat=0)
        self.wait_for_scans()
        return self.writer()

    def wait_for_inputs(self):
        goal = self.count("valves") + 1
        for log in self.logs.values():
            self.wait_for(lambda: log()[-1]["echo"] >= goal, "new inputs in the program")

    def dropped(self):
        keys = self.folder / "keys"
        metrics = subprocess.check_output(
            [*self.switch.enter, "curl", "-sS", "--noproxy", "*", "--cacert", keys / "api.crt",
             "--oauth2-bearer", (keys / "read.token").read_text().strip(),
             *(f"https://198.18.0.{host[-1]}:4100/metrics" for host in HOSTS)], text=True)
        return sum(map(int, re.findall(r"dropped_answers_total{.*} (\d+)", metrics)))

    def alarms(self):
        return "\n".join(alarm for host in self.status()["hosts"].values()
                         for alarm in host.get("alarms", []))


class MovingAddress(Adapters):
    def test_one_connection_outlives_every_fault_of_the_primary(self):
        self.reset_motor()
        earlier = milestones(self.motor_events), milestones(self.valves_events)
        for fault in (self.dead, self.frozen, self.frozen_in_a_write, self.cut_from_hosts,
                      self.cut_from_devices, self.drained):
            victim = self.primary()
            with fault(victim):
                self.wait_for(lambda: self.writer() != victim, f"a writer beside {fault.__name__}")
                self.wait_for_inputs()
                self.cabinet.ip("neighbour flush dev io")
                self.wait_for_inputs()
            self.wait_for_inputs()
        self.primary()
        for log in self.logs.values():
            self.assertEqual([each for each in disorder_in(log()) if each[1]["count"]], [])
        self.assertEqual((milestones(self.motor_events), milestones(self.valves_events)), earlier)

    def test_inputs_follow_though_an_adapter_ignores_announcements(self):
        subprocess.run([*self.cabinet.enter, "sh", "-ec", "cd /proc/sys/net/ipv4; "
                        "echo 1 >conf/io/drop_gratuitous_arp; "
                        "echo 3600 >neigh/io/delay_first_probe_time"], check=True)
        self.reset_motor()
        # Or the successor would answer a question that it had heard as a standby.
        with self.dead("host2"):
            pass
        self.wait_until_whole()
        with self.dead("host3"):
            pass
        victim = self.primary()
        self.cabinet.ip(f"neighbour change {ORIGINATOR} dev io nud reachable")
        with self.dead(victim):
            self.wait_for(lambda: self.writer() != victim, "another writer")
            self.wait_for_inputs()
        self.assertEqual(milestones(self.valves_events), ["opened"])

    def test_the_primary_answers_for_the_address_and_no_kernel_does(self):
        def is_known():
            self.switch.ip("neighbour flush dev io")
            subprocess.run([*self.switch.enter, "bash", "-c",
                            f"echo >/dev/udp/{ORIGINATOR}/9 && sleep 1"], check=True)
            return b"lladdr" in subprocess.check_output(
                [*self.switch.enter, "ip", "neighbour", "show", ORIGINATOR])

        self.switch.ip("address add 198.18.1.100/24 dev io")
        self.wait_for(is_known, "an answer")
        with contextlib.ExitStack() as faults:
            for host in HOSTS:
                faults.enter_context(self.frozen(host))
                os.waitid(os.P_PID, self.hosts[host].pid, os.WSTOPPED)
            self.assertFalse(is_known())

    def test_bad_packets_are_counted_and_are_no_inputs(self):
        self.reset_motor()
        before = self.dropped()
        self.valves.send_signal(signal.SIGUSR1)
        self.wait_for(lambda: self.dropped() >= before + 5, "5")
        self.wait_for_scans()
        self.assertEqual([each for each in self.logs["valves"]() if each["echo"] > 10**6], [])

    def test_a_refusal_is_in_the_status_and_a_deploy_mends_it(self):
        _, added = self.start_adapter(2)
        described = self.plant.read_text()
        table = adapter_table("added", 2, keys="status_at = 101")
        self.rewrite_plant(described + table.replace("outputs = 8", "outputs = 4"))
        deploy = self.start(*self.switch.enter[1:], VPLC, "deploy", self.plant, program="nsenter")
        self.wait_for(lambda: f"line/added at {ip_of(2)}:44818 is absent: it refuses the "
                      "connection: 'outputs' is not the size of its output assembly. It expects 14"
                      in self.alarms(), "the cause")
        deploy.kill()
        self.rewrite_plant(described)
        self.run_vplc("deploy", self.plant)
        self.rewrite_plant(described + table)
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: added() and added()[-1].get("echo"), "the added adapter")
        self.wait_for(lambda: "line/added" not in self.alarms(), "the alarm to end")
        self.rewrite_plant(described + table.replace('"added"', '"renamed"') + 'rpi = "50ms"')
        self.assertIn("has to stop", self.run_vplc("deploy", self.plant, statuses=(1,)).stdout)
        self.rewrite_plant(described)
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: added()[-1]["count"] == 0, "the removed adapter to be safe")
        self.wait_for(lambda: "safe values." in self.run_vplc("stop", self.plant, "line").stdout,
                      "the stop")
        self.wait_for(lambda: self.count("valves") == 0, "safe values")
        self.wait_for(lambda: len(milestones(added)) > 1, "the end of its connection")
        self.assertEqual(milestones(added), ["opened", "closed"])

    def test_tshark_reads_what_was_meant(self):
        if not shutil.which("tshark"):
            self.skipTest("tshark is not installed")
        capture = self.folder / "capture"
        with open(capture, "wb") as file:
            dumper = self.enterContext(subprocess.Popen(
                [*self.cabinet.enter, "dumpcap", "-qi", "io", "-f", f"host {ip_of(0)}", "-w-"],
                stdout=file, stderr=subprocess.DEVNULL))
        self.addCleanup(dumper.kill)
        self.wait_for(lambda: capture.stat().st_size > 1000, "the capture")
        self.reset_motor()
        self.restart_all_hosts()
        self.reset_motor()
        self.wait_for_scans(20)
        dumper.terminate()
        dumper.wait()

        def dissect(which, *fields):
            return subprocess.run(
                ["tshark", "-r", capture, "-Y", which, "-Tfields", *(f"-e{it}" for it in fields)],
                capture_output=True, text=True, check=True).stdout.splitlines()

        ours = f"ip.src == {ORIGINATOR} && "
        self.assertEqual(dissect(ours + "enip && (_ws.malformed || _ws.expert.group == Protocol)",
                                 "_ws.expert.message"), [])
        self.assertEqual(
            set(dissect(ours + "cip.service == 0x54", "cip.cm.otrpi", "cip.cm.timeout_multiplier",
                        "cip.cm.fwo.consize", "cip.cm.fwo.type", "cip.cm.fwo.transport",
                        "cip.connpoint")), {"40000\t7\t14,6\t2,2\t1\t0x96,0x64"})
        self.assertTrue(dissect(ours + "cip.service == 0x4e", "frame.number"))
        self.assertTrue(dissect(ours + "udp && enip.fwd_open_in", "frame.number"))

    def restart_all_hosts(self):
        for process in self.hosts.values():
            process.terminate()
        for process in self.hosts.values():
            process.wait()
        for host in HOSTS:
            self.start_host(host)
        self.wait_until_whole()

    def test_a_backup_has_the_eds_file(self):
        self.assertEqual(self.valves_events()[0]["config"], [19, 0, 254, 255, 0, 0, 128, 63])
        (self.folder / "line.st").write_text(PROGRAM.replace("+ 1;", "+ 2;"))
        self.run_vplc("deploy", self.plant)
        self.run_vplc("backup", self.plant, "--all", self.folder / "backup")
        (self.folder / "mock_adapter.eds").unlink()
        self.run_vplc("check", self.folder / "backup" / "plant.toml")


class OwnAddresses(Adapters):
    originator = "host"
    watchdog_ms = 3000

    def test_a_takeover_trips_the_adapters_and_then_reopens_them(self):
        self.reset_motor()
        victim = self.writer()
        with self.dead(victim):
            self.wait_for(lambda: self.writer() not in (victim, "host-") and self.count("valves"),
                          "another writer")
            self.wait_for(lambda: self.status_of("line").get("locked_couplers") == ["motor"], "it")
            self.assertEqual(self.count("motor"), 0)
        self.assertIn("timed out", milestones(self.valves_events))


class BehindAField(Adapters):
    def describe_controllers(self):
        return super().describe_controllers().split("[[controller.device]]")[0] + f"""
[[controller.segment]]
address = "198.18.0.100:5000"
[[controller.segment.couplers]]
inputs = 4
outputs = 8
safe = [7]
[controller.segment.couplers.enip]
address = "{ip_of(1)}:44818"
{ASSEMBLIES}
"""

    def start_motor(self):
        self.switch.ip("address add 198.18.1.100/24 dev io")
        self.start_field()

    def start_field(self):
        self.field = self.start(*self.switch.enter[1:], VPLC, "field", self.plant, "field",
                                program="nsenter")

    def test_a_field_replaces_its_own_connection_and_leaves_the_adapter_safe(self):
        self.wait_for(lambda: self.count("valves") > 20, "outputs")
        self.wait_for_inputs()
        self.field.kill()
        self.field.wait()
        self.start_field()
        self.wait_for_scans()
        self.field.terminate()
        self.field.wait()
        self.assertEqual(milestones(self.valves_events), ["opened", "closed"] * 2)
        self.assertEqual([each["count"] for each in self.valves_events()[-2:]], [7, 0])

    def test_an_adapter_moves_to_another_controller_of_its_field(self):
        self.wait_for(lambda: self.count("valves") > 20, "outputs")
        self.run_vplc("stop", self.plant, "line")
        (self.folder / "next.st").write_text(PROGRAM.replace(":= Scans;", ":= Scans + 1000000;"))
        self.rewrite_plant(self.plant.read_text().replace('"line', '"next')
                           .replace(":5000", ":5001"))
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: self.count("valves") > 1000020, "the other's outputs")
        counts = [each["count"] for each in self.logs["valves"]()]
        first = next(place for place, count in enumerate(counts) if count > 1000000)
        self.assertEqual([count for count in counts[first:] if 7 < count < 1000000], [])


class OnLoopback(PlantCase):
    def write_plant(self):
        self.ip = own_network(self.folder) + "50"
        table = adapter_table("valves", 0, own_network(self.folder) + "200")
        self.write_small_plant(PROGRAM, 'period = "100ms"\nwatchdog = "20s"\n'
                               + table.replace(ip_of(0), self.ip))

    def test_a_drill_checks_what_was_sent(self):
        if os.geteuid() != 0:
            self.skipTest("the mock needs root")
        adapter, events = self.start_script("enip_adapter.py", self.ip)
        # The kernel prefers a connected socket that last got a packet on the same CPU.
        os.sched_setaffinity(adapter.pid, [max(os.sched_getaffinity(0))])
        report = self.drill("--duration", "6s", "--fault", "2s:kill:host1")
        self.assertGreater(report["takeovers"], 0)
        self.assertGreater(report["outputs_checked"], 0)
        self.assertEqual(report["safe_trips"], 0)
        self.assertNotIn("timed out", milestones(events)[:-1])
        # The dead host still has its sockets, at the same address.
        self.assertGreater(max(each.get("echo", 0) for each in events()),
                           max(each.get("count", 0) for each in events()) - 10)
