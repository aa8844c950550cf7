#include "replica/roles/primary.hpp"

#include "replica/devices/devices.hpp"
#include "replica/devices/output_times.hpp"
#include "replica/exchange/exchange.hpp"
#include "replica/start/evidence.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kFirstStandbyWait = 1s;
/// For so long a run that has had no inputs yet is shown as starting, not as stopped.
constexpr Duration kFirstInputsWait = 2s;
/// When a whole plant stops, its hosts have all been told by then.
constexpr Duration kShutdownWait = 300ms;
/// Long enough for surveys to show whether any other host would take the controller.
constexpr Duration kLongestSearch = 200ms;
/// Long enough for a successor to get a standby, and well within the time that a departure has.
constexpr Duration kLongestPairing = 300ms;
constexpr Duration kDepartureRetry = 20ms;
/// By then a device with the default `watchdog` has tripped.
constexpr Cycle kScansOfPressing = 5;
/// A heir that has only stalled may claim once as it wakes, and is then heard.
constexpr std::uint32_t kEpochsOfADuel = 3;

/// As after a takeover or a stall, and not after the usual wait for inputs or for other scans.
bool is_too_late_for_slices(const Copy& copy, Instant now) {
  const Timing& timing = copy.context.timing;
  return now - copy.due > std::max(timing.suspicion, timing.lead - copy.scan_allowance);
}

/// Those that have left the roster, but whose watchdog has yet to run out. No primary has counted
/// their trips.
CouplerSet lapsing_couplers(const Copy& copy) {
  if (copy.context.devices != nullptr || copy.ledger().halted()) return 0;
  CouplerSet lapsing = 0;
  const CouplerSet couplers = copy.context.edition_of(copy.ledger()).couplers;
  for (const std::size_t coupler : Bits(couplers & ~copy.roster().members())) {
    if (copy.image.valid_for(coupler) > 0) lapsing |= only(coupler);
  }
  return lapsing;
}

Copy& enter_epoch(Copy& copy, Turn turn) {
  const bool was_primary = wire::seat_of(copy.epoch) == copy.context.spec.seat;
  const SeatIndex former_primary = wire::seat_of(copy.epoch);
  copy.epoch = copy.base;
  copy.learn_of(copy.epoch);
  copy.planner.recall(copy.ledger());
  copy.releaser.begin(copy.held);
  // The last primary that it heard may have been a scan behind. No period is counted twice.
  const Duration period = copy.context.timing.period;
  if (copy.beat != kNever && copy.due < copy.beat - period / 2) {
    copy.due += period * ((copy.beat - copy.due + period / 2) / period);
  }
  if (!was_primary) {
    copy.samples.forgive();
    Activity& activity = copy.context.activity;
    activity.end_doubt(~CouplerSet());
    activity.driven_couplers |= lapsing_couplers(copy);
    // Another may have driven them since this seat last counted a trip, so the next one is new.
    if (turn != Turn::inherit || !copy.ledger().halted())
      activity.counted_couplers = activity.flagged_couplers = 0;
  }
  if (turn == Turn::inherit) copy.note(Milestone::handed_over);
  const Milestone stayed = copy.ready_heir != 0 ? Milestone::regrouped : Milestone::went_on_alone;
  if (turn == Turn::win) copy.note(was_primary ? stayed : Milestone::took_over);
  if (turn == Turn::inherit) copy.context.activity.handovers.add(former_primary);
  if (turn == Turn::win && !was_primary) {
    copy.planner.strike(former_primary);
    if (Devices* const devices = copy.context.devices) {
      devices->paths.note_ousted(former_primary);
      devices->note_takeover();
    }
    copy.context.activity.takeovers.add(former_primary);
  }
  return copy;
}

/// For how long some coupler keeps its outputs in a wait for a standby.
Duration longest_hold(const Copy& copy) {
  Duration longest{};
  for (const std::size_t coupler :
       Bits(copy.context.edition_of(copy.ledger()).couplers & copy.context.spec.io.all())) {
    const CouplerMap& map = copy.context.spec.io.couplers[coupler];
    if (map.outputs.size > 0) longest = std::max(longest, map.watchdog);
  }
  return std::min(longest, copy.context.timing.abandonment);
}

/// The hosts that could store its state.
int count_keepers(const Context& context) {
  int count = 0;
  for (const SeatIndex seat : Bits(hosted_seats(context)))
    count += context.spec.seats[seat].witness ? 0 : 1;
  return count;
}

}  // namespace

Primary::Primary(Copy& copy, Turn turn)
    : copy_(enter_epoch(copy, turn)),
      began_(copy.context.now()),
      inherited_(copy.held.cycle),
      group_(copy, std::exchange(copy.ready_heir, 0) != 0 || turn == Turn::inherit, began_),
      recruiter_(copy, group_, turn == Turn::inherit, began_),
      succession_(copy, group_, recruiter_, turn == Turn::inherit, began_),
      clients_(began_, copy_.image.write_dates().of_last_write()) {
  if (turn == Turn::stay && copy.context.other_seats() != 0) {
    first_scan_by_ = began_ + kFirstStandbyWait;
    // So that a standby which has any scan can take over.
    copy.lacks_first_voters = true;
    copy.unshared_start = copy.epoch;
    const Edition& edition = copy.context.edition_of(copy.ledger());
    copy.context.probe(edition.posts, copy.held.cycle);
    if (edition.posts == 0) copy.samples.probe_witnesses(copy.held.cycle, began_);
  }
  if (std::exchange(copy.fellow_is_near, false)) {
    // If no coupler has the scan that it inherits, it is that scan's outputs that wait.
    const Timing& timing = copy.context.timing;
    const bool is_served = copy.samples.posts_at(inherited_) != 0;
    const Instant in_time = copy.timetable().takeover - (is_served ? Duration() : timing.period);
    if (began_ < in_time + timing.suspicion) {
      alone_from_ = std::max(in_time, began_ + timing.siblings_word);
    }
  }
  scans_ahead_ = std::exchange(copy.heir_is_level, false) && copy.agreed == copy.roster() &&
                 copy.due <= began_ && copy.samples.posts_at(inherited_) != 0;
  go_on_waiting(turn);
  proceed(began_);
}

/// Two copies that are cut from each other release nothing, so each can always win the next claim
/// against the other. A seal ends that, since the voters then turn the other away.
void Primary::go_on_waiting(Turn turn) {
  Copy::LoneWait& wait = copy_.lone_wait;
  if (!awaits_standby()) return wait.end();
  if (wait.epochs++ == 0) {
    wait.since = began_;
    wait.outputs_held_until = Instant::min();
    // A stock device is given its safe values by the first scan that runs no program.
    if (turn != Turn::stay && !copy_.ledger().halted() && copy_.context.devices == nullptr)
      wait.outputs_held_until = began_ + longest_hold(copy_);
  }
  if (wait.epochs >= kEpochsOfADuel) group_.seal(began_);
}

