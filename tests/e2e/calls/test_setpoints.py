"""The order of several panels' setpoints."""

import contextlib
import re
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from calls.test_order import OrderCase


def setpoint(value):
    return struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 1, value)


POLL = struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, 1, 1)


class SetpointsTest(OrderCase):
    def setUp(self):
        super().setUp()
        self.up()

    def test_a_panels_delayed_setpoint_overwrites_no_later_one(self):
        elsewhere = struct.pack(">HHHBBHHBf", 1, 0, 11, 1, 16, 2, 2, 4, 7)

        def are_both_made(goes_on):
            held, began = self.panel("host1", "101"), time.monotonic()
            other = self.panel("host2", "102")
            is_made = self.is_made(other, setpoint(2))
            if goes_on:
                self.is_made(other, elsewhere)
            return is_made and self.is_made(held, setpoint(1)) and time.monotonic() < began + 10

        self.assertFalse(any(are_both_made(n % 2) for n in range(20)), "the held one came last")

    def test_a_panels_delayed_setpoint_overwrites_no_later_one_of_its_own(self):
        def are_both_made():
            held = self.panel("host1", "101")
            return (self.is_made(self.panel("host1", "101"), setpoint(2))
                    and self.is_made(held, setpoint(1)))

        self.assertFalse(any(are_both_made() for _ in range(20)), "the held one came last")

    def test_a_delayed_write_of_a_cycle_overwrites_no_later_one(self):
        held = self.panel("host1", "101")
        self.wait_for(lambda: all([self.is_made(held, setpoint(1)) for _ in range(3)]), "a cycle")
        time.sleep(0.1)
        self.wait_for(lambda: self.is_made(self.panel("host2", "102"), setpoint(2)), "a setpoint")
        self.assertFalse(self.is_made(held, setpoint(1)), "the held one came last")

    def test_panels_that_poll_with_no_pause_write_different_values_with_no_exception(self):
        panels = [self.panel("host1", "101"), self.panel("host2", "102")]

        def is_made_after_polls(panel, value):
            until = time.monotonic() + 0.2
            while time.monotonic() < until:
                panel.sendall(POLL)
                panel.recv(100)
            return self.is_made(panel, setpoint(value))

        self.wait_for(lambda: all([is_made_after_polls(panels[n % 2], n % 2) for n in range(6)]),
                      "three cycles with no refusal")

    def test_polls_that_were_held_up_with_a_setpoint_do_not_excuse_it(self):
        held = self.panel("host1", "101")
        self.wait_for(lambda: self.is_made(self.panel("host2", "102"), setpoint(2)), "a setpoint")
        held.sendall(POLL * 40 + setpoint(1))
        with held.makefile("rb") as answers:
            for _ in range(41):
                answer = answers.read(struct.unpack(">4xH", answers.read(6))[0])
        self.assertEqual(answer[1], 0x86, "the held one came last")

    def test_a_refused_setpoint_can_be_repeated_on_its_connection(self):
        held = self.panel("host1", "101")
        self.wait_for(lambda: self.is_made(self.panel("host2", "102"), setpoint(2)), "a setpoint")
        self.wait_for(lambda: self.is_made(held, setpoint(1)), "the repeat")
        self.assertEqual(self.value("Speed"), "1")

    def test_a_refused_setpoint_can_be_repeated_at_once(self):
        def is_repeat_made():
            with self.panel("host1", "101") as held, self.panel("host2", "102") as other:
                if not self.is_made(other, setpoint(2)) or self.is_made(held, setpoint(1)):
                    return False
                return self.is_made(held, setpoint(1))

        self.wait_for(lambda: all(is_repeat_made() for _ in range(3)), "three prompt repeats")

    def test_a_repeat_counts_against_a_third_panels_delayed_setpoint(self):
        def is_overwritten():
            with self.panel("host1", "101") as refused, self.panel("host2", "102") as other:
                if not self.is_made(other, setpoint(2)) or self.is_made(refused, setpoint(1)):
                    return False
                time.sleep(0.1)
                began = time.monotonic()
                with self.panel("host3", "103") as held:
                    return (self.is_made(refused, setpoint(1)) and self.is_made(held, setpoint(3))
                            and time.monotonic() < began + 10)

        self.assertFalse(any(is_overwritten() for _ in range(5)), "the held one came last")

    def get_past(self, cycle):
        """A panel repeats its write four times a second, while `cycle` writes with no pause."""
        panel, over, made = self.panel("host1", "101"), threading.Event(), []

        def go_on():
            while not over.is_set():
                made.append(cycle())

        def is_made_after_a_pause():
            time.sleep(0.25)
            return self.is_made(panel, setpoint(3))

        thread = threading.Thread(target=go_on)
        thread.start()
        try:
            self.wait_for(lambda: sum(made) >= 3, "the cycle")
            self.wait_for(is_made_after_a_pause, "the repeat")
            self.wait_for(lambda: self.value("Speed") == "7", "the cycle to go on")
        finally:
            over.set()
            thread.join()

    def test_a_cycle_is_not_starved_by_a_panel_that_connects_for_each_write(self):
        def connect_and_write():
            with self.panel("host2", "102") as other:
                return self.is_made(other, setpoint(7))

        self.get_past(connect_and_write)

    def test_a_repeat_gets_past_a_cycle_with_no_pause(self):
        other = self.panel("host2", "102")
        self.get_past(lambda: self.is_made(other, setpoint(7)))

    def test_a_cycle_is_refused_rather_than_held_up_for_a_slow_panel(self):
        panel, answers = self.panel("host1", "101"), []

        def is_refused_in_a_turn():
            self.is_made(panel, setpoint(3))
            until = time.monotonic() + 1.5
            while time.monotonic() < until:
                answers.append(self.call(self.link("host2"), "PUT", "tags/Speed", "7"))
            return any(each["result"] == "refused" and "has its turn" in each["message"]
                       for each in answers)

        self.wait_for(is_refused_in_a_turn, "a refusal")

    def hold_up_through(self, change):
        """Older setpoints arrive one by one while `change` runs. Gives how many were made."""
        held = [self.panel(f"host{n % 3 + 1}", "101") for n in range(24)]
        self.wait_for(lambda: self.is_made(self.panel("host2", "102"), setpoint(2)), "a setpoint")

        def arrive(n):
            time.sleep(n * 0.06)
            with held[n], contextlib.suppress(OSError):
                return self.is_made(held[n], setpoint(1))

        with ThreadPoolExecutor(len(held)) as pool:
            made = pool.map(arrive, range(len(held)))
            change()
            return list(made).count(True)

    def change_period(self, period):
        text = self.plant.read_text()
        self.rewrite_plant(re.sub(r'period = "\w+"', f'period = "{period}"', text))
        self.run_vplc("deploy", self.plant)

    def test_no_held_up_setpoint_is_made_at_any_moment_of_a_change_of_period(self):
        for period in "200ms", "40ms":
            self.assertEqual(self.hold_up_through(lambda: self.change_period(period)), 0, period)

    def test_a_stop_is_made_beside_a_refused_setpoint(self):
        block = struct.pack(">HHHBBHHBHH", 1, 0, 11, 1, 16, 0, 2, 4, 0, 1)

        def stops():
            held = self.panel("host1", "101")
            if self.is_made(self.panel("host2", "102"), setpoint(2)):
                self.is_made(held, block)
            return self.value("Run") == "FALSE"

        self.make("PUT", "tags/Run", "TRUE")
        self.wait_for(stops, "the stop")
        self.assertEqual(self.value("Speed"), "2")

    def test_panels_that_write_one_value_in_a_cycle_do_not_refuse_each_other(self):
        panels = [self.panel("host1", "101"), self.panel("host2", "102")]
        self.wait_for(lambda: all([self.is_made(panels[n % 2], setpoint(5)) for n in range(6)]),
                      "three cycles with no refusal")

    def test_panels_that_write_different_values_in_a_cycle_are_told_and_take_turns(self):
        panels, made = [self.panel("host1", "101"), self.panel("host2", "102")], []

        def has_each_both_answers():
            made.extend((n, self.is_made(panels[n], setpoint(n + 1))) for n in range(2))
            return all(made.count((n, answer)) >= 2 for n in range(2) for answer in (True, False))

        self.wait_for(has_each_both_answers, "two writes and two refusals for each")
