#include "replica/devices/devices.hpp"

#include "replica/devices/output_times.hpp"
#include "replica/io/inputs.hpp"

namespace vplc::replica {
namespace {

using device::Writing;
using What = DeviceEvent::What;
using Word = wire::DeviceWord::What;

const DeviceReport kNoReport;
constexpr Duration kLookWhileEnding = 5ms;
/// For so long a run's end waits for safe values, and a removed device that is silent is tried.
constexpr Duration kLastAttempt = 10s;
/// A request times out after a second. Nothing waits for a device that misses the next one too.
constexpr Duration kSecondTry = 2s;
/// A seat that is about to exit says so many times in this.
constexpr Duration kLongestPause = 500ms;
/// A change that has waited in vain is tried again within this.
constexpr Duration kBetweenChanges = 5s;
/// As at a coupler, pulses outlast a wait for inputs of this much more than the `watchdog`.
constexpr Duration kLongestLatchedWait = 1s;
/// Ledger::valid_for counts these. Each change of primary costs a device up to one of them.
constexpr int kStepsPerPeriod = 8;
/// Only a lease lets a host answer for an adapter's moving address. So a controller whose every
/// scan is too late for one trips its adapters after this, and not whenever they next ask.
constexpr Duration kLongestLateness = 1s;
/// Fewer may be a stall.
constexpr int kOverrunsToHalt = 3;
/// A bit of DeviceRecord::may_be_on, for one of Provenance::self_stopping. A host that has started
/// since the device was removed has no other way to know that.
constexpr std::uint8_t kStopsItself = 2;

std::uint16_t steps_until(Instant time, Instant from, const Context& context) {
  return std::clamp<std::int64_t>((time - from) / (context.spec.period / kStepsPerPeriod) + 1, 1,
                                  UINT16_MAX);
}

/// The other numbers that the device has had, or has got since it was removed.
CouplerSet twins_of(const IoMap& io, const DeviceMap& device) {
  CouplerSet twins = 0;
  for (const DeviceMap& other : io.devices) {
    const bool is_same_station =
        device.profinet && other.profinet && device.profinet->name == other.profinet->name;
    if (is_same_station || (device.address.port != 0 && device.is_same_unit(other)))
      twins |= only(other.coupler);
  }
  return twins & ~only(device.coupler);
}

}  // namespace

Devices::Devices(Context& context)
    : context_(context),
      port_(context.services.platform.open_devices(context.spec)),
      lease_(context.spec.period) {
  reserve();
}

void Devices::reserve() {
  const IoMap& io = context_.spec.io;
  if (orders_.io && orders_.io->couplers == io.couplers) return;
  orders_.io = std::make_shared<IoMap>(io);
  orders_.has_only_adapters = std::ranges::all_of(io.devices, &DeviceMap::is_cyclic);
  tells_of_outputs_ = replica::tells_of_outputs(context_.timing, io);
  for (const CouplerMap& map : std::span(io.couplers).subspan(seen_.size())) {
    seen_.push_back({&kNoReport});
    orders_.devices.push_back({{.outputs = Bytes(map.outputs.size),
                                .watchdog = map.watchdog,
                                .lease_length = Lease::length(orders_.period)}});
  }
  for (const DeviceMap& device : io.devices) {
    orders_.devices[device.coupler].twins = twins_of(io, device);
    if (device.enip && device.enip->multicast) multicast_ |= only(device.coupler);
  }
}

void Devices::follow_settings() {
  const IoMap& io = context_.spec.io;
  lease_.set_period(context_.spec.period, context_.pace_of_leases());
  orders_.period = context_.pace();
  tells_of_outputs_ = replica::tells_of_outputs(context_.timing, io);
  orders_.io = std::make_shared<IoMap>(io);
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    device::Orders& orders = orders_.devices[number].orders;
    const Duration watchdog = io.couplers[number].watchdog;
    // It counts from the last reading.
    if (seen_[number].stale_at != Instant::min() &&
        (has_bit(valid_, number) || watchdog < orders.watchdog))
      seen_[number].stale_at += watchdog - orders.watchdog;
    orders.watchdog = watchdog;
    orders.poll = io.device_of(number)->poll;
    orders.lease_length = Lease::length(orders_.period);
  }
}

