// The values of literals. Each function throws CompileError at `position` for a malformed one.
#pragma once

#include <optional>

#include "st/dialect.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {

/// Holds every value of every integer type.
using Integer = __int128;

inline constexpr std::int64_t kMillisecond = 1'000'000;
inline constexpr std::int64_t kSecond = 1000 * kMillisecond;
inline constexpr std::int64_t kDay = 86400 * kSecond;

struct TimePrefix {
  std::string_view prefix;
  std::string_view type_name;
  std::string_view separators;  ///< Between the fields of a date or time of day, in order.
};

/// `prefix` is in capitals. Null unless it opens a duration, date or time of day.
const TimePrefix* find_time_prefix(std::string_view prefix);

bool is_real_literal(std::string_view text);
Integer read_integer(std::string_view text, Position position);
double read_real(std::string_view text, Position position);

/// Nanoseconds: of a duration, since midnight, or since 1970. `text` follows the '#'.
std::int64_t read_time(const TimePrefix& prefix, std::string_view text, Position position);
/// The same, but it neither throws nor allocates, so a scan may call it.
std::optional<std::int64_t> try_read_time(const TimePrefix& prefix, std::string_view text);

/// The bytes of a quoted string: as in the file for 'text', and UTF-16LE for "text".
std::string read_string(std::string_view quoted, Position position,
                        Strings strings = Strings::unstated);

enum class Area : std::uint8_t { input, output, memory };

/// A direct address, such as %IX0.3 or %QW2.
struct Location {
  Area area = Area::input;
  std::uint32_t offset = 0;
  std::uint32_t bits = 1;  ///< The width that its size letter names.
  std::optional<std::uint8_t> bit;
};

Location read_location(std::string_view text, Position position, Addresses addresses);

/// The width in bits of X, B, W, D or L, and 0 for another letter.
std::uint32_t width_of_size_letter(char letter);

}  // namespace vplc::st
