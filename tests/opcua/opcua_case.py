"""A plant of three hosts with exposed tags, and OPC UA sessions that a plain test can use."""

import asyncio
import ctypes
import json
import os
import threading
import tomllib

from asyncua import ua
from instance import Instance, node_id
from plant_case import PlantCase, own_network

PROGRAM = """TYPE Mode : (Idle, Run := 7); Step : STRUCT Volume : REAL; Big : ULINT; END_STRUCT
END_TYPE
PROGRAM Line
VAR
    Sensor AT %IW0 : INT; Status AT %IB2 : BYTE; Lamp AT %QX0.0 : BOOL;
    Divisor : INT := 1; Ratio : INT; Hidden : INT; Spare : INT := 3; BrowseNode : INT;
    Enable : BOOL; State : Mode; Delay : TIME; Day : DATE; Moment : DT; Clock : TOD;
    Big : ULINT; Low : LINT; Speed : REAL; Fine : LREAL; Name : STRING[12]; Wide : WSTRING;
    Table : ARRAY[-1..1] OF INT; Pair : ARRAY[1..2] OF LINT; First : Step;
    Raw : ARRAY[1..2] OF BYTE;
END_VAR
VAR RETAIN Count : DINT; Order : DINT; Taken : ARRAY[1..9000] OF USINT; END_VAR
    Count := Count + 1; Ratio := 100 / Divisor; Lamp := Enable;
    IF Order > 0 THEN Taken[Order] := Taken[Order] + 1; Order := 0; END_IF;
END_PROGRAM
"""
# The last has the name of a method of the server's library.
READ_ONLY = ["Count", "Sensor", "Taken", "Spare", "BrowseNode"]
WRITABLE = ["Order", "Divisor", "Enable", "State", "Delay", "Day", "Moment", "Clock", "Big", "Low",
            "Speed", "Fine", "Name", "Wide", "Table", "Pair", "First", "Raw"]
DESCRIPTION = f"""period = "40ms"
[[controller.segment]]
address = "NETWORK20:4200"
couplers = [{{ name = "io", inputs = 2, outputs = 1, status_at = "%IB2" }}]
[[expose]]
tag = {json.dumps([f"line.{tag}" for tag in READ_ONLY])}
[[expose]]
tag = {json.dumps([f"line.{tag}" for tag in WRITABLE])}
writable = true
"""
UNKNOWN = "BadTimeout"
# What any write may get while the machine stalls.
PASSING = (UNKNOWN, "BadNoCommunication", "BadResourceUnavailable", "BadInvalidState")
FAILURES = (ua.UaError, OSError)


def pidfd_open(pid):
    handle = ctypes.CDLL(None, use_errno=True).pidfd_open(pid, 0)
    if handle < 0:
        raise OSError(ctypes.get_errno(), "pidfd_open")
    return handle


# PlantCase uses it, and conda-forge builds its Python for kernels that are too old to have it.
os.pidfd_open = pidfd_open


def parameters(**terms):
    return ua.MonitoringParameters(**{"ClientHandle": 1, "QueueSize": 100, **terms})


class Item:
    def __init__(self, session, subscription, number, take):
        self.finish, self.service = session.case.finish, session.client.uaclient
        self.subscription, self.number, self.take = subscription, number, take

    def set_mode(self, mode):
        self.finish(self.service.set_monitoring_mode(
            ua.SetMonitoringModeParameters(self.subscription, mode, [self.number])))[0].check()

    def modify(self, **terms):
        change = ua.MonitoredItemModifyRequest(self.number, parameters(**terms))
        (result,) = self.finish(self.service.modify_monitored_items(
            ua.ModifyMonitoredItemsParameters(self.subscription, ItemsToModify=[change])))
        result.StatusCode.check()


