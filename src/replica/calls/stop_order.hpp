// A start never undoes a stop that its sender cannot have seen. spec/stops models this.
//
// A stop is that of a controller, a fault, or the write of a tag's stop value by any client. Each
// gives the ledger a new mark. A start is that of a controller, a press that is no stop, or the
// write of any other value to such a tag. It counts only while the mark that its id names stands. A
// count would not do, since a takeover may undo a stop and give its number to the next.
//
// Modbus has no room for a mark. So a panel's start counts only if its connection was opened after
// the latest stop from the panel's address, or has itself made every such stop since. Its
// connection must also have been heard from since the stops of all other clients, and since a
// restart.
//
// value_writes.hpp orders the writes of one value.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc::replica {

/// No ledger has this mark, so a start that names it is always overtaken.
inline constexpr std::uint32_t kNoStopMark = 0;

/// A mark that other `seed`s give only by rare chance.
inline std::uint32_t stop_mark_from(std::uint64_t seed) {
  constexpr std::uint64_t kLargestPrimeOf32Bits = 0xffff'fffb;
  return static_cast<std::uint32_t>(seed % kLargestPrimeOf32Bits) + 1;
}

/// A connection ends after 2 s of silence, and TCP sends a lost request again well within this.
inline constexpr Duration kLongestPanelDelay = std::chrono::seconds(10);

/// Many clients write a value again and again. From the third write of one value in a row, with
/// short gaps, a write only goes on with a series: it says nothing of what an operator wants.
class WriteSeries {
 public:
  /// Whether a write that changes nothing would only go on with it.
  [[nodiscard]] bool would_go_on(Instant now) const {
    return length_ == kWritesThatCount && now <= last_ + kLongestCycle;
  }
  /// True if this write only goes on with it.
  bool note(bool changes, Instant now) {
    const bool goes_on = !changes && would_go_on(now);
    length_ = changes || now > last_ + kLongestCycle ? 1 : std::min(length_ + 1, kWritesThatCount);
    last_ = now;
    return goes_on;
  }

 private:
  static constexpr Duration kLongestCycle = std::chrono::seconds(3);
  /// An operator may well press twice.
  static constexpr int kWritesThatCount = 2;

  int length_ = 0;
  Instant last_ = Instant::min();
};

/// Where a panel's write comes from, and what it means. A block may both stop and start.
struct PanelCommand {
  std::uint32_t address = 0;
  /// Chosen at random, and not 0.
  std::uint32_t connection = 0;
  /// The panel has sent nothing on that connection before this time.
  Instant opened;
  bool stops = false;
  bool starts = false;
  /// It writes a setpoint.
  bool sets = false;
  /// A write on that connection has been refused, so whatever follows it may be as old.
  bool retired = false;
  /// The address of the host that the connection leads to.
  std::uint32_t host = 0;
  /// No request of that connection seemed to be on its way at this time.
  Instant heard;
  /// The request had reached that host by this time.
  Instant arrived;
  /// The registers that it writes. Coils are numbered after those.
  Region written;
  /// A digest of how the host's description exposes the tags that it writes.
  std::uint64_t map = 0;
  /// Its stops only repeat those that the panel writes in a cycle, so other panels may miss them.
  bool idle = false;

  [[nodiscard]] bool only_stops() const { return stops && !starts && !sets; }
};

/// The latest stop from one panel's address.
struct PanelStop {
  std::uint32_t address = 0;
  /// The connection that made it, if that had seen the stop before. Otherwise 0.
  std::uint32_t seen_by = 0;
  std::uint32_t mark = kNoStopMark;
  /// Its PanelCommand::written.
  std::uint32_t first = 0;
  std::uint16_t count = 0;
  std::uint8_t spare = 0;
  /// 1 if each stop of this address in that scan was PanelCommand::idle.
  std::uint8_t idle = 0;

  bool operator==(const PanelStop&) const = default;
};

inline constexpr std::size_t kPanelStops = 16;
using PanelStops = std::array<PanelStop, kPanelStops>;

/// Addresses that find no room share the last place, and so count as one panel.
inline std::size_t place_of(const PanelStops& stops, std::uint32_t address) {
  const auto fits = [&](const PanelStop& stop) {
    return stop.address == address || stop.mark == kNoStopMark;
  };
  return std::find_if(stops.begin(), stops.end() - 1, fits) - stops.begin();
}

}  // namespace vplc::replica
