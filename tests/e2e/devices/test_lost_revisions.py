"""A field whose etcd or revisions folder is put back or emptied."""

import shutil
import time

from devices.behind_case import OLD_FIELD, BehindCase
from devices.test_safe_outputs import ON, PATIENT_WATCHDOG


class LostRevisionsTest(BehindCase):
    def back_up_etcd(self) -> None:
        self.etcd.kill()
        self.etcd.wait()
        shutil.copytree(self.folder / "etcd0", self.folder / "backup")
        (self.etcd,) = self.start_etcd()

    def restore_etcd(self, *options: str) -> None:
        self.etcd.kill()
        self.etcd.wait()
        shutil.rmtree(self.folder / "etcd0")
        (self.folder / "backup").rename(self.folder / "etcd0")
        (self.etcd,) = self.start_etcd(*options)

    def test_a_restart_after_a_restore_of_etcd_leaves_a_device_that_has_moved(self) -> None:
        self.start_and_deploy()
        self.back_up_etcd()
        (self.folder / "at-home.toml").write_text(self.plant.read_text())
        self.move_west(OLD_FIELD)
        log = self.folder / "errors.log"
        self.wait_for(lambda: time.monotonic() > self.device.written_at + 2, "its end")
        self.assertIn("field has the couplers of revision", log.read_text())
        self.restore_etcd()
        self.assertEqual(self.interrupt(self.field), 0)
        self.run_vplc("check", self.folder / "at-home.toml")
        # This puts back the copy that commands share.
        self.status()
        field = self.start("field", self.plant, "field")
        self.assert_left_alone(self.device)
        self.assertEqual(self.interrupt(field), 0)

    def test_so_it_does_if_the_field_was_down_for_the_move(self) -> None:
        self.start_and_deploy()
        self.back_up_etcd()
        at_home = self.folder / "at-home.toml"
        at_home.write_text(self.plant.read_text())
        self.run_vplc("stop", self.plant, "line")
        self.assertEqual(self.interrupt(self.field), 0)
        self.move_west(OLD_FIELD)
        self.restore_etcd()
        self.run_vplc("check", at_home)
        self.start("field", self.plant, "field")
        self.assert_left_alone(self.device)

    def restore_and_start_the_old_field_alone(self) -> None:
        self.start_and_deploy()
        self.back_up_etcd()
        shutil.copytree(self.folder / "keys", self.folder / "old-keys")
        at_home = self.folder / "at-home.toml"
        at_home.write_text('keys = "old-keys"\ncache = "old-cache"\n' + self.plant.read_text())
        self.run_vplc("stop", self.plant, "line")
        self.assertEqual(self.interrupt(self.field), 0)
        self.move_west(OLD_FIELD)
        self.start("field", self.plant, "west")
        self.run_vplc("resume", self.plant, "line")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")
        self.wait_until_whole()
        for host in self.hosts:
            host.terminate()
        for host in self.hosts:
            host.wait()
        self.restore_etcd()
        served = self.log().count("is in service")
        self.start("field", at_home, "field")
        self.wait_for(lambda: self.log().count("is in service") > served, "the old field")

    def test_hosts_that_start_after_a_restore_drive_nothing_until_the_old_field_lets_go(self):
        self.edit(self.watchdog, PATIENT_WATCHDOG)
        self.restore_and_start_the_old_field_alone()
        self.wait_for(lambda: self.device.outputs() != ON, "safe values")
        self.start_hosts()
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")
        on_at = time.monotonic()
        self.assert_still_served(self.device)
        self.assertLess(self.device.off_at, on_at)

    def test_they_do_not_wait_for_good_if_the_restored_etcd_is_full(self) -> None:
        self.back_up_etcd()
        self.start_and_deploy()
        for host in self.hosts:
            host.terminate()
        for host in self.hosts:
            host.wait()
        self.wait_for(lambda: self.device.outputs() != ON, "safe values")
        self.restore_etcd("--quota-backend-bytes", "1")
        self.start_hosts()
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")

    def test_a_field_that_no_primary_has_spoken_to_lets_go_when_it_loses_etcd(self) -> None:
        self.start("field", self.plant, "field")
        self.wait_for(lambda: "is in service" in self.log(), "its device")
        self.etcd.kill()
        self.assert_left_alone(self.device)

    def test_so_it_does_after_a_revisions_folder_is_put_back(self) -> None:
        self.edit(self.place_etcd(self.ip), 'revisions = "revisions"\n')
        self.start_and_deploy()
        at_home = self.folder / "at-home.toml"
        at_home.write_text(self.plant.read_text())
        self.move_west(OLD_FIELD)
        self.wait_for(lambda: time.monotonic() > self.device.written_at + 2, "its end")
        self.assertEqual(self.interrupt(self.field), 0)
        for name in ("2.json", "3.json"):
            (self.folder / "revisions" / name).unlink()
        self.run_vplc("check", at_home)
        self.start("field", self.plant, "field")
        self.assert_left_alone(self.device)

    def test_a_restart_with_an_emptied_etcd_goes_by_its_file_only_without_its_copy(self) -> None:
        own = self.folder / "own.toml"
        own.write_text(self.plant.read_text())
        self.back_up_etcd()
        self.start_and_deploy()
        self.move_west(OLD_FIELD)
        self.wait_for(lambda: time.monotonic() > self.device.written_at + 2, "its end")
        # Hosts that ran on would tell the field of the loss, as soon as they had noticed it.
        for host in self.hosts:
            self.assertEqual(self.interrupt(host), 0)
        self.restore_etcd()
        self.assertEqual(self.interrupt(self.field), 0)
        self.run_vplc("check", own)
        log = self.folder / "errors.log"
        said = log.read_text().count("ends at revision 0")
        self.device.written_at = 0.0
        own.write_text(own.read_text() + "# Edited.\n")
        field = self.start("field", own, "field")
        self.wait_for(lambda: self.device.written_at or
                      log.read_text().count("ends at revision 0") > said, "its verdict")
        self.assertEqual(self.interrupt(field), 0)
        self.assertEqual(self.device.written_at, 0.0)
        shutil.rmtree(self.folder / "data" / "field-field" / "revisions")
        self.start("field", own, "field")
        self.wait_for(lambda: self.device.written_at, "a request")

    def test_it_goes_by_an_older_file_once_the_whole_plant_begins_afresh(self) -> None:
        own = self.folder / "own.toml"
        own.write_text(self.plant.read_text())
        self.back_up_etcd()
        self.start_and_deploy()
        self.move_west(OLD_FIELD)
        self.wait_for(lambda: time.monotonic() > self.device.written_at + 2, "its end")
        for process in (*self.hosts, self.field):
            self.assertEqual(self.interrupt(process), 0)
        self.restore_etcd()
        shutil.rmtree(self.folder / "data")
        self.run_vplc("check", own)
        self.device.written_at = 0.0
        self.start("field", own, "field")
        for number in (1, 2, 3):
            self.start("host", own, f"host{number}")
        late = time.monotonic() + 2
        self.wait_for(lambda: self.device.written_at > late, "a later request")

    def test_it_takes_over_the_copy_that_an_earlier_release_kept(self) -> None:
        self.start_and_deploy()
        self.wait_for(lambda: "couplers of revision 1" in self.log(), "the revision")
        self.assertEqual(self.interrupt(self.field), 0)
        copy = self.folder / "data" / "field-field" / "revisions" / "newest.json"
        (self.folder / "cut-off-cache").mkdir()
        former = copy.rename(self.folder / "cut-off-cache" / "revision-of-field.json")
        self.start_cut_off()
        self.wait_for(lambda: f"going by revision 1 in {copy}" in self.log(), "its copy")
        self.assertFalse(former.exists())

    def test_it_goes_back_with_etcd_only_once_the_hosts_have(self) -> None:
        self.start_and_deploy()
        self.back_up_etcd()
        for host in self.hosts:
            self.assertEqual(self.interrupt(host), 0)
        shutil.copytree(self.folder / "data", self.folder / "old-data")
        self.start_hosts()
        self.run_vplc("resume", self.plant, "--lost", statuses=(0, 1))
        self.wait_until_whole()
        _, lamps = self.add_lamps()
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: lamps.written_at, "a request to the new coupler")
        self.restore_etcd()
        self.assertEqual(self.interrupt(self.field), 0)
        self.start("field", self.plant, "field")
        late = time.monotonic() + 2
        self.wait_for(lambda: lamps.written_at > late, "a later request")

        for host in self.hosts:
            host.kill()
            host.wait()
        shutil.rmtree(self.folder / "data")
        (self.folder / "old-data").rename(self.folder / "data")
        self.start_hosts()
        self.wait_for(lambda: all(each["up"] for each in self.status()["hosts"].values()), "hosts")
        self.wait_for_state("lost")
        self.assertIn("older copies", self.run_vplc("resume", self.plant, "line",
                                                    statuses=(1,)).stderr)
        self.run_vplc("resume", self.plant, "line", "--start", "--force")
        log = self.folder / "errors.log"
        self.wait_for(lambda: time.monotonic() > lamps.written_at + 2, "its end")
        self.wait_for(lambda: "couplers of revision 1" in log.read_text().split("staying")[-1],
                      "the older revision")
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")
