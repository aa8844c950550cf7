// A whole deploy: it makes a proposal, reviews it, records it, rolls it out and sums it up.
#pragma once

#include "deploy/archive/archive.hpp"
#include "deploy/rollout/options.hpp"

namespace vplc::deploy {

enum class Result : std::uint8_t {
  done,
  /// Nothing has failed, but some controller is not proven to go by the revision.
  only_recorded,
};

/// The author of the revisions that hosts record of their own accord.
inline constexpr const char* kUserOfHosts = "the hosts";

/// Stores it in this user's name, and returns what it has stored. Throws if the number is taken.
Revision record_after(const Revision& newest, Revision revision, Archive& archive,
                      const std::string& user = {});

/// Prints what it does, and throws if it fails.
Result run_deploy(const Options& options);

}  // namespace vplc::deploy
