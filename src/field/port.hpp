#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <utility>

#include "field/rig.hpp"
#include "net/udp_socket.hpp"
#include "net/xdp/channel.hpp"

namespace vplc::field {

class Port;
class Rings;

/// A datagram that one thread has in hand.
struct Arrival {
  /// One byte more than is allowed, so that a longer datagram shows as such.
  std::array<std::uint8_t, wire::kMaxDatagramBytes + 1> buffer;
  std::size_t size = 0;
  /// Its segment's.
  const Port* port = nullptr;
  /// When the kernel received it.
  Instant arrived;
  Instant taken;
};

/// A source of datagrams that any thread may serve. It gives one at a time, since a stalled thread
/// withholds what it has taken.
class alignas(64) Turnstile {
 public:
  /// Threads take turns, so that datagrams are handled in their order. A turn that has lasted
  /// `patience` belongs to a stalled thread, and lets one more in.
  [[nodiscard]] bool begin_turn(Instant now, Duration patience);
  /// `began` is what `begin_turn` was given.
  void end_turn(Instant began);
  /// Some thread, stalled or not, may have a datagram in hand.
  [[nodiscard]] bool in_use() const { return users_ > 0; }

 private:
  std::atomic<Instant> turn_began_{};
  std::atomic<std::uint32_t> users_{};
};

/// One segment's socket in one network, for its own address or for its group.
class Port {
 public:
  /// What its bank has.
  struct Owner {
    Rigs* rigs = nullptr;
    Rings* rings = nullptr;

    auto operator<=>(const Owner&) const = default;
  };

  Port(Address address, std::size_t rig, std::size_t post, const Networks& networks = {});
  /// Listens to `group` at the card of `own`, for the same segment.
  Port(Address group, const Port& own);

  /// A membership goes with its card, which may have come back since. Safe in any thread.
  void join_again() const;

  /// Call before either is served.
  void add_sibling(Port& other) {
    other.next_ = std::exchange(next_, &other);
    other.turns_ = turns_;
  }
  /// A turn is for all of a segment's ports, or two threads could pass each other.
  [[nodiscard]] bool begin_turn(Instant now, Duration patience) {
    return turns_->begin_turn(now, patience);
  }
  void end_turn(Instant began) { turns_->end_turn(began); }
  [[nodiscard]] bool in_use() const { return turns_->in_use(); }
  /// A segment's ports form a ring.
  [[nodiscard]] Port& next() const { return *next_; }
  /// Whether a datagram waits that arrived before then.
  [[nodiscard]] bool has_one_before(Instant time, os::CalendarOffset& calendar) const;

  [[nodiscard]] bool receive(Arrival& arrival, os::CalendarOffset& calendar) const;
  /// Sends from the segment's own address in the destination's network, so that a firewall there
  /// knows it for a reply.
  void reply(const wire::Datagram& datagram) const;

  [[nodiscard]] const net::UdpSocket& socket() const { return socket_; }
  [[nodiscard]] bool is_for_group() const { return is_multicast(socket_.address()); }
  [[nodiscard]] std::size_t rig() const { return rig_; }
  [[nodiscard]] std::size_t post() const { return post_; }
  [[nodiscard]] const RigSpec& spec() const { return owner.rigs->spec(rig_); }
  [[nodiscard]] Instant watchdog_due() const { return owner.rigs->watchdog_due(rig_); }

  /// Set it before the port is served.
  Owner owner;

 private:
  [[nodiscard]] bool read(Arrival& arrival, os::CalendarOffset& calendar, int flags) const;

  std::shared_ptr<Turnstile> turns_ = std::make_shared<Turnstile>();
  Port* next_ = this;
  std::size_t rig_;
  std::size_t post_;
  /// Of a group: the address of the card.
  std::uint32_t joined_at_ = 0;
  /// Only its descriptor is used, since its own calls are for one thread.
  net::UdpSocket socket_;
};

/// What AF_XDP brings for all of one worker's segments. Their sockets still get the rest.
class Inlet : public Turnstile {
 public:
  /// A segment is steered to `channel` with its index in `ports` as the label.
  Inlet(net::xdp::Channel& channel, const std::deque<Port>& ports)
      : channel_(channel), ports_(ports) {}

  [[nodiscard]] bool receive(Arrival& arrival, os::CalendarOffset& /*calendar*/) const;

  [[nodiscard]] net::xdp::Channel& channel() const { return channel_; }

 private:
  net::xdp::Channel& channel_;
  const std::deque<Port>& ports_;
};

}  // namespace vplc::field
