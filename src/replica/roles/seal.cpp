#include "replica/roles/seal.hpp"

#include "replica/roles/ballots.hpp"

namespace vplc::replica {

void Seal::begin(Instant now) {
  if (asked_since_ != kNever) return;
  asked_since_ = now;
  old_roster_sealed_ = new_roster_sealed_ = false;
  ticket_ = copy_.context.services.draw();
  ask(now);
}

void Seal::ask(Instant now) {
  Context& context = copy_.context;
  context.to_posts(context.posts_of(copy_.agreed.members() | copy_.roster().members()),
                   wire::Claim{wire::Step::commit, copy_.epoch, copy_.base, copy_.held,
                               wire::kNoSeat, ticket_, context.address()});
  ask_again_at_ =
      now + std::clamp(now - asked_since_, context.timing.claim_retry, context.timing.slow_retry);
}

bool Seal::on_vote(const wire::Vote& vote) {
  if (asked_since_ == kNever || vote.ticket != ticket_) return false;
  for_each_ballot(copy_.context, vote, [&](std::size_t voter, const wire::Ballot& ballot) {
    copy_.learn_of(ballot.promised);
    if (ballot.verdict != wire::Verdict::granted) return;
    old_roster_sealed_ = old_roster_sealed_ || copy_.agreed.has(voter, ballot.life);
    new_roster_sealed_ = new_roster_sealed_ || copy_.roster().has(voter, ballot.life);
  });
  return old_roster_sealed_ && new_roster_sealed_;
}

void Seal::poll(Instant drained) {
  if (drained >= ask_again_at_) ask(drained);
}

}  // namespace vplc::replica
