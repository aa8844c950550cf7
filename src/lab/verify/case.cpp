#include "lab/verify/case.hpp"

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "record/names.hpp"

namespace vplc::verify {
namespace {

/// How long after a fault has ended it may still bring about a takeover.
constexpr int kAftermathPeriods = 20;

bool contains(std::span<const std::uint32_t> indexes, std::uint32_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

/// See replica/roles/pace.hpp.
constexpr int kPeriodsOfOldLeases = 2;

Settings longest_settings_of(const Subject& subject) {
  const plant::Controller& controller = *subject.controller;
  Settings longest = controller.settings();
  for (const Edition& edition : subject.editions) {
    const Settings* const settings = settings_of(controller, edition);
    if (settings == nullptr) continue;
    longest.period = std::max(longest.period, settings->period);
    for (const std::size_t index : Bits(controller.io.all())) {
      Duration& watchdog = longest.couplers[index].watchdog;
      watchdog = std::max(watchdog, kWatchdogPeriods * settings->period);
      if (index < settings->couplers.size())
        watchdog = std::max(watchdog, settings->couplers[index].watchdog);
    }
  }
  return longest;
}

}  // namespace

void Run::hole(const std::string& description) {
  ++report.counts.events_lost;
  if (report.holes.size() < kMostFindings) report.holes.push_back(description);
}

void Run::upset(Interval time) {
  if (report.machine_stops.empty()) return;
  report.upsets.push_back({time.from - options.start, time.until - options.start});
}

Case::Case(const Subject& about, Run& in)
    : subject(about),
      controller(*about.controller),
      period(controller.period),
      run(in),
      counts(in.report.counts),
      edition(&about.editions.front()),
      now(in.options.start),
      copies(period, controller.standbys),
      longest_(longest_settings_of(about)) {
  copies.allow_for(longest_.period);
  follow_settings();
  retimings_.clear();
  for (const std::uint32_t host : controller.seats) {
    seat_ids_.push_back(record::source_id(subject.plant->hosts[host].name));
  }
}

void Case::change_to(const Edition& next, Cycle from) {
  const CouplerSet before = couplers();
  edition = &next;
  if (couplers() == before) return;
  rewirings_.push_back({from, now, couplers() & ~before, before & ~couplers()});
}

void Case::follow_settings() {
  const Settings* const settings = settings_of(controller, *edition);
  if (std::exchange(settings_, settings) == settings) return;
  const Duration next = settings != nullptr ? settings->period : controller.period;
  if (next != period) retimings_.push_back({now, std::exchange(period, next)});
  copies.set_period(period);
  changed_io_ = controller.io;
  if (settings != nullptr) put_settings(*changed_io_, *settings);
}

Duration Case::period_in(Interval time) const {
  const int lingers = controller.io.is_direct() ? kPeriodsOfOldLeases : 0;
  Duration longest{};
  Instant began = Instant::min();
  for (const auto& [ended, former] : retimings_) {
    if (began <= time.until && ended + lingers * former >= time.from)
      longest = std::max(longest, former);
    began = ended;
  }
  return began <= time.until ? std::max(longest, period) : longest;
}

std::optional<Cycle> Case::removal_after(std::size_t coupler, Cycle cycle) const {
  std::optional<Cycle> first;
  for (auto each = rewirings_.rbegin(); each != rewirings_.rend() && each->cycle > cycle; ++each) {
    if (has_bit(each->removed, coupler)) first = each->cycle;
  }
  return first;
}

Instant Case::added_at(std::size_t coupler) const {
  Instant last = run.options.start;
  for (const Rewiring& each : rewirings_) {
    if (has_bit(each.added, coupler)) last = each.time;
  }
  return last;
}

bool Case::is_named_by(const Fault& fault) const {
  // With no couplers, a witness and one copy are enough to lose.
  const auto has_seat = [&](std::uint32_t host) { return contains(controller.seats, host); };
  if (fault.struck_by && controller.io.segments.empty() &&
      std::ranges::count_if(fault.hosts, has_seat) > 1)
    return true;
  // A frame or a record that was on its way may arrive after the blow.
  if (fault.struck_by)
    return copies.were_all_on(fault.hosts, fault.from, *fault.struck_by + period);
  return fault.controllers.empty() || contains(fault.controllers, subject.index);
}

bool Case::excused(Interval time) const {
  // Faults may follow each other, but none explains what began long before it.
  const Duration slack = run.options.recovery;
  bool beginning = false;
  bool ending = false;
  for (const Fault& fault : run.faults) {
    if (!fault.excuses_deadlines || !time.overlaps(fault.from, fault.until) || !is_named_by(fault))
      continue;
    beginning = beginning || time.from + slack + 2 * period >= fault.from;
    ending = ending || time.until - slack <= fault.until;
  }
  return beginning && ending;
}

bool Case::allows_rollback(const Fault& fault) const {
  return fault.may_lose_state && fault.from <= now && now - run.options.recovery <= fault.until &&
         is_named_by(fault);
}

bool Case::may_lose_state() const {
  return std::ranges::any_of(run.faults,
                             [&](const Fault& fault) { return allows_rollback(fault); });
}

bool Case::may_lose_disks() const {
  return std::ranges::any_of(run.faults, [&](const Fault& fault) {
    return !fault.spares_disks && allows_rollback(fault);
  });
}

const Fault* Case::cause_of(Interval time, std::span<const std::uint32_t> hosts) const {
  time.from -= kAftermathPeriods * period;
  const Fault* latest = nullptr;
  for (const Fault& fault : run.faults) {
    if (!time.overlaps(fault.from, fault.until)) continue;
    const bool struck = (fault.hosts.empty() && fault.controllers.empty()) ||
                        contains(fault.controllers, subject.index) ||
                        std::ranges::find_first_of(fault.hosts, hosts) != fault.hosts.end();
    if (struck && (latest == nullptr || fault.from > latest->from)) latest = &fault;
  }
  return latest;
}

std::uint32_t Case::host_at(Address lane) const {
  return subject.host_at(lane).value_or(kNoHost);
}

std::uint32_t Case::host_of(record::Source source) const {
  const auto seat = std::ranges::find(seat_ids_, source.index);
  return seat == seat_ids_.end() ? source.index : controller.seats[seat - seat_ids_.begin()];
}

std::string Case::host_name(std::uint32_t host) const {
  return host < subject.plant->hosts.size() ? subject.plant->hosts[host].name : "an unknown host";
}

std::string describe(ScanId scan) {
  return fmt::format("cycle {} of epoch {}", scan.cycle, wire::number(scan.epoch));
}

}  // namespace vplc::verify
