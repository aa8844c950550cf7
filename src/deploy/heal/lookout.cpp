#include "deploy/heal/lookout.hpp"

#include "client/credentials.hpp"
#include "client/limits.hpp"
#include "client/status.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

/// Hosts that are started together do not come up together.
constexpr Duration kTimeToStart = std::chrono::seconds(10);

}  // namespace

std::set<std::uint32_t> Lookout::ask(const plant::Plant& plant,
                                     const std::set<std::uint32_t>& hosts, bool wants_turn) {
  const client::Credentials credentials =
      client::credentials_of(plant, wants_turn ? plant::Access::operate : plant::Access::read_only);
  std::map<std::size_t, std::uint32_t> awaited;
  for (const std::uint32_t host : hosts) {
    const std::string& name = plant.hosts[host].name;
    const std::size_t key = plant::controller_id(name);
    if (!peers_[name].silent_since) awaited[key] = host;
    if (fetcher_.awaits(key)) continue;
    const Question question{host_name_, notices_.stamp(),
                            stamps_.contains(name) ? stamps_.at(name) : 0, wants_turn};
    client::Fetch fetch = fetch_from(plant, credentials, host, kAmendmentsPath);
    fetch.method = "POST";
    fetch.body = (requests_[key] = {name, encode(question)}).body;
    fetch.timeout = client::kSilenceTimeout;
    fetcher_.start(key, std::move(fetch));
  }
  std::set<std::uint32_t> turns;
  // The silent ones get a moment too, or a host that is back would be seen a round later.
  const Instant began = os::now();
  while (!fetcher_.idle()) {
    const std::optional<client::Fetched> ended =
        fetcher_.wait(began + client::kStatusTimeout / (awaited.empty() ? 20 : 1));
    if (!ended) break;
    const auto host = awaited.extract(ended->key);
    if (take(*ended) && host) turns.insert(host.mapped());
  }
  for (const auto& [key, host] : awaited) peers_[plant.hosts[host].name] = {os::now()};
  return turns;
}

bool Lookout::listen() {
  while (!fetcher_.idle()) {
    const std::optional<client::Fetched> ended = fetcher_.wait(os::now());
    if (!ended) return true;
    take(*ended);
  }
  return false;
}

bool Lookout::take(const client::Fetched& ended) {
  const std::string name = std::move(requests_.extract(ended.key).mapped().host);
  Peer& peer = peers_[name];
  // One that refuses the token or has another certificate is there all the same.
  using End = client::Fetched::End;
  const bool is_there = ended.end == End::answered || ended.end == End::untrusted;
  peer = {is_there ? std::nullopt : std::optional(peer.silent_since.value_or(os::now()))};
  const std::optional<Response> response = decode_response(ended.body);
  if (!response) return false;
  peer.offer = response->offer;
  notices_.take(response->notices);
  const std::scoped_lock lock(mutex_);
  stamps_[name] = response->notices.stamp;
  return response->has_turn;
}

Sightings Lookout::sightings_of(const plant::Plant& plant, const std::set<std::uint32_t>& hosts,
                                const std::string& revision) {
  std::map<std::string, Peer> kept;
  for (const std::uint32_t host : hosts) kept.insert(peers_.extract(plant.hosts[host].name));
  peers_ = std::move(kept);
  // A host that hears nobody is the one that is gone, and its times say nothing of the others.
  const bool is_alone = std::ranges::all_of(
      peers_, [](const auto& each) { return each.second.silent_since.has_value(); });
  const Instant now = os::now();
  Sightings sightings;
  for (const std::uint32_t host : hosts) {
    const std::string& name = plant.hosts[host].name;
    Peer& peer = peers_[name];
    const bool may_be_starting = now < began_ + kTimeToStart && !stamps_.contains(name);
    if (peer.silent_since && (may_be_starting || (is_alone && peers_.size() > 1)))
      peer.silent_since = now;
    Sighting& seen =
        sightings[host] = {.is_drained = notices_.is_drained(name), .offer = peer.offer};
    if (peer.silent_since) seen.silent_for = now - *peer.silent_since;
    seen.offer.is_fit &= seen.offer.revision == revision;
  }
  return sightings;
}

bool Lookout::has_news(const Question& question) const {
  const std::scoped_lock lock(mutex_);
  const auto found = stamps_.find(question.from);
  return found == stamps_.end() || found->second != question.stamp;
}

}  // namespace vplc::deploy
