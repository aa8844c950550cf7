#pragma once

#include <algorithm>
#include <cstdint>

namespace vplc::controller {

/// Holds the datagrams that lateness provokes to a share of those that scans need anyway. Without
/// it, an overload that makes scans late draws repeats and copies enough to keep itself going.
class SpareEffort {
 public:
  void earn(std::uint32_t needed_datagrams) {
    credit_ = std::min(kMostCredit, credit_ + needed_datagrams);
  }

  /// True if these datagrams may go, which uses up their share.
  bool spend(std::uint32_t datagrams) {
    if (credit_ < datagrams * kPrice) return false;
    credit_ -= datagrams * kPrice;
    return true;
  }

  /// Nothing much has gone wrong lately, so there is room for work that could wait.
  [[nodiscard]] bool ample() const { return credit_ >= kMostCredit * 3 / 4; }

 private:
  static constexpr std::uint32_t kPrice = 6;
  static constexpr std::uint32_t kMostCredit = 256 * kPrice;

  std::uint32_t credit_ = kMostCredit;
};

}  // namespace vplc::controller
