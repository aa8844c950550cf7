// What lets a plant go from one release to the next with no stop. docs/upgrading.md has the rules.
#pragma once

#include <cstdint>
#include <string_view>

namespace vplc {

/// A plant's level says what its hosts may rely on, send and store. A revision's rules are the
/// level at which it was deployed, and select what its programs and its description mean.
/// The numbers are sent and stored. Release 0.7.0 knows of no level, and leaves 0 in its place.
enum class Level : std::uint8_t { k0_7, k0_8, last = k0_8 };

inline constexpr Level kNewestLevel = Level::last;

constexpr std::string_view name_of(Level level) {
  return level == Level::k0_7 ? "0.7" : "0.8";
}

}  // namespace vplc
