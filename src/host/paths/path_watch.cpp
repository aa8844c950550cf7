#include "host/paths/path_watch.hpp"

#include <fmt/core.h>

#include <random>

#include "net/path_probe.hpp"
#include "plant/keys/keys.hpp"
#include "replica/io/reach.hpp"

namespace vplc::host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRound = 1s;
/// Probes go out in small groups, so that their answers make no burst and fit any socket.
constexpr std::size_t kProbedAtOnce = 16;
constexpr Duration kPause = 5ms;
constexpr int kMostReads = 64;
/// So the whole plant sends about ten beacons a second on each network, however large it is.
constexpr std::size_t kBeaconsInARound = 10;
constexpr int kTriesForAPort = 20;
constexpr int kBackgroundNice = 10;
constexpr std::array kNeither{false, false};

}  // namespace

PathWatch::PathWatch(const Networks& networks, Address own, std::function<Brief()> brief)
    : networks_(networks),
      own_(own),
      brief_(std::move(brief)),
      envelope_{.session = std::random_device{}(), .version = wire::kCouplerProtocol} {
  open_sockets();
  if (!is_loopback(own)) cabling_.emplace(networks, own);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    os::set_up_thread({.name = "vplc-paths", .nice = kBackgroundNice});
    while (!stop.stop_requested()) run_round(stop);
  });
}

PathWatch::~PathWatch() {
  thread_.request_stop();
  wakeup_.ring();
}

PathHealth PathWatch::health() const {
  const std::scoped_lock lock(mutex_);
  return book_.health();
}

void PathWatch::open_sockets() {
  const net::SocketOptions options{
      .offload = false, .urgent = false, .buffer_bytes = 128 << 10, .networks = networks_};
  for (int tries = 1;; ++tries) {
    sockets_.clear();
    const Address first =
        sockets_.emplace_back(Address{networks_.in(0, own_.ip)}, options).address();
    try {
      sockets_.emplace_back(networks_.in(1, first), options);
      return;
    } catch (const std::system_error&) {
      if (tries == kTriesForAPort) throw;
    }
  }
}

void PathWatch::run_round(const std::stop_token& stop) {
  const auto listen_after = [&](Duration time) {
    for (const Instant end = os::now() + time; os::now() < end && !stop.stop_requested();)
      wakeup_.wait(end);
    listen();
  };
  const Brief brief = brief_();
  choose(brief);
  number_ = std::random_device{}();
  // By controller and group. One hail serves them all, since each gets every one.
  std::map<std::pair<std::uint32_t, std::size_t>, std::uint64_t> listeners;
  const auto listeners_with = [&](const Peer& peer) -> std::uint64_t& {
    return listeners[{peer.controller, peer.post / wire::kPostsPerGroup}];
  };
  for (const auto& [ip, asked] : asked_) {
    if (asked.listens) listeners_with(asked.peer) |= bit(asked.peer.post);
  }
  for (std::size_t count = 0; const auto& [ip, asked] : asked_) {
    const Peer& peer = asked.peer;
    const std::uint64_t posts =
        asked.listens ? std::exchange(listeners_with(peer), 0) : bit(peer.post);
    for (const std::size_t network : {0, 1}) {
      probe(asked, network, brief.tests_full_packets);
      if (!peer.group || posts == 0) continue;
      send(asked, asked.listens ? *peer.group : peer.address, network,
           wire::Hail{posts, asked.listens ? number_ : ~number_, sockets_[network].address()});
    }
    if (++count % kProbedAtOnce == 0) listen_after(kPause);
  }
  listen_after(kRound);
  PathBook::Round round;
  std::set<std::string> heard;
  for (const auto& [ip, asked] : asked_) {
    round[asked.name] = asked.answered;
    if (asked.is_heard) heard.insert(asked.name);
    if (!asked.listens) continue;
    const bool has_both = asked.answered == std::array{true, true};
    round[asked.name + " by multicast"] = has_both ? asked.answered_by_group : kNeither;
  }
  const net::Cabling cabling = check_cabling(brief);
  const std::scoped_lock lock(mutex_);
  book_.add(round, cabling, heard);
}

