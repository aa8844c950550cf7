// The exposed tags of one controller that are more than plain values, as its program has them.
#pragma once

#include "api/seat/visit.hpp"

namespace vplc::api {

struct Control {
  std::string name;
  bool momentary = false;
  /// As the tag's bytes. Empty if it has none.
  Bytes stop_value;
  /// The same for -0.0, if it is a real whose stop value is 0.
  Bytes negative_zero;
};

struct Controls {
  /// The buttons, the tags with a stop value, and all others that a panel can write.
  std::shared_ptr<const replica::WatchedValues> values;
  /// One for each of those.
  std::vector<Control> all;
};

/// By the newest description that this host has. Tags that the program lacks are left out, since
/// the two may be of different revisions.
std::shared_ptr<const Controls> controls_of(const SeatVisit& visit);

/// Adds patches that leave every momentary tag FALSE.
void release_buttons(const SeatVisit& visit, Bytes& patches);

}  // namespace vplc::api
