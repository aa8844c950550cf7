#include "setup/etcd_cluster.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "base/number.hpp"
#include "client/fetch.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "device/sockets.hpp"

namespace vplc::setup {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;
using Urls = std::vector<std::string>;

/// etcd changes its members only once they have been in touch for 5 s.
constexpr Duration kLongestChange = 60s;
constexpr Duration kLongestConnect = 3s;
/// A member opens its port before it has read its log.
constexpr Duration kLongestAnswer = 20s;

Urls urls_of(const plant::Plant& plant, const plant::Host& host, int port) {
  std::set<std::string> urls;
  for (const std::size_t network : {0, 1}) {
    urls.insert(
        fmt::format("https://{}:{}", format_ip(plant.networks.in(network, host.address.ip)), port));
  }
  return {urls.begin(), urls.end()};
}

std::optional<Member> member_at(const plant::Plant& plant, const std::string& url) {
  const std::string address = url.substr(url.find("//") + 2);
  const std::size_t colon = address.find(':');
  const std::string machine = address.substr(0, colon);
  const auto host = std::ranges::find_if(plant.hosts, [&](const plant::Host& each) {
    return machine == each.machine || machine == format_ip(plant.networks.in(0, each.address.ip)) ||
           machine == format_ip(plant.networks.in(1, each.address.ip));
  });
  if (host == plant.hosts.end() || machine.empty()) return std::nullopt;
  const auto port = parse_number<std::uint16_t>(address.substr(colon + 1)).value_or(0);
  if (!url.starts_with("https://") || port == 0 || port == UINT16_MAX) {
    throw InputError(fmt::format(
        "etcd beside a host needs TLS and a port. In place of {}, write https://{}:4090", url,
        machine));
  }
  if (host->is_unresolved()) throw InputError(machine + " has no address, which etcd needs");
  return Member{&*host, port, urls_of(plant, *host, port), urls_of(plant, *host, port + 1)};
}

Json list_members(const plant::Plant& plant) {
  return deploy::EtcdGateway(plant).ask("cluster/member/list", Json::object()).at("members");
}

bool is_at(const Json& listed, const Member& member) {
  const Urls urls = listed.value("peerURLs", Urls{});
  return std::ranges::find_first_of(urls, member.peer_urls) != urls.end();
}

/// What `asked` lists at the place of `member`. Its port for the other members tells that even
/// while the cluster does not serve. Nothing if it does not answer.
std::optional<Json> entry_at(const Member& asked, const Member& member) {
  const std::filesystem::path keys = kEtcdKeys;
  client::Fetcher fetcher;
  for (std::size_t index = 0; index < asked.peer_urls.size(); ++index) {
    fetcher.start(index, {.url = asked.peer_urls[index] + "/members",
                          .timeout = kLongestAnswer,
                          .connect_timeout = kLongestConnect,
                          .authority = keys / "ca.crt",
                          .certificate = keys / "member.crt",
                          .key = keys / "member.key",
                          .needs_http_1 = true});
  }
  for (std::size_t left = asked.peer_urls.size(); left > 0;) {
    const std::optional<client::Fetched> ended = fetcher.wait(Instant::clock::now() + 1s);
    if (!ended) continue;
    --left;
    const Json list = Json::parse(ended->body, nullptr, false);
    if (!list.is_array() || list.empty()) continue;
    const auto found =
        std::ranges::find_if(list, [&](const Json& each) { return is_at(each, member); });
    return found != list.end() ? *found : Json::object();
  }
  return std::nullopt;
}

bool runs_under_other_id(const Member& member, const Json& listed) {
  const std::optional<Json> own = entry_at(member, member);
  return own && own->contains("id") && own->at("id").dump() != listed.value("ID", "");
}

/// A member tells the others its clients' URLs when it first runs.
bool awaits(const Json& listed, const Member& member) {
  return std::ranges::is_permutation(listed.value("peerURLs", Urls{}), member.peer_urls) &&
         listed.value("clientURLs", Urls{}).empty();
}

void append_member(std::string& cluster, const std::string& name, const Urls& urls) {
  for (const std::string& url : urls)
    cluster += fmt::format("{}{}={}", cluster.empty() ? "" : ",", name, url);
}

bool answers(const plant::Plant& plant, const Json& listed) try {
  std::ignore = deploy::EtcdGateway(plant, listed.value("clientURLs", Urls{})).is_full();
  return true;
} catch (const deploy::ArchiveDown&) {
  return false;
}

/// A machine that has a place already takes no other member's.
void require_all_described(const plant::Plant& plant, const Json& list) {
  const std::vector<Member> described = members_of(plant);
  for (const Json& listed : list) {
    if (std::ranges::any_of(described, std::bind_front(is_at, listed)) || !answers(plant, listed))
      continue;
    throw InputError(
        fmt::format("etcd has the running member {}, which this description lacks. Copy the "
                    "present one from a running host",
                    listed.value("name", "")));
  }
}

/// Nothing if the cluster is only to grow.
std::optional<Json> predecessor_of(const plant::Plant& plant, const Member& member,
                                   const Json& list) {
  const std::vector<Member> described = members_of(plant);
  std::vector<Json> undescribed;
  for (const Json& listed : list) {
    if (is_at(listed, member)) return listed;
    if (std::ranges::none_of(described, std::bind_front(is_at, listed)))
      undescribed.push_back(listed);
  }
  if (undescribed.empty()) return std::nullopt;
  if (undescribed.size() == 1) return undescribed.front();
  throw InputError("etcd has several members that the description lacks: replace one at a time");
}

}  // namespace

