// What a controller's seats must know of the deploys that changed its hosts. The revision's form of
// this is deploy::Moves, and spec/moves has the model.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace vplc {

/// Two seats are half of four, so a copy and any one other seat keep the lease of stock devices.
inline constexpr int kMostSeatsWithDevices = 4;

/// A move is a change of hosts that no running controller took part in. Sets of seats have a bit
/// for each number.
struct Past {
  /// Names the last move, and rises with each. 0 if there was none.
  std::uint64_t move = 0;
  /// Its revision, and the hosts that had a seat before it, by their index in the plant.
  std::uint64_t moved_in = 0;
  std::vector<std::uint32_t> former_hosts;
  /// By seat: what its host stored before this move is of a run that went on without it.
  std::vector<std::uint64_t> seated_since;
  /// The last revision in which new hosts took the seats of others while it ran, and those seats.
  std::uint64_t replaced_in = 0;
  std::uint64_t successors = 0;
  /// No state from before this revision was stored with `after_power_loss = "restart"`.
  std::uint64_t restarts_since = 0;
  /// Names the seats that it had before any changed live, and has their number in its last byte.
  std::uint64_t founding = 0;
  /// Its primary is to take its members to the seats of this layout.
  bool seats_change = false;
  /// By a retained variable's name, the last revision that dropped it while no copy ran. A
  /// state from before that revision has no value for a later variable of that name.
  std::map<std::string, std::uint64_t> dropped_in;

  [[nodiscard]] std::size_t founders() const { return founding & UINT8_MAX; }
  [[nodiscard]] std::uint64_t since(std::size_t seat) const {
    return seat < seated_since.size() ? seated_since[seat] : 0;
  }
};

}  // namespace vplc
