#include "replica/io/notifier.hpp"

namespace vplc::replica {

bool Notifier::is_ready_for(Duration period) const {
  if (period <= context_.spec.period) return true;
  const CouplerSet driven =
      context_.edition_of(image_.ledger()).couplers & image_.roster().members();
  CouplerSet hasty = 0;
  for (const std::size_t coupler : Bits(driven)) {
    if (context_.spec.io.couplers[coupler].watchdog < kWatchdogPeriods * period)
      hasty |= only(coupler);
  }
  // Another maker's coupler has the watchdog that it was configured with.
  const std::uint64_t posts = context_.posts_of(hasty) | (context_.posts_of(driven) & heeding_);
  return posts == 0 || (period_ >= period && (posts & ~told_) == 0);
}

void Notifier::tell_of_period(ScanId scan, Duration period) {
  period_ = period;
  told_ = 0;
  send(scan, heeding_);
}

void Notifier::on_answer(ScanId scan, const wire::Answer& answer) {
  silent_ &= ~bit(answer.post);
  if (answer.period_tag == 0) return;
  heeding_ |= bit(answer.post);
  const bool is_told = answer.period_tag == wire::tag_of(period_);
  told_ = is_told ? told_ | bit(answer.post) : told_ & ~bit(answer.post);
  const bool is_due = !tells_unasked() && context_.now() >= next_look_;
  if (!is_due && is_told) return;
  if (!tells_unasked()) next_look_ = context_.now() + wire::kNoticeEvery;
  send(scan, bit(answer.post));
}

void Notifier::tell_the_silent(ScanId scan, Instant now) {
  next_roll_call_ = now + wire::kNoticeEvery;
  if (silent_ != 0) send(scan, silent_);
  silent_ = context_.edition_of(image_.ledger()).posts;
}

CouplerSet Notifier::needed() const {
  return context_.edition_of(image_.ledger()).couplers | context_.editions.newest().couplers |
         ((image_.roster().members() | agreed_.members()) & kCouplerVoters);
}

void Notifier::send(ScanId scan, std::uint64_t posts) {
  const Ledger& ledger = image_.ledger();
  const Edition& newest = context_.editions.newest();
  needed_ = needed();

  std::array<std::uint8_t, 2 * CouplerIdentity::kBytes * kMaxCouplersPerController> room;
  wire::Writer devices(room);
  for (const DeviceMap& device : context_.spec.io.devices) {
    if (!has_bit(needed_ & ~newest.provenance.released, device.coupler)) continue;
    const CouplerIdentity identity = identity_of(device);
    devices.raw(identity.as_written);
    devices.raw(identity.as_resolved);
  }
  context_.to_posts(
      posts,
      wire::Notice{scan.epoch, period_, context_.edition_of(ledger).couplers, context_.numbering,
                   std::max<std::uint64_t>(ledger.revision, newest.provenance.revision),
                   scan.cycle - ledger.run_from, devices.written(), needed_});
}

}  // namespace vplc::replica
