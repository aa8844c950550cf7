#include "stream/write.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <locale>

#include "base/error.hpp"
#include "client/client.hpp"
#include "client/limits.hpp"
#include "st/syntax/source.hpp"

namespace vplc::stream {
namespace {

std::string wide_literal(const std::string& text) {
  std::u16string units(text.size(), 0);
  const auto* const bytes = reinterpret_cast<const char8_t*>(text.data());
  const char8_t* read = nullptr;
  char16_t* written = nullptr;
  std::mbstate_t state{};
  const auto& utf16 =
      std::use_facet<std::codecvt<char16_t, char8_t, std::mbstate_t>>(std::locale::classic());
  utf16.in(state, bytes, bytes + text.size(), read, units.data(), units.data() + units.size(),
           written);
  if (read != bytes + text.size()) throw InputError("the text is not UTF-8");
  std::string literal = "\"";
  for (const char16_t unit : std::span(units.data(), written)) {
    literal += fmt::format("${:04X}", static_cast<unsigned>(unit));
  }
  return literal + '"';
}

std::string narrow_literal(const std::string& text) {
  std::string literal = "'";
  for (const unsigned char c : text) {
    const bool plain = c >= ' ' && c <= '~' && c != '$' && c != '\'';
    literal += plain ? std::string(1, static_cast<char>(c)) : fmt::format("${:02X}", c);
  }
  return literal + '\'';
}

}  // namespace

std::string literal_of(const Value& value, std::string_view elementary) {
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? "TRUE" : "FALSE";
  if (const auto* whole = std::get_if<std::int64_t>(&value)) return std::to_string(*whole);
  if (const auto* large = std::get_if<std::uint64_t>(&value)) return std::to_string(*large);
  if (const auto* real = std::get_if<double>(&value)) return fmt::to_string(*real);
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) throw InputError("only a single value can be written");
  if (elementary == "WSTRING") return wide_literal(*text);
  return elementary == "STRING" ? narrow_literal(*text) : *text;
}

client::Reply write_exposed(const plant::Plant& plant, const plant::TagName& name,
                            const std::string& literal, const std::string& user,
                            const client::Caller::Lease& lease) {
  const std::string wanted = st::upper(name.tag);
  const auto allows = [&](const plant::Exposed& each) {
    return each.writable && each.name.controller == name.controller &&
           st::upper(each.name.tag) == wanted;
  };
  if (std::ranges::none_of(plant.scada.tags, allows)) {
    return {.result = client::Result::denied,
            .message = name.full() + " is not exposed as writable"};
  }
  return client::Caller(plant, plant::Access::operate)
      .call(
          {.verb = client::Verb::write,
           .subject = plant.controller_index(name.controller),
           .tags = {name.tag},
           .value = literal,
           .id = client::new_id(),
           .user = user},
          client::kRelayTimeout, [] { return true; }, lease);
}

}  // namespace vplc::stream
