"""The PROFINET driver and simulated stations, judged by the frames that enter the switch."""

import contextlib
import itertools
import pathlib
import re
import shutil
import subprocess

from plant_case import VPLC
from stock_line import Machine, StockLine, disorder_in

PROGRAM = """
PROGRAM Line
VAR
    Back AT %ID0 : ARRAY[0..7] OF UDINT;
    Out AT %QD0 : ARRAY[0..7] OF UDINT;
END_VAR
VAR RETAIN Scans : UDINT; END_VAR
VAR_TEMP Index : INT; END_VAR
    Scans := Scans + 1;
    FOR Index := 0 TO 3 DO
        Out[2 * Index] := Scans;
        Out[2 * Index + 1] := Back[2 * Index];
    END_FOR;
END_PROGRAM
"""
# A station waits for 1.92 s at most.
CONTROLLER = ('[[controller]]\nname = "line"\nprogram = "line.st"\nperiod = "50ms"\n'
              'watchdog = "1800ms"\nmodel = "loopback"\n')
LONGEST_STEP = 61_440
# Sets the first station's address to 0.0.0.0 by DCP, until that answers.
ERASER = """
import select, socket
port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
port.bind(("io", 0x8892))
request = bytes.fromhex("8892 fefd 0400 00000001 0000 0012 0102 000e") + bytes(14)
while not select.select([port], [], [], 0.05)[0]:
    port.send(bytes.fromhex("0600c612013c") + port.getsockname()[4] + request + bytes(16))
"""


def station_table(place, station=None, device_id=2, module_id=5, record_bytes=2):
    return f"""
[[controller.device]]
name = "s{place}"
inputs_at = {8 * place}
outputs_at = {8 * place}
status_at = {100 + place}
[controller.device.profinet]
station = "{station or f'station-{place}'}"
address = "198.18.1.{60 + place}"
cycle = "16ms"
vendor_id = 1
device_id = {device_id}
[[controller.device.profinet.submodules]]
slot = 0
module_id = 1
submodule_id = 1
[[controller.device.profinet.submodules]]
slot = 3
module_id = {module_id}
submodule_id = 1
inputs = 8
outputs = 8
records = [{{ index = 1, data = {[7] * record_bytes} }}]
"""


class Stations(StockLine):
    described = station_table(0, record_bytes=3000)
    present = described + station_table(1)

    def describe_controllers(self):
        return CONTROLLER + self.described

    def move_into(self, folder):
        claim = super().move_into(folder)
        (folder / "cabinet").mkdir()
        (folder / "cabinet/plant.toml").write_text(
            self.plant.read_text().replace(self.described, self.present))
        for each in (folder, folder / "cabinet"):
            (each / "line.st").write_text(PROGRAM)
        return claim

    def start_devices(self):
        self.cabinet.ip(*(f"address add 198.18.1.{60 + place}/24 dev io" for place in range(4)))
        self.start_device_program(VPLC, "devices", self.folder / "cabinet/plant.toml", "--port",
                                  "io", "--faults", self.folder / "faults")
        _, self.frames = super(StockLine, self).start_device_program(
            *self.switch.enter, "python3", "-u",
            pathlib.Path(__file__).parents[1] / "profinet_tap.py", self.folder / "capture")
        self.wait_for((self.folder / "capture").exists, "the tap")
        self.logs["valves"] = lambda: [each for each in self.frames() if each["runs"]]

    def wait_for_inputs(self):
        goal = self.count("valves") + 1
        self.wait_for(lambda: any(each["echo"] >= goal for each in self.frames()[-1:]), "inputs")

    def alarms(self):
        return "\n".join(alarm for host in self.status()["hosts"].values()
                         for alarm in host.get("alarms", []))

    def wait_for_alarm(self, text):
        self.wait_for(lambda: text in self.alarms(), text)

    def dissected(self):
        """What the controller has said, in which tshark must find no fault."""
        def dissect(which):
            return subprocess.run(
                ["tshark", "-r", self.folder / "capture", "-Y", which, "-Tfields",
                 "-e_ws.col.Info"], capture_output=True, text=True, check=True).stdout

        if not shutil.which("tshark"):
            self.skipTest("tshark is not installed")
        faulty = "_ws.malformed || ((pn_rt || dcerpc) && _ws.expert.severity >= warning)"
        self.assertEqual(dissect(faulty), "")
        return dissect("eth.src[0:2] == 76:70 || ip.dst == 198.18.1.60")

    def silent(self):
        return self.status_of("line").get("silent_couplers", [])

    def primary(self):
        self.wait_until_whole()
        self.primary_of("line", seat=0)
        self.wait_for_scans(5)
        return self.writer()


