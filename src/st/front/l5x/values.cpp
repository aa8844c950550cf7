// An export may give a value twice. "Decorated" names each member, but leaves out the local tags of
// add-on instructions. "L5K" has everything, but only in order. So that is read first.
#include "st/front/l5x/values.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

#include "base/bits.hpp"
#include "st/front/l5x/scanner.hpp"
#include "st/front/text/literals.hpp"

namespace vplc::st::logix {
namespace {

using Memory = std::span<char>;

Number whole_number(Integer value, bool is_long) {
  const auto integer = static_cast<std::int64_t>(value);
  return {&atomic(is_long ? "LINT" : "DINT"), integer, static_cast<double>(value)};
}

/// A LINT that is shown as a date counts microseconds, or as an LDT nanoseconds.
Number read_date(std::string text, Position position) {
  const std::int64_t unit = text[0] == 'L' ? 1 : 1000;
  std::erase_if(text, [](char letter) { return letter == '_' || letter == 'Z'; });
  const std::string date = text.substr(text.find('#') + 1);
  return whole_number(read_time(*find_time_prefix("LDT"), date, position) / unit, true);
}

/// 16#FFFF_FFFF is the DINT -1, but with more digits it is a LINT.
bool is_dint_pattern(std::string text) {
  std::erase(text, '_');
  const std::size_t most = text.starts_with("2#") ? 32 : text.starts_with("8#") ? 11 : 8;
  const std::size_t hash = text.find('#');
  return hash != std::string::npos && text.size() - hash - 1 <= most;
}

void put_bit(Memory memory, std::uint32_t number, bool value) {
  char& byte = memory[number / 8];
  byte = static_cast<char>(with_flag(static_cast<std::uint8_t>(byte),
                                     static_cast<std::uint8_t>(1U << number % 8), value));
}

void skip_list(Scanner& scanner) {
  for (std::size_t depth = 1; depth > 0 && !scanner.at(""); scanner.take()) {
    if (scanner.at("[")) ++depth;
    if (scanner.at("]")) --depth;
  }
}

/// See DataType::marks_first_run.
void mark_first_runs(const DataType& type, Memory memory) {
  if (type.marks_first_run) {
    const Tag& mark = *type.members.find("EnableOut");
    return put_bit(memory.subspan(mark.offset), mark.bit.value_or(0), false);
  }
  for (const Tag& member : type.members) {
    if (member.type != nullptr) mark_first_runs(*member.type, memory.subspan(member.offset));
  }
  if (!type.is(Shape::array) || type.element->is_scalar()) return;
  for (std::size_t at = 0; at < type.count(); ++at)
    mark_first_runs(*type.element, memory.subspan(at * type.element->size));
}

class ValueReader {
 public:
  explicit ValueReader(Position position) : position_(position) {}

  /// `memory` begins at the tag, here and below.
  void read_tag(const Tag& tag, Memory memory) const {
    put_defaults(*tag.type, memory);
    for (const std::string_view format : {"", "L5K", "String", "Decorated"}) {
      for (const pugi::xml_node data : tag.node) {
        const std::string_view kind = data.name();
        if ((kind == "Data" || kind == "DefaultData") && attribute(data, "Format") == format)
          read_data(tag, data, memory);
      }
    }
    for (const auto& [offset, value] : tag.presets) {
      const Memory saved = memory.subspan(offset, sizeof value);
      if (std::ranges::count(saved, 0) == sizeof value)
        std::memcpy(saved.data(), &value, sizeof value);
    }
  }

 private:
  void put_defaults(const DataType& type, Memory memory) const {
    for (const Tag& member : type.members) {
      if (member.type != nullptr)
        ValueReader(member.position).read_tag(member, memory.subspan(member.offset));
    }
    if (!type.is(Shape::array) || type.element->is_scalar()) return;
    put_defaults(*type.element, memory);
    const std::size_t size = type.element->size;
    for (std::size_t at = 1; at < type.count(); ++at)
      std::memcpy(&memory[at * size], memory.data(), size);
  }

