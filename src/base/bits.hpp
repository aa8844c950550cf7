#pragma once

#include <bit>
#include <cstdint>

namespace vplc {

constexpr std::uint64_t bit(std::size_t index) {
  return std::uint64_t{1} << index;
}

constexpr bool has_bit(std::uint64_t mask, std::size_t index) {
  return (mask >> index & 1) != 0;
}

constexpr std::uint8_t with_flag(std::uint8_t flags, std::uint8_t flag, bool set) {
  return set ? flags | flag : flags & ~flag;
}

/// Unlike std::popcount, it is no call into a library where the target lacks the instruction.
constexpr std::size_t count_bits(std::uint64_t mask) {
  mask -= mask >> 1 & 0x5555555555555555;
  mask = (mask & 0x3333333333333333) + (mask >> 2 & 0x3333333333333333);
  return ((mask + (mask >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56;
}

/// The positions of a mask's set bits, lowest first, for a range-based `for`.
template <typename Set = std::uint64_t>
class Bits {
 public:
  explicit constexpr Bits(std::uint64_t mask) : rest_(mask) {}

  [[nodiscard]] constexpr Bits begin() const { return *this; }
  [[nodiscard]] static constexpr Bits end() { return Bits(0); }
  constexpr std::uint8_t operator*() const {
    return static_cast<std::uint8_t>(std::countr_zero(rest_));
  }
  constexpr void operator++() { rest_ &= rest_ - 1; }
  bool operator==(const Bits&) const = default;

 private:
  std::uint64_t rest_;
};

/// The mask's set bits are neighbours.
constexpr bool is_run(std::uint64_t mask) {
  return mask != 0 && ((mask + (mask & -mask)) & mask) == 0;
}

/// Bit `i` of `packed` selects the mask's set bit number `i`. Any beyond the last are dropped.
constexpr std::uint64_t unpack_bits(std::uint64_t packed, std::uint64_t mask) {
  if (is_run(mask)) return packed << std::countr_zero(mask) & mask;
  std::uint64_t bits = 0;
  for (const std::size_t index : Bits(mask)) {
    bits |= (packed & 1) << index;
    packed >>= 1;
  }
  return bits;
}

/// The reverse: those of `bits` that the mask has, with no gaps between them.
constexpr std::uint64_t pack_bits(std::uint64_t bits, std::uint64_t mask) {
  if (is_run(mask)) return (bits & mask) >> std::countr_zero(mask);
  std::uint64_t packed = 0;
  std::size_t place = 0;
  for (const std::size_t index : Bits(mask)) packed |= (bits >> index & 1) << place++;
  return packed;
}

}  // namespace vplc
