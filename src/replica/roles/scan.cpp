#include "replica/roles/scan.hpp"

#include "replica/calls/force_table.hpp"
#include "replica/calls/pressing.hpp"
#include "replica/devices/devices.hpp"
#include "replica/exchange/exchange.hpp"
#include "replica/io/axis_breaks.hpp"
#include "replica/io/overridden_inputs.hpp"
#include "replica/roles/long_scan.hpp"
#include "replica/roles/pace.hpp"
#include "replica/roles/time_of_day.hpp"
#include "st/halt_mark.hpp"
#include "st/kept_scan.hpp"
#include "st/task_runs.hpp"

namespace vplc::replica {
namespace {

/// Whether the program's time stands still for the periods that were missed.
bool was_lost(const Timing& timing, const ScanInput& input) {
  return timing.period * std::int64_t{input.missed} > timing.abandonment;
}

/// Raises the alarm of the coupler that has that latched bit of %I.
void note_lost_pulse(Copy& copy, const Edition& edition, std::uint32_t bit, Instant now) {
  for (const std::size_t coupler : Bits(edition.couplers & copy.context.spec.io.all())) {
    const Region inputs = copy.context.spec.io.couplers[coupler].inputs;
    if (inputs.offset <= bit / 8 && bit / 8 < inputs.end())
      copy.context.activity.note_lost_edges(coupler, now);
  }
}

/// Writes everything that the scan depends on into the image.
void take_input_image(Copy& copy, Clients& clients, const ScanOrders& orders, ScanInput& input,
                      AxisBreaks& breaks) {
  Image& image = copy.image;
  const Ledger& ledger = image.ledger();
  breaks.begin();
  CouplerSet removed = 0;
  std::optional<std::uint32_t> widened_from;
  const bool may_press = !clients.empty() || may_have_presses(image);
  if (may_press) take_up_presses(image);
  if (!clients.empty()) {
    const Context& context = copy.context;
    const Edition& before = context.edition_of(ledger);
    const auto dropped = clients.hold_changes_for_tasks(image, context.editions);
    breaks.stop_drives(clients.hold_changes_for_drives(image, context.editions), image);
    clients.queue_surplus();
    // Converting large arrays is long work, which a takeover would only begin again.
    std::optional<LongScan> long_change;
    if (context.editions.newest().id != before.id)
      context.services.platform.program_begins(long_change.emplace(copy, input.due, input.began));
    clients.change_program(image, context.editions);
    if (long_change) context.services.platform.program_ended();
    const Edition& after = context.edition_of(ledger);
    if (dropped && after.id != before.id) note_lost_pulse(copy, before, *dropped, input.began);
    if (after.inputs.size > before.inputs.size) {
      widened_from = before.inputs.size;
      image.set_unheard(image.unheard() | copy.samples.read_further(before, after));
    }
    removed = before.couplers & ~after.couplers;
    breaks.exchanged = removed | (after.couplers & ~before.couplers);
  }
  copy.samples.put_back(image);
  if (removed != 0) copy.samples.unwire(image, removed);
  Exchange* const exchange = copy.context.exchange;
  if (exchange != nullptr) exchange->recall(copy);
  input.edition = ledger.edition;
  image.set(ledger.level, copy.context.levels.next(ledger.level, copy.rivals.seats()));
  if (const Edition& newest = copy.context.editions.newest();
      newest.provenance.revision > ledger.revision && newest.id == ledger.edition) {
    image.set(ledger.revision, static_cast<std::uint32_t>(newest.provenance.revision));
    // A revision that finds the controller running has no next run in mind.
    image.set(ledger.obeyed, ledger.obeyed.with(newest.provenance.stopped_by));
  }
  // A hold that came too late for the start of this run is followed by a stop.
  if ((ledger.stopped & kStoppedByOperator) != 0) [[unlikely]]
    image.set(ledger.obeyed, ledger.obeyed.with(copy.storage.start().holds.by_operator));
  const Edition& edition = copy.context.edition_of(ledger);
  if (edition.axes) breaks.note_roster(image.roster(), orders.roster, copy.departures);
  image.set_roster(orders.roster);
  for (std::size_t seat = 0; seat < kMaxSeats; ++seat) {
    image.set(ledger.strikes[seat].last, copy.planner.strikes()[seat].last);
    image.set(ledger.strikes[seat].count, copy.planner.strikes()[seat].count);
  }
  if (orders.members) [[unlikely]]
    Ledger::put_members(ledger, *orders.members,
                        [&](auto& to, auto value) { image.set(to, value); });
  if (orders.final) image.set(ledger.final, 1);
  image.set(ledger.stopped, with_flag(ledger.stopped, kStoppedForStandby, orders.awaits_standby));
  const Devices* const devices = copy.context.devices;
  if (widened_from && devices != nullptr) devices->widen_inputs(image, *widened_from);
  const Samples::Taken taken =
      devices != nullptr ? devices->take(image, input)
                         : copy.samples.take(image, copy.held.cycle, input.missed, input.began);
  input.refreshed = taken.refreshed;
  input.valid = taken.valid;
  std::optional<std::uint32_t> late_mark;
  if (orders.hurries && !ledger.halted()) [[unlikely]]
    late_mark = st::late_mark_of(*edition.program);
  input.writes = clients.apply_writes(image, devices, input.began, late_mark);
  // A link may have passed on a part of the run that is under way.
  if (may_press || (exchange != nullptr && st::has_run_flag(image.program(), st::kMidRun))) {
    input.writes =
        clients.apply_presses(image, *copy.context.edition_of(ledger).program, input.writes);
  }
  if (exchange != nullptr) exchange->take(image, input);
  if (was_lost(copy.context.timing, input)) [[unlikely]]
    breaks.halt_all(image);
  if (edition.axes) breaks.tell(edition, copy.context, image);
  breaks.add_to(input.writes);
  copy.samples.note_differences(image);
  input.forces = force_bytes(ledger);
  input.ran = !ledger.halted();
  for (const std::size_t coupler : Bits(taken.lossy)) {
    if (input.ran) copy.context.activity.note_lost_edges(coupler, input.began);
  }
}

/// For a pulse that did not fit into a slow task's queue.
void note_full_queue(Copy& copy, const Edition& edition, Instant now) {
  std::uint32_t lost = 0;
  std::memcpy(&lost, &copy.image.program()[st::kLostPulseAt], sizeof lost);
  if (lost != 0) note_lost_pulse(copy, edition, lost - 1, now);
}

/// The program's time moves only in a scan that runs it. It takes in the periods that a takeover
/// or a stall cost, but not those in which the controller was halted or lost. A wait for a
/// standby is such a stall for as long as the outputs stay on.
void pass_time(Copy& copy, ScanInput& input, bool was_halted, const ScanOrders& orders) {
  const Timing& timing = copy.context.timing;
  const Ledger& ledger = copy.ledger();
  const Duration missed = timing.period * std::int64_t{input.missed};
  Duration paused = was_halted || was_lost(timing, input) ? missed : Duration();
  if (!input.ran) paused = missed + timing.period;
  input.holds_outputs = orders.holds_outputs && (ledger.stopped & ~kStoppedForStandby) == 0 &&
                        !ledger.fault() && ledger.final == 0 && missed <= timing.abandonment;
  if (input.holds_outputs) paused = {};
  input.time = ledger.time + timing.period + missed - paused;
  copy.image.set(ledger.time, input.time);
  if (paused != Duration()) copy.image.set(ledger.paused, ledger.paused + paused);
  if (input.ran && ledger.unrun != 0) copy.image.set(ledger.unrun, 0);
}

/// Follows about the 99th percentile, in steps so small that a stalled CPU barely moves it.
void update_allowance(Copy& copy, Duration took) {
  const Duration period = copy.context.timing.period;
  const Duration allowance = copy.scan_allowance;
  copy.scan_allowance = took > allowance ? std::min({took, allowance + period / 20, period})
                                         : std::max(took, allowance - period / 2000);
}

/// A period is missed only once the time for its outputs is a period past.
std::int64_t periods_overdue(const Copy& copy, Instant now) {
  const Timing& timing = copy.context.timing;
  return std::max<std::int64_t>(0, (now - copy.due - timing.lead) / timing.period);
}

/// Those that `due` has passed over since the held scan.
std::int64_t periods_skipped(const Copy& copy) {
  const Duration period = copy.context.timing.period;
  return copy.due > copy.beat ? (copy.due - copy.beat + period / 2) / period : 0;
}

}  // namespace

std::uint32_t periods_missed(const Copy& copy, Instant now) {
  return std::min<std::int64_t>(periods_skipped(copy) + periods_overdue(copy, now), UINT32_MAX);
}

void schedule_next_scan(Copy& copy, Instant now) {
  const Spec& spec = copy.context.spec;
  copy.due += spec.period * (periods_overdue(copy, now) + 1);
  // A takeover keeps the old primary's beat. Drift back to the planned phase on this host's clock.
  Duration off = (copy.due.time_since_epoch() - spec.phase) % spec.period;
  if (off < Duration()) off += spec.period;
  if (off > spec.period / 2) off -= spec.period;
  copy.due -= std::clamp(off, -spec.period / 100, spec.period / 100);
}

std::optional<Record> run_scan(Copy& copy, Clients& clients, const ScanOrders& orders,
                               Instant now) {
  Context& context = copy.context;
  Image& image = copy.image;
  const Ledger& ledger = image.ledger();
  image.settle();
  if (!copy.audit(false)) return std::nullopt;

  ScanInput input{{.scan = {copy.epoch, copy.held.cycle + 1},
                   .previous = copy.held,
                   .missed = periods_missed(copy, now),
                   .due = copy.due - context.timing.period * periods_skipped(copy),
                   .began = now},
                  context.spec.id};
  input.sampled = std::span(ledger.sampled).first(context.spec.io.segments.size());
  const Instant due = copy.due;
  schedule_next_scan(copy, now);
  copy.beat = copy.due;
  const bool was_halted = ledger.halted();
  AxisBreaks breaks;
  if (context.devices != nullptr) context.devices->begin_scan(image, input, orders.joining);
  take_input_image(copy, clients, orders, input, breaks);
  pass_time(copy, input, was_halted, orders);
  const Edition& edition = context.edition_of(ledger);
  const st::Program& program = *edition.program;
  if (edition.reads_calendar && input.ran) input.calendar = take_time_of_day(copy);
  // A program may write to its own inputs, so a recorder gets them as they were before.
  if (context.services.observer != nullptr) {
    const ByteView inputs = image.without_final_zeros(program.inputs());
    copy_bytes(inputs, copy.record_buffer.data());
    input.inputs = {copy.record_buffer.data(), inputs.size()};
  }

  hold_forces(image);
  LongScan long_scan(copy, input.due, now);
  context.services.platform.program_begins(long_scan);
  st::Fault fault{};
  if (input.ran) {
    if (edition.has_slow_tasks)
      drop_overridden_pulses(program, context.spec.io, edition.couplers & ~input.valid,
                             input.forces, image.program());
    fault = program.scan(image.program().data(), input.time, image.program_marks());
  } else if (context.exchange != nullptr) {
    fault = context.exchange->rehearse(image);
  }
  context.services.platform.program_ended();
  input.is_kept = fault && input.ran && st::keeps_faulted_scan(program, image.program());
  if (!program.marks_writes() || input.is_kept)
    image.mark({0, static_cast<std::uint32_t>(image.program().size())});
  if (fault) {
    if (!input.is_kept) {
      // Half a scan would leave retained values that belong to no scan at all.
      image.undo();
      take_input_image(copy, clients, orders, input, breaks);
      input.ran = false;
      input.calendar.reset();
      pass_time(copy, input, was_halted, orders);
    }
    image.set(ledger.fault_kind, fault.kind);
    image.set(ledger.fault_site, fault.site);
    image.set(ledger.stop_mark, stop_mark_from(ledger.stop_mark ^ now.time_since_epoch().count()));
    input.ran = false;
    context.note(Milestone::faulted, copy.epoch, input.scan.cycle);
  }
  if (!input.ran && st::pass_over_scan(image.program())) image.mark({0, st::kLineBytes});
  if (st::Presses::any_in(image.program())) advance_presses(image, program, input.ran);
  if (!clients.empty()) clients.follow_presses(image, input.scan.cycle, input.ran);
  if (edition.has_slow_tasks && input.ran) note_full_queue(copy, edition, now);
  if (input.ran && st::has_run_flag(image.program(), st::kOverran)) [[unlikely]] {
    context.activity.overran_at = now;
    context.activity.overrun_task = st::overrun_task(program, image.program());
  }
  hold_forces(image);
  copy.samples.note_differences(image);
  if (context.exchange != nullptr) context.exchange->note_differences(image, input);
  if (context.devices != nullptr) context.devices->end_scan(image, input);
  if (!context.follows(ledger) || ledger.former_period_us != 0) [[unlikely]]
    change_pace(copy, input.due + context.timing.period * std::int64_t{input.missed}, now);
  input.ended = context.now();
  update_allowance(copy, input.ended - now);
  if (context.services.observer != nullptr) context.services.observer->scanned(input);
  ++context.services.counters.scans;
  context.services.counters.missed_periods += input.missed;
  context.activity.scan_ns += (input.ended - now).count();
  context.activity.changes += input.writes.size();

  copy.taping.annotate(copy, orders.follows_secure);
  Record record{image.capture(input.scan.cycle, copy.record_buffer), copy.held};
  if (context.spec.ship_whole_image) record = {image.encode_since({}, copy.record_buffer), {}};
  record.ready_by = due + (input.ended - now);
  copy.fallback = copy.held;
  copy.advance(input.scan);
  copy.taping.record(copy, record.changes, record.from, now);
  copy.planner.set_time(ledger.clock());
  clients.joined(input.scan, copy.due);
  return record;
}

}  // namespace vplc::replica
