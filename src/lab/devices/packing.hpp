// The simulated devices copy packed structures to and from the wire as they lie.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/bytes.hpp"

namespace vplc::devices {

static_assert(std::endian::native == std::endian::little);

/// Takes it off the front of `bytes`.
template <typename Value>
std::optional<Value> take(ByteView& bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

void append(Bytes& bytes, const auto&... values) {
  const auto one = [&]<typename Value>(const Value& value) {
    if constexpr (std::is_same_v<Value, Bytes> || std::is_same_v<Value, ByteView>) {
      bytes.insert(bytes.end(), value.begin(), value.end());
    } else {
      static_assert(std::is_trivially_copyable_v<Value>);
      bytes.resize(bytes.size() + sizeof value);
      std::memcpy(&bytes[bytes.size() - sizeof value], &value, sizeof value);
    }
  };
  (one(values), ...);
}

Bytes packed(const auto&... values) {
  Bytes bytes;
  append(bytes, values...);
  return bytes;
}

/// A number with its high byte first. It needs no alignment, so a structure of them has no gaps.
template <typename Number>
class Big {
 public:
  constexpr Big() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): it stands for the number.
  constexpr Big(std::uint64_t number) {
    for (std::size_t at = sizeof(Number); at-- > 0; number >>= 8) bytes_[at] = number & 0xFF;
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr operator Number() const {
    Number number = 0;
    for (const std::uint8_t byte : bytes_) number = number << 8 | byte;
    return number;
  }
  void turn_round() { std::ranges::reverse(bytes_); }

 private:
  std::array<std::uint8_t, sizeof(Number)> bytes_{};
};

using Big16 = Big<std::uint16_t>;
using Big32 = Big<std::uint32_t>;

}  // namespace vplc::devices
