#include "replica/roles/group.hpp"

#include "replica/io/reach.hpp"
#include "replica/roles/long_scan.hpp"

namespace vplc::replica {

using wire::Duty;
using wire::Standing;

namespace {

/// It gets no answer from the couplers, and the primary does. On a lane with long scans, the
/// primary's repeat of that standby's frames would come too late.
bool is_cut_off(const Feed& standby, const Copy& primary) {
  return standby.lacks_reach_since() != kNever &&
         primary.samples.heard_at(std::max<Cycle>(primary.held.cycle, 2) - 2) != 0;
}

}  // namespace

Group::Group(Copy& copy, bool paired, Instant now) : copy_(copy), seal_(copy) {
  VPLC_INVARIANT(copy.rivals.all().size() <= 1 && !(paired && sealed()));
  if (sealed()) return;
  feeds_[0].emplace(copy, copy.rivals.first(), paired ? Standing::paired : Standing::heir, now);
  standbys_ = paired ? 1 : 0;
}

std::size_t Group::index_of(SeatIndex seat) const {
  const auto is_at = [&](const auto& feed) { return feed && feed->peer().seat == seat; };
  return std::ranges::find_if(feeds_, is_at) - feeds_.begin();
}

const Feed* Group::find(SeatIndex seat) const {
  const std::size_t index = index_of(seat);
  return index < feeds_.size() ? &*feeds_[index] : nullptr;
}

Feed* Group::find(SeatIndex seat) {
  return const_cast<Feed*>(std::as_const(*this).find(seat));
}

SeatIndex Group::seat_at(std::size_t place) const {
  return place < standbys_ ? standby(place).peer().seat : wire::kNoSeat;
}

SeatIndex Group::heir() const {
  return standbys_ > 0 || sealing_since() != kNever ? wire::kNoSeat : copy_.rivals.first().seat;
}

bool Group::needs_everyone() const {
  return standbys_ == kMostStandbys && copy_.agreed != copy_.roster();
}

bool Group::may_release_alone(std::size_t place) const {
  if (standbys_ < kMostStandbys) return true;
  // A standby that is being dismissed must not leave with the only other copy of a released scan.
  return standby(1 - place).informed() && !needs_everyone() && seat_at(place) != dismissed_;
}

std::size_t Group::holders() const {
  std::size_t count = 0;
  for (std::size_t place = 0; place < standbys_; ++place) count += standby(place).vouches() ? 1 : 0;
  return count;
}

bool Group::awaited() const {
  const std::size_t count = holders();
  if (count == standbys_) return false;
  return count == 0 || !may_release_alone(standby(0).vouches() ? 0 : 1);
}

Instant Group::spoke_at() const {
  const Instant first = standby(0).spoke_at();
  return may_release_alone(0) ? first : std::max(first, standby(1).spoke_at());
}

bool Group::may_change_roster() const {
  if (standbys_ == 0) return sealed();
  // A standby that knows of no sibling would count on the new roster alone.
  const bool all_informed = standbys_ == 1 || (standby(0).informed() && standby(1).informed());
  return holders() == standbys_ && all_informed && !dismissing();
}

Instant Group::laggard_silent_since() const {
  if (standbys_ < kMostStandbys || holders() != 1) return kNever;
  const bool first_holds = standby(0).vouches();
  // The one that is left would be the heir, and may have given up already.
  if (seat_at(first_holds ? 0 : 1) == dismissed_) return kNever;
  return standby(first_holds ? 1 : 0).silent_since();
}

wire::DiskReceipt Group::saved(Duration patience) const {
  std::array<Cycle, kMaxSeats> cycles{};
  const SeatIndex own = copy_.context.spec.seat;
  std::uint64_t disks = bit(own);
  cycles[own] = copy_.saved_cycle();
  for (std::size_t place = 0; place < standbys_; ++place) {
    if (standbys_ > 1 && !standby(place).in_step()) continue;
    disks |= bit(seat_at(place));
    cycles[seat_at(place)] = standby(place).saved_cycle();
  }
  const Cycle overdue =
      copy_.held.cycle -
      std::min<Cycle>(copy_.held.cycle, std::max<Cycle>(patience / copy_.context.timing.period, 1));
  Cycle on_all = std::numeric_limits<Cycle>::max();
  Cycle on_one = 0;
  Cycle on_two = 0;
  for (const SeatIndex seat : Bits(disks)) {
    if (!has_bit(copy_.planner.failing_disks(), seat)) on_all = std::min(on_all, cycles[seat]);
    on_two = std::max(on_two, std::min(on_one, cycles[seat]));
    on_one = std::max(on_one, cycles[seat]);
  }
  wire::DiskReceipt receipt{standbys_ == 0 ? on_one : std::min(on_two, std::max(on_all, overdue))};
  for (const SeatIndex seat : Bits(disks)) {
    if (cycles[seat] >= receipt.cycle) receipt.seats |= bit(seat);
  }
  return receipt;
}

std::uint64_t Group::seats() const {
  std::uint64_t seats = bit(copy_.context.spec.seat);
  for (std::size_t place = 0; place < standbys_; ++place) seats |= bit(seat_at(place));
  return seats;
}

void Group::put_best_standby_first() {
  if (standbys_ < kMostStandbys) return;
  const auto drawbacks = [&](const Feed& feed) {
    return std::tuple(feed.peer().seat == dismissed_, !feed.in_step(), is_cut_off(feed, copy_),
                      feed.late(), feed.leaving(),
                      has_bit(copy_.planner.failing_disks(), feed.peer().seat));
  };
  const auto rank = [&](std::size_t place) {
    return copy_.context.spec.seats[seat_at(place)].rank;
  };
  // A host that is late half of the time must not send the frames for the other half.
  const bool is_preferred =
      rank(1) < rank(0) && standby(1).steady_scans() >= copy_.planner.trial_scans(false);
  if (drawbacks(standby(1)) < drawbacks(standby(0)) ||
      (is_preferred && drawbacks(standby(1)) == drawbacks(standby(0)))) {
    std::swap(feeds_[0], feeds_[1]);
  }
}

SeatIndex Group::send_record(const Record& record, Instant now) {
  put_best_standby_first();
  duties_withheld_ = false;
  const bool delegate =
      copy_.context.spec.standby_releases && !(standbys_ > 0 && is_cut_off(standby(0), copy_));
  const std::array duties{delegate ? Duty::release : Duty::watch, Duty::reserve};
  for (std::size_t index = 0; index < feeds_.size() && feeds_[index]; ++index) {
    Feed& feed = *feeds_[index];
    const bool has_duty = index < standbys_ && may_release_alone(index);
    if (index == 0) duties_withheld_ = standbys_ > 0 && !has_duty;
    feed.send_record(record.changes, record.from, has_duty ? duties[index] : Duty::none, now);
  }
  // A lone standby that is late causes a claim, and is blamed then.
  for (std::size_t place = 0; standbys_ > 1 && place < standbys_; ++place) {
    feeds_[place]->judge(standby(1 - place));
    if (standby(place).unfit()) copy_.planner.shun(seat_at(place));
  }
  return delegate && !duties_withheld_ ? seat_at(0) : wire::kNoSeat;
}

void Group::announce(SeatIndex probing, Instant now) {
  for (std::size_t index = 0; index < feeds_.size() && feeds_[index]; ++index) {
    Feed& feed = *feeds_[index];
    if (index >= standbys_ && !feed.level()) continue;
    feed.announce(feed.peer().seat == probing ? Duty::probe : Duty::none, now);
  }
}

void Group::warn_of_work(std::size_t bytes) {
  // To write, compare, hash and encode a byte: as a rule, and on a busy host with cold memory.
  constexpr Duration kUsualCost = 2ns;
  constexpr Duration kWorstCost = 25ns;
  Context& context = copy_.context;
  const Timing& timing = context.timing;
  const auto count = static_cast<std::int64_t>(bytes);
  const Duration sending =
      context.services.record_pacer.time_for(std::min(bytes, copy_.image.most_delta_bytes()));
  // A needless warning would make a death in this scan cost the deadline.
  if (kUsualCost * count <= timing.suspicion &&
      sending <= std::max(timing.longest_record, timing.period * 3 / 4)) {
    return;
  }
  // If the record is slow to send too, this copy claims meanwhile, and goes on with the scan.
  ask_to_wait(copy_, kWorstCost * count + timing.period * 3);
}

bool Group::clear_frames(Instant now) {
  if (!std::exchange(duties_withheld_, false)) return false;
  for (std::size_t place = 0; place < standbys_; ++place) {
    Feed& feed = *feeds_[place];
    feed.announce(place > 0 && feed.informed() ? Duty::reserve : Duty::release, now);
  }
  return true;
}

bool Group::on_ack(const wire::Ack& ack, Instant arrived) {
  const std::size_t index = index_of(ack.seat);
  if (ack.progress != wire::Progress::probed && ack.couplers_heard != Reach::kLacking) {
    copy_.planner.note_reach(ack.seat, true);
  }
  copy_.planner.note_disk(ack.seat, ack.disk_fails);
  if (index == feeds_.size()) return true;
  Feed& feed = *feeds_[index];
  const bool was_confirmed = feed.confirmed();
  const bool is_new_life = feed.peer().life == 0;
  // There is one buffer for fills. A standby takes it from a learner, and anybody from a copy that
  // is silent or starved.
  const auto is_other_fill = [&](const auto& other) {
    return other && &*other != &feed && other->filling();
  };
  auto* const other_fill = std::ranges::find_if(feeds_, is_other_fill);
  const bool may_fill = other_fill == feeds_.end() || (feed.paired() && !(*other_fill)->paired()) ||
                        (*other_fill)->is_starved() ||
                        (*other_fill)->silent_since() <= arrived - copy_.context.timing.patience;
  // A standby that has started afresh stays silent, which leads to a claim.
  if (!feed.on_ack(ack, may_fill, arrived) && !feed.paired()) {
    // An heir that has started afresh can rescue nothing, and may be unable to say so later.
    if (feed.standing() == Standing::heir) seal(arrived);
    remove(index);
    return false;
  }
  // Only a standby's later word shows that this life did not begin after the epoch had ended.
  if (is_new_life && standbys_ == 1) {
    tell_places(nullptr);
    feeds_[0]->announce(Duty::none, arrived);
  }
  if (feed.filling() && other_fill != feeds_.end()) (*other_fill)->greet(arrived);
  if (feed.confirmed() && !was_confirmed) {
    if (standbys_ == 1) copy_.note(Milestone::paired);
    if (standbys_ >= copy_.context.wanted_standbys()) copy_.note(Milestone::complete);
  }
  return true;
}

void Group::note_failure(SeatIndex seat) {
  if (Feed* feed = find(seat)) feed->note_failure();
}

void Group::recruit(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(has_room_to_recruit() && find(seat) == nullptr);
  std::find(feeds_.begin(), feeds_.end(), std::nullopt)
      ->emplace(copy_, Rival{seat, 0}, Standing::learner, now);
}

void Group::remove(std::size_t index) {
  std::shift_left(feeds_.begin() + index, feeds_.end(), 1);
  feeds_.back().reset();
}

void Group::drop(SeatIndex seat) {
  VPLC_INVARIANT(index_of(seat) >= standbys_ && index_of(seat) < feeds_.size());
  remove(index_of(seat));
}

bool Group::may_pair(const Feed& feed) const {
  if (feed.paired() || !feed.level()) return false;
  if (standbys_ == 0) return sealed() || feed.standing() == Standing::heir;
  return standbys_ < kMostStandbys && !awaited() && !standby(0).owes_place() &&
         copy_.agreed == copy_.roster() && copy_.ledger().final == 0;
}

void Group::pair(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(may_pair(*find(seat)));
  std::swap(feeds_[index_of(seat)], feeds_[standbys_]);
  Feed& newcomer = *feeds_[standbys_++];
  seal_.cancel();
  if (standbys_ == 1) {
    copy_.rivals.set(newcomer.peer());
  } else {
    copy_.rivals.add(newcomer.peer());
    tell_places(&newcomer);
    feeds_[0]->announce(Duty::none, now);
  }
  newcomer.pair(now);
}

void Group::tell_places(const Feed* newcomer) {
  ++version_;
  for (std::size_t place = 0; place < standbys_; ++place) {
    const Rival sibling = standbys_ > 1 ? standby(1 - place).peer() : Rival{};
    feeds_[place]->set_place({version_, sibling.seat, sibling.life}, &standby(place) == newcomer);
  }
}

void Group::dismiss(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(index_of(seat) < standbys_ && !dismissing());
  dismissed_ = seat;
  dismiss_at_ = now;
  if (seat != seat_at(0) || standbys_ == 1) return;
  // The one that stays must not wait for the other to claim first.
  std::swap(feeds_[0], feeds_[1]);
  if (standby(0).vouches() && !awaited()) feeds_[0]->announce(Duty::release, now);
}

void Group::on_dismissed(Life life) {
  if (standbys_ == 0 && copy_.rivals.only(life)) {
    if (find(copy_.rivals.first().seat) != nullptr) drop(copy_.rivals.first().seat);
    return become_sealed();
  }
  // A learner that has given up must not be paired.
  for (std::size_t index = standbys_; index < feeds_.size() && feeds_[index]; ++index) {
    if (life != 0 && feeds_[index]->peer().life == life) return remove(index);
  }
  if (standbys_ < kMostStandbys) return;
  const std::size_t place = standby(0).peer().life == life ? 0 : 1;
  if (standby(place).peer().life != life) return;
  copy_.rivals.remove(life);
  remove(place);
  --standbys_;
  dismissed_ = wire::kNoSeat;
  dismiss_at_ = kNever;
  tell_places(nullptr);
  feeds_[0]->announce(Duty::none, copy_.context.now());
}

void Group::seal(Instant now) {
  if (standbys_ == 0 && !sealed()) seal_.begin(now);
}

void Group::on_vote(const wire::Vote& vote) {
  if (seal_.on_vote(vote)) become_sealed();
}

void Group::become_sealed() {
  if (Feed* heir = find(copy_.rivals.first().seat)) heir->disinherit();
  copy_.rivals.clear();
  copy_.note(Milestone::sealed);
  seal_.cancel();
}

void Group::choose_heir(SeatIndex fencer) {
  for (std::size_t place = 0; place < standbys_; ++place) {
    const bool claimed_alone = standbys_ > 1 && seat_at(place) == fencer;
    if (!standby(place).vouches() || claimed_alone) copy_.planner.strike(seat_at(place));
  }
  // A third copy's promise casts no doubt on the only standby.
  if (standbys_ == 1 && fencer != wire::kNoSeat && fencer != seat_at(0) && standby(0).vouches()) {
    copy_.ready_heir = standby(0).peer().life;
  }
  if (standbys_ < kMostStandbys) return;
  const auto doubts = [&](const Feed& feed) {
    const SeatIndex seat = feed.peer().seat;
    return std::tuple(!feed.confirmed(), seat == fencer, !feed.level(), seat == dismissed_,
                      !feed.in_step());
  };
  const std::size_t best = doubts(standby(1)) < doubts(standby(0)) ? 1 : 0;
  const Feed& heir = standby(best);
  copy_.rivals.put_first(seat_at(best));
  copy_.fellow = seat_at(1 - best);
  if (heir.vouches() && seat_at(best) != fencer && seat_at(best) != dismissed_) {
    copy_.ready_heir = heir.peer().life;
  }
}

std::size_t Group::links_with_a_turn() const {
  std::size_t count = 0;
  while (count < feeds_.size() && feeds_[count]) {
    const Feed& feed = *feeds_[count++];
    if (feed.paired() && feed.sending() && !feed.filling()) break;
  }
  return count;
}

void Group::repeat_now(Instant now) {
  for (std::optional<Feed>& feed : feeds_) {
    if (feed) feed->repeat_by(now);
  }
}

void Group::poll(Instant drained) {
  for (std::size_t index = 0; index < links_with_a_turn(); ++index) {
    feeds_[index]->poll(drained, awaited());
  }
  seal_.poll(drained);
  if (drained < dismiss_at_) return;
  copy_.ask_to_give_up(find(dismissed_)->peer(), copy_.epoch);
  dismiss_at_ = drained + copy_.context.timing.record_retry;
}

Instant Group::deadline() const {
  Instant first = std::min(seal_.deadline(), dismiss_at_);
  for (std::size_t index = links_with_a_turn(); index-- > 0;) {
    first = std::min(first, feeds_[index]->deadline());
  }
  return first;
}

}  // namespace vplc::replica