void Devices::recount(Image& image, Instant began) const {
  for (const std::size_t number : Bits(valid_))
    image.set(image.valid_for(number), steps_until(seen_[number].stale_at, began, context_));
}

void Devices::inherit(const Image& image, const ScanFacts& scan) {
  const IoMap& io = context_.spec.io;
  const Duration period = context_.spec.period;
  valid_ = deferred_ = neighbours_ = 0;
  CouplerSet overheard = 0;
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    // The scan before began no sooner than a period before this was due, and rounded up.
    seen_[number] = {.stale_at = scan.due - period +
                                 period / kStepsPerPeriod * (image.valid_for(number) - 1)};
    // One that has just been removed may still be owed its safe values.
    if (!has_bit(in_use_, number))
      seen_[number].stale_at = scan.began + io.couplers[number].watchdog;
    if (image.valid_for(number) > 0) valid_ |= only(number);
    if (image.ledger().devices[number].was_dark != 0) suspected_ |= only(number);
    if (device::group_in(image.ledger().devices[number].memory) != 0) overheard |= only(number);
  }
  for (const std::size_t silent : Bits(in_use_ & ~valid_)) {
    for (const std::size_t other : Bits(valid_)) {
      if (io.device_of(silent)->address != io.device_of(other)->address) continue;
      deferred_ |= only(silent);
      neighbours_ |= only(other);
    }
  }
  // Pulses outlast a wait for inputs.
  const bool keeps_pulses = !was_halted_ || image.ledger().awaits_inputs();
  late_edges_.expect(keeps_pulses ? latching() : 0, overheard, scan.previous, scan.began);
}

CouplerSet Devices::latching() const {
  CouplerSet devices = 0;
  for (const std::size_t number : Bits(valid_)) {
    if (!context_.spec.io.couplers[number].latched_bits.empty()) devices |= only(number);
  }
  return devices;
}

EdgeCounts Devices::Seen::new_edges() const {
  EdgeCounts counts{};
  std::ranges::transform(report->edges, edges, counts.begin(), std::minus{});
  return counts;
}

void Devices::begin_scan(const Image& image, const ScanFacts& scan, const CouplerSet& joining) {
  const Ledger& ledger = image.ledger();
  lease_.begin(scan.scan, scan.began);
  was_halted_ = ledger.halted() || ledger.unrun != 0;
  if (!ledger.awaits_inputs()) ran_at_ = was_halted_ ? Instant::min() : scan.began;
  scan_ = scan.scan;
  in_use_ = context_.edition_of(ledger).couplers;
  // A slow device may need more than one try of the change to become steady.
  if (joining != 0 || scan.began >= joining_until_) joining_ = joining;
  if (joining != 0) joining_until_ = scan.began + kBetweenChanges;
  if (joining_ != 0) joining_ &= context_.editions.newest().couplers & ~in_use_;
  suspected_ = std::exchange(failed_.devices, 0);
  if (scan.scan.cycle > failed_.cycle + ordered_.size()) suspected_ = 0;
  const bool is_first = !std::exchange(has_scanned_, true);
  if (is_first) inherit(image, scan);
  port_->gather_reports(all_below(seen_.size()));
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    Seen& seen = seen_[number];
    seen.was_valid = image.valid_for(number) > 0;
    fetch(number);
    const device::Reading& reading = seen.report->reading;
    const CouplerMap& map = context_.spec.io.couplers[number];
    if (!is_first && !map.latched_bits.empty())
      seen.late = late_edges_.take(number, *seen.report, orders_.usual_pause(number), scan.began);
    // A read need not feed the device's own watchdog.
    const bool needs_feeding = map.outputs.size > 0 && !has_bit(joining_, number);
    const Instant heard_at = needs_feeding ? seen.report->fed_at : reading.began;
    seen.stale_at = std::max(seen.stale_at, heard_at + map.watchdog);
    if (deferred_ != 0 && (heard_at != Instant::min() || !seen.was_valid))
      neighbours_ &= ~only(number);
  }
  if (neighbours_ == 0) deferred_ = 0;
  const bool overruns = overruns_ >= kOverrunsToHalt && owed(ledger, scan.began) != 0;
  has_halted_ = is_ending();
  // Devices that are still in service may yet get outputs in time.
  halts_ = has_halted_ || (overruns && (halts_ || (unsafe(ledger) & ~valid_) != 0));
}

