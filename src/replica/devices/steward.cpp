#include "replica/devices/steward.hpp"

#include "replica/devices/lease.hpp"

namespace vplc::replica {
namespace {

/// From a report of silence to the first scan of a successor that has heard the device.
constexpr int kPeriodsToHandOver = 4;
constexpr int kPeriodsOfLastChance = 4;

}  // namespace

void Steward::void_leases_of_a_sleep(Instant now) {
  if (!outside_.has_slept()) return;
  void_until_ = now + Lease::length(orders_.period);
  orders_.lease = std::min(orders_.lease, now);
  orders_.may_be_late = false;
  for (Charge& charge : charges_) {
    if (!charge.driver) continue;
    charge.driver->lease(orders_.lease);
    charge.driver->give_last_chance(Instant::min());
  }
}

void Steward::take(const PortOrders& orders, Instant now) {
  if (orders.term == orders_.term) {
    // A thread that is late must not skip a scan's outputs, and then wait for those of the next.
    pass_on_orders(now);
  } else {
    for (Charge& charge : charges_) dismiss(charge);
    charges_.clear();
    passed_on_ = passed_to_fenced_ = 0;
  }
  orders_ = orders;
  if (orders.lease <= void_until_) {
    orders_.lease = std::min(orders.lease, now);
    orders_.may_be_late = false;
  }
  while (charges_.size() < orders_.devices.size())
    charges_.emplace_back(*this, charges_.size()).report.term = orders_.term;
  for (Charge& charge : charges_) renew(charge, now);
}

void Steward::renew(Charge& charge, Instant now) {
  if (!has_bit(orders_.served, charge.number) || charge.is_leaving) return let_go(charge);
  if (charge.driver && has_bit(orders_.vouched, charge.number))
    charge.driver->vouch(orders_.vouched_from, now);
  if (charge.is_held || charge.reconnects_at != kNever ||
      (now >= orders_.lease && now >= last_chance(charge)))
    return;
  if (!charge.driver) {
    for (const std::size_t twin : Bits(orders_.devices[charge.number].twins)) {
      if (charges_[twin].driver) return;
    }
    charge.driver = outside_.make_driver(*orders_.io, charge.number, charge,
                                         orders_.devices[charge.number].inherited);
    // Inputs that wait unread at a handover are lost, with their pulses.
    const bool has_latches = !orders_.io->couplers[charge.number].latched_bits.empty();
    charge.is_paced = charge.driver && !has_latches && charge.driver->pace();
    if (charge.driver) charge.write_nothing();
  }
  if (charge.driver) charge.driver->lease(orders_.lease);
}

void Steward::pass_on_orders(Instant now) {
  if (passed_on_ == orders_.cycle) return;
  if (now < orders_.due) {
    if (now < orders_.fenced_due ||
        std::exchange(passed_to_fenced_, orders_.cycle) == orders_.cycle)
      return;
    for (Charge& charge : charges_) {
      if (is_fenced(charge)) instruct(charge);
    }
    return;
  }
  passed_on_ = orders_.cycle;
  for (Charge& charge : charges_) instruct(charge);
}

bool Steward::is_fenced(const Charge& charge) const {
  const DeviceMap* const device = orders_.io->device_of(charge.number);
  return device != nullptr && device->enip && device->enip->originator != 0 &&
         orders_.devices[charge.number].inherited != device::Memory{};
}

Instant Steward::last_chance(const Charge& charge) const {
  if (!orders_.may_be_late || !is_fenced(charge)) return Instant::min();
  const device::Orders& orders = orders_.devices[charge.number].orders;
  const Instant began = orders_.lease - orders.lease_length;
  return began + std::min(orders.watchdog / 2, kPeriodsOfLastChance * orders_.period);
}

void Steward::instruct(Charge& charge) const {
  const DeviceOrder& order = orders_.devices[charge.number];
  charge.is_held = order.failures != charge.report.failures;
  if (!charge.driver || charge.is_held || charge.is_leaving) return;
  charge.driver->lease(orders_.lease);
  charge.driver->give_last_chance(last_chance(charge));
  charge.driver->order(order.orders);
  charge.driver->hurry();
}

void Steward::reconnect(std::size_t device, bool was_dark, Instant now) {
  if (device >= charges_.size() || !charges_[device].driver) return;
  if (was_dark) charges_[device].on_failure(true);
  dismiss(charges_[device]);
  // A packet that waits for ARP outlives its connection, but not its lease.
  charges_[device].reconnects_at = std::max(now, orders_.lease) + Lease::margin(orders_.period);
}

Duration Steward::time_to_read() const {
  // Time to wake, and for the thread's other controllers.
  constexpr Duration kLeast = std::chrono::microseconds(300);
  constexpr Duration kMost = std::chrono::milliseconds(2);
  const Duration period = orders_.period;
  return std::min(std::clamp(period / 10, kLeast, kMost), period / 5);
}

Instant Steward::idle_at(const Charge& charge) const {
  return orders_.lease + orders_.devices[charge.number].orders.watchdog;
}

void Steward::step(device::Waits& waits, Instant now) {
  now_ = now;
  void_leases_of_a_sleep(now);
  pass_on_orders(now);
  for (Charge& charge : charges_) {
    if (now >= charge.reconnects_at) {
      charge.reconnects_at = kNever;
      renew(charge, now);
      if (passed_on_ != 0) instruct(charge);
    }
    if (now >= idle_at(charge)) dismiss(charge);
    if (charge.driver) charge.driver->step(waits, now);
    if (charge.is_leaving && charge.driver->has_left()) dismiss(charge);
  }
}

void Steward::await(device::Waits& waits) const {
  if (passed_on_ != orders_.cycle) waits.until(orders_.due);
  bool is_paced = false;
  for (const Charge& charge : charges_) {
    waits.until(charge.reconnects_at);
    if (!charge.driver) continue;
    waits.until(idle_at(charge));
    is_paced = is_paced || charge.is_paced;
    charge.driver->await(waits);
  }
  const Instant read_by = orders_.next_scan - time_to_read();
  if (is_paced && now_ < read_by - time_to_read()) waits.within(read_by - time_to_read(), read_by);
}

void Steward::let_go(Charge& charge) const {
  if (!charge.driver) return;
  charge.driver->lease(orders_.lease);
  if (charge.is_leaving) return;
  charge.write_nothing();
  charge.driver->leave();
  charge.is_leaving = true;
  // None of this may count if the device comes back.
  charge.report.reading = {};
  charge.report.memory = {};
  outside_.publish(charge.number, charge.report);
}

void Steward::dismiss(Charge& charge) {
  charge.is_leaving = false;
  if (charge.driver) dropped_ += charge.driver->dropped();
  charge.driver.reset();
}

void Steward::describe(PathReport& report) const {
  report.silent_since.fill(Instant::min());
  report.unheard = 0;
  report.cycle = orders_.cycle;
  report.dropped = dropped_;
  for (const Charge& charge : charges_) {
    if (!charge.driver) continue;
    report.silent_since[charge.number] = charge.driver->silent_since();
    report.dropped += charge.driver->dropped();
    const Duration watchdog = orders_.devices[charge.number].orders.watchdog;
    const Duration patience =
        std::min(watchdog / 2, watchdog - kPeriodsToHandOver * orders_.period);
    if (charge.driver->unheard_since() <= now_ - patience) report.unheard |= only(charge.number);
  }
}

void Steward::Charge::on_reading(const device::Reading& reading) {
  if (is_leaving) return;
  const std::vector<std::uint16_t>& bits = steward.orders_.io->couplers[number].latched_bits;
  for (std::size_t i = 0; i < bits.size(); ++i) {
    if (has_bit(reading.inputs[bits[i] / 8], bits[i] % 8) == has_bit(levels, i)) continue;
    levels ^= bit(i);
    if (report.readings > 0) ++report.edges[i];
  }
  if (!bits.empty() && follows_a_pause(reading)) ++report.pauses;
  report.reading = reading;
  ++report.readings;
  report.read_at = steward.now_;
  if (!bits.empty() && (reading.began < steward.orders_.lease ||
                        steward.orders_.devices[number].orders.reads_on == Duration())) {
    report.leased_readings = report.readings;
    report.leased_read_at = report.read_at;
    report.leased_edges = report.edges;
  }
  report.first_read_at = std::min(report.first_read_at, report.read_at);
  if (reading.written != device::Writing::nothing && !reading.is_refused)
    report.fed_at = reading.began;
  const PortOrders& orders = steward.orders_;
  if (orders.is_last && reading.number == orders.cycle && steward.passed_on_ == orders.cycle &&
      !orders.io->device_of(number)->is_cyclic()) {
    write_nothing(true);
    report.rests_in = orders.cycle;
  }
  publish();
}

bool Steward::Charge::follows_a_pause(const device::Reading& reading) const {
  // LateEdges judges the pause before the first, and a failure is a trip.
  if (report.readings == 0 || report.reading.began == Instant::min()) return false;
  if (steward.orders_.io->device_of(number)->is_cyclic()) return reading.follows_a_gap;
  // A device that is always slow is read as often as it can be.
  const Duration last_exchange = report.read_at - report.reading.began;
  return steward.now_ - report.read_at > steward.orders_.usual_pause(number) + last_exchange;
}

void Steward::Charge::on_failure(bool was_connected) {
  if (!was_connected || is_leaving) return;
  is_held = true;
  driver->lease(Instant::min());
  write_nothing();
  ++report.failures;
  report.reading = {};
  publish();
}

void Steward::Charge::on_state(const std::string& state) {
  steward.outside_.tell(*steward.orders_.io, number, state);
}

void Steward::Charge::on_event(const std::string& event) {
  steward.outside_.tell_event(*steward.orders_.io, number, event);
}

void Steward::Charge::write_nothing(bool sets_up) const {
  device::Orders orders = steward.orders_.devices[number].orders;
  orders.writing = device::Writing::nothing;
  orders.sets_up = sets_up;
  driver->order(orders);
}

void Steward::Charge::publish() {
  report.memory = driver->memory();
  steward.outside_.publish(number, report);
}

}  // namespace vplc::replica
