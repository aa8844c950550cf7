#pragma once

#include <atomic>
#include <cstdint>

namespace vplc::host {

/// How a host stands to the revision that the plant runs. Safe from any thread, and never blocks.
class Standing {
 public:
  /// Another host has that revision, or a controller's state has run it.
  void hear_of(std::uint64_t revision) {
    std::uint64_t before = heard_;
    while (before < revision && !heard_.compare_exchange_weak(before, revision)) {
    }
  }
  /// Another host has left the line of this one's revision for that, whose number may be lower.
  void hear_of_replacement(std::uint64_t revision) { replacement_ = revision; }
  [[nodiscard]] bool is_replaced() const { return replacement_ != 0; }
  void take_up(std::uint64_t revision) { own_ = revision; }
  [[nodiscard]] std::uint64_t own() const { return own_; }
  /// The archive has just said that the host's is the newest. So any later one that it has heard of
  /// was deleted.
  void confirm() {
    heard_ = own_.load();
    replacement_ = 0;
  }

  /// The later revision that the plant runs, or 0.
  [[nodiscard]] std::uint64_t missed() const {
    const std::uint64_t heard = heard_;
    return heard > own_ ? heard : replacement_.load();
  }

 private:
  std::atomic<std::uint64_t> own_ = 0;
  std::atomic<std::uint64_t> heard_ = 0;
  std::atomic<std::uint64_t> replacement_ = 0;
};

}  // namespace vplc::host
