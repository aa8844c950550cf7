#include "coupler/arbiter.hpp"

namespace vplc::coupler {

bool Arbiter::take(const wire::Frame& frame) {
  if (frame.epoch < promised_ || frame.scan.cycle <= applied_.cycle) return false;
  commit(frame.epoch, frame.heir);
  applied_ = frame.scan;
  return true;
}

wire::Verdict Arbiter::judge(const wire::Claim& claim) {
  if (claim.step == wire::Step::promise && is_stale(claim)) return wire::Verdict::turned_away;
  if (claim.epoch < promised_) return wire::Verdict::outbid;
  promised_ = claim.epoch;
  if (claim.step == wire::Step::commit) commit(claim.epoch, claim.heir);
  return wire::Verdict::granted;
}

bool Arbiter::is_stale(const wire::Claim& claim) const {
  if (committed_ <= claim.base) return false;
  const bool may_hold_applied = claim.held == applied_ || claim.held.cycle > applied_.cycle;
  return wire::seat_of(claim.epoch) != heir_ || !may_hold_applied;
}

void Arbiter::commit(wire::Epoch epoch, wire::SeatIndex heir) {
  // A late message must not bring back the heir of a sealed epoch.
  if (epoch > committed_ || heir == wire::kNoSeat) heir_ = heir;
  promised_ = committed_ = epoch;
}

}  // namespace vplc::coupler
