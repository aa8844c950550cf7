// A press gives a BOOL a value only while the program runs, for as many scans as its tasks need to
// see it. No image between two scans has that value, so no stop, failure, backup or deploy can
// leave it on. The presses in progress lie in spare bytes of the image's first line: they are
// replicated and undone with the rest, no program's layout or id depends on them, and no start
// carries them.
#pragma once

#include <algorithm>
#include <array>

#include "st/program.hpp"

namespace vplc::st {

/// A task that only logs a jog now and then must not make it last.
inline constexpr Duration kLongestPress = std::chrono::seconds(1);

struct Button {
  /// Counted from the image's first. 0: there is none.
  std::uint32_t bit : 25 = 0;
  /// The value while it is pressed.
  std::uint32_t value : 1 = 0;
  /// It is left FALSE, and not as it was before the scan.
  std::uint32_t momentary : 1 = 0;
  /// It stops something, so it ends other presses, and is kept while the program does not run.
  std::uint32_t stops : 1 = 0;
  /// The program has reset it, or has been halted.
  std::uint32_t ended : 1 = 0;
  std::uint32_t unused : 3 = 0;

  [[nodiscard]] std::uint32_t offset() const { return bit / 8; }
  [[nodiscard]] std::uint8_t mask() const { return bit_mask(bit % 8); }
  [[nodiscard]] bool is_live() const { return bit != 0 && ended == 0; }
};
static_assert(sizeof(Button) == 4 && 8ULL * kMaxImageBytes <= 1U << 25U);

/// Where the program sees a press of the tag. Throws InputError if it can have none.
Button button_for(const Program& program, const Tag& tag);
/// In scans, the longest interval of the tasks that may use the tag, up to `limit`.
std::int64_t scans_to_see(const Program& program, const Tag& tag, std::int64_t limit);

/// The buttons that are pressed together. They are held for some scans, and then rest for as many,
/// so that every task sees both edges.
class Presses {
 public:
  static constexpr std::size_t kMost = 3;
  /// Where they lie in an image.
  static constexpr std::array<Region, 3> kPlaces{{{10, 6}, {44, 4}, {56, 8}}};

  /// `image` need only have its first line.
  explicit Presses(ByteView image);
  void put(ByteSpan image) const;
  /// False for nearly every scan.
  static bool any_in(ByteView image) { return (image[kHoldAt] | image[kHoldAt + 1]) != 0; }

  /// Whether the next scan that runs has one pressed.
  [[nodiscard]] bool is_held() const { return age_ < hold_; }
  /// Holds them for so many `scans`. False, and no change, if they must wait for earlier ones.
  bool add(std::span<const Button> buttons, std::uint16_t scans, bool is_halted);
  /// False once a stop has taken its place.
  [[nodiscard]] bool has(Button button) const;
  /// Those that the last scan had pressed when it ended, if it ran.
  [[nodiscard]] std::vector<Button> shown() const;

  /// Goes around the program's code. `counts_scans`: it has slow tasks.
  void begin_scan(ByteSpan image, bool counts_scans);
  /// Call it before `end_scan`. It adds a scan to their hold or their rest, if this would be its
  /// last and `is_unseen` for some button and the scans that it has lasted.
  void prolong_if(const auto& is_unseen) {
    const bool rests = age_ + 1 == 2 * hold_;
    if ((age_ + 1 != hold_ && !rests) || hold_ == INT16_MAX) return;
    const auto waits = [&](Button button) { return button.is_live() && is_unseen(button, hold_); };
    if (std::ranges::none_of(buttons_, waits)) return;
    ++hold_;
    if (rests) ++age_;
  }
  void end_scan(ByteSpan image, std::uint8_t* marks);
  /// For a scan that does not run the program, so that no jog comes late.
  void interrupt();
  /// Gives a changed program's image a whole rest, if any press had not had its own.
  void leave_rest_in(ByteSpan image) const;

 private:
  static constexpr std::uint32_t kHoldAt = kPlaces[0].offset;

  Presses() = default;

  // As they lie in kPlaces.
  std::uint16_t hold_ = 0;
  /// The scans that have run since they were pressed.
  std::uint16_t age_ = 0;
  /// Of kScanCount, after the last of those. A primary of 0.7.0 leaves presses as they are.
  std::uint16_t count_ = 0;
  std::array<Button, kMost> buttons_{};

  std::array<bool, kMost> before_{};
};

/// Call it for each scan that does not run the program. True if the first line may have changed.
bool interrupt_presses(ByteSpan image);
/// Gives `value`, a copy of that region after a scan, the presses that the scan saw.
void show_presses(ByteView first_line, Region region, ByteSpan value);

}  // namespace vplc::st
