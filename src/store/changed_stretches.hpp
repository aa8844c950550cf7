// Which parts of a state have changed since the log last saw it. Few have, and comparing all with
// the log's copy would be half of what saving costs. See journal/three-hundred-hosts.md.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/bytes.hpp"

namespace vplc::store {

class ChangedStretches {
 public:
  /// `copy` allocates nothing for a state of up to this size.
  void reserve(std::size_t bytes) { changed_.reserve(count_for(bytes)); }

  /// Makes `to` equal to `from`. The first time, all counts as changed. If this throws,
  /// `to` is as it was.
  void copy(ByteView from, Bytes& to) {
    if (from.size() != to.size() || changed_.empty()) {
      reserve(from.size());
      to.assign(from.begin(), from.end());
      changed_.assign(count_for(from.size()), true);
      return;
    }
    for (std::size_t at = 0; at < from.size(); at += kBytes) {
      const std::size_t size = std::min(kBytes, from.size() - at);
      if (std::memcmp(&from[at], &to[at], size) == 0) continue;
      std::memcpy(&to[at], &from[at], size);
      changed_[at / kBytes] = true;
    }
  }

  /// For when what `take` gave has not reached the log.
  void mark_all() { changed_.assign(changed_.size(), true); }

  /// What may have changed of `parts` since the last call. They count from `base` in the state.
  std::vector<Region> take(const std::vector<Region>& parts, std::size_t base) {
    std::vector<Region> found;
    for (const Region part : parts) {
      for (std::uint32_t at = part.offset, end = 0; at < part.end(); at = end) {
        const std::size_t stretch = (base + at) / kBytes;
        end = std::min<std::size_t>(part.end(), (stretch + 1) * kBytes - base);
        if (!changed_.at(stretch)) continue;
        if (found.empty() || found.back().end() != at) found.push_back({at, 0});
        found.back().size += end - at;
      }
    }
    changed_.assign(changed_.size(), false);
    return found;
  }

 private:
  static constexpr std::size_t kBytes = 1024;

  static std::size_t count_for(std::size_t bytes) { return (bytes + kBytes - 1) / kBytes; }

  std::vector<bool> changed_;
};

}  // namespace vplc::store