  void read_data(const Tag& tag, pugi::xml_node data, Memory memory) const {
    const DataType& type = *tag.type;
    const std::string_view format = attribute(data, "Format");
    if (format == "Decorated") return read_named(type, tag.bit, data.first_child(), memory);
    if (format == "String") return put_string(type, data.child_value(), memory);
    if (!type.is_exact && tag.node.find_child_by_attribute("Format", "Decorated").empty())
      fail(position_, "this value does not name its members; export it with decorated data");
    Scanner scanner(data.child_value(), position_);
    if (format == "L5K") {
      read_listed(type, tag.bit, scanner, memory);
    } else if (tag.bit) {
      put_number(type, tag.bit, scanner.take(), memory);
    } else if (type.is_exact) {
      for (std::size_t at = 0; at < type.size && !scanner.at(""); ++at)
        memory[at] =
            static_cast<char>(read_integer(fmt::format("16#{}", scanner.take()), position_));
    }
  }

  [[noreturn]] void fail_misfit(const DataType& type) const {
    if (type.is(Shape::unknown)) throw CompileError{};
    fail(position_, "the saved value does not fit the type {}", type.name);
  }

  void put_number(const DataType& type, std::optional<std::uint8_t> bit, std::string_view text,
                  Memory memory) const {
    const Number number = read_number(text, position_);
    const auto single = static_cast<float>(number.real);
    if (type.is(Shape::boolean)) {
      put_bit(memory, bit.value_or(0), number.real != 0);
    } else if (type.is(Shape::integer) && number.type->is(Shape::integer)) {
      std::memcpy(memory.data(), &number.integer, type.size);
    } else if (&type == &atomic("REAL")) {
      std::memcpy(memory.data(), &single, sizeof single);
    } else if (type.is(Shape::real)) {
      std::memcpy(memory.data(), &number.real, sizeof number.real);
    } else {
      fail_misfit(type);
    }
  }

  /// Returns their number.
  std::uint32_t put_characters(const DataType& array, std::string_view text, Memory memory) const {
    const std::string_view quoted = Scanner(text, position_).peek();
    if (quoted.empty()) return 0;
    const std::string bytes =
        quoted.starts_with('\'') ? read_string(quoted, position_) : std::string(text);
    if (bytes.size() > array.size) fail_misfit(array);
    std::ranges::copy(bytes, memory.begin());
    return bytes.size();
  }

  void put_string(const DataType& type, std::string_view text, Memory memory) const {
    if (type.capacity == 0) fail_misfit(type);
    const Tag& data = *type.members.find("DATA");
    const std::uint32_t length = put_characters(*data.type, text, memory.subspan(data.offset));
    std::memcpy(memory.data(), &length, sizeof length);
  }

  void read_listed(const DataType& type, std::optional<std::uint8_t> bit, Scanner& scanner,
                   Memory memory) const {
    if (type.is_scalar()) {
      const std::string sign = scanner.accept("-") ? "-" : "";
      return put_number(type, bit, sign + std::string(scanner.take()), memory);
    }
    if (scanner.peek().starts_with('\'')) {
      if (!type.is(Shape::array)) return put_string(type, scanner.take(), memory);
      put_characters(type, scanner.take(), memory);
      return;
    }
    if (!scanner.accept("[")) fail_misfit(type);
    if (!type.is_complete) return skip_list(scanner);
    for (const Tag& member : type.members) {
      if (member.type == nullptr || member.is_guest) continue;
      if (scanner.at("]")) fail_misfit(type);
      read_listed(*member.type, {}, scanner, memory.subspan(member.offset));
      scanner.accept(",");
    }
    for (std::uint32_t at = 0; type.element != nullptr && !scanner.at("]"); ++at) {
      read_listed(*type.element, at % 8, scanner, element_of(type, at, memory));
      scanner.accept(",");
    }
    if (!scanner.accept("]")) fail_misfit(type);
  }

  [[nodiscard]] Memory element_of(const DataType& array, std::size_t index, Memory memory) const {
    if (index >= array.count()) fail_misfit(array);
    return memory.subspan(array.is(Shape::bits) ? index / 8 : index * array.element->size);
  }

  /// Counts through all dimensions of a text such as [1,2].
  [[nodiscard]] std::size_t index_of(const DataType& array, std::string_view text) const {
    Scanner scanner(text, position_);
    std::size_t index = 0;
    for (const std::uint32_t count : array.dimensions) {
      scanner.take();
      const std::uint64_t own = read_number(scanner.take(), position_).integer;
      if (own >= count) fail_misfit(array);
      index = index * count + own;
    }
    return index;
  }

