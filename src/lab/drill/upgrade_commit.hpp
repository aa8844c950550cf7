#pragma once

#include <future>

#include "plant/plant.hpp"

namespace vplc::drill {

/// Ends a drill's upgrade as `vplc upgrade --commit` does. The checker is told nothing.
class UpgradeCommit {
 public:
  /// The times that it prints count from `start`.
  UpgradeCommit(const plant::Plant& plant, const std::filesystem::path& revisions_folder,
                Instant start);

  /// The first call begins it. Call it often.
  void advance();

  [[nodiscard]] bool finished() const { return finished_; }
  [[nodiscard]] const std::string& complaint() const { return complaint_; }

 private:
  const plant::Plant plant_;
  Instant start_;
  std::future<bool> is_switched_;
  bool finished_ = false;
  std::string complaint_;
};

}  // namespace vplc::drill
