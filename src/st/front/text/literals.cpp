#include "st/front/text/literals.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <limits>
#include <map>

#include "st/limits.hpp"
#include "st/syntax/unicode.hpp"

namespace vplc::st {
namespace {

constexpr std::array<TimePrefix, 16> kTimePrefixes{{
    {"T", "TIME", ""},
    {"TIME", "TIME", ""},
    {"LT", "LTIME", ""},
    {"LTIME", "LTIME", ""},
    {"D", "DATE", "--"},
    {"DATE", "DATE", "--"},
    {"LD", "LDATE", "--"},
    {"LDATE", "LDATE", "--"},
    {"TOD", "TOD", "::"},
    {"TIME_OF_DAY", "TOD", "::"},
    {"LTOD", "LTOD", "::"},
    {"LTIME_OF_DAY", "LTOD", "::"},
    {"DT", "DT", "---::"},
    {"DATE_AND_TIME", "DT", "---::"},
    {"LDT", "LDT", "---::"},
    {"LDATE_AND_TIME", "LDT", "---::"},
}};

std::string without_underscores(std::string_view text) {
  std::string result = upper(text);
  std::erase(result, '_');
  return result;
}

/// Reads the fields of a time or an address from left to right, and notes whether all were valid.
class Fields {
 public:
  explicit Fields(std::string_view text) {
    std::size_t length = 0;
    for (const char letter : text) {
      require(length < text_.size());
      if (valid_ && letter != '_') text_[length++] = upper(letter);
    }
    rest_ = {text_.data(), length};
  }

  [[nodiscard]] bool done() const { return rest_.empty(); }
  [[nodiscard]] bool valid() const { return valid_; }
  void require(bool condition) { valid_ = valid_ && condition; }

  bool accept(std::string_view text) {
    if (!rest_.starts_with(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }

  std::uint64_t number(std::uint64_t most = std::numeric_limits<std::uint64_t>::max()) {
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), value);
    require(error == std::errc{} && value <= most);
    rest_ = {end, rest_.end()};
    return valid_ ? value : 0;
  }

  /// The digits after a point, if there is one, in units of 1 / kWhole.
  Integer fraction() {
    Integer value = 0;
    if (!accept(".")) return value;
    for (Integer place = kWhole / 10; !done() && rest_[0] >= '0' && rest_[0] <= '9'; place /= 10) {
      value += place * (rest_[0] - '0');
      rest_.remove_prefix(1);
    }
    return value;
  }

  static constexpr Integer kWhole = 1'000'000'000'000'000'000;

