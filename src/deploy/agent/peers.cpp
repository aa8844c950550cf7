#include "deploy/agent/peers.hpp"

#include <algorithm>

#include "client/client.hpp"
#include "client/limits.hpp"
#include "deploy/agent/foremost.hpp"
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
                               const Revision& own, const std::string& stored_at,
                               const std::set<std::string>& left) {
  const plant::Plant peers = peers_of(plant, host_name);
  const client::Client client(peers, plant::Access::read_only);
  const client::PlantStatus status = client.status();
  const std::vector<std::string> line = ancestors_after(own);
  Contender ours = contender_of(own, status, stored_at);
  ++ours.hosts;  // This host is not among its peers.
  WordOfPeers word{.answered = !status.refusals.empty()};
  auto answers = std::ranges::count_if(status.hosts, &std::optional<client::HostReport>::has_value);
  for (const Runners& each : others_than(own, client, status, client::kSilenceTimeout)) {
    const Revision& theirs = each.head;
    if (!each.left) {
      answers -= std::ssize(each.hosts);
      continue;
    }
    if (std::ranges::find_first_of(line, *each.left) != line.end())
      word.replacement = theirs.number;
    if (own.number > 0 && each.left->contains(identity_of(own))) word.has_left_own = true;
    if (left.contains(each.identity) || !prevails(each.contender(), ours)) continue;
    word.highest = std::max(word.highest, theirs.number);
    // The hosts of a plant that was rebuilt have left no line.
    if (theirs.number <= own.number) word.replacement = theirs.number;
  }
  word.answered = word.answered || answers > 0;
  return word;
}

}  // namespace vplc::deploy
