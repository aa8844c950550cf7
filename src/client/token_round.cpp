#include "client/token_round.hpp"

#include <algorithm>
#include <deque>

#include "client/client.hpp"
#include "client/json.hpp"

namespace vplc::client {
namespace {

constexpr std::size_t kMostRegistrars = 7;
/// How often `enough` is asked while no answer comes.
constexpr Duration kLookEvery = std::chrono::milliseconds(50);

void take(TokenRound& round, const Answer& answer) {
  const Reply reply = (answer.body ? decode_reply(*answer.body) : std::nullopt)
                          .value_or(Reply{.message = answer.body ? "not vplc" : answer.failure});
  std::optional<TokenNews> news;
  if (reply.done() && reply.values.size() == 1) news = decode_token_news(reply.values.front());
  if (news) {
    round.answers[answer.host] = std::move(*news);
    round.failures.erase(answer.host);
  } else {
    round.failures[answer.host] = reply.message;
  }
}

/// Registrars that have had the list, and have lost it with their disks.
std::size_t count_emptied(const TokenRound& round, const plant::Plant& plant,
                          const Registrars& registrars) {
  std::set<std::string> keepers;
  for (const auto& [host, news] : round.answers) {
    keepers.insert(news.keepers.begin(), news.keepers.end());
  }
  return std::ranges::count_if(round.answers, [&](const auto& each) {
    return registrars.include(each.first) && each.second.blank &&
           keepers.contains(plant.hosts[each.first].name);
  });
}

/// Whether enough hosts have run since they caught up with these `former` registrars. They must
/// speak for those as well as for the present ones.
bool spans_change(const TokenRound& round, const Registrars& former, const Registrars& present) {
  const auto speaks_for = [&](const Registrars& among) {
    const std::size_t unbroken = std::ranges::count_if(round.answers, [&](const auto& each) {
      return among.include(each.first) &&
             (each.second.complete || each.second.former == former.names);
    });
    return unbroken >= among.to_ask();
  };
  return speaks_for(former) && speaks_for(present);
}

}  // namespace

Registrars::Registrars(const plant::Plant& plant) {
  std::map<std::string, std::uint32_t> by_name;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    by_name[plant.hosts[host].name] = host;
  }
  std::map<std::string, std::size_t> seen_in_rack;
  std::multimap<std::size_t, std::uint32_t> by_turn;
  for (const auto& [name, host] : by_name)
    by_turn.emplace(seen_in_rack[plant.hosts[host].rack]++, host);
  for (const auto& [turn, host] : by_turn) {
    if (hosts.size() == kMostRegistrars) break;
    hosts.push_back(host);
    names.insert(plant.hosts[host].name);
  }
}

Registrars::Registrars(const plant::Plant& plant, std::set<std::string> earlier)
    : names(std::move(earlier)) {
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    if (names.contains(plant.hosts[host].name)) hosts.push_back(host);
  }
}

bool Registrars::include(std::uint32_t host) const {
  return std::ranges::count(hosts, host) > 0;
}

std::size_t TokenRound::count(const Registrars& among, bool TokenNews::*flag) const {
  return std::ranges::count_if(answers, [&](const auto& each) {
    return among.include(each.first) && (flag == nullptr || each.second.*flag);
  });
}

bool TokenRound::is_conclusive(const plant::Plant& plant, const Registrars& registrars) const {
  const std::size_t quorum = registrars.to_ask();
  if (count(registrars, &TokenNews::complete) >= quorum) return true;
  for (const auto& [host, news] : answers) {
    if (!news.former.empty() && spans_change(*this, {plant, news.former}, registrars)) return true;
  }
  // A host that has not caught up may have lost what it once confirmed, so one more is needed.
  const std::size_t heard = count(registrars);
  const bool is_trusted =
      plant.trusts_disks && plant.hosts.size() == 3 && count(registrars, &TokenNews::blank) == 0;
  return heard >= std::min(quorum + (is_trusted ? 0 : 1), registrars.hosts.size()) &&
         heard - count_emptied(*this, plant, registrars) >= quorum;
}

bool TokenRound::is_conclusive_for_all(const plant::Plant& plant,
                                       const Registrars& registrars) const {
  return is_conclusive(plant, registrars) && std::ranges::all_of(answers, [&](const auto& each) {
           const std::set<std::string>& theirs = each.second.registrars;
           return theirs.empty() || theirs == registrars.names ||
                  is_conclusive(plant, {plant, theirs});
         });
}

TokenRound tell_hosts(const plant::Plant& plant, const Credentials& credentials,
                      const std::vector<std::uint32_t>& hosts, const TokenNews& news,
                      Duration timeout, const std::function<bool(const TokenRound&)>& enough) {
  const Instant deadline = Instant::clock::now() + timeout;
  const std::string text = encode(news);
  TokenRound round;
  std::deque<Call> calls;
  Transport transport(plant, credentials);
  for (const std::uint32_t host : hosts) {
    transport.send(host,
                   calls.emplace_back(Call{.verb = Verb::tokens, .subject = host, .value = text}));
    round.failures[host] = "no answer in time";
  }
  while (!transport.idle() && !(enough && enough(round))) {
    const Instant now = Instant::clock::now();
    if (now >= deadline) break;
    if (const auto answer = transport.wait(std::min(deadline, now + kLookEvery))) {
      take(round, *answer);
    }
  }
  return round;
}

}  // namespace vplc::client