class Session:
    """`seen` has the values of the subscribed tags, in the order of their coming."""

    def __init__(self, case, client):
        self.case, self.client, self.seen = case, client, {}

    def node(self, tag):
        return self.client.get_node(node_id(f"line.{tag}") if isinstance(tag, str) else tag)

    def read(self, tag, attribute=ua.AttributeIds.Value):
        return self.case.finish(self.client.read_attributes([self.node(tag)], attribute))[0]

    def value(self, tag, attribute=ua.AttributeIds.Value):
        """The first that is Good."""
        found = []
        self.case.wait_for(lambda: found.append(self.read(tag, attribute))
                           or found[-1].StatusCode.is_good(), f"a good {tag}")
        return found[-1].Value

    async def send(self, *pairs):
        """One Write request. Gives the names of the statuses."""
        nodes = [self.node(tag).nodeid for tag, _ in pairs]
        values = [ua.DataValue(variant) for _, variant in pairs]
        return [each.name for each in await self.client.uaclient.write_attributes(nodes, values)]

    def write_once(self, tag, variant):
        return self.case.finish(self.send((tag, variant)))[0]

    def write(self, tag, variant):
        found = []
        self.case.wait_for(lambda: found.append(self.write_once(tag, variant))
                           or found[-1] not in PASSING, f"a write of {tag}")
        return found[-1]

    def subscribe(self, *tags):
        self.seen |= {tag: [] for tag in tags}
        subscription = self.case.finish(self.client.create_subscription(50, self))
        self.case.finish(subscription.subscribe_data_change([self.node(tag) for tag in tags]))

    def monitor(self, tag, part=None, attribute=ua.AttributeIds.Value, key=None, **terms):
        """One item with terms of its own, in a subscription of its own."""
        seen = self.seen[key or tag] = []

        def take(result):
            for notification in result.NotificationMessage.NotificationData:
                seen.extend(each.Value for each in notification.MonitoredItems)

        service = self.client.uaclient
        made = self.case.finish(service.create_subscription(
            ua.CreateSubscriptionParameters(50, 10000, 10, 0, True), take))
        item = ua.MonitoredItemCreateRequest(
            ua.ReadValueId(self.node(tag).nodeid, attribute, part),
            ua.MonitoringMode.Reporting, parameters(**terms))
        (result,) = self.case.finish(service.create_monitored_items(
            ua.CreateMonitoredItemsParameters(made.SubscriptionId, ItemsToCreate=[item])))
        result.StatusCode.check()
        return Item(self, made.SubscriptionId, result.MonitoredItemId, take)

    def datachange_notification(self, node, _, data):
        self.seen[node.nodeid.Identifier.removeprefix("line.")].append(data.monitored_item.Value)

    def expect(self, tag, status, value=...):
        self.case.wait_for(
            lambda: any(each.StatusCode.name == status and value in (..., each.Value.Value)
                        for each in self.seen[tag][-1:]), f"{tag} to be {status} and {value}")

    def drop(self):
        """Closes the connection with no word, as a client does that has given up."""

        async def close():
            self.client.disconnect_socket()
            await asyncio.sleep(0)

        self.case.finish(close())


class OpcUaCase(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, DESCRIPTION.replace("NETWORK", own_network(self.folder)))

    def setUp(self):
        super().setUp()
        hosts = tomllib.loads(self.plant.read_text())["host"]
        self.hosts = {each["name"]: each["address"] for each in hosts}
        self.loop = self.enterContext(asyncio.Runner()).get_loop()
        thread = threading.Thread(target=self.loop.run_forever)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(self.loop.call_soon_threadsafe, self.loop.stop)

    def begin(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop)

    def finish(self, coroutine):
        return self.begin(coroutine).result()

    def fails(self, action):
        try:
            action()
        except FAILURES:
            return True
        return False

    def address(self, number):
        return f"{own_network(self.folder)}{30 + number}:4840"

    def serve(self, *options, number=0, hosts=None, trusting=True):
        hosts = hosts or self.hosts.values()
        instance = self.enterContext(Instance(self.folder, self.address(number), hosts, *options))
        if trusting:
            self.finish(instance.trust_client())
        self.restart(instance)
        return instance

    def restart(self, instance):
        instance.start()
        self.wait_for(lambda: instance.has_said("plant: ") or instance.process.poll(), "its start")
        self.assertIsNone(instance.process.poll())

    def token(self, name="keys/operate"):
        return (self.folder / f"{name}.token").read_text().strip()

    def session(self, instance, token=None, **options):
        session = Session(self, self.finish(instance.connect(token or self.token(), **options)))
        self.addCleanup(session.drop)
        return session

    def patient_session(self, instance, token=None, **options):
        """No host can check a token while the machine stalls."""
        found = []

        def opened():
            try:
                found.append(self.session(instance, token, **options))
            except (ua.uaerrors.BadInternalError, TimeoutError):
                pass
            return found

        self.wait_for(opened, "a session")
        return found[0]

    def command(self, name, *words):
        self.wait_for(lambda: self.run_vplc(name, self.plant, *words, statuses=(0, 1, 3))
                      .returncode == 0, f"vplc {name}")
