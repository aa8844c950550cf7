#include "lab/sim/network.hpp"

#include <fmt/core.h>

#include "lab/sim/describe.hpp"

namespace vplc::sim {
namespace {

/// UDP, IP and Ethernet headers, with the preamble and the gap between frames.
constexpr std::uint64_t kFramingBytes = 66;

Duration time_to_send(const Node& node, std::uint64_t bytes) {
  return Duration(bytes * 8 * 1'000'000'000 / node.bits_per_second);
}

}  // namespace

Packet* Network::allocate() {
  if (free_packets_.empty()) return &packets_.emplace_back();
  Packet* const packet = free_packets_.back();
  free_packets_.pop_back();
  return packet;
}

void Network::bind(Address address, Node& node, Socket& socket) {
  ports_.erase(networks_.in(0, address));
  ports_.insert({networks_.in(0, address), {&node, &socket}});
  if (std::ranges::count(one_port_, NamedAddress(address)) > 0)
    node.only_network = networks_.index_of(address.ip);
}

void Network::send(Node& from, const wire::Datagram& datagram, Duration when) {
  // A machine with one port knows nothing of twins.
  if (from.only_network && from.only_network != networks_.index_of(datagram.destination.ip)) return;
  const auto [first, end] = ports_.equal_range(networks_.in(0, datagram.destination));
  for (std::size_t network = 0; network < (networks_.are_two() ? 2 : 1); ++network) {
    if (from.only_network.value_or(network) != network) continue;
    bool is_copy = false;
    for (auto port = first; port != end; ++port) {
      const auto [to, socket] = port->second;
      if (to->only_network.value_or(network) != network) continue;
      Packet* const packet = allocate();
      *packet = {&from, to, socket, timeline_.now(), when, {}, datagram, network, is_copy};
      timeline_.at(when, [this, packet] { depart(packet); });
      is_copy = true;
    }
  }
}

void Network::watch(std::function<void(const Packet&)> look, Duration until) {
  const auto harms = [look = std::move(look)](const Packet& packet) {
    look(packet);
    return false;
  };
  std::erase_if(impairments_,
                [&](const Impairment& rule) { return rule.until <= timeline_.now(); });
  impairments_.insert(impairments_.begin(), {.affects = harms, .until = until});
}

void Network::limit_packets(const Node& node, std::uint64_t per_second, Duration longest_wait) {
  ways_out_[&node] = ways_in_[&node] = {Duration(1'000'000'000 / per_second), longest_wait};
}

std::optional<Duration> Network::wait_at(std::map<const Node*, Gate>& gates, const Node* node,
                                         Duration now) {
  const auto found = gates.find(node);
  if (found == gates.end()) return Duration();
  Gate& gate = found->second;
  const Duration wait = std::max(gate.busy_until - gate.gap * kBurstPackets - now, Duration());
  if (wait > gate.longest_wait) return std::nullopt;
  gate.busy_until = std::max(gate.busy_until, now) + gate.gap;
  return wait;
}

bool Network::enqueue(Node& node, Duration& busy_until, const Packet& packet) const {
  if (busy_until - timeline_.now() > time_to_send(node, kQueueBytes)) {
    ++node.traffic.overflowed;
    return false;
  }
  busy_until = std::max(busy_until, timeline_.now()) +
               time_to_send(node, packet.datagram.size + kFramingBytes);
  return true;
}

void Network::depart(Packet* packet) {
  Node& from = *packet->from;
  if (from.crashed >= packet->caused && from.crashed < packet->left)
    return finish(packet, "UNSENT");
  if (!packet->is_copy) {
    if (!enqueue(from, from.sending_until[packet->network], *packet))
      return finish(packet, "OVERFLOWED");
    ++from.traffic.sent;
    from.traffic.bytes_sent += packet->datagram.size + kFramingBytes;
  }

  const std::optional<Duration> wait = wait_at(ways_out_, &from, timeline_.now());
  if (!wait) return finish(packet, "OVERFLOWED");
  Duration delay = from.sending_until[packet->network] - timeline_.now() + latency_ + *wait;
  for (const Impairment& rule : impairments_) {
    if (timeline_.now() >= rule.until || !rule.affects(*packet)) continue;
    if (random_.chance(rule.loss)) return finish(packet, "LOST");
    if (random_.chance(rule.repeat)) {
      Packet* const repeat = allocate();
      *repeat = *packet;
      travel(repeat, delay + between(random_, rule.least_delay, rule.most_delay));
    }
    delay += between(random_, rule.least_delay, rule.most_delay);
  }
  travel(packet, delay);
}

void Network::travel(Packet* packet, Duration delay) {
  timeline_.after(delay, [this, packet] {
    const std::optional<Duration> wait = wait_at(ways_in_, packet->to, timeline_.now());
    if (!wait) return finish(packet, "OVERFLOWED");
    if (*wait == Duration()) return arrive(packet);
    timeline_.after(*wait, [this, packet] { arrive(packet); });
  });
}

void Network::arrive(Packet* packet) {
  Node& to = *packet->to;
  if (!enqueue(to, to.receiving_until[packet->network], *packet))
    return finish(packet, "OVERFLOWED");
  ++to.traffic.received;
  packet->arrived = to.receiving_until[packet->network];
  packet->socket->deliver(*packet);
  finish(packet, "");
}

void Network::finish(Packet* packet, std::string_view fate) {
  if (timeline_.trace) {
    timeline_.trace(timeline_.now(),
                    fmt::format("{} > {} {} {}", packet->from->name, packet->to->name, fate,
                                describe(packet->datagram)));
  }
  free_packets_.push_back(packet);
}

}  // namespace vplc::sim
