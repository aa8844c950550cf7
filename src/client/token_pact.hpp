// Of three registrars, two that have outlived the third agree that no change of the tokens counts
// without both. Then each can vouch alone for the other after a restart.
//
// A host offers a pact, the other binds itself to it, and it holds once the first has seen that.
// Only the host that offered it ends it. All of it is in memory: a host that restarts has to hear
// the other to catch up, and is then bound again. journal/access.md has the reasoning.
#pragma once

#include "client/token_round.hpp"

namespace vplc::client {

/// A pact costs revocations if one of its hosts fails just as the third returns, so an absence as
/// short as a restart makes none.
inline constexpr Duration kSilenceBeforePact = std::chrono::seconds(10);

/// One registrar's part. It keeps `pact` and `bound_to` of what that says of itself.
class PactKeeper {
 public:
  struct Comparison {
    const plant::Plant& plant;
    const Registrars& registrars;
    std::uint32_t host;
    /// Of the others. Their entries must be in the host's list before `hear`.
    const TokenRound& round;
    Instant began;
    /// It waited for all who would answer.
    bool heard_all = false;
  };

  /// Whether the round has caught up a host that was bound before it restarted.
  static bool vouches_for(const Comparison& comparison);
  /// Call it before the host counts as complete by that round.
  void hear(const Comparison& comparison, Instant now, TokenNews& own);
  /// For other registrars, or on an operator's word.
  void forget(TokenNews& own);

 private:
  void bind(const Comparison& comparison, Instant now, TokenNews& own);
  void offer(const Comparison& comparison, Instant now, TokenNews& own);

  /// An answer to a comparison that began earlier may be older than the offer.
  Instant bound_at_ = Instant::min();
  std::string silent_;
  Instant silent_since_;
};

}  // namespace vplc::client
