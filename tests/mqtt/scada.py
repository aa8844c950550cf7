"""A SCADA system for tests: Paho for MQTT and Google's protobuf, and nothing of vplc's own.

It holds every message against the rules of Sparkplug 3.0 as it comes.
"""

import dataclasses
import pathlib
import subprocess
import threading
from typing import Any

import paho.mqtt.client
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory  # type: ignore

# For each message: its fields as name, number, type, and "repeated" or "value" for the oneof.
SCHEMA = {
    "PropertyValue": "type 1 uint32, int_value 3 uint32 value, boolean_value 7 bool value,"
    "string_value 8 string value",
    "PropertySet": "keys 1 string repeated, values 2 PropertyValue repeated",
    "Metric": "name 1 string, alias 2 uint64, timestamp 3 uint64, datatype 4 uint32,"
    "is_null 7 bool, properties 9 PropertySet, int_value 10 uint32 value,"
    "long_value 11 uint64 value, float_value 12 float value, double_value 13 double value,"
    "boolean_value 14 bool value, string_value 15 string value",
    "Payload": "timestamp 1 uint64, metrics 2 Metric repeated, seq 3 uint64",
}
TYPES = "? Int8 Int16 Int32 Int64 UInt8 UInt16 UInt32 UInt64 Float Double Boolean String".split()
FIELDS = "? int int int long int int int long float double boolean string".split()
REBIRTH = "Node Control/Rebirth"


def payload_class() -> Any:
    kinds = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="sparkplug.proto")
    for title, fields in SCHEMA.items():
        message = file.message_type.add(name=title)
        if " value" in fields.replace(" values", ""):
            message.oneof_decl.add(name="value")
        for name, number, kind, *more in map(str.split, fields.split(",")):
            field = message.field.add(name=name, number=int(number))
            field.label = kinds.LABEL_REPEATED if more == ["repeated"] else kinds.LABEL_OPTIONAL
            field.type = getattr(kinds, "TYPE_" + kind.upper(), kinds.TYPE_MESSAGE)
            if kind in SCHEMA:
                field.type_name = "." + kind
            if more == ["value"]:
                field.oneof_index = 0
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.MessageFactory(pool).GetPrototype(pool.FindMessageTypeByName("Payload"))


Payload = payload_class()


def require(condition: object, rule: str) -> None:
    if not condition:
        raise ValueError(rule)


def value_of(metric: Any, datatype: int) -> Any:
    field = metric.WhichOneof("value")
    require(field == (None if metric.is_null else FIELDS[datatype] + "_value"), "the type's field")
    if field is None:
        return None
    value, bits = getattr(metric, field), 64 if field == "long_value" else 32
    return value - (value >> bits - 1 << bits) if TYPES[datatype].startswith("Int") else value


@dataclasses.dataclass
class Tag:
    datatype: int
    read_only: bool = True
    quality: int = 192
    condition: str = "good"
    time: int = 0
    value: Any = None


