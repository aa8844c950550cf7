// One switch, or two, that every machine is plugged into. Each link has a speed and a finite queue
// in each direction. Datagrams keep their order unless an impairment delays some of them.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "lab/sim/timeline.hpp"
#include "plant/plant.hpp"
#include "wire/envelope.hpp"

namespace vplc::sim {

struct Traffic {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  std::uint64_t bytes_sent = 0;
  /// Datagrams that found one of the link's queues full.
  std::uint64_t overflowed = 0;
};

/// A machine's links.
struct Node {
  std::string name;
  std::uint64_t bits_per_second = 0;
  /// What has not left by the time of a crash never leaves.
  Duration crashed{-1};
  /// By network.
  std::array<Duration, 2> sending_until{};
  std::array<Duration, 2> receiving_until{};
  Traffic traffic;
  /// Of two networks, the only one that it is in.
  std::optional<std::size_t> only_network;
};

struct Packet;

/// A bound UDP port.
class Socket {
 public:
  virtual ~Socket() = default;
  /// `packet.arrived` may be a little ahead of the present.
  virtual void deliver(const Packet& packet) = 0;
};

struct Packet {
  Node* from = nullptr;
  Node* to = nullptr;
  Socket* socket = nullptr;
  /// When the sender began the work that produced it.
  Duration caused{};
  Duration left{};
  Duration arrived{};
  wire::Datagram datagram;
  std::size_t network = 0;
  /// The switch made it, of a multicast, so it takes no time on the sender's link.
  bool is_copy = false;
};

struct Impairment {
  std::function<bool(const Packet&)> affects;
  Duration until = kForever;
  double loss = 0;
  double repeat = 0;
  /// Each datagram, and each repeat, is delayed by its own amount between these.
  Duration least_delay{};
  Duration most_delay{};
};

class Network {
 public:
  /// What a port of a small switch can hold.
  static constexpr std::uint64_t kQueueBytes = 256 << 10;
  static constexpr int kBurstPackets = 30;

  Network(Timeline& timeline, std::uint64_t seed, Duration latency)
      : timeline_(timeline), random_(seed), latency_(latency) {}

  /// Call before any `bind`. `plant` must outlast it.
  void lay_out(const plant::Plant& plant) {
    networks_ = plant.networks;
    one_port_ = plant.one_port;
  }
  void bind(Address address, Node& node, Socket& socket);
  void join(Address group, Node& node, Socket& socket) { ports_.insert({group, {&node, &socket}}); }
  /// `when` may be ahead of the present, if the sender is busy or frozen until then.
  void send(Node& from, const wire::Datagram& datagram, Duration when);

  void impair(Impairment impairment) { impairments_.push_back(std::move(impairment)); }
  /// `look` sees each datagram that leaves before then, whatever becomes of it.
  void watch(std::function<void(const Packet&)> look, Duration until);
  /// From now on that machine's cable passes so many packets a second each way, after a burst of
  /// kBurstPackets. Those that would wait longer than `longest_wait` are dropped.
  void limit_packets(const Node& node, std::uint64_t per_second, Duration longest_wait);
  void mend() {
    impairments_.clear();
    ++mendings_;
  }
  [[nodiscard]] std::uint64_t mendings() const { return mendings_; }

 private:
  /// One direction of a cable with a limit of packets.
  struct Gate {
    Duration gap{};
    Duration longest_wait{};
    Duration busy_until{};
  };

  /// How long the next packet waits there, or nothing if it is dropped.
  static std::optional<Duration> wait_at(std::map<const Node*, Gate>& gates, const Node* node,
                                         Duration now);
  Packet* allocate();
  void depart(Packet* packet);
  void travel(Packet* packet, Duration delay);
  void arrive(Packet* packet);
  void finish(Packet* packet, std::string_view fate);
  /// Occupies one direction of a link. False if its queue is full.
  bool enqueue(Node& node, Duration& busy_until, const Packet& packet) const;

  Timeline& timeline_;
  Random random_;
  Duration latency_;
  Networks networks_;
  std::span<const NamedAddress> one_port_;
  std::multimap<Address, std::pair<Node*, Socket*>> ports_;
  std::vector<Impairment> impairments_;
  std::uint64_t mendings_ = 0;
  std::map<const Node*, Gate> ways_out_;
  std::map<const Node*, Gate> ways_in_;
  std::deque<Packet> packets_;
  std::vector<Packet*> free_packets_;
};

}  // namespace vplc::sim
