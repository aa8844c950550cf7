// Which revision the plant runs, by the word of its hosts. Numbers alone cannot tell, since a host
// that was away may have a higher one of a line that the plant has left.
#pragma once

#include "client/client.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {

/// The hosts that run one revision.
struct Runners {
  /// Only its number, if none of them gives more.
  Revision head;
  std::string identity;
  std::vector<std::uint32_t> hosts;
  /// As in Holdings. Nothing if none of them has answered that call.
  std::optional<std::set<std::string>> left;
  /// Each says that the plant runs another.
  bool are_behind = true;
  /// As in Holdings.
  std::string stored_at;
  std::optional<Duration> calendar;

  [[nodiscard]] Contender contender() const;
};

/// With the hosts that run `known` or one of its ancestors. `stored_at` may be empty.
Contender contender_of(const Revision& known, const client::PlantStatus& status,
                       const std::string& stored_at = {});

/// Those whose revision is neither `known` nor one of its ancestors. `status` is from `client`.
std::vector<Runners> others_than(const Revision& known, const client::Client& client,
                                 const client::PlantStatus& status, Duration timeout);

/// The hosts with the latest revision, if a command that has `known` must go by that instead.
std::optional<Runners> ahead_of(const Revision& known, const client::Client& client,
                                const client::PlantStatus& status, Duration timeout);

/// Their revision as they store it. Empty if they do not give it.
std::string stored_revision_of(const Runners& runners, const client::Client& client,
                               Duration timeout);

}  // namespace vplc::deploy
