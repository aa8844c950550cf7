#include "replica/io/releaser.hpp"

namespace vplc::replica {
namespace {

constexpr std::uint32_t kMostRetries = 3;

}  // namespace

void Releaser::begin(ScanId scan) {
  const bool next_in_turn = scan.epoch == scan_.epoch && scan.cycle == scan_.cycle + 1;
  if (doubt_ && scan.cycle != doubt_->cycle + 1) [[unlikely]] {
    if (next_in_turn)
      context_.services.recovery.note_lost_answer(context_.timing.period, context_.now());
    doubt_.reset();
  }
  heard_earlier_ = heard_last_;
  // A copy that was not listening must not take every segment for dead, nor one that it has not
  // asked.
  heard_last_ = next_in_turn && watching_ ? heard_ | held_back_ : UINT64_MAX;
  if (image_.ledger().edition != edition_) follow_edition();
  removed_ &= image_.roster().members();
  watching_ = false;
  was_put_off_ = false;
  heard_ = applied_ = held_back_ = 0;
  couplers_heard_ = retries_ = 0;
  retry_at_ = pass_on_at_ = kNever;
  scan_ = scan;
  // Others may have missed as much, and by now be too silent to get a repeat.
  if ((needy_ & needy_last_ & context_.audience()) != 0) context_.doubt_multicast(segments_);
  needy_last_ = std::exchange(needy_, 0);
  if (next_in_turn) context_.test_multicast(scan.cycle, segments_);
}

void Releaser::follow_edition() {
  const Edition& edition = context_.edition_of(image_.ledger());
  // A segment that this scan is the first to drive has had no chance to answer.
  heard_last_ |= edition.posts & ~segments_;
  edition_ = edition.id;
  removed_ = couplers_ & ~edition.couplers;
  couplers_ = edition.couplers;
  segments_ = edition.posts;
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    places_[post] = static_cast<wire::CouplerMask>(pack_bits(couplers_, context_.voters_at(post)));
  }
}

bool Releaser::has_voter(const wire::Answer& answer) const {
  return (unpack_bits(answer.present, context_.voters_at(answer.post)) &
          image_.roster().members()) != 0;
}

std::uint64_t Releaser::posts() const {
  return segments_ | (witnesses_among(image_.roster().members()) << wire::kFirstWitness &
                      context_.witness_posts());
}

void Releaser::release(const Terms& terms, Instant now) {
  watch(terms, now + context_.timing.frame_retry + context_.lag());
  send_together(posts() & ~terms.served);
  context_.note(Milestone::released, terms.epoch, scan_.cycle);
}

void Releaser::pass_on(const Terms& terms, Instant at, Instant now) {
  terms_ = terms;
  pass_on_at_ = at;
  if (now < at) return;
  release(terms, now);
  watching_ = false;
  retry_at_ = pass_on_at_ = kNever;
}

void Releaser::watch(const Terms& terms, Instant by, SeatIndex sender, Duration sooner) {
  terms_ = terms;
  sooner_ = sooner;
  sender_ = sender;
  retry_at_ = pending() != 0 ? by : kNever;
  watching_ = true;
  owed_ = context_.posts_of(image_.roster().members() & terms.voters) & ~terms.served;
  halt_removed();
}

/// A segment's answer says only that one of its couplers has the scan. So a removed one gets it
/// after those that stay, or it could hide the loss of their frame. If this frame is lost, the
/// watchdog does its work.
void Releaser::halt_removed() {
  if (removed_ == 0 || !watching_ || applied_ == 0) return;
  for (const wire::PostIndex post : Bits(context_.posts_of(removed_) & (applied_ | ~segments_))) {
    send(post, false, removed_);
    removed_ &= ~context_.voters_at(post);
  }
}

/// A field that falls behind must be noticed at once, so only a lane that loses answers awaits
/// proof.
void Releaser::note_needless_repeat(wire::PostIndex post) {
  schedule::Recovery& recovery = context_.services.recovery;
  const Instant now = context_.now();
  const bool is_late = !recovery.loses_answers(now);
  if (is_late) recovery.note_late_answers(context_.timing.period, now);
  doubt_ = {scan_.cycle, post, is_late};
}

