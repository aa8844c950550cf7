#include "plant/gsdml/attributes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/error.hpp"
#include "base/number.hpp"

namespace vplc::plant::gsdml {
namespace {

[[noreturn]] void refuse(pugi::xml_node element, const char* attribute, std::string_view wanted) {
  throw InputError(fmt::format("the file is faulty: the {} of a {} must be {}, and not '{:.40}'",
                               attribute, element.name(), wanted,
                               element.attribute(attribute).value()));
}

}  // namespace

std::vector<std::string_view> words_in(std::string_view text) {
  constexpr std::string_view kBetween = " ,\t\r\n";
  std::vector<std::string_view> words;
  for (std::size_t at = 0; (at = text.find_first_not_of(kBetween, at)) != std::string_view::npos;) {
    words.push_back(text.substr(at, text.find_first_of(kBetween, at) - at));
    at += words.back().size();
  }
  return words;
}

std::optional<Number> parse_value(std::string_view text) {
  const std::vector<std::string_view> words = words_in(text);
  if (words.size() != 1) return std::nullopt;
  text = words[0].substr(words[0].starts_with('+') ? 1 : 0);
  if (text.starts_with("0x") || text.starts_with("0X")) {
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.begin() + 2, text.end(), number, 16);
    return error == std::errc() && end == text.end() ? std::optional<Number>(number) : std::nullopt;
  }
  if (const auto number = parse_number<std::uint64_t>(text)) return *number;
  if (const auto number = parse_number<std::int64_t>(text)) return *number;
  const auto number = parse_number<double>(text);
  return number && std::isfinite(*number) ? std::optional<Number>(*number) : std::nullopt;
}

std::uint32_t whole_number(pugi::xml_node element, const char* attribute, std::uint32_t most,
                           std::optional<std::uint32_t> otherwise) {
  if (otherwise && !element.attribute(attribute)) return *otherwise;
  const std::optional<Number> number = parse_value(element.attribute(attribute).value());
  if (!number || *number < 0 || *number > most || *number != std::floor(*number))
    refuse(element, attribute, fmt::format("a whole number up to {}", most));
  return static_cast<std::uint32_t>(*number);
}

Ranges& Ranges::add(pugi::xml_node element, const char* attribute) {
  for (const std::string_view word : words_in(element.attribute(attribute).value())) {
    const std::size_t dots = word.find("..");
    const std::optional<Number> least = parse_value(word.substr(0, dots));
    const std::optional<Number> most =
        dots == std::string_view::npos ? least : parse_value(word.substr(dots + 2));
    if (!least || !most) refuse(element, attribute, "a list of numbers and ranges");
    if (std::ranges::count(ranges_, std::pair(*least, *most)) == 0)
      ranges_.emplace_back(*least, *most);
  }
  return *this;
}

bool Ranges::has(Number number) const {
  return std::ranges::any_of(
      ranges_, [&](const auto& each) { return each.first <= number && number <= each.second; });
}

std::optional<std::uint16_t> Ranges::first_from(int from) const {
  Number first = UINT16_MAX + 1;
  for (const auto& [least, most] : ranges_) {
    const Number candidate = std::max<Number>(std::ceil(least), from);
    if (candidate <= most) first = std::min(first, candidate);
  }
  return first <= UINT16_MAX ? std::optional(static_cast<std::uint16_t>(first)) : std::nullopt;
}

std::string Ranges::text() const {
  std::vector<std::string> parts;
  for (const auto& [least, most] : ranges_) {
    const auto shown = [](Number number) { return fmt::format("{}", static_cast<double>(number)); };
    parts.push_back(least == most ? shown(least) : shown(least) + " to " + shown(most));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace vplc::plant::gsdml
