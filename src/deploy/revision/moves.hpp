// What a revision remembers of the changes of one controller's hosts. plan/lost_seats.hpp keeps it
// up, and base/past.hpp is the form that seats get.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "plant/plant.hpp"

namespace vplc::deploy {

/// The numbers are as in Past.
struct Moves {
  /// By host, the move since which it has had a seat.
  using Hosts = std::map<std::string, std::uint64_t>;

  std::uint64_t move = 0;
  std::uint64_t moved_in = 0;
  /// The hosts whose disks the last move went on from, and those that it took a seat from.
  Hosts kept;
  Hosts left;
  std::uint64_t replaced_in = 0;
  std::set<std::string> successors;
  std::uint64_t restarts_since = 0;
  std::map<std::string, std::uint64_t> dropped_in;

  [[nodiscard]] std::uint64_t since(const std::string& host) const {
    return kept.contains(host) ? kept.at(host) : move;
  }
  [[nodiscard]] Past past_of(const plant::Plant& plant, const plant::Controller& controller) const;
};

void to_json(nlohmann::json& json, const Moves& moves);
void from_json(const nlohmann::json& json, Moves& moves);

}  // namespace vplc::deploy
