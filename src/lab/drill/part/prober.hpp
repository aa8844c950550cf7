// Datagrams between a drill's machines. They show who is there, carry the drill's clock, and
// measure the network. The drill's own faults do not touch them.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "lab/drill/part/hitch_finder.hpp"
#include "lab/drill/part/stations.hpp"
#include "net/udp_socket.hpp"

namespace vplc::drill {

/// How far a machine has come.
enum class Readiness : std::uint8_t { unheard, other_schedule, present, ready, last = ready };

/// Thread-safe.
class Prober {
 public:
  /// `origin` is the agreed time by this machine's own calendar. Throws std::system_error.
  Prober(const Stations& stations, std::uint16_t port, std::string schedule, Duration tick,
         Instant origin);

  /// Its fields run, so hosts may start.
  void announce_ready();
  /// Of each other machine, by its address.
  [[nodiscard]] std::map<std::uint32_t, Readiness> peers() const;
  /// This machine keeps the drill's clock, or has heard the one that does.
  [[nodiscard]] bool synchronised() const;
  /// The agreed time, on this machine's monotonic clock.
  [[nodiscard]] Instant origin() const;

  /// Their times are on this machine's monotonic clock.
  std::vector<verify::Hitch> take_hitches();
  /// Leaves out of the totals what went to machines that had not started yet.
  void begin_counting();
  /// It goes on answering, but probes no more.
  verify::ProbeTotals finish();

 private:
  struct Message;

  void run(const std::stop_token& stop);
  void receive(net::UdpSocket& socket, const net::Received& datagram);
  void send(net::UdpSocket& socket, std::uint32_t ip, Message message) const;
  void set_clock(const Message& answer, Instant arrived);

  const std::uint16_t port_;
  const std::string schedule_;
  const Duration tick_;
  const std::uint32_t timekeeper_;
  const std::vector<std::uint32_t> addresses_;
  std::vector<net::UdpSocket> sockets_;

  mutable std::mutex mutex_;
  HitchFinder finder_;
  std::map<std::uint32_t, Readiness> peers_;
  Readiness own_ = Readiness::present;
  bool finished_ = false;
  bool synchronised_;
  Instant origin_;
  /// Of the answer that `origin_` comes from.
  Duration round_trip_{};
  Instant set_at_;

  std::jthread thread_;
};

}  // namespace vplc::drill
