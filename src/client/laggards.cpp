#include "client/laggards.hpp"

#include <algorithm>
#include <utility>

namespace vplc::client {
namespace {

using Names = std::set<std::string>;

/// A host that has left the plant may be running still, but is no reason to wait by itself.
Names laggards_among(const Names& earlier, const Names& in_step, const plant::Plant& plant) {
  Names unheard;
  std::ranges::set_difference(earlier, in_step, std::inserter(unheard, unheard.end()));
  if (unheard.size() < Registrars(plant, earlier).to_ask()) return {};
  std::erase_if(unheard, [&](const std::string& name) {
    return std::ranges::count(plant.hosts, name, &plant::Host::name) == 0;
  });
  return unheard;
}

}  // namespace

void change_registrars(TokenNews& own, const Names& registrars) {
  if (own.registrars == registrars) return;
  own.earlier.insert(std::exchange(own.registrars, registrars));
  own.earlier.erase(registrars);
  own.in_step.clear();
}

void follow_registrars(TokenNews& own, const TokenRound& round, const plant::Plant& plant) {
  for (const auto& [host, answer] : round.answers) {
    own.earlier.insert(answer.earlier.begin(), answer.earlier.end());
    // Release 0.8.0 does not say which it goes by.
    if (!answer.registrars.empty() && answer.registrars != own.registrars) {
      own.earlier.insert(answer.registrars);
      continue;
    }
    own.in_step.insert(plant.hosts[host].name);
    own.in_step.insert(answer.in_step.begin(), answer.in_step.end());
  }
  std::erase_if(own.earlier, [&](const Names& earlier) {
    return earlier == own.registrars || laggards_among(earlier, own.in_step, plant).empty();
  });
}

Names laggards_of(const TokenNews& own, const plant::Plant& plant) {
  Names all;
  for (const Names& earlier : own.earlier) all.merge(laggards_among(earlier, own.in_step, plant));
  return all;
}

Names laggards_after(const TokenRound& round, const plant::Plant& plant) {
  TokenNews known{.registrars = Registrars(plant).names};
  for (const auto& [host, answer] : round.answers) {
    if (answer.saved) known.in_step.insert(plant.hosts[host].name);
  }
  follow_registrars(known, round, plant);
  return laggards_of(known, plant);
}

}  // namespace vplc::client
