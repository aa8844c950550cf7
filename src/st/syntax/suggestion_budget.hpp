#pragma once

#include <string>
#include <vector>

namespace vplc::st {

/// Each suggestion for an unknown name compares it with every known one. A large project that lacks
/// many of its declarations gets only the first suggestions, so that its check stays quick.
class SuggestionBudget {
 public:
  /// The names that `list` gives, or none once the budget is spent.
  std::vector<std::string> names(const auto& list) {
    if (compared_ > kMostCompared) return {};
    std::vector<std::string> all = list();
    compared_ += all.size();
    return all;
  }

 private:
  static constexpr std::size_t kMostCompared = 1'000'000;

  std::size_t compared_ = 0;
};

}  // namespace vplc::st
