// Puts the presses that are held into the image, for each view of the buttons, and reads back which
// of them the program has reset. See st/button_readers.hpp.
#pragma once

#include "replica/state/image.hpp"

namespace vplc::replica {

/// For the patches of one scan.
using ViewPatches = std::array<std::uint8_t, st::kViews * 2 * st::kLineBytes>;

/// Gives patches in `room` that do the same.
ByteView put_views(const PressList& list, const st::Program& program, Image& image,
                   ViewPatches& room);
/// Whether the last scan has reset a press that was held, in any of its views.
bool is_reset(const Press& press, const st::Program& program, ByteView image);

/// A wired member and its address are one variable. Calls `use` with the bit's place in each member
/// that is wired to it.
void for_each_member_at(std::uint32_t bit, const st::Program& program, const auto& use) {
  for (const st::Twin& twin : program.twins()) {
    const std::uint32_t within = bit - (8 * twin.address + twin.bit.value_or(0));
    if (twin.both_ways && within < (twin.bit ? 1 : 8 * twin.member.size))
      use(8 * twin.member.offset + within);
  }
}

}  // namespace vplc::replica
