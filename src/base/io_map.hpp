// How couplers are wired into a controller's %I and %Q areas. Shared by the plant description,
// which reads it, and by both ends of the protocol, which follow it.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <string>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/coupler_set.hpp"
#include "base/device_map.hpp"
#include "base/settings.hpp"
#include "base/time.hpp"

namespace vplc {

inline constexpr std::size_t kMaxCouplersPerController = 128;
/// On the wire, the witnesses' numbers come next.
inline constexpr std::size_t kMaxSegmentsPerController = 56;
inline constexpr std::size_t kMaxCouplersPerSegment = 16;
/// Each way. A lone coupler's answer and vote then fill a datagram, if all numbers are at their
/// longest.
inline constexpr std::size_t kMaxCouplerBytes = 1316;
inline constexpr std::size_t kMaxLatchedBits = 8;
/// Most data bytes, each way, of so many couplers at one address. An answer has the life and the
/// status byte of each.
constexpr std::size_t max_segment_bytes(std::size_t couplers) {
  return kMaxCouplerBytes - 5 * (couplers - 1);
}
/// Most devices that one controller drives itself.
inline constexpr std::size_t kMaxDirectDevices = 64;
/// Most hosts that may hold a copy of one controller.
inline constexpr std::size_t kMaxSeats = 8;

/// Bits of a coupler's status byte.
inline constexpr std::uint8_t kStatusValid = 1;    ///< Its inputs are current.
inline constexpr std::uint8_t kStatusSafe = 2;     ///< Its outputs were at their safe values.
inline constexpr std::uint8_t kStatusTripped = 4;  ///< Its watchdog expired since the last scan.
/// It is set to stay safe, and its device is still another coupler's. No program sees this bit.
inline constexpr std::uint8_t kStatusOnlyReads = 8;
/// A latched input has had edges since the last scan that no scan will see.
inline constexpr std::uint8_t kStatusLostEdges = 16;
/// A `stay_safe` coupler that takes resets from hosts says one of these two.
inline constexpr std::uint8_t kStatusLocked = 32;
inline constexpr std::uint8_t kStatusReleased = 64;
/// No program sees these.
inline constexpr std::uint8_t kStatusForHosts = kStatusOnlyReads | kStatusLocked | kStatusReleased;

/// The status byte in a scan that has no new sample. A trip is told once.
constexpr std::uint8_t late_status(std::uint8_t last, bool valid) {
  return valid ? kStatusValid | (last & kStatusSafe) : 0;
}

using Key = std::array<std::uint8_t, 16>;

struct CouplerMap {
  std::string name;
  Region inputs;       ///< Within %I.
  Region outputs;      ///< Within %Q.
  Bytes safe_outputs;  ///< As long as `outputs`.
  Bytes substitute;    ///< Inputs while it is silent. Empty: the last ones.
  Duration watchdog{};
  /// Where in %I the program finds the status byte.
  std::optional<std::uint32_t> status_offset;
  /// Input bits, counted from the coupler's first, whose every edge must be seen by a scan. That
  /// keeps a pulse shorter than a period or a takeover. It is off because edges queue up, so a bit
  /// that chatters lags behind its sensor. Set it for pulses that are counted, and not for levels.
  /// See journal/couplers.md.
  std::vector<std::uint16_t> latched_bits;
  /// After a trip it stays safe until an operator resets it. It is off because every trip, and
  /// every kill of its field, then needs an operator. Set it for outputs that must not start again
  /// by themselves. See journal/couplers.md.
  bool stay_safe = false;
  /// While it is silent, the program goes on with its last inputs. That keeps the other couplers
  /// running, and is off because they are then driven from old values with no way to tell. Set it
  /// for inputs that no output depends on. See journal/silent-couplers.md.
  bool hold_inputs = false;

