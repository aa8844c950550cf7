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

/// The positions of a mask's set bits, lowest first, for a range-based `for`.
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

}  // namespace vplc
