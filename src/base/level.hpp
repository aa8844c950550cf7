// What lets a plant go from one release to the next with no stop. docs/upgrading.md has the rules.
#pragma once

#include <cstdint>
#include <string_view>

namespace vplc {

/// A plant's level says what its hosts may rely on, send and store. A revision's rules are the
/// level at which it was deployed, and select what its programs and its description mean.
/// The numbers are sent and stored. Release 0.7.0 knows of no level, and leaves 0 in its place.
enum class Level : std::uint8_t { k0_7, k0_8, k0_9, last = k0_9 };

inline constexpr Level kNewestLevel = Level::last;
/// A running plant can go to this release with no stop only from this level.
inline constexpr Level kPreviousLevel = Level::k0_8;

constexpr std::string_view name_of(Level level) {
  return level == Level::k0_7 ? "0.7" : level == Level::k0_8 ? "0.8" : "0.9";
}

/// The newest that a release knows, from the name that it gives it. Release 0.7.0 gives none, and
/// a name that this one lacks is a later release's.
constexpr Level level_named(std::string_view name) {
  if (name.empty()) return Level::k0_7;
  return name == name_of(Level::k0_8) ? Level::k0_8 : kNewestLevel;
}

}  // namespace vplc
