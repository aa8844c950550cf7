#include "st/presses.hpp"

#include <algorithm>
#include <cstring>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "st/button_readers.hpp"
#include "st/links.hpp"
#include "st/types/type.hpp"

namespace vplc::st {
namespace {

bool is_set(ByteView image, Button button) {
  return (image[button.offset()] & button.mask()) != 0;
}

void set(ByteSpan image, Button button, bool value) {
  image[button.offset()] = with_flag(image[button.offset()], button.mask(), value);
}

std::uint16_t scan_count_in(ByteView image) {
  std::uint16_t count = 0;
  std::memcpy(&count, &image[kScanCount.offset], sizeof count);
  return count;
}

bool is_within(Region region, std::uint32_t offset) {
  return offset - region.offset < region.size;
}

[[noreturn]] void refuse_as_sent() {
  throw InputError(
      "only the program sees a press, and this goes to an output or a link. Press another BOOL, "
      "and have the program copy that");
}

}  // namespace

Button button_for(const Program& program, const Tag& tag) {
  if (!tag.type->is(Kind::boolean))
    throw InputError("only a BOOL can be pressed, and this is " + tag.type_name);
  if (is_within(program.outputs(), at_address(tag).region.offset)) refuse_as_sent();
  const Tag place = before_scan(tag);
  return {.bit = 8 * place.region.offset + place.bit.value_or(0)};
}

void require_unlinked(const Program& program, Button button) {
  const auto is_sent = [&](const Outlet& outlet) {
    return is_within(outlet.end.region, button.offset()) && (outlet.end.mask & button.mask()) != 0;
  };
  if (program.links() != nullptr && std::ranges::any_of(program.links()->outlets, is_sent))
    refuse_as_sent();
}

Presses::Presses(std::span<const Button> buttons, std::uint16_t scans, ByteView image,
                 std::uint16_t passed)
    : hold_(scans), age_(passed), count_(scan_count_in(image)) {
  std::ranges::copy(buttons, buttons_.begin());
  // One more, so that `any_in` still holds after a rest of one scan.
  if (std::ranges::none_of(buttons, &Button::is_live)) age_ = ++hold_;
}

Presses::Presses(ByteView image) {
  std::memcpy(&hold_, &image[kHoldAt], sizeof hold_);
  std::memcpy(&age_, &image[kHoldAt + 2], sizeof age_);
  std::memcpy(&count_, &image[kHoldAt + 4], sizeof count_);
  std::memcpy(buttons_.data(), &image[kPlaces[1].offset], kPlaces[1].size);
  std::memcpy(&buttons_[1], &image[kPlaces[2].offset], kPlaces[2].size);
}

void Presses::put(ByteSpan image) const {
  std::memcpy(&image[kHoldAt], &hold_, sizeof hold_);
  std::memcpy(&image[kHoldAt + 2], &age_, sizeof age_);
  std::memcpy(&image[kHoldAt + 4], &count_, sizeof count_);
  std::memcpy(&image[kPlaces[1].offset], buttons_.data(), kPlaces[1].size);
  std::memcpy(&image[kPlaces[2].offset], &buttons_[1], kPlaces[2].size);
}

std::vector<Button> Presses::shown() const {
  std::vector<Button> all;
  if (age_ != 0 && age_ <= hold_)
    std::ranges::copy_if(buttons_, std::back_inserter(all), &Button::is_live);
  return all;
}

void Presses::begin_scan(ByteSpan image) {
  for (std::size_t at = 0; at < kMost && is_held(); ++at) {
    Button& button = buttons_[at];
    if (button.offset() >= image.size()) button = {};
    if (!button.is_live() || button.elsewhere != 0) continue;
    before_[at] = button.momentary == 0 && is_set(image, button);
    set(image, button, button.value != 0);
  }
}

void Presses::end_scan(ByteSpan image, std::uint8_t* marks, std::span<const Twin> twins,
                       const ButtonReaders& readers) {
  const auto mark = [&](std::uint32_t offset) {
    if (marks != nullptr) marks[offset / kLineBytes] = 1;
  };
  for (std::size_t at = 0; at < kMost && is_held(); ++at) {
    Button& button = buttons_[at];
    if (!button.is_live() || button.elsewhere != 0) continue;
    if (is_set(image, button) == (button.value != 0)) {
      set(image, button, before_[at]);
    } else {
      button.ended = 1;
    }
    mark(button.offset());
    // The scan's last statements have copied the press to the members that are wired to it.
    for (const Twin& twin : twins) {
      if (!twin.both_ways || !is_within({twin.address, twin.member.size}, button.offset()))
        continue;
      refresh_member(twin, image);
      mark(twin.member.offset + button.offset() - twin.address);
    }
  }
  count_scan(image, readers);
  put(image);
  mark(0);
}

void Presses::count_scan(ByteView image, const ButtonReaders& readers) {
  const auto waits = [&](Button button) {
    return button.is_live() && readers.is_any_late(button.bit, 1, hold_, image);
  };
  const bool ends_rest = age_ + 1 == 2 * hold_;
  if ((age_ + 1 == hold_ || ends_rest) && hold_ != INT16_MAX &&
      std::ranges::any_of(buttons_, waits)) {
    ++hold_;
    if (ends_rest) ++age_;
  }
  count_ = scan_count_in(image);
  if (++age_ >= 2 * hold_) *this = {};
}

void Presses::interrupt() {
  for (Button& button : buttons_) {
    if (button.bit != 0 && (button.stops == 0 || !is_held())) button.ended = 1;
  }
  if (std::ranges::none_of(buttons_, &Button::is_live)) age_ = std::max(age_, hold_);
}

bool interrupt_presses(ByteSpan image) {
  if (!Presses::any_in(image)) return false;
  Presses presses(image);
  presses.interrupt();
  presses.put(image);
  return true;
}

void show_presses(ByteView first_line, Region region, ByteSpan value) {
  for (const Button button : Presses(first_line).shown()) {
    if (!is_within(region, button.offset())) continue;
    std::uint8_t& byte = value[button.offset() - region.offset];
    byte = with_flag(byte, button.mask(), button.value != 0);
  }
}

}  // namespace vplc::st
