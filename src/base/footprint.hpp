// The cache lines that some recurring work touches. Between two scans they leave the processor's
// own caches. Met one by one they are hundreds of waits, and asked for together only a few
// (journal/cold-lines.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <ranges>

namespace vplc {

inline constexpr std::size_t kCacheLineBytes = 64;

/// Calls `action` with the address of each line that holds some of these bytes.
inline void for_each_line(const void* start, std::size_t bytes, auto&& action) {
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t at = first & -kCacheLineBytes; at < first + bytes; at += kCacheLineBytes) {
    action(reinterpret_cast<const void*>(at));  // NOLINT(performance-no-int-to-ptr)
  }
}

inline void prefetch(const void* start, std::size_t bytes) {
  for_each_line(start, bytes, [](const void* line) { __builtin_prefetch(line); });
}

/// Only ever a hint. It may be incomplete, or name memory that has been freed.
class Footprint {
 public:
  void clear() { count_ = 0; }

  void add(const void* start, std::size_t bytes) {
    for_each_line(start, bytes, [&](const void* line) {
      const bool is_last = count_ > 0 && lines_[count_ - 1] == line;
      if (!is_last && count_ < lines_.size()) lines_[count_++] = line;
    });
  }
  void add(const auto& object) { add(&object, sizeof object); }
  void add_elements(const std::ranges::contiguous_range auto& range) {
    add(std::ranges::data(range), std::ranges::size(range) * sizeof *std::ranges::data(range));
  }
  /// All of `whole` but its `part`, of which only the first `kept` bytes.
  void add_except(const auto& whole, const auto& part, std::size_t kept = 0) {
    const auto* const begin = reinterpret_cast<const char*>(&whole);
    const auto* const gap = reinterpret_cast<const char*>(&part);
    add(begin, gap - begin + kept);
    add(gap + sizeof part, begin + sizeof whole - (gap + sizeof part));
  }

  void fetch() const {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count_; ++i) __builtin_prefetch(lines_[i]);
  }

 private:
  std::size_t count_ = 0;
  std::array<const void*, 159> lines_;
};

}  // namespace vplc
