"""The hosts' lists of named tokens, through new disks, replaced hosts and hosts that are behind."""

import os
import shutil
import signal

from known_bug import known_bug
from access.test_access import HOSTS, TokenCase
from plant_case import own_network


class ListCase(TokenCase):
    def setUp(self):
        super().setUp()
        # Not with `vplc up`, which would start a host that a deploy adds.
        self.start("field", self.plant, "field")
        self.bring_back(*HOSTS)
        self.wait_until_whole()
        # A host says that it does not know a token only once it has caught up.
        for host in HOSTS:
            self.wait_for_answer(host, "vplc_" + "0" * 64, 401)

    def list_of(self, host):
        file = self.folder / "data" / host / "tokens.json"
        return file.read_text() if file.exists() else ""

    def kill(self, *hosts):
        for host in hosts:
            self.signal_host(host, signal.SIGKILL)
        self.wait_for(lambda: not any(self.call(host, "") for host in hosts), "their end")

    def bring_back(self, *hosts, empty=False):
        for host in hosts:
            if empty:
                shutil.rmtree(self.folder / "data" / host)
                self.forget_notes(host)
            self.start("host", self.plant, host)
        for host in hosts:
            self.wait_for_answer(host, "", 401)

    def revoke(self, holder, statuses=(0,)):
        return self.run_vplc("token", self.plant, "revoke", holder, statuses=statuses)

    def revoke_from_a_desk(self, holder):
        """No host reads the keys folder of that machine."""
        self.revoke(holder)
        (self.folder / "keys/revoked.json").unlink()


class NewDisksTest(ListCase):
    def answer_once_all_hosts_have_old_folders(self, revoke):
        token = self.issue("leaver")
        self.wait_for(lambda: all("leaver" in self.list_of(host) for host in HOSTS), "the lists")
        old = {host: self.list_of(host) for host in HOSTS}
        revoke("leaver")
        self.kill(*HOSTS)
        for host, text in old.items():
            (self.folder / "data" / host / "tokens.json").write_text(text)
        self.bring_back(*HOSTS)
        answers = []
        self.wait_for(lambda: answers.append(self.call("host1", token))
                      or answers[-1] in (200, 401), "a verdict")
        return answers[-1]

    def test_a_token_stays_revoked_when_all_hosts_get_old_folders(self):
        self.assertEqual(self.answer_once_all_hosts_have_old_folders(self.revoke), 401)

    def test_so_does_one_that_was_revoked_from_a_desk(self):
        self.assertEqual(self.answer_once_all_hosts_have_old_folders(self.revoke_from_a_desk), 401)

    def test_so_it_does_where_hosts_cannot_write_to_their_keys(self):
        for host in HOSTS:
            (self.folder / f"keys/revoked-{host}.json").mkdir()
        self.assertEqual(self.answer_once_all_hosts_have_old_folders(self.revoke_from_a_desk), 401)

    def test_disks_are_replaced_in_turn_while_no_token_is_used(self):
        leaver, stayer = self.issue("leaver"), self.issue("stayer")
        self.signal_host("host3", signal.SIGSTOP)
        self.revoke_from_a_desk("leaver")
        self.signal_host("host3", signal.SIGCONT)
        for host in HOSTS:
            self.kill(host)
            self.bring_back(host, empty=True)
            self.wait_for(lambda: '"blank":false' in self.list_of(host), "it to fetch the list")
        for host in HOSTS:
            self.refuses(host, leaver)
            self.wait_for_answer(host, stayer, 200)

    def test_a_host_that_missed_it_does_not_teach_two_empty_ones(self):
        leaver = self.issue("leaver")
        self.wait_for(lambda: '["host1","host2"]' in self.list_of("host3"), "a comparison")
        self.kill("host3")
        self.revoke_from_a_desk("leaver")
        self.kill("host1", "host2")
        self.bring_back("host1", "host2", empty=True)
        self.bring_back("host3")
        for host in HOSTS:
            self.wait_for(lambda: "leaver" in self.list_of(host), "the old list")
            self.refuses(host, leaver, 503)
        self.revoke("leaver")
        self.run_vplc("token", self.plant, "trust")
        self.wait_for_answer("host1", self.issue("stayer"), 200)
        self.refuses("host1", leaver)

    def test_revoke_fails_while_the_holder_may_have_an_unseen_token(self):
        self.issue("anna")
        self.revoke("anna")
        self.kill("host3")
        (self.folder / "anna").unlink()
        second = self.issue("anna")
        self.kill("host1", "host2")
        self.bring_back("host1", empty=True)
        self.bring_back("host3")
        self.assertIn("there may be another", self.revoke("anna", statuses=(1,)).stderr)
        self.bring_back("host2")
        self.revoke("anna")
        for host in HOSTS:
            self.refuses(host, second)


class LostRevocationCase(ListCase):
    def lose_revocation(self, before_restart=lambda: None):
        """Afterwards only host2 has it, and that is down."""
        leaver = self.issue("leaver")
        old = self.list_of("host1")
        self.kill("host3")
        self.revoke_from_a_desk("leaver")
        self.kill("host1", "host2")
        self.put_machine_back("host1", old)
        before_restart()
        self.bring_back("host1", "host3")
        return leaver


