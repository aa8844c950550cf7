// Reads and writes the fields of a message. A message lists its fields once, in a static `fields`
// template, which serves both directions.
//
// Bytes, booleans and 32-bit numbers are fixed-width and little-endian. Other numbers are LEB128,
// and durations are zigzag LEB128 nanoseconds.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"
#include "wire/ids.hpp"

namespace vplc::wire {

static_assert(std::endian::native == std::endian::little);

/// A 64-bit value with no small typical size, which is sent whole.
struct Digest {
  std::uint64_t value = 0;
  bool operator==(const Digest&) const = default;
};

template <typename Value>
concept FixedWidth = std::is_same_v<Value, std::uint8_t> || std::is_same_v<Value, std::uint32_t> ||
    std::is_same_v<Value, Digest>;

/// Writing past the end writes nothing more, and makes `ok` false.
class Writer {
 public:
  explicit Writer(ByteSpan buffer) : buffer_(buffer) {}

  template <typename... Values>
  void operator()(const Values&... values) {
    (put(values), ...);
  }

  /// Up to eight that share a byte, the first in its lowest bit.
  void flags(std::same_as<bool> auto... values) {
    std::uint8_t byte = 0;
    int place = 0;
    ((byte |= static_cast<int>(values) << place++), ...);
    put(byte);
  }

  /// A field that takes only a byte while it has its default value.
  template <typename Value>
  void optional(const Value& value) {
    const bool is_present = value != Value{};
    put(is_present);
    if (is_present) put(value);
  }

  /// The last field of a coupler's message, which is left out while it has its default value.
  template <typename Value>
  void trailer(const Value& value) {
    if (value != Value{}) put(value);
  }
  void trailer(ByteView value) {
    if (!value.empty()) put(value);
  }

  /// A field that a later release has put at the end of a message between hosts. It is always
  /// written, so that more can follow. From an earlier release it reads as zero.
  template <typename Value>
  void added(const Value& value) {
    put(value);
  }

  /// Room for the caller to fill. Empty if there is not enough.
  ByteSpan reserve(std::size_t size) {
    ok_ = ok_ && size <= buffer_.size() - size_;
    if (!ok_) return {};
    size_ += size;
    return buffer_.subspan(size_ - size, size);
  }

  /// Bytes with no length before them.
  void raw(ByteView bytes) {
    const ByteSpan room = reserve(bytes.size());
    if (!room.empty()) std::memcpy(room.data(), bytes.data(), bytes.size());
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] ByteView written() const { return buffer_.first(size_); }

 private:
  template <typename Value>
  void put(const Value& value) {
    if constexpr (FixedWidth<Value> || std::is_same_v<Value, bool>) {
      raw({reinterpret_cast<const std::uint8_t*>(&value), sizeof value});
    } else if constexpr (std::is_enum_v<Value>) {
      put(static_cast<std::underlying_type_t<Value>>(value));
    } else if constexpr (std::is_unsigned_v<Value>) {
      leb128(value);
    } else {
      Value::fields(value, *this);
    }
  }
  void put(Duration value) {
    put((static_cast<std::uint64_t>(value.count()) << 1) ^
        static_cast<std::uint64_t>(value.count() >> 63));
  }
  void put(Instant value) { put(value.time_since_epoch()); }
  void put(ScanId value) { (*this)(value.epoch, value.cycle); }
  void put(Address value) { (*this)(value.ip, value.port); }
  /// As one long number, so that a set with few couplers is as a mask would be.
  void put(const CouplerSet& set) {
    if (set.is_narrow()) [[likely]]
      return leb128(set.word(0));
    for (std::size_t first = 0; first < width_of(set); first += 7) {
      std::uint8_t byte = first + 7 < width_of(set) ? 0x80 : 0;
      for (std::size_t i = 0; i < 7; ++i) byte |= has_bit(set, first + i) ? bit(i) : 0;
      put(byte);
    }
  }
  void put(ByteView value) {
    put(static_cast<std::uint64_t>(value.size()));
    raw(value);
  }