Instant Primary::waits_since() const {
  return std::min(began_, copy_.lone_wait.since);
}

void Primary::submit(Request& request) {
  if (request.kind == Request::Kind::write) work_bytes_ += request.bytes.size();
  if (request.change) {
    change_bytes_ = std::max<std::size_t>(copy_.ledger().program_bytes,
                                          copy_.context.editions.newest().initial_image->size());
  }
  clients_.submit(request);
}

bool Primary::may_scan(Instant now) const {
  if (copy_.ledger().final != 0) return false;
  if (group_.size() > 0) return true;
  // Most standbys are back at once. A longer wait has scans that run no program, so that clients
  // are served, ages go on and outputs go safe.
  return now >= first_scan_by_ &&
         (!awaits_standby() || now >= waits_since() + copy_.context.timing.heirs_wait) &&
         copy_.may_scan_alone();
}

bool Primary::awaits_standby() const {
  return group_.size() == 0 && copy_.context.spec.stop_on_standby_loss;
}

bool Primary::has_no_able_standby() const {
  return (group_.seats() & ~bit(copy_.context.spec.seat) & ~copy_.planner.cut_off()) == 0;
}

/// A standby that is cut from the couplers holds every scan, but could not take over. It counts as
/// none once there has been time to replace it.
void Primary::judge_standbys(Instant now) {
  const bool is_exposed =
      copy_.context.spec.stop_on_standby_loss && group_.size() > 0 && has_no_able_standby();
  exposed_since_ = is_exposed ? std::min(exposed_since_, now) : kNever;
  halts_beside_standby_ = exposed_since_ <= now - copy_.context.timing.abandonment;
}

/// Once it is sealed, no heir depends on what the couplers have applied. A standby that is back
/// within a moment is to cost no outputs, so a mere wait is told to them only after that.
bool Primary::may_halt_alone(Instant now) const {
  const Ledger& ledger = copy_.ledger();
  return group_.sealed() && ledger.halted() &&
         (!ledger.awaits_inputs() || now >= waits_since() + copy_.context.timing.abandonment);
}

/// Inputs would be too old for the outputs, or lapse, only because no scan has asked for them.
bool Primary::lacks_inputs_after_gap(Instant now) const {
  const Timing& timing = copy_.context.timing;
  if (copy_.context.recovers(now)) {
    const Duration margin = timing.frame_retry / 2;
    const Instant outputs = std::max(now + margin, copy_.due + timing.lead);
    if (copy_.samples.posts_older_than(outputs + margin - timing.period * 2) != 0) return true;
  }
  const std::uint32_t missed = periods_missed(copy_, now);
  return missed > 0 && copy_.samples.would_lapse(copy_.image, copy_.held.cycle, missed, now);
}

/// The last of them starts the scan.
void Primary::await_inputs(std::uint64_t posts, Instant now) {
  Context& context = copy_.context;
  inputs_by_ = now + context.timing.frame_retry;
  if (context.recovers(now)) {
    inputs_by_ += context.timing.period / 2;
    postpone_at_ = now;
    posts &= copy_.samples.posts_older_than(now - context.timing.period);
    // Frames that are unanswered, and will be repeated, bring inputs by themselves.
    if (copy_.held.cycle != inherited_ && copy_.releaser.will_repeat()) {
      posts &= ~copy_.releaser.newly_silent();
    }
  }
  context.probe(posts, copy_.held.cycle);
}

bool Primary::should_end_run(Instant now) const {
  const Services& services = copy_.context.services;
  if (!is_stopping(services.presence) || copy_.ledger().final != 0) return false;
  // A seat that is willing has no copy yet, and it is too late to give it one.
  if (copy_.context.departing() && group_.size() == 0) return true;
  const auto stays = [&](const Feed& feed) {
    return feed.paired() && !feed.leaving() && !has_bit(copy_.planner.cut_off(), feed.peer().seat);
  };
  return now - services.presence_since >= kShutdownWait &&
         copy_.planner.unwanted_for() >= kLongestSearch &&
         std::ranges::none_of(group_.feeds(), stays);
}

bool Primary::may_end_run(Instant now) const {
  // Half a run must not stay in retained values, unless the host can wait no longer for its end.
  const bool wants =
      should_end_run(now) && group_.size() <= 1 &&
      (copy_.context.departing() || copy_.ledger().halted() || !has_run_to_end(copy_.image));
  Devices* const devices = copy_.context.devices;
  return devices != nullptr ? devices->may_end_run(wants, copy_.ledger(), now) : wants;
}

Releaser::Terms Primary::terms() const {
  const Context& context = copy_.context;
  const bool is_alone = group_.size() == 0;
  Releaser::Terms terms{
      .epoch = copy_.epoch,
      .heir = group_.heir(),
      .degraded = is_alone || (copy_.planner.cut_off() != 0 && has_no_able_standby())};
  terms.last_frames = copy_.timetable().last_frames;
  if (is_alone) {
    if (!group_.sealed()) terms.voters = copy_.agreed.shared_with(copy_.roster());
  } else if (!context.spec.standby_releases) {
    terms.listener = context.address_of(group_.seat_at(0));
  }
  // After a takeover most segments have the held scan, and the next one is overdue.
  if (is_alone || (copy_.held.cycle == inherited_ && copy_.due <= began_)) {
    terms.served = copy_.samples.posts_at(copy_.held.cycle);
  }
  return terms;
}

/// The couplers that a waiting change adds. They become voters first, so that they have inputs for
/// the scan of the change, and get its outputs whichever copy is left to send them.
CouplerSet Primary::await_couplers(const Edition& running, Instant now) {
  const Edition& newest = copy_.context.editions.newest();
  const CouplerSet joining = newest.couplers & ~running.couplers;
  Clients::Hold hold = Clients::Hold::no;
  CouplerSet ready = 0;
  CouplerSet fresh = 0;
  if (copy_.context.devices != nullptr) {
    ready = copy_.context.devices->ready(copy_.ledger(), now);
  } else if (newest.id != running.id) {
    fresh = copy_.samples.with_news(copy_.ledger(), copy_.held.cycle, now);
    ready = copy_.agreed.members() & copy_.roster().members() & fresh &
            copy_.samples.heard_at(copy_.held.cycle);
  }
  // The image lacks the inputs past the old program's last, so they must come with that scan.
  const CouplerSet members = copy_.roster().members();
  for (const std::size_t coupler :
       Bits(copy_.samples.read_further(running, newest) & ~(fresh & members))) {
    // A device's last reading serves, if this primary has one. A halted program can wait for the
    // first one instead.
    const bool holds =
        copy_.image.valid_for(coupler) > 0
            ? copy_.context.devices == nullptr || !copy_.context.devices->has_inputs_of(coupler)
            : copy_.context.spec.io.couplers[coupler].is_needed_to_start() &&
                  !copy_.ledger().halted();
    if (holds) hold = Clients::Hold::to_its_end;
  }
  for (const std::size_t coupler : Bits(joining & ~ready)) {
    // The new program could not tell its inputs from zeros, so the old one goes on.
    const bool needed = copy_.context.spec.io.couplers[coupler].is_needed_to_start();
    hold = std::max(hold, needed ? Clients::Hold::to_its_end : Clients::Hold::for_half_its_time);
  }
  const Duration period = copy_.context.settings_of(newest).period;
  if (!notifier_.is_ready_for(period)) hold = Clients::Hold::to_its_end;
  // A program that is halted can wait for the links itself.
  Exchange* const exchange = copy_.context.exchange;
  const Ledger& ledger = copy_.ledger();
  if (exchange != nullptr && newest.id != running.id && ledger.level >= Level::k0_8 &&
      !ledger.halted() && !exchange->prepare_change(copy_, now)) {
    hold = Clients::Hold::to_its_end;
  }
  if (!clients_.hold_changes(ledger, newest, hold, now)) return 0;
  notifier_.await_period(period);
  return joining;
}

