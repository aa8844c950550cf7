#include "lab/drill/watcher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "os/clock.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::drill {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(200);

/// Whether it runs with as much protection as the hosts that take copies can give it.
bool is_settled(const plant::Plant& plant, const client::PlantStatus& status, std::size_t index,
                bool one_is_enough) {
  const plant::Controller& controller = plant.controllers[index];
  const client::ControllerStatus& seen = status.controllers[index];
  // A program's own fault is for the report to show. It is no reason to wait.
  if (seen.state == client::State::faulted) return true;
  if (seen.state != client::State::protected_ && seen.state != client::State::degraded) {
    return false;
  }
  if (plant::usual_standbys(controller) == 0) return true;
  const std::size_t serving = std::ranges::count_if(controller.seats, [&](std::uint32_t host) {
    return !plant.hosts[host].is_unresolved() &&
           !(status.hosts[host] && status.hosts[host]->draining);
  });
  const std::size_t tie_breakers = plant::has_seat_for_tie_breaker(controller) ? 1 : 0;
  const bool needs_all = !one_is_enough && serving > seen.standbys_wanted + tie_breakers;
  return seen.standbys.size() >= (needs_all ? seen.standbys_wanted : 1) &&
         !(seen.lacks_witness && serving > 2);
}

}  // namespace

void Traffic::add(const replica::Counters& counters, const replica::HostWork& more_work) {
  work.add(more_work);
  scans += counters.scans;
  datagrams_sent += counters.datagrams_sent;
  replication_bytes += counters.replication_bytes;
  static_assert(wire::Receipt::accepted == wire::Receipt{});
  datagrams_dropped += std::reduce(counters.received.begin() + 1, counters.received.end());
}

Watcher::Watcher(const plant::Plant& plant, const client::Client& client, const os::CpuList& cpus)
    : plant_(plant),
      client_(client),
      status_(
          client::merge(plant, std::vector<std::optional<client::HostReport>>(plant.hosts.size()))),
      last_protected_(plant.controllers.size()),
      readings_(plant.hosts.size()),
      thread_([this, cpus](const std::stop_token& stop) {
        os::set_up_thread({"watcher", cpus});
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kPause)) refresh();
      }) {}

void Watcher::refresh() {
  const std::scoped_lock in_turn(asking_);
  const Instant asked = os::now();
  client::PlantStatus status = client_.status();
  const std::scoped_lock lock(mutex_);
  status_ = std::move(status);
  for (std::size_t index = 0; index < plant_.controllers.size(); ++index) {
    if (is_settled(plant_, status_, index, one_is_enough_)) last_protected_[index] = asked;
  }
  for (std::size_t host = 0; host < readings_.size(); ++host) {
    const std::optional<client::HostReport>& report = status_.hosts[host];
    if (!report) continue;
    if (report->pid != readings_[host].pid)
      former_lives_.add(readings_[host].counters, readings_[host].work);
    readings_[host] = {report->pid, report->counters, report->work};
  }
}

client::PlantStatus Watcher::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

bool Watcher::protected_since(Instant time) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(last_protected_, [&](Instant seen) { return seen >= time; });
}

bool Watcher::all_hosts_up() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(status_.hosts, [](const auto& host) { return host.has_value(); });
}

Traffic Watcher::traffic() const {
  const std::scoped_lock lock(mutex_);
  Traffic total = former_lives_;
  for (const Reading& reading : readings_) total.add(reading.counters, reading.work);
  return total;
}

std::string count_states(const plant::Plant& plant, client::PlantStatus status) {
  client::mark_unknown(plant, status);
  std::map<client::State, std::size_t> counts;
  for (const client::ControllerStatus& controller : status.controllers) ++counts[controller.state];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) {
    parts.push_back(fmt::format("{} {}", count, client::name_of(state)));
  }
  const auto short_of_one =
      std::ranges::count_if(status.controllers, &client::ControllerStatus::lacks_second_standby);
  if (short_of_one > 0) parts.push_back(fmt::format("{} with one standby of two", short_of_one));
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace vplc::drill