 private:
  std::array<char, 128> text_{};
  std::string_view rest_;
  bool valid_ = true;
};

Integer read_duration(Fields& fields) {
  // MS comes before M, which would also match it.
  constexpr std::array<std::pair<std::string_view, std::int64_t>, 7> kUnits{{{"D", kDay},
                                                                             {"H", 3600 * kSecond},
                                                                             {"MS", kMillisecond},
                                                                             {"M", 60 * kSecond},
                                                                             {"S", kSecond},
                                                                             {"US", 1000},
                                                                             {"NS", 1}}};
  const bool negative = fields.accept("-");
  fields.accept("+");
  Integer total = 0;
  std::int64_t last_unit = kDay + 1;
  do {
    const Integer whole = fields.number();
    const Integer fraction = fields.fraction();
    const auto* unit =
        std::ranges::find_if(kUnits, [&](const auto& entry) { return fields.accept(entry.first); });
    fields.require(unit != kUnits.end() && unit->second < last_unit);
    if (!fields.valid()) break;
    last_unit = unit->second;
    total += whole * last_unit + fraction * last_unit / Fields::kWhole;
  } while (!fields.done());
  return negative ? -total : total;
}

Integer read_date(Fields& fields) {
  const std::chrono::year year(static_cast<int>(fields.number(9999)));
  fields.require(fields.accept("-"));
  const std::chrono::month month(fields.number(12));
  fields.require(fields.accept("-"));
  const std::chrono::year_month_day date(year, month, std::chrono::day(fields.number(31)));
  fields.require(date.ok());
  return Integer{std::chrono::sys_days(date).time_since_epoch().count()} * kDay;
}

Integer read_time_of_day(Fields& fields) {
  Integer seconds = fields.number(23) * 3600;
  fields.require(fields.accept(":"));
  seconds += fields.number(59) * 60;
  if (fields.accept(":")) seconds += fields.number(59);
  return seconds * kSecond + fields.fraction() * kSecond / Fields::kWhole;
}

/// Reads what follows a '$', and removes it from `rest`.
char16_t read_escape(std::string_view& rest, std::size_t hex_digits, Position position) {
  constexpr std::string_view kLetters = "$'\"LNPRT";
  constexpr std::string_view kMeanings = "$'\"\n\n\f\r\t";
  if (const std::size_t index = kLetters.find(upper(rest.empty() ? ' ' : rest[0]));
      index != std::string_view::npos) {
    rest.remove_prefix(1);
    return static_cast<unsigned char>(kMeanings[index]);
  }
  const std::string_view digits = rest.substr(0, hex_digits);
  std::uint16_t code = 0;
  if (digits.size() != hex_digits ||
      std::from_chars(digits.begin(), digits.end(), code, 16).ptr != digits.end()) {
    fail(position, "'$' must be followed by $, a quote, L, N, P, R, T or {} hex digits",
         hex_digits);
  }
  rest.remove_prefix(hex_digits);
  return code;
}

/// As in CODESYS, each unit of UTF-16 that has no byte there becomes '?'.
std::string literal_in_windows_1252(std::string_view utf8, Position position) {
  std::string bytes;
  while (true) {
    const auto [part, rest] = to_windows_1252(utf8);
    bytes += part;
    if (rest.empty()) return bytes;
    const std::string_view lacking = first_character(rest);
    if (lacking >= "\u0300" && lacking <= "\u036F") {
      fail(position,
           "this text has an accent that is saved apart from its letter, which Windows-1252 cannot "
           "hold; type that letter again");
    }
    bytes += lacking.size() == 4 ? "??" : "?";
    utf8 = rest.substr(lacking.size());
  }
}

}  // namespace

const TimePrefix* find_time_prefix(std::string_view prefix) {
  const auto* found = std::ranges::find(kTimePrefixes, prefix, &TimePrefix::prefix);
  return found == kTimePrefixes.end() ? nullptr : found;
}

bool is_real_literal(std::string_view text) {
  return text.find('#') == std::string_view::npos &&
         text.find_first_of(".eE") != std::string_view::npos;
}

Integer read_integer(std::string_view text, Position position) {
  const std::string clean = without_underscores(text);
  std::string_view digits = clean;
  int base = 10;
  for (const int candidate : {2, 8, 10, 16}) {
    const std::string prefix = fmt::format("{}#", candidate);
    if (!clean.starts_with(prefix)) continue;
    base = candidate;
    digits.remove_prefix(prefix.size());
  }
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
  if (error == std::errc::result_out_of_range) fail(position, "this number needs over 64 bits");
  if (error != std::errc{} || end != digits.end()) fail(position, "this is not a valid integer");
  return value;
}

double read_real(std::string_view text, Position position) {
  const std::string clean = without_underscores(text);
  double value = 0;
  if (std::from_chars(clean.data(), clean.data() + clean.size(), value).ec != std::errc{}) {
    fail(position, "this number is outside the range of LREAL");
  }
  return value;
}

std::optional<std::int64_t> try_read_time(const TimePrefix& prefix, std::string_view text) {
  const bool has_date = prefix.separators.starts_with('-');
  const bool has_clock = prefix.separators.ends_with(':');
  Fields fields(text);
  Integer value = prefix.separators.empty() ? read_duration(fields) : 0;
  if (has_date) value += read_date(fields);
  if (has_date && has_clock) fields.require(fields.accept("-"));
  if (has_clock) value += read_time_of_day(fields);
  fields.require(fields.done() && value == static_cast<std::int64_t>(value));
  return fields.valid() ? std::optional(static_cast<std::int64_t>(value)) : std::nullopt;
}

std::int64_t read_time(const TimePrefix& prefix, std::string_view text, Position position) {
  if (const std::optional<std::int64_t> value = try_read_time(prefix, text)) return *value;
  static const std::map<std::string_view, std::string_view> examples{
      {"", "T#1h2m3s4ms, within 292 years"},
      {"--", "D#2024-01-31, from 1678 to 2261"},
      {"::", "TOD#23:59:30.5"},
      {"---::", "DT#2024-01-31-23:59:30, from 1678 to 2261"}};
  fail(position, "this is not a valid {}; write it like {}", prefix.type_name,
       examples.at(prefix.separators));
}

std::string read_string(std::string_view quoted, Position position, Strings strings) {
  const bool wide = quoted.front() == '"';
  std::string_view rest = quoted.substr(1, quoted.size() - 2);
  std::string bytes;
  while (!rest.empty()) {
    const std::string_view plain = rest.substr(0, rest.find('$'));
    rest.remove_prefix(plain.size());
    const std::optional<std::string> units =
        wide || strings != Strings::unstated ? to_utf16(plain) : "";
    if (!units)
      fail(position, "this {} is not UTF-8; save the file as UTF-8", wide ? "WSTRING" : "STRING");
    bytes += wide                               ? *units
             : strings == Strings::windows_1252 ? literal_in_windows_1252(plain, position)
                                                : std::string(plain);
    if (rest.empty()) break;
    rest.remove_prefix(1);
    const char16_t code = read_escape(rest, wide ? 4 : 2, position);
    const auto low = static_cast<char>(code & 0xFFU);
    bytes +=
        !wide && strings == Strings::utf8 ? windows_1252_as_utf8({&low, 1}) : std::string(1, low);
    if (wide) bytes += static_cast<char>(code >> 8U);
  }
  if (bytes.size() / (wide ? 2 : 1) > kMaxStringLength) {
    fail(position, "this string is longer than the limit of {} characters", kMaxStringLength);
  }
  return bytes;
}

std::uint32_t width_of_size_letter(char letter) {
  const std::size_t index = std::string_view("XBWDL").find(letter);
  if (index == std::string_view::npos) return 0;
  return index == 0 ? 1 : 4U << index;
}

Location read_location(std::string_view text, Position position, Addresses addresses) {
  Fields fields(text);
  Location location;
  if (fields.accept("%Q")) {
    location.area = Area::output;
  } else if (fields.accept("%M")) {
    location.area = Area::memory;
  } else {
    fields.require(fields.accept("%I"));
  }
  for (const std::string_view letter : {"X", "B", "W", "D", "L"}) {
    if (!fields.accept(letter)) continue;
    location.bits = width_of_size_letter(letter[0]);
    break;
  }
  const std::uint64_t offset = fields.number();
  const std::uint32_t unit = addresses == Addresses::bytes ? 1 : std::max(location.bits / 8, 1U);
  // The first byte of each of OpenPLC's tables, and how many entries it has, by their bits.
  static const std::map<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> tables{
      {1, {0, 256}}, {8, {256, 256}}, {16, {512, 1024}}, {32, {2560, 1024}}, {64, {6656, 1024}}};
  const auto [first, count] = addresses == Addresses::openplc ? tables.at(location.bits)
                                                              : std::pair(0U, kMaxAreaBytes / unit);
  if (offset >= count) fail(position, "addresses must be below {}", count);
  location.offset = first + static_cast<std::uint32_t>(offset) * unit;
  if (location.bits == 1) {
    fields.require(fields.accept("."));
    const std::uint64_t bit = fields.number();
    if (bit > 7) fail(position, "the bits of a byte are numbered 0 to 7");
    location.bit = static_cast<std::uint8_t>(bit);
  }
  if (!fields.valid() || !fields.done()) {
    fail(position, "this is not a valid address; write it like %IX0.3, %QB1, %IW2, %QD4 or %ML8");
  }
  return location;
}

}  // namespace vplc::st
