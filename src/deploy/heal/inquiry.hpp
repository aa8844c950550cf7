// How a command learns what healing and other machines' deploys have made of the plant.
#pragma once

#include "deploy/heal/amendment.hpp"

namespace vplc::deploy {

enum class Asking : std::uint8_t { a_few_hosts, all_hosts };

/// Healing keeps three seats, so a plant that has never had more hosts has no amendment.
bool may_be_amended(const plant::Plant& plant);

struct Findings {
  std::vector<Amendment> amendments;
  /// Each host's Notices::revision, if it has one.
  std::set<std::string> revisions;
};

/// Nothing if no host answers in time, or if this machine has no token.
Findings inquire(const plant::Plant& plant, Asking asking);
/// The same, but it asks nobody in a plant that can have none.
std::vector<Amendment> ask_for_amendments(const plant::Plant& plant, Asking asking);
plant::Plant as_healed(plant::Plant plant);

/// For a deploy that has planned with the `known` ones in `plant`. Throws std::runtime_error if
/// there is a later one for a controller that is to get other seats.
void require_no_news(const plant::Plant& plant, const std::map<std::string, Amendment>& known,
                     const std::map<std::string, Placement>& wanted);

}  // namespace vplc::deploy
