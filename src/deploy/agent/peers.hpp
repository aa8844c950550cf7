// What a host can learn of the running plant from the few others that it shares controllers with.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// A plant of those hosts alone.
plant::Plant peers_of(const plant::Plant& plant, const std::string& host_name);

struct WordOfPeers {
  bool answered = false;
  /// The highest that any of them runs, of those that came after this host's own.
  std::uint64_t highest = 0;
  /// One of a line that has replaced that of this host's own, or 0. Its number may be lower.
  std::uint64_t replacement = 0;
  /// A peer ran this host's own revision or a later one, and found the new line fit to follow it.
  bool has_left_own = false;
};

/// `own` is this host's revision, and `stored_at` as in Holdings. A peer that runs one of those
/// that it has `left` does not count.
WordOfPeers revisions_of_peers(const plant::Plant& plant, const std::string& host_name,
                               const Revision& own, const std::string& stored_at,
                               const std::set<std::string>& left);

}  // namespace vplc::deploy
