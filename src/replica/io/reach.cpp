#include "replica/io/reach.hpp"

#include "replica/services.hpp"
#include "replica/start/save_times.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kRetry = 60ms;
constexpr int kPostsPerRetry = 4;
constexpr Duration kSleepyPeriod = 50ms;
constexpr std::uint32_t kMoments = 5;

/// Waking a slow lane costs more than a test, so its copies share a few moments. All at once, they
/// would fill a short queue.
Instant next_test(const Context& context, Instant last) {
  if (context.timing.period < kSleepyPeriod || last == Instant::min()) return last + kInterval;
  const Duration lanes_phase(context.services.config.seed % kInterval.count());
  return next_step(last, kInterval,
                   lanes_phase + kInterval * (context.spec.id % kMoments) / kMoments);
}

}  // namespace

Reach::Reach(bool presumed)
    : silent_(presumed ? 0 : UINT64_MAX), lacks_majority_(!presumed), had_majority_(presumed) {}

void Reach::judge(const Context& context, const Roster& roster) {
  CouplerSet unreached = doomed_;
  for (const wire::PostIndex post : Bits(silent_ & (context.segment_posts() | witnesses_))) {
    unreached |= context.voters_at(post);
  }
  lacks_majority_ = (unreached & roster.members()) != 0 && !roster.is_majority(~unreached);
  had_majority_ = had_majority_ || !lacks_majority_;
}

void Reach::poll(Context& context, const Roster& roster, SeatIndex primary, Instant now) {
  if (now < ask_at_) return;
  // Where no scan runs without a standby, the outputs wait for a newcomer's first test.
  const bool is_awaited = context.spec.stop_on_standby_loss && !had_majority_ && !is_deaf();
  if (!is_awaited && !context.may_ask(1, now)) {
    ask_at_ = now + context.services.about(kInterval);
    return;
  }
  asked_at_ = now;
  const std::uint64_t segments = context.posts_of(roster.members() & kCouplerVoters);
  const std::uint64_t witnesses =
      segments == 0 ? context.posts_of(roster.members()) & ~bit(wire::kFirstWitness + primary) : 0;
  const std::uint64_t posts = segments | witnesses;
  awaited_ &= posts;
  if (posts == 0 || witnesses != witnesses_) {
    *this = Reach(true);
    witnesses_ = witnesses;
    asked_at_ = now;
    ask_at_ = next_test(context, now);
    // Witnesses often stand in for a moment only.
    if (segments == 0) return;
  }
  doomed_ = witnesses != 0 ? only(kFirstWitnessVoter + primary) : CouplerSet();
  const bool is_in_doubt = unanswered_ > 0 || awaited_ != 0 || lacks_majority_;
  const std::uint64_t chosen = next_in_turn(posts, last_post_, is_in_doubt ? kPostsPerRetry : 1);
  context.probe(chosen, kCycle);
  for (const wire::PostIndex post : Bits(chosen & ~silent_)) {
    if (++misses_[post] > kMostUnanswered) silent_ |= bit(post);
  }
  awaited_ = (awaited_ | chosen) & ~silent_;
  if (!is_deaf()) ++unanswered_;
  judge(context, roster);
  ask_at_ = now + kRetry;
}

bool Reach::on_answer(const Context& context, const Roster& roster, wire::PostIndex post) {
  if (post < wire::kFirstWitness ? witnesses_ != 0 : !has_bit(witnesses_, post)) return false;
  const bool was_lacking = is_lacking();
  const bool is_back = has_bit(silent_, post);
  // Segments that went together come back together, and it would take long to ask them all.
  if (is_back && had_majority_) {
    silent_ = 0;
    misses_ = {};
  }
  unanswered_ = misses_[post] = 0;
  silent_ &= ~bit(post);
  awaited_ &= ~bit(post);
  if (lacks_majority_) judge(context, roster);
  // Pairing waits for the other segments.
  if (lacks_majority_ && is_back) ask_at_ = context.now();
  if (!lacks_majority_ && awaited_ == 0) ask_at_ = next_test(context, asked_at_);
  return was_lacking && !is_lacking();
}

}  // namespace vplc::replica