void Devices::fetch(std::size_t number) {
  const DeviceReport& newest = port_->report(number);
  seen_[number].report = newest.term == orders_.term ? &newest : &kNoReport;
  Observer* const observer = context_.services.observer;
  const device::Reading& reading = seen_[number].report->reading;
  const ScanId scan = ordered_[reading.number % ordered_.size()];
  if (observer == nullptr || reading.written == Writing::nothing || scan.cycle != reading.number ||
      std::exchange(seen_[number].recorded, newest.readings) == newest.readings) {
    return;
  }
  const What what = reading.written == Writing::safe ? What::took_safe : What::took_outputs;
  observer->at_device(context_.spec.id,
                      {scan, static_cast<std::uint8_t>(number), what, reading.began, reading.ended,
                       reading.is_unconfirmed},
                      reading.outputs);
}

bool Devices::was_sent_safe(std::size_t number) const {
  return seen_[number].report->reading.written == Writing::safe &&
         !seen_[number].report->reading.is_refused &&
         seen_[number].report->reading.began >= seen_[number].safe_from;
}

bool Devices::is_safe(std::size_t number) const {
  return was_sent_safe(number) && seen_[number].report->reading.is_safe();
}

CouplerSet Devices::unsafe(const Ledger& ledger) const {
  CouplerSet devices = 0;
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    if (ledger.devices[number].may_be_on != 0 &&
        context_.spec.io.couplers[number].outputs.size > 0 &&
        !(has_scanned_ && was_sent_safe(number))) {
      devices |= only(number);
    }
  }
  return devices;
}

CouplerSet Devices::owed(const Ledger& ledger, Instant now) const {
  CouplerSet devices = unsafe(ledger);
  for (const std::size_t number : Bits(has_scanned_ ? devices : 0)) {
    if (now - kSecondTry >= std::max(seen_[number].stale_at, overran_at_)) devices &= ~only(number);
  }
  return devices;
}

bool Devices::is_valid(std::size_t number, const DeviceRecord& record, bool was_valid,
                       Instant now) const {
  const Seen& seen = seen_[number];
  // Whatever has tripped it, it does not go on before it has been safe.
  const bool has_rested =
      seen.report->reading.is_reopened ? was_sent_safe(number) : is_safe(number);
  const bool may_return = seen.report->reading.steady && (record.may_be_on == 0 || has_rested);
  return seen.report->failures == seen.failures && now < seen.stale_at && (was_valid || may_return);
}

CouplerSet Devices::ready(const Ledger& ledger, Instant now) {
  CouplerSet devices = 0;
  for (const std::size_t number : Bits(joining_)) {
    fetch(number);
    if (is_valid(number, ledger.devices[number], false, now)) devices |= only(number);
  }
  return devices;
}

void Devices::judge(Image& image, std::size_t number, DeviceRecord& record,
                    const ScanFacts& scan) const {
  const Seen& seen = seen_[number];
  const bool was_valid = image.valid_for(number) > 0;
  const bool has_failed = seen.report->failures != seen.failures || has_bit(suspected_, number);
  const bool serves = !has_failed && is_valid(number, record, was_valid, scan.began);
  // The last host of a stopped plant that is shut down in turn has no lease. That trips only a
  // device which may still be on.
  const bool is_put_away = has_halted_ && (image.ledger().stopped & kStoppedByOperator) != 0 &&
                           !has_bit(unsafe(image.ledger()), number);
  if (has_failed || (was_valid && !serves && !is_put_away)) {
    record.lock(scan.scan);
    if (record.is_driven != 0) record.news |= kStatusTripped;
  }
  // A successor counts from when this scan was due, though it may have begun earlier.
  const Instant from = std::max(scan.began, scan.due);
  image.set(image.valid_for(number), serves ? steps_until(seen.stale_at, from, context_) : 0);
}

