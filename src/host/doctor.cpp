#include "host/doctor.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <future>
#include <thread>

#include "host/threads.hpp"
#include "os/wakeup.hpp"

namespace vplc::host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 1ms;
constexpr Duration kPatience = 200ms;
constexpr std::size_t kLoopbackTrips = 2000;
constexpr int kFirstTries = 4;
constexpr std::size_t kHandshakes = 20;
constexpr std::size_t kHostsAtOnce = 32;

os::Shortfalls become_fast_lane(std::uint32_t cpu) {
  return os::set_up_thread(lane_thread_setup(0, 1, {.cpus = {cpu}}));
}

/// Answers each datagram until `stop` is requested.
void echo(const std::stop_token& stop, net::UdpSocket& socket, std::uint32_t cpu) {
  become_fast_lane(cpu);
  net::ReceiveBuffer buffer;
  const os::Wakeup wakeup;
  const std::stop_callback ring(stop, [&] { wakeup.ring(); });
  while (!stop.stop_requested()) {
    wakeup.wait(kNever, socket.descriptor());
    for (const net::Received& ping : socket.receive(buffer)) {
      socket.send(std::array{wire::Datagram{ping.source, 1}});
    }
  }
}

std::optional<Duration> handshake(Address address) {
  const os::Descriptor connection(
      os::checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "TCP socket"));
  const sockaddr_in target = net::to_sockaddr(address);
  const Instant began = os::now();
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) != 0 &&
      errno != EINPROGRESS) {
    return std::nullopt;
  }
  pollfd watched{connection.get(), POLLOUT, 0};
  poll(&watched, 1, static_cast<int>(kPatience / 1ms));
  if (watched.revents != POLLOUT) return std::nullopt;
  return os::now() - began;
}

std::optional<Spread> measure_host(Address address) {
  // The first also waits for ARP, so it only shows that the host is there.
  bool there = false;
  for (int tries = 0; address.ip != 0 && !there && tries < kFirstTries; ++tries)
    there = handshake(address).has_value();
  if (!there) return std::nullopt;
  std::vector<Duration> trips;
  std::size_t lost = 0;
  while (trips.size() < kHandshakes) {
    // Time for the host to accept the last one, as its backlog is short.
    os::sleep_until(os::now() + 5ms);
    const std::optional<Duration> trip = handshake(address);
    if (!trip) ++lost;
    trips.push_back(trip.value_or(kPatience));
  }
  Spread spread = spread_of(trips);
  spread.lost = lost;
  return spread;
}

/// Empty if the file is missing.
std::string first_word(const std::filesystem::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

}  // namespace

Spread spread_of(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  return {samples[samples.size() / 2], samples[samples.size() * 999 / 1000], samples.back()};
}

Stalls measure_stalls(const os::CpuList& cpus, Duration duration) {
  const std::size_t ticks = duration / kTick;
  std::vector<std::vector<Duration>> lateness(cpus.size(), std::vector<Duration>(ticks));
  std::vector<std::future<os::Shortfalls>> threads;
  const Instant first = os::now() + kPatience;
  for (std::size_t i = 0; i < cpus.size(); ++i) {
    threads.push_back(std::async(std::launch::async, [&, i] {
      os::Shortfalls refused = become_fast_lane(cpus[i]);
      Instant due = first;
      for (Duration& late : lateness[i]) {
        os::sleep_until(due);
        late = os::now() - due;
        due += kTick;
      }
      return refused;
    }));
  }
  Stalls stalls;
  for (std::future<os::Shortfalls>& thread : threads) os::merge(stalls.shortfalls, thread.get());
  std::vector<Duration> all;
  for (std::size_t i = 0; i < cpus.size(); ++i) {
    const std::vector<Duration>& partner = lateness[(i + 1) % cpus.size()];
    for (std::size_t tick = 0; tick < ticks; ++tick) {
      all.push_back(lateness[i][tick]);
      stalls.worst_of_pair = std::max(stalls.worst_of_pair, std::min(all.back(), partner[tick]));
    }
  }
  stalls.alone = spread_of(std::move(all));
  return stalls;
}

