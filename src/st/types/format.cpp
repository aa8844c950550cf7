// Values as text.
#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>

#include "st/types/saved_value.hpp"

namespace vplc::st {
namespace {

char* write_duration(std::int64_t nanoseconds, char* out) {
  constexpr std::array<std::pair<std::string_view, std::uint64_t>, 7> kUnits{{{"d", kDay},
                                                                              {"h", 3600 * kSecond},
                                                                              {"m", 60 * kSecond},
                                                                              {"s", kSecond},
                                                                              {"ms", kMillisecond},
                                                                              {"us", 1000},
                                                                              {"ns", 1}}};
  if (nanoseconds == 0) return fmt::format_to(out, "0ms");
  auto rest = static_cast<std::uint64_t>(nanoseconds);
  if (nanoseconds < 0) {
    *out++ = '-';
    rest = -rest;
  }
  for (const auto& [name, length] : kUnits) {
    if (rest >= length) out = fmt::format_to(out, "{}{}", rest / length, name);
    rest %= length;
  }
  return out;
}

char* write_clock(std::int64_t since_midnight, char* out) {
  const std::int64_t seconds = since_midnight / kSecond;
  out = fmt::format_to(out, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
  if (since_midnight % kSecond == 0) return out;
  out = fmt::format_to(out, ".{:09}", since_midnight % kSecond);
  while (out[-1] == '0') --out;
  return out;
}

std::string format_text(const Type& type, std::string_view bytes) {
  const bool wide = type.character_size() == 2;
  const char quote = wide ? '"' : '\'';
  std::string text(1, quote);
  for (std::size_t at = 0; at < bytes.size(); at += type.character_size()) {
    unsigned code = static_cast<unsigned char>(bytes[at]);
    if (wide) code += 256U * static_cast<unsigned char>(bytes[at + 1]);
    if (code < ' ' || code > '~') {
      text += fmt::format("${:0{}X}", code, wide ? 4 : 2);
      continue;
    }
    if (bytes[at] == '$' || bytes[at] == quote) text += '$';
    text += bytes[at];
  }
  return text + quote;
}

std::string format_parts(const Type& type, ByteView bytes, decltype(format_value) format) {
  std::vector<std::string> parts;
  if (type.is(Kind::array)) {
    for (std::uint32_t at = 0; at < type.size; at += type.element->size) {
      parts.push_back(format(*type.element, bytes.subspan(at)));
    }
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  for (const Variable& field : *type.fields) {
    if (field.storage != Storage::member) continue;
    parts.push_back(field.name + " := " + format(*field.type, member_bytes(field, bytes)));
  }
  return fmt::format("({})", fmt::join(parts, ", "));
}

}  // namespace

std::size_t write_real(double value, bool single, ScalarText text) {
  char* const begin = text.data();
  if (std::isnan(value)) return fmt::format_to(begin, "nan") - begin;
  char* end = single ? fmt::format_to(begin, "{}", static_cast<float>(value))
                     : fmt::format_to(begin, "{}", value);
  if (std::isfinite(value) && std::find(begin, end, '.') == end) {
    char* const exponent = std::find(begin, end, 'e');
    std::copy_backward(exponent, end, end + 2);
    std::copy_n(".0", 2, exponent);
    end += 2;
  }
  return end - begin;
}

std::size_t write_time(std::int64_t nanoseconds, Kind kind, bool long_form, ScalarText text) {
  char* out = text.data();
  if (long_form) *out++ = 'L';
  if (kind == Kind::duration) {
    return write_duration(nanoseconds, fmt::format_to(out, "T#")) - text.data();
  }
  const std::int64_t clock = (nanoseconds % kDay + kDay) % kDay;
  if (kind == Kind::time_of_day) {
    return write_clock(clock, fmt::format_to(out, "TOD#")) - text.data();
  }
  const std::chrono::days days(nanoseconds / kDay - (nanoseconds % kDay < 0 ? 1 : 0));
  const std::chrono::year_month_day date{std::chrono::sys_days(days)};
  out = fmt::format_to(out, "{}#{:04}-{:02}-{:02}", kind == Kind::date ? "D" : "DT",
                       static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                       static_cast<unsigned>(date.day()));
  if (kind == Kind::date_and_time) out = write_clock(clock, fmt::format_to(out, "-"));
  return out - text.data();
}

std::string format_value(const Type& type, ByteView bytes) {
  if (type.is(Kind::array) || type.fields != nullptr)
    return format_parts(type, bytes, format_value);
  if (type.is(Kind::character)) {
    return format_text(type, std::string(bytes.begin(), bytes.begin() + type.size));
  }
  const Constant value = load(type, bytes);
  if (type.is(Kind::string)) return format_text(type, value.bytes);
  if (type.is(Kind::boolean)) return value.integer != 0 ? "TRUE" : "FALSE";
  std::array<char, kScalarTextBytes> text{};
  if (type.is_real()) return {text.data(), write_real(value.real, type.size == 4, text)};
  if (type.is_time()) {
    const auto nanoseconds = static_cast<std::int64_t>(value.integer);
    return {text.data(), write_time(nanoseconds, type.kind, type.unit == 1, text)};
  }
  const auto named = std::ranges::find(type.enumerators, value.integer, &Enumerator::value);
  if (named != type.enumerators.end()) return named->name;
  // With its type in front it is taken back, while a plain number that has no name is a mistake.
  if (type.is(Kind::enumeration)) return fmt::format("{}#{}", type.element->name, value.integer);
  return fmt::to_string(value.integer);
}

std::string format_saved(const Type& type, ByteView bytes) {
  if (type.is(Kind::array) || type.fields != nullptr)
    return format_parts(type, bytes, format_saved);
  if (type.is(Kind::string)) {
    const std::uint32_t width = type.character_size();
    std::size_t size = type.size - width;
    while (size > 0 && (bytes[size - width] | bytes[size - 1]) == 0) size -= width;
    return format_text(
        type, std::string(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size)));
  }
  const Integer time = type.is_time() ? load(type, bytes).integer : 0;
  const bool has_no_literal = (type.is(Kind::time_of_day) && (time < 0 || time >= kDay)) ||
                              (type.is(Kind::date) && time % kDay != 0);
  return has_no_literal ? fmt::format("LINT#{}", time) : format_value(type, bytes);
}

}  // namespace vplc::st
