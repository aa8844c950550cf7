// PROFINET's numbers and frames. The high byte comes first.
#pragma once

#include <algorithm>
#include <concepts>

#include "base/bytes.hpp"

namespace vplc::profinet {

using U8 = std::uint8_t;
using U16 = std::uint16_t;
using U32 = std::uint32_t;

inline constexpr U16 kEtherType = 0x8892;
inline constexpr U16 kVlanTag = 0x8100;
/// What follows kVlanTag: a priority, and no VLAN.
inline constexpr U16 kHighPriority = 0xC000;
inline constexpr U16 kLowPriority = 0xA000;
inline constexpr std::size_t kShortestFrame = 60;

/// Its first byte is bits 40 to 47.
struct Mac {
  std::uint64_t bits = 0;
};

void put(Bytes& bytes, std::unsigned_integral auto number) {
  for (int byte = sizeof number - 1; byte >= 0; --byte) bytes.push_back(number >> 8 * byte);
}

inline void put(Bytes& bytes, Mac mac) {
  put(bytes, static_cast<U16>(mac.bits >> 32U));
  put(bytes, static_cast<U32>(mac.bits));
}

inline void put(Bytes& bytes, ByteView more) {
  bytes.insert(bytes.end(), more.begin(), more.end());
}

void append(Bytes& bytes, const auto&... parts) {
  (put(bytes, parts), ...);
}

Bytes joined(const auto&... parts) {
  Bytes bytes;
  append(bytes, parts...);
  return bytes;
}

inline U16 size_of(const auto& range) {
  return static_cast<U16>(range.size());
}

inline Bytes padded(Bytes frame) {
  frame.resize(std::max(frame.size(), kShortestFrame));
  return frame;
}

/// Past the end it gives zeros, and is no longer sound.
struct Reader {
  ByteView take(std::size_t count) {
    is_sound = is_sound && count <= rest.size();
    const ByteView taken = rest.first(is_sound ? count : 0);
    rest = is_sound ? rest.subspan(count) : ByteView();
    return taken;
  }
  std::uint64_t number(std::size_t size) {
    std::uint64_t value = 0;
    for (unsigned place = 0; const std::uint64_t byte : take(size))
      value = is_low_first ? value | byte << 8 * place++ : value << 8U | byte;
    return value;
  }
  U8 u8() { return number(1); }
  U16 u16() { return number(2); }
  U32 u32() { return number(4); }
  std::uint64_t mac() { return number(6); }

  ByteView rest;
  /// Only the headers of remote calls can be so.
  bool is_low_first = false;
  bool is_sound = true;
};

/// A received Ethernet frame. Its id is 0 if it is not PROFINET.
struct Envelope {
  std::uint64_t sender = 0;
  U16 id = 0;
  ByteView content;
};

inline Envelope open_frame(ByteView frame) {
  Reader reader{frame};
  reader.mac();
  const std::uint64_t sender = reader.mac();
  U16 type = reader.u16();
  if (type == kVlanTag) type = static_cast<U16>(reader.u32());
  const U16 id = reader.u16();
  return reader.is_sound && type == kEtherType ? Envelope{sender, id, reader.rest} : Envelope();
}

}  // namespace vplc::profinet
