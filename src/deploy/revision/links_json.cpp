#include "deploy/revision/links_json.hpp"

#include <nlohmann/json.hpp>

namespace vplc::deploy {

using Json = nlohmann::json;

Json json_of(const plant::Links& links) {
  Json incoming = Json::array();
  for (const plant::IncomingLink& link : links.incoming) {
    incoming.push_back(
        Json::array({link.sender, link.from, link.to, link.valid, link.substitute, link.hold_inputs,
                     link.watchdog.count(), link.senders_period.count(), link.ring}));
    if (!link.initial.empty()) incoming.back().push_back(link.initial);
  }
  Json outgoing = Json::array();
  for (const plant::OutgoingLink& link : links.outgoing) outgoing.push_back(link.from);
  return {{"incoming", std::move(incoming)}, {"outgoing", std::move(outgoing)}};
}

plant::Links links_of(const Json& json) {
  plant::Links links;
  for (const Json& link : json.at("incoming")) {
    const auto time_at = [&](std::size_t place) {
      return Duration(link.at(place).get<std::int64_t>());
    };
    links.incoming.push_back({link.at(0), link.at(1), link.at(2), link.at(3), link.at(4),
                              link.at(5), time_at(6), time_at(7), link.at(8)});
    if (link.size() > 9) links.incoming.back().initial = link[9];
  }
  for (const Json& from : json.at("outgoing")) links.outgoing.push_back({from});
  return links;
}

}  // namespace vplc::deploy
