#include "lab/verify/drill_record.hpp"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "base/error.hpp"

namespace vplc::verify {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kPower = "power";
constexpr std::string_view kOutage = "outage";
/// Machines that go down within this time of each other have lost the same power.
constexpr Duration kOneBlow = 5s;
constexpr std::size_t kPausesListed = 20;

/// The last tick up to that value of a clock, or else the first.
const Tick& tick_at(const LoggedPart& part, auto value, auto clock) {
  const auto later = std::ranges::upper_bound(part.ticks, value, {}, clock);
  return later == part.ticks.begin() ? *later : *std::prev(later);
}

template <typename Thing>
std::vector<std::uint32_t> indexes_of(const std::vector<std::string>& names,
                                      const std::vector<Thing>& things) {
  std::vector<std::uint32_t> indexes;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(things, name, &Thing::name);
    if (found != things.end()) indexes.push_back(found - things.begin());
  }
  return indexes;
}

/// Each machine notes its own share of a fault.
void join(std::vector<Fault>& faults, const Fault& share) {
  const auto same = std::ranges::find_if(faults, [&](const Fault& fault) {
    return fault.kind == share.kind && fault.target == share.target &&
           Interval{fault.from, fault.until}.overlaps(share.from, share.until);
  });
  if (same == faults.end()) return faults.push_back(share);
  same->from = std::min(same->from, share.from);
  same->until = std::max(same->until, share.until);
  std::ranges::copy(share.hosts, std::back_inserter(same->hosts));
  std::ranges::copy(share.controllers, std::back_inserter(same->controllers));
}

/// Each once, with its end if that was noted. An outage ends it too.
std::vector<PartFault> struck_by(const LoggedPart& part) {
  std::vector<PartFault> faults;
  for (const PartFault& fault : part.faults) {
    const auto open = std::ranges::find_if(faults, [&](const PartFault& each) {
      return each.kind == fault.kind && each.target == fault.target &&
             each.time.from == fault.time.from;
    });
    (open == faults.end() ? faults.emplace_back() : *open) = fault;
  }
  for (PartFault& fault : faults) {
    const auto next = std::ranges::upper_bound(part.outages, fault.time.from, {}, &Interval::until);
    if (next != part.outages.end()) fault.time.until = std::min(fault.time.until, next->until);
  }
  return faults;
}

}  // namespace

std::optional<DrillRecord> DrillRecord::read(const plant::Plant& plant,
                                             std::span<const std::filesystem::path> folders) {
  DrillRecord record(plant);
  std::set<std::filesystem::path> seen;
  for (const std::filesystem::path& folder : folders) {
    if (!seen.insert(canonical(folder)).second) continue;
    if (std::optional<LoggedPart> part = read_drill_log(folder))
      record.add(folder, std::move(*part));
  }
  if (record.parts_.empty()) return std::nullopt;
  record.locate_hitches();
  return record;
}

void DrillRecord::add(const std::filesystem::path& folder, LoggedPart part) {
  if (!parts_.empty() && part.head.schedule != parts_.front().head.schedule)
    throw InputError(folder.string() + " is of another drill than the folders before it");
  for (ClientCall& call : read_calls({&folder, 1})) {
    const Tick& tick = tick_at(part, call.ended, &Tick::calendar);
    call.ended += part.head.at + tick.time.time_since_epoch() - tick.calendar;
    calls_.push_back(std::move(call));
  }
  parts_.push_back(std::move(part));
}

Interval DrillRecord::span() const {
  Interval span{Instant{}, Instant(parts_.front().head.duration)};
  for (const LoggedPart& part : parts_) span.from = std::min(span.from, part.ticks.front().time);
  return span;
}

std::optional<std::size_t> DrillRecord::machine_with(std::vector<std::string> PartHead::*list,
                                                     const std::string& name) const {
  for (std::size_t machine = 0; machine < parts_.size(); ++machine) {
    if (std::ranges::count(parts_[machine].head.*list, name) > 0) return machine;
  }
  return std::nullopt;
}

