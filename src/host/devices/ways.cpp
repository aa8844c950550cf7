#include "host/devices/ways.hpp"

#include "device/orders.hpp"

namespace vplc::host {
namespace {

/// That takes two routine tests.
constexpr Duration kFailedAfter = std::chrono::seconds(3);
constexpr Duration kLongestHandshake = std::chrono::milliseconds(100);

}  // namespace

Ways::Ways(const std::vector<NamedAddress>& addresses, bool loopback, Duration most_patience)
    : loopback_(loopback), most_patience_(most_patience) {
  for (const NamedAddress& address : addresses) ways_.push_back({plant::AwaitedAddress(address)});
}

std::optional<Address> Ways::address_of(Way& way, Instant now) {
  if (!way.address.is_known(now)) {
    obstacle_ = "its name has no address";
  } else if (loopback_ && !is_loopback(way.address.get())) {
    obstacle_ = "a host at a loopback address drives no device beyond 127.0.0.0/8";
  } else {
    return way.address.get();
  }
  return std::nullopt;
}

bool Ways::take_move() {
  Way& way = ways_[in_use_];
  const std::uint32_t last = std::exchange(way.last_ip, way.address.get().ip);
  return last != 0 && last != way.last_ip;
}

void Ways::begin_test(device::Filters& filters, Means means, Instant now, bool spare) {
  tested_at_ = now;
  for (Way& way : ways_) {
    if (spare && &way == &ways_[in_use_]) {
      way.unreached_since = kNever;
      continue;
    }
    way.doubt(now);
    try {
      const std::optional<Address> address = address_of(way, now);
      if (!address) continue;
      way.means = means;
      if (means != Means::connection) {
        way.has_echoed = false;
        way.ping.emplace(address->ip).send(now);
      }
      if (means != Means::ping) way.test.emplace(filters, *address);
    } catch (const std::system_error&) {
      way.test.reset();
    }
  }
}

void Ways::end_test(Instant now) {
  decided_at_ = kNever;
  for (Way& way : ways_) {
    // A thread that is behind has answers that it has not read. They must cost no connection.
    way.take_echo(now);
    if (way.test && !way.take_connection() && now - tested_at_ >= kLongestHandshake)
      way.takes_only_pings = way.has_echoed.value_or(false);
    way.test.reset();
    way.ping.reset();
    way.is_reached = false;
  }
}

bool Ways::is_testing() const {
  return (!is_decided() && decided_at_ != kNever) ||
         std::ranges::any_of(ways_, [](const Way& way) { return way.test || way.ping; });
}

void Ways::await(device::Waits& waits) const {
  if (!is_decided()) waits.until(decided_at_);
  for (const Way& way : ways_) {
    if (way.test) waits.add(way.test->descriptor(), POLLOUT);
    if (way.ping) waits.add(way.ping->descriptor(), POLLIN);
  }
}

bool Ways::take_result(Way& way, device::Waits& waits, Instant now) {
  if (way.ping && waits.take(way.ping->descriptor()) && way.take_echo(now) &&
      way.means == Means::ping) {
    return way.is_reached = true;
  }
  if (!way.test || !waits.take(way.test->descriptor())) return false;
  try {
    if (!way.test->is_made()) return false;
    obstacle_ = way.test->obstacle();
    way.is_reached = obstacle_.empty();
  } catch (const std::system_error&) {
    way.is_reached = false;
  }
  way.take_echo(now);
  way.takes_only_pings = !way.is_reached && way.has_echoed.value_or(false);
  way.test.reset();
  way.ping.reset();
  return true;
}

bool Ways::Way::take_connection() try {
  if (!test->is_made()) return false;
  takes_only_pings = false;
  return true;
} catch (const std::system_error&) {
  return false;
}

bool Ways::Way::take_echo(Instant now) {
  if (!ping || !ping->receive(now)) return false;
  ping.reset();
  has_echoed = true;
  return true;
}

bool Ways::follow_test(device::Waits& waits, Instant now) {
  for (Way& way : ways_) {
    if (!take_result(way, waits, now) || !way.is_reached) continue;
    const Instant long_ago = now - device::kShortestReboot;
    if (std::exchange(way.unreached_since, kNever) <= long_ago) way.dark_from = long_ago;
    const Duration took = now - tested_at_;
    way.usual = std::max(std::min(took, most_patience_), way.usual * 15 / 16);
    decided_at_ = std::min(decided_at_, tested_at_ + std::max(2 * took, patience()));
  }
  if (ways_[in_use_].is_reached || now >= decided_at_) decided_at_ = Instant::min();
  return std::ranges::any_of(ways_, &Way::is_reached);
}

bool Ways::change_over() {
  const auto reached = std::ranges::find(ways_, true, &Way::is_reached);
  if (ways_[in_use_].is_reached || reached == ways_.end()) return false;
  in_use_ = reached - ways_.begin();
  take_move();
  return true;
}

bool Ways::Way::has_failed(Instant now) const {
  return unreached_since <= now - kFailedAfter;
}

std::optional<std::size_t> Ways::failed_spare(Instant now) const {
  const std::size_t spare = 1 - in_use_;
  if (spare == ways_.size() || !ways_[spare].has_failed(now)) return std::nullopt;
  return spare;
}

}  // namespace vplc::host
