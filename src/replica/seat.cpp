#include "replica/seat.hpp"

#include "replica/calls/anchor.hpp"
#include "replica/roles/last_resort.hpp"
#include "replica/start/evidence.hpp"
#include "replica/start/runs.hpp"

namespace vplc::replica {
namespace {

/// A copy that nobody wants is kept this long, as it is quick to bring up to date.
constexpr Duration kIdleCopyTime = 10s;
/// A candidate can be stuck while the controller runs elsewhere. The answer that says so must not
/// make it ask again at once.
constexpr Duration kBetweenRestarts = 500ms;

}  // namespace

Seat::Seat(Spec spec, const OnDisk& on_disk, Services& services)
    : context_(std::move(spec), services),
      storage_(context_, on_disk),
      witness_(context_),
      starter_(context_, storage_),
      recall_(context_, storage_) {
  context_.levels.learn_of(on_disk.level);
  provide_exchange();
  if (context_.spec.io.is_direct()) devices_ = std::make_unique<Devices>(context_);
  context_.devices = devices_.get();
}

void Seat::provide_exchange() {
  if (exchange_ || !Exchange::is_needed(context_)) return;
  exchange_ = std::make_unique<Exchange>(context_);
  context_.exchange = exchange_.get();
}

void Seat::recount(const auto& change) {
  const auto sets = [&] { return std::pair(context_.members.list(), context_.members.present()); };
  const auto before = sets();
  change();
  if (context_.members.change_live() && sets() != before) starter_.count_anew();
}

void Seat::move_seats(const std::vector<SeatPlace>& seats) {
  recount([&] { context_.move_seats(seats); });
}

void Seat::swap_past(Past& past) {
  recount([&] { context_.swap_past(past); });
}

void Seat::hear_of_members(const wire::Membership& membership,
                           const wire::Survey::Descent& sender) {
  if (!membership || membership.founding != founding_of(context_.spec) ||
      !membership.follows(context_.membership()) || membership.birth < storage_.birth())
    return;
  if (storage_.is_kin(sender)) {
    if (membership.birth == sender.birth) hear_of(membership.since.epoch, sender.pedigree);
  } else if (storage_.birth() != 0) {
    return;
  }
  context_.levels.learn_of(Level::k0_8);
  recount([&] { storage_.take_up(membership); });
  // A later primary has done without it, and another host may get its number.
  if (copy_ && !context_.is_member(context_.spec.seat) && copy_->epoch < membership.since.epoch)
    drop_copy();
}

void Seat::follow_later_birth(wire::Birth birth, const wire::Membership& theirs) {
  const wire::Membership own = context_.membership();
  if (!own || birth <= own.birth || birth < storage_.birth() || live() ||
      (theirs && theirs.birth == own.birth))
    return;
  recount([&] { storage_.take_up(theirs); });
}

void Seat::move_senders(const Senders& senders) {
  // A link that a deploy removes is in use until the program has changed.
  for (const auto& [id, sender] : senders) context_.spec.senders[id] = sender;
  if (exchange_) exchange_->find_senders();
}

template <typename Message>
bool Seat::pass_to_exchange(ByteView body, Instant arrived) {
  const std::optional<Message> message = wire::decode<Message>(body);
  return message && (!exchange_ || exchange_->on(*message, copy_.get(), is_primary(), arrived));
}

bool Seat::is_other_seat(SeatIndex seat) const {
  return seat < context_.spec.seats.size() && seat != context_.spec.seat;
}

bool Seat::is_post(wire::PostIndex post, wire::CouplerMask present, bool in_field) const {
  const std::uint64_t posts = in_field ? context_.segment_posts() : context_.witness_posts();
  return post < wire::kMaxPosts && has_bit(posts, post) && (in_field || present <= 1);
}

template <typename Message>
bool Seat::handle(ByteView body, bool from_field, Instant arrived) {
  const std::optional<Message> message = wire::decode<Message>(body);
  if (!message) return false;
  bool valid = !from_field;
  if constexpr (requires { message->post; }) {
    valid = is_post(message->post, message->present, from_field);
  } else if constexpr (requires { message->seat; }) {
    // The sender's layout may have more seats.
    if (valid && message->seat < kMaxSeats && message->seat >= context_.spec.seats.size() &&
        context_.level() >= Level::k0_8)
      return true;
    valid = valid && message->seat < context_.spec.seats.size();
  } else if constexpr (Message::kKind == wire::Kind::sync) {
    valid = valid && message->scan && is_other_seat(wire::seat_of(message->epoch)) &&
            (message->place.sibling == wire::kNoSeat || is_other_seat(message->place.sibling));
  } else if constexpr (Message::kKind == wire::Kind::dismiss) {
    valid = valid && is_other_seat(wire::seat_of(message->epoch));
  }
  if constexpr (requires { message->ability; }) {
    if (valid) context_.levels.hear(message->seat, message->ability);
    // A copy that it has already must go on until it is replaced.
    if (valid && Message::kKind != wire::Kind::ack && context_.levels.shuts_out(message->ability)) {
      context_.rebuff(message->seat, arrived);
      return true;
    }
  }
  if (valid) on(*message, arrived);
  // Or its next claim would go above the later run.
  if (copy_ && copy_->highest != copy_->epoch) give_way_to(copy_->highest);
  return valid;
}

bool Seat::receive(const wire::Parcel& parcel, bool from_field, Instant arrived) {
  const auto as = [&]<typename... Messages>(std::type_identity<Messages>...) {
    return (
        (parcel.kind == Messages::kKind && handle<Messages>(parcel.body, from_field, arrived)) ||
        ...);
  };
  using std::type_identity;
  return as(type_identity<wire::Sync>(), type_identity<wire::Ack>(), type_identity<wire::Answer>(),
            type_identity<wire::Vote>(), type_identity<wire::Frame>(), type_identity<wire::Claim>(),
            type_identity<wire::Dismiss>(), type_identity<wire::Dismissed>(),
            type_identity<wire::Survey>(), type_identity<wire::Report>(),
            type_identity<wire::Word>(), type_identity<wire::Paths>(),
            type_identity<wire::DeviceWord>(), type_identity<wire::Saved>(),
            type_identity<wire::Kept>()) ||
         (from_field && parcel.kind == wire::Kind::here && context_.on_here(parcel.body)) ||
         (!from_field && parcel.kind == wire::Kind::hail && context_.on_doubt(parcel.body)) ||
         (!from_field && parcel.kind == wire::Kind::want &&
          pass_to_exchange<wire::Want>(parcel.body, arrived)) ||
         (!from_field && parcel.kind == wire::Kind::values &&
          pass_to_exchange<wire::Values>(parcel.body, arrived)) ||
         (!from_field && parcel.kind == wire::Kind::whereabouts &&
          pass_to_exchange<wire::Whereabouts>(parcel.body, arrived));
}

void Seat::give_way_to(Epoch epoch) {
  if (!copy_ || !supersedes(epoch, copy_->epoch)) return;
  copy_->note(Milestone::yielded);
  drop_copy();
  starter_.wake();
}

void Seat::hear_of(Epoch epoch, const wire::Pedigree& pedigree) {
  give_way_to(epoch);
  storage_.note_start(supersedes(epoch, storage_.latest_run()) ? epoch : Epoch::none, pedigree);
}

bool Seat::turns_away(Epoch epoch) {
  const Epoch known = storage_.latest_run();
  if (epoch == Epoch::none || known == Epoch::none) return false;
  const bool is_earlier = supersedes(known, epoch);
  if (!is_earlier && !supersedes(epoch, known)) return false;
  const SeatIndex sender = wire::seat_of(epoch);
  if (!is_other_seat(sender)) return true;
  is_earlier ? report_to({.seat = sender})
             : context_.to_seat(sender, wire::Survey{context_.spec.seat});
  return true;
}

void Seat::on(const wire::Frame& frame, Instant arrived) {
  if (!turns_away(frame.epoch) && !context_.members.have_outgrown_layout())
    witness_.on_frame(frame, arrived);
}

void Seat::on(const wire::Claim& claim, Instant /*arrived*/) {
  if (!turns_away(claim.epoch)) witness_.on_claim(claim);
}

void Seat::on(const wire::Answer& answer, Instant arrived) {
  if (answer.post < wire::kFirstWitness) context_.services.recovery.note_answer(arrived);
  starter_.on_answer(answer);
  if (copy_ && answer.promised > copy_->epoch) give_way_to(answer.promised);
  if (!copy_) return;
  copy_->learn_of(answer.promised);
  const bool stranger = copy_->samples.on_answer(answer, copy_->image, copy_->held.cycle, arrived);
  if (auto* primary = std::get_if<Primary>(&role_)) {
    // At once, so that the next scan can admit it.
    if (stranger) copy_->tenure.vet_strangers(copy_->ledger());
    const Cycle cycle = copy_->held.cycle;
    if (copy_->tenure.awaits_obedience() &&
        copy_->samples.member_heard_at(cycle, copy_->roster())) {
      copy_->tenure.note_obeyed(cycle);
    }
    return take(primary->on_answer(answer, arrived));
  }
  if (auto* follower = std::get_if<Follower>(&role_)) take(follower->on_answer(answer, arrived));
}

void Seat::on(const wire::Vote& vote, Instant arrived) {
  starter_.on_vote(vote);
  if (auto* candidate = std::get_if<Candidate>(&role_))
    return take(candidate->on_vote(vote, arrived));
  if (auto* primary = std::get_if<Primary>(&role_)) take(primary->on_vote(vote, arrived));
}

void Seat::on(const wire::Sync& sync, Instant arrived) {
  if (sync.level > context_.levels.newest()) return;
  context_.levels.learn_of(sync.level);
  context_.note_heard(wire::seat_of(sync.epoch), arrived);
  if (turns_away(sync.epoch)) return;
  hear_of(sync.epoch, {});
  // Its disk remembers, even if no copy does, that this primary has been deposed.
  if (sync.epoch < storage_.offered().scan.epoch) return;
  if (const auto dismissed = resignation_.for_asker(sync.life, sync.primary_life)) {
    if (!dismissed->second_hand()) return context_.to_seat(wire::seat_of(sync.epoch), *dismissed);
  }
  // To both sides this is a broken link, which every rule allows for.
  if (context_.editions.find(wire::masked(sync.edition, sync.level).value) == nullptr) return;
  // So is this. A primary may not have heard yet that the seat is about to get another host.
  // If it has paired this copy just now, though, silence would cost it a claim.
  const bool is_paired =
      copy_ && sync.life == copy_->life && sync.standing == wire::Standing::paired;
  const bool takes_no_copy = (context_.closed() && !is_last_resort(context_, context_.spec.seat)) ||
                             context_.only_witnesses() || context_.departing() ||
                             context_.services.presence == Presence::draining;
  if (takes_no_copy && !(copy_ && copy_->has_base()) && !is_paired) return;
  // And this. A primary may remember this seat from before a revision rebuilt it.
  if (!copy_ && has_bit(built_otherwise_, wire::seat_of(sync.epoch))) {
    return context_.to_seat(wire::seat_of(sync.epoch), wire::Survey{context_.spec.seat});
  }
  if (!copy_) {
    if (arrived < lacked_memory_at_ + kWaitForMemory || !make_copy()) return;
    take(Turn::give_up);
  }
  if (const auto* candidate = std::get_if<Candidate>(&role_);
      candidate && candidate->can_adopt(sync)) {
    // The sibling has it too, and could not follow a primary that lacks it.
    role_.emplace<Follower>(*copy_, Turn::yield).adopt(sync);
    return take(copy_->has_base() ? Turn::claim : Turn::stay);
  }
  if (!std::holds_alternative<Follower>(role_)) {
    if (sync.epoch <= copy_->base || sync.epoch < copy_->epoch) return;
    const auto* candidate = std::get_if<Candidate>(&role_);
    if (candidate != nullptr && candidate->is_overtaking(sync.epoch)) return;
    take(Turn::yield);
  }
  take(std::get<Follower>(role_).on_sync(sync, arrived));
  in_run_ = true;
  if (starter_.active() && live()) starter_.rest();
  resign_if_departing();
}

void Seat::resign_if_departing() {
  const auto* follower = std::get_if<Follower>(&role_);
  if (!context_.departing() || follower == nullptr || copy_->rivals.empty()) return;
  if (devices_ && devices_->holds_host()) return;
  // A learner gives up unasked on the terms of `idle_until`.
  if (!copy_->has_base() && (!follower->caught_up() || resignation_.became(copy_->life))) return;
  const Rival primary = copy_->rivals.first();
  if (primary.seat != wire::seat_of(copy_->epoch) || primary.seat == context_.spec.seat) return;
  // The primary counts on this copy of the final state.
  if (copy_->ledger().final != 0 && copy_->base == copy_->epoch) return;
  const bool was_rival = copy_->has_base();
  on(wire::Dismiss{copy_->epoch, copy_->epoch, primary.life, copy_->life, Epoch::none},
     context_.now());
  if (was_rival && !copy_->has_base()) resignation_.begin_repeats(context_.now());
}

void Seat::on(const wire::Ack& ack, Instant arrived) {
  context_.note_heard(ack.seat, arrived);
  if (auto* primary = std::get_if<Primary>(&role_)) take(primary->on_ack(ack, arrived));
}

void Seat::on(const wire::Word& word, Instant arrived) {
  context_.note_heard(word.seat, arrived);
  if (const auto pledge = resignation_.pledge_for(word, context_.spec.seat)) {
    if (!turns_away(word.group)) context_.to_seat(word.seat, *pledge);
    return;
  }
  if (!copy_ || word.life != copy_->life || turns_away(word.group)) return;
  copy_->learn_of(word.claim);
  if (word.group == copy_->base && word.sender_life == copy_->place.siblings_life) {
    copy_->siblings_cycle = std::max({copy_->siblings_cycle, word.cycle, Cycle{1}});
  }
  if (auto* candidate = std::get_if<Candidate>(&role_)) return take(candidate->on_word(word));
  if (auto* follower = std::get_if<Follower>(&role_)) follower->on_word(word, arrived);
}

void Seat::on(const wire::Dismiss& dismiss, Instant arrived) {
  if (turns_away(dismiss.epoch)) return;
  auto* const candidate = std::get_if<Candidate>(&role_);
  if (copy_ && Resignation::is_owed(
                   *copy_, candidate != nullptr ? candidate->epoch() : copy_->epoch, dismiss)) {
    resignation_ = Resignation(*copy_, {wire::seat_of(dismiss.epoch), dismiss.sender_life});
    // A primary with a shorter lead believes that they have gone.
    if (auto* follower = std::get_if<Follower>(&role_)) follower->hurry(arrived);
    copy_->learn_of(dismiss.epoch);
    if (copy_->has_base() && is_stopping(context_.services.presence))
      note_departure(context_, storage_, copy_->held.cycle);
    copy_->renounce();
    storage_.end_idleness();
    resignation_.note_new_life(copy_->life);
    take(Turn::yield);
  } else if (candidate != nullptr) {
    candidate->mediate(dismiss);
  } else if (std::holds_alternative<Follower>(role_)) {
    copy_->pass_on(dismiss);
  }
  if (const auto dismissed = resignation_.for_asker(dismiss.life, dismiss.sender_life)) {
    context_.to_seat(wire::seat_of(dismiss.epoch), *dismissed);
  }
}

void Seat::on(const wire::Dismissed& dismissed, Instant /*arrived*/) {
  if (!copy_) return;
  // A second-hand word only takes a copy that is no primary from two rivals to one.
  if (dismissed.second_hand() &&
      (std::holds_alternative<Primary>(role_) || copy_->rivals.all().size() < 2)) {
    auto* candidate = std::get_if<Candidate>(&role_);
    if (candidate != nullptr && is_other_seat(dismissed.to.seat)) candidate->follow_up(dismissed);
    return;
  }
  // Its last standby has departed. The claim that would follow is won already.
  const auto* const offerer = std::get_if<Follower>(&role_);
  const auto* const leader = std::get_if<Primary>(&role_);
  if (copy_->rivals.only(dismissed.life) && copy_->has_base() &&
      (leader != nullptr ? leader->has_standbys() : offerer != nullptr && offerer->offers())) {
    role_.emplace<Candidate>(*copy_);
  }
  if (auto* candidate = std::get_if<Candidate>(&role_)) {
    return take(candidate->on_dismissed(dismissed.life));
  }
  if (auto* follower = std::get_if<Follower>(&role_)) follower->on_dismissed(dismissed.life);
  if (auto* primary = std::get_if<Primary>(&role_)) take(primary->on_dismissed(dismissed.life));
}

void Seat::on(const wire::Survey& survey, Instant /*arrived*/) {
  hear_of_members(survey.seating.membership, survey.descent);
  if (!context_.is_at(survey.seat, survey.seating)) return;
  if (survey.descent.displaces) follow_later_birth(survey.descent.birth, survey.seating.membership);
  // The report tells it who the members are.
  if (!context_.is_member(survey.seat)) return report_to(survey);
  // A seat that has restarted asks at once, and its witness then has a new life.
  if (std::holds_alternative<Primary>(role_) &&
      has_bit(witnesses_among(copy_->roster().members()), survey.seat))
    context_.probe(bit(wire::kFirstWitness + survey.seat), copy_->held.cycle);
  const bool is_kin = storage_.is_kin(survey.descent);
  if (is_kin) hear_of(std::max(survey.start, survey.known_start), survey.descent.pedigree);
  if (survey.tests_disk()) {
    storage_.test_disk();
  } else if (agrees_to(survey)) {
    drop_copy();
    storage_.agree_to(survey.start, survey.descent.birth, survey.descent.pedigree,
                      supersedes(survey.start, survey.known_start));
    starter_.wake();
  } else if (is_kin && survey.start == storage_.started() &&
             supersedes(survey.start, survey.known_start) && !storage_.is_current()) {
    // It recorded this resume when it first heard of it, and the starter will count on that.
    storage_.make_current(survey.start);
  }
  if (survey.goes_alone) storage_.end_idleness();
  if (survey.found_lost) consider_restart();
  starter_.on_survey(survey);
  report_to(survey);
}

void Seat::consider_restart() {
  // An idle seat may be the only one with the state that a start which never ran was to begin from.
  if ((restarts_unasked(context_) || storage_.idle()) && !live()) starter_.wake();
}

bool Seat::agrees_to(const wire::Survey& survey) const {
  if (survey.start == Epoch::none || is_busy_for(survey.seat)) return false;
  const wire::Membership known = context_.membership();
  if (known.birth == survey.descent.birth && known.follows(survey.seating.membership)) return false;
  const bool asker_knows = storage_.started() <= survey.known_start;
  if (survey.descent.birth != storage_.birth()) {
    return survey.descent.displaces || (asker_knows && !storage_.offered().scan);
  }
  return survey.start > storage_.started() && asker_knows &&
         survey.descent.pedigree.covers(storage_.stored_pedigree());
}

bool Seat::is_busy_for(SeatIndex asker) const {
  return live() || (starter_.recording() && asker != context_.spec.seat);
}

void Seat::report_to(const wire::Survey& survey) {
  const bool willing = context_.serving() && !context_.members.have_outgrown_layout();
  const bool in_service = context_.services.presence == Presence::serving;
  const bool able = context_.editions.find(survey.edition.value) != nullptr;
  const bool would_start =
      willing && starter_.active() && !context_.services.platform.is_behind(context_.spec.id);
  const Checkpoint& stored = storage_.offered();
  const StartRecord& start = storage_.start();
  wire::Report::Disk disk{start.birth, start.memory};
  disk.seats = start.seats;
  disk.recording = is_busy_for(survey.seat) && !live();
  disk.idle = storage_.idle();
  disk.current = storage_.is_current();
  disk.origin = storage_.origin();
  disk.revision = storage_.revision();
  disk.holds = storage_.holds();
  disk.move = context_.spec.past.move;
  disk.ran_since_move = storage_.ran_since_move();
  disk.saved = storage_.confirmed().epoch;
  disk.receipt = start.receipt;
  disk.pedigree = start.pedigree;
  disk.stored_pedigree = storage_.stored_pedigree();
  const bool obeyed = is_primary() && copy_->tenure.was_obeyed_since(survey, copy_->held.cycle);
  context_.to_seat(survey.seat, wire::Report{.seat = context_.spec.seat,
                                             .ticket = survey.ticket,
                                             .live = is_busy_for(survey.seat),
                                             .starting = would_start,
                                             .willing = willing && able,
                                             .program = context_.fingerprint,
                                             .disk_fails = context_.services.has_failing_disk(),
                                             .may_claim = copy_ && copy_->has_base(),
                                             .started = storage_.started(),
                                             .start_saved = storage_.start_confirmed(),
                                             .abandoned = start.abandoned,
                                             .stored = stored.scan,
                                             .stored_epoch = stored.epoch,
                                             .stored_final = stored.final,
                                             .obeyed = obeyed,
                                             .disk = disk,
                                             .fit = in_service && able});
}

void Seat::on(const wire::Report& report, Instant arrived) {
  hear_of_members(report.seating.membership,
                  {.birth = report.disk.birth, .pedigree = report.disk.pedigree});
  if (!context_.is_at(report.seat, report.seating)) return;
  if (shows_a_run(report)) follow_later_birth(report.disk.birth, report.seating.membership);
  if (!context_.is_member(report.seat)) {
    starter_.on_outsider(report);
    if (auto* primary = std::get_if<Primary>(&role_)) primary->on_outsider(report);
    return;
  }
  const bool is_kin = storage_.is_kin(report.disk);
  if (is_kin) hear_of(std::max(report.started, report.stored.epoch), report.disk.pedigree);
  if (is_other_seat(report.seat)) context_.note_host_heard(report.seat, arrived);
  built_otherwise_ &= ~bit(report.seat);
  if (report.live && report.program != context_.fingerprint) {
    built_otherwise_ |= bit(report.seat);
    if (copy_ && wire::seat_of(copy_->epoch) == report.seat && !copy_->has_base()) drop_copy();
  }
  // It has another set of hosts in mind, and may have another's number.
  if (report.disk.move != context_.spec.past.move) return;
  starter_.on_report(report);
  if (const std::optional<wire::Report> other = recall_.on_report(report, live())) {
    drop_copy();
    storage_.adopt(
        {.started = other->started, .birth = other->disk.birth, .pedigree = other->disk.pedigree},
        static_cast<bool>(other->seating.membership));
  }
  // To a copy, the seats of a rival run are as good as silent.
  if (!copy_ || storage_.is_rival(report.disk)) return;
  // A seat of another birth knows nothing of this run, and takes no copy while it has a state.
  wire::Report heard = report;
  if (!is_kin) {
    heard.started = Epoch::none;
    heard.willing = report.willing && !report.stored;
  } else if (is_primary() && report.stored.epoch > copy_->epoch) {
    heard.willing = false;
  }
  copy_->tenure.on_report(heard);
  copy_->samples.on_report(heard);
  if (const auto* candidate = std::get_if<Candidate>(&role_); candidate != nullptr && is_kin)
    return take(candidate->on_stored(report.stored));
  auto* primary = std::get_if<Primary>(&role_);
  if (primary != nullptr && is_other_seat(report.seat)) take(primary->on_report(heard, arrived));
}

void Seat::on(const wire::Kept& kept, Instant /*arrived*/) {
  auto* primary = std::get_if<Primary>(&role_);
  if (primary != nullptr && context_.is_member(kept.seat) && storage_.is_kin(kept.descent))
    primary->on_kept(kept);
}

void Seat::on(const wire::Paths& paths, Instant arrived) {
  if (!devices_) return;
  devices_->paths.on(paths, copy_ != nullptr);
  if (auto* primary = std::get_if<Primary>(&role_)) take(primary->on_paths(arrived));
}

void Seat::on(const wire::DeviceWord& word, Instant /*arrived*/) {
  if (!devices_ || !is_other_seat(word.seat)) return;
  if (word.what == wire::DeviceWord::What::served) {
    if (auto* follower = std::get_if<Follower>(&role_)) follower->on_served(word.seat, word.cycle);
    return;
  }
  devices_->on(word, is_primary() ? &copy_->ledger() : nullptr);
  resign_if_departing();
}

void Seat::take(Turn turn) {
  switch (turn) {
    case Turn::stay:
      return;
    case Turn::yield:
    case Turn::give_way:
      copy_->note(Milestone::yielded);
      // Only a restart can have deposed a sealed primary. Its history has ended.
      if (copy_->rivals.empty()) copy_->renounce();
      break;
    case Turn::give_up:
      if (copy_->has_base() && !precedes_first_scan(copy_->image, copy_->held)) {
        storage_.save(copy_->image, {copy_->held, copy_->highest});
      }
      break;
    case Turn::offer:
      break;
    case Turn::claim:
      if (!copy_->rivals.empty()) {
        // It made way for that copy in vain.
        if (!is_primary() && wire::seat_of(copy_->epoch) == context_.spec.seat) {
          copy_->planner.strike(copy_->rivals.first().seat);
        }
        role_.emplace<Candidate>(*copy_);
        return;
      }
      copy_->rebase(wire::epoch_above(copy_->highest, context_.spec.seat));
      return take(Turn::win);
    case Turn::win:
    case Turn::inherit:
      storage_.end_idleness();
      role_.emplace<Primary>(*copy_, turn);
      return;
  }
  role_.emplace<Follower>(*copy_, turn);
  in_run_ = true;
}

void Seat::launch(const Launch& launch) {
  drop_copy();
  if (!make_copy()) return starter_.wake();
  copy_->image.load(launch.state);
  storage_.agree_to(launch.from.epoch, copy_->ledger().birth, copy_->ledger().pedigree,
                    launch.is_resume);
  storage_.end_idleness();
  copy_->advance(launch.from);
  copy_->base = started_ = launch.from.epoch;
  restored_ = launch.restored.cycle;
  lost_scans_ = static_cast<std::uint32_t>(copy_->ledger().lost_scans);
  unattended_ = launch.is_unattended;
  const Spec& spec = context_.spec;
  const Instant now = context_.now();
  copy_->due = now - (now.time_since_epoch() - spec.phase) % spec.period + spec.period;
  if (Observer* observer = context_.services.observer) {
    observer->started(spec.id, launch.from, copy_->ledger().edition, copy_->image.program(),
                      spec.io);
  }
  role_.emplace<Primary>(*copy_, Turn::stay);
}

bool Seat::make_copy() try {
  copy_ = std::make_unique<Copy>(context_, storage_);
  return true;
} catch (const std::bad_alloc&) {
  lacked_memory_at_ = context_.now();
  return false;
}

bool Seat::make_room(std::size_t program_bytes) try {
  if (copy_) copy_->reserve(program_bytes);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void Seat::drop_copy() {
  role_.emplace<std::monostate>();
  copy_.reset();
  storage_.cancel_retry();
}

void Seat::poll(Instant drained) {
  if (starter_.active()) surveyed_at_ = drained;
  if (const std::optional<Launch> start = starter_.poll(drained)) launch(*start);
  if (!starter_.active()) recall_.poll(drained, running_edition());
  if (drained >= resignation_.repeat_at()) resignation_.repeat(context_);
  if (devices_) {
    devices_->poll(drained, is_primary());
    resign_if_departing();
  }
  if (!copy_) return;
  if (drained >= storage_.retry_at()) storage_.retry(copy_->image);
  copy_->tenure.poll(drained);
  if (exchange_ && is_primary()) exchange_->poll(*copy_, drained);
  if (auto* primary = std::get_if<Primary>(&role_)) return take(primary->poll(drained));
  if (auto* candidate = std::get_if<Candidate>(&role_)) {
    if (drained >= surveyed_at_ + kBetweenRestarts && !live())
      candidate->lacks_voters() ? starter_.wake() : consider_restart();
    return take(candidate->poll(drained));
  }
  auto& follower = std::get<Follower>(role_);
  if (drained >= orphaned_at(follower)) {
    in_run_ = false;
    starter_.wake();
  }
  if (drained < idle_until(follower)) return take(follower.poll(drained));
  // With no base it would give up whenever its primary asked, which it cannot do once it is gone.
  if (follower.caught_up()) resignation_ = Resignation(*copy_, copy_->rivals.first());
  drop_copy();
}

std::optional<Duration> Seat::scan_due(Instant drained) const {
  const auto* primary = std::get_if<Primary>(&role_);
  if (primary == nullptr || !primary->is_due(drained)) return std::nullopt;
  return copy_->scan_allowance;
}

void Seat::dispatch(Instant now) {
  if (auto* primary = std::get_if<Primary>(&role_)) take(primary->dispatch(now));
}

Instant Seat::idle_until(const Follower& follower) const {
  // With a base it may be a rival, and only its own life can give that up.
  if (copy_->has_base()) return kNever;
  // So may one that has caught up. If others were told of its life, it may not give up unasked:
  // they would take that to mean that no later life has been paired.
  if (follower.caught_up() && resignation_.became(copy_->life)) return kNever;
  return follower.heard_at() + kIdleCopyTime + context_.timing.abandonment;
}

Instant Seat::orphaned_at(const Follower& follower) const {
  const bool ended = copy_->held && copy_->ledger().final != 0;
  return in_run_ && !ended ? follower.heard_at() + context_.timing.abandonment : kNever;
}

Instant Seat::deadline() const {
  const Instant own =
      std::min({starter_.active() ? starter_.deadline() : recall_.deadline(), storage_.retry_at(),
                resignation_.repeat_at(), copy_ ? copy_->tenure.deadline() : kNever,
                devices_ ? devices_->deadline() : kNever});
  if (const auto* primary = std::get_if<Primary>(&role_)) {
    return std::min({own, primary->deadline(), exchange_ ? exchange_->deadline(*copy_) : kNever});
  }
  if (const auto* follower = std::get_if<Follower>(&role_)) {
    return std::min({own, follower->deadline(), idle_until(*follower), orphaned_at(*follower)});
  }
  const auto* candidate = std::get_if<Candidate>(&role_);
  return candidate != nullptr ? std::min(own, candidate->deadline()) : own;
}

void Seat::submit(Request& request) {
  if (request.kind == Request::Kind::offer) {
    context_.take_offer(request);
    if (!copy_ && context_.follow(context_.editions.newest()) && devices_) {
      devices_->reserve();
      devices_->follow_settings();
    }
    storage_.keep_hold();
    if (copy_) copy_->reserve();
    if (devices_) devices_->reserve();
    provide_exchange();
    return request.finish(Outcome::done);
  }
  if (request.kind == Request::Kind::withdraw) {
    if (copy_ && copy_->image.needs(request.edition)) return request.finish(Outcome::running);
    request.offered = context_.editions.remove(request.edition);
    return request.finish(Outcome::done);
  }
  if (request.kind == Request::Kind::forget) return request.finish(Outcome::done);
  if (request.kind == Request::Kind::hold) {
    const bool is_saved = storage_.take_hold(request.id);
    request.membership = context_.membership();
    if (request.membership.birth < storage_.birth())
      request.membership = {.birth = storage_.birth()};
    request.membership.members = context_.members.list();
    if (live() || starter_.recording()) return request.finish(Outcome::running);
    if (copy_ && copy_->has_base() && copy_->ledger().final == 0)
      return request.finish(Outcome::busy);
    request.lacks_receipt = starter_.may_start_on_couplers_word();
    return request.finish(is_saved ? Outcome::done : Outcome::not_saved);
  }
  if (request.kind == Request::Kind::restart) {
    return live() ? request.finish(Outcome::running) : starter_.restart(request);
  }
  auto* primary = std::get_if<Primary>(&role_);
  return primary != nullptr ? primary->submit(request) : request.finish(Outcome::not_primary);
}

void Seat::on_saved(const Checkpoint& checkpoint) {
  storage_.on_saved(checkpoint);
  if (auto* primary = std::get_if<Primary>(&role_)) primary->on_saved();
  if (auto* follower = std::get_if<Follower>(&role_)) follower->on_saved(checkpoint);
}

bool Seat::live() const {
  const Instant long_ago = context_.now() - context_.timing.abandonment;
  if (const auto* follower = std::get_if<Follower>(&role_)) return follower->heard_at() > long_ago;
  if (const auto* candidate = std::get_if<Candidate>(&role_))
    return candidate->progressed_at() > long_ago;
  return std::holds_alternative<Primary>(role_);
}

std::uint64_t Seat::running_edition() const {
  return live() && copy_->held ? copy_->ledger().edition : context_.editions.newest().id;
}

bool Seat::vacated() const {
  if (copy_ && copy_->ledger().final != 0 && copy_->releaser.deadline() != kNever) return false;
  // Only this host can put on record that its start never ran.
  if (starter_.recording()) return false;
  if (devices_ && (devices_->is_delivering() || devices_->holds_host())) return false;
  if (resignation_.repeat_at() != kNever) return false;
  const Role role = status().role;
  return role != Role::primary && role != Role::standby && role != Role::candidate &&
         storage_.retry_at() == kNever;
}

SeatStatus Seat::status() const {
  SeatStatus status{.controller = context_.spec.id, .activity = context_.activity};
  if (copy_) {
    status.epoch = copy_->epoch;
    status.cycle = copy_->held.cycle;
  }
  if (devices_) {
    status.activity.dropped_answers = devices_->dropped_answers();
    status.awaits_safe_devices = devices_->holds_host();
    status.devices_left_on = devices_->left_on();
  }
  status.level = live() ? copy_->ledger().level : context_.level();
  status.birth = storage_.birth();
  status.edition = running_edition();
  if (live() && copy_->has_base()) {
    const Ledger& ledger = copy_->ledger();
    status.in_service = !ledger.halted() || ledger.awaits_inputs();
  }
  if (live()) status.awaited = recall_.awaited();
  status.rivals = recall_.rivals();
  status.started = started_;
  status.restored = restored_;
  status.lost_scans = lost_scans_;
  status.unattended = unattended_;
  status.has_lost_memory = storage_.start().memory == wire::Memory::lost;
  status.ran_since_move = storage_.ran_since_move();
  status.several_editions = context_.editions.all().size() > 1;
  status.anchor = storage_.anchor();
  status.anchored_in = storage_.offered().scan;
  if (const auto* primary = std::get_if<Primary>(&role_)) {
    primary->describe(status);
    status.anchor = anchor_of(copy_->ledger());
    status.stop_mark = copy_->ledger().stop_mark;
    status.stop_marked_by = copy_->image.write_dates().of_stop(copy_->ledger());
    status.unrun = copy_->ledger().unrun != 0;
  } else if (!live()) {
    const auto* candidate = std::get_if<Candidate>(&role_);
    const auto* follower = std::get_if<Follower>(&role_);
    status.stranded = follower != nullptr && follower->will_claim();
    const bool stuck = starter_.lost() || candidate != nullptr || status.stranded;
    if (candidate != nullptr) candidate->describe_hopes(status);
    status.claims = candidate != nullptr;
    status.misses_seats = status.claims || (stuck && starter_.misses_seats());
    status.role = stuck ? Role::lost : starter_.starting() ? Role::starting : Role::vacant;
    status.awaited = starter_.awaited();
    status.finds_no_run = starter_.finds_no_run();
    status.outputs_unknown = devices_ && starter_.finds_run_cut_short();
  } else if (const auto* follower = std::get_if<Follower>(&role_)) {
    status.role = follower->is_standby() ? Role::standby : Role::learner;
    status.stranded = status.role == Role::learner && follower->will_claim();
    status.primary = wire::seat_of(copy_->epoch);
  } else {
    status.role = Role::candidate;
  }
  return status;
}

}  // namespace vplc::replica