  void read_named(const DataType& type, std::optional<std::uint8_t> bit, pugi::xml_node node,
                  Memory memory) const {
    if (!node.attribute("Value").empty() || type.is_scalar())
      return put_number(type, bit, attribute(node, "Value"), memory);
    if (!node.text().empty()) {
      if (!type.is(Shape::array)) return put_string(type, node.child_value(), memory);
      put_characters(type, node.child_value(), memory);
      return;
    }
    for (const pugi::xml_node part : node) {
      if (std::string_view(part.name()) == "Structure") {
        read_named(type, {}, part, memory);
      } else if (type.element != nullptr) {
        const std::size_t index = index_of(type, attribute(part, "Index"));
        read_named(*type.element, index % 8, part, element_of(type, index, memory));
      } else {
        const Tag* member = type.members.find(attribute(part, "Name"));
        if (member == nullptr) fail_misfit(type);
        read_member(type, *member, part, memory);
      }
    }
  }

  /// An alias may be all that shows the value of a local tag.
  void read_member(const DataType& owner, const Tag& member, pugi::xml_node node,
                   Memory memory) const {
    if (member.type != nullptr)
      return read_named(*member.type, member.bit, node, memory.subspan(member.offset));
    const DataType* type = &owner;
    std::optional<std::uint8_t> bit;
    for (Scanner path(member.alias_for, position_); !path.at(""); path.accept(".")) {
      if (path.at("[") && type->element != nullptr) {
        const std::size_t index = index_of(*type, path.peek().data());
        while (!path.accept("]") && !path.at("")) path.take();
        memory = element_of(*type, index, memory);
        std::tie(type, bit) = std::pair(type->element, index % 8);
      } else if (path.at_number()) {
        const std::uint64_t number = read_number(path.take(), position_).integer;
        if (number / 8 >= type->size) fail_misfit(owner);
        memory = memory.subspan(number / 8);
        std::tie(type, bit) = std::pair(&atomic("BOOL"), number % 8);
      } else {
        const Tag* next = type->members.find(path.take());
        if (next == nullptr || (next->type == nullptr && type == &owner)) fail_misfit(*type);
        if (next->type == nullptr) return read_member(*type, *next, node, memory);
        memory = memory.subspan(next->offset);
        std::tie(type, bit) = std::pair(next->type, next->bit);
      }
    }
    read_named(*type, bit, node, memory);
  }

  Position position_;
};

}  // namespace

Number read_number(std::string_view text, Position position) {
  if (text.starts_with('\'')) {
    std::uint64_t value = 0;
    for (const unsigned char byte : read_string(Scanner(text, position).peek(), position))
      value = value << 8U | byte;
    return whole_number(value, value > UINT32_MAX);
  }
  const int sign = text.starts_with('-') ? -1 : 1;
  std::string digits = upper(text.substr(sign < 0 ? 1 : 0));
  if (digits.starts_with("DT#") || digits.starts_with("LDT#")) return read_date(digits, position);
  if (digits.starts_with("1.$") || digits.starts_with("1.#INF"))
    return {&atomic("REAL"), 0, sign * HUGE_VAL};
  if (digits.starts_with("1.#")) return {&atomic("REAL"), 0, std::nan("")};
  if (digits.starts_with('.')) digits.insert(0, 1, '0');
  if (digits.empty() || digits[0] < '0' || digits[0] > '9')
    fail(position, "'{:.40}' is not a number", text);
  const bool is_long = digits.ends_with('L');
  if (is_long) digits.pop_back();
  if (digits.ends_with('.')) digits += '0';
  if (is_real_literal(digits))
    return {&atomic(is_long ? "LREAL" : "REAL"), 0, sign * read_real(digits, position)};
  Integer value = sign * read_integer(digits, position);
  if (!is_long && is_dint_pattern(digits) && value > 0 && value <= UINT32_MAX)
    value = static_cast<std::int32_t>(value);
  return whole_number(value, is_long || value < INT32_MIN || value > INT32_MAX);
}

std::string saved_value(const Tag& tag) try {
  std::string bytes(tag.type->size, '\0');
  ValueReader(tag.position).read_tag(tag, bytes);
  mark_first_runs(*tag.type, bytes);
  return bytes;
} catch (CompileError& error) {
  error.position = tag.position;
  throw;
}

}  // namespace vplc::st::logix
