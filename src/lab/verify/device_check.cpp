#include "lab/verify/device_check.hpp"

#include <fmt/format.h>

#include "record/same_bytes.hpp"

namespace vplc::verify {

using What = replica::DeviceEvent::What;

DeviceCheck::DeviceCheck(Case& which, DeadlineCheck& deadlines)
    : case_(which),
      deadlines_(deadlines),
      terminals_(has_devices_word(which) ? std::make_unique<TerminalCheck>(which, deadlines)
                                         : nullptr) {
  if (which.controller.io.is_direct())
    which.counts.stock_devices += which.controller.io.couplers.size();
}

bool DeviceCheck::add(const record::AtDevice& event) {
  const IoMap& io = case_.controller.io;
  if (!io.is_direct() || event.device >= io.couplers.size()) return false;
  if (terminals_) {
    if (event.what == What::tripped) terminals_->tripped(event.device, event.scan.cycle);
    return true;
  }
  waiting_.emplace(event.scan, Kept{event, {event.outputs.begin(), event.outputs.end()}});
  return true;
}

void DeviceCheck::secured(ScanId id, const PastScan* scan) {
  const auto [first, end] = waiting_.equal_range(id);
  for (auto each = first; each != end; ++each) judge(each->second, scan);
  // Any others are of lost scans, or from a host that has been frozen for long.
  waiting_.erase(waiting_.begin(), end);
}

void DeviceCheck::judge(const Kept& kept, const PastScan* scan) {
  const replica::DeviceEvent& event = kept.event;
  const CouplerMap& device = case_.coupler(event.device);
  if (event.what == What::tripped)
    return trips_.push_back({event.ended - device.watchdog, event.ended});
  if (case_.run.options.shared_clock) {
    if (event.ended < std::exchange(began_[event.device], event.began)) {
      case_.found(Violation::repeated_cycle, "{} took an earlier scan after {}", device.name,
                  describe(event.scan));
    }
    deadlines_.confirmed(event);
  }
  if (event.what != What::took_outputs || scan == nullptr) return;
  const ByteView expected =
      ByteView(scan->outputs).subspan(device.outputs.offset, device.outputs.size);
  ++case_.counts.outputs_checked;
  if (scan->ran && record::same_bytes(kept.outputs, expected)) return;
  case_.found(Violation::wrong_output, "{} took {:02x} in {}, where the reference has {:02x}",
              device.name, fmt::join(kept.outputs, ""), describe(event.scan),
              fmt::join(scan->ran ? expected : ByteView(device.safe_outputs), ""));
}

void DeviceCheck::finish(Instant end) {
  if (terminals_) trips_ = terminals_->finish(end);
  for (const Interval& time : trips_) {
    PeriodReport& report = case_.run.report.of_period(case_.period_in(time));
    if (time.until <= end) ++(case_.excused(time) ? report.excused_trips : report.trips);
  }
}

}  // namespace vplc::verify