void Devices::take_inputs(Image& image, std::size_t number, DeviceRecord& record, bool is_new,
                          Instant now) const {
  const CouplerMap& map = context_.spec.io.couplers[number];
  const Region area = context_.program_of(image.ledger()).inputs();
  const Seen& seen = seen_[number];
  if (image.valid_for(number) == 0) {
    drop_pulses(record);
    put_inputs(image, area, map.inputs.offset, map.substitute);
    return put_status(image, area, context_.wiring_of(number), 0);
  }
  if (is_new) put_inputs(image, area, map.inputs.offset, seen.report->reading.inputs);
  if (!map.latched_bits.empty()) {
    const std::uint8_t news = record.news;
    queue_edges(record, seen.late.edges);
    if (is_new)
      queue_edges(record, map.latched_bits, seen.new_edges(), seen.report->reading.inputs);
    const bool is_idle = was_halted_ && now - map.watchdog - kLongestLatchedWait > ran_at_;
    if (is_idle || !seen.was_valid) drop_pulses(record);
    if (seen.late.may_have_lost || (seen.was_valid && seen.report->pauses != seen.pauses))
      record.news |= kStatusLostEdges;
    // No program misses what happened before it first ran.
    if (image.ledger().unrun != 0) record.news = news;
    show_edges(record, map.latched_bits, change_inputs(image, area, map.inputs));
  }
  const std::uint8_t safe = record.is_driven == 0 && record.may_be_on == 0 ? kStatusSafe : 0;
  put_status(image, area, context_.wiring_of(number), kStatusValid | safe | record.news);
}

bool Devices::has_inputs_of(std::size_t number) {
  fetch(number);
  return seen_[number].report->readings > 0;
}

void Devices::widen_inputs(Image& image, std::uint32_t old_size) const {
  const Edition& edition = context_.edition_of(image.ledger());
  for (const std::size_t number : Bits(edition.couplers)) {
    if (image.valid_for(number) == 0) continue;
    const std::uint32_t offset = context_.spec.io.couplers[number].inputs.offset;
    const std::uint32_t known = std::max(old_size, offset) - offset;
    const ByteView inputs = seen_[number].report->reading.inputs;
    if (known < inputs.size())
      put_inputs(image, edition.inputs, offset + known, inputs.subspan(known));
  }
}

Samples::Taken Devices::take(Image& image, const ScanFacts& scan) const {
  const Ledger& ledger = image.ledger();
  Samples::Taken taken;
  bool is_blind = halts_;
  for (const std::size_t number : Bits(context_.edition_of(ledger).couplers)) {
    const Seen& seen = seen_[number];
    DeviceRecord record = ledger.devices[number];
    judge(image, number, record, scan);
    const bool is_valid = image.valid_for(number) > 0;
    const bool is_new = is_valid && (seen.report->readings != seen.readings || !seen.was_valid);
    if (record.is_driven == 0 && is_safe(number)) record.may_be_on = 0;
    take_inputs(image, number, record, is_new, scan.began);
    image.set(ledger.devices[number], record);
    if (is_new) taken.refreshed |= only(number);
    if (is_valid) taken.valid |= only(number);
    if (is_valid && (record.news & kStatusLostEdges) != 0) taken.lossy |= only(number);
    const CouplerMap& map = context_.spec.io.couplers[number];
    const bool has_only_zeros = ledger.unrun != 0 || has_bit(image.unheard(), number);
    const bool is_needed = map.is_vital() || (has_only_zeros && map.is_needed_to_start());
    is_blind = is_blind || (is_needed && !is_valid);
  }
  image.set_unheard(image.unheard() & ~taken.valid);
  image.set(ledger.stopped, with_flag(ledger.stopped, kStoppedForInputs, is_blind));
  return taken;
}

