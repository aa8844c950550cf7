#pragma once

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <string>
#include <string_view>

namespace vplc::deploy {

/// A digest of so many bytes, in hexadecimal.
template <std::size_t kBytes>
std::string blake2b(std::string_view text) {
  std::array<std::uint8_t, kBytes> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

/// By which a revision knows a text.
inline std::string digest_of(std::string_view text) {
  return blake2b<crypto_generichash_BYTES_MIN>(text);
}

}  // namespace vplc::deploy