class TrustTest(LostRevocationCase):
    def test_it_keeps_what_was_revoked_from_another_machine(self):
        leaver = self.lose_revocation()
        self.run_vplc("token", self.plant, "trust")
        for host in ("host1", "host3"):
            self.refuses(host, leaver)

    def test_a_host_that_returns_brings_no_token_back(self):
        self.kill("host3")
        unseen = self.issue("unseen")
        self.kill("host1", "host2")
        self.bring_back("host1", empty=True)
        self.bring_back("host3")
        self.run_vplc("token", self.plant, "trust")
        later = self.issue("later")
        self.bring_back("host2")
        for host in HOSTS:
            self.wait_for(lambda: "unseen" in self.list_of(host), "its list")
            self.refuses(host, unseen)
            self.wait_for_answer(host, later, 200)

    def test_it_is_not_needed_after_a_restart_beside_a_dead_host(self):
        token = self.issue("anna")
        self.kill("host3", "host2")
        self.bring_back("host2")
        with known_bug("kb23-restart-beside-dead-host-stops-tokens", "200 not found in .503"):
            self.assertIn(200, [self.call("host2", token) for _ in range(20)])

    def test_nor_is_it_where_disks_are_trusted(self):
        self.run_vplc("deploy", self.plant)
        self.rewrite_plant("trust_disks = true\n" + self.plant.read_text())
        self.run_vplc("deploy", self.plant)
        token, revoked = self.issue("anna"), self.issue("ben")
        self.kill("host3")
        self.revoke_from_a_desk("ben")
        self.kill("host2")
        self.bring_back("host2")
        self.wait_for_answer("host2", token, 200)
        self.assertEqual(self.call("host2", revoked), 401)

    def test_with_too_few_hosts_it_revokes_nothing(self):
        token = self.issue("anna")
        self.kill("host2", "host3")
        self.run_vplc("token", self.plant, "trust", statuses=(1,))
        self.bring_back("host2", "host3")
        self.wait_for_answer("host1", token, 200)


class LoneHostTest(TokenCase):
    def write_plant(self):
        super().write_plant()
        text = self.plant.read_text()
        others, controller = text.index('[[host]]\nname = "host2"'), text.index("[[controller]]")
        text = text[:others] + text[controller:]
        self.plant.write_text(text.replace("period =", "standbys = 0\nperiod ="))

    def put_an_old_list_back(self):
        self.start("host", self.plant, "host1")
        self.wait_for_answer("host1", "", 401)
        leaver, stayer = self.issue("leaver"), self.issue("stayer")
        file = self.folder / "data/host1/tokens.json"
        old = file.read_text()
        self.run_vplc("token", self.plant, "revoke", "leaver")
        self.signal_host("host1", signal.SIGKILL)
        self.wait_for(lambda: not self.processes(), "its end")
        self.put_machine_back("host1", old)
        return leaver, stayer

    def test_an_old_disk_does_not_bring_a_token_back(self):
        leaver, stayer = self.put_an_old_list_back()
        self.start("host", self.plant, "host1")
        self.refuses("host1", leaver)
        self.wait_for_answer("host1", stayer, 200)

    def test_only_named_tokens_wait_while_the_revocations_hang(self):
        leaver, stayer = self.put_an_old_list_back()
        file = self.folder / "keys/revoked.json"
        revocations = file.read_text()
        file.unlink()
        os.mkfifo(file)
        self.start("host", self.plant, "host1")
        self.wait_for_answer("host1", (self.folder / "keys/operate.token").read_text().strip(), 200)
        self.refuses("host1", leaver, 503)
        file.write_text(revocations)
        self.refuses("host1", leaver)
        self.wait_for_answer("host1", stayer, 200)


class ReplacedHostTest(ListCase):
    def test_tokens_work_before_the_new_host_is_up(self):
        token = self.issue("anna")
        for host in HOSTS:
            self.wait_for_answer(host, token, 200)
        self.run_vplc("drain", self.plant, "host3")
        self.rewrite_plant(
            self.plant.read_text().replace("host3", "host4").replace(".3:4100", ".4:4100")
        )
        self.run_vplc("deploy", self.plant)
        # A lease from before the deploy does not cover this one.
        later = self.issue("bert")
        for host in ("host1", "host2"):
            self.wait_for_answer(host, later, 200)


class GrowthTest(ListCase):
    def test_a_revocation_waits_for_most_of_the_old_hosts_until_they_have_the_growth(self):
        self.run_vplc("deploy", self.plant)
        token = self.issue("anna")
        self.issue("bert")
        for host in HOSTS[1:]:
            self.signal_host(host, signal.SIGSTOP)
        newcomers = [f"host{number}" for number in range(4, 8)]
        self.rewrite_plant(self.plant.read_text() + "".join(
            f'[[host]]\nname = "{name}"\naddress = "{own_network(self.folder)}{name[-1]}:4100"\n'
            for name in newcomers))
        self.try_vplc("deploy", self.plant)
        self.bring_back(*newcomers)
        self.wait_for(lambda: "host2, host3 may have missed" in self.revoke("anna", (1,)).stderr,
                      "the newcomers to catch up")
        for host in HOSTS[1:]:
            self.signal_host(host, signal.SIGCONT)
        self.wait_for(lambda: self.revoke("anna", (0, 1)).returncode == 0, "the revocation")
        self.refuses("host2", token)
        self.wait_for(lambda: '"earlier":[]' in self.list_of("host1"), "the old hosts to follow")
        self.kill("host2", "host3")
        self.revoke("bert")