void Devices::reset(Image& image, LockReset& reset) const {
  const Ledger& ledger = image.ledger();
  for (const std::size_t number : Bits(reset.devices & locked(ledger))) {
    const DeviceRecord& record = ledger.devices[number];
    const ScanId& date = record.locked_in;
    const bool was_there = date <= reset.seen && date.cycle <= reset.seen.cycle;
    // A run begins with locks that no scan has made.
    const bool is_named = was_there && reset.seen.cycle > ledger.run_from;
    if (is_named && reset.seen < scan_ && image.valid_for(number) > 0 && !ledger.awaits_inputs())
      image.set(record.is_released, 1);
  }
  reset.still_locked = reset.devices & locked(ledger);
}

CouplerSet Devices::locked(const Ledger& ledger) const {
  CouplerSet devices = 0;
  for (const std::size_t number : Bits(context_.edition_of(ledger).couplers)) {
    if (context_.spec.io.couplers[number].stay_safe && ledger.devices[number].is_released == 0)
      devices |= only(number);
  }
  return devices;
}

void Devices::end_scan(Image& image, const ScanFacts& scan) {
  const Ledger& ledger = image.ledger();
  const CouplerSet before = std::exchange(in_use_, context_.edition_of(ledger).couplers);
  const bool is_stopped = (ledger.stopped & kStoppedByOperator) != 0;
  const bool is_permitted =
      ledger.device_permit != 0 && ledger.device_permit == permit() && is_stopped;
  const CouplerSet dark = paths.dark(scan.began);
  const CouplerSet& described = context_.editions.newest().couplers;
  valid_ = 0;
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    Seen& seen = seen_[number];
    DeviceRecord record = ledger.devices[number];
    const bool is_valid = image.valid_for(number) > 0;
    if (is_permitted && has_bit(in_use_, number)) record.is_released = 1;
    // Or the machine would start whenever the wait ends.
    const bool waits = ledger.awaits_inputs() || (scan.ran && !is_valid);
    if (has_bit(before ^ in_use_, number) || (waits && record.is_released != 0))
      record.lock(scan.scan);
    const bool is_locked = context_.spec.io.couplers[number].stay_safe && record.is_released == 0;
    // A reset that would be refused now must not count when it comes late, or again.
    if (is_locked && (waits || !is_valid)) record.lock({scan.scan.epoch, scan.scan.cycle + 1});
    if (is_valid) valid_ |= only(number);
    if (!is_valid || seen.report->readings != seen.readings) record.was_dark = 0;
    if (is_valid && has_bit(dark, number)) record.was_dark = 1;
    const bool drives = scan.ran && is_valid && !is_locked;
    const bool is_wanted =
        has_bit(in_use_, number) && (scan.ran || ledger.awaits_inputs()) && !has_halted_;
    if (record.is_driven != 0 && !drives && is_wanted) note_trip(number, scan);
    record.is_driven = drives ? 1 : 0;
    record.may_be_on |= record.is_driven;
    if (record.may_be_on != 0 && has_bit(context_.self_stopping, number)) {
      record.may_be_on |= kStopsItself;
    } else if (has_bit(described, number)) {
      record.may_be_on &= ~kStopsItself;
    }
    if (drives) seen.safe_from = kNever;
    if (!has_bit(in_use_, number) && record.may_be_on != 0 &&
        !stays_owed(image, number, scan.began))
      record.may_be_on = 0;
    if (scan.ran && is_valid) record.unseen = record.news = 0;
    if (seen.report != &kNoReport) record.memory = seen.report->memory;
    if (is_valid && seen.report->readings > 0) {
      record.way = seen.report->way;
      record.ip = seen.report->ip;
    } else if (!is_valid && record.ip != 0 && !has_bit(owed(ledger, scan.began), number)) {
      record.ip = 0;
    }
    // A connection that is let go of, or has been silent for so long, is not worth going on with.
    if (scan.began >= seen.stale_at ||
        (record.may_be_on == 0 && !has_bit(in_use_ | joining_, number)))
      record.memory = {};
    image.set(ledger.devices[number], record);
    seen.readings = seen.report->readings;
    seen.failures = seen.report->failures;
    seen.pauses = seen.report->pauses;
    seen.edges = seen.report->edges;
  }
  if (ledger.final != 0) {
    left_on_ = unsafe(ledger);
    // Their own watchdogs will trip them.
    for (const std::size_t number : Bits(left_on_))
      image.set(ledger.devices[number].is_released, 0);
  }
  image.set(ledger.device_permit,
            ledger.final != 0 && is_stopped && locked(ledger) == 0 ? permit() : 0);
}