std::string DrillRecord::name_of(std::size_t machine) const {
  const PartHead& head = parts_[machine].head;
  std::vector<std::string> names = head.hosts;
  std::ranges::copy(head.fields, std::back_inserter(names));
  return names.empty() ? "the desk" : fmt::to_string(fmt::join(names, "+"));
}

std::optional<Instant> DrillRecord::on_clock_of(std::uint32_t field, Instant time) const {
  const auto machine = machine_with(&PartHead::fields, plant_->fields[field].name);
  if (!machine) return std::nullopt;
  const Tick& tick = tick_at(parts_[*machine], time, &Tick::time);
  return tick.monotonic + (time - tick.time);
}

Fault DrillRecord::fault_of(const PartFault& logged) const {
  return {.kind = logged.kind,
          .target = logged.target,
          .from = logged.time.from,
          .until = logged.time.until,
          .hosts = indexes_of(logged.hosts, plant_->hosts),
          .controllers = indexes_of(logged.controllers, plant_->controllers),
          .excuses_deadlines = logged.kind == "reboot"};
}

std::vector<Fault> DrillRecord::faults() const {
  std::vector<Fault> faults;
  for (std::size_t machine = 0; machine < parts_.size(); ++machine) {
    const LoggedPart& part = parts_[machine];
    for (const PartFault& fault : struck_by(part)) join(faults, fault_of(fault));
    for (const Interval& outage : part.outages) {
      if (part.head.hosts.empty() || outage.from >= span().until) continue;
      faults.push_back(fault_of({std::string(kOutage), name_of(machine), outage, part.head.hosts}));
    }
  }
  add_power_cuts(faults);
  std::ranges::stable_sort(faults, {}, &Fault::from);
  return faults;
}

/// Whether by the schedule or not, a power cut is a time in which every host was down. It lasts
/// until every controller runs again.
void DrillRecord::add_power_cuts(std::vector<Fault>& faults) const {
  const auto is_down = [](const Fault& fault) {
    return fault.kind == kPower || fault.kind == kOutage;
  };
  std::set<Instant> moments;
  for (const Fault& fault : faults) {
    if (is_down(fault)) moments.insert(fault.from);
  }
  for (const Instant moment : moments) {
    const auto is_part = [&](const Fault& fault) {
      return is_down(fault) && !fault.may_lose_state && fault.from <= moment &&
             moment < fault.until;
    };
    Fault cut{.kind = std::string(kPower),
              .target = "all",
              .from = moment,
              .until = kNever,
              .excuses_deadlines = true,
              .may_lose_state = true,
              .spares_disks = true};
    std::set<std::uint32_t> down;
    for (const Fault& fault : faults) {
      if (!is_part(fault)) continue;
      down.insert(fault.hosts.begin(), fault.hosts.end());
      if (fault.from >= moment - kOneBlow) cut.from = std::min(cut.from, fault.from);
    }
    // One that was killed earlier is down as well.
    for (const Fault& fault : faults) {
      if (fault.kind == "kill" && fault.from <= moment && moment < fault.until)
        down.insert(fault.hosts.begin(), fault.hosts.end());
    }
    const auto is_there = [&](const plant::Host& host) {
      return machine_with(&PartHead::hosts, host.name).has_value();
    };
    if (std::cmp_less(down.size(), std::ranges::count_if(plant_->hosts, is_there))) continue;
    Instant first_back = kNever;
    for (const Fault& fault : faults) {
      if (is_part(fault)) first_back = std::min(first_back, fault.until);
    }
    for (const LoggedPart& part : parts_) {
      const auto running = std::ranges::lower_bound(part.running, first_back);
      if (running != part.running.end()) cut.until = std::min(cut.until, *running);
    }
    std::erase_if(faults,
                  [&](const Fault& fault) { return is_part(fault) && fault.from >= cut.from; });
    faults.push_back(cut);
  }
}

void DrillRecord::locate_hitches() {
  for (const LoggedPart& part : parts_) {
    std::vector<Interval> absences = part.outages;
    for (const Hitch& hitch : part.hitches) {
      if (hitch.kind == Hitch::Kind::stall) absences.push_back(hitch.time);
    }
    absences_.push_back(joined(std::move(absences)));
  }
  for (std::size_t machine = 0; machine < parts_.size(); ++machine) {
    for (const Hitch& hitch : parts_[machine].hitches) {
      if (hitch.time.overlaps(Instant{}, span().until)) locate(machine, hitch);
    }
  }
}