/// Couplers that are about to be added, or have just been removed, get no frame to answer.
void Primary::probe_undriven(CouplerSet couplers) {
  Context& context = copy_.context;
  const Edition& edition = context.edition_of(copy_.ledger());
  if ((couplers & ~edition.couplers) == 0) return;
  context.probe(context.posts_of(couplers) & ~edition.posts, copy_.held.cycle);
}

Roster Primary::next_roster(CouplerSet couplers, Instant now) {
  const Roster& present = copy_.roster();
  std::uint64_t copies = bit(copy_.context.spec.seat);
  for (const Feed& feed : group_.feeds()) copies |= bit(feed.peer().seat);
  Roster proposed = copy_.samples.propose(copy_.image, couplers, copy_.held.cycle,
                                          {group_.seat_at(0), group_.seat_at(1)}, copies);
  if (Activity& activity = copy_.context.activity;
      activity.lapsed_couplers != 0 && !may_be_deposed()) [[unlikely]]
    activity.count_outages(activity.lapsed_couplers);
  const Instant since = std::exchange(held_up_since_, kNever);
  const bool witness_is_standby =
      group_.size() > 1 && has_bit(lone_witness_among(proposed.members()), group_.seat_at(1));
  if (witness_is_standby) recruiter_.narrow_to(group_.seat_at(0), now);
  roster_waits_ = !group_.may_change_roster() && !copy_.lacks_first_voters && proposed != present;
  if (!roster_waits_) return proposed;
  if (group_.laggard_silent_since() != kNever && !present.is_majority(voters_heard())) {
    roll_call_.ask();
  }
  // With no couplers, nothing is released while a witness waits.
  const CouplerSet needed = couplers != 0 ? kCouplerVoters : ~kCouplerVoters;
  if ((proposed.members() & needed & ~present.shared_with(proposed)) != 0 && group_.size() > 0) {
    held_up_since_ = std::min(since, now);
  }
  if (!proposed.has_lives_of(present)) recruiter_.need_seal(now);
  proposed = present;
  return proposed;
}

Turn Primary::scan() {
  Context& context = copy_.context;
  const Instant began = context.now();
  const bool final = may_end_run(began);
  postpone_at_ = kNever;
  const Edition& edition = context.edition_of(copy_.ledger());
  if (!final && !may_scan(began)) {
    // Keeps the inputs fresh for the moment when it may.
    schedule_next_scan(copy_, began);
    context.probe(edition.posts, copy_.held.cycle);
    return Turn::stay;
  }
  if (!final && inputs_by_ == Instant::min() && lacks_inputs_after_gap(began)) {
    await_inputs(edition.posts, began);
    return Turn::stay;
  }
  inputs_by_ = Instant::min();
  const std::uint32_t missed = periods_missed(copy_, began);
  judge_standbys(began);
  const bool is_idle = !final && (awaits_standby() || halts_beside_standby_);
  const CouplerSet joining = clients_.empty() ? 0 : await_couplers(edition, began);
  const bool is_ending = should_end_run(began);
  if ((!clients_.empty() && clients_.hold_for_runs(copy_.image, context.editions.newest())) ||
      is_ending) [[unlikely]] {
    clients_.runs().await_rest(edition, context.timing.period, is_ending);
  }
  if (!clients_.empty() && group_.size() + 1 < disks_needed()) clients_.refuse_values(copy_.image);
  if (!clients_.empty() && context.devices == nullptr) clients_.pass_on_resets(copy_, began);
  const Roster roster = next_roster(edition.posts != 0 ? edition.couplers | joining : 0, began);
  // A change that waits for its couplers, or for a task, has its work yet to come.
  if ((joining == 0 && !has_run_to_end(copy_.image)) || !clients_.holds_a_change())
    work_bytes_ += std::exchange(change_bytes_, 0);
  if (work_bytes_ != 0) group_.warn_of_work(std::exchange(work_bytes_, 0));
  const bool was_running = !copy_.ledger().halted();
  const bool holds_outputs =
      (is_idle || !was_running) && began < copy_.lone_wait.outputs_held_until;
  std::optional<wire::Members> members;
  if (usher_.is_needed() && secure_ && !final)
    members = usher_.next_members(has_unsaved_writes(), began);
  // Never twice in a row, or a lane that is always late would starve the slow tasks.
  hurried_ = !hurried_ && is_too_late_for_slices(copy_, began);
  const bool had_to_repeat = copy_.releaser.retries() > 0;
  unsent_ =
      run_scan(copy_, clients_,
               {roster, final, is_idle, joining, secure_, members, hurried_, holds_outputs}, began);
  if (!unsent_) return Turn::give_up;
  stop_in_doubt_ = was_running && copy_.ledger().stopped == kStoppedByOperator;
  // A rival that has no voters yet can win none, so only the first roster counts.
  if (copy_.agreed.members() == 0) copy_.agreed = roster;
  if (roster.members() != 0) copy_.lacks_first_voters = false;

  notifier_.on_scan(copy_.held, began);
  const bool is_steady = edition.posts == 0 && !had_to_repeat && copy_.agreed == roster;
  copy_.samples.count_scan(edition.couplers | joining, copy_.held.cycle, missed, began,
                           is_steady ? &roster : nullptr);
  if (is_idle) context.probe(edition.posts | context.posts_of(roster.members()), copy_.held.cycle);
  const CouplerSet voting = joining | (roster.members() & kCouplerVoters);
  if (!clients_.empty() || (voting & ~edition.couplers) != 0) probe_undriven(voting);
  return Turn::stay;
}

