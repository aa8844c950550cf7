// Judges a host's paths on two networks by rounds of probes. It counts rounds and not time, so a
// host that stalls blames no network.
#pragma once

#include <map>
#include <set>

#include "net/cabling_watch.hpp"
#include "net/network_health.hpp"

namespace vplc::host {

struct PathHealth {
  /// Empty with one network.
  std::vector<net::NetworkHealth> networks;
  /// The cause of each, by its name in the log.
  std::map<std::string, std::string> alarms;
};

class PathBook {
 public:
  /// So many rounds in a row raise an alarm.
  static constexpr std::uint32_t kRounds = 3;
  /// So many do for a machine that scans reach and probes do not. By then a dead one is not heard.
  static constexpr std::uint32_t kRoundsUntested = 8;
  /// For each machine that was probed, by name: whether it answered on each network.
  using Round = std::map<std::string, std::array<bool, 2>>;

  /// `heard` names those whose scans' datagrams arrive.
  void add(const Round& round, net::Cabling cabling, const std::set<std::string>& heard = {});
  [[nodiscard]] PathHealth health() const;

 private:
  struct Path {
    /// Since each network's last answer, the rounds in which only the other answered.
    std::array<std::uint32_t, 2> misses{};
    /// Rounds since any answer.
    std::uint32_t silence = kRounds;
    /// The last of those, in which it was heard all the same.
    std::uint32_t untested = 0;
  };

  std::map<std::string, Path> paths_;
  std::array<std::uint64_t, 2> lost_{};
  net::Cabling cabling_ = net::Cabling::sound;
  std::uint32_t cabling_rounds_ = 0;
};

}  // namespace vplc::host