class OneStation(Stations):
    def suffer(self, fault):
        (self.folder / "draft").write_text(fault and f"station-0 {fault}\n")
        (self.folder / "draft").replace(self.folder / "faults")

    def assert_one_connection(self):
        frames = self.frames()
        self.assertEqual(len({each["id"] for each in frames}), 1)
        self.assertEqual([(before, after) for before, after in itertools.pairwise(frames) if not
                          0 < (after["counter"] - before["counter"]) % 65_536 <= LONGEST_STEP], [])

    @contextlib.contextmanager
    def refused_its_second_address(self, host):
        """Its pings still pass."""
        nft = [*self.switch.enter, "nft"]
        subprocess.run([*nft, "table bridge guard { chain guard {",
                        "type filter hook forward priority 0;",
                        f'oifname "io-{host}" ether daddr & ff:ff:00:00:00:00 == 76:70:00:00:00:00',
                        "drop; }; }"], check=True)
        yield
        subprocess.run([*nft, "delete table bridge guard"], check=True)

    def test_a_primary_that_hears_no_frames_hands_over_before_the_station_trips(self):
        victim = self.primary()
        with self.refused_its_second_address(victim):
            self.wait_for(lambda: self.writer() != victim, "another writer")
            self.wait_for_inputs()
        self.assert_one_connection()
        self.assert_never_safe_or_back()

    def assert_never_safe_or_back(self):
        self.assertEqual([each for each in disorder_in(self.logs["valves"]()) if each[1]["count"]],
                         [])

    def test_one_connection_outlives_every_fault_and_a_woken_primary_sends_nothing(self):
        for fault in (self.dead, self.frozen, self.frozen_in_a_write, self.cut_from_hosts,
                      self.cut_from_devices, self.drained):
            victim = self.primary()
            with fault(victim):
                self.wait_for(lambda: self.writer() != victim, f"a writer beside {fault.__name__}")
                self.wait_for_inputs()
            self.wait_for_inputs()
        self.primary()
        self.assert_one_connection()
        self.assert_never_safe_or_back()

    def test_a_diagnosis_is_an_alarm_of_each_primary_and_a_bad_status_trips(self):
        alarm = "is in ALARM: it serves, but reports slot 3 channel 0: short circuit"
        self.suffer("short")
        self.wait_for_alarm(alarm)
        victim = self.primary()
        with self.dead(victim):
            self.wait_for_alarm(alarm)
            self.assertEqual(self.silent(), [])
            # The station would end the connection if a successor could not answer its alarms.
            self.suffer("")
            self.wait_for(lambda: "line/s0" not in self.alarms(), "the end of the diagnosis")
        self.primary()
        self.suffer("bad")
        self.wait_for_alarm("is absent: slot 3 marks its inputs as bad")
        self.wait_for(lambda: self.silent() == ["s0"] and self.count("valves") == 0, "safe values")
        self.suffer("")
        self.wait_for_inputs()
        self.assert_one_connection()
        self.wait_for(lambda: "coupler s0 reports a module that works again in slot 3"
                      in self.run_vplc("events", self.plant, "--each").stdout, "the event")

        self.suffer("pulled")
        self.wait_for_alarm("its modules are not as described: slot 3 is empty")
        self.suffer("")
        self.wait_until_whole()
        self.check_with_tshark()

    def test_a_read_of_diagnoses_that_fails_is_repeated(self):
        def nft(*words):
            subprocess.run([*self.cabinet.enter, "nft", *words], check=True)

        nft("table ip wall { chain wall { type filter hook input priority 0;",
            "udp dport 34964 drop; }; }")
        self.suffer("short")
        self.wait_for_alarm("that it does not name")
        nft("delete table ip wall")
        self.wait_for_alarm("slot 3 channel 0: short circuit")

    def test_a_port_that_has_been_away_passes_frames_again(self):
        _, standby = self.hosts_of_copies("line")
        machine = self.machines[standby]

        def is_bound():
            table = pathlib.Path(f"/proc/{machine.holder.pid}/net/packet").read_text()
            return re.search(r" 8892 +[1-9]", table)

        self.wait_for(is_bound, "the socket")
        borrower = Machine(self)
        machine.ip(f"link set io netns {borrower.holder.pid}")
        borrower.ip(f"link set io netns {machine.holder.pid}")
        machine.ip(f"address add 198.18.1.{standby[-1]}/24 dev io", "link set io up")
        self.wait_for(is_bound, "the socket")

    def check_with_tshark(self):
        said = self.dissected()
        for kind in ("Ident Req", "Connect request", "Index:(0x1), 3000 bytes",
                     "Command: ParameterEnd", "Application Ready.rsp", "Read Implicit request",
                     "(Valid,Primary,Ok,Run)", "(Valid,Primary,Ok,Stop)", "Alarm Ack",
                     "ERR-RTA"):
            self.assertIn(kind, said)

    def test_inputs_that_wait_in_a_queue_do_not_count_until_it_has_gone(self):
        queue = [*self.cabinet.enter, "tc", "qdisc"]
        self.wait_for_inputs()
        # The station needs 32 kbit/s.
        subprocess.run([*queue, *"add dev io root tbf rate 16kbit burst 200 limit 1000000".split()],
                       check=True)
        self.wait_for(lambda: self.silent() == ["s0"] and self.count("valves") == 0, "safe values")
        self.wait_for_alarm("wait in a queue")
        subprocess.run([*queue, *"del dev io root".split()], check=True)
        self.wait_for_inputs()

    def test_a_deploy_adds_a_station_and_removes_it_with_safe_values(self):
        def of_second():
            return [each["count"] for each in self.frames() if each["to"] != first and each["runs"]]

        self.wait_for_inputs()
        first, text = self.frames()[0]["to"], self.plant.read_text()
        self.rewrite_plant(text + station_table(1))
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: any(of_second()), "outputs at the second")
        self.rewrite_plant(text)
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: of_second()[-2:] == [0, 0], "its safe values")
        self.assertEqual(self.silent(), [])
        self.rewrite_plant(text + station_table(1))
        self.run_vplc("deploy", self.plant)
        self.rewrite_plant(text + station_table(2, station="station-1"))
        refused = self.run_vplc("deploy", self.plant, statuses=(1,))
        self.assertIn("remove it in one deploy", " ".join(refused.stdout.split()))


