#pragma once

#include <array>
#include <atomic>
#include <span>

#include "field/port.hpp"

namespace vplc::field {

/// Ports that one worker has found ready, and that any worker may take. They are only hints: a port
/// that is taken twice has nothing to read the second time, and one that is missed is found again.
class Surplus {
 public:
  static constexpr std::size_t kMostPorts = 64;

  /// For one thread only. They are taken in this order.
  void offer(std::span<Port* const> ports) {
    for (std::size_t i = 0; i < ports.size(); ++i) {
      ports_[ports.size() - 1 - i].store(ports[i], std::memory_order_relaxed);
    }
    count_.store(ports.size(), std::memory_order_release);
  }

  /// Null if there is none.
  Port* take() {
    std::size_t count = count_.load(std::memory_order_acquire);
    while (count > 0 && !count_.compare_exchange_weak(count, count - 1)) {
    }
    return count > 0 ? ports_[count - 1].load(std::memory_order_relaxed) : nullptr;
  }

 private:
  std::atomic<std::size_t> count_ = 0;
  std::array<std::atomic<Port*>, kMostPorts> ports_{};
};

}  // namespace vplc::field
