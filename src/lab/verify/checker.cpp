#include "lab/verify/checker.hpp"

#include <algorithm>

#include "lab/verify/controller_check.hpp"

namespace vplc::verify {

Checker::Checker(std::span<const Subject> subjects, const CheckOptions& options)
    : run_(std::make_unique<Run>(Run{options})) {
  for (const Subject& subject : subjects) {
    run_->report.of_period(subject.controller->period);
    for (const Edition& edition : subject.editions) {
      if (const Settings* settings = settings_of(*subject.controller, edition))
        run_->report.of_period(settings->period);
    }
  }
  for (const Subject& subject : subjects) {
    plant_ = subject.plant;
    controllers_.push_back(std::make_unique<ControllerCheck>(subject, *run_));
    by_id_[subject.controller->id] = controllers_.back().get();
  }
}

Checker::~Checker() = default;

void Checker::feed(const record::Batch& batch) {
  if (batch.controller == record::kNoController) return feed_source_event(batch);
  const auto found = by_id_.find(batch.controller);
  if (found == by_id_.end()) return;
  ControllerCheck& controller = *found->second;
  if (batch.source.role == record::Role::host) return controller.feed_host(batch);
  const bool was_waiting = controller.is_waiting();
  controller.feed_field(batch);
  if (!was_waiting && controller.is_waiting()) waiting_.push_back(&controller);
}

void Checker::feed_source_event(const record::Batch& batch) {
  wire::Reader reader(batch.bytes);
  record::SourceEvent event;
  if (!record::read_event(reader, event)) {
    run_->hole("an event is malformed");
  } else if (const auto* stall = std::get_if<record::Stalled>(&event)) {
    if (batch.source.role == record::Role::field || run_->options.shared_clock) {
      run_->stalls.add(batch.source.role, *stall);
    }
  } else if (const auto* dropped = std::get_if<record::Dropped>(&event)) {
    dropped_ += dropped->batches;
    allow_for_loss(batch.source.role);
  } else {
    reshaped_ = true;
    allow_for_loss(batch.source.role);
  }
}

void Checker::allow_for_loss(record::Role role) {
  (role == record::Role::host ? run_->hosts_lost_events : run_->field_lost_events) = true;
}

void Checker::check() {
  for (ControllerCheck* controller : waiting_) controller->check();
  std::erase_if(waiting_, [](ControllerCheck* controller) { return !controller->is_waiting(); });
}

void Checker::tell(const Fault& fault) {
  const auto known = std::ranges::find(run_->faults, fault.id, &Fault::id);
  (known == run_->faults.end() ? run_->faults.emplace_back() : *known) = fault;
}

void Checker::tell(const Pause& pause) {
  run_->stalls.add(pause);
}

void Checker::tell(const Watched& watched) {
  run_->watched_until = watched.until;
}

ControllerCheck* Checker::at_index(std::uint32_t index) {
  if (plant_ == nullptr) return nullptr;
  const auto found = by_id_.find(plant_->controllers.at(index).id);
  return found == by_id_.end() ? nullptr : found->second;
}

void Checker::tell(const ClientRead& read) {
  if (ControllerCheck* controller = at_index(read.controller)) controller->clients().tell(read);
}

void Checker::tell(const ClientWrite& write) {
  if (ControllerCheck* controller = at_index(write.controller)) controller->clients().tell(write);
}

Progress Checker::progress() const {
  Progress progress{run_->report.counts.scans_checked, 0, run_->misses,
                    run_->report.counts.program_changes};
  for (const std::uint64_t count : run_->report.violations) progress.violations += count;
  return progress;
}

Report Checker::finish(Instant end, std::span<const Interval> machine_stops) {
  Report& report = run_->report;
  const Instant start = run_->options.start;
  if (dropped_ != 0) {
    report.counts.events_lost += dropped_;
    report.holes.insert(
        report.holes.begin(),
        fmt::format("the rings had no room for {} batches, because their reader fell behind",
                    dropped_));
  }
  if (reshaped_) {
    ++report.counts.events_lost;
    report.holes.insert(report.holes.begin(),
                        "a deploy changed the plant's hosts or controllers during the recording");
  }
  run_->stalls.close(machine_stops, plant_ != nullptr ? plant_->hosts.size() : 0);
  // A checker with no controllers does not know the plant, and leaves the list to the others.
  for (const Interval& stop : plant_ != nullptr ? machine_stops : std::span<const Interval>{}) {
    report.machine_stops.push_back(
        {stop.from - start, stop.until - start, run_->stalls.confirmed_stop(stop)});
  }
  for (const Interval& stall : run_->stalls.of_field()) {
    report.field_stall_max = std::max(report.field_stall_max, stall.length());
  }
  report.field_stalls = run_->stalls.of_field().size();
  for (const auto& controller : controllers_) controller->finish(end);

  if (plant_ != nullptr) {
    report.plant = plant_->name;
    report.hosts = plant_->hosts.size();
  }
  report.duration = end - start;
  for (const Fault& fault : run_->faults) {
    report.faults.push_back(
        {fault.kind, fault.target, fault.from - start, std::min(fault.until, end) - start});
  }
  for (PeriodReport& period : report.periods) {
    const auto steps = static_cast<std::size_t>(report.duration / kTimelineStep + 1);
    if (period.timeline.size() > steps) period.timeline.resize(steps);
  }
  report.trim();
  return std::move(report);
}

}  // namespace vplc::verify
