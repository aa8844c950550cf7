// Typed access to a parsed description. Every refusal is an InputError with the file and line.
#pragma once

#include <toml++/toml.h>

#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/level.hpp"
#include "base/time.hpp"

namespace vplc::plant {

class Table;

/// One value, with the key that messages call it by.
class Value {
 public:
  Value(const toml::node& node, std::string_view key) : node_(&node), key_(key) {}

  [[noreturn]] void refuse(std::string_view cause) const;
  /// Refuses with "`key` must be `expected`".
  [[noreturn]] void expected(std::string_view expected) const;
  /// For a key or a value that came with the level `since`: refuses it under older rules.
  void require_rules(Level rules, Level since) const;

  [[nodiscard]] const toml::node& node() const { return *node_; }
  [[nodiscard]] std::uint32_t line() const { return node_->source().begin.line; }

  [[nodiscard]] const std::string& text() const;
  /// Text that is safe in a file name, a URL and a CSV cell.
  [[nodiscard]] const std::string& name() const;
  [[nodiscard]] bool boolean() const;
  [[nodiscard]] std::int64_t integer(std::int64_t least, std::int64_t most) const;
  [[nodiscard]] double number(double least, double most) const;
  [[nodiscard]] Duration duration(Duration least, Duration most) const;
  /// The position of the text among `choices`.
  [[nodiscard]] std::size_t choice(std::initializer_list<std::string_view> choices) const;
  /// An array's elements. Any other value is a list of one.
  [[nodiscard]] std::vector<Value> list() const;
  /// Refuses any key that is not among `keys`.
  [[nodiscard]] Table table(std::initializer_list<std::string_view> keys) const;

 private:
  const toml::node* node_;
  std::string_view key_;
};

class Table {
 public:
  [[nodiscard]] std::optional<Value> find(std::string_view key) const;
  [[nodiscard]] Value require(std::string_view key) const;
  /// Empty if the key is absent.
  [[nodiscard]] std::vector<Value> list(std::string_view key) const;

 private:
  friend class Value;
  Table(const Value& value, std::string_view key) : value_(value), key_(key) {}

  Value value_;
  std::string_view key_;
};

}  // namespace vplc::plant
