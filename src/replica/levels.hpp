// A seat's part in an upgrade. spec/levels has the rules:
//  - A primary raises its controller's level in one scan, once the plant's is higher and every copy
//    that could take over has said that it can follow.
//  - A seat that knows of a level takes no survey or report from a host that cannot follow it. So
//    that host gets no copy, and has no part in a start.
#pragma once

#include <algorithm>

#include "base/bits.hpp"
#include "base/level.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

class Levels {
 public:
  /// `newest` is the last that this host can follow.
  explicit Levels(Level newest) : newest_(newest) {}

  [[nodiscard]] Level newest() const { return newest_; }
  /// The plant's, as far as this seat knows. It never goes down.
  [[nodiscard]] Level known() const { return known_; }
  void learn_of(Level level) { known_ = std::max(known_, std::min(level, newest_)); }

  /// `newest` is as that seat has sent it, and may be beyond any Level here.
  void hear(wire::SeatIndex seat, std::uint8_t newest) {
    const bool is_able = newest >= static_cast<std::uint8_t>(newest_);
    able_ = is_able ? able_ | bit(seat) : able_ & ~bit(seat);
  }
  [[nodiscard]] bool shuts_out(std::uint8_t newest) const {
    return newest < static_cast<std::uint8_t>(known_);
  }
  /// The level of the next scan, if these seats have the copies that could take over.
  [[nodiscard]] Level next(Level in_force, std::uint64_t rivals) const {
    return (rivals & ~able_) == 0 ? std::max(in_force, known_) : in_force;
  }

 private:
  Level newest_;
  Level known_ = Level::k0_7;
  /// The seats whose last word was that they can follow `newest_`.
  std::uint8_t able_ = 0;
};

}  // namespace vplc::replica
