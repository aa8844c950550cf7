#include "lab/verify/terminal_check.hpp"

#include <fmt/format.h>

#include "record/same_bytes.hpp"

namespace vplc::verify {
namespace {

using What = replica::DeviceEvent::What;

/// Outputs from so many scans before a device's last are still told from wrong ones.
constexpr std::size_t kSpareScans = 64;
constexpr std::size_t kMostScans = 4096;
/// Besides, inputs wait for a packet or a poll, and so may outputs.
constexpr int kAgePeriods = 3;

}  // namespace

void TerminalCheck::add(const PastScan& scan) {
  judge_until(scan.began);
  scans_.push_back(scan);
  if (scan.id.cycle % kSpareScans != 0) return;
  scans_.erase(scans_.begin(), scans_.begin() + static_cast<std::ptrdiff_t>(spent_scans()));
}

std::size_t TerminalCheck::spent_scans() const {
  Cycle needed = scans_.back().id.cycle;
  for (const Device& device : devices_) {
    if (device.driven_at != kNever) needed = std::min(needed, device.cycle);
  }
  const auto cycle_of = [](const PastScan& scan) { return scan.id.cycle; };
  const std::size_t kept = scans_.end() - std::ranges::lower_bound(scans_, needed, {}, cycle_of);
  // A device that is safe may yet report outputs that it took before its thread stalled.
  const bool are_all_driven = std::ranges::count(devices_, kNever, &Device::driven_at) == 0;
  const std::size_t wanted = are_all_driven ? std::min(kept + kSpareScans, kMostScans) : kMostScans;
  return scans_.size() - std::min(scans_.size(), wanted);
}

void TerminalCheck::add(const record::DeviceTook& event) {
  if (event.bytes.empty()) return;
  waiting_.push_back(
      {event.device, event.offset, event.time, {event.bytes.begin(), event.bytes.end()}});
}

void TerminalCheck::add(const record::WentSafe& event) {
  waiting_.push_back({event.coupler, 0, event.time, {}, coupler::SafeCause{event.cause}});
}

void TerminalCheck::tripped(std::size_t device, Cycle cycle) {
  devices_[device].trips.push_back(cycle);
}

void TerminalCheck::judge_until(Instant time) {
  const Instant now = case_.now;
  for (; !waiting_.empty() && waiting_.front().time <= time; waiting_.pop_front()) {
    const Event& event = waiting_.front();
    case_.now = event.time;
    auto end = scans_.cend();
    while (end != scans_.cbegin() && std::prev(end)->ended > event.time) --end;
    event.fell_back ? went_safe(event, end) : judge_outputs(event, end);
  }
  case_.now = now;
}

ByteView TerminalCheck::outputs_in(const PastScan& scan, const Event& event) const {
  const CouplerMap& map = case_.coupler(event.device);
  const ByteView all = scan.ran && has_bit(scan.couplers, event.device)
                           ? ByteView(scan.outputs).subspan(map.outputs.offset)
                           : ByteView(map.safe_outputs);
  return all.subspan(event.offset, event.outputs.size());
}

void TerminalCheck::judge_outputs(const Event& event, const Scans::const_iterator& end) {
  // Outputs are matched by value, and the scan that gave these may be in the hole.
  if (case_.has_hole) return void(++case_.counts.doubts);
  const CouplerMap& map = case_.coupler(event.device);
  const auto gave_it = [&](const PastScan& scan) {
    return scan.ran && has_bit(scan.couplers, event.device) &&
           record::same_bytes(outputs_in(scan, event), event.outputs);
  };
  const bool is_safe = record::same_bytes(
      ByteView(map.safe_outputs).subspan(event.offset, event.outputs.size()), event.outputs);
  // A program may give the safe values too, and a scan's outputs may arrive after the next scan.
  const auto begin =
      is_safe ? end - std::min<std::ptrdiff_t>(end - scans_.cbegin(), 2) : scans_.cbegin();
  const auto newest =
      std::find_if(std::reverse_iterator(end), std::reverse_iterator(begin), gave_it);
  ++case_.counts.outputs_checked;
  if (newest.base() == begin) {
    if (is_safe) return event.offset == 0 ? went_safe(event, end) : void();
    const ByteView expected = end != begin ? outputs_in(*std::prev(end), event) : map.safe_outputs;
    return case_.found(Violation::wrong_output,
                       "{} took {:02x}, which no scan gave it. The reference has {:02x}", map.name,
                       fmt::join(event.outputs, ""), fmt::join(expected, ""));
  }
  Device& device = devices_[event.device];
  Cycle& oldest = device.oldest[event.offset];
  if (!is_safe && newest->id.cycle < oldest) {
    return case_.found(Violation::repeated_cycle,
                       "{} took the outputs of {} after those of cycle {}", map.name,
                       describe(newest->id), oldest);
  }
  if (!is_safe) {
    const auto cycle_of = [](const PastScan& scan) { return scan.id.cycle; };
    oldest = std::find_if(std::ranges::lower_bound(begin, end, oldest, {}, cycle_of), end, gave_it)
                 ->id.cycle;
  }
  if (event.offset != 0) return;
  if (const Duration age = event.time - newest->ended;
      age > case_.longest_watchdog(event.device) + case_.longest_period()) {
    case_.found(Violation::stale_output, "{} took the outputs of {} {:.3f} ms after that scan",
                map.name, describe(newest->id), to_ms(age));
  }
  device.driven_at = event.time;
  if (newest->id.cycle <= device.cycle) return;
  device.cycle = newest->id.cycle;
  deadlines_.confirmed({newest->id, event.device, What::took_outputs, event.time, event.time});
  judge_age(event, *newest);
}

void TerminalCheck::judge_age(const Event& event, const PastScan& scan) {
  const Instant sampled = scan.sampled[event.device];
  if (sampled == kNever) return;
  const Duration period = case_.period_in({sampled, event.time});
  const DeviceMap& device = *case_.io().device_of(event.device);
  // A Modbus device is also read after each scan.
  const Duration poll = device.is_cyclic() ? device.poll : std::min(device.poll, period);
  deadlines_.aged({sampled, event.time}, kAgePeriods * period + 2 * poll, 1);
}

void TerminalCheck::went_safe(const Event& event, const Scans::const_iterator& end) {
  Device& device = devices_[event.device];
  const bool has_expired = event.fell_back == coupler::SafeCause::watchdog;
  if (!has_expired && event.fell_back != coupler::SafeCause::power_off)
    deadlines_.confirmed({{}, event.device, What::took_safe, event.time, event.time});
  const Instant since = std::exchange(device.driven_at, kNever);
  if (since == kNever) return;
  // The newest of these may not be secure yet, so the device is safe after one of them.
  bool is_halted = false;
  bool is_removed = false;
  for (auto scan = end; scan != scans_.cbegin() && (--scan)->id.cycle > device.cycle;) {
    is_halted = is_halted || !scan->ran;
    is_removed = is_removed || !has_bit(scan->couplers, event.device);
  }
  std::erase_if(device.trips, [&](Cycle cycle) { return cycle <= device.cycle; });
  const bool is_given_up = !device.trips.empty() && end != scans_.cbegin() &&
                           device.trips.front() <= std::prev(end)->id.cycle;
  if (event.fell_back == coupler::SafeCause::power_off) return;
  if (is_removed || (is_halted && !is_given_up && !has_expired)) return;
  trips_.push_back({since, event.time});
}

std::vector<Interval> TerminalCheck::finish(Instant end) {
  judge_until(end);
  return std::move(trips_);
}

}  // namespace vplc::verify
