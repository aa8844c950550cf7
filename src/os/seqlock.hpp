#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <optional>
#include <thread>
#include <type_traits>

namespace vplc::os {

/// A value that one writer publishes without ever waiting for its readers. It holds no addresses
/// and starts as zeros, so it also works in shared memory.
template <typename Value>
class Seqlock {
  static_assert(std::is_trivially_copyable_v<Value>);

 public:
  void store(const Value& value) {
    std::array<std::uint64_t, kWords> words{};
    std::memcpy(words.data(), &value, sizeof value);
    const std::uint64_t writing = version() | 1;
    version_.store(writing, std::memory_order_relaxed);
    for (std::size_t i = 0; i < kWords; ++i) words_[i].store(words[i], std::memory_order_release);
    version_.store(writing + 1, std::memory_order_release);
  }

  /// Changes with each `store`.
  [[nodiscard]] std::uint64_t version() const { return version_.load(std::memory_order_relaxed); }

  /// Nothing if a `store` is under way.
  [[nodiscard]] std::optional<Value> try_load() const {
    const std::uint64_t before = version_.load(std::memory_order_acquire);
    std::array<std::uint64_t, kWords> words;
    for (std::size_t i = 0; i < kWords; ++i) words[i] = words_[i].load(std::memory_order_acquire);
    if (before % 2 != 0 || version() != before) return std::nullopt;
    Value value;
    std::memcpy(static_cast<void*>(&value), words.data(), sizeof value);
    return value;
  }

  [[nodiscard]] Value load() const {
    for (;; std::this_thread::yield()) {
      if (const std::optional<Value> value = try_load()) return *value;
    }
  }

 private:
  static constexpr std::size_t kWords = (sizeof(Value) + 7) / 8;

  std::atomic<std::uint64_t> version_{};
  std::array<std::atomic<std::uint64_t>, kWords> words_{};
};

}  // namespace vplc::os
