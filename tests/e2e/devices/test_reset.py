"""`vplc reset` for devices behind a field, judged by what the devices are sent."""

import concurrent.futures
import json
import os
import signal
import unittest.mock
import urllib.error
import urllib.request

from plant_case import own_network

from devices import test_field

LOCKING = test_field.LOCKING


class ResetTest(test_field.FieldCase):
    def setUp(self):
        super().setUp()
        self.controllers = ["line", "other"]
        self.start_all(self.coupler("a", self.one, 0, LOCKING),
                       self.coupler("b", self.two, 2, LOCKING), self.controller("other"),
                       'line = "east"\n', self.segment(4201),
                       'couplers = [{ outputs = 2, stay_safe = true }, "0/2"]\n')
        self.wait_for_locks("a", "b")

    def wait_for_locks(self, *names, controller="line"):
        self.wait_for(lambda: self.status_of(controller).get("locked_couplers", []) == list(names),
                      f"the locks {names}")

    def reset(self, *words):
        """A stall of this machine may lock a coupler anew."""
        self.wait_for(lambda: self.run_vplc("reset", self.plant, *words, statuses=(0, 1))
                      .returncode == 0, "the reset")

    def put_reset(self, seen):
        """Gives the couplers that are still locked."""
        token = (self.folder / "keys/operate.token").read_text().strip()
        request = urllib.request.Request(
            f"http://{own_network(self.folder)}1:4100/v1/controllers/line/reset", method="PUT",
            data=f"{seen['epoch']} {seen['cycle']}".encode(),
            headers={"Authorization": f"Bearer {token}"})
        reply = {}

        def is_judged():
            try:
                answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
            except urllib.error.HTTPError as refusal:
                answer = refusal
            with answer:
                reply.update(json.load(answer))
            return reply["result"] in ("done", "refused")

        self.wait_for(is_judged, "an answer")
        return reply.get("values", [])

    def test_it_releases_what_it_names_for_whoever_may_operate(self):
        for holder, *roles in (("guest",), ("shift", "--operate")):
            file = self.folder / holder
            self.run_vplc("token", self.plant, "issue", holder, *roles, "--file", file)
            with unittest.mock.patch.dict(os.environ, VPLC_TOKEN_FILE=str(file)):
                if roles:
                    self.reset("line", "a")
                else:
                    self.run_vplc("reset", self.plant, statuses=(1,))
        self.wait_until_sent(self.one, 11)
        audit = [json.loads(line) for log in self.folder.glob("data/*/audit.log")
                 for line in log.read_text().splitlines()]
        self.assertEqual({line["holder"] for line in audit if line["action"] == "reset"}, {"shift"})
        self.wait_for(lambda: "Released: a." in self.run_vplc("events", self.plant).stdout,
                      "the event")

        for words in ([""], ["line", ""], ["line", "c"], ["--line", "west"],
                      ["--line", ""], ["line", "--line", "east"]):
            self.run_vplc("reset", self.plant, *words, statuses=(2,))
        self.reset("other", "c1")
        self.wait_for_locks("c0", controller="other")
        self.reset("--line", "east")
        self.wait_for_locks(controller="other")
        self.assertNotIn(22, self.two.values)

        self.run_vplc("stop", self.plant, "line")
        self.reset()
        self.assertNotIn(22, self.two.values)
        self.run_vplc("start", self.plant, "line")
        self.wait_until_sent(self.two, 22)

    def test_it_names_the_locks_that_are_left_though_its_primary_moves(self):
        self.run_vplc("coupler", self.plant, "other", "c0", "off")
        seen = {}
        self.wait_for(lambda: seen.update(self.status_of("other")) or seen["primary"], "a primary")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            reset = pool.submit(self.run_vplc, "reset", self.plant, "other", "c0", statuses=(1,))
            self.wait_for(lambda: any('"reset"' in log.read_text()
                                      for log in self.folder.glob("data/*/audit.log")), "the call")
            self.run_vplc("drain", self.plant, seen["primary"])
        self.assertIn("Still locked: c0", reset.result().stderr)

    def test_a_repeat_releases_no_later_lock_whatever_has_restarted(self):
        seen = {}
        self.wait_for(lambda: seen.update(self.status_of("line")) or not self.put_reset(seen),
                      "the reset")
        self.wait_until_sent(self.one, 11)

        self.end_field()
        refusal = self.run_vplc("reset", self.plant, "line", statuses=(1,))
        self.assertIn("Still locked: a, b", refusal.stderr)
        self.start_field()
        self.wait_for_locks("a", "b")
        self.assertEqual(self.put_reset(seen), ["a", "b"])

        hosts = ("host1", "host2", "host3")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in hosts:
                self.signal_host(host, number)
        for host in hosts:
            self.start("host", self.plant, host)
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "--lost")
        self.wait_for_locks("a", "b")
        self.assertEqual(self.put_reset(seen), ["a", "b"])
        self.assert_locked("a", self.one)

        self.reset("line")
        self.wait_until_sent(self.one, 11)