Turn Primary::dispatch(Instant now) {
  const std::optional<Record> record = std::exchange(unsent_, std::nullopt);
  if (!record) return Turn::stay;
  Context& context = copy_.context;
  const Duration waited = std::clamp(now - record->ready_by, Duration(), context.timing.period / 4);
  copy_.usual_wait += (waited - copy_.usual_wait) / 8;
  sender_ = group_.send_record(*record, now);
  first_scan_by_ = Instant::min();
  frames_ = Frames::withheld;
  secure_ = false;
  succession_.on_scan();
  press_for_lease(now);
  const bool tells =
      context.devices != nullptr && context.devices->tells_of_outputs(copy_.ledger());
  tell_at_ = tells ? outputs_told(context.timing, copy_.due + copy_.usual_wait) : kNever;
  if (group_.size() > 0) {
    await_record(record->changes.size(), now);
  } else if (!awaits_standby()) {
    ++context.services.counters.degraded_scans;
  }
  return proceed(now);
}

void Primary::await_record(std::size_t bytes, Instant now) {
  const Timing& timing = copy_.context.timing;
  const Duration sending = copy_.context.services.record_pacer.time_for(bytes);
  // With both standbys silent the fault is more likely here, so they get to claim first.
  const bool either_will_do = group_.size() > 1 && copy_.agreed == copy_.roster();
  const Instant expected = now + (either_will_do ? timing.stagger : Duration());
  // A lone standby that is slow must not become its own excuse.
  timed_from_ = either_will_do && bytes <= wire::kFragmentBytes ? now : kNever;
  // If both are needed, a claim costs no protection, and must come before the prompt standby's.
  const Duration grace = group_.size() > 1 && !either_will_do ? Duration() : copy_.grace();
  detector_.expect(
      timing,
      {expected + copy_.claim_lag() + timing.suspicion + std::min(sending, timing.bulk_allowance),
       expected + timing.suspicion + grace, copy_.outputs_due() + timing.utmost});
}

/// Takes the newest scan as far as the other copies allow.
Turn Primary::proceed(Instant now) {
  const Timing& timing = copy_.context.timing;
  if (group_.awaited()) {
    if (!detector_.waiting()) {
      detector_.expect(timing, {now + timing.suspicion + timing.bulk_allowance});
    }
    const Instant patience_ends = copy_.due - timing.period + timing.longest_record;
    detector_.put_off(timing, std::min(group_.spoke_at() + timing.suspicion, patience_ends));
    return Turn::stay;
  }
  detector_.rest();
  const bool paired = group_.size() > 0;
  if (paired || now >= alone_from_) alone_from_ = Instant::min();
  if (alone_from_ != Instant::min()) return Turn::stay;
  if ((paired || group_.sealed()) && copy_.agreed != copy_.roster()) {
    copy_.agreed = copy_.roster();
  }
  has_voters_ = copy_.roster().members() != 0;
  const bool may_release =
      !awaits_standby() &&
      ((copy_.ledger().stopped & kStoppedForStandby) == 0 || halts_beside_standby_);
  // Safe values need a lease, which only a witness can give then.
  const bool needs_lease = !may_release && copy_.context.devices != nullptr &&
                           copy_.ledger().halted() &&
                           std::ranges::any_of(copy_.ledger().devices, &DeviceRecord::may_be_on);
  if (frames_ != Frames::sent && (may_release || needs_lease || may_halt_alone(now))) release(now);
  copy_.storage.keep(copy_.image, copy_.held, copy_.highest, now);
  // While voters apply its scans, clients need no seal, and the heir keeps its chance to rescue.
  const bool is_applied = applied_ + 1 >= copy_.held.cycle && may_release;
  if ((clients_.want_secure_scan() && !is_applied) || copy_.ledger().final != 0) {
    recruiter_.need_seal(now);
  }
  const Turn turn = check_secure();
  if (copy_.context.devices != nullptr) succession_.heed_device_paths(now);
  succession_.heed_late_report(now);
  return turn == Turn::stay && may_offer(now) ? Turn::offer : turn;
}

/// Sends the frames if they are due, or watches the standby do so.
void Primary::release(Instant now) {
  const Timing& timing = copy_.context.timing;
  const bool paired = group_.size() > 0;
  const Instant sent_at = std::max(now, copy_.outputs_due());
  // The standbys must not be left without the frames if this host dies.
  const bool recovers = copy_.context.recovers(now);
  // Late answers change the roster in every scan, and two senders would keep them late.
  if (group_.clear_frames(now) && recovers) sender_ = group_.seat_at(0);
  // If only the second standby has the scan, the first may still get it in time.
  const Feed* sender = group_.find(sender_);
  // A late word may be a repeat, of a scan whose answers came long ago and were lost.
  const bool is_own = paired && copy_.held.cycle != inherited_;
  const bool is_late = is_own && now > copy_.outputs_due() + timing.frame_retry;
  const bool overdue = is_own && now > copy_.due;
  // With the next scan so near, a wait for answers and then a repeat would run into it.
  const bool is_pressed = is_late && now + timing.frame_retry > copy_.due + copy_.context.lag();
  const bool passed_on = sender != nullptr && sender->level() &&
                         (!(overdue || is_pressed) || copy_.releaser.heard() != 0 || recovers);
  answers_by_ = is_late || overdue ? now + timing.frame_retry / 2 : Instant::min();
  own_frames_at_ =
      copy_.outputs_due() + (sender != nullptr && !overdue ? copy_.context.lag() / 2 : Duration());
  if (!passed_on && own_frames_at_ > now) {
    frames_ = Frames::early;
    return;
  }
  if (paired) copy_.note(Milestone::acknowledged);
  if (passed_on) {
    // That is how late the outputs are if the sender has stopped, so most of a lag is left out,
    // unless it is an overload.
    const Duration spared =
        (copy_.context.lag() - copy_.context.services.recovery.overload()) * 3 / 4;
    const Duration sooner = timing.frame_retry - cover_.next_wait(timing) + spared;
    copy_.releaser.watch(
        terms(),
        sent_at + timing.frame_retry / (is_late && !recovers ? 4 : 1) + copy_.context.lag(),
        sender_, is_late ? Duration() : sooner);
  } else {
    copy_.releaser.release(terms(), now);
  }
  frames_ = Frames::sent;
  sent_at_ = sent_at;
  postpone_at_ = std::max(sent_at, copy_.due) + timing.suspicion / 2;
  if (const auto gap = copy_.gap_clock.mark(copy_.held.cycle, sent_at)) {
    copy_.context.activity.count_gap(*gap, copy_.context.pace());
  }
  if (paired) succession_.on_release(sent_at, now);
}

