#include "replica/state/delta.hpp"

#include <utility>

#include "base/bits.hpp"
#include "base/error.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace vplc::replica {
namespace {

constexpr std::size_t kWordBytes = 8;
/// Above this size, picking out the changed bytes saves too little to be worth its time.
constexpr std::size_t kMostSparseBytes = 48;

// Which bytes change is all but random, so nothing here branches on a single byte.

/// For any processor.
struct PlainBytes {
  /// The bytes of `word` that `changed` names, with no gaps.
  static std::uint64_t gather(std::uint64_t word, std::uint8_t changed) {
    std::uint64_t packed = 0;
#pragma GCC unroll 8
    for (std::size_t byte = kWordBytes; byte-- > 0;) {
      packed = has_bit(changed, byte) ? packed << 8 | (word >> 8 * byte & 0xff) : packed;
    }
    return packed;
  }

  /// The reverse. The other places keep `old`.
  static std::uint64_t spread(std::uint64_t packed, std::uint8_t changed, std::uint64_t old) {
#pragma GCC unroll 8
    for (std::size_t byte = 0; byte < kWordBytes; ++byte) {
      const std::uint64_t place = (0 - std::uint64_t{has_bit(changed, byte)}) & 0xffULL << 8 * byte;
      old ^= (old ^ packed) & place;
      packed = place != 0 ? packed : packed << 8;
    }
    return old;
  }

  static std::size_t count(std::uint64_t mask) {
    return count_bits(mask);
  }
};

std::uint64_t word_at(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// Writes all of a line's entry but its place, and up to a word beyond. Returns the entry's end.
template <typename Bytewise>
std::uint8_t* encode(std::uint64_t changed, const Line& line, std::uint8_t* out) {
  const std::uint8_t words = nonzero_bytes(changed);
  if (Bytewise::count(words) + Bytewise::count(changed) > kMostSparseBytes) {
    *out++ = 0;
    std::memcpy(out, line.bytes.data(), sizeof line);
    return out + sizeof line;
  }
  *out++ = words;
  for (const std::size_t word : Bits(words)) {
    const auto mask = static_cast<std::uint8_t>(changed >> (word * kWordBytes));
    const std::uint64_t packed = Bytewise::gather(word_at(&line.bytes[word * kWordBytes]), mask);
    *out++ = mask;
    std::memcpy(out, &packed, sizeof packed);
    out += Bytewise::count(mask);
  }
  return out;
}

/// The reverse. Whatever the bytes say, it reads no more than this many.
constexpr std::size_t kMostBytesRead = 1 + sizeof(Line) / kWordBytes * (1 + kWordBytes);
template <typename Bytewise>
const std::uint8_t* decode(const std::uint8_t* in, Line& line) {
  const std::uint8_t words = *in++;
  if (words == 0) {
    std::memcpy(line.bytes.data(), in, sizeof line);
    return in + sizeof line;
  }
  for (const std::size_t word : Bits(words)) {
    const std::uint8_t mask = *in++;
    std::uint8_t* const place = &line.bytes[word * kWordBytes];
    const std::uint64_t value = Bytewise::spread(word_at(in), mask, word_at(place));
    std::memcpy(place, &value, sizeof value);
    in += Bytewise::count(mask);
  }
  return in;
}

#ifdef __x86_64__
#define VPLC_BMI gnu::target("bmi,bmi2,popcnt")

struct QuickBytes {
  [[VPLC_BMI]] static std::uint64_t places(std::uint8_t changed) {
    return _pdep_u64(changed, 0x0101010101010101) * 0xff;
  }
  [[VPLC_BMI]] static std::uint64_t gather(std::uint64_t word, std::uint8_t changed) {
    return _pext_u64(word, places(changed));
  }
  [[VPLC_BMI]] static std::uint64_t spread(std::uint64_t packed, std::uint8_t changed,
                                           std::uint64_t old) {
    return _pdep_u64(packed, places(changed)) | (old & ~places(changed));
  }
  [[VPLC_BMI]] static std::size_t count(std::uint64_t mask) { return _mm_popcnt_u64(mask); }
};

[[VPLC_BMI, gnu::flatten]] std::uint8_t* encode_quickly(std::uint64_t changed, const Line& line,
                                                        std::uint8_t* out) {
  return encode<QuickBytes>(changed, line, out);
}

[[VPLC_BMI, gnu::flatten]] const std::uint8_t* decode_quickly(const std::uint8_t* in, Line& line) {
  return decode<QuickBytes>(in, line);
}

#else

constexpr auto encode_quickly = encode<PlainBytes>;
constexpr auto decode_quickly = decode<PlainBytes>;

#endif

}  // namespace

Means quickest_means() {
#ifdef __x86_64__
  // AMD's processors before Zen 3 take hundreds of cycles over these instructions.
  const bool is_quick =
      __builtin_cpu_is("intel") ||
      (__builtin_cpu_is("amd") && !__builtin_cpu_is("amdfam15h") && !__builtin_cpu_is("amdfam17h"));
  if (is_quick && __builtin_cpu_supports("bmi2")) return Means::bmi2;
#endif
  return Means::plain;
}

void DeltaWriter::whole(std::size_t index, const Line& line) {
  difference(index, UINT64_MAX, line);
}

void DeltaWriter::difference(std::size_t index, std::uint64_t changed, const Line& after) {
  VPLC_INVARIANT(buffer_.size() - size_ >= kMostBytesPerLine);
  std::uint8_t* out = &buffer_[size_];
  std::size_t skipped = index - std::exchange(next_, index + 1);
  for (; skipped >= 0x80; skipped >>= 7) *out++ = static_cast<std::uint8_t>(skipped | 0x80);
  *out++ = static_cast<std::uint8_t>(skipped);
  out = (means_ == Means::bmi2 ? encode_quickly : encode<PlainBytes>)(changed, after, out);
  size_ = out - buffer_.data();
}

void DeltaReader::apply(Line& line) {
  const ByteView rest = reader_.rest();
  const std::uint8_t* in = rest.data();
  std::array<std::uint8_t, kMostBytesRead> padded;
  if (rest.size() < padded.size()) {
    padded = {};
    copy_bytes(rest, padded.data());
    in = padded.data();
  }
  reader_.raw((means_ == Means::bmi2 ? decode_quickly : decode<PlainBytes>)(in, line) - in);
}

}  // namespace vplc::replica