std::vector<Member> members_of(const plant::Plant& plant) {
  std::vector<Member> members;
  std::string elsewhere;
  for (const std::string& url : plant.etcd) {
    const std::optional<Member> member = member_at(plant, url);
    if (!member) elsewhere = url;
    if (member && std::ranges::count(members, member->host, &Member::host) == 0)
      members.push_back(*member);
  }
  if (members.empty() || elsewhere.empty()) return members;
  throw InputError(fmt::format("etcd runs beside hosts, but no host is at {}", elsewhere));
}

std::string draw_cluster_token() {
  std::random_device source;
  return fmt::format("{:08x}{:08x}", source(), source());
}

std::string first_cluster(const std::vector<Member>& members, const Member& own,
                          const std::string& token) {
  std::string cluster;
  for (const Member& member : members) {
    const std::string& name = member.host->name;
    append_member(cluster, member.host == own.host ? name : fmt::format("{}.{}", name, token),
                  member.peer_urls);
  }
  return cluster;
}

std::optional<std::string> offered_token(const plant::Plant& plant, const Member& own) {
  const std::string prefix = own.host->name + '.';
  std::optional<std::string> token;
  for (const Member& other : members_of(plant)) {
    const std::optional<Json> entry = other.host == own.host ? std::nullopt : entry_at(other, own);
    if (!entry) continue;
    const std::string name = entry->value("name", "");
    if (!name.starts_with(prefix)) {
      throw std::runtime_error(
          fmt::format("the etcd on {} is not new. Start its other members, and give --replace",
                      other.host->name));
    }
    if (!token) token = name.substr(prefix.size());
  }
  return token;
}

bool listens(const plant::Plant& plant, const Member& member) {
  constexpr timeval kPatience{.tv_sec = 3};
  return std::ranges::any_of(std::array<std::size_t, 2>{0, 1}, [&](std::size_t network) {
    const os::Descriptor probe(
        os::checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
    device::set_option(probe, SOL_SOCKET, SO_SNDTIMEO, kPatience);
    return device::connect_to(probe, {plant.networks.in(network, member.host->address.ip),
                                      static_cast<std::uint16_t>(member.port + 1)}) == 0;
  });
}

Standing standing_of(const plant::Plant& plant, const Member& member) try {
  const Json list = list_members(plant);
  for (const Json& listed : list) {
    if (awaits(listed, member)) return Standing::awaited;
    if (is_at(listed, member)) require_all_described(plant, list);
  }
  return Standing::stranger;
} catch (const deploy::ArchiveDown&) {
  return Standing::unknown;
}

Listing listing_of(const plant::Plant& plant, const Member& member) try {
  // Its own list may be as old as its data.
  plant::Plant others = plant;
  std::erase_if(others.etcd, [&](const std::string& url) {
    return member_at(plant, url).value().host == member.host;
  });
  for (const Json& listed : list_members(others)) {
    if (!is_at(listed, member) && listed.value("name", "") != member.host->name) continue;
    if (runs_under_other_id(member, listed)) break;
    if (std::ranges::is_permutation(listed.value("peerURLs", Urls{}), member.peer_urls)) return {};
    return {.id_with_other_urls = listed.at("ID")};
  }
  return {.is_outside = true};
} catch (const deploy::ArchiveDown&) {
  return {};
}

void update_urls(const plant::Plant& plant, const std::string& id, const Member& member) {
  deploy::EtcdGateway(plant).ask("cluster/member/update",
                                 {{"ID", id}, {"peerURLs", member.peer_urls}});
}

std::string make_room_for(const plant::Plant& plant, const Member& member) {
  // Each round goes by the list alone, so a change whose answer is lost is not made twice.
  for (const Instant give_up_at = Instant::clock::now() + kLongestChange;;) {
    try {
      const Json list = list_members(plant);
      if (std::ranges::any_of(list, [&](const Json& each) { return awaits(each, member); })) {
        std::string cluster;
        for (const Json& listed : list) {
          // etcd matches the others by their URLs, and their names need only differ.
          const std::string id = listed.at("ID").get<std::string>();
          append_member(cluster, is_at(listed, member) ? member.host->name : id,
                        listed.value("peerURLs", Urls{}));
        }
        return cluster;
      }
      const deploy::EtcdGateway gateway(plant);
      if (const std::optional<Json> old = predecessor_of(plant, member, list)) {
        gateway.ask("cluster/member/remove", {{"ID", old->at("ID")}});
      } else {
        gateway.ask("cluster/member/add", {{"peerURLs", member.peer_urls}});
      }
    } catch (const deploy::ArchiveDown&) {
      if (Instant::clock::now() > give_up_at) throw;
      std::this_thread::sleep_for(500ms);
    }
  }
}

}  // namespace vplc::setup
