#include "plant/description/table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/suggest.hpp"

namespace vplc::plant {

void Value::refuse(std::string_view cause) const {
  throw InputError(fmt::format("{}:{}: {}", *node_->source().path, line(), cause));
}

void Value::require_rules(Level rules, Level since) const {
  if (rules >= since) return;
  refuse(
      fmt::format("this `{}` needs level {}, and the plant is at {}. Finish the upgrade first: see "
                  "`vplc upgrade`",
                  key_, name_of(since), name_of(rules)));
}

void Value::expected(std::string_view expected) const {
  refuse(fmt::format("'{}' must be {}", key_, expected));
}

const std::string& Value::text() const {
  if (!node_->is_string()) expected("text in quotes");
  return node_->as_string()->get();
}

const std::string& Value::name() const {
  constexpr std::size_t kLongestName = 63;
  const std::string& name = text();
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  if (name.empty() || name.size() > kLongestName || !std::ranges::all_of(name, allowed) ||
      name[0] == '.' || name[0] == '-') {
    expected(fmt::format("1 to {} letters, digits, '_', '-' or '.', and not start with '-' or '.'",
                         kLongestName));
  }
  return name;
}

bool Value::boolean() const {
  if (!node_->is_boolean()) expected("true or false");
  return node_->as_boolean()->get();
}

std::int64_t Value::integer(std::int64_t least, std::int64_t most) const {
  const std::optional<std::int64_t> value = node_->value_exact<std::int64_t>();
  if (!value || *value < least || *value > most) {
    expected(fmt::format("a whole number from {} to {}", least, most));
  }
  return *value;
}

double Value::number(double least, double most) const {
  const std::optional<double> value = node_->value<double>();
  if (!value || !(*value >= least && *value <= most)) {
    expected(fmt::format("a number from {} to {}", least, most));
  }
  return *value;
}

Duration Value::duration(Duration least, Duration most) const {
  const std::optional<Duration> value = parse_duration(node_->value_or(std::string_view()));
  if (!value || *value < least || *value > most) {
    expected(fmt::format(R"(a time in quotes, from "{}" to "{}")", format_duration(least),
                         format_duration(most)));
  }
  return *value;
}

std::size_t Value::choice(std::initializer_list<std::string_view> choices) const {
  const auto* const found = std::ranges::find(choices, node_->value_or(std::string_view()));
  if (found == choices.end()) expected(fmt::format("\"{}\"", fmt::join(choices, "\" or \"")));
  return static_cast<std::size_t>(found - choices.begin());
}

std::vector<Value> Value::list() const {
  if (!node_->is_array()) return {*this};
  std::vector<Value> elements;
  elements.reserve(node_->as_array()->size());
  for (const toml::node& element : *node_->as_array()) elements.emplace_back(element, key_);
  return elements;
}

Table Value::table(std::initializer_list<std::string_view> keys) const {
  if (!node_->is_table()) expected("a table");
  for (const auto& [key, node] : *node_->as_table()) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    const std::string hint =
        suggestion(key.str(), std::vector<std::string>(keys.begin(), keys.end()));
    Value(node, key.str())
        .refuse(
            fmt::format("unknown key '{}' in {}{}", key.str(), key_,
                        hint.empty() ? fmt::format("; it takes {}", fmt::join(keys, ", ")) : hint));
  }
  return {*this, key_};
}

std::optional<Value> Table::find(std::string_view key) const {
  const toml::node* const node = value_.node().as_table()->get(key);
  if (node == nullptr) return std::nullopt;
  return Value(*node, key);
}

Value Table::require(std::string_view key) const {
  const std::optional<Value> value = find(key);
  if (!value) value_.refuse(fmt::format("{} needs '{}'", key_, key));
  return *value;
}

std::vector<Value> Table::list(std::string_view key) const {
  const std::optional<Value> value = find(key);
  return value ? value->list() : std::vector<Value>();
}

}  // namespace vplc::plant
