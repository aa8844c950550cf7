// Which revision a host goes by, when the archive may have been emptied or put back. It reads no
// disk, archive or clock, so tests/deploy/choice_test.cpp runs it through seeded histories.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

struct Sight {
  /// The host's newest, and the archive's.
  const Revision& own;
  const Revision& newest;
  /// The archive's with the number of `own`, if its newest is later. Null if that one is gone.
  const Revision* namesake = nullptr;
  /// See LeftRevisions::apart_from.
  std::set<std::string> left;
  /// Otherwise the host is starting.
  bool runs = false;
  /// Another host has left the line of `own`.
  bool is_replaced = false;
  bool accepts_loss = false;
};

struct Choice {
  enum class Step : std::uint8_t {
    /// It keeps its copies, and takes up any later revision.
    keep,
    /// The archive has programs that a later deploy has replaced.
    refuse,
    /// It would leave. But the states of its running copies name the higher number, so it goes down
    /// only as it starts, or after its peers.
    await_peers,
    /// It drops its copies for the archive's, and never comes back to them.
    leave,
  };

  Step step = Step::keep;
  /// By controller, the holds that count although their revision is not taken up.
  std::map<std::string, std::uint64_t> stray_holds;
};

/// Both revisions have numbers.
Choice choose(const Sight& sight);

}  // namespace vplc::deploy
