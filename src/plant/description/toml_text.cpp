#include "plant/description/toml_text.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace vplc::plant {
namespace {

constexpr std::string_view kQuotes = R"(. Text and times go in plain quotes: "10ms")";

/// By the start of the parser's message. What it says of `period = 10ms` or `name = “a”` does not
/// point to the quotes.
constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kAdvice{{
    {"Error while parsing value", kQuotes},
    {"Error while parsing decimal integer", kQuotes},
    {"Error while parsing floating-point", kQuotes},
    {"Error while parsing boolean", kQuotes},
    {"Error while parsing string: unknown escape", ". Write paths with /"},
    {"Encountered invalid utf-8", ". Save the file as UTF-8"},
}};

/// The position after the string that begins at `at`, in any of TOML's four kinds of quotes.
std::size_t skip_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string closing(text.substr(at, 3) == std::string(3, quote) ? 3 : 1, quote);
  for (at += closing.size(); at < text.size(); ++at) {
    if (text[at] == quote && text.substr(at).starts_with(closing)) break;
    if (quote == '"' && text[at] == '\\') ++at;
  }
  // Up to two quotes may stand just before the three that close it.
  while (closing.size() > 1 && at + 3 < text.size() && text[at + 3] == quote) ++at;
  return at + closing.size();
}

/// The parser goes one call deeper for each part of a dotted key, and has no limit of its own.
void refuse_deep_keys(const std::filesystem::path& file, std::string_view text) {
  constexpr std::size_t kMostParts = 32;
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char each = text[at];
    if (each == '\n' || each == '=' || each == ',') parts = 1;
    if (each == '.' && ++parts > kMostParts) {
      throw InputError(fmt::format("{}:{}: a key may have at most {} parts", file.string(),
                                   std::ranges::count(text.substr(0, at), '\n') + 1, kMostParts));
    }
    at = each == '#'                   ? text.find('\n', at)
         : each == '"' || each == '\'' ? skip_string(text, at)
                                       : at + 1;
  }
}

}  // namespace

void refuse_based_numbers(const std::filesystem::path& file, std::string_view text) {
  for (std::size_t at = 0; at < text.size();) {
    if (text[at] != '#') {
      at = text[at] == '"' || text[at] == '\'' ? skip_string(text, at) : at + 1;
      continue;
    }
    const std::string_view before = text.substr(0, at);
    const std::string_view base = before.substr(before.find_last_not_of("0123456789") + 1);
    const bool digit_follows =
        at + 1 < text.size() &&
        (text[at + 1] == '_' || std::isxdigit(static_cast<unsigned char>(text[at + 1])) != 0);
    if (digit_follows && (base == "2" || base == "8" || base == "10" || base == "16")) {
      throw InputError(
          fmt::format("{}:{}: '#' begins a comment here, so this would be {}. Write 16#FF as 0xFF, "
                      "and 2#101 as 0b101",
                      file.string(), std::ranges::count(before, '\n') + 1, base));
    }
    at = text.find('\n', at);
  }
}

toml::table parse_toml(const std::filesystem::path& file, std::string_view text) {
  refuse_deep_keys(file, text);
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    std::string cause(error.description());
    for (const auto& [start, advice] : kAdvice) {
      if (cause.starts_with(start)) cause += advice;
    }
    throw InputError(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, cause));
  }
}

}  // namespace vplc::plant
