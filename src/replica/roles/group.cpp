#include "replica/roles/group.hpp"

#include "replica/io/reach.hpp"
#include "replica/roles/long_scan.hpp"

namespace vplc::replica {

using wire::Duty;
using wire::Standing;

Group::Group(Copy& copy, bool paired, Instant now) : copy_(copy), seal_(copy) {
  VPLC_INVARIANT(copy.rivals.all().size() <= 1 && !(paired && sealed()));
  if (sealed()) return;
  links_[0].emplace(copy, copy.rivals.first(), paired ? Standing::paired : Standing::heir, now);
  members_ = paired ? 1 : 0;
}

std::size_t Group::index_of(SeatIndex seat) const {
  const auto is_at = [&](const auto& link) { return link && link->peer().seat == seat; };
  return std::ranges::find_if(links_, is_at) - links_.begin();
}

const Link* Group::find(SeatIndex seat) const {
  const std::size_t index = index_of(seat);
  return index < links_.size() ? &*links_[index] : nullptr;
}

Link* Group::find(SeatIndex seat) {
  return const_cast<Link*>(std::as_const(*this).find(seat));
}

SeatIndex Group::seat_at(std::size_t place) const {
  return place < members_ ? member(place).peer().seat : wire::kNoSeat;
}

SeatIndex Group::heir() const {
  return members_ > 0 || sealing_since() != kNever ? wire::kNoSeat : copy_.rivals.first().seat;
}

bool Group::needs_everyone() const {
  return members_ == kMostMembers && copy_.agreed != copy_.roster();
}

bool Group::may_release_alone(std::size_t place) const {
  if (members_ < kMostMembers) return true;
  // A member that is being dismissed must not leave with the only other copy of a released scan.
  return member(1 - place).informed() && !needs_everyone() && seat_at(place) != dismissed_;
}

std::size_t Group::holders() const {
  std::size_t count = 0;
  for (std::size_t place = 0; place < members_; ++place) count += member(place).vouches() ? 1 : 0;
  return count;
}

bool Group::awaited() const {
  const std::size_t count = holders();
  if (count == members_) return false;
  return count == 0 || !may_release_alone(member(0).vouches() ? 0 : 1);
}

Instant Group::spoke_at() const {
  const Instant first = member(0).spoke_at();
  return may_release_alone(0) ? first : std::max(first, member(1).spoke_at());
}

bool Group::may_change_roster() const {
  if (members_ == 0) return sealed();
  // A member that knows of no sibling would count on the new roster alone.
  const bool all_informed = members_ == 1 || (member(0).informed() && member(1).informed());
  return holders() == members_ && all_informed && !dismissing();
}

Instant Group::laggard_silent_since() const {
  if (members_ < kMostMembers || holders() != 1) return kNever;
  const bool first_holds = member(0).vouches();
  // The one that is left would be the heir, and may have given up already.
  if (seat_at(first_holds ? 0 : 1) == dismissed_) return kNever;
  return member(first_holds ? 1 : 0).silent_since();
}

Group::Saved Group::saved() const {
  Saved saved{copy_.saved_cycle()};
  for (std::size_t place = 0; place < members_; ++place) {
    if (members_ > 1 && !member(place).in_step()) continue;
    saved.cycle = std::min(saved.cycle, member(place).saved_cycle());
    ++saved.copies;
  }
  return members_ > 0 && saved.copies == 1 ? Saved{} : saved;
}

void Group::put_best_member_first() {
  if (members_ < kMostMembers) return;
  const auto drawbacks = [&](const Link& link) {
    return std::tuple(link.peer().seat == dismissed_, !link.in_step(), link.late(), link.leaving());
  };
  const auto rank = [&](std::size_t place) {
    return copy_.context.spec.seats[seat_at(place)].rank;
  };
  // A host that is late half of the time must not send the frames for the other half.
  const bool is_preferred =
      rank(1) < rank(0) && member(1).steady_scans() >= copy_.planner.trial_scans(false);
  if (drawbacks(member(1)) < drawbacks(member(0)) ||
      (is_preferred && drawbacks(member(1)) == drawbacks(member(0)))) {
    std::swap(links_[0], links_[1]);
  }
}

SeatIndex Group::send_record(const Record& record, Instant now) {
  put_best_member_first();
  duties_withheld_ = false;
  const bool delegate = copy_.context.spec.standby_releases;
  const std::array duties{delegate ? Duty::release : Duty::watch, Duty::reserve};
  for (std::size_t index = 0; index < links_.size() && links_[index]; ++index) {
    Link& link = *links_[index];
    const bool has_duty = index < members_ && may_release_alone(index);
    if (index == 0) duties_withheld_ = members_ > 0 && !has_duty;
    link.send_record(record.changes, record.from, has_duty ? duties[index] : Duty::none, now);
  }
  // A lone member that is late causes a claim, and is blamed then.
  for (std::size_t place = 0; members_ > 1 && place < members_; ++place) {
    links_[place]->judge(member(1 - place));
    if (member(place).unfit()) copy_.planner.shun(seat_at(place));
  }
  return delegate && !duties_withheld_ ? seat_at(0) : wire::kNoSeat;
}

void Group::announce(SeatIndex probing, Instant now) {
  for (std::size_t index = 0; index < links_.size() && links_[index]; ++index) {
    Link& link = *links_[index];
    if (index >= members_ && !link.level()) continue;
    link.announce(link.peer().seat == probing ? Duty::probe : Duty::none, now);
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

void Group::clear_frames(Instant now) {
  if (!std::exchange(duties_withheld_, false)) return;
  for (std::size_t place = 0; place < members_; ++place) {
    Link& link = *links_[place];
    link.announce(place > 0 && link.informed() ? Duty::reserve : Duty::release, now);
  }
}

bool Group::on_ack(const wire::Ack& ack, Instant arrived) {
  const std::size_t index = index_of(ack.seat);
  if (ack.progress != wire::Progress::probed && ack.couplers_heard != Reach::kLacking) {
    copy_.planner.note_reach(ack.seat, true);
  }
  if (index == links_.size()) return true;
  Link& link = *links_[index];
  const bool was_confirmed = link.confirmed();
  const bool is_new_life = link.peer().life == 0;
  // There is one buffer for fills. A member takes it from a learner, and anybody from a copy that
  // is silent.
  const auto is_other_fill = [&](const auto& other) {
    return other && &*other != &link && other->filling();
  };
  auto* const other_fill = std::ranges::find_if(links_, is_other_fill);
  const bool may_fill = other_fill == links_.end() || (link.paired() && !(*other_fill)->paired()) ||
                        (*other_fill)->silent_since() <= arrived - copy_.context.timing.patience;
  // A member that has started afresh stays silent, which leads to a claim.
  if (!link.on_ack(ack, may_fill, arrived) && !link.paired()) {
    // An heir that has started afresh can rescue nothing, and may be unable to say so later.
    if (link.standing() == Standing::heir) seal(arrived);
    remove(index);
    return false;
  }
  // Only a member's later word shows that this life did not begin after the epoch had ended.
  if (is_new_life && members_ == 1) {
    tell_places(nullptr);
    links_[0]->announce(Duty::none, arrived);
  }
  if (link.filling() && other_fill != links_.end()) (*other_fill)->greet(arrived);
  if (link.confirmed() && !was_confirmed) {
    if (members_ == 1) copy_.note(Milestone::paired);
    if (members_ >= copy_.context.standbys()) copy_.note(Milestone::complete);
  }
  return true;
}

void Group::note_failure(SeatIndex seat) {
  if (Link* link = find(seat)) link->note_failure();
}

void Group::recruit(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(has_room_to_recruit() && find(seat) == nullptr);
  std::find(links_.begin(), links_.end(), std::nullopt)
      ->emplace(copy_, Rival{seat, 0}, Standing::learner, now);
}

void Group::remove(std::size_t index) {
  std::shift_left(links_.begin() + index, links_.end(), 1);
  links_.back().reset();
}

void Group::drop(SeatIndex seat) {
  VPLC_INVARIANT(index_of(seat) >= members_ && index_of(seat) < links_.size());
  remove(index_of(seat));
}

bool Group::may_pair(const Link& link) const {
  if (link.paired() || !link.level()) return false;
  if (members_ == 0) return sealed() || link.standing() == Standing::heir;
  return members_ < kMostMembers && !awaited() && !member(0).owes_place() &&
         copy_.agreed == copy_.roster() && copy_.ledger().final == 0;
}

void Group::pair(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(may_pair(*find(seat)));
  std::swap(links_[index_of(seat)], links_[members_]);
  Link& newcomer = *links_[members_++];
  seal_.cancel();
  if (members_ == 1) {
    copy_.rivals.set(newcomer.peer());
  } else {
    copy_.rivals.add(newcomer.peer());
    tell_places(&newcomer);
    links_[0]->announce(Duty::none, now);
  }
  newcomer.pair(now);
}

void Group::tell_places(const Link* newcomer) {
  ++version_;
  for (std::size_t place = 0; place < members_; ++place) {
    const Rival sibling = members_ > 1 ? member(1 - place).peer() : Rival{};
    links_[place]->set_place({version_, sibling.seat, sibling.life}, &member(place) == newcomer);
  }
}

void Group::dismiss(SeatIndex seat, Instant now) {
  VPLC_INVARIANT(members_ == kMostMembers && index_of(seat) < members_ && !dismissing());
  dismissed_ = seat;
  dismiss_at_ = now;
  if (seat != seat_at(0)) return;
  // The one that stays must not wait for the other to claim first.
  std::swap(links_[0], links_[1]);
  if (member(0).vouches() && !awaited()) links_[0]->announce(Duty::release, now);
}

void Group::on_dismissed(Life life) {
  if (members_ == 0 && copy_.rivals.only(life)) {
    if (find(copy_.rivals.first().seat) != nullptr) drop(copy_.rivals.first().seat);
    return become_sealed();
  }
  // A learner that has given up must not be paired.
  for (std::size_t index = members_; index < links_.size() && links_[index]; ++index) {
    if (life != 0 && links_[index]->peer().life == life) return remove(index);
  }
  if (members_ < kMostMembers) return;
  const std::size_t place = member(0).peer().life == life ? 0 : 1;
  if (member(place).peer().life != life) return;
  copy_.rivals.remove(life);
  remove(place);
  --members_;
  dismissed_ = wire::kNoSeat;
  dismiss_at_ = kNever;
  tell_places(nullptr);
  links_[0]->announce(Duty::none, copy_.context.now());
}

void Group::seal(Instant now) {
  if (members_ == 0 && !sealed()) seal_.begin(now);
}

void Group::on_vote(const wire::Vote& vote) {
  if (seal_.on_vote(vote)) become_sealed();
}

void Group::become_sealed() {
  if (Link* heir = find(copy_.rivals.first().seat)) heir->disinherit();
  copy_.rivals.clear();
  copy_.note(Milestone::sealed);
  seal_.cancel();
}

void Group::choose_heir(SeatIndex fencer) {
  for (std::size_t place = 0; place < members_; ++place) {
    const bool claimed_alone = members_ > 1 && seat_at(place) == fencer;
    if (!member(place).vouches() || claimed_alone) copy_.planner.strike(seat_at(place));
  }
  // A third copy's promise casts no doubt on the only member.
  if (members_ == 1 && fencer != wire::kNoSeat && fencer != seat_at(0) && member(0).vouches()) {
    copy_.ready_heir = member(0).peer().life;
  }
  if (members_ < kMostMembers) return;
  const auto doubts = [&](const Link& link) {
    const SeatIndex seat = link.peer().seat;
    return std::tuple(!link.confirmed(), seat == fencer, !link.level(), seat == dismissed_,
                      !link.in_step());
  };
  const std::size_t best = doubts(member(1)) < doubts(member(0)) ? 1 : 0;
  const Link& heir = member(best);
  copy_.rivals.put_first(seat_at(best));
  copy_.fellow = seat_at(1 - best);
  if (heir.vouches() && seat_at(best) != fencer && seat_at(best) != dismissed_) {
    copy_.ready_heir = heir.peer().life;
  }
}

std::size_t Group::links_with_a_turn() const {
  std::size_t count = 0;
  while (count < links_.size() && links_[count]) {
    const Link& link = *links_[count++];
    if (link.paired() && link.sending() && !link.filling()) break;
  }
  return count;
}

void Group::poll(Instant drained) {
  for (std::size_t index = 0; index < links_with_a_turn(); ++index) {
    links_[index]->poll(drained, awaited());
  }
  seal_.poll(drained);
  if (drained < dismiss_at_) return;
  copy_.ask_to_give_up(find(dismissed_)->peer(), copy_.epoch);
  dismiss_at_ = drained + copy_.context.timing.record_retry;
}

Instant Group::deadline() const {
  Instant first = std::min(seal_.deadline(), dismiss_at_);
  for (std::size_t index = links_with_a_turn(); index-- > 0;) {
    first = std::min(first, links_[index]->deadline());
  }
  return first;
}

}  // namespace vplc::replica
