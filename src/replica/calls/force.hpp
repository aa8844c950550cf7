// A force holds a variable at a value: it is set before the program runs, and again after.
#pragma once

#include <array>
#include <cstring>

#include "base/bytes.hpp"

namespace vplc::replica {

/// For each controller.
inline constexpr std::size_t kMaxForces = 32;

/// Its layout is part of the disk, wire and recording formats.
struct Force {
  /// Within the program's image.
  std::uint32_t offset = 0;
  std::uint8_t size = 0;
  /// The bits of each byte that it holds.
  std::uint8_t mask = 0xff;
  std::array<std::uint8_t, 8> value{};
  /// The tag, padded with zeros. Variables can share a place, so the place does not give the name.
  std::array<char, 50> name{};

  [[nodiscard]] bool has_place_of(const Force& other) const {
    return offset == other.offset && size == other.size && mask == other.mask;
  }
  /// Whether it holds any of those `bits` of the byte at `place`.
  [[nodiscard]] bool holds(std::uint32_t place, std::uint8_t bits) const {
    return place - offset < size && (mask & bits) != 0;
  }
  bool operator==(const Force&) const = default;
};

enum class ForceCommand : std::uint8_t { none, set, release, release_all };

/// `forces` is a run of Force as they lie in memory. Calls `touched` with the Region of each.
/// Stops at one that does not fit the image.
void apply_forces(ByteView forces, ByteSpan image, auto&& touched) {
  for (; forces.size() >= sizeof(Force); forces = forces.subspan(sizeof(Force))) {
    Force force;
    std::memcpy(&force, forces.data(), sizeof force);
    if (force.size > force.value.size() || std::size_t{force.offset} + force.size > image.size()) {
      return;
    }
    for (std::size_t i = 0; i < force.size; ++i) {
      std::uint8_t& byte = image[force.offset + i];
      byte = static_cast<std::uint8_t>((byte & ~force.mask) | (force.value[i] & force.mask));
    }
    touched(Region{force.offset, force.size});
  }
}

}  // namespace vplc::replica
