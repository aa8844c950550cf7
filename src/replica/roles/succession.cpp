#include "replica/roles/succession.hpp"

#include "replica/devices/devices.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kReviewInterval = 50ms;
/// So often a planned move goes ahead, though others have used up the lane's effort.
constexpr Duration kOwedReviewInterval = 1s;
/// A path that loses 30% each way passes so many probes in a row in fewer than one try of 500.
constexpr int kProbesOfProof = 20;

}  // namespace

Succession::Succession(Copy& copy, Group& group, Recruiter& recruiter, bool was_handed_over,
                       Instant now)
    : copy_(copy), group_(group), recruiter_(recruiter), next_review_(now) {
  const Spec& spec = copy.context.spec;
  const SeatIndex former = was_handed_over ? group.seat_at(0) : wire::kNoSeat;
  if (former != wire::kNoSeat && spec.seats[former].rank < spec.seats[spec.seat].rank)
    doubted_ = former;
}

bool Succession::review(Instant now, bool urgent) {
  const Timing& timing = copy_.context.timing;
  review_at_ = kNever;
  next_review_ = now + copy_.context.services.about(kReviewInterval);
  // A probe lets a standby send the frames.
  if (group_.size() == 0 || group_.awaited() || probing_ != wire::kNoSeat) return false;
  const std::uint64_t segments = copy_.context.edition_of(copy_.ledger()).posts;
  const std::uint64_t newly_silent = copy_.releaser.newly_silent();
  // One lost datagram is no reason to probe every segment. If its repeat fails too, that is urgent.
  const std::uint64_t heard = copy_.releaser.heard() | (urgent ? 0 : newly_silent);
  const bool hears_all = (heard & segments) == segments;
  const Feed* successor = group_.find(recruiter_.successor());
  const bool due_to_move = successor != nullptr && successor->vouches() &&
                           now - timing.probation >= successor->paired_since();
  if (hears_all && !due_to_move) return false;
  // A move ends with a recruit, and all controllers of a host fall due for it together.
  if (hears_all && !recruiter_.may_move(now)) return false;
  schedule::SpareEffort& effort = copy_.context.services.spare_effort;
  // A review that comes round again and again must leave the repeats their share.
  const int cost = std::popcount(segments);
  if (!((urgent || effort.ample(cost)) && effort.spend(cost))) {
    const bool is_needed = due_to_move && now - kOwedReviewInterval >= successor->paired_since();
    if (!is_needed || now < owed_from_ || copy_.context.recovers(now)) return false;
    owed_from_ = now + kOwedReviewInterval;
  }
  const std::size_t holder = group_.size() > 1 && !group_.standby(0).vouches() ? 1 : 0;
  probing_ = due_to_move ? successor->peer().seat : group_.seat_at(holder);
  if (probing_ == doubted_ && !std::exchange(has_passed_, false)) passes_ = 0;
  group_.find(probing_)->announce(wire::Duty::probe, now);
  probe_ends_ = now + timing.suspicion + copy_.context.lag();
  return newly_silent != 0;
}

bool Succession::has_proven_path() {
  const bool has_couplers = copy_.context.edition_of(copy_.ledger()).posts != 0;
  if (probing_ != doubted_ || !has_couplers || copy_.planner.leaving()) return true;
  if (!std::exchange(has_passed_, true)) ++passes_;
  return passes_ >= kProbesOfProof;
}

bool Succession::on_ack(const wire::Ack& ack, Instant arrived) {
  if (ack.seat == doubted_ && ack.leaving) doubted_ = wire::kNoSeat;
  if (ack.progress == wire::Progress::probed && ack.couplers_heard != 0 &&
      ack.held.cycle + 1 == copy_.held.cycle && copy_.samples.heard_at(ack.held.cycle) == 0)
    reported_late_ = ack.seat;
  const Feed* feed = ack.seat == probing_ ? group_.find(ack.seat) : nullptr;
  if (feed == nullptr || feed->peer().life != ack.life || ack.progress != wire::Progress::probed ||
      ack.held != copy_.held) {
    return false;
  }
  if (group_.dismissing() || group_.awaited() || copy_.ledger().final != 0) return false;
  const std::uint32_t own = copy_.releaser.couplers_heard();
  // While the roster has couplers, hearing none is no tie: the standby may have lost the frames.
  if (ack.couplers_heard == 0 && (copy_.roster().members() & kCouplerVoters) != 0) return false;
  if (ack.couplers_heard < own ||
      (ack.couplers_heard == own && (recruiter_.successor() != probing_ || !has_proven_path()))) {
    return false;
  }
  // A third copy could win the couplers without knowing of the swap, so it gives up first.
  successor_ = probing_;
  recruiter_.narrow_to(successor_, arrived);
  if (ack.couplers_heard > own)
    resign_at_ = std::min(resign_at_, arrived + copy_.context.timing.suspicion);
  return true;
}

void Succession::heed_late_report(Instant now) {
  if (reported_late_ == wire::kNoSeat) return;
  const Feed* feed = group_.find(reported_late_);
  if (feed != nullptr && feed->paired() && !feed->vouches()) return;
  const SeatIndex seat = std::exchange(reported_late_, wire::kNoSeat);
  if (feed == nullptr || !feed->paired() || group_.dismissing() || copy_.ledger().final != 0 ||
      copy_.samples.heard_at(copy_.held.cycle - 1) != 0)
    return;
  successor_ = seat;
  recruiter_.narrow_to(successor_, now);
  resign_at_ = std::min(resign_at_, now + copy_.context.timing.suspicion);
}

void Succession::choose_at_once(Instant now) {
  if (group_.dismissing() || copy_.ledger().final != 0) return;
  const std::uint64_t willing = copy_.planner.candidates() & ~copy_.planner.cut_off();
  std::uint64_t able = 0;
  for (const Feed& feed : group_.feeds()) {
    const std::uint64_t seat = bit(feed.peer().seat);
    // The other standby is dismissed, so one that has fallen silent will not do.
    const bool will_do = group_.size() == 1 || feed.leaving() || (willing & seat) != 0;
    if (feed.paired() && feed.vouches() && will_do) able |= seat;
  }
  if (able == 0) return;
  successor_ = *Bits((able & willing) != 0 ? able & willing : able);
  recruiter_.narrow_to(successor_, now);
}

void Succession::heed_device_paths(Instant now) {
  const Timing& timing = copy_.context.timing;
  const auto is_better = [&](std::size_t place) {
    return place < group_.size() && copy_.context.devices->paths.is_better(group_.seat_at(place));
  };
  second_better_since_ = is_better(1) ? std::min(second_better_since_, now) : kNever;
  std::size_t place = 0;
  if (!is_better(0) || !group_.standby(0).vouches()) {
    // The first standby's answer may be just behind, and the controller would move on to it later.
    if (now - timing.frame_retry < second_better_since_ || !group_.standby(1).vouches()) return;
    place = 1;
  }
  if (group_.dismissing() || copy_.ledger().final != 0) return;
  successor_ = group_.seat_at(place);
  recruiter_.narrow_to(successor_, now);
  if (group_.dismissing()) resign_at_ = std::min(resign_at_, now + timing.suspicion);
}

bool Succession::must_resign(Instant now) {
  if (now < resign_at_) return false;
  resign_at_ = kNever;
  return group_.dismissing();
}

bool Succession::may_offer(Instant now) const {
  return successor_ != wire::kNoSeat && recruiter_.narrowing(now) && group_.size() == 1 &&
         group_.seat_at(0) == successor_ && !group_.awaited() && copy_.ledger().final == 0;
}

}  // namespace vplc::replica
