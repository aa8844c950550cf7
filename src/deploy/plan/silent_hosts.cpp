#include "deploy/plan/silent_hosts.hpp"

#include <fmt/core.h>

#include <thread>

#include "client/client.hpp"
#include "client/fetch.hpp"
#include "deploy/archive/signs.hpp"
#include "net/tcp_port.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(200);
constexpr Duration kTimeToConnect = std::chrono::seconds(1);

enum class Listener : std::uint8_t { frozen, other_program };

/// What has the port of each of these silent hosts, if it takes connections. The kernel accepts
/// them for a process that is frozen. No token is sent.
std::map<std::uint32_t, Listener> listeners_at(const plant::Plant& plant,
                                               const std::set<std::uint32_t>& hosts) {
  client::Fetcher fetcher;
  for (const std::uint32_t host : hosts) {
    fetcher.start(host,
                  {.url = fmt::format("http://{}/", format_address(plant.hosts[host].address)),
                   .timeout = kTimeToConnect,
                   .twin = plant.networks.twin(plant.hosts[host].address)});
  }
  std::map<std::uint32_t, Listener> found;
  while (!fetcher.idle()) {
    const std::optional<client::Fetched> ended = fetcher.wait(os::now() + kTimeToConnect);
    if (!ended || !ended->sent) continue;
    // What hangs up, or answers in another protocol, is not frozen.
    const bool responds = ended->end == client::Fetched::End::broken && !ended->timed_out;
    found[ended->key] = responds ? Listener::other_program : Listener::frozen;
  }
  return found;
}

std::vector<std::string> frozen_hosts(const plant::Plant& plant,
                                      const client::PlantStatus& status) {
  std::set<std::uint32_t> hosts;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    if (!status.not_running.contains(host) && !plant.hosts[host].is_unresolved())
      hosts.insert(host);
  }
  std::vector<std::string> lines;
  for (const auto& [host, listener] : listeners_at(plant, hosts)) {
    if (listener != Listener::frozen) continue;
    lines.push_back(plant.hosts[host].name + " takes connections, so it may only be frozen");
  }
  return lines;
}

/// What this machine's kernel says of a silent host's port. One that another program has is free.
net::PortUse use_by(const plant::Plant& plant, std::uint32_t host) {
  const net::PortUse use = net::use_of_port(plant.hosts[host].address);
  if (use != net::PortUse::taken) return use;
  const std::map<std::uint32_t, Listener> found = listeners_at(plant, {host});
  if (!found.contains(host) || found.at(host) == Listener::frozen) return use;
  // A host that speaks TLS hangs up too, if it has just thawed.
  return client::Client(plant, plant::Access::operate).report(host) ? use : net::PortUse::free;
}

/// Those that outlast any of a process that has ended, unless they are `explained` meanwhile.
/// `shown` gives those of them that are there now.
Signs lasting(Signs signs, const std::function<Signs(const Signs&)>& shown,
              const std::function<bool(const std::string&)>& explained) {
  const Instant until = os::now() + kSignsLinger;
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    const bool is_last = os::now() >= until;
    signs = shown(signs);
    std::erase_if(signs, explained);
    if (signs.empty() || is_last) return signs;
  }
}

}  // namespace

std::vector<std::string> signs_of_running(const plant::Plant& plant,
                                          const client::PlantStatus& status) {
  std::vector<std::string> lines = frozen_hosts(plant, status);
  if (!lines.empty()) return lines;
  std::map<std::string, std::string> meanings;
  for (const plant::Host& host : plant.hosts) {
    meanings[sign_of_host(host.name)] = host.name + " runs, but cannot be reached from here";
  }
  for (const plant::Field& field : plant.fields) {
    meanings[sign_of_field(field.name)] =
        fmt::format("outputs of the field '{}' are being driven", field.name);
  }
  Signs asked;
  for (const auto& [sign, meaning] : meanings) asked.insert(sign);
  const auto shown = [&](const Signs& signs) { return shown_of(plant, signs); };
  for (const std::string& sign : lasting(asked, shown, [](const std::string&) { return false; })) {
    lines.push_back(meanings.at(sign));
  }
  return lines;
}

std::map<std::uint32_t, std::string> possibly_running(
    const plant::Plant& plant, const client::PlantStatus& status,
    const std::set<std::uint32_t>& hosts, const std::function<bool(std::uint32_t)>& has_confirmed) {
  std::map<std::uint32_t, std::string> reasons;
  std::map<std::string, std::uint32_t> holders;
  Signs signs;
  for (const std::uint32_t host : hosts) {
    const bool refused = status.not_running.contains(host);
    const net::PortUse use = use_by(plant, host);
    if (!refused && use != net::PortUse::free) {
      reasons[host] = "did not answer, and may have a copy";
    } else if (use == net::PortUse::not_known) {
      reasons[host] = "refuses connections, but so may a firewall";
    } else {
      holders[*signs.insert(sign_of_host(plant.hosts[host].name)).first] = host;
    }
  }
  const auto shown = [&](const Signs& asked) {
    Signs found = shown_of(plant, asked);
    for (const std::string& sign : asked) {
      if (use_by(plant, holders[sign]) == net::PortUse::taken) {
        found.insert(sign);
      }
    }
    return found;
  };
  const auto explained = [&](const std::string& sign) { return has_confirmed(holders[sign]); };
  for (const std::string& sign : lasting(signs, shown, explained)) {
    reasons[holders[sign]] = "runs, but a firewall turns calls away";
  }
  return reasons;
}

std::set<std::uint32_t> seen_running(const plant::Plant& plant,
                                     const std::set<std::uint32_t>& hosts) {
  std::set<std::uint32_t> running;
  Signs signs;
  for (const std::uint32_t host : hosts) {
    const net::PortUse use = use_by(plant, host);
    if (use == net::PortUse::taken) running.insert(host);
    if (use == net::PortUse::not_known) signs.insert(sign_of_host(plant.hosts[host].name));
  }
  if (signs.empty()) return running;
  try {
    const auto shown = [&](const Signs& asked) { return shown_of(plant, asked); };
    signs = lasting(signs, shown, [](const std::string&) { return false; });
  } catch (const std::runtime_error&) {
    return running;  // This machine cannot reach the revisions.
  }
  for (const std::uint32_t host : hosts) {
    if (signs.contains(sign_of_host(plant.hosts[host].name))) running.insert(host);
  }
  return running;
}

}  // namespace vplc::deploy
