"""A field switches a removed device off, though that turns connections away for a while."""

import contextlib
import threading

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


class BusyMotorTest(PlantCase):
    coils = 0
    is_busy = False
    turned_away = 0

    def talk(self, link):
        with link, contextlib.suppress(OSError):
            while request := link.recv(300):
                if self.is_busy:
                    self.turned_away += 1
                    return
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

    def test_a_field_that_lets_go_of_it_tries_again(self):
        field = self.start("field", self.plant, "field")
        for host in "host1", "host2", "host3":
            self.start("host", self.plant, host)
        self.wait_for(lambda: self.coils, "the motor")
        self.is_busy = True
        self.wait_for(lambda: self.turned_away > 1, "the failure")
        field.terminate()
        enough = self.turned_away + 4
        self.wait_for(lambda: self.turned_away > enough or field.poll() is not None, "more tries")
        self.is_busy = False
        field.wait()
        self.assertEqual(self.coils, 0)
