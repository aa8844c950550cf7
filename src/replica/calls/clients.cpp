#include "replica/calls/clients.hpp"

#include <algorithm>
#include <utility>

#include "replica/calls/anchor.hpp"
#include "replica/calls/force_table.hpp"
#include "replica/calls/pressing.hpp"
#include "replica/calls/stop_rules.hpp"
#include "replica/devices/devices.hpp"
#include "replica/roles/copy.hpp"
#include "st/task_queues.hpp"
#include "st/task_runs.hpp"
#include "wire/patch.hpp"
#include "wire/reset_message.hpp"

namespace vplc::replica {

namespace {

using MaybeOutcome = std::optional<Outcome>;

bool fits(const Request& request, const Ledger& ledger) {
  if (request.change) return request.change->to == ledger.edition;
  return request.edition == 0 || request.edition == ledger.edition;
}

bool can_change(const Request& request, const Ledger& ledger, const Edition& newest) {
  if (!request.change || request.edition != ledger.edition) return false;
  // Each force names a place in the present program.
  if (!std::ranges::equal(request.forces, ledger.active_forces())) return false;
  // A change that a later revision has overtaken is not made.
  return request.change->to == newest.id && newest.id != ledger.edition;
}

/// For a request that `can_change`.
bool would_drop_a_stop(const Request& request, const Ledger& ledger, const Editions& editions) {
  return drops_a_stop(ledger, *editions.find(ledger.edition)->program, *editions.newest().program,
                      request.change->plan);
}

/// Commands, forces and deploys must work however few copies are left.
bool writes_values(const Request& request) {
  return request.kind == Request::Kind::write && request.command == RunCommand::none &&
         request.force_command == ForceCommand::none && !request.bytes.empty();
}

bool is_repeat(const Request& request, const Ledger& ledger) {
  return find_write(ledger, request.id) != nullptr;
}

bool is_forced(st::Button button, const Ledger& ledger) {
  return std::ranges::any_of(ledger.active_forces(), [&](const Force& force) {
    return force.holds(button.offset(), button.mask());
  });
}

/// For a write that is no repeat.
MaybeOutcome refusal_of(const Request& request, Image& image) {
  const Ledger& ledger = image.ledger();
  const auto shares_id = [&](std::uint64_t id) { return ((id ^ request.id) & kClientIdMask) == 0; };
  if (std::ranges::any_of(ledger.writes, shares_id)) return Outcome::id_in_use;
  if (request.anchor && !has_anchor(ledger, *request.anchor)) return Outcome::forgotten;
  if (is_overtaken(request, image)) return Outcome::overtaken;
  if (request.command == RunCommand::start && ledger.fault()) return Outcome::faulted;
  if (ledger.halted() && !presses_only_stops(request)) return Outcome::not_running;
  if (std::ranges::any_of(request.presses,
                          [&](st::Button each) { return is_forced(each, ledger); }))
    return Outcome::forced;
  return std::nullopt;
}

/// Adds a whole turn of the ring to the count of writes, which brings no id nearer to being
/// forgotten.
void save_at_once(Image& image) {
  const Ledger& ledger = image.ledger();
  image.set(ledger.write_count, ledger.write_count + ledger.writes.size());
}

/// A restored timer must not count the time for which its restore has waited.
void advance_moments(Request& request, Duration now) {
  const Duration waited = now - std::exchange(request.time, now);
  for (const std::uint32_t at : request.moments) {
    std::uint64_t moment = 0;
    std::memcpy(&moment, &request.bytes[at], sizeof moment);
    moment += waited.count();
    std::memcpy(&request.bytes[at], &moment, sizeof moment);
  }
}

/// A pulse to a stop value ends with another value, which must not undo a stop that came after it
/// was sent. So its tag then keeps the value that it has.
void keep_stopped_tags(Request& request, Image& image) {
  if (!request.stop_mark || request.stop_mark == image.ledger().stop_mark) return;
  for (const st::Button button : request.presses) {
    for (wire::Reader reader(request.bytes); button.momentary == 0 && reader.more();) {
      wire::Patch patch;
      reader(patch);
      if (patch.offset != button.offset() || patch.bytes.empty()) continue;
      std::uint8_t& byte = request.bytes[patch.bytes.data() - request.bytes.data()];
      byte ^= (byte ^ image.program()[patch.offset]) & button.mask();
    }
  }
}

void copy_regions(Image& image, std::span<const Region> regions, std::uint8_t* into) {
  for (const Region region : regions) {
    copy_bytes(image.program().subspan(region.offset, region.size), into);
    into += region.size;
  }
}

void take_sample(Image& image, Sampling& sampling, std::uint8_t* into) {
  copy_regions(image, sampling.regions, into);
  for (const std::size_t coupler : Bits(sampling.silent_couplers)) {
    if (image.valid_for(coupler) > 0) sampling.silent_couplers &= ~only(coupler);
  }
  sampling.halted = image.ledger().halted() || image.ledger().unrun != 0;
  sampling.waits = image.ledger().awaits_inputs();
  sampling.faulted = static_cast<bool>(image.ledger().fault());
}

}  // namespace

void Clients::finish_where(auto&& outcome_of) {
  std::size_t kept = 0;
  for (Entry& entry : entries()) {
    if (const MaybeOutcome outcome = outcome_of(entry)) {
      entry.request->finish(*outcome);
    } else {
      entries_[kept++] = entry;
    }
  }
  count_ = kept;
}

Clients::~Clients() {
  finish_where([](Entry& /*entry*/) { return Outcome::not_primary; });
}

void Clients::submit(Request& request) {
  const auto is_alike = [&](const Entry& entry) {
    return entry.request->sampling.has_value() == request.sampling.has_value() &&
           entry.request->may_queue == request.may_queue;
  };
  const std::size_t room = request.sampling         ? kRoomForSamples
                           : request.may_queue      ? kMostQueuedWrites
                           : request.is_only_stop() ? kMostWaiting + kRoomForStops
                                                    : kMostWaiting;
  if (std::cmp_greater_equal(std::ranges::count_if(entries(), is_alike), room))
    return request.finish(Outcome::busy);
  // A panel has no time to draw another ticket for its stop.
  if (request.ticket && !order_.admit(request.place, *request.ticket) &&
      !(request.panel && request.is_only_stop()))
    return request.finish(Outcome::passed);
  entries_[count_++] = {.request = &request, .queues = request.may_queue};
}

bool Clients::hold_changes(const Ledger& ledger, const Edition& newest, Hold hold, Instant now) {
  bool any = false;
  for (Entry& entry : entries()) {
    if (entry.stage > Stage::waiting) continue;
    entry.stage = Stage::waiting;
    if (!can_change(*entry.request, ledger, newest)) continue;
    any = true;
    entry.held_until = std::min(entry.held_until, now + (entry.request->deadline - now) / 2);
    if (hold == Hold::to_its_end || (hold != Hold::no && now < entry.held_until))
      entry.stage = Stage::held;
  }
  return any;
}

bool Clients::hold_for_runs(Image& image, const Edition& newest) {
  bool any = false;
  // The scan after a fault gives the run up. Only then does a change undo it.
  const bool has_faulted_run =
      image.ledger().fault() && st::has_run_flag(image.program(), st::kMidRun);
  for (Entry& entry : entries()) {
    Request& request = *entry.request;
    if (entry.stage != Stage::waiting) continue;
    if (request.kind == Request::Kind::read) {
      any = any || request.between_runs;  // It gets the image as the scan leaves it.
    } else if ((request.between_runs || can_change(request, image.ledger(), newest)) &&
               (has_faulted_run || has_run_to_end(image))) {
      entry.stage = Stage::held;
      any = request.has_met_a_run = true;
    }
  }
  return any;
}

void Clients::refuse_values(Image& image) {
  finish_where([&](Entry& entry) -> MaybeOutcome {
    Request& request = *entry.request;
    if (entry.stage == Stage::waiting)
      entry.is_alone = request.is_only_stop() || request.needs_no_standby;
    if (entry.stage != Stage::waiting || !writes_values(request) || entry.is_alone ||
        is_repeat(request, image.ledger()) || refusal_of(request, image)) {
      return std::nullopt;
    }
    return Outcome::no_standby;
  });
}

void Clients::pass_on_resets(Copy& copy, Instant now) {
  Context& context = copy.context;
  for (Entry& entry : entries()) {
    Request& request = *entry.request;
    if (entry.stage != Stage::waiting || !request.reset) continue;
    if (!is_repeat(request, copy.ledger()) && refusal_of(request, copy.image)) continue;
    LockReset& reset = *request.reset;
    reset.still_locked = reset.devices & ~copy.samples.released_at(copy.held.cycle);
    const bool is_of_this_run = reset.seen.cycle > copy.ledger().run_from &&
                                reset.seen <= ScanId{copy.epoch, copy.held.cycle};
    entry.held_until = std::min(entry.held_until, now + (request.deadline - now) / 2);
    if (reset.still_locked == 0 || !is_of_this_run || now >= entry.held_until) continue;
    for (const wire::PostIndex post : Bits(context.posts_of(reset.still_locked))) {
      const auto named =
          static_cast<wire::CouplerMask>(pack_bits(reset.still_locked, context.voters_at(post)));
      context.to_posts(
          bit(post), wire::Reset{named, reset.seen, copy.held.cycle + 1, copy.ledger().clocks[post],
                                 copy.ledger().sampled[post]});
    }
    entry.stage = Stage::held;
    request.enter_by = kNever;  // It has been begun.
  }
}

std::optional<std::uint32_t> Clients::hold_changes_for_tasks(Image& image,
                                                             const Editions& editions) {
  // Pulses come faster than their task runs, so that queue would never be empty.
  constexpr std::uint8_t kNearlyFull = 250;
  const Ledger& ledger = image.ledger();
  std::optional<std::uint32_t> dropped;
  for (Entry& entry : entries()) {
    const Request& request = *entry.request;
    if (entry.stage != Stage::waiting || !can_change(request, ledger, editions.newest())) continue;
    bool waits =
        ledger.presses.has(Press::Phase::held) || would_drop_a_stop(request, ledger, editions);
    std::optional<std::uint32_t> bit;
    for (const st::TaskQueue& queue : st::task_queues(*editions.find(ledger.edition)->program)) {
      const std::uint8_t edges = image.program()[queue.edges_at];
      if (edges == 0 || request.change->plan.follow_bit(8 * queue.edges_at)) continue;
      waits = waits || edges < kNearlyFull;
      bit = queue.bit;
    }
    if (waits && !ledger.halted()) {
      entry.stage = Stage::held;
    } else {
      dropped = bit;
    }
  }
  return dropped;
}

std::span<const st::LeftDrive> Clients::hold_changes_for_drives(const Image& image,
                                                                const Editions& editions) {
  const Ledger& ledger = image.ledger();
  const ByteView variables = image.state().subspan(kLedgerBytes);
  std::span<const st::LeftDrive> drives;
  for (Entry& entry : entries()) {
    const Request& request = *entry.request;
    if (entry.stage != Stage::waiting || ledger.halted() ||
        !can_change(request, ledger, editions.newest()))
      continue;
    const st::CarryPlan& plan = request.change->plan;
    const auto may_move = [&](const st::LeftDrive& drive) { return drive.may_move(variables); };
    // A change that is about to be refused must stop nothing.
    if (std::ranges::none_of(plan.left_drives(), may_move) ||
        plan.step_in_the_way(variables, /*is_stopped=*/false, /*is_faulted=*/false) != nullptr)
      continue;
    entry.stage = Stage::held;
    drives = plan.left_drives();
  }
  return drives;
}

void Clients::queue_surplus() {
  const auto enters = [](const Entry& entry) {
    return entry.stage == Stage::waiting && entry.request->kind == Request::Kind::write;
  };
  // With more, a takeover that undoes this scan could take an anchor with it.
  static_assert(kAnchorDepth <= kMostWaiting);
  std::size_t count = std::ranges::count_if(
      entries(), [&](const Entry& entry) { return enters(entry) && !entry.queues; });
  for (Entry& entry : entries()) {
    if (!enters(entry)) continue;
    const Request& request = *entry.request;
    const auto is_ahead = [&](const Entry& earlier) {
      return earlier.stage == Stage::queued && share_a_place(earlier.request->place, request.place);
    };
    // Only a stop gets ahead of a write to its place.
    const bool stops = request.intent.stops || (request.panel && request.panel->stops);
    if (!entry.queues && count > kAnchorDepth && !stops)
      entry.queues = std::any_of(entries_.data(), &entry, is_ahead);
    if (entry.queues && ++count > kAnchorDepth) entry.stage = Stage::queued;
  }
  finish_where([&](Entry& entry) -> MaybeOutcome {
    const auto passes = [&](const Entry& later) {
      return enters(later) && share_a_place(later.request->place, entry.request->place) &&
             wire::share_a_bit(entry.request->bytes, later.request->bytes);
    };
    const bool is_passed =
        entry.stage == Stage::queued && std::any_of(&entry, entries_.data() + count_, passes);
    return is_passed ? MaybeOutcome(Outcome::passed) : std::nullopt;
  });
}

void Clients::change_program(Image& image, const Editions& editions) {
  const Ledger& ledger = image.ledger();
  for (Entry& entry : entries()) {
    Request& request = *entry.request;
    if (entry.stage != Stage::waiting || !can_change(request, ledger, editions.newest())) continue;
    if (would_drop_a_stop(request, ledger, editions)) {
      entry.refusal = Outcome::not_running;
      continue;
    }
    request.change->active_step = request.change->plan.step_in_the_way(
        image.program(), (ledger.stopped & kStoppedByOperator) != 0,
        static_cast<bool>(ledger.fault()));
    if (request.change->active_step != nullptr) continue;
    const Edition& before = *editions.find(ledger.edition);
    image.set_unheard((image.unheard() | ~before.couplers) & editions.newest().couplers);
    image.change_program(editions.newest(), request.change->plan);
    carry_presses(image, *before.program, *editions.newest().program, request.change->plan);
    order_.forget_places();
    values_.forget_places();
    for (std::size_t at = 0; at < ledger.force_count; ++at)
      image.set(ledger.forces[at], request.carried_forces[at]);
    image.set(ledger.fault_site, UINT32_MAX);  // It names a place in the old program.
    break;
  }
  // This looks at other entries, which `finish_where` does not allow.
  for (Entry& entry : entries()) {
    if (entry.stage == Stage::waiting && undoes_too_much(*entry.request, image, editions))
      entry.refusal = Outcome::not_primary;
  }
  finish_where([&](Entry& entry) -> MaybeOutcome {
    const bool stale = entry.stage == Stage::waiting &&
                       (!fits(*entry.request, ledger) || entry.refusal == Outcome::not_primary);
    const std::optional<ProgramChange>& change = entry.request->change;
    if (stale && change && entry.refusal) return entry.refusal;
    if (stale && change && change->active_step != nullptr) return Outcome::step_active;
    return stale ? MaybeOutcome(Outcome::not_primary) : std::nullopt;
  });
}

bool Clients::undoes_too_much(const Request& request, Image& image,
                              const Editions& editions) const {
  const Ledger& ledger = image.ledger();
  if (request.command != RunCommand::run || is_repeat(request, ledger)) return false;
  for (const st::RunCopy& copy : st::run_copies_of(*editions.find(ledger.edition)->program)) {
    // A resume clears the mark of each copy that it has taken values from.
    const auto clears_mark = [&](const wire::Patch& patch) {
      return copy.offset - patch.offset < patch.bytes.size();
    };
    const auto writes_there = [&](const Entry& other) {
      return other.stage == Stage::waiting && writes_values(*other.request) &&
             writes_variable_of(copy, other.request->bytes);
    };
    if (wire::any_patch(request.bytes, clears_mark) &&
        (!ledger.fault() || image.program()[copy.offset] != st::RunCopy::usable ||
         std::ranges::any_of(entries(), writes_there)))
      return true;
  }
  return false;
}

MaybeOutcome Clients::judge(Request& request, Image& image, Instant now, bool winds_down) {
  if (const MaybeOutcome refusal = refusal_of(request, image)) return refusal;
  if (request.intent.watched != nullptr) values_.watch(request.intent.watched);
  // Long runs wind down only once no press is under way.
  if (!request.presses.empty() &&
      (!has_room_for(request, image.ledger()) || (winds_down && !presses_only_stops(request))))
    return Outcome::not_yet;
  if (values_.must_wait(request, image.program(), now)) {
    request.missed_write = values_.would_wait_too_long(request, image.program(), now);
    return request.missed_write ? Outcome::overtaken : Outcome::not_yet;
  }
  if (!request.panel || request.is_only_stop()) return std::nullopt;
  const bool changes =
      !request.presses.empty() || !wire::change_nothing(request.bytes, image.program());
  request.missed_write = changes && values_.may_undo_another(*request.panel, request.bytes);
  if (!request.missed_write) return std::nullopt;
  values_.note_refused(*request.panel, request.bytes, now);
  return Outcome::overtaken;
}

ByteView Clients::make(Request& request, Image& image, Instant now) {
  const Ledger& ledger = image.ledger();
  const bool presses_stop =
      std::ranges::any_of(request.presses, [](st::Button each) { return each.stops != 0; });
  const bool stops = presses_stop || (request.intent.stops &&
                                      !values_.has_only_idle_stops(request, image.program(), now));
  if (stops) end_starts(image);
  keep_stopped_tags(request, image);
  if (request.force_command == ForceCommand::set) end_presses_under(request.force_entry, image);
  const PressMark mark = add_presses(request, image);
  advance_moments(request, ledger.time);
  // Any change of the count makes every copy save this scan at once.
  image.set(ledger.write_count, ledger.write_count + 1);
  image.set(ledger.writes[ledger.write_count % ledger.writes.size()], with_mark(request.id, mark));
  // Of two starts at once, the second finds the program running, and must leave it alone.
  const bool is_idle =
      request.command == RunCommand::start && (ledger.stopped & kStoppedByOperator) == 0;
  const ByteView patches = is_idle ? ByteView() : ByteView(request.bytes);
  values_.note_made(request, image.program(), now);
  // A stop that finds the machine running is no idle button.
  if (request.panel && request.panel->idle)
    request.panel->idle = !presses_stop && wire::change_nothing(patches, image.program());
  wire::apply_patches(patches, image.program(), [&](Region region) { image.mark(region); });
  request.replaced_mark = ledger.stop_mark;
  request.replaced_by = std::min(image.write_dates().of_stop(ledger), now);
  obey(request, stops, image);
  if (stops) request.made_mark = ledger.stop_mark;
  return patches;
}

std::span<const ByteView> Clients::apply_writes(Image& image, const Devices* devices, Instant now,
                                                std::optional<std::uint32_t> late_mark) {
  const Ledger& ledger = image.ledger();
  std::size_t applied = 0;
  // A backup keeps no operator waiting.
  const bool winds_down = runs_.awaits_rest() && (runs_.is_ending() || holds_a_change());
  if (const ByteView patch = runs_.steer(image, late_mark); !patch.empty())
    applied_[applied++] = patch;
  for (Entry& entry : entries()) {
    Request& request = *entry.request;
    if (entry.stage != Stage::waiting || request.kind != Request::Kind::write) continue;
    request.repeated = is_repeat(request, ledger);
    request.began_run = request.repeated && ledger.resumed_by == request.id;
    entry.refusal = request.repeated ? std::nullopt : judge(request, image, now, winds_down);
    entry.is_pressing = !entry.refusal && !request.presses.empty();
    if (entry.refusal) continue;
    if (request.reset && devices != nullptr) devices->reset(image, *request.reset);
    if (!request.repeated && request.force_command != ForceCommand::none) {
      request.force_refused = !change_forces(image, request.force_command, request.force_entry);
    }
    if (request.repeated || request.force_refused) {
      join_presses(request, ledger);
      save_at_once(image);
    } else {
      applied_[applied++] = make(request, image, now);
    }
  }
  return {applied_.data(), applied};
}

std::span<const ByteView> Clients::apply_presses(Image& image, const st::Program& program,
                                                 std::span<const ByteView> writes) {
  std::size_t applied = writes.size();
  for (const ByteView patches :
       {runs_.spoil_copies(image, program, writes), show_presses(image, program, press_patches_)}) {
    if (!patches.empty()) applied_[applied++] = patches;
  }
  return {applied_.data(), applied};
}

void Clients::follow_presses(Image& image, Cycle cycle, bool ran) {
  const Ledger& ledger = image.ledger();
  for (Entry& entry : entries()) {
    if (!entry.is_pressing) continue;
    const PressFate fate = fate_of(*entry.request, ledger);
    entry.is_pressing = ran && fate == PressFate::under_way;
    if (entry.is_pressing) continue;
    // Only a stop is still under way in a halt. A primary of 0.8.0 would not keep it for good.
    if (fate == PressFate::cut_short ||
        (fate == PressFate::under_way && ledger.level < Level::k0_9)) {
      entry.refusal = Outcome::press_cut_short;
    } else if (entry.stage == Stage::in_scan) {
      // What the tasks have made of the press must be on the disks too.
      entry.cycle = cycle;
      save_at_once(image);
    }
  }
}

void Clients::obey(const Request& request, bool stops, Image& image) const {
  const Ledger& ledger = image.ledger();
  // A stop that a takeover has undone gets another mark when it is repeated.
  const std::uint32_t mark = stop_mark_from(request.id ^ began_.time_since_epoch().count());
  if (request.panel) note_panel(*request.panel, mark, stops, image);
  if (stops || request.command == RunCommand::stop) image.set(ledger.stop_mark, mark);
  if (request.command == RunCommand::none) return;
  if (request.command == RunCommand::run) return image.set(ledger.fault_kind, st::FaultKind::none);
  image.set(ledger.stopped,
            with_flag(ledger.stopped, kStoppedByOperator, request.command == RunCommand::stop));
}

void Clients::joined(ScanId scan, Instant next_due) {
  for (Entry& entry : entries()) {
    if (entry.stage == Stage::queued) {
      entry.stage = Stage::waiting;
      continue;
    }
    if (entry.stage != Stage::waiting) continue;
    entry.stage = Stage::in_scan;
    entry.cycle = scan.cycle;
    entry.request->scan = scan;
    if (entry.request->sampling) entry.request->sampling->next_due = next_due;
  }
}

void Clients::secured(Image& image, ScanId scan, std::uint8_t copies) {
  finish_where([&](Entry& entry) -> MaybeOutcome {
    if (entry.stage != Stage::in_scan || entry.is_pressing) return std::nullopt;
    if (entry.refusal) return entry.refusal;
    Request& request = *entry.request;
    if (request.kind == Request::Kind::read && request.between_runs && !image.ledger().halted() &&
        has_run_to_end(image)) {
      entry.stage = Stage::waiting;
      request.has_met_a_run = true;
      return std::nullopt;
    }
    entry.stage = Stage::secure;
    if (request.repeated) request.first_entered = image.write_dates().of(request.id);
    if (request.kind != Request::Kind::read) return std::nullopt;
    if (!fits(request, image.ledger())) return Outcome::not_primary;
    request.scan = scan;
    request.time = image.ledger().time;
    request.copies = copies;
    copy_bytes(image.program().subspan(request.region.offset, request.region.size),
               request.bytes.data());
    copy_regions(image, request.more_regions, request.bytes.data() + request.region.size);
    if (request.sampling) take_sample(image, *request.sampling, request.bytes.data());
    request.forces.resize(std::min<std::size_t>(request.forces.size(), image.ledger().force_count));
    std::copy_n(image.ledger().forces.begin(), request.forces.size(), request.forces.begin());
    return Outcome::done;
  });
}

void Clients::saved(Cycle cycle, std::uint8_t copies, std::uint8_t needed, Cycle known,
                    bool (*only)(const Request&)) {
  finish_where([&](Entry& entry) -> MaybeOutcome {
    if (entry.stage != Stage::secure || entry.cycle > cycle) return std::nullopt;
    if (only != nullptr && !only(*entry.request)) return std::nullopt;
    if (copies < needed && writes_values(*entry.request) && !(entry.is_alone && copies == 1))
      return std::nullopt;
    entry.request->copies = copies;
    entry.request->lacks_receipt = entry.cycle > known;
    return Outcome::done;
  });
}

void Clients::expire(Instant now) {
  finish_where([&](Entry& entry) -> MaybeOutcome {
    if (entry.stage <= Stage::waiting && now > entry.request->enter_by) return Outcome::expired;
    if (now < entry.request->deadline) return std::nullopt;
    return entry.stage == Stage::secure ? Outcome::not_saved : Outcome::timed_out;
  });
}

bool Clients::holds_a_change() const {
  return std::ranges::count(entries(), Stage::held, &Entry::stage) > 0;
}

bool Clients::want_secure_scan() const {
  return std::ranges::any_of(entries(),
                             [](const Entry& entry) { return entry.stage != Stage::secure; });
}

Cycle Clients::last_write_by(Cycle cycle) const {
  Cycle last = 0;
  for (const Entry& entry : entries()) {
    if (entry.stage == Stage::secure && entry.cycle <= cycle) last = std::max(last, entry.cycle);
  }
  return last;
}

Instant Clients::deadline() const {
  Instant first = kNever;
  for (const Entry& entry : entries()) first = std::min(first, entry.request->deadline);
  return first;
}

}  // namespace vplc::replica
