// Carries an operator's command to the histories of a controller's other hosts, by the way that
// the command's effect has taken.
#pragma once

#include "wire/message.hpp"

namespace vplc::wire {

/// Its kind is above Kind::last, so no seat gets it, and a host of 0.8.0 skips it.
struct Memo {
  static constexpr Kind kKind{62};
  /// Leaves room in a datagram for the parcel and the other fields.
  static constexpr std::size_t kMostLineBytes = 1400;

  /// The event's id.
  Digest event;
  /// The event as the history stores it. If it is empty, the sender has saved that event.
  ByteView line;

  static void fields(auto& m, auto& io) { io(m.event, m.line); }
};

}  // namespace vplc::wire