void PathWatch::choose(const Brief& brief) {
  std::map<std::uint32_t, std::vector<const Peer*>> machines;
  for (const Peer& peer : brief.peers) machines[networks_.in(0, peer.address.ip)].push_back(&peer);
  machines.erase(networks_.in(0, own_.ip));
  std::erase_if(asked_, [&](const auto& each) { return !machines.contains(each.first); });
  for (const auto& [ip, peers] : machines) {
    Asked& asked = asked_[ip];
    const bool was_silent = std::exchange(asked.answered, {}) == kNeither;
    if (was_silent) {
      ++asked.turn;
      asked.listens = false;
    }
    asked.answered_by_group = {};
    asked.is_heard = std::ranges::any_of(peers, &Peer::is_heard);
    while (was_silent && asked.is_heard && !peers[asked.turn % peers.size()]->is_heard)
      ++asked.turn;
    asked.peer = *peers[asked.turn % peers.size()];
    if (!asked.peer.is_host())
      asked.key = plant::derive_coupler_key(brief.coupler_key, asked.peer.controller);
    const auto host = std::ranges::find_if(peers, &Peer::is_host);
    asked.name = host != peers.end() ? (*host)->name
                                     : fmt::format("segment {} of {}",
                                                   format_ip(peers[0]->address.ip), peers[0]->name);
  }
}

void PathWatch::probe(const Asked& asked, std::size_t network, bool is_long) {
  net::UdpSocket& socket = sockets_[network];
  const Peer& peer = asked.peer;
  if (peer.is_host())
    return socket.send(std::array{net::PathProbe{.number = number_}.to(peer.address, is_long)});
  send(asked, peer.address, network,
       wire::Frame{.scan = {.cycle = replica::Reach::kCycle}, .primary = socket.address()});
}

void PathWatch::send(const Asked& asked, Address to, std::size_t network, const auto& message) {
  const Peer& peer = asked.peer;
  wire::Datagram datagram{};
  wire::Writer writer(datagram.payload_room());
  wire::write_parcel(writer, peer.controller, message);
  envelope_.key_name = peer.controller;
  envelope_.destination = to;
  envelope_.advance();
  wire::seal(datagram, writer.written().size(), envelope_, asked.key);
  sockets_[network].send({&datagram, 1});
}

void PathWatch::listen() {
  for (const std::size_t network : {0, 1}) {
    for (int reads = 0; reads < kMostReads; ++reads) {
      for (const net::Received& datagram : sockets_[network].receive(buffer_))
        hear(datagram, network);
      if (sockets_[network].drained()) break;
    }
  }
}

void PathWatch::hear(const net::Received& datagram, std::size_t network) {
  if (net::PathProbe::read(net::PathProbe::kEcho, datagram.bytes) == number_) {
    const auto found = asked_.find(networks_.in(0, datagram.source.ip));
    if (found != asked_.end()) found->second.answered[network] = true;
  }
  const std::optional<wire::Envelope> envelope = wire::read_envelope(datagram.bytes);
  // The twin of an answer says nothing of the way there.
  if (!envelope || envelope->destination != sockets_[network].address()) return;
  wire::Reader reader(wire::payload_of(datagram.bytes));
  const wire::Parcel parcel = wire::read_parcel(reader);
  const auto answer = wire::decode<wire::Answer>(parcel.body);
  const auto here =
      parcel.kind == wire::Kind::here ? wire::decode<wire::Here>(parcel.body) : std::nullopt;
  if (!answer && !here) return;
  const wire::PostIndex post = here ? here->post : answer->post;
  // A segment may answer from any address.
  for (auto& [ip, asked] : asked_) {
    const Peer& peer = asked.peer;
    if (!peer.is_host() && peer.controller == envelope->key_name && peer.post == post &&
        wire::authentic(datagram.bytes, asked.key)) {
      if (!here) {
        asked.answered[network] = true;
      } else if (here->ticket == number_) {
        asked.answered_by_group[network] = true;
      } else {
        asked.listens = true;
      }
    }
  }
}

net::Cabling PathWatch::check_cabling(const Brief& brief) {
  if (!cabling_) return net::Cabling::sound;
  const auto interval = static_cast<std::uint32_t>(brief.hosts_in_plant / kBeaconsInARound + 1);
  if ((++rounds_ + own_.ip) % interval == 0) {
    std::set<std::uint16_t> ports;
    for (const Peer& peer : brief.peers) {
      if (peer.is_host()) ports.insert(peer.first_port);
    }
    cabling_->signal(ports);
  }
  return cabling_->look(2 * interval);
}

}  // namespace vplc::host
