// A press gives a BOOL a value only while the program's code runs. No image between two scans has
// that value, so no stop, failure, backup or deploy can leave it on.
//
// Spare bytes of the image's first line say which buttons the next scan has pressed. No program's
// layout or id depends on them. The primary fills them in before each scan: see
// replica/calls/pressing.hpp.
#pragma once

#include <array>

#include "st/program.hpp"

namespace vplc::st {

/// A press waits for no task with a longer interval, so one that only logs a jog now and then does
/// not make it last.
inline constexpr Duration kLongestPress = std::chrono::seconds(1);

class ButtonReaders;

struct Button {
  /// Counted from the image's first. 0: there is none.
  std::uint32_t bit : 25 = 0;
  /// The value while it is pressed.
  std::uint32_t value : 1 = 0;
  /// It is left FALSE, and not as it was before the scan.
  std::uint32_t momentary : 1 = 0;
  /// It stops something, so it is kept until the program has seen it.
  std::uint32_t stops : 1 = 0;
  /// The program has reset it, or has been halted.
  std::uint32_t ended : 1 = 0;
  /// Tells a press of a stop from the next press of the same button.
  std::uint32_t turn : 2 = 0;
  /// In the first line: only slow tasks have it pressed, in their own views. It is there so that
  /// captures show it.
  std::uint32_t elsewhere : 1 = 0;

  [[nodiscard]] std::uint32_t offset() const { return bit / 8; }
  [[nodiscard]] std::uint8_t mask() const { return bit_mask(bit % 8); }
  [[nodiscard]] bool is_live() const { return bit != 0 && ended == 0; }
  bool operator==(const Button&) const = default;
};
static_assert(sizeof(Button) == 4 && 8ULL * kMaxImageBytes <= 1U << 25U);

/// Where the program sees a press of the tag. Throws InputError if it is no BOOL, or an output.
Button button_for(const Program& program, const Tag& tag);
/// Throws InputError if the program offers that button to a link, which would never see a press.
void require_unlinked(const Program& program, Button button);

/// The buttons in an image's first line.
///
/// With them lies a timer, by which they are held for some scans and then rest for as many. It
/// counts only where no primary of this release renews the line: under a primary of 0.8.0, and in
/// the replay of what that has recorded.
class Presses {
 public:
  static constexpr std::size_t kMost = 3;
  /// Where they lie in an image.
  static constexpr std::array<Region, 3> kPlaces{{{10, 6}, {44, 4}, {56, 8}}};

  /// None at all.
  Presses() = default;
  /// `image` need only have its first line.
  explicit Presses(ByteView image);
  /// Up to kMost buttons for the next scan of `image`. The timer is set to so many `scans`, of
  /// holding if any button is live, and otherwise of rest. Of the holding, `passed` scans are over.
  Presses(std::span<const Button> buttons, std::uint16_t scans, ByteView image,
          std::uint16_t passed = 0);
  void put(ByteSpan image) const;
  /// False for nearly every scan.
  static bool any_in(ByteView image) { return (image[kHoldAt] | image[kHoldAt + 1]) != 0; }

  /// Whether the next scan that runs has the live ones pressed.
  [[nodiscard]] bool is_held() const { return age_ < hold_; }
  [[nodiscard]] const std::array<Button, kMost>& buttons() const { return buttons_; }
  /// Those that the last scan had pressed when it ended, if it ran.
  [[nodiscard]] std::vector<Button> shown() const;

  /// These two go around the program's code.
  void begin_scan(ByteSpan image);
  void end_scan(ByteSpan image, std::uint8_t* marks, std::span<const Twin> twins,
                const ButtonReaders& readers);
  /// For a scan that does not run the program, so that no jog comes late.
  void interrupt();

 private:
  static constexpr std::uint32_t kHoldAt = kPlaces[0].offset;

  void count_scan(ByteView image, const ButtonReaders& readers);

  // As they lie in kPlaces.
  std::uint16_t hold_ = 0;
  /// The scans that have run since they were pressed.
  std::uint16_t age_ = 0;
  /// Of kScanCount, after the last of those. Release 0.8.0 drops them if it finds another.
  std::uint16_t count_ = 0;
  std::array<Button, kMost> buttons_{};

  std::array<bool, kMost> before_{};
};

/// Call it for each scan that does not run the program. True if the first line may have changed.
bool interrupt_presses(ByteSpan image);
/// Gives `value`, a copy of that region after a scan, the presses that the scan saw.
void show_presses(ByteView first_line, Region region, ByteSpan value);

}  // namespace vplc::st
