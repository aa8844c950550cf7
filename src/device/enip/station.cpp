#include "device/enip/station.hpp"

#include <fmt/core.h>

#include "device/enip/messages.hpp"
#include "device/sockets.hpp"

namespace vplc::enip {
namespace {

using device::own_ip_towards;

os::Descriptor io_socket(std::uint32_t ip, std::uint16_t port = kIoPort) {
  os::Descriptor socket = device::udp_socket();
  device::set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  device::set_option(socket, IPPROTO_IP, IP_TOS, kScheduledTraffic);
  // Packets that may not be split need no id, which takes a hash.
  device::set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, int{IP_PMTUDISC_PROBE});
  device::bind_to(socket, {ip, port});
  return socket;
}

}  // namespace

Station::Station(std::uint32_t ip, std::string interface, const std::optional<net::Route>& route)
    : ip_(ip),
      interface_(std::move(interface)),
      strays_(make_table(io_socket(ip), Instant::min())) {
  // Last, since it would stall the thread if a later failure ended it.
  if (route) moving_.emplace(ip, *route);
}

std::shared_ptr<device::Table> Station::make_table(os::Descriptor socket, Instant now) {
  const auto key = [](std::uint64_t peer) { return device::address_of(peer).ip; };
  const auto strays = [this](const device::Frame& frame, Instant read_at) {
    const std::uint32_t sender = device::address_of(frame.peer).ip;
    if (is_knock(frame.bytes)) answer_knock(sender, read_at);
    return is_knock(frame.bytes);
  };
  return std::make_shared<device::Table>(device::frames_over(std::move(socket)), key, strays, now);
}

bool Station::stay_on(const net::Route& route) {
  moving_.value().stay_on(route);
  return std::exchange(interface_, route.interface) != route.interface;
}

std::shared_ptr<Ear> Station::ear_for(std::uint32_t adapter, std::uint32_t group, Duration watchdog,
                                      Instant now) {
  std::shared_ptr<Ear> ear = ears_[{adapter, group}].lock();
  if (!ear) {
    std::erase_if(ears_, [](const auto& each) { return each.second.expired(); });
    ear = std::make_shared<Ear>(adapter, group, interface_, watchdog, now);
    ears_[{adapter, group}] = ear;
  }
  ear->set_watchdog(watchdog);
  return ear;
}

void Station::knock(Instant now) {
  if (!knocker_.is_due(now)) return;
  if (knocker_.take_answer()) return knocker_.knock(ip_, now);
  try {
    // This machine's own address may have changed.
    const std::uint32_t own_ip = own_ip_towards(ip_);
    // This host may have missed the word that the address has moved.
    if (moving_) moving_->seek(own_ip, now + kKnockEvery);
    knocker_.socket = io_socket(own_ip);
    os::checked(device::connect_to(knocker_.socket, {ip_, 0}), "route");
  } catch (const std::system_error&) {
    knocker_.socket = {};
  }
  knocker_.knock(ip_, now);
}

void Station::answer_knock(std::uint32_t host, Instant now) {
  if (now >= lease_) return;
  const auto odd =
      std::ranges::find_if(users_, [](const auto& user) { return user.second != kIoPort; });
  const std::uint16_t wanted = odd == users_.end() ? kIoPort : odd->second;
  if (std::exchange(door_port_, wanted) != wanted) door_.socket = {};
  // Another program may have that port here.
  for (const std::uint16_t port : {wanted, std::uint16_t{0}}) {
    try {
      if (!door_.socket) door_.socket = io_socket(ip_, port);
    } catch (const std::system_error&) {
      continue;
    }
  }
  door_.answer(host, now);
}

Station::User::User(Station& station, std::uint32_t adapter, device::Row& row, Instant now)
    : station_(station), row_(row), table_(station.shared_.lock()) {
  if (!table_ && !station.interface_.empty()) {
    // Of the sockets at one address, the kernel prefers those that name the interface, and then the
    // newest. So on loopback too it passes over a standby's, and those of a primary that is frozen.
    os::Descriptor socket = io_socket(ip());
    setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, station.interface_.data(),
               station.interface_.size());
    station.shared_ = table_ = station.make_table(std::move(socket), now);
  }
  place_ = station.users_.emplace(adapter, kIoPort);
  // An adapter's first inputs can overtake its answer to Forward_Open.
  (table_ ? table_ : station.strays_)->add(adapter, row);
}

