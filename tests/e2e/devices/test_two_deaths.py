"""No host is left that may write to the devices."""

from stock_line import HOSTS, StockLine


class TwoDeaths(StockLine):
    def assert_an_alarm_beside(self, place):
        self.reset_motor()
        hosts = self.hosts_of_copies("line")
        hosts += set(HOSTS) - set(hosts)
        self.assertNotIn("outputs_unknown", self.status_of("line"))
        hosts.pop(place)
        for host in hosts:
            self.hosts[host].kill()
        self.wait_for(lambda: self.status()["controllers"]["line"].get("outputs_unknown"), "alarm")

    def test_a_standby_that_survives_says_that_outputs_may_be_on(self):
        self.assert_an_alarm_beside(1)

    def test_so_does_a_tie_breaker(self):
        self.assert_an_alarm_beside(2)
