#include "replica/io/reach.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kRetry = 60ms;
constexpr int kPostsPerRetry = 4;

}  // namespace

void Reach::poll(Context& context, RosterView roster, Instant now) {
  if (now < ask_at_) return;
  const std::uint64_t posts = context.posts_of(roster.members() & kCouplerVoters);
  if (posts == 0) {
    on_answer(now);
    return;
  }
  context.probe(next_in_turn(posts, last_post_, unanswered_ > 0 ? kPostsPerRetry : 1), kCycle);
  if (!is_lacking()) ++unanswered_;
  ask_at_ = now + kRetry;
}

bool Reach::on_answer(Instant now) {
  const bool was_lacking = is_lacking();
  unanswered_ = 0;
  ask_at_ = now + kInterval;
  return was_lacking;
}

}  // namespace vplc::replica
