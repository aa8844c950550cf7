"""What a SCADA system does with its items and sessions after it has made them."""

import math

from asyncua import ua
from asyncua.ua import MonitoringMode as Mode, Variant, VariantType as Type
from opcua_case import OpcUaCase, parameters

OVERFLOW = 0x480
MOST_SESSIONS = 100


def deadband(size):
    return ua.DataChangeFilter(ua.DataChangeTrigger.StatusValue, ua.DeadbandType.Absolute, size)


class ItemsTest(OpcUaCase):
    def setUp(self):
        super().setUp()
        self.up()
        self.server = self.serve()
        self.scada = self.patient_session(self.server)
        self.scada.value("Count")

    def put(self, tag, *value):
        """Returns once the server has sampled it."""
        self.assertEqual(self.scada.write(tag, Variant(*value)), "Good")
        self.scada.value(tag)

    def values(self, tag):
        return [each.Value.Value for each in self.scada.seen[tag] if each.StatusCode.is_good()]

    def test_a_full_queue_keeps_the_newest_value_of_any_quality(self):
        scada = self.scada
        item = scada.monitor("Fine", QueueSize=2, DiscardOldest=False)
        item.set_mode(Mode.Sampling)
        for value in (1.0, 2.0, 3.0):
            self.put("Fine", value)
        self.command("stop", "line")
        stopped = ua.StatusCodes.UncertainLastUsableValue
        self.wait_for(lambda: scada.read("Fine").StatusCode.value == stopped, "the stop")
        item.set_mode(Mode.Reporting)
        seen = scada.seen["Fine"]
        self.wait_for(lambda: seen and seen[-1].StatusCode.value & ~OVERFLOW == stopped, "the news")
        self.assertIn(OVERFLOW, [each.StatusCode.value & OVERFLOW for each in seen])

    def test_a_deadband_can_be_added_and_hides_only_small_steps(self):
        scada = self.scada
        for tag in ("Fine", "Low"):
            scada.monitor(tag, SamplingInterval=600000).modify(Filter=deadband(5))
        self.put("Fine", math.nan)
        self.wait_for(lambda: any(map(math.isnan, self.values("Fine"))), "NaN")
        self.put("Fine", 50.0)
        scada.expect("Fine", "Good", 50)
        for value in (100, 2, -2, -100):
            self.put("Low", value, Type.Int64)
        scada.expect("Low", "Good", -100)
        seen = [each.Value.Value for each in scada.seen["Low"]]
        self.assertNotIn((2, -2), zip(seen, seen[1:]))

    def test_a_disabled_item_that_moves_to_another_session_brings_no_old_value(self):
        item = self.scada.monitor("Table")
        self.scada.expect("Table", "Good", [0, 0, 0])
        item.set_mode(Mode.Disabled)
        self.put("Table", [1, 2, 3], Type.Int16)
        self.scada.drop()
        heir = self.patient_session(self.server)
        heir.subscribe("Spare")
        self.scada.seen["Table"].clear()
        item.service = heir.client.uaclient
        item.service.session._subscription_callbacks[item.subscription] = item.take
        (result,) = self.finish(item.service.transfer_subscriptions(
            ua.TransferSubscriptionsParameters([item.subscription], True)))
        result.StatusCode.check()
        item.set_mode(Mode.Reporting)
        self.scada.expect("Table", "Good", [1, 2, 3])
        self.assertNotIn([0, 0, 0], self.values("Table"))

    def test_an_item_that_only_samples_reports_when_another_triggers_it(self):
        item = self.scada.monitor("Fine")
        item.set_mode(Mode.Sampling)
        count = ua.MonitoredItemCreateRequest(
            ua.ReadValueId(self.scada.node("Count").nodeid, ua.AttributeIds.Value),
            Mode.Reporting, parameters(ClientHandle=2))
        (trigger,) = self.finish(item.service.create_monitored_items(
            ua.CreateMonitoredItemsParameters(item.subscription, ItemsToCreate=[count])))
        self.put("Fine", 0.5)
        self.finish(item.service._send_request(ua.SetTriggeringRequest(
            Parameters=ua.SetTriggeringParameters(
                item.subscription, trigger.MonitoredItemId, [item.number]))))
        self.wait_for(lambda: 0.5 in self.values("Fine"), "the triggered value")

    def test_sessions_whose_connection_is_gone_make_room_for_new_ones(self):
        crashing = self.patient_session(self.server)

        def fill():
            try:
                for _ in range(MOST_SESSIONS):
                    self.finish(crashing.client.create_session())
                    self.finish(crashing.client.activate_session("scada", self.token()))
            except ua.uaerrors.BadTooManySessions:
                return True
            except ua.uaerrors.BadInternalError:
                return False

        self.wait_for(fill, "a full server")
        crashing.drop()
        self.wait_for(lambda: not self.fails(lambda: self.session(self.server)), "room")
        self.assertEqual(self.scada.value("Spare").Value, 3)

    def test_items_of_other_attributes_follow_deploys_and_outlast_their_tag(self):
        kinds = ua.AttributeIds
        items = [self.scada.monitor("Speed", attribute=kinds[name], key=name)
                 for name in ("DataType", "UserAccessLevel")]

        def expect(*wanted):
            def last(name):
                data = self.scada.seen[name][-1]
                value = getattr(data.Value.Value, "Identifier", data.Value.Value)
                return value if data.StatusCode.is_good() else data.StatusCode.name

            self.wait_for(lambda: all(self.scada.seen.values())
                          and tuple(map(last, self.scada.seen)) == wanted, wanted)

        expect(Type.Float.value, 3)
        without = self.plant.read_text().replace('"line.Speed", ', "")
        self.rewrite_plant(without)
        self.command("deploy")
        expect("BadNodeIdUnknown", "BadNodeIdUnknown")
        for item in items:
            item.set_mode(Mode.Disabled)
            item.set_mode(Mode.Reporting)
        self.rewrite_plant(without + '[[expose]]\ntag = "line.Speed"\n')
        source = self.folder / "line.st"
        source.write_text(source.read_text().replace("Speed : REAL", "Speed : LREAL"))
        self.command("deploy")
        expect(Type.Double.value, 1)
