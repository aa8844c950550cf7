#include "deploy/revision/moves.hpp"

#include <nlohmann/json.hpp>

#include "base/bits.hpp"

namespace vplc::deploy {
namespace {

void for_each_field(auto& moves, const auto& visit) {
  visit("move", moves.move);
  visit("moved_in", moves.moved_in);
  visit("kept", moves.kept);
  visit("left", moves.left);
  visit("replaced_in", moves.replaced_in);
  visit("successors", moves.successors);
  visit("restarts_since", moves.restarts_since);
  visit("dropped_in", moves.dropped_in);
}

}  // namespace

Past Moves::past_of(const plant::Plant& plant, const plant::Controller& controller) const {
  Past past{.move = move,
            .moved_in = moved_in,
            .replaced_in = replaced_in,
            .restarts_since = restarts_since,
            .dropped_in = dropped_in};
  for (const std::optional<std::uint32_t> host : controller.numbered_seats()) {
    const std::string name = host ? plant.hosts[*host].name : "";
    if (successors.contains(name)) past.successors |= bit(past.seated_since.size());
    past.seated_since.push_back(since(name));
  }
  for (std::uint32_t host = 0; move != 0 && host < plant.hosts.size(); ++host) {
    const std::string& name = plant.hosts[host].name;
    if (kept.contains(name) || left.contains(name)) past.former_hosts.push_back(host);
  }
  return past;
}

void to_json(nlohmann::json& json, const Moves& moves) {
  json = nlohmann::json::object();
  for_each_field(moves, [&]<typename Value>(const char* key, const Value& value) {
    if (value != Value()) json[key] = value;
  });
}

void from_json(const nlohmann::json& json, Moves& moves) {
  for_each_field(moves, [&](const char* key, auto& value) {
    if (json.contains(key)) json[key].get_to(value);
  });
}

}  // namespace vplc::deploy