Spread measure_loopback(const os::CpuList& cpus, os::Shortfalls& shortfalls) {
  net::UdpSocket near({INADDR_LOOPBACK, 0});
  net::UdpSocket far({INADDR_LOOPBACK, 0});
  os::merge(shortfalls, near.shortfalls());
  const std::array ping{wire::Datagram{far.address(), wire::kMaxDatagramBytes}};
  const std::jthread echoer(echo, std::ref(far), cpus.back());
  const auto measure = [&] {
    become_fast_lane(cpus.front());
    net::ReceiveBuffer buffer;
    const os::Wakeup wakeup;
    std::vector<Duration> trips(kLoopbackTrips);
    for (Duration& trip : trips) {
      os::sleep_until(os::now() + kTick / 4);
      const Instant began = os::now();
      near.send(ping);
      wakeup.wait(began + kPatience, near.descriptor());
      near.receive(buffer);
      trip = os::now() - began;
    }
    return spread_of(trips);
  };
  return std::async(std::launch::async, measure).get();
}

std::vector<std::optional<Spread>> measure_hosts(const plant::Plant& plant) {
  std::vector<std::optional<Spread>> results;
  while (results.size() < plant.hosts.size()) {
    std::vector<std::future<std::optional<Spread>>> group;
    for (std::size_t i = results.size(); i < plant.hosts.size() && group.size() < kHostsAtOnce;
         ++i) {
      group.push_back(std::async(std::launch::async, measure_host, plant.hosts[i].address));
    }
    for (auto& host : group) results.push_back(host.get());
  }
  return results;
}

Duration shortest_period_paired(const Stalls& stalls, Duration round_trip, double suspicion) {
  // A takeover is one moment, so it meets a rare stall of the survivor, and hardly ever its worst.
  const Duration stall = std::max(stalls.worst_of_pair, stalls.alone.rare);
  return std::max(plant::kShortestPeriod,
                  std::chrono::round<Duration>((stall + 3 * round_trip) / (1 - suspicion)));
}

Duration shortest_period_alone(const Stalls& stalls, Duration round_trip) {
  return std::max(plant::kShortestPeriod, stalls.alone.worst + round_trip);
}

std::vector<std::string> tuning_advice(const std::filesystem::path& sys) {
  std::vector<std::string> advice;
  if (first_word(sys / "kernel/realtime") != "1") {
    advice.emplace_back("boot a real-time kernel, such as Debian's linux-image-rt-amd64");
  }
  const std::string governor = first_word(sys / "devices/system/cpu/cpu0/cpufreq/scaling_governor");
  if (!governor.empty() && governor != "performance") {
    advice.push_back(fmt::format("change the CPU governor from {} to performance", governor));
  }
  if (first_word(sys / "devices/system/cpu/isolated").empty()) {
    advice.emplace_back("set CPUs apart with isolcpus=, and give one to each host with --cpus");
  }
  return advice;
}

std::optional<std::string> warn_of_resends(const plant::Plant& plant, const char* release) {
  // From then on, device::Connection can shorten the wait.
  if (strverscmp(release, "6.15") >= 0) return std::nullopt;
  for (const plant::Controller& controller : plant.controllers) {
    const Duration needed = 200ms + 2 * controller.period;
    for (const DeviceMap& device : controller.io.devices) {
      const CouplerMap& coupler = controller.io.couplers[device.coupler];
      if (device.is_cyclic() || coupler.watchdog >= needed) continue;
      return fmt::format(
          "Linux before 6.15 takes 200 ms to resend a lost packet, which can trip Modbus devices "
          "such "
          "as {}/{}. If it is behind a router, set rto_min on the route to it, or give it a "
          "watchdog of {}",
          controller.name, coupler.name, format_duration(needed));
    }
  }
  return std::nullopt;
}

}  // namespace vplc::host