bool Devices::stays_owed(const Image& image, std::size_t removed, Instant now) const {
  // Only a primary of release 0.8.0 lets a successor serve before the removed one has gone.
  for (const std::size_t twin : Bits(orders_.devices[removed].twins & in_use_)) {
    if (image.valid_for(twin) > 0) return false;
  }
  if (was_sent_safe(removed)) return false;
  // It is tried for as long as its own watchdog may keep it on, which is for ever if it has none.
  const Instant silent_from = seen_[removed].stale_at;
  const bool holds_up_twin = (orders_.devices[removed].twins & (in_use_ | joining_)) != 0;
  const DeviceMap& device = *context_.spec.io.device_of(removed);
  if (holds_up_twin || device.is_cyclic()) return now - kLastAttempt < silent_from;
  // A gateway serves nobody while it waits for a dead unit, so the tries can trip the others.
  for (const std::size_t other : Bits(in_use_)) {
    if (seen_[other].tripped_at > silent_from + kLastAttempt &&
        context_.spec.io.device_of(other)->address == device.address)
      return false;
  }
  const bool stops_itself = (image.ledger().devices[removed].may_be_on & kStopsItself) != 0;
  return !stops_itself || now - kUsualOwnWatchdog < silent_from;
}

void Devices::note_trip(std::uint8_t number, const ScanFacts& scan) {
  seen_[number].tripped_at = scan.began;
  context_.activity.note_trip(number);
  if (Observer* const observer = context_.services.observer)
    observer->at_device(context_.spec.id,
                        {scan.scan, number, What::tripped, scan.began, scan.began}, {});
}

std::uint64_t Devices::permit() const {
  std::uint64_t digest = 0;
  for (const std::size_t number : Bits(in_use_)) {
    for (const std::uint8_t byte : context_.identity(number).as_written)
      digest = Random(digest + byte).next();
  }
  return digest | 1;
}

void Devices::on_held(ScanId scan, const Ledger& ledger) {
  is_final_ = ledger.final != 0;
  lease_.hold(scan,
              std::exchange(run_from_, ledger.run_from) == ledger.run_from &&
                  wire::seat_of(scan.epoch) != context_.spec.seat,
              context_.now());
  if (lease_.is_own(scan)) return;
  ending_since_ = lease_ends_at_ = kNever;
  if (std::exchange(has_scanned_, false)) end_term();
  learn_groups(ledger);
  watch_for_reboots(ledger);
}

void Devices::learn_groups(const Ledger& ledger) {
  bool has_news = false;
  for (const std::size_t number : Bits(multicast_)) {
    const std::uint32_t group = device::group_in(ledger.devices[number].memory);
    if (group != 0 && std::exchange(orders_.devices[number].group, group) != group) has_news = true;
  }
  if (!has_news) return;
  ++orders_.groups_learnt;
  port_->order(orders_);
}

void Devices::watch_for_reboots(const Ledger& ledger) {
  // A successor connects within two periods.
  if (2 * orders_.period <= device::kShortestReboot) return;
  const IoMap& io = context_.spec.io;
  const CouplerSet before = std::exchange(orders_.watched, 0);
  for (const DeviceMap& device : io.devices) {
    if (!device.is_cyclic() && io.couplers[device.coupler].stay_safe &&
        ledger.devices[device.coupler].is_driven != 0)
      orders_.watched |= only(device.coupler);
  }
  orders_.watched_from = context_.now();
  if ((before | orders_.watched) != 0) port_->order(orders_);
}

