// Names that reach across a plant, such as filler.Recipe[3].Volume.
#pragma once

#include <unordered_set>

#include "plant/plant.hpp"

namespace vplc::plant {

/// These follow from the limits of a subscription, through which exposed tags are served.
inline constexpr std::size_t kMaxExposedBytes = 256U << 10;
inline constexpr std::size_t kMaxTagListBytes = 16U << 20;
inline constexpr std::size_t kMaxTagNameBytes = 1024;

/// `plant` must outlive it.
class TagNames {
 public:
  explicit TagNames(const Plant& plant);

  /// A controller's name may have dots too, so the longest that fits is taken. Throws InputError.
  [[nodiscard]] TagName split(std::string_view name) const;
  /// The same, but a * in the controller's part stands for any characters, and gives a name for
  /// each controller that matches. That part is the longest which matches any, but under rules 0.8
  /// it ends at the first dot after a *. A name may have kMaxTagNameBytes.
  [[nodiscard]] std::vector<TagName> expand(std::string_view pattern) const;
  /// The first level at which `name` is a pattern, if it is one.
  static std::optional<Level> level_of_pattern(std::string_view name);

 private:
  const Plant& plant_;
  std::unordered_set<std::string_view> controllers_;
  /// In any one of those names.
  std::ptrdiff_t most_dots_ = 0;
};

/// Refuses an exposed tag that its program lacks, or that cannot be served as described.
/// `programs` has one for each controller.
void check_exposed(const Plant& plant,
                   const std::vector<std::shared_ptr<const st::Program>>& programs);

}  // namespace vplc::plant
