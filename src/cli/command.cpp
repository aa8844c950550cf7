#include "cli/command.hpp"

#include <fmt/format.h>

namespace vplc::cli {

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

std::string Argument::default_text() const {
  const auto format = []<typename Value>(const Value* value) -> std::string {
    if constexpr (std::is_same_v<Value, Duration>) {
      return format_duration(*value);
    } else if constexpr (std::is_same_v<Value, bool> ||
                         std::is_same_v<Value, std::vector<std::string>>) {
      return "";
    } else {
      return fmt::to_string(*value);
    }
  };
  return std::visit(format, target);
}

}  // namespace vplc::cli
