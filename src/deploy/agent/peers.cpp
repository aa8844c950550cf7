#include "deploy/agent/peers.hpp"

#include <algorithm>

#include "client/client.hpp"
#include "client/limits.hpp"
#include "deploy/revision/ancestry.hpp"
#include "plant/keys/certificate.hpp"

namespace vplc::deploy {
namespace {

/// Every host may ask at once, so the cost must not grow with the plant.
constexpr std::size_t kMostPeers = 8;

}  // namespace

plant::Plant peers_of(const plant::Plant& plant, const std::string& host_name) {
  const std::uint32_t self = plant.host_index(host_name);
  std::vector<std::size_t> shared(plant.hosts.size());
  for (const plant::Controller& controller : plant.controllers) {
    if (std::ranges::count(controller.seats, self) == 0) continue;
    for (const std::uint32_t host : controller.seats) ++shared[host];
  }
  std::multimap<std::size_t, std::uint32_t, std::greater<>> nearest;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    if (host != self) nearest.emplace(shared[host], host);
  }
  plant::Plant peers{.name = plant.name, .file = plant.file, .keys_folder = plant.keys_folder};
  for (const auto& [count, host] : nearest) {
    // The addresses of all hosts decide whether any uses TLS.
    if (peers.hosts.size() >= kMostPeers && uses_tls(peers) == uses_tls(plant)) break;
    peers.hosts.push_back(plant.hosts[host]);
  }
  if (uses_tls(peers) != uses_tls(plant)) peers.hosts.push_back(plant.hosts[self]);
  return peers;
}

WordOfPeers revisions_of_peers(const plant::Plant& plant, const std::string& host_name,
                               const Revision& own, const std::set<std::string>& left) {
  const plant::Plant peers = peers_of(plant, host_name);
  const client::Client client(peers, plant::Access::read_only);
  const client::PlantStatus status = client.status();
  const std::vector<std::string> line = ancestors_after(own);
  WordOfPeers word{.answered = !status.refusals.empty()};
  for (std::uint32_t host = 0; host < peers.hosts.size(); ++host) {
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (!report) continue;
    if (report->revision != 0 && std::ranges::count(line, report->revision_id) == 0) {
      const client::Reply reply = client.programs(host, client::kSilenceTimeout);
      if (!reply.done()) continue;
      const std::set<std::string> theirs = decode_holdings(reply.values.at(0)).left;
      if (std::ranges::find_first_of(line, theirs) != line.end())
        word.replacement = report->revision;
    }
    word.answered = true;
    if (!left.contains(report->revision_id))
      word.highest = std::max(word.highest, report->revision);
  }
  return word;
}

}  // namespace vplc::deploy
