#include "schedule/detector.hpp"

#include <utility>

namespace vplc::schedule {
namespace {

/// A claim takes two round trips, and the partner's path may be twice as long as the field's.
constexpr int kEchoesPerWait = 3;
/// Or a lane that keeps stalling would never take over from a host that has died.
constexpr int kPeriodsOfExcuses = 2;
/// One may be lost.
constexpr int kKnocks = 2;

}  // namespace

Detector::Orders Detector::look(const Timing& timing, const Sight& sight, Paths& paths) {
  const Instant now = sight.now;
  if (now < look_at_) return {};
  if (sight.after_stall > terms_.late_at && now < excuses_end_) {
    const Instant end = std::min(excuses_end_, now + timing.period * kPeriodsOfExcuses);
    expect(timing, {sight.after_stall, terms_.grace_ends, terms_.utmost, terms_.turn});
    excuses_end_ = end;
    if (now < look_at_) return {};
  }
  const Instant knock_at = blamed_at(timing, sight) - timing.doubt;
  if (now < knock_at) knocks_ = 0;
  const bool knock = knocks_ < kKnocks && now >= (knocks_ == 0 ? knock_at : knock_again_at_);
  if (knock) {
    ++knocks_;
    knock_again_at_ =
        std::max(now + timing.knock_retry, knock_at + timing.doubt - 2 * timing.knock_retry);
    await_answer(timing, now);
  }
  Orders orders = weigh(timing, sight, paths);
  orders.knock = knock && !orders.claim;
  if (waiting() && knocks_ < kKnocks)
    look_at_ = std::min(look_at_, knocks_ == 0 ? knock_at : knock_again_at_);
  return orders;
}

Instant Detector::blamed_at(const Timing& timing, const Sight& sight) const {
  const Instant silent_at = sight.partner_heard + timing.suspicion + terms_.turn;
  const Instant grace_ends = std::max(terms_.grace_ends, sight.after_stall + timing.grace);
  return std::max(terms_.late_at, std::min(silent_at, grace_ends));
}

Detector::Orders Detector::weigh(const Timing& timing, const Sight& sight, Paths& paths) {
  const Instant now = sight.now;
  const bool lacks_voter = sight.voter_heard < evidence_from_;
  const Instant blind_until = terms_.late_at + (lacks_voter ? timing.voteless : timing.blind);
  Instant claim_at = blamed_at(timing, sight);
  const bool has_echo = paths.echo_sent >= evidence_from_ && !lacks_voter;
  const bool is_alone = sight.has_neighbours && hears_no_host(paths);
  const bool cut_off =
      is_alone || (sight.has_other_racks && paths.other_rack_heard < evidence_from_);
  const Instant echo_allows = paths.echo_sent + paths.echo_took * kEchoesPerWait;
  claim_at = std::max(claim_at, has_echo ? std::min(echo_allows, blind_until) : blind_until);
  if (cut_off) claim_at = std::max(claim_at, terms_.utmost);
  claim_at = std::max(claim_at, sight.partners_go_on_by);
  if (is_alone && sight.can_leave_it) claim_at += timing.blind;
  if (now >= claim_at) {
    if (sight.unread_for > timing.knock_retry / 2 && !std::exchange(reread_, true)) return {};
    rest();
    return {.claim = true};
  }
  look_at_ = claim_at;
  // The sibling's word may yet come.
  if (now < sight.partners_go_on_by)
    look_at_ = std::min(claim_at, std::max(blamed_at(timing, sight), now + timing.knock_retry / 2));
  if (has_echo && !cut_off) return {};

  // Another controller's test may answer for this one, so it looks again soon.
  look_at_ = std::min(
      {claim_at, now + timing.claim_retry, now < terms_.late_at ? terms_.late_at : kNever});
  const bool is_first = !std::exchange(looked_, true);
  if (is_first) {
    const bool is_shared = paths.tested_at >= evidence_from_ && !lacks_voter;
    tested_at_ = is_shared ? paths.tested_at : Instant::min();
  }
  if (tested_at_ > now - timing.test_retry) return {};
  // A field that has stalled must not come back to a pile of tests, and one answers for all.
  if (tested_ && !has_echo && paths.tested_at > now - timing.test_retry) return {};
  paths.tested_at = tested_at_ = now;
  if (has_echo) return {.test_hosts = true};
  const bool is_retest = std::exchange(tested_, true) && test_sent_ != kNever;
  retest_sent_ = is_retest ? std::min(retest_sent_, now) : kNever;
  if (!is_retest) test_sent_ = now;
  return {.test_field = true, .test_hosts = cut_off, .is_retest = is_retest};
}

void Detector::on_echo(Instant now, bool from_first_post, Paths& paths) {
  if (test_sent_ == kNever) return;
  const Instant sent = from_first_post || retest_sent_ == kNever ? test_sent_ : retest_sent_;
  test_sent_ = kNever;
  if (sent < paths.echo_sent) return;
  // What was sent while the path was slow may still be on its way.
  const bool was_slow = paths.echo_sent > sent - paths.echo_took * (kEchoesPerWait + 1);
  paths.echo_took = std::max(now - sent, was_slow ? paths.echo_took / 2 : Duration());
  paths.echo_sent = sent;
  look_at_ = std::min(look_at_, std::max(now, terms_.late_at));
}

}  // namespace vplc::schedule