void Devices::end_term() {
  LateEdges::Room room;
  wire::Writer edges(room);
  for (const std::size_t number : Bits(latching())) {
    fetch(number);
    const Seen& seen = seen_[number];
    if (seen.report->readings == 0) continue;
    // A successor may have read for itself whatever came after the lease.
    EdgeCounts counts{};
    if (seen.report->leased_readings > seen.readings)
      std::ranges::transform(seen.report->leased_edges, seen.edges, counts.begin(), std::minus{});
    late_edges_.write(edges, number, counts, context_.now() - seen.report->leased_read_at);
  }
  tell_of_failures(edges.written());
  has_halted_ = false;
  overruns_ = 0;
  late_since_ = kNever;
  orders_.may_be_late = false;
  ++orders_.term;
  orders_.lease = Instant::min();
  orders_.cycle = 0;
  orders_.served = joining_ = 0;
  look_at_ = kNever;
  paths.forget();
  handover_ = {};
  port_->order(orders_);
}

void Devices::on_secure(Image& image, ScanId scan, Instant next_scan) {
  if (!lease_.renew(scan)) return;
  const Ledger& ledger = image.ledger();
  const Timing& timing = context_.timing;
  const Instant now = context_.now();
  const Region area = context_.wired_outputs(ledger);
  if (lease_.until() - Lease::length(timing.period) > lease_ends_at_) lease_ends_at_ = kNever;
  if (!ledger.halted()) {
    // A short lease is no trouble while any device keeps pace with it.
    const bool is_short = now + (valid_ == 0 ? timing.period / 4 : Duration()) >= lease_.until();
    overruns_ = is_short ? std::min(overruns_ + 1, kOverrunsToHalt) : 0;
    if (is_short) overran_at_ = now;
  }
  late_since_ = now >= lease_.until() ? std::min(late_since_, now) : kNever;
  orders_.may_be_late = now - kLongestLateness < late_since_;
  orders_.served = in_use_ | joining_;
  // An address has one driver, so a device that is added again waits until its removed self has had
  // its safe values.
  CouplerSet waiting = 0;
  for (std::size_t number = 0; number < seen_.size(); ++number) {
    const DeviceRecord& record = ledger.devices[number];
    Seen& seen = seen_[number];
    auto& [orders, failures, inherited, way, ip, group, twins] = orders_.devices[number];
    if (record.may_be_on != 0) orders_.served |= only(number);
    if (record.may_be_on != 0 && !has_bit(in_use_, number)) waiting |= twins & (in_use_ | joining_);
    const bool writes = has_bit(in_use_, number) || record.may_be_on != 0;
    orders.writing = record.is_driven != 0 ? Writing::outputs
                     : writes              ? Writing::safe
                                           : Writing::nothing;
    if (orders.writing == Writing::safe) seen.safe_from = std::min(seen.safe_from, now);
    orders.sets_up = true;
    if (!context_.spec.io.couplers[number].latched_bits.empty() &&
        !context_.spec.io.device_of(number)->is_cyclic())
      orders.reads_on = Lease::time_to_read_on(timing.period);
    orders.may_be_on = record.may_be_on != 0;
    orders.until = seen.stale_at;
    orders.number = scan.cycle;
    failures = seen.failures;
    inherited = record.memory;
    if (std::exchange(group, device::group_in(inherited)) != device::group_in(inherited))
      paths.hasten();
    way = record.way;
    ip = record.ip;
    // The program's %Q ends after its last variable. Outputs past that are zero.
    const Region wanted = context_.wiring_of(number).outputs;
    const std::uint32_t begin = std::min(wanted.offset, area.size);
    std::ranges::fill(orders.outputs, 0);
    copy_bytes(
        image.program().subspan(area.offset + begin, std::min(wanted.end(), area.size) - begin),
        orders.outputs.data());
  }
  orders_.served &= ~(deferred_ | waiting);
  // Safe values wait for nothing, and neither do a successor's first outputs.
  const bool is_first = std::exchange(orders_.cycle, scan.cycle) == 0;
  Instant usual = usual_outputs(timing, orders_.has_only_adapters, next_scan);
  if (!is_first) usual = std::min(usual, latest_outputs(timing, orders_.fenced_due));
  orders_.due = std::max({now, lease_.writes_from(), is_first || ledger.halted() ? now : usual});
  // In a handover that is on time, earlier outputs would only lengthen the next gap.
  const bool is_overdue = std::exchange(follows_takeover_, false) || paths.cut_off() != 0 ||
                          now > next_scan - timing.period * 3 / 4;
  orders_.fenced_due = is_first && is_overdue ? now : orders_.due;
  orders_.lease = lease_.until();
  orders_.next_scan = next_scan;
  orders_.is_last = false;
  ordered_[scan.cycle % ordered_.size()] = scan;
  port_->order(orders_);
  look_at_ = ending_since_ != kNever ? now : orders_.due + timing.period * 3 / 10;
  if (!is_first && !is_ending()) paths.look(in_use_, valid_, now);
}

