"""Open bugs of ids, tokens and certificates."""

from concurrent.futures import ThreadPoolExecutor

from calls.test_order import OrderCase
from known_bug import known_bug


class CallsTest(OrderCase):
    def test_a_repeat_is_known_after_many_other_changes(self):
        self.up()
        key = self.run_vplc("id", self.plant, "line").stdout.strip()
        write = ("write", self.plant, "line", "Target", "1", "--id", key)
        self.run_vplc(*write)
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(lambda _: self.make("PUT", "tags/Speed", "1"), range(500)))
        with known_bug("repeat-is-forgotten-soon", "too many changes"):
            repeat = self.try_vplc(*write)
            self.assertEqual(repeat.returncode, 0, repeat.stderr)