  void leb128(std::uint64_t rest) {
    std::uint8_t* byte = reserve((std::bit_width(rest | 1) + 6) / 7).data();
    if (!ok_) return;
    for (; rest >= 0x80; rest >>= 7) *byte++ = static_cast<std::uint8_t>(rest | 0x80);
    *byte = static_cast<std::uint8_t>(rest);
  }

  ByteSpan buffer_;
  std::size_t size_ = 0;
  bool ok_ = true;
};

/// Reading past the end, or a value out of range, gives zeros and makes `ok` false. An enum one
/// byte wide must name its highest value `last`.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  template <typename... Values>
  void operator()(Values&... values) {
    (get(values), ...);
  }

  void flags(std::same_as<bool> auto&... values) {
    auto byte = next<std::uint8_t>();
    ((values = (byte & 1) != 0, byte >>= 1), ...);
  }

  template <typename Value>
  void optional(Value& value) {
    if (next<bool>()) get(value);
  }

  template <typename Value>
  void trailer(Value& value) {
    if (more()) get(value);
  }

  template <typename Value>
  void added(Value& value) {
    value = more() ? next<Value>() : Value{};
  }

  ByteView raw(std::size_t size) {
    require(size <= rest_.size());
    if (!ok_) return {};
    const ByteView bytes = rest_.first(size);
    rest_ = rest_.subspan(size);
    return bytes;
  }

  /// What has not been read yet.
  [[nodiscard]] ByteView rest() const { return rest_; }
  void require(bool condition) { ok_ = ok_ && condition; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool more() const { return ok_ && !rest_.empty(); }
  /// Everything was read, and nothing was wrong.
  [[nodiscard]] bool complete() const { return ok_ && rest_.empty(); }

 private:
  /// Leaves room to add to any number from the wire without overflow.
  static constexpr std::size_t kMostNumberBytes = 9;

  template <typename Value>
  void get(Value& value) {
    if constexpr (FixedWidth<Value>) {
      const ByteView bytes = raw(sizeof value);
      value = {};
      if (ok_) std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
    } else if constexpr (std::is_same_v<Value, bool>) {
      value = next<std::uint8_t>() != 0;
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(next<std::underlying_type_t<Value>>());
      if constexpr (sizeof value == 1) require(value <= Value::last);
    } else if constexpr (std::is_unsigned_v<Value>) {
      const std::uint64_t wide = leb128();
      value = static_cast<Value>(wide);
      require(value == wide);
    } else {
      Value::fields(value, *this);
    }
  }
  void get(Duration& value) {
    const std::uint64_t zigzag = leb128();
    value = Duration(static_cast<std::int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1))));
  }
  void get(Instant& value) { value = Instant(next<Duration>()); }
  void get(ScanId& value) { (*this)(value.epoch, value.cycle); }
  void get(Address& value) { (*this)(value.ip, value.port); }
  void get(ByteView& value) { value = raw(leb128()); }
  void get(CouplerSet& set) {
    set = {};
    for (std::size_t first = 0; first < kMaxCouplersPerController; first += 7) {
      const auto byte = next<std::uint8_t>();
      if (first + 7 <= 64) {
        set |= CouplerSet({std::uint64_t{byte & 0x7fU} << first, 0, 0});
      } else {
        for (const std::size_t i : Bits(byte & 0x7fU)) set |= only(first + i);
      }
      if (byte < 0x80) return require(width_of(set) <= kMaxCouplersPerController);
    }
    ok_ = false;
  }

  template <typename Value>
  Value next() {
    Value value{};
    get(value);
    return value;
  }

  std::uint64_t leb128() {
    std::uint64_t value = 0;
    for (std::size_t i = 0; ok_ && i < rest_.size() && i < kMostNumberBytes; ++i) {
      const std::uint64_t byte = rest_[i];
      value |= (byte & 0x7f) << (7 * i);
      if (byte >= 0x80) continue;
      rest_ = rest_.subspan(i + 1);
      return value;
    }
    ok_ = false;
    return 0;
  }

  ByteView rest_;
  bool ok_ = true;
};

}  // namespace vplc::wire