/// A scan waits for the answers to the last one, which have its inputs, for as long as its own
/// outputs can still be on time. It also lets a probe end, since a handover depends on one. A
/// primary that may be deaf first finds out, or its claim would fence the scan.
Instant Primary::scan_at() const {
  if (deaf_at_ != kNever) return deaf_at_;
  if (inputs_by_ != Instant::min()) return inputs_by_;
  // Witnesses have no inputs, so stock devices need their answers only for the lease.
  const bool needs_answers = copy_.context.devices == nullptr || leased_ != copy_.held.cycle;
  const bool waits = frames_ == Frames::early ||
                     (frames_ == Frames::sent && !copy_.releaser.settled() && needs_answers);
  const Instant latest = copy_.timetable().last_scan;
  return waits ? std::max(latest, answers_by_)
               : std::clamp(succession_.probe_ends(), copy_.due - head_start(), latest);
}

/// Once the inputs are in, only the standbys' timer is left to wait for. A lane that stalls now and
/// then scans at once, so a stall must be that much longer to delay the outputs. Moves, repeats and
/// clients' calls need the time between two scans, and links have a timetable of their own.
Duration Primary::head_start() const {
  const Context& context = copy_.context;
  // Stock devices may have missed the inherited scan's outputs, and only a new scan gives them any.
  if (context.devices != nullptr && copy_.held.cycle == inherited_ &&
      context.devices->follows_takeover())
    return context.timing.head_start;
  if (!context.services.recovery.is_unsteady(copy_.due)) return {};
  const Releaser& releaser = copy_.releaser;
  const bool is_done = frames_ == Frames::sent && secure_ && copy_.held.cycle != inherited_ &&
                       releaser.delivered() && releaser.retries() == 0;
  const bool is_calm = clients_.empty() && !usher_.is_needed() &&
                       group_.holders() == context.wanted_standbys() &&
                       std::cmp_equal(std::ranges::distance(group_.feeds()), group_.holders()) &&
                       !group_.dismissing() && succession_.review_at() == kNever &&
                       succession_.probing() == wire::kNoSeat;
  const bool holds_outputs = copy_.outputs_due() != Instant::min();
  return is_done && is_calm && holds_outputs && context.exchange == nullptr
             ? context.timing.head_start
             : Duration();
}

/// Tells the rivals that the scan is waiting, or they would take this copy for dead.
void Primary::postpone(Instant now) {
  // Rivals that shared this lane's stall wait anyway, and others have claimed already.
  const Instant excused_until = copy_.context.after_stall(copy_.timetable().last_claim);
  const Duration notice = copy_.context.timing.suspicion;
  postpone_at_ = now + notice < excused_until ? excused_until - notice : kNever;
  if (postpone_at_ != kNever) return;
  copy_.postponed = std::max(scan_at() - copy_.due, Duration());
  // The request for a probe may be what was lost.
  group_.announce(succession_.probing(), now);
}

Turn Primary::check_secure() {
  const bool paired = group_.size() > 0;
  const bool final = copy_.ledger().final != 0;
  if (!secure_) {
    // With no standby to vouch for it, a voter's answer shows that the primary is not deposed.
    const bool vouched = copy_.releaser.heard() != 0 || copy_.roster().members() == 0 || final;
    // A standby that lacks the scan could rescue the one before, until a voter has applied this.
    const bool beyond_rescue = group_.holders() == group_.size() || copy_.releaser.applied() != 0;
    const bool applied = copy_.releaser.applied() != 0;
    if (applied) applied_ = copy_.held.cycle;
    // An heir that lacks a scan which a voter has applied can rescue nothing. A run's end is stored
    // as such only once there is no heir at all.
    secure_ = paired ? !group_.awaited() && beyond_rescue
                     : (group_.sealed() && vouched) || (applied && !final);
    stop_in_doubt_ = stop_in_doubt_ && !secure_ && !applied;
    if (secure_ && usher_.is_needed()) usher_.on_secure();
    renew_lease();
    Exchange* const exchange = copy_.context.exchange;
    if (exchange != nullptr && (secure_ || applied)) exchange->release(copy_);
    const std::uint8_t copies = 1 + group_.holders();
    if (secure_ && clients_.want_secure_scan()) {
      const bool current = copy_.is_current(copies);
      if (current) clients_.secured(copy_.image, copy_.held, copies);
      secure_ = current || final;
    }
  }
  confirm_writes();
  if (!secure_ || !final) return Turn::stay;
  copy_.storage.save(copy_.image, {copy_.held, copy_.highest, true, true});
  copy_.note(Milestone::stopped_cleanly);
  copy_.renounce();
  return Turn::give_up;
}

/// A forced resume needs a majority of the seats, and no scan of this run is known there after it.
void Primary::renew_lease() {
  const Context& context = copy_.context;
  if (context.devices == nullptr || !secure_) return;
  std::uint64_t seats = bit(context.spec.seat) | copy_.releaser.applied() >> wire::kFirstWitness;
  for (std::size_t place = 0; place < group_.size(); ++place) {
    if (group_.standby(place).vouches()) seats |= bit(group_.seat_at(place));
  }
  if (!context.members.meet_every_majority(seats & context.members.present())) return;
  context.devices->on_secure(copy_.image, copy_.held, copy_.due);
  leased_ = copy_.held.cycle;
  press_at_ = kNever;
}

/// A coupler needs only the frame, but a device gets nothing until some answer has come back.
void Primary::press_for_lease(Instant now) {
  const Context& context = copy_.context;
  const Cycle unleased = copy_.held.cycle - leased_;
  if (context.devices == nullptr || unleased == 0 || unleased > kScansOfPressing) {
    press_at_ = kNever;
  } else if (now < press_at_) {
    press_at_ = std::min(press_at_, now + context.timing.record_retry + context.lag());
  } else {
    press_at_ = now + context.timing.claim_retry / 2 + context.lag();
    if (frames_ == Frames::sent) copy_.releaser.repeat_now();
    group_.repeat_now(now);
  }
}

void Primary::tell_of_outputs() {
  tell_at_ = kNever;
  if (group_.size() == 0) return;
  Context& context = copy_.context;
  context.to_seat(
      group_.seat_at(0),
      wire::DeviceWord{context.spec.seat, wire::DeviceWord::What::served, 0, copy_.held.cycle});
}

/// With a third host, one failure leaves two disks. Of two hosts the survivor still makes writes,
/// which its answers call unsaved, but not when it is about to stop as well.
std::uint8_t Primary::disks_needed() const {
  const Context& context = copy_.context;
  const int hosts = count_keepers(context);
  return hosts > 2 || (hosts == 2 && is_stopping(context.services.presence)) ? 2 : 1;
}

