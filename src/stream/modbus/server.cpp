#include "stream/modbus/server.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <map>
#include <utility>

#include "net/tcp_port.hpp"
#include "stream/background.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMaxConnections = 32;
constexpr Duration kLookEvery = 100ms;
constexpr Duration kLookWhileOff = 500ms;
constexpr Duration kKeepFeedFor = 90s;

/// A panel's TCP sends a request again for minutes, and it would pass for new. So a connection does
/// not outlast two seconds of silence, nor a handshake three. Accepted sockets inherit this.
void end_connections_when_cut(const os::Descriptor& port) {
  constexpr int kSilenceMs = 1900;
  const auto set = [&](int level, int option, int value) {
    os::checked(setsockopt(port.get(), level, option, &value, sizeof value), "its keep-alive");
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceMs);
  set(IPPROTO_TCP, TCP_SYNCNT, 1);
}

}  // namespace

ModbusServer::ModbusServer(DescriptionSource description, std::string host_name)
    : description_(std::move(description)),
      host_name_(std::move(host_name)),
      thread_([this](const std::stop_token& stop) {
        enter_background("modbus");
        while (!stop.stop_requested()) contain("a Modbus connection", [&] { attend(stop); });
        for (ModbusSession& session : sessions_) session.close();
      }) {}

std::string ModbusServer::alarm() const {
  const std::scoped_lock lock(mutex_);
  return alarm_;
}

void ModbusServer::attend(const std::stop_token& stop) {
  if (!doors_.empty()) {
    std::vector<pollfd> watched;
    watched.reserve(doors_.size());
    for (const Door& door : doors_) watched.push_back({door.port.get(), POLLIN});
    poll(watched.data(), watched.size(), static_cast<int>(to_ms(kLookEvery)));
    for (Door& door : doors_) admit(door);
  }
  sessions_.remove_if([](const ModbusSession& session) { return session.ended(); });
  follow(description_());
  if (doors_.empty()) rest_until(os::now() + kLookWhileOff, stop);

  std::shared_ptr<ModbusFeed> unused;
  const std::scoped_lock lock(mutex_);
  if (os::now() - feed_used_at_ > kKeepFeedFor) unused.swap(feed_);
}

void ModbusServer::follow(const Description& description) {
  const plant::Plant& plant = *description.plant;
  const auto own = std::ranges::find(plant.hosts, host_name_, &plant::Host::name);
  // A closed port sends panels and balancers to a host that has the right map.
  const bool serves = !lateness_.is_lasting(description, os::now()) && own != plant.hosts.end() &&
                      plant.scada.modbus.port != 0;
  const Address wanted = serves ? Address{own->address.ip, plant.scada.modbus.port} : Address{};
  if (wanted == address_ && plant.networks == networks_ && (!doors_.empty() || !serves)) return;
  address_ = wanted;
  networks_ = plant.networks;
  doors_.clear();
  for (ModbusSession& session : sessions_) session.close();
  std::string alarm;
  try {
    const auto is_here = [&](const plant::Host& each) { return each.address.ip == wanted.ip; };
    const Instant now = os::now();
    std::vector<Door> doors;
    for (Address address : std::set{networks_.in(0, wanted), networks_.in(1, wanted)}) {
      if (!serves) break;
      os::Descriptor port =
          net::listen_on(address, std::ranges::count_if(plant.hosts, is_here) > 1, networks_);
      end_connections_when_cut(port);
      doors.push_back({address, std::move(port), now});
    }
    doors_ = std::move(doors);
  } catch (const std::system_error& error) {
    alarm = std::string("its Modbus server cannot listen: ") + error.what();
  }
  const std::scoped_lock lock(mutex_);
  alarm_ = alarm;
}

void ModbusServer::admit(Door& door) {
  // Those that were closed may still be at work, and are not to pile up.
  while (std::ssize(sessions_) < 2 * kMaxConnections) {
    const Instant now = os::now();
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    os::Descriptor socket(
        accept4(door.port.get(), reinterpret_cast<sockaddr*>(&peer), &size, SOCK_CLOEXEC));
    if (!socket && errno != EAGAIN) break;
    if (!socket) {
      door.empty_at = now;
      return;
    }
    // A panel that lost its power never closes its connection, so the idlest makes room.
    // It is one of the address that has the most, which can so crowd out only itself.
    const auto is_open = [](const ModbusSession& each) { return !each.closed(); };
    if (std::ranges::count_if(sessions_, is_open) >= kMaxConnections) {
      std::map<std::uint32_t, int> open;
      for (const ModbusSession& each : sessions_) open[each.panel()] += int{is_open(each)};
      std::ranges::min_element(sessions_, {}, [&](const ModbusSession& each) {
        return std::tuple(each.closed(), -open[each.panel()], each.used_at());
      })->close();
    }
    // A panel is the same on both networks, so a late start by one cannot undo its stop by the
    // other.
    sessions_.emplace_back(
        std::move(socket),
        networks_.in(0, Address{ntohl(peer.sin_addr.s_addr), ntohs(peer.sin_port)}), door.address,
        door.empty_at, description_, std::bind_front(&ModbusServer::feed, this));
  }
  os::sleep_until(os::now() + kLookEvery / 10);
}

std::shared_ptr<ModbusFeed> ModbusServer::feed(std::shared_ptr<const plant::Plant> plant) {
  std::shared_ptr<ModbusFeed> outdated;
  const std::scoped_lock lock(mutex_);
  if (!feed_ || !feed_->follow(plant)) {
    const auto in_effect = [description = description_] { return description().plant; };
    outdated =
        std::exchange(feed_, std::make_shared<ModbusFeed>(std::move(plant), in_effect, feed_));
  }
  feed_used_at_ = os::now();
  return feed_;
}

}  // namespace vplc::stream
