#include "st/presses.hpp"

#include <algorithm>
#include <cstring>

#include "base/bits.hpp"
#include "base/error.hpp"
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

}  // namespace

Button button_for(const Program& program, const Tag& tag) {
  if (!tag.type->is(Kind::boolean))
    throw InputError("only a BOOL can be pressed, and this is " + tag.type_name);
  const Tag place = before_scan(tag);
  const Button button{.bit = 8 * place.region.offset + place.bit.value_or(0)};
  const auto is_sent = [&](const Outlet& outlet) {
    return is_within(outlet.end.region, button.offset()) && (outlet.end.mask & button.mask()) != 0;
  };
  if (is_within(program.outputs(), at_address(tag).region.offset) ||
      (program.links() != nullptr && std::ranges::any_of(program.links()->outlets, is_sent))) {
    throw InputError(
        "only the program sees a press, and this goes to an output or a link. Press another BOOL, "
        "and have the program copy that");
  }
  return button;
}

std::int64_t scans_to_see(const Program& program, const Tag& tag, std::int64_t limit) {
  std::int64_t longest = 1;
  for (const std::int64_t scans : program.slow_tasks_of(tag)) {
    if (scans <= limit) longest = std::max(longest, scans);
  }
  return longest;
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

bool Presses::add(std::span<const Button> buttons, std::uint16_t scans, bool is_halted) {
  const bool stops = std::ranges::all_of(buttons, [](Button each) { return each.stops != 0; });
  // All buttons share one length, which would stretch the shorter of two writes' presses.
  if (hold_ != 0 && !stops) return false;
  Presses next;
  std::size_t count = 0;
  for (const Button old : buttons_) {
    const bool is_live = is_held() && old.is_live();
    const bool is_again =
        std::ranges::any_of(buttons, [&](Button each) { return each.bit == old.bit; });
    // A stop is seen by itself. Only one that the program has yet to see can stand for the next.
    if (is_again && !is_live && !is_halted) return false;
    if (is_live && !is_again && old.stops != 0) next.buttons_[count++] = old;
  }
  if (count + buttons.size() > kMost) return false;
  next.hold_ = std::max(count != 0 ? hold_ : std::uint16_t{}, scans);
  std::ranges::copy(buttons, next.buttons_.begin() + count);
  *this = next;
  return true;
}

bool Presses::has(Button button) const {
  return std::ranges::any_of(buttons_, [&](Button each) { return each.bit == button.bit; });
}

std::vector<Button> Presses::shown() const {
  std::vector<Button> all;
  if (age_ != 0 && age_ <= hold_)
    std::ranges::copy_if(buttons_, std::back_inserter(all), &Button::is_live);
  return all;
}

void Presses::begin_scan(ByteSpan image, bool counts_scans) {
  if (counts_scans && age_ != 0 && count_ != scan_count_in(image)) *this = {};
  for (std::size_t at = 0; at < kMost && is_held(); ++at) {
    Button& button = buttons_[at];
    if (button.offset() >= image.size()) button = {};
    if (!button.is_live()) continue;
    before_[at] = button.momentary == 0 && is_set(image, button);
    set(image, button, button.value != 0);
  }
}

void Presses::end_scan(ByteSpan image, std::uint8_t* marks) {
  for (std::size_t at = 0; at < kMost && is_held(); ++at) {
    Button& button = buttons_[at];
    if (!button.is_live()) continue;
    if (is_set(image, button) == (button.value != 0)) {
      set(image, button, before_[at]);
    } else {
      button.ended = 1;
    }
    if (marks != nullptr) marks[button.offset() / kLineBytes] = 1;
  }
  count_ = scan_count_in(image);
  if (++age_ >= 2 * hold_) *this = {};
  put(image);
  if (marks != nullptr) marks[0] = 1;
}

void Presses::interrupt() {
  for (Button& button : buttons_) {
    if (button.bit != 0 && (button.stops == 0 || !is_held())) button.ended = 1;
  }
  if (std::ranges::none_of(buttons_, &Button::is_live)) age_ = std::max(age_, hold_);
}

void Presses::leave_rest_in(ByteSpan image) const {
  if (hold_ == 0) return;
  Presses rest;
  // With no button to go by it cannot be prolonged, so it covers a wait for a run and then the run.
  const bool is_doubled = buttons_.front().bit == 0;
  rest.hold_ = rest.age_ = is_doubled ? hold_ : std::min<std::uint16_t>(2 * hold_, INT16_MAX);
  rest.count_ = scan_count_in(image);
  rest.put(image);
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
