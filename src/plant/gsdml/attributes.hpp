// The numbers and lists in a GSDML file's attributes. All of these throw InputError.
#pragma once

#include <cstdint>
#include <optional>
#include <pugixml.hpp>
#include <string>
#include <vector>

namespace vplc::plant::gsdml {

/// Holds every value of every type of parameter exactly.
using Number = long double;

/// Decimal, or hexadecimal after 0x.
std::optional<Number> parse_value(std::string_view text);

/// From 0 to `most`. Without an `otherwise`, the attribute is required.
std::uint32_t whole_number(pugi::xml_node element, const char* attribute, std::uint32_t most,
                           std::optional<std::uint32_t> otherwise = {});

/// Such as "1 4..7".
class Ranges {
 public:
  /// Adds those of the attribute, if the element has it.
  Ranges& add(pugi::xml_node element, const char* attribute);

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool has(Number number) const;
  /// The least whole number from `from` on, if it is below 65,536.
  [[nodiscard]] std::optional<std::uint16_t> first_from(int from) const;
  /// For a message.
  [[nodiscard]] std::string text() const;

 private:
  std::vector<std::pair<Number, Number>> ranges_;
};

/// The words between blanks or commas.
std::vector<std::string_view> words_in(std::string_view text);

}  // namespace vplc::plant::gsdml
