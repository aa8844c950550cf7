#pragma once

#include <cstdint>
#include <tuple>

namespace vplc::store {

/// How far a log has come. It only rises, so an older copy of the file has a lower one.
struct Position {
  /// Tells the log from any that was begun afresh. 0: it has none.
  std::uint64_t log_id = 0;
  std::uint32_t generation = 0;
  std::uint64_t bytes = 0;

  [[nodiscard]] bool is_behind(const Position& other) const {
    return log_id != 0 && log_id == other.log_id &&
           std::tie(generation, bytes) < std::tie(other.generation, other.bytes);
  }
  bool operator==(const Position&) const = default;
};

}  // namespace vplc::store