Station::User::~User() {
  if (table_) table_->remove(row_);
  station_.strays_->remove(row_);
  station_.users_.erase(place_);
}

void Station::User::open(Instant now) {
  if (!station_.interface_.empty()) return;
  os::Descriptor socket = io_socket(ip());
  // Port 0 matches any, and an adapter may send from any.
  os::checked(device::connect_to(socket, {place_->first, 0}), "route");
  table_ = station_.make_table(std::move(socket), now);
  table_->add(place_->first, row_);
}

void Station::User::close() {
  if (station_.interface_.empty()) table_.reset();
}

void Station::User::announce(Instant now, Instant unless_since) const {
  if (!station_.moving_ || station_.announced_at_ > unless_since) return;
  station_.moving_->ask_for(ip(), station_.lease_);
  station_.announced_at_ = now;
}

void Station::User::remind() const {
  if (station_.moving_) station_.moving_->ask_for(place_->first, station_.lease_);
}

void Station::User::await(device::Waits& waits, bool wakes_for_inputs, bool wakes_for_arp) const {
  if (table_ && wakes_for_inputs) waits.add(table_->frames().descriptor(), POLLIN);
  if (station_.moving_ && wakes_for_arp) waits.add(station_.moving_->descriptor(), POLLIN);
  if (station_.interface_.empty() && place_ == station_.users_.begin())
    waits.add(station_.strays_->frames().descriptor(), POLLIN);
}

std::uint64_t Station::User::step(device::Waits& waits, Instant lease, bool insists, Instant now) {
  station_.lease_ = std::max(station_.lease_, lease);
  const bool is_shared = !station_.interface_.empty();
  if (is_shared && insists && std::exchange(station_.read_at_, now) == now) return 0;
  if (station_.moving_ && (waits.take(station_.moving_->descriptor()) || insists))
    station_.moving_->answer(station_.lease_);
  std::uint64_t dropped = 0;
  if (!is_shared && waits.take(station_.strays_->frames().descriptor()))
    dropped += station_.strays_->read(now);
  // Its row may close it meanwhile.
  if (const std::shared_ptr table = table_;
      table && (waits.take(table->frames().descriptor()) || insists))
    dropped += table->read(now);
  return dropped;
}

Station& Stations::towards(std::uint32_t adapter, std::uint32_t originator) {
  if (originator == 0 || is_loopback({originator})) {
    const std::uint32_t ip = originator != 0 ? originator : own_ip_towards(adapter);
    return stations_.try_emplace({ip, 0}, ip, originator != 0 ? "lo" : "", std::nullopt)
        .first->second;
  }
  found_.erase({adapter, originator});
  const std::optional<net::Route> route = net::route_to(filters_.kernel(), adapter);
  if (!route) throw std::runtime_error("no network of this machine leads to it");
  const std::pair key(originator, route->interface_index);
  if (!stations_.contains(key) &&
      net::interface_towards(filters_.kernel(), originator) != key.second) {
    throw std::runtime_error(
        fmt::format("its 'originator' {} must be a spare address in the network of {}",
                    format_ip(originator), route->interface));
  }
  const auto [station, is_new] = stations_.try_emplace(key, originator, route->interface, route);
  // The rules that let the address in name the interface.
  if (is_new || station->second.stay_on(*route)) {
    filters_.also_renew([originator, way = *route](const os::Descriptor& kernel) {
      net::let_in(kernel, originator, way);
    });
  }
  return *(newest_[originator] = found_[{adapter, originator}] = &station->second);
}

Station* Stations::last_towards(std::uint32_t adapter, std::uint32_t originator) const {
  const auto found = found_.find({adapter, originator});
  return found != found_.end() ? found->second : nullptr;
}

Station* Stations::moving_at(std::uint32_t originator) const {
  const auto found = newest_.find(originator);
  return found != newest_.end() ? found->second : nullptr;
}

}  // namespace vplc::enip