void Primary::confirm_writes() {
  receipts_.issue();
  if (clients_.empty()) return;
  const wire::DiskReceipt saved = group_.saved(kPatienceWithDisk);
  const auto disks = static_cast<std::uint8_t>(std::popcount(saved.seats));
  confirmed_ = std::max(confirmed_, saved.cycle);
  const Cycle vouched = copy_.tenure.vouched_writes(copy_.held, 1 + group_.holders(),
                                                    copy_.rivals.seats(), copy_.ledger());
  const Cycle settled = receipts_.settle(saved, clients_.last_write_by(saved.cycle));
  const Cycle lasting = disks < 2 ? settled : std::min(settled, receipts_.outlasts_a_host());
  const Cycle values = std::min(lasting, vouched);
  clients_.saved(values, disks, disks_needed(), receipts_.known());
  // Commands do not wait for the seats to vouch. A resume beside a silent host begins stopped.
  const Cycle stops = restarts_unasked(copy_.context) ? lasting : settled;
  if (values < stops) clients_.saved(stops, disks, UINT8_MAX, receipts_.known());
  // Only a stop that a restart overlooks could run a machine unasked.
  const auto is_no_stop = [](const Request& each) { return each.command != RunCommand::stop; };
  if (stops < settled) clients_.saved(settled, disks, UINT8_MAX, receipts_.known(), is_no_stop);
  confirm_beside_failing_disks();
}

/// Commands do not wait for disks that are known to fail. Their answers say how many have them.
void Primary::confirm_beside_failing_disks() {
  const std::uint64_t working = group_.seats() & ~copy_.planner.failing_disks();
  const Cycle patience = copy_.context.timing.scans_in(kPatienceWithDisk, 1);
  const Cycle overdue = copy_.held.cycle - std::min(copy_.held.cycle, patience);
  if (working == 0) {
    // A reset or a change of program means nothing until it is stored.
    const auto acts_at_once = [](const Request& each) {
      return each.command == RunCommand::stop || each.command == RunCommand::start ||
             each.force_command != ForceCommand::none;
    };
    clients_.saved(overdue, 0, UINT8_MAX, receipts_.known(), acts_at_once);
  } else if (group_.size() != 0 && std::has_single_bit(working)) {
    const Feed* const standby = group_.find(*Bits(working));
    const Cycle saved = standby != nullptr ? standby->saved_cycle() : copy_.saved_cycle();
    clients_.saved(std::min(saved, overdue), 1, UINT8_MAX, receipts_.known());
  }
}

void Primary::on_kept(const wire::Kept& kept) {
  receipts_.on_kept(kept);
  confirm_writes();
}

/// Whether a confirmed write may depend on the disk of a seat that has no copy.
bool Primary::has_unsaved_writes() const {
  const Cycle needed = std::min(confirmed_, copy_.storage.writes_kept_from(copy_.image));
  Cycle second_disk = 0;
  for (std::size_t place = 0; place < group_.size(); ++place) {
    second_disk = std::max(second_disk, group_.standby(place).saved_cycle());
  }
  // Of two hosts, the one that stays must do with its own.
  const bool needs_two = count_keepers(copy_.context) > 2;
  return copy_.saved_cycle() < needed || (needs_two && second_disk < needed);
}

Turn Primary::on_ack(const wire::Ack& ack, Instant arrived) {
  if (ack.epoch != copy_.epoch) return Turn::stay;
  deaf_at_ = kNever;
  // A copy that acknowledges has given up its claim, so there is nobody to wait for.
  // Nor is there if the one that bid is no rival, as it cannot finish.
  if (outbid_at_ != kNever &&
      (ack.seat == outbid_by_ || (group_.size() < 2 && copy_.rivals.first().seat != outbid_by_))) {
    outbid_at_ = arrived;
  }
  const Feed* feed = group_.find(ack.seat);
  const bool was_settled = feed == nullptr || (feed->confirmed() && !feed->owes_place());
  if (!group_.on_ack(ack, arrived)) copy_.planner.forget(ack.seat);
  if (!was_settled) {
    recruiter_.reconsider(arrived);
    if (group_.size() > 0) copy_.lone_wait.end();
  }
  if (copy_.unshared_start != Epoch::none && group_.holders() > 0 &&
      !precedes_first_scan(copy_.image, copy_.held)) {
    copy_.unshared_start = Epoch::none;
  }
  if (timed_from_ != kNever && group_.holders() > 0) {
    copy_.context.services.recovery.note_wait(arrived - std::exchange(timed_from_, kNever));
  }
  if (sends_no_full_packets(arrived)) return Turn::give_way;
  const Turn turn = proceed(arrived);
  const bool offers = turn == Turn::stay && succession_.on_ack(ack, arrived) && may_offer(arrived);
  return offers ? Turn::offer : turn;
}

/// Both standbys get only the short end of the record, however often the rest is repeated. So the
/// fault is this host's. Its claim would win, since that is short too, and it could then neither
/// fill a standby nor send large frames.
bool Primary::sends_no_full_packets(Instant now) const {
  if (group_.size() < 2 || !group_.standby(0).asks_in_vain() || !group_.standby(1).asks_in_vain())
    return false;
  // Answers that have waited in a queue ask for fragments that are on their way.
  return !copy_.context.recovers(now) && !copy_.context.services.crowding.is_on(now);
}

/// If the field has a scan that no standby has acknowledged, a standby is alive and will miss the
/// next record. With a standby missing, though, the other hosts may be silent because they are
/// down.
void Primary::defer_to_standbys() {
  const Timing& timing = copy_.context.timing;
  const auto in_step = [](const Feed& feed) { return feed.paired() && feed.in_step(); };
  const auto standbys = std::ranges::count_if(group_.feeds(), in_step);
  if (copy_.releaser.delivered() &&
      std::cmp_greater_equal(standbys, copy_.context.wanted_standbys())) {
    detector_.defer_if_cut_off(copy_.due + timing.suspicion + timing.grace + timing.stagger);
  }
}

/// A voter has promised a higher epoch to the copy at that seat.
void Primary::stand_back(SeatIndex bidder) {
  const Context& context = copy_.context;
  const Timing& timing = context.timing;
  const schedule::Paths& paths = context.services.paths;
  const Instant now = context.now();
  outbid_by_ = bidder;
  // That copy is alive and has others to go on with, while this one would run alone.
  if (group_.covers() && context.members.count() > 2 && detector_.hears_no_host(paths)) {
    return detector_.defer_if_cut_off(now + timing.suspicion + timing.grace);
  }
  const Duration wait =
      std::max(timing.claim_retry + timing.two_rounds, copy_.courtesy.wait(now, paths));
  outbid_at_ = std::min(outbid_at_, now + wait);
}

void Primary::time_answer(const wire::Answer& answer, Instant arrived) {
  const Timing& timing = copy_.context.timing;
  if (answer.needed_repeat) return cover_.note_repeat(timing);
  if (frames_ == Frames::sent && answer.asked == copy_.held.cycle &&
      !has_bit(copy_.releaser.heard(), answer.post)) {
    cover_.note_answer(timing, arrived - sent_at_);
  }
}