class Broker:
    def __init__(self, folder: pathlib.Path, ip: str, settings: str) -> None:
        self.ip, self.port = ip, 1883
        self.file = folder / "mosquitto.conf"
        self.file.write_text(f"user root\nlistener {self.port} {ip}\n{settings}\n")
        self.start()

    def start(self) -> None:
        with open(self.file.with_name("broker.log"), "a") as log:
            self.process = subprocess.Popen(["/usr/sbin/mosquitto", "-c", self.file], stderr=log)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class Scada:
    """Like a real one, it asks for a rebirth whenever it has connected."""

    def __init__(self, group: str) -> None:
        self.prefix = f"spBv1.0/{group}/"
        self.lock = threading.Lock()
        self.errors: list[str] = []
        self.kinds: list[str] = []
        self.births: list[int] = []
        self.deaths: list[int] = []
        self.devices: dict[str, dict[str, Tag]] = {}
        # Every value of every tag, through all births.
        self.history: dict[str, list[Any]] = {}
        self.seq: int | None = None
        self.subscribed = False
        self.client = paho.mqtt.client.Client()
        self.client.reconnect_delay_set(1, 1)
        self.client.on_connect = self.on_connect
        self.client.on_subscribe = self.on_subscribe
        self.client.on_message = self.on_message

    def connect(self, broker: Broker) -> None:
        self.client.connect_async(broker.ip, broker.port)
        self.client.loop_start()

    def close(self) -> None:
        self.client.disconnect()
        self.client.loop_stop()

    def on_connect(self, *_: object) -> None:
        self.seq, self.devices = None, {}
        self.client.subscribe(self.prefix + "#", 1)

    def on_subscribe(self, *_: object) -> None:
        self.subscribed = True
        self.ask_rebirth()

    def ask_rebirth(self) -> None:
        self.send("NCMD/vplc", {"name": REBIRTH, "boolean_value": True})

    def send(self, topic: str, *metrics: Any, retain: bool = False) -> None:
        payload = Payload(timestamp=1, metrics=metrics).SerializeToString()
        self.client.publish(self.prefix + topic, payload, retain=retain)

    def tag(self, name: str) -> Tag:
        """One with no type while its device is dead."""
        device, metric = name.split(".", 1)
        with self.lock:
            return dataclasses.replace(self.devices.get(device, {}).get(metric, Tag(0, quality=-1)))

    def on_message(self, _client: object, _data: object, message: Any) -> None:
        kind, _, *device = message.topic.split("/")[2:]
        if kind.endswith("CMD"):
            return
        with self.lock:
            try:
                require(not message.retain, "nothing is retained")
                require(message.qos == (kind == "NDEATH"), "QoS 1 for NDEATH alone")
                self.take(kind, "".join(device), Payload.FromString(message.payload))
                self.kinds.append(kind)
            except Exception as error:
                self.errors.append(f"{message.topic}: {error!r}")

    def take(self, kind: str, device: str, payload: Any) -> None:
        metrics = {metric.name: metric for metric in payload.metrics}
        require(len(metrics) == len(payload.metrics), "each metric once")
        if kind == "NDEATH":
            require(list(metrics) == ["bdSeq"] and not payload.HasField("seq"), "only bdSeq")
            self.deaths.append(value_of(metrics["bdSeq"], metrics["bdSeq"].datatype))
            if self.deaths[-1:] == self.births[-1:]:
                self.devices = {}
            return
        require(payload.timestamp and payload.HasField("seq"), "a timestamp and a seq")
        require(all(metric.timestamp for metric in payload.metrics), "metrics' timestamps")
        if kind == "NBIRTH":
            require(TYPES[metrics["bdSeq"].datatype] == "Int64", "bdSeq is an Int64")
            require(value_of(metrics[REBIRTH], metrics[REBIRTH].datatype) is False, "rebirth")
            self.births.append(metrics["bdSeq"].long_value)
            self.seq, self.devices = payload.seq, {}
            return
        if self.seq is None:
            return
        expected = (self.seq + 1) % 256
        self.seq = payload.seq
        require(payload.seq == expected, "seq counts on")
        require((device in self.devices) == (kind != "DBIRTH"), "born once, and before all else")
        if kind == "DDEATH":
            del self.devices[device]
        elif kind == "DBIRTH":
            self.devices[device] = {name: Tag(each.datatype) for name, each in metrics.items()}
        for name, metric in metrics.items():
            require(metric.HasField("datatype") == (kind == "DBIRTH"), "types in births only")
            self.update(self.devices[device][name], metric)
            self.history.setdefault(f"{device}.{name}", []).append(self.devices[device][name].value)

    def update(self, tag: Tag, metric: Any) -> None:
        require(metric.timestamp >= tag.time, "chronological order")
        tag.time, tag.value = metric.timestamp, value_of(metric, tag.datatype)
        properties = dict(zip(metric.properties.keys, metric.properties.values, strict=True))
        tag.quality, tag.condition = 192, "good"
        if "Quality" in properties:
            tag.quality = properties["Quality"].int_value
            tag.condition = properties["Condition"].string_value
            require(properties["Quality"].type == 3 and tag.quality in (0, 192, 500), "quality")
        if "readOnly" in properties:
            tag.read_only = properties["readOnly"].boolean_value
