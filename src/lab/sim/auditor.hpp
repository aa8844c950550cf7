// Hands a run's events to the same checker that judges real runs, and keeps what only a simulation
// can know or demand.
#pragma once

#include <map>
#include <set>

#include "lab/sim/setup.hpp"
#include "lab/sim/timeline.hpp"
#include "lab/verify/checker.hpp"
#include "replica/observer.hpp"

namespace vplc::sim {

class Auditor {
 public:
  Auditor(const Setup& setup, Timeline& timeline);

  [[nodiscard]] verify::Checker& checker() { return checker_; }
  [[nodiscard]] const verify::Subject& subject(std::uint32_t controller) const {
    return subjects_[controller];
  }
  /// `controller` is an id.
  void reached(std::uint32_t host, std::uint32_t controller, replica::Milestone milestone,
               wire::ScanId where);
  /// How often any copy has reached a milestone from `claimed` on.
  [[nodiscard]] std::uint64_t count(replica::Milestone milestone) const {
    return milestones_[static_cast<std::size_t>(milestone)];
  }
  /// When any copy last began a step of a claim.
  [[nodiscard]] Duration last_claim() const { return last_claim_; }

  /// A coupler applied this cycle of the controller with this index, or a client saw it.
  void released(std::uint32_t controller, wire::Cycle cycle) {
    released_[controller] = std::max(released_[controller], cycle);
  }
  void applied(std::uint32_t controller, wire::Cycle cycle, bool flagged) {
    flagged_outputs_ += flagged ? 1 : 0;
    applied_[controller] = std::max(applied_[controller], cycle);
    released(controller, cycle);
  }
  [[nodiscard]] std::uint64_t flagged_outputs() const { return flagged_outputs_; }
  [[nodiscard]] wire::Cycle last_applied(std::uint32_t controller) const {
    return applied_[controller];
  }
  [[nodiscard]] wire::Cycle last_released(std::uint32_t controller) const {
    return released_[controller];
  }

  void scanned(const replica::ScanInput& input);
  [[nodiscard]] wire::Cycle last_scanned(std::uint32_t controller) const;
  /// The couplers that a change adds, while no coupler or client has seen the scan of that change.
  [[nodiscard]] CouplerSet couplers_not_yet_due(std::uint32_t controller) const;

  /// `released_before` is what `last_released` gave when the client asked.
  void read(const verify::ClientRead& answer, wire::Cycle released_before);
  /// A write was confirmed as being on disk, in this cycle.
  void confirmed(std::uint32_t controller, wire::Cycle cycle, std::uint8_t copies);
  /// That write was of values.
  void confirmed_values(std::uint32_t controller, wire::Cycle cycle) {
    values_[controller] = std::max(values_[controller], cycle);
  }
  /// A stop is on two disks, in this cycle.
  void confirmed_stop(std::uint32_t controller, wire::Cycle cycle) { stops_[controller] = cycle; }
  /// A start has been sent, and may take effect whatever its answer.
  void start_sent(std::uint32_t controller) { stops_.erase(controller); }
  /// A run has begun from the state of that cycle.
  void began(std::uint32_t controller, wire::Cycle restored);
  /// A run has begun from a state with forces, and so is rightly stopped.
  [[nodiscard]] bool has_lost_forces(std::uint32_t controller) const {
    return lost_forces_.contains(controller);
  }
  std::uint32_t new_fault_id() { return ++faults_told_; }
  /// The controller may lose state from now on.
  verify::Fault permit_loss(std::uint32_t controller);
  /// The checker judges a new run when a coupler first applies a cycle past `released`, which may
  /// be long after the resume. It may lose state until then.
  void end_permission(verify::Fault permission, std::optional<wire::Cycle> released);
  /// It has resumed by itself from the `restored` cycle, and its run begins after `from`.
  void restarted(std::uint32_t controller, wire::Cycle restored, wire::Cycle from);
  /// One of its two hosts has left for good.
  void left_with_one_disk(std::uint32_t controller) { on_one_disk_.insert(controller); }
  /// A disk has failed too, so a resume that is refused for lost disks may rightly be.
  [[nodiscard]] bool may_lack_both_disks(std::uint32_t controller) const {
    return failed_disks_ > 0 && on_one_disk_.contains(controller);
  }
  /// So many disks may have lost what they had confirmed.
  void excuse_lost_writes(std::size_t disks) { failed_disks_ = std::max(failed_disks_, disks); }
  /// An operator restarted the controller from this cycle's state. If it `spared` a silent host,
  /// only writes of values and stops must be there. Forces and deploys wait for no third disk.
  void resumed(std::uint32_t controller, wire::Cycle cycle, bool forced, bool spared = false);
  /// That resume has not stopped the controller of its own accord, so it must have every stop.
  void resumed_to_run(std::uint32_t controller, wire::Cycle cycle);
  [[nodiscard]] std::uint32_t resumes() const { return resumes_; }

  /// Notes `failure` unless `condition` holds, and returns the condition.
  bool require(bool condition, std::string_view failure);
  /// Ends the check. Its violations join the failures.
  verify::Report finish();
  [[nodiscard]] const std::vector<std::string>& failures() const { return failures_; }

 private:
  /// The ids of editions, and the first cycle of the later one.
  struct Change {
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    wire::Cycle cycle = 0;
  };

  const Setup& setup_;
  Timeline& timeline_;
  std::vector<verify::Subject> subjects_;
  verify::Checker checker_;
  std::array<std::uint64_t, replica::kMilestones> milestones_{};
  std::vector<wire::Cycle> released_;
  std::vector<wire::Cycle> applied_;
  /// By controller, the last write that at least one disk has confirmed, and at least two.
  std::vector<std::array<wire::Cycle, 2>> confirmed_;
  std::map<std::uint32_t, wire::Cycle> values_;
  /// The cycle of each confirmed stop that no start has followed.
  std::map<std::uint32_t, wire::Cycle> stops_;
  /// By a controller's id, the first and last cycle of each run of scans that had forces.
  std::map<std::uint32_t, std::vector<std::pair<wire::Cycle, wire::Cycle>>> forced_;
  std::set<std::uint32_t> lost_forces_;
  /// The last of each controller, by its id.
  std::map<std::uint32_t, Change> changes_;
  /// The last scan of each, and its program's time.
  std::map<std::uint32_t, std::pair<wire::ScanId, Duration>> times_;
  /// The first scan of this epoch in which timers ran on in a wait for a standby.
  std::map<std::uint32_t, std::pair<wire::Epoch, Instant>> holds_;
  std::uint64_t flagged_outputs_ = 0;
  Duration last_claim_{};
  std::size_t failed_disks_ = 0;
  std::set<std::uint32_t> on_one_disk_;
  std::uint32_t faults_told_ = 0;
  std::uint32_t resumes_ = 0;
  /// The last scans of runs that ended cleanly, by controller id.
  std::set<std::pair<std::uint32_t, wire::Cycle>> endings_;
  std::vector<std::string> failures_;
};

}  // namespace vplc::sim
