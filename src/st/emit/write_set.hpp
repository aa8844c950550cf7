#pragma once

#include <algorithm>
#include <map>

#include "st/program.hpp"

namespace vplc::st {

/// Stretches of bytes that code may write. Stretches less than a line apart are joined, which
/// never adds a line, however they are aligned.
class WriteSet {
 public:
  void add(Region region) {
    std::uint32_t start = region.offset;
    std::uint32_t end = region.end();
    auto next = starts_by_end_.lower_bound(start - std::min(start, kLineBytes - 1));
    for (; next != starts_by_end_.end() && next->second < end + kLineBytes;
         next = starts_by_end_.erase(next)) {
      start = std::min(start, next->second);
      end = std::max(end, next->first);
    }
    starts_by_end_[end] = start;
  }

  void add(const WriteSet& other, std::uint32_t shift = 0) {
    for (const Region& region : other.regions()) add({region.offset + shift, region.size});
  }

  [[nodiscard]] std::vector<Region> regions() const {
    std::vector<Region> result;
    result.reserve(starts_by_end_.size());
    for (const auto& [end, start] : starts_by_end_) result.push_back({start, end - start});
    return result;
  }

 private:
  std::map<std::uint32_t, std::uint32_t> starts_by_end_;
};

}  // namespace vplc::st