/// For at least half of that time.
bool DrillRecord::was_absent(std::size_t machine, Interval time) const {
  return 2 * covered(time, absences_[machine]) >= time.length();
}

/// A machine that does not answer because it stalled or was down is no fault of the network's.
void DrillRecord::locate(std::size_t machine, const Hitch& hitch) {
  if (hitch.kind == Hitch::Kind::stall) {
    return pauses_.push_back({{hitch.time, false, name_of(machine)}, machine, machine});
  }
  if (was_absent(machine, hitch.time)) return;
  if (hitch.kind == Hitch::Kind::silence) {
    std::size_t absent = 0;
    for (std::size_t other = 0; other < parts_.size(); ++other)
      absent += was_absent(other, hitch.time) ? 1 : 0;
    if (absent > 0 && 3 * absent >= parts_.size() - 1) return;
    return pauses_.push_back({{hitch.time, true, "at " + name_of(machine)}, machine, machine});
  }
  const auto peer = machine_with(&PartHead::addresses, hitch.peer);
  if (!peer || was_absent(*peer, hitch.time)) return;
  pauses_.push_back(
      {{hitch.time, true, fmt::format("between {} and {}", name_of(machine), name_of(*peer))},
       machine,
       *peer});
}

std::vector<Pause> DrillRecord::pauses_of(const plant::Controller& controller) const {
  std::vector<bool> uses(parts_.size());
  const auto use = [&](std::optional<std::size_t> machine) {
    if (machine) uses[*machine] = true;
  };
  use(machine_with(&PartHead::fields, plant_->fields[controller.field].name));
  for (const std::uint32_t host : controller.seats)
    use(machine_with(&PartHead::hosts, plant_->hosts[host].name));
  std::vector<Pause> pauses;
  for (const auto& [pause, machine, other] : pauses_) {
    if (uses[machine] && uses[other] && 2 * pause.time.length() >= controller.period)
      pauses.push_back(pause);
  }
  return pauses;
}

void DrillRecord::complete(Report& report) const {
  Probing probing{.machines = parts_.size()};
  std::vector<Duration> round_trips;
  for (std::size_t machine = 0; machine < parts_.size(); ++machine) {
    const LoggedPart& part = parts_[machine];
    for (const std::string& complaint : part.complaints)
      report.complaints.push_back(name_of(machine) + ": " + complaint);
    const auto in_run = [&](const Interval& outage) { return outage.from < span().until; };
    if (!part.head.fields.empty() && std::ranges::any_of(part.outages, in_run))
      report.complaints.push_back(name_of(machine) + ": its machine went down");
    if (!part.totals) continue;
    probing.sent += part.totals->sent;
    probing.lost += part.totals->lost;
    round_trips.push_back(part.totals->median_round_trip);
  }
  for (const std::string& address : parts_.front().head.all_addresses) {
    if (!machine_with(&PartHead::addresses, address))
      report.complaints.push_back("no folder is that of the machine " + address);
  }
  std::ranges::sort(round_trips);
  if (!round_trips.empty()) probing.median_round_trip = round_trips[round_trips.size() / 2];

  std::vector<Located> longest = pauses_;
  std::ranges::stable_sort(longest, std::greater{},
                           [](const Located& each) { return each.pause.time.length(); });
  for (const bool network : {true, false}) {
    // Many machines see one pause.
    std::vector<Interval> times;
    Probing::Pauses& found = network ? probing.network : probing.stalls;
    for (const Located& each : longest) {
      if (each.pause.network != network) continue;
      const Interval time = each.pause.time;
      const auto overlaps = [&](Interval other) { return time.overlaps(other.from, other.until); };
      if (found.longest.size() < kPausesListed && std::ranges::none_of(times, overlaps))
        found.longest.push_back({time.from - span().from, time.length(), each.pause.where});
      times.push_back(time);
    }
    found.count = joined(std::move(times)).size();
  }
  report.probing = std::move(probing);
  report.no_canary = "each machine notes its own stalls";
}

}  // namespace vplc::verify
