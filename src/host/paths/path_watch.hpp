// With two networks a dead one costs nothing, so nothing else would show it before the other died.
#pragma once

#include <mutex>
#include <thread>

#include "host/paths/path_book.hpp"
#include "host/paths/peers.hpp"
#include "net/udp_socket.hpp"
#include "os/wakeup.hpp"

namespace vplc::host {

/// Tests the round trip to each peer's machine on each network, once a second, from a thread of its
/// own. A segment is sent a frame that names no coupler, and a hail. What it finds steers no
/// datagram.
class PathWatch {
 public:
  struct Brief {
    /// Those that should be in both networks.
    std::vector<Peer> peers;
    /// From which the controllers' keys are derived.
    Key coupler_key{};
    std::size_t hosts_in_plant = 0;
    /// Every host answers a long net::PathProbe.
    bool tests_full_packets = false;
  };

  /// `brief` is called on the watch's thread, for each round. Throws std::system_error.
  PathWatch(const Networks& networks, Address own, std::function<Brief()> brief);
  ~PathWatch();

  /// Safe in any thread.
  [[nodiscard]] PathHealth health() const;

 private:
  struct Asked {
    Peer peer;
    /// The same for all peers on its machine.
    std::string name;
    Key key{};
    /// Which of the machine's peers it is. One that is silent on both networks gives way to the
    /// next.
    std::size_t turn = 0;
    /// Of any of its machine's peers.
    bool is_heard = false;
    std::array<bool, 2> answered{};
    /// It has answered a hail to its own address, so those that follow go to its group.
    bool listens = false;
    std::array<bool, 2> answered_by_group{};
  };

  void open_sockets();
  void run_round(const std::stop_token& stop);
  void choose(const Brief& brief);
  void probe(const Asked& asked, std::size_t network, bool is_long);
  void send(const Asked& asked, Address to, std::size_t network, const auto& message);
  void listen();
  void hear(const net::Received& datagram, std::size_t network);
  net::Cabling check_cabling(const Brief& brief);

  Networks networks_;
  Address own_;
  std::function<Brief()> brief_;
  /// By network. They have the same port, since a segment with two ports answers to both.
  std::vector<net::UdpSocket> sockets_;
  net::ReceiveBuffer buffer_;
  /// Not on loopback.
  std::optional<net::CablingWatch> cabling_;
  /// By the machine's address in network a.
  std::map<std::uint32_t, Asked> asked_;
  std::uint32_t rounds_ = 0;
  std::uint32_t number_ = 0;
  wire::Envelope envelope_;

  mutable std::mutex mutex_;
  PathBook book_;
  os::Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace vplc::host
