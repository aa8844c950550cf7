// What the checks of one run, and of one controller in it, have in common.
#pragma once

#include <fmt/core.h>

#include "lab/verify/checker.hpp"
#include "lab/verify/copies.hpp"
#include "lab/verify/stalls.hpp"
#include "record/events.hpp"

namespace vplc::verify {

using wire::Cycle;
using wire::Epoch;
using wire::ScanId;

inline constexpr std::uint32_t kNoHost = 0xffff'ffff;

struct Run {
  CheckOptions options;
  std::vector<Fault> faults;
  Stalls stalls;
  /// Grows as the checks go. Its periods are fixed before they begin.
  Report report;
  std::uint64_t misses = 0;
  /// See Checker::allow_for_loss.
  bool hosts_lost_events = false;
  bool field_lost_events = false;
  Instant watched_until = kNever;

  /// Says that the record is incomplete.
  void hole(const std::string& description);
  /// Notes a time in which the plant was not well, to tell how it recovered from machine stops.
  void upset(Interval time);
};

class Case {
 public:
  Case(const Subject& about, Run& in);

  /// Counts a violation at `now`. Only the first few of a kind are described. If the record is
  /// known to be incomplete, and that could explain it, it is only a doubt.
  template <typename... Arguments>
  void found(Violation violation, fmt::format_string<Arguments...> detail,
             Arguments&&... arguments) {
    if ((has_hole || run.hosts_lost_events) && a_hole_can_explain(violation)) {
      ++counts.doubts;
      return;
    }
    if (++run.report.violations.at(static_cast<std::size_t>(violation)) > kDescribed) return;
    run.report.findings.push_back({violation, controller.name, now - run.options.start,
                                   fmt::format(detail, std::forward<Arguments>(arguments)...)});
  }

  /// Whether a fault excuses this controller's deadlines in that time.
  [[nodiscard]] bool excused(Interval time) const;
  [[nodiscard]] bool may_lose_state() const;
  /// It may lose even what was saved.
  [[nodiscard]] bool may_lose_disks() const;
  /// The latest fault that struck this controller or one of the hosts, in or just before that time.
  [[nodiscard]] const Fault* cause_of(Interval time, std::span<const std::uint32_t> hosts) const;

  /// The seat whose lane has this address, as an index of the plant's hosts, or kNoHost.
  [[nodiscard]] std::uint32_t host_at(Address lane) const;
  /// The same for the host that wrote a batch. If it has no seat, a number that is its alone.
  [[nodiscard]] std::uint32_t host_of(record::Source source) const;
  [[nodiscard]] std::string host_name(std::uint32_t host) const;
  /// With the settings in force.
  [[nodiscard]] const IoMap& io() const { return changed_io_ ? *changed_io_ : controller.io; }
  [[nodiscard]] const CouplerMap& coupler(std::size_t index) const { return io().couplers[index]; }

  /// Puts the settings of the edition in force, once the scan that changed to it is over.
  void follow_settings();
  /// The longest period that was in force in that time. A device is kept waiting by a longer one
  /// for as long as its leases may last.
  [[nodiscard]] Duration period_in(Interval time) const;
  /// A coupler waits for a longer period before that begins, and for a while after it has ended.
  /// So where settings change, these are the longest of any edition.
  [[nodiscard]] Duration longest_period() const { return longest_.period; }
  [[nodiscard]] Duration longest_watchdog(std::size_t index) const {
    return longest_.couplers[index].watchdog;
  }

  /// The history goes on with this edition from that cycle.
  void change_to(const Edition& next, Cycle from);
  /// Those that the history's newest scan drove.
  [[nodiscard]] CouplerSet couplers() const {
    return controller.io.driven_by(edition->loaded.rewired);
  }
  /// The first cycle after that one from which the history went on without the coupler.
  [[nodiscard]] std::optional<Cycle> removal_after(std::size_t coupler, Cycle cycle) const;
  /// When the coupler last joined the history, or else when the run began.
  [[nodiscard]] Instant added_at(std::size_t coupler) const;

  const Subject& subject;
  const plant::Controller& controller;
  /// The one in force.
  Duration period;
  Run& run;
  Counts& counts;
  /// What the history's newest scan ran.
  const Edition* edition;
  /// The time of the event being judged, on the field's clock.
  Instant now;
  /// Something is missing from this controller's record.
  bool has_hole = false;
  /// It has run out of copies at some time.
  bool was_lost = false;
  Copies copies;

 private:
  static constexpr std::uint64_t kDescribed = 5;

  struct Rewiring {
    Cycle cycle = 0;
    Instant time;
    CouplerSet added = 0;
    CouplerSet removed = 0;
  };

  struct Retiming {
    Instant time;
    Duration former_period{};
  };

  [[nodiscard]] bool is_named_by(const Fault& fault) const;
  [[nodiscard]] bool allows_rollback(const Fault& fault) const;

  /// The record::source_id of each seat's host.
  std::vector<std::uint32_t> seat_ids_;
  /// Oldest first.
  std::vector<Rewiring> rewirings_;
  std::vector<Retiming> retimings_;
  /// Null while they are the first.
  const Settings* settings_ = nullptr;
  std::optional<IoMap> changed_io_;
  Settings longest_;
};

/// As "cycle 17 of epoch 8".
std::string describe(ScanId scan);

}  // namespace vplc::verify