void Releaser::on_answer(const wire::Answer& answer) {
  if (doubt_ && answer.asked == doubt_->cycle && answer.post == doubt_->post) {
    if (!doubt_->is_noted)
      context_.services.recovery.note_late_answers(context_.timing.period, context_.now());
    context_.services.recovery.note_late_field(context_.timing.period, context_.now());
    doubt_.reset();
  }
  if (answer.asked != scan_.cycle) return;
  if (!has_bit(heard_, answer.post) && answer.post < wire::kFirstWitness) {
    // A removed coupler that is still on must not hide the silence of the others.
    if ((answer.present & places_[answer.post]) == 0 && !has_voter(answer)) return;
    // A copy that has been deaf may have missed the first answers to its last repeat too.
    if (retries_ == kMostRetries && couplers_heard_ == 0) {
      retry_at_ = context_.now() + context_.timing.frame_retry / 2 + context_.lag();
    }
    if (retries_ > 0 && couplers_heard_ == 0 && !answer.needed_repeat)
      note_needless_repeat(answer.post);
    // The copies compare their counts, and only the primary asks segments that are not driven.
    if (has_bit(segments_, answer.post)) couplers_heard_ += std::popcount(answer.present);
  }
  if (answer.needed_repeat && retries_ > 0) context_.services.spare_effort.refund();
  heard_ |= bit(answer.post);
  if (answer.applied >= scan_.cycle) applied_ |= bit(answer.post);
  if (pending() == 0) retry_at_ = kNever;
  if (answer.needed_repeat) {
    needy_ |= bit(answer.post) | held_back_;
    repeat_held_back(true);
  }
  halt_removed();
}

bool Releaser::sender_is_silent() const {
  return sender_ != wire::kNoSeat && heard_ == 0 &&
         context_.heard_from(sender_) < retry_at_ - context_.timing.frame_retry - context_.lag();
}

void Releaser::poll(Instant now) {
  if (now >= pass_on_at_) hurry(now);
  if (now < repeat_at()) return;
  sooner_ = {};
  const Timing& timing = context_.timing;
  const Instant excused_until = context_.after_stall(terms_.last_frames);
  if (now < excused_until && !std::exchange(was_put_off_, true)) {
    retry_at_ = std::max(retry_at_, excused_until);
    return;
  }
  schedule::Recovery& recovery = context_.services.recovery;
  const bool is_lossy = timing.is_slow && (recovery.loses_answers(now) || couplers_heard_ != 0);
  const bool is_last = retries_ + 1 == kMostRetries;
  const bool seems_lost =
      (is_last || is_lossy || recovery.loses_answers(now)) && recovery.field_is_prompt(timing, now);
  const bool may_repeat = retries_ == 0 || image_.ledger().final != 0 || seems_lost ||
                          recovery.may_repeat_again(timing, now);
  const std::uint64_t posts = may_repeat ? hold_back(pending()) : 0;
  // Frames that have never left are no repeat, and must not wait for the lane to afford one.
  const bool is_first = retries_ == 0 && sender_is_silent();
  if (posts != 0 && (context_.services.spare_effort.spend(std::popcount(posts)) || is_first)) {
    // Some segment of a large plant would soon lose four frames in a row.
    const bool twice =
        is_last && is_lossy && context_.services.spare_effort.spend(std::popcount(posts));
    for (int left = twice ? 2 : 1; left > 0; --left) {
      for (const wire::PostIndex post : Bits(posts)) send(post, true);
    }
    context_.note(Milestone::resent, terms_.epoch, scan_.cycle);
  }
  // Lost records pass for a lag, which would put the next repeat past the watchdog.
  const Instant next = is_lossy ? now : std::max(now, retry_at_) + context_.lag();
  retry_at_ = ++retries_ < kMostRetries ? next + timing.frame_retry : kNever;
}

void Releaser::repeat_now() {
  for (const wire::PostIndex post : Bits(posts() & ~applied_)) send(post, true);
}

void Releaser::give_last_chance(Instant now) {
  if (retries_ > 0 || settled() || retry_at_ == kNever) return;
  const bool sender_was_silent = sender_is_silent();
  const bool recovers = context_.recovers(now);
  // Recovery puts repeats off, but these frames may never have left.
  if (!(recovers && sender_was_silent) &&
      ((recovers && heard_ == 0) || now + context_.timing.frame_retry / 2 < retry_at_)) {
    return;
  }
  was_put_off_ = true;
  poll(retry_at_);
  repeat_held_back(sender_was_silent);
  context_.services.outbox.flush();
}

}  // namespace vplc::replica