Turn Primary::on_answer(const wire::Answer& answer, Instant arrived) {
  if (answer.committed > copy_.epoch) return Turn::yield;
  if (recruiter_.on_answer(answer)) return Turn::stay;
  copy_.note_echo(detector_, answer, arrived);
  if (inputs_by_ != Instant::min()) {
    // By its arrival, so that the scan runs in this pass.
    if (!lacks_inputs_after_gap(copy_.context.now())) inputs_by_ = std::min(inputs_by_, arrived);
  }
  if (answer.promised > copy_.epoch) {
    // A claim would not reach a segment with no voter, so that promise would stand for ever.
    const CouplerSet voters = copy_.roster().members() | copy_.agreed.members();
    if (!has_bit(copy_.context.posts_of(voters), answer.post)) return Turn::stay;
    stand_back(wire::seat_of(answer.promised));
  } else {
    if (answer.post < wire::kFirstWitness) deaf_at_ = kNever;
    // The standby that was to send the frames may be cut from the field.
    const bool none_came = answer.needed_repeat && copy_.releaser.heard() == 0;
    if (none_came && group_.size() > 1 && sender_ != wire::kNoSeat) group_.note_failure(sender_);
    time_answer(answer, arrived);
    copy_.releaser.on_answer(answer);
    notifier_.on_answer({copy_.epoch, copy_.held.cycle}, answer);
    if (frames_ == Frames::withheld && detector_.waiting()) defer_to_standbys();
    if (group_.size() == 0 && !group_.sealed()) recruiter_.write_off_silent_heir();
    // A witness is about to be needed. On a standby's seat, one death would take a voter and a
    // rival. But a standby that leaves has to go first, or it never would.
    if (answer.post == wire::kFirstWitness + group_.seat_at(1) && group_.holders() == 2 &&
        copy_.context.members.count() == 3 && copy_.releaser.couplers_heard() == 0 &&
        !copy_.roster().has_several_witnesses() && !group_.standby(0).leaving()) {
      recruiter_.narrow_to(group_.seat_at(0), copy_.context.now());
    }
  }
  // A voter that applied this scan turns away an heir that lacks it, so that heir cannot finish.
  if (outbid_at_ != kNever && group_.size() == 0 && copy_.releaser.applied() != 0 &&
      (copy_.held.cycle != inherited_ || copy_.rivals.first().seat != outbid_by_)) {
    outbid_at_ = std::min(outbid_at_, copy_.context.now());
  }
  renew_lease();
  return secure_ ? Turn::stay : check_secure();
}

Turn Primary::on_vote(const wire::Vote& vote, Instant arrived) {
  const bool was_sealed = group_.sealed();
  group_.on_vote(vote);
  roll_call_.on_vote(vote);
  recruiter_.on_vote(vote);
  if (group_.sealed() != was_sealed) recruiter_.reconsider(arrived);
  return proceed(arrived);
}

Turn Primary::on_dismissed(Life life) {
  const Instant now = copy_.context.now();
  group_.on_dismissed(life);
  recruiter_.reconsider(now);
  return proceed(now);
}

Turn Primary::on_report(const wire::Report& report, Instant arrived) {
  copy_.learn_of(report.started);
  usher_.on_report(report);
  recruiter_.on_report(report, arrived);
  if (secure_) confirm_writes();
  return secure_ || clients_.empty() ? Turn::stay : check_secure();
}

/// If segments stay silent, looks for a better primary and for a witness before the next scan.
void Primary::repeat_frames(Instant now) {
  Releaser& releaser = copy_.releaser;
  Context& context = copy_.context;
  const std::uint32_t before = releaser.retries();
  releaser.poll(now);
  if (releaser.retries() == before || releaser.newly_silent() == 0) return;
  if (context.recovers(now) && context.services.recovery.hears_field(context.timing, now)) return;
  // After a long record there is no time to wait for a second repeat.
  const bool last_chance = before == 0 && scan_at() - now < context.timing.frame_retry * 2;
  if (before != 1 && !last_chance) return;
  review(now, true);
  const int seats = std::popcount(context.all_seats());
  if (releaser.couplers_heard() == 0 && seats > 2 && context.services.spare_effort.spend(seats)) {
    copy_.samples.probe_witnesses(copy_.held.cycle, now);
  }
}

void Primary::review(Instant now, bool urgent) {
  if (succession_.review(now, urgent)) deaf_at_ = succession_.probe_ends();
}

bool Primary::may_offer(Instant now) const {
  Devices* const devices = copy_.context.devices;
  return succession_.may_offer(now) && frames_ == Frames::sent &&
         (devices == nullptr || devices->paths.is_better(group_.seat_at(0)) ||
          devices->may_hand_over(now));
}

CouplerSet Primary::voters_heard() const {
  return copy_.samples.voters_heard_at(copy_.held.cycle, copy_.roster());
}

bool Primary::may_be_deposed() const {
  const Roster& roster = copy_.roster();
  const CouplerSet heard =
      voters_heard() | copy_.samples.voters_heard_at(copy_.held.cycle - 1, roster);
  return !group_.sealed() && roster.members() != 0 && !roster.is_majority(heard);
}

/// A silent standby is voted out between the answers to one scan and the start of the next.
Instant Primary::regroup_at() const {
  const Timing& timing = copy_.context.timing;
  const Instant since = group_.laggard_silent_since();
  if (since == kNever || frames_ != Frames::sent || !copy_.releaser.answered()) return kNever;
  const Services& services = copy_.context.services;
  const Instant from = since + services.recovery.overload();
  const Instant at = roster_waits_ ? from + timing.suspicion + timing.grace
                                   : std::max(from + timing.absence,
                                              services.crowding.next_turn(schedule::Need::other));
  // A claim that cannot win would stop the couplers that are left.
  const bool can_win = copy_.roster().is_majority(voters_heard() | roll_call_.voters());
  return at < copy_.due && can_win ? at : kNever;
}

Turn Primary::claim() {
  group_.choose_heir(outbid_by_);
  // With no voters it could win no claim. Nor can any rival, so it needs none.
  if (copy_.lacks_first_voters) {
    copy_.rivals.clear();
    copy_.ready_heir = 0;
  }
  return Turn::claim;
}

void Primary::depart(Instant now) {
  // The successor has no standby for a moment, and would skip a scan that is due then.
  const Duration margin = std::min(kLongestPairing, copy_.context.timing.period / 2);
  if (copy_.context.spec.stop_on_standby_loss && group_.size() > 1 && copy_.due < now + margin) {
    depart_at_ = now + kDepartureRetry;
    return;
  }
  succession_.choose_at_once(now);
}

