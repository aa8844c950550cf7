#pragma once

#include <atomic>
#include <cstddef>

namespace vplc::api {

/// Counts one call for as long as it lives.
class Turn {
 public:
  Turn(std::atomic<std::ptrdiff_t>& count, std::ptrdiff_t limit)
      : count_(count), granted_(++count <= limit) {}
  Turn(const Turn&) = delete;
  ~Turn() { --count_; }

  [[nodiscard]] bool granted() const { return granted_; }

 private:
  std::atomic<std::ptrdiff_t>& count_;
  bool granted_;
};

}  // namespace vplc::api
