"""A field switches a removed device off, though that turns connections away for a while."""

import contextlib
import threading
import time

from plant_case import PlantCase, own_network

PROGRAM = "PROGRAM P VAR Motor AT %QX0.0 : BOOL; END_VAR Motor := TRUE; END_PROGRAM"
SEGMENT = """period = "50ms"
watchdog = "3s"
[[controller.segment]]
address = "{0}20:4200"
[[controller.segment.couplers]]
name = "motor"
[controller.segment.couplers.modbus]
address = "{0}50:5020"
watchdog_register = "none"
write = {{ table = "coils", first = 0, count = 8 }}
"""
LAMP_AND_MOTOR = """name = "lamp"
outputs = 1
outputs_at = 1
[[controller.segment.couplers]]
name = "motor"
outputs_at = 0
own_watchdog = "1h"
"""


class BusyMotorTest(PlantCase):
    coils = 0
    is_busy = False
    says_so = False
    turned_away = 0

    def talk(self, link):
        with link, contextlib.suppress(OSError):
            while request := link.recv(300):
                if self.is_busy:
                    self.turned_away += 1
                    if not self.says_so:
                        return
                    link.sendall(request[:5] + bytes([3, request[6], request[7] | 0x80, 6]))
                    continue
                answer = bytes([request[7], 1, self.coils])
                if request[7] == 15:
                    self.coils, answer = request[13], request[7:12]
                link.sendall(request[:5] + bytes([len(answer) + 1, request[6]]) + answer)

    def serve(self, listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.talk, args=[listener.accept()[0]], daemon=True).start()

    def write_plant(self):
        network = own_network(self.folder)
        listener = self.listen(network + "50", 5020)
        threading.Thread(target=self.serve, args=[listener], daemon=True).start()
        self.write_small_plant(PROGRAM, SEGMENT.format(network))

    def start_the_motor(self):
        field = self.start("field", self.plant, "field")
        for host in "host1", "host2", "host3":
            self.start("host", self.plant, host)
        self.wait_for(lambda: self.coils, "the motor")
        return field

    def make_it_busy(self):
        self.is_busy = True
        self.wait_for(lambda: self.turned_away > 1, "the failure")

    def stop_the_field_while_it_is_busy(self, tries):
        field = self.start_the_motor()
        self.make_it_busy()
        field.terminate()
        enough = self.turned_away + tries
        self.wait_for(lambda: self.turned_away > enough or field.poll() is not None, "more tries")
        self.is_busy = False
        self.assertEqual(field.wait(), 0)

    def test_a_field_that_lets_go_of_it_tries_again(self):
        self.stop_the_field_while_it_is_busy(tries=4)
        self.assertEqual(self.coils, 0)

    def test_so_it_does_if_the_device_answers_that_it_is_busy(self):
        self.says_so = True
        self.stop_the_field_while_it_is_busy(tries=12)
        self.assertEqual(self.coils, 0)

    def test_a_field_that_exits_with_it_on_says_so(self):
        self.says_so = True
        field = self.start_the_motor()
        self.make_it_busy()
        field.terminate()
        self.assertEqual(field.wait(), 1)
        self.assertIn("line/motor took no safe values", (self.folder / "errors.log").read_text())

    def test_a_removed_one_is_tried_for_as_long_as_its_own_watchdog_may_keep_it_on(self):
        text = self.plant.read_text().replace('name = "motor"', LAMP_AND_MOTOR)
        self.rewrite_plant(text)
        self.start_the_motor()
        self.wait_until_whole()
        self.make_it_busy()
        self.rewrite_plant(text[:text.rindex("[[controller.segment.couplers]]")])
        self.run_vplc("deploy", self.plant)
        past_the_least_effort = time.monotonic() + 12
        self.wait_for(lambda: time.monotonic() > past_the_least_effort, "the time")
        self.is_busy = False
        self.wait_for(lambda: not self.coils, "the safe values")