Turn Primary::poll(Instant drained) {
  if (receipts_.poll(drained)) confirm_writes();
  clients_.expire(drained);
  if (drained >= tell_at_) tell_of_outputs();
  if (copy_.suspects(detector_, group_.awaited_seat(), drained, group_.covers()) ||
      drained >= std::min(outbid_at_, deaf_at_)) {
    return claim();
  }
  if (succession_.must_resign(drained)) return Turn::yield;
  // It can admit no coupler, and perhaps not pair. As a candidate it is seen to be stuck.
  const Instant stuck_since = std::min(group_.sealing_since(), held_up_since_);
  if (drained - copy_.context.timing.abandonment >= stuck_since) return claim();
  if (group_.awaited() && is_due(drained)) return scan();
  if (!group_.awaited() && alone_from_ == Instant::min()) {
    if (frames_ == Frames::early) release(drained);
    if (drained >= regroup_at() && drained < scan_at()) {
      copy_.take_turn(schedule::Need::other, drained);
      copy_.regrouped_at = drained;
      return claim();
    }
    const bool ending = should_end_run(drained);
    depart_at_ = kNever;
    if (!ending && copy_.context.departing()) depart(drained);
    if (ending && group_.size() > 1) recruiter_.narrow_to(group_.seat_at(0), drained);
    const Devices* const devices = copy_.context.devices;
    const bool is_urgent =
        may_end_run(drained) || (devices != nullptr && devices->must_halt() && may_scan(drained));
    if (is_urgent) copy_.due = std::min(copy_.due, drained);
    if (is_urgent || drained >= scan_at()) {
      copy_.releaser.give_last_chance(drained);
      return scan();
    }
  }
  if (drained >= postpone_at_) postpone(copy_.context.now());
  repeat_frames(drained);
  press_for_lease(drained);
  if (drained >= succession_.review_at()) review(drained, false);
  // First, so that a newcomer knows that it is a member when it is asked to take a copy.
  if (drained >= usher_.deadline()) usher_.poll(drained);
  recruiter_.poll(drained);
  group_.poll(drained);
  return proceed(drained);
}

Instant Primary::deadline() const {
  const Instant step = group_.awaited()                ? detector_.deadline()
                       : alone_from_ != Instant::min() ? alone_from_
                       : frames_ == Frames::early      ? own_frames_at_
                                                  : std::min({scan_at(), regroup_at(), depart_at_});
  return std::min({step, group_.deadline(), recruiter_.deadline(), copy_.releaser.deadline(),
                   succession_.deadline(), postpone_at_, outbid_at_, deaf_at_, clients_.deadline(),
                   receipts_.deadline(), usher_.deadline(), press_at_, tell_at_,
                   may_scan_ahead() ? scan_at() : kNever});
}

void Primary::describe(SeatStatus& status) const {
  const Ledger& ledger = copy_.ledger();
  // A primary that has been frozen knows nothing of its standbys until they answer again.
  const Instant long_ago = copy_.context.now() - copy_.context.timing.abandonment;
  status.cut_off = copy_.planner.cut_off();
  bool has_copy = false;
  bool lacks_reach = copy_.samples.has_restarted_witness(copy_.held.cycle, copy_.agreed);
  for (std::size_t place = 0; place < group_.size(); ++place) {
    const Feed& standby = group_.standby(place);
    status.members |= bit(standby.peer().seat);
    if (standby.heard_at() < long_ago || standby.restarted()) continue;
    if (!(group_.size() > 1 ? standby.in_step() : standby.confirmed())) continue;
    has_copy = true;
    lacks_reach = lacks_reach || standby.lacks_reach_since() != kNever;
    if (has_bit(status.cut_off, standby.peer().seat)) continue;
    (status.standby == wire::kNoSeat ? status.standby : status.second_standby) =
        standby.peer().seat;
  }
  const bool in_sync = status.standby != wire::kNoSeat;
  status.role = Role::primary;
  status.may_be_deposed = may_be_deposed();
  status.witnesses = witnesses_among(copy_.roster().members());
  const std::uint64_t copies = bit(copy_.context.spec.seat) | status.members;
  status.lacks_witness = in_sync && (lone_witness_among(copy_.roster().members()) & copies) != 0;
  if (in_sync && lacks_reach && (copy_.roster().members() & kCouplerVoters) == 0)
    status.lacks_witness = true;
  status.fault = ledger.fault();
  status.forces = ledger.force_count;
  status.writes_unsaved = has_unsaved_writes();
  const Members& members = copy_.context.members;
  status.counted = members.are_known() ? members.present() : members.all();
  status.seats_changing = members.change_live() && !usher_.is_settled();
  status.seats_to_change = copy_.context.spec.past.seats_change && !members.are_as_wanted();
  for (std::size_t coupler = 0; coupler < copy_.context.spec.io.couplers.size(); ++coupler) {
    if (copy_.image.valid_for(coupler) > 0) status.valid_couplers |= only(coupler);
  }
  if (ledger.halted()) status.safe_couplers = copy_.samples.safe_at(copy_.held.cycle);
  if (const Devices* devices = copy_.context.devices) devices->describe(ledger, status);
  const CouplerSet silent = copy_.context.edition_of(ledger).couplers & ~status.valid_couplers;
  status.outputs_unknown =
      status.outputs_unknown ||
      std::ranges::any_of(copy_.context.spec.io.devices, [&](const DeviceMap& device) {
        return has_bit(silent, device.coupler) &&
               copy_.context.spec.io.couplers[device.coupler].outputs.size > 0;
      });
  status.halts = {.by_operator = (ledger.stopped & kStoppedByOperator) != 0,
                  .fault = static_cast<bool>(ledger.fault()),
                  .inputs = (ledger.stopped & kStoppedForInputs) != 0,
                  .link = (ledger.stopped & kStoppedForLinks) != 0,
                  .standby = (ledger.stopped & kStoppedForStandby) != 0 ||
                             (!has_copy && copy_.context.spec.stop_on_standby_loss)};
  status.lacks_inputs = status.halts.inputs || status.halts.link;
  if (const Exchange* exchange = copy_.context.exchange)
    status.silent_feeds = exchange->silent_feeds();
  const bool awaits_first_inputs =
      ledger.awaits_inputs() && ledger.unrun != 0 &&
      copy_.held.cycle - ledger.run_from < copy_.context.timing.scans_in(kFirstInputsWait, 3);
  if (ledger.fault()) {
    status.state = RunState::faulted;
  } else if (first_scan_by_ != Instant::min() || (in_sync && !has_voters_) || awaits_first_inputs) {
    status.state = RunState::starting;
  } else if ((ledger.halted() && !stop_in_doubt_) || status.halts.standby) {
    status.state = RunState::stopped;
  } else {
    const bool is_cut_off = has_bit(status.cut_off, copy_.context.spec.seat);
    const bool is_protected = in_sync && !status.lacks_witness && !is_cut_off &&
                              !copy_.samples.has_restarted_couplers(copy_.held.cycle, copy_.agreed);
    status.state = is_protected ? RunState::protected_ : RunState::degraded;
  }
}

}  // namespace vplc::replica