class BlankStation(Stations):
    """It has lost its address, for which the cabinet's own MAC address still answers."""

    def start_devices(self):
        super().start_devices()
        subprocess.run([*self.switch.enter, "python3", "-c", ERASER], check=True, timeout=60)

    def wait_until_whole(self):
        self.wait_for_hosts()

    def test_it_gets_an_address_only_once_that_is_free_whatever_arp_has_known(self):
        def has_address():
            return bool(re.search(r"station-0 .* 198\.18\.1\.60", self.run_vplc(
                "discover", "io", "--wait", "200ms").stdout))

        self.wait_for_alarm("its address 198.18.1.60 is in use by another machine")
        self.assertFalse(has_address())
        for machine in self.machines.values():
            machine.ip("ntable change name arp_cache dev io base_reachable 3600000",
                       "neigh replace 198.18.1.60 dev io lladdr 02:00:00:00:00:01 nud reachable")
        self.cabinet.ip("address delete 198.18.1.60/24 dev io")
        self.wait_for(has_address, "its address")
        self.cabinet.ip("address add 198.18.1.60/24 dev io")
        self.wait_for(self.logs["valves"], "outputs")
        self.assertIn("Set Req", self.dissected())


class NarrowMask(Stations):
    """It has its address from another tool, with a netmask that leaves the hosts out."""

    def start_devices(self):
        super().start_devices()
        setter = ERASER.replace("bytes(14)", 'bytes.fromhex("0000 c612013c fffffff0 00000000")')
        subprocess.run([*self.switch.enter, "python3", "-c", setter], check=True, timeout=60)

    def test_it_gets_the_hosts_netmask(self):
        self.assertIn("198.18.1.60/24", self.run_vplc("discover", "io", "--wait", "1s").stdout)


class WrongStations(Stations):
    described = "".join(map(station_table, range(4)))
    present = (station_table(0, station="other") + station_table(1, device_id=3)
               + station_table(2, module_id=6) + station_table(3, record_bytes=4))

    def wait_until_whole(self):
        self.wait_for_hosts()

    def test_they_get_no_outputs_and_the_alarm_says_what_is_wrong(self):
        for cause in ("no station on io answers to the name 'station-0'",
                      "is another product: it has vendor_id 0x0001 and device_id 0x0003",
                      "slot 3 has another module, with the id 0x6",
                      "slot 3 refuses its parameter record 1: the record has the wrong length"):
            self.wait_for_alarm(cause)
        self.assertEqual(self.logs["valves"](), [])
        self.assertFalse(any(each["count"] for each in self.frames()))
