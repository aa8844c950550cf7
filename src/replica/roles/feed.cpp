#include "replica/roles/feed.hpp"

#include "replica/exchange/exchange.hpp"
#include "replica/io/reach.hpp"

namespace vplc::replica {

namespace {

using wire::Progress;

/// Of the last 64 scans in which it could be judged. A host that stalls now and then has a few.
constexpr int kLapsesToBeUnfit = 16;
/// Each answer draws a repeat, so mere losses hold no fill up for so long.
constexpr Duration kPatienceWithFragments = 500ms;
/// It makes a Sync with no fragments as long as one with a full fragment. Nobody reads it.
constexpr std::array<std::uint8_t, wire::kFragmentBytes> kFiller{};

}  // namespace

Feed::Feed(Copy& copy, Rival peer, wire::Standing standing, Instant now)
    : copy_(&copy), peer_(peer), standing_(standing), paired_since_(now) {
  greet(now);
}

void Feed::greet(Instant now) {
  transfer_ = {.scan = copy_->held, .edition = {copy_->ledger().edition}, .place = place_};
  send_fragment(0, now);
  spoke_at_ = now;
  await_ack(now);
}

void Feed::pair(Instant now) {
  standing_ = wire::Standing::paired;
  paired_since_ = now;
  greet(now);
}

void Feed::set_place(wire::Place place, bool newcomer) {
  place_ = place;
  informed_ = newcomer;
}

void Feed::judge(const Feed& sibling) {
  // One stall is one lapse, however long. What delays both standbys is the fault of neither.
  if (!confirmed_ || !std::exchange(heard_since_judged_, false) || sibling.slow_) return;
  lapses_ = lapses_ << 1 | (slow_ || let_down_ ? 1 : 0);
}

bool Feed::unfit() const {
  return std::popcount(lapses_) >= kLapsesToBeUnfit;
}

bool Feed::is_starved() const {
  return transfer_.fill && transfer_.lacks_until > transfer_.lacks_since + kPatienceWithFragments;
}

void Feed::announce(wire::Duty duty, Instant now) {
  wire::Sync sync = copy_->announcement(peer_, standing_, now);
  sync.duty = duty;
  sync.place = place_;
  // A handover needs a probe, so none goes to a host that could not get its links.
  const Exchange* const exchange = copy_->context.exchange;
  if (duty == wire::Duty::probe && exchange != nullptr && exchange->needs_full_packets())
    sync.bytes = kFiller;
  copy_->context.to_seat(peer_.seat, sync);
}

void Feed::send_record(ByteView record, ScanId from, wire::Duty duty, Instant now) {
  record_ = record;
  record_from_ = from;
  const bool kept_pace = holds_ == copy_->fallback;
  late_ = !kept_pace || tardy_;
  // A second standby gets what bandwidth is left, and is not to blame if that is too little.
  slow_ = tardy_ || silent_since_ <= now - prompt_time();
  steady_scans_ = !(paired() ? slow_ : late_) && began_scan_ ? steady_scans_ + 1 : 0;
  let_down_ = std::exchange(failed_, false);
  if (let_down_) {
    late_ = true;
    steady_scans_ = 0;
  }
  began_scan_ = true;
  tardy_ = false;
  // A standby that hears nothing would take the primary for dead.
  if (transfer_.fill) return paired() ? announce(wire::Duty::none, now) : void();
  if (peer_.life == 0) return greet(now);
  start({.bytes = record, .from = from, .duty = duty}, now);
}

void Feed::fill(ScanId from, Instant now, bool sequel) {
  // No answer is owed until the last fragment has left, which may take many periods.
  silent_since_ = kNever;
  const std::optional<Cycle> since = from ? std::optional(from.cycle) : std::nullopt;
  ByteView bytes{copy_->bulk_buffer.data(), record_.size()};
  std::uint64_t encoding = 0;
  // The record is shorter, and the copy may have some of its fragments.
  if (from && from == record_from_ && from == copy_->fallback) {
    copy_bytes(record_, copy_->bulk_buffer.data());
  } else {
    bytes = copy_->image.encode_since(since, copy_->bulk_buffer);
    encoding = ++copy_->encodings;
  }
  start({.bytes = bytes, .from = from, .encoding = encoding, .fill = true, .sequel = sequel}, now);
}

void Feed::start(Transfer transfer, Instant now) {
  transfer.scan = copy_->held;
  transfer.edition = {copy_->ledger().edition};
  transfer.place = place_;
  transfer.began = now;
  transfer.checksum = copy_->image.checksum();
  transfer.fragments = std::max<std::size_t>(
      1, (transfer.bytes.size() + wire::kFragmentBytes - 1) / wire::kFragmentBytes);
  transfer_ = transfer;
  spoke_at_ = Instant::min();
  pump(now);
}

void Feed::pump(Instant now) {
  Services& services = copy_->context.services;
  // At the pace of fills, a copy would never catch up with a program that changes much. A standby
  // gets no more than the records that it has missed.
  const bool is_bulk = transfer_.fill && !paired() && !transfer_.sequel;
  schedule::Pacer& pacer = is_bulk ? services.fill_pacer : services.record_pacer;
  const bool is_next = paired() && transfer_.from.cycle + 1 == transfer_.scan.cycle;
  const bool can_wait =
      transfer_.duty == wire::Duty::reserve || (transfer_.fill && !is_bulk && !is_next);
  // A standby that hears nothing while other records go first would take the primary for dead.
  const Duration silence = copy_->context.timing.record_retry;
  while (sending()) {
    if (is_bulk && paces_fills_) {
      next_at_ = transfer_.began +
                 services.crowding.pace_fill(need_, transfer_.sent, transfer_.fragments,
                                             copy_->context.timing.period, transfer_.began);
      if (now < next_at_) return;
    }
    if (transfer_.fragments > 1 && !pacer.take(wire::kMaxDatagramBytes, now, can_wait)) {
      const Instant speak_at = paired() ? spoke_at_ + silence : kNever;
      next_at_ = std::min(pacer.ready_at(can_wait), speak_at);
      if (now < speak_at) return;
    }
    send_fragment(transfer_.sent++, now);
    spoke_at_ = now;
  }
  await_ack(now);
}

void Feed::send_fragment(std::uint16_t index, Instant now) {
  wire::Sync sync = copy_->announcement(peer_, standing_, now);
  const ByteView rest = transfer_.bytes.subspan(index * wire::kFragmentBytes);
  sync.duty = transfer_.duty;
  sync.place = transfer_.place;
  sync.scan = transfer_.scan;
  sync.edition = wire::masked(transfer_.edition, sync.level);
  sync.from = transfer_.from;
  sync.checksum = transfer_.checksum;
  sync.encoding = transfer_.encoding;
  sync.fragment = index;
  sync.fragments = transfer_.fragments;
  sync.bytes = rest.first(std::min(rest.size(), wire::kFragmentBytes));
  copy_->context.to_seat(peer_.seat, sync);
}

void Feed::await_ack(Instant now, bool hurry) {
  const Timing& timing = copy_->context.timing;
  silent_since_ = std::min(silent_since_, now);
  // A copy that is proving itself gets no second try in time.
  const Duration unhurried =
      steady_scans_ > 0 ? timing.suspicion : std::min(timing.suspicion, timing.patience / 2);
  const Duration backed_off = std::clamp(now - silent_since_, unhurried, timing.abandonment);
  const Duration hurried = transfer_.fragments > 1 ? timing.fragments_retry : timing.record_retry;
  // A standby that has missed a whole scan gets the next one instead.
  next_at_ = now + (paired() && hurry && (!late() || !informed_) ? hurried : backed_off) +
             copy_->context.lag();
}

bool Feed::on_ack(const wire::Ack& ack, bool may_fill, Instant arrived) {
  restarted_ = peer_.life != 0 && peer_.life != ack.life;
  if (restarted_) return false;
  const bool is_first = std::exchange(peer_.life, ack.life) == 0;
  heard_at_ = arrived;
  heard_since_judged_ = true;
  if (arrived - prompt_time() >= silent_since_) {
    tardy_ = true;
    // A first answer may be from a host that was off when it was first asked.
    if (!is_first) copy_->context.note_late_answer(peer_.seat, silent_since_, arrived);
    fail_trial();
  }
  leaving_ = ack.leaving;
  if (ack.progress != Progress::probed) {
    const bool lacks_reach = ack.couplers_heard == Reach::kLacking;
    // It tries only once it holds a scan.
    const Instant since = ack.progress == Progress::holds ? arrived : kNever;
    lacks_reach_since_ = lacks_reach ? std::min(lacks_reach_since_, since) : kNever;
  }
  silent_since_ = std::max(silent_since_, arrived);
  if (ack.progress == Progress::partial) {
    if (ack.asked != transfer_.scan.cycle) return true;
    // Any fragment that arrives changes this sum.
    std::uint64_t lacks = 0;
    for (wire::Reader missing(ack.missing); missing.more();) {
      std::uint16_t index = 0;
      missing(index);
      lacks += std::uint64_t{1} << 32 | index;
      if (index < transfer_.sent) send_fragment(index, arrived);
    }
    if (std::exchange(transfer_.lacks, lacks) != lacks || lacks == 0 || sending()) {
      transfer_.lacks_since = arrived;
      transfer_.asked_again = 0;
    } else {
      ++transfer_.asked_again;
    }
    transfer_.lacks_until = arrived;
    if (transfer_.fill && transfer_.sent == transfer_.fragments) await_ack(arrived);
    return true;
  }
  const Lineage& lineage = copy_->lineage;
  if (ack.progress == Progress::behind) {
    if (may_fill && !transfer_.fill && (!holds_ || ack.asked > holds_.cycle)) {
      const ScanId common = lineage.holds(ack.held) ? ack.held : ack.fallback;
      fill(lineage.holds(common) ? common : ScanId{}, arrived);
    }
    // The copy has moved since it asked for this fill.
    if (transfer_.fill && ack.asked == transfer_.scan.cycle && transfer_.from &&
        transfer_.from != ack.held && transfer_.from != ack.fallback) {
      fill(lineage.holds(ack.held) ? ack.held : ScanId{}, arrived);
    }
    return true;
  }

  if (ack.held.cycle < holds_.cycle || !lineage.holds(ack.held)) return true;
  holds_ = ack.held;
  confirmed_ = confirmed_ || (paired() && ack.paired);
  if (place_.version != 0 && ack.version == place_.version) {
    place_ = {};
    informed_ = true;
  }
  saved_cycle_ = std::max(saved_cycle_, ack.held.cycle - std::min(ack.unsaved, ack.held.cycle));
  if (level() && (confirmed_ || !paired())) {
    if (silent_since_ != kNever) ++prompt_answers_;
    transfer_.fill = false;
    next_at_ = silent_since_ = kNever;
  } else if (transfer_.fill && holds_.cycle >= transfer_.scan.cycle) {
    fill(holds_, arrived, true);
  }
  return true;
}

void Feed::poll(Instant drained, bool awaited) {
  if (drained < next_at_) return;
  const Instant now = copy_->context.now();
  if (sending()) return pump(now);
  // The copy may have shared a stall that began in this scan.
  const Timing& timing = copy_->context.timing;
  const schedule::Stall& stall = copy_->context.services.recovery.last_stall();
  next_at_ = stall.ended + timing.suspicion;
  if (drained < next_at_ && spoke_at_ + timing.period > stall.ended - stall.length) return;
  fail_trial();
  // The last fragment draws an Ack that says what else is missing.
  const bool is_record = transfer_.fragments > 0 && !transfer_.fill;
  const bool is_pressing = paired() || copy_->context.spec.stop_on_standby_loss;
  if (is_record ? copy_->context.services.spare_effort.spend(1)
                : is_pressing || copy_->context.may_ask(1, now, need_)) {
    send_fragment(std::max<int>(transfer_.fragments, 1) - 1, now);
    copy_->note(Milestone::resent);
  }
  await_ack(now, awaited);
}

}  // namespace vplc::replica
