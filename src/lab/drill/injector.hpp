#pragma once

#include <deque>
#include <future>
#include <map>

#include "client/client.hpp"
#include "lab/drill/fault_plan.hpp"
#include "lab/drill/supervisor.hpp"
#include "lab/verify/monitor.hpp"

namespace vplc::drill {

/// Strikes a running plant with faults, heals them in their time, and tells the checker of both.
/// Faults may overlap, also on one host. Use it from the supervisor's thread.
class Injector {
 public:
  /// The references must outlive it. The times that it prints count from `start`.
  Injector(const plant::Plant& plant, Supervisor& supervisor, const client::Client& client,
           verify::Monitor& monitor, Instant start);

  /// It hears whatever the checker is told.
  void also_tell(std::function<void(const verify::Fault&)> listener) {
    listener_ = std::move(listener);
  }
  /// `remark` ends the line that it prints.
  void strike(PlannedFault fault, const std::string& remark = "");
  /// Does what is due, and says when there may be more to do.
  Instant advance();

  /// Since when every fault that has a length has been healed. kNever if one has not.
  [[nodiscard]] Instant healed_since() const;
  /// A fault has struck that has no end.
  [[nodiscard]] bool has_lasting_fault() const;
  /// The plant did not come back from a fault as it should.
  [[nodiscard]] const std::vector<std::string>& complaints() const { return complaints_; }
  /// The checker that is told of each fault.
  [[nodiscard]] const verify::Monitor& monitor() const { return monitor_; }

 private:
  struct Active {
    PlannedFault plan;
    verify::Fault told;
    Instant heal_at = kNever;
    Instant healed = kNever;
    /// Calls on the plant, which may take seconds. The result is a complaint, or empty.
    std::future<std::string> errand;
  };

  struct HostState {
    std::size_t stopped_by = 0;
    bool killed = false;
    bool wiped = false;
  };

  void tell(const verify::Fault& fault);
  void aim_at_both_copies(PlannedFault& fault) const;
  void switch_couplers(const PlannedFault& fault, bool on) const;
  /// The worst that the faults in force do to that host.
  [[nodiscard]] faults::Faults faults_of(std::uint32_t host) const;
  /// On Ethernet, makes the switch do what the faults in force ask.
  void cut_links();
  void write_boards(const std::vector<std::uint32_t>& hosts);
  void stop_hosts(const PlannedFault& fault);
  void release_hosts(const PlannedFault& fault);
  void heal(Active& fault);
  /// Copies can move between the aim and the blow. Resumes whatever else is lost with a seat on
  /// these hosts, which excuses nothing. Returns a complaint, or nothing.
  [[nodiscard]] std::string resume_the_unforeseen(const std::vector<std::uint32_t>& hosts) const;
  /// Waits until their primaries hear them again. Returns a complaint, or nothing.
  [[nodiscard]] std::string await_segments(const PlannedFault& fault) const;
  /// False while it still has to wait.
  bool finish_errand(Active& fault);

  const plant::Plant& plant_;
  Supervisor& supervisor_;
  const client::Client& client_;
  verify::Monitor& monitor_;
  std::function<void(const verify::Fault&)> listener_;
  Instant start_;
  std::deque<faults::FaultBoard> boards_;
  std::vector<HostState> hosts_;
  std::map<std::uint32_t, Active> active_;
  std::uint32_t last_id_ = 0;
  Instant last_healed_;
  std::vector<std::string> complaints_;
};

}  // namespace vplc::drill
