#include "host/paths/path_book.hpp"

#include <fmt/ranges.h>

#include <span>

namespace vplc::host {
namespace {

constexpr std::size_t kMostNamed = 4;

/// In the order of net::Cabling.
constexpr std::array<std::string_view, 4> kCablingAlarms{
    "", "its cables for networks a and b seem to be swapped",
    "networks a and b are joined, so one fault can stop both: look for a cable between their "
    "switches",
    "its addresses in networks a and b are on the same card"};

std::string name_some(const std::vector<std::string>& names) {
  const std::size_t named = std::min(names.size(), kMostNamed);
  return fmt::format("{}{}", fmt::join(std::span(names).first(named), ", "),
                     named < names.size() ? fmt::format(" and {} more", names.size() - named) : "");
}

std::string describe(const net::NetworkHealth& network) {
  const std::vector<std::string>& down = network.paths_down;
  if (network.paths_up == 0 && down.size() > 1) {
    return fmt::format(
        "nothing answers it on network {}: look at its cable, its card and the switch",
        network.name);
  }
  return fmt::format("network {} does not reach {}", network.name, name_some(down));
}

}  // namespace

void PathBook::add(const Round& round, net::Cabling cabling, const std::set<std::string>& heard) {
  std::erase_if(paths_, [&](const auto& each) { return !round.contains(each.first); });
  for (const auto& [name, answered] : round) {
    Path& path = paths_[name];
    path.silence = answered[0] || answered[1] ? 0 : path.silence + 1;
    path.untested = path.silence > 0 && heard.contains(name) ? path.untested + 1 : 0;
    for (const std::size_t network : {0, 1}) {
      if (answered[network] || path.silence >= kRounds) {
        path.misses[network] = 0;
      } else if (answered[1 - network]) {
        ++path.misses[network];
        ++lost_[network];
      }
    }
  }
  cabling_rounds_ = cabling == cabling_ ? cabling_rounds_ + 1 : 1;
  cabling_ = cabling;
}

PathHealth PathBook::health() const {
  PathHealth health;
  for (const std::size_t index : {0, 1}) {
    net::NetworkHealth network{.name = std::string(kNetworkNames[index]),
                               .probes_lost = lost_[index]};
    for (const auto& [name, path] : paths_) {
      if (path.misses[index] >= kRounds) {
        network.paths_down.push_back(name);
      } else if (path.silence < kRounds) {
        ++network.paths_up;
      }
    }
    if (!network.paths_down.empty()) health.alarms["network_" + network.name] = describe(network);
    health.networks.push_back(std::move(network));
  }
  std::vector<std::string> untested;
  for (const auto& [name, path] : paths_) {
    if (path.untested >= kRoundsUntested) untested.push_back(name);
  }
  if (!untested.empty()) {
    health.alarms["network_untested"] = fmt::format(
        "it cannot test its paths to {}, so a dead network would raise no alarm. Let UDP from "
        "there through its firewall",
        name_some(untested));
  }
  if (cabling_ != net::Cabling::sound && cabling_rounds_ >= kRounds) {
    health.alarms["network_cabling"] = kCablingAlarms.at(static_cast<std::size_t>(cabling_));
  }
  return health;
}

}  // namespace vplc::host
