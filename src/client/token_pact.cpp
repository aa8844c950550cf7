#include "client/token_pact.hpp"

#include <algorithm>
#include <utility>

#include "client/client.hpp"

namespace vplc::client {
namespace {

using Comparison = PactKeeper::Comparison;

const std::string& name_of(const Comparison& comparison, std::uint32_t host) {
  return comparison.plant.hosts[host].name;
}

bool is_offered_here(const Comparison& comparison, std::uint32_t host, const TokenNews& answer) {
  return answer.pact && answer.pact->with == name_of(comparison, comparison.host) &&
         comparison.registrars.names ==
             std::set{name_of(comparison, host), answer.pact->with, answer.pact->without};
}

}  // namespace

bool PactKeeper::vouches_for(const Comparison& comparison) {
  return std::ranges::any_of(comparison.round.answers, [&](const auto& each) {
    return is_offered_here(comparison, each.first, each.second) && each.second.pact->holds;
  });
}

void PactKeeper::hear(const Comparison& comparison, Instant now, TokenNews& own) {
  if (comparison.registrars.names.size() != 3 || !comparison.registrars.include(comparison.host))
    return;
  bind(comparison, now, own);
  offer(comparison, now, own);
}

void PactKeeper::forget(TokenNews& own) {
  own.pact.reset();
  own.bound_to.clear();
  silent_.clear();
}

void PactKeeper::bind(const Comparison& comparison, Instant now, TokenNews& own) {
  const bool is_fresh = comparison.began > bound_at_;
  for (const auto& [host, answer] : comparison.round.answers) {
    const std::string& name = name_of(comparison, host);
    if (is_offered_here(comparison, host, answer)) {
      own.bound_to[name] = answer.pact->id;
      bound_at_ = now;
    } else if (is_fresh) {
      own.bound_to.erase(name);
    }
  }
}

void PactKeeper::offer(const Comparison& comparison, Instant now, TokenNews& own) {
  std::vector<std::uint32_t> heard;
  std::string silent;
  for (const std::uint32_t host : comparison.registrars.hosts) {
    if (comparison.round.answers.contains(host)) {
      heard.push_back(host);
      if (name_of(comparison, host) == silent_) silent_.clear();
      if (own.pact && own.pact->without == name_of(comparison, host)) own.pact.reset();
    } else if (host != comparison.host) {
      silent = name_of(comparison, host);
    }
  }
  if (heard.size() != 1 || !own.complete) return;
  const TokenNews& answer = comparison.round.answers.at(heard.front());
  if (own.pact) {
    // The other has all that it ever confirmed only while it is complete. And if two could vouch
    // for it, it could catch up from one, and not learn that it is bound to the other.
    if (!answer.complete) return;
    own.pact->holds = answer.bound_to == std::map<std::string, std::string>{
                                             {name_of(comparison, comparison.host), own.pact->id}};
    return;
  }
  if (!comparison.heard_all) return;
  if (std::exchange(silent_, silent) != silent) silent_since_ = now;
  if (now < silent_since_ + kSilenceBeforePact) return;
  own.pact = {.id = new_id(), .with = name_of(comparison, heard.front()), .without = silent};
}

}  // namespace vplc::client
