// The logs of a drill's machines, read together: its faults, its clocks and its network's pauses.
#pragma once

#include "lab/verify/call_log.hpp"
#include "lab/verify/drill_log.hpp"
#include "lab/verify/report.hpp"
#include "plant/plant.hpp"

namespace vplc::verify {

/// Its times count from the agreed one, as Instant{}.
class DrillRecord {
 public:
  /// Nothing if no folder has a drill's log. `plant` is the recording's, and must outlive it.
  /// Throws InputError if they are of different drills.
  static std::optional<DrillRecord> read(const plant::Plant& plant,
                                         std::span<const std::filesystem::path> folders);

  /// Since 1970, by the drill's clock.
  [[nodiscard]] Duration agreed_time() const { return parts_.front().head.at; }
  /// From before the first host started, to the end of measuring.
  [[nodiscard]] Interval span() const;
  /// Nothing if that field's machine left no log.
  [[nodiscard]] std::optional<Instant> on_clock_of(std::uint32_t field, Instant time) const;

  /// Those of the schedule, and each time that a machine went down.
  [[nodiscard]] std::vector<Fault> faults() const;
  /// Their times are since 1970, by the drill's clock.
  [[nodiscard]] const std::vector<ClientCall>& calls() const { return calls_; }
  /// Those of half its period or more, at or between the machines of its field and its seats.
  [[nodiscard]] std::vector<Pause> pauses_of(const plant::Controller& controller) const;
  /// Adds the complaints, and what the probes found.
  void complete(Report& report) const;

 private:
  /// Machines are indexes of `parts_`.
  struct Located {
    Pause pause;
    std::size_t machine = 0;
    /// The same, unless only the way between two machines paused.
    std::size_t other = 0;
  };

  explicit DrillRecord(const plant::Plant& plant) : plant_(&plant) {}

  void add(const std::filesystem::path& folder, LoggedPart part);
  void locate_hitches();
  void locate(std::size_t machine, const Hitch& hitch);
  [[nodiscard]] bool was_absent(std::size_t machine, Interval time) const;
  [[nodiscard]] std::optional<std::size_t> machine_with(std::vector<std::string> PartHead::*list,
                                                        const std::string& name) const;
  [[nodiscard]] std::string name_of(std::size_t machine) const;
  [[nodiscard]] Fault fault_of(const PartFault& logged) const;
  void add_power_cuts(std::vector<Fault>& faults) const;

  const plant::Plant* plant_;
  std::vector<LoggedPart> parts_;
  std::vector<ClientCall> calls_;
  /// By machine, in order and apart: when it stalled or was down.
  std::vector<std::vector<Interval>> absences_;
  std::vector<Located> pauses_;
};

}  // namespace vplc::verify