  /// Whether a run must wait for its first inputs, since the program could not tell them from
  /// zeros.
  [[nodiscard]] bool is_needed_to_start() const {
    return inputs.size > 0 && substitute.empty() && !status_offset;
  }
  /// Whether the program must not run without its inputs, since it could not tell that they are
  /// old.
  [[nodiscard]] bool is_vital() const {
    return inputs.size > 0 && !status_offset && substitute.empty() && !hold_inputs;
  }
  bool operator==(const CouplerMap&) const = default;
};

/// Couplers of one controller that share an address.
struct SegmentMap {
  NamedAddress address;
  /// A bit for each, by its number in the controller. On the wire they go by their place among
  /// these.
  CouplerSet couplers = 0;

  [[nodiscard]] std::size_t size() const { return count_bits(couplers); }
  [[nodiscard]] std::size_t place_of(std::size_t coupler) const {
    return count_bits(couplers & all_below(coupler));
  }
  bool operator==(const SegmentMap&) const = default;
};

/// While a controller runs, its map only grows: a new coupler or segment comes last, and one that
/// is removed keeps its number and its place.
struct IoMap {
  std::vector<CouplerMap> couplers;
  std::vector<SegmentMap> segments;
  /// The real devices behind some of the couplers.
  std::vector<DeviceMap> devices;
  /// A bit for each coupler that came, and that has gone, since the controller was built.
  CouplerSet added = 0;
  CouplerSet removed = 0;
  /// Nothing until a deploy has changed some in the running controller. The map has the present.
  std::optional<SettingsHistory> settings;

  /// Its couplers are all devices that the primary drives. They have no field, and never vote.
  [[nodiscard]] bool is_direct() const { return segments.empty() && !couplers.empty(); }
  [[nodiscard]] CouplerSet all() const { return all_below(couplers.size()); }
  [[nodiscard]] CouplerSet original() const { return all() & ~added; }
  [[nodiscard]] CouplerSet in_use() const { return all() & ~removed; }
  /// The couplers in which `in_use` differs from `original`. An edition names its own in this way.
  [[nodiscard]] CouplerSet rewired() const { return added ^ removed; }
  [[nodiscard]] CouplerSet driven_by(CouplerSet rewired) const {
    return (original() ^ rewired) & all();
  }
  [[nodiscard]] std::size_t segment_of(std::size_t coupler) const {
    const auto has_it = [&](const SegmentMap& each) { return has_bit(each.couplers, coupler); };
    return std::ranges::find_if(segments, has_it) - segments.begin();
  }
  /// Null if it has none.
  [[nodiscard]] const DeviceMap* device_of(std::size_t coupler) const;
  /// Whether the segment is within the limits. Removed couplers count, since they stay in its
  /// answers until the field switches them off.
  [[nodiscard]] bool has_room(const SegmentMap& segment) const;
  bool operator==(const IoMap&) const = default;
};

/// Calls `visit` with the address of each segment and device.
void for_each_address(auto& io, const auto& visit) {
  for (auto& segment : io.segments) visit(segment.address);
  for (auto& device : io.devices) {
    visit(device.address);
    if (device.second_address.port != 0) visit(device.second_address);
  }
}

/// The names of segments and devices that have no address just now.
std::set<std::string> unresolved_names(const IoMap& io);

/// The map as it was when it had only so many couplers.
IoMap first_couplers(IoMap io, std::size_t count);

CouplerSettings settings_of(const IoMap& io, std::size_t coupler);
std::vector<CouplerSettings> coupler_settings_of(const IoMap& io);
void put_settings(IoMap& io, std::size_t coupler, const CouplerSettings& settings);
/// For the couplers that both have.
void put_settings(IoMap& io, const Settings& settings);
/// The map with its first settings, and no history.
IoMap as_built(IoMap io);

/// Whether a running controller can go from one map to the other.
bool extends(const IoMap& later, const IoMap& earlier);

/// For the field, which gives each coupler's outputs a place of their own: one that is being
/// removed may share its part of %Q with the one that replaces it.
IoMap with_outputs_apart(IoMap io);

}  // namespace vplc
