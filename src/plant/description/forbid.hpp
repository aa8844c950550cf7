#pragma once

#include "plant/description/table.hpp"

namespace vplc::plant {

/// Refuses any of these keys with "'`key`' `why`".
inline void forbid(const Table& table, std::initializer_list<std::string_view> keys,
                   std::string_view why) {
  for (const std::string_view key : keys) {
    if (const auto value = table.find(key))
      value->refuse("'" + std::string(key) + "' " + std::string(why));
  }
}

}  // namespace vplc::plant
