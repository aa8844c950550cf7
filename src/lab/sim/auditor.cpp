#include "lab/sim/auditor.hpp"

#include <fmt/core.h>

#include <span>
#include <utility>

#include "lab/sim/describe.hpp"

namespace vplc::sim {
namespace {

constexpr std::array<std::string_view, replica::kMilestones> kMilestoneNames{
    "held",      "acknowledged",  "released",        "resent",    "claimed",  "promised",
    "took over", "went on alone", "handed over",     "sealed",    "paired",   "yielded",
    "mismatch",  "faulted",       "stopped cleanly", "regrouped", "complete", "secured"};

std::vector<verify::Subject> subjects_of(const Setup& setup) {
  std::vector<verify::Subject> subjects =
      verify::subjects_of(setup.plant, setup.programs, {"Produced", "BatchTarget", "Digest"});
  for (verify::Subject& subject : subjects) {
    for (const plant::Loaded& loaded : setup.other_programs) subject.add_edition(loaded);
  }
  return subjects;
}

}  // namespace

Auditor::Auditor(const Setup& setup, Timeline& timeline)
    : setup_(setup),
      timeline_(timeline),
      subjects_(subjects_of(setup)),
      checker_(subjects_, {.watchdog_grace = std::chrono::microseconds(1)}),
      released_(subjects_.size()),
      applied_(subjects_.size()),
      confirmed_(subjects_.size()) {}

void Auditor::reached(std::uint32_t host, std::uint32_t controller, replica::Milestone milestone,
                      wire::ScanId where) {
  if (milestone == replica::Milestone::secured) {
    const std::vector<plant::Controller>& all = setup_.plant.controllers;
    return applied(std::ranges::find(all, controller, &plant::Controller::id) - all.begin(),
                   where.cycle, false);
  }
  const auto index = static_cast<std::size_t>(milestone);
  ++milestones_[index];
  if (milestone == replica::Milestone::claimed || milestone == replica::Milestone::promised) {
    last_claim_ = timeline_.now();
  }
  if (milestone == replica::Milestone::stopped_cleanly) endings_.emplace(controller, where.cycle);
  if (!timeline_.trace) return;
  timeline_.trace(timeline_.now(),
                  fmt::format("=== {} #{} {} {}", setup_.plant.hosts[host].name, controller,
                              kMilestoneNames[index], describe(where)));
}

void Auditor::scanned(const replica::ScanInput& input) {
  const auto [before, time] = std::exchange(times_[input.controller], {input.scan, input.time});
  require(input.has_programs_work() || input.holds_outputs || before != input.previous ||
              input.time == time,
          "a program's time went on while it was halted");
  auto& [epoch, held_from] = holds_[input.controller];
  if (input.has_programs_work() || !input.holds_outputs) {
    epoch = {};
  } else if (std::exchange(epoch, input.scan.epoch) != input.scan.epoch) {
    held_from = input.began;
  } else {
    // Outputs are safe half a second into a wait for a standby, or three periods if that is more.
    const Duration period =
        std::ranges::find(setup_.plant.controllers, input.controller, &plant::Controller::id)
            ->period;
    require(
        input.began - held_from <= std::max<Duration>(std::chrono::milliseconds(500), 3 * period),
        "a program's time went on after its outputs were safe");
  }
  if (!input.forces.empty()) {
    auto& spans = forced_[input.controller];
    const wire::Cycle cycle = input.scan.cycle;
    if (spans.empty() || spans.back().second + 1 != cycle) spans.emplace_back(cycle, cycle);
    spans.back().second = cycle;
  }
  const Change none{input.edition, input.edition};
  Change& last = changes_.try_emplace(input.controller, none).first->second;
  if (input.edition != last.to) last = {last.to, input.edition, input.scan.cycle};
}

wire::Cycle Auditor::last_scanned(std::uint32_t controller) const {
  const auto last = times_.find(setup_.plant.controllers[controller].id);
  return last == times_.end() ? 0 : last->second.first.cycle;
}

CouplerSet Auditor::couplers_not_yet_due(std::uint32_t controller) const {
  const verify::Subject& changed = subjects_[controller];
  const auto last = changes_.find(changed.controller->id);
  if (last == changes_.end() || last->second.cycle <= released_[controller]) return 0;
  const auto couplers_of = [&](std::uint64_t id) {
    const verify::Edition* edition = changed.find_edition(id);
    return changed.controller->io.driven_by(edition != nullptr ? edition->loaded.rewired : 0);
  };
  return couplers_of(last->second.to) & ~couplers_of(last->second.from);
}

void Auditor::read(const verify::ClientRead& answer, wire::Cycle released_before) {
  require(answer.scan.cycle >= released_before, "a read was older than a released scan");
  released(answer.controller, answer.scan.cycle);
  // The checker follows what couplers apply, so it does not know the scan that ends a run.
  timeline_.after(std::chrono::microseconds(10), [this, answer] {
    const std::uint32_t id = setup_.plant.controllers[answer.controller].id;
    if (!endings_.contains({id, answer.scan.cycle})) checker_.tell(answer);
  });
}

void Auditor::confirmed(std::uint32_t controller, wire::Cycle cycle, std::uint8_t copies) {
  if (copies >= 2) on_one_disk_.erase(controller);
  for (wire::Cycle& last : std::span(confirmed_[controller]).first(std::min<int>(copies, 2))) {
    last = std::max(last, cycle);
  }
}

void Auditor::resumed(std::uint32_t controller, wire::Cycle cycle, bool forced, bool spared) {
  ++resumes_;
  wire::Cycle& values = values_[controller];
  if (spared) {
    for (wire::Cycle& last : confirmed_[controller]) last = std::min(last, std::max(values, cycle));
  }
  values = std::min(values, cycle);
  for (wire::Cycle& last : std::span(confirmed_[controller]).subspan(forced ? 0 : failed_disks_)) {
    require(forced || cycle >= last, "a resume lost a confirmed write");
    last = std::min(last, cycle);
  }
}

void Auditor::resumed_to_run(std::uint32_t controller, wire::Cycle cycle) {
  const auto stop = stops_.find(controller);
  require(stop == stops_.end() || cycle >= stop->second, "a resume lost a confirmed stop");
}

void Auditor::began(std::uint32_t controller, wire::Cycle restored) {
  const auto has_it = [&](const auto& span) {
    return span.first <= restored && restored <= span.second;
  };
  if (std::ranges::any_of(forced_[setup_.plant.controllers[controller].id], has_it))
    lost_forces_.insert(controller);
}

verify::Fault Auditor::permit_loss(std::uint32_t controller) {
  verify::Fault permission{.id = new_fault_id(),
                           .kind = "resume",
                           .from = Instant(timeline_.now()),
                           .controllers = {controller},
                           .may_lose_state = true};
  checker_.tell(permission);
  return permission;
}

void Auditor::end_permission(verify::Fault permission, std::optional<wire::Cycle> released) {
  const std::uint32_t controller = permission.controllers.front();
  if (released && last_applied(controller) <= *released) {
    const auto& all = setup_.plant.controllers;
    return timeline_.after(std::ranges::min_element(all, {}, &plant::Controller::period)->period,
                           [=, this] { end_permission(permission, released); });
  }
  permission.until = Instant(timeline_.now());
  checker_.tell(permission);
}

void Auditor::restarted(std::uint32_t controller, wire::Cycle restored, wire::Cycle from) {
  resumed(controller, restored, false);
  end_permission(permit_loss(controller), from);
}

bool Auditor::require(bool condition, std::string_view failure) {
  if (!condition)
    failures_.push_back(fmt::format("{} (at {:.3f} ms)", failure, to_ms(timeline_.now())));
  return condition;
}

verify::Report Auditor::finish() {
  verify::Report report = checker_.finish(Instant(timeline_.now()));
  require(report.counts.events_lost == 0, "the record has holes");
  std::vector<std::string> violations;
  for (const verify::Finding& finding : report.findings) {
    violations.push_back(fmt::format("{} in {}: {} (at {:.3f} ms)", name_of(finding.violation),
                                     finding.controller, finding.detail, to_ms(finding.time)));
  }
  failures_.insert(failures_.begin(), violations.begin(), violations.end());
  return report;
}

}  // namespace vplc::sim
