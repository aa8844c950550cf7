#include "stream/values.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/bits.hpp"
#include "base/number.hpp"
#include "st/image/tags.hpp"
#include "st/syntax/unicode.hpp"
#include "st/types/value.hpp"

namespace vplc::stream {
namespace {

using st::Kind;
using Json = nlohmann::json;

bool is_utf8(const std::string& text) {
  const Json json(text);
  const auto dump = [&](Json::error_handler_t errors) { return json.dump(-1, ' ', false, errors); };
  return dump(Json::error_handler_t::ignore) == dump(Json::error_handler_t::replace);
}

/// A WSTRING is UTF-16. A STRING that is not Windows-1252 is UTF-8 if it can be, or else Latin-1.
std::string text_of(const std::string& bytes, std::uint32_t width, st::Strings strings) {
  if (width == 1 && strings == st::Strings::windows_1252) return st::windows_1252_as_utf8(bytes);
  if (width == 1 && is_utf8(bytes)) return bytes;
  std::vector<std::uint16_t> units(bytes.size() / width);
  for (std::size_t at = 0; at < units.size(); ++at) {
    std::memcpy(&units[at], &bytes[at * width], width);
  }
  const auto half = [&](std::size_t at) { return at < units.size() ? units[at] & 0xfc00 : 0; };
  constexpr int kFirstHalf = 0xd800;
  constexpr int kSecondHalf = 0xdc00;
  std::string escaped;
  for (std::size_t at = 0; at < units.size(); ++at) {
    const bool lone = (half(at) == kFirstHalf && half(at + 1) != kSecondHalf) ||
                      (half(at) == kSecondHalf && half(at - 1) != kFirstHalf);
    escaped += fmt::format("\\u{:04x}", lone ? 0xfffd : units[at]);
  }
  return Json::parse('"' + escaped + '"');
}

void append_parts(std::string& out, const st::Type& type, ByteView bytes, st::Strings strings);

Value value_of(const st::Type& type, ByteView bytes, st::Strings strings) {
  if (type.is(Kind::array) || type.fields != nullptr) {
    Compound compound;
    append_parts(compound.json, type, bytes, strings);
    return compound;
  }
  if (type.is_reference()) return {};
  if (type.is(Kind::character)) {
    return text_of({bytes.begin(), bytes.begin() + type.size}, type.size, strings);
  }
  const st::Constant value = st::load(type, bytes);
  if (type.is(Kind::string)) return text_of(value.bytes, type.character_size(), strings);
  if (type.is(Kind::boolean)) return value.integer != 0;
  if (type.is_real()) {
    if (type.size == sizeof(double) || !std::isfinite(value.real)) return value.real;
    // So that a REAL of 0.1 does not show as 0.10000000149011612. It must round back to itself.
    const auto single = static_cast<float>(value.real);
    const double brief = parse_number<double>(fmt::to_string(single)).value_or(0);
    return static_cast<float>(brief) == single ? brief : value.real;
  }
  if (type.is(Kind::duration)) {
    const auto half = value.integer < 0 ? -(type.unit / 2) : type.unit / 2;
    return static_cast<std::int64_t>((value.integer + half) / type.unit);
  }
  if (type.is_time()) return st::format_value(type, bytes);
  if (value.integer > INT64_MAX) return static_cast<std::uint64_t>(value.integer);
  return static_cast<std::int64_t>(value.integer);
}

void append_parts(std::string& out, const st::Type& type, ByteView bytes, st::Strings strings) {
  const bool is_array = type.is(Kind::array) || st::is_packed(type);
  out += is_array ? '[' : '{';
  if (st::is_packed(type)) {
    for (std::uint32_t at = 0; at < 8 * type.size; ++at)
      out += has_bit(bytes[at / 8], at % 8) ? "true," : "false,";
  } else if (is_array) {
    for (std::uint32_t at = 0; at < type.size; at += type.element->size) {
      append_json(out, value_of(*type.element, bytes.subspan(at), strings));
      out += ',';
    }
  } else {
    for (const st::Variable& field : *type.fields) {
      if (field.storage != st::Storage::member) continue;
      out += '"' + field.name + "\":";
      append_json(out, value_of(*field.type, st::member_bytes(field, bytes), strings));
      out += ',';
    }
  }
  if (out.back() == ',') out.pop_back();
  out += is_array ? ']' : '}';
}

}  // namespace

Value value_of(const st::Tag& tag, ByteView bytes) {
  if (tag.bit) return (bytes[0] >> *tag.bit & 1) != 0;
  return value_of(*tag.type, bytes, tag.strings);
}

bool is_latin1(const st::Tag& tag, ByteView bytes) {
  if (tag.strings == st::Strings::windows_1252) return false;
  const st::Type& type = *tag.type;
  const st::Type* element = &type;
  while (element->is(Kind::array)) element = element->element;
  if (element->is(Kind::character)) return element->size == 1;
  if (!element->is(Kind::string) || element->character_size() != 1) return false;
  if (tag.strings == st::Strings::utf8) return false;
  for (std::uint32_t at = 0; at < type.size; at += element->size) {
    if (!is_utf8(st::load(*element, bytes.subspan(at)).bytes)) return true;
  }
  return false;
}

std::string elementary_of(const st::Tag& tag) {
  const st::Type& type = tag.type->root();
  if (type.is(Kind::array) || type.fields != nullptr) return "";
  if (type.is_text()) return type.character_size() == 1 ? "STRING" : "WSTRING";
  if (type.is(Kind::pointer)) return "ULINT";
  return type.is(Kind::enumeration) ? type.element->root().name : type.name;
}

void append_json(std::string& out, const Value& value) {
  if (const auto* whole = std::get_if<std::int64_t>(&value)) {
    out += fmt::format_int(*whole).c_str();
  } else if (const auto* real = std::get_if<double>(&value)) {
    std::array<char, st::kScalarTextBytes> room{};
    const std::string_view text(room.data(), st::write_real(*real, false, room));
    if (!std::isfinite(*real)) return append_quoted(out, text);
    out += text;
  } else if (const auto* flag = std::get_if<bool>(&value)) {
    out += *flag ? "true" : "false";
  } else if (const auto* large = std::get_if<std::uint64_t>(&value)) {
    out += fmt::format_int(*large).c_str();
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    append_quoted(out, *text);
  } else if (const auto* compound = std::get_if<Compound>(&value)) {
    out += compound->json;
  } else {
    out += "null";
  }
}

void append_quoted(std::string& out, std::string_view text) {
  const auto plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(text, plain)) {
    out.append(1, '"').append(text).append(1, '"');
  } else {
    out += Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
  }
}

}  // namespace vplc::stream