void Devices::tell_of_failures(ByteView late_edges) {
  wire::DeviceWord word{context_.spec.seat, Word::failed, 0, scan_.cycle, late_edges};
  port_->gather_reports(orders_.served);
  for (const std::size_t number : Bits(orders_.served)) {
    fetch(number);
    if (seen_[number].report->failures != seen_[number].failures) word.devices |= only(number);
  }
  word.devices &= valid_;
  if (word.devices == 0 && late_edges.empty()) return;
  for (const SeatIndex seat : Bits(context_.other_seats())) context_.to_seat(seat, word);
}

void Devices::on(const wire::DeviceWord& word, const Ledger* own) {
  const Instant now = context_.now();
  const SeatIndex seat = context_.spec.seat;
  if (word.what == Word::failed) {
    late_edges_.on(word);
    if (word.devices != 0) failed_ = {word.seat, word.what, word.devices, word.cycle};
  } else if (word.what == Word::leaves) {
    const Word answer = context_.departing() ? Word::leaves_too : Word::stays;
    context_.to_seat(word.seat, wire::DeviceWord{seat, answer});
  } else if (word.what != Word::ends_lease) {
    parting_.on_answer(word);
  } else if (own != nullptr) {
    lease_ends_at_ = now + kLongestPause;
    look_at_ = now;
    context_.to_seat(word.seat, wire::DeviceWord{seat, Word::owes, owed(*own, now)});
  }
}

bool Devices::may_end_run(bool wants, const Ledger& ledger, Instant now) {
  ending_since_ = wants ? std::min(ending_since_, now) : kNever;
  return wants && (owed(ledger, now) == 0 || now - ending_since_ >= kLastAttempt);
}

bool Devices::may_hand_over(Instant now) {
  bool rests = true;
  for (const std::size_t number : Bits(valid_ & orders_.served)) {
    const DeviceMap& device = *context_.spec.io.device_of(number);
    if (device.is_cyclic() || context_.spec.io.couplers[number].outputs.size == 0) continue;
    fetch(number);
    rests = rests && seen_[number].report->rests_in == scan_.cycle;
  }
  if (rests || !handover_.waits(orders_, is_stopping(context_.services.presence), now)) return true;
  if (!std::exchange(orders_.is_last, true)) port_->order(orders_);
  return false;
}

void Devices::poll(Instant now, bool is_primary) {
  paths.poll(now);
  handover_.poll(now);
  parting_.poll(now, is_primary);
  if (!is_primary) ending_since_ = kNever;
  if (now < look_at_) return;
  look_at_ = ending_since_ != kNever && !is_final_ ? now + kLookWhileEnding : kNever;
  tell_of_failures();
  if (!is_ending() && !is_final_) paths.look(in_use_, valid_, now);
}

void Devices::describe(const Ledger& ledger, SeatStatus& status) const {
  status.activity.locked_couplers = locked(ledger) & status.valid_couplers;
  const CouplerSet removed = unsafe(ledger) & ~context_.edition_of(ledger).couplers;
  status.owes_removed = removed != 0;
  status.outputs_unknown = (removed & paths.doubted()) != 0;
  for (const std::size_t number : Bits(status.valid_couplers)) {
    if (ledger.devices[number].is_driven != 0) status.activity.driven_couplers |= only(number);
    if (ledger.halted() && ledger.devices[number].may_be_on == 0)
      status.safe_couplers |= only(number);
  }
}

}  // namespace vplc::replica
