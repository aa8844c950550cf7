// The presses that a controller has taken, and that its tasks have yet to see begin or end.
#pragma once

#include <algorithm>

#include "st/button_readers.hpp"
#include "st/presses.hpp"

namespace vplc::replica {

/// A press of one button, as far as some views of it have got.
struct Press {
  enum class Phase : std::uint8_t {
    /// It waits for the last press of its button, or for a place in the view.
    owed,
    /// Until each task that may use the button has had a whole run with it pressed.
    held,
    /// Until each has had a whole run without.
    resting,
  };

  st::Button button;
  st::Views views = st::kAllViews;
  Phase phase = Phase::owed;
  /// 1 once a scan has run with it pressed.
  std::uint16_t has_begun : 1 = 0;
  /// The scans that have run the program in this phase, up to INT16_MAX.
  std::uint16_t age : 15 = 0;

  [[nodiscard]] bool is_live() const { return phase != Phase::resting; }
  [[nodiscard]] bool is_live_stop() const { return is_live() && button.stops != 0; }
  void rest() {
    phase = Phase::resting;
    age = has_begun = 0;
  }
  bool operator==(const Press&) const = default;
};

/// A part of the ledger. Release 0.8.0 notes panels' writes in these bytes, so the list counts only
/// if the last scan has kept it up.
struct PressList {
  static constexpr std::size_t kRoom = 38;

  /// The Ledger::clock of that scan.
  Duration kept_at{};
  /// Changes with each write of a panel. A primary of 0.8.0 learns from it when the last was made.
  std::uint32_t panel_mark = 0;
  std::uint32_t count = 0;
  /// In the order in which they came.
  std::array<Press, kRoom> room{};

  [[nodiscard]] std::span<Press> all() { return std::span(room).first(count); }
  [[nodiscard]] std::span<const Press> all() const { return std::span(room).first(count); }
  [[nodiscard]] bool is_kept_up_at(Duration clock) const {
    return kept_at == clock && count <= kRoom;
  }
  [[nodiscard]] bool has(Press::Phase phase) const {
    return std::ranges::any_of(all(), [&](const Press& press) { return press.phase == phase; });
  }
  [[nodiscard]] bool has_live() const { return std::ranges::any_of(all(), &Press::is_live); }
  void push(const Press& press) { room[count++] = press; }
  void erase_if(const auto& is_over) {
    count = std::remove_if(room.begin(), room.begin() + count, is_over) - room.begin();
    std::fill(room.begin() + count, room.end(), Press());
  }
  bool operator==(const PressList&) const = default;
};

}  // namespace vplc::replica
