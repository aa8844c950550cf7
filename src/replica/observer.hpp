// What a lane tells a recorder. Calls come on the scan path: they must not block or allocate.
#pragma once

#include "replica/spec.hpp"
#include "st/calendar.hpp"

namespace vplc::replica {

/// The part of a scan's report that a recording keeps just as it is.
struct ScanFacts {
  ScanId scan;
  ScanId previous;
  /// What the program's timers saw.
  Duration time{};
  /// The %I area, which is zero beyond these bytes.
  ByteView inputs;
  /// A run of Force.
  ByteView forces;
  /// False if the program is faulted or stopped. A run that faults is undone, and is reported as
  /// not having run.
  bool ran = true;
  /// Couplers whose inputs this scan took from their newest sample, and those that count as valid.
  /// The others keep their last inputs, or take their substitute once invalid.
  CouplerSet refreshed = 0;
  CouplerSet valid = 0;
  /// Periods skipped just before this scan.
  std::uint32_t missed = 0;
  Instant due;
  Instant began;
  Instant ended;
  /// The program faulted, and its work so far stays: see st/kept_scan.hpp. `ran` is false.
  bool is_kept = false;

  /// Whether a replay must call the program.
  [[nodiscard]] bool has_programs_work() const { return ran || is_kept; }
};

/// Everything that one scan was computed from. It is reported before anything of the scan is
/// sent. The scan may yet be discarded, if another copy takes over without it.
///
/// The image got `inputs` first, and then `writes`, `linked` and `forces`. Then the program ran,
/// and the forces were applied again.
struct ScanInput : ScanFacts {
  std::uint32_t controller = 0;
  /// The Edition that ran.
  std::uint64_t edition = 0;
  /// For each segment, its clock at the newest sample used so far.
  std::span<const Instant> sampled;
  /// Each a run of wire::Patch, in order.
  std::span<const ByteView> writes;
  /// A run of wire::Patch: what links changed.
  ByteView linked;
  /// The time of day, if the program ran and asks for it.
  std::optional<st::Calendar> calendar;
  /// It waits only for a standby, and a coupler still holds the outputs, so timers run on.
  bool holds_outputs = false;
};

enum class Milestone : std::uint8_t {
  held,             ///< A standby holds the scan.
  acknowledged,     ///< The primary knows that.
  released,         ///< This copy sent the scan's frames for the first time.
  resent,           ///< It sent a frame or a record again.
  claimed,          ///< It asked for promises.
  promised,         ///< It has enough, and began to commit.
  took_over,        ///< It owns the epoch, and was a standby. No standby is paired yet.
  went_on_alone,    ///< It owns the epoch, and was the primary. The controller is degraded.
  handed_over,      ///< It owns the epoch by agreement, still protected.
  sealed,           ///< The former partner can no longer rescue the controller.
  paired,           ///< The controller is protected again.
  yielded,          ///< It gave way to another copy.
  mismatch,         ///< Its state failed a checksum.
  faulted,          ///< The program faulted.
  stopped_cleanly,  ///< The run has ended, with nothing lost.
  regrouped,        ///< It owns the epoch, was the primary, and has kept one of its two standbys.
  complete,         ///< The controller has its full number of standbys again.
  secured,          ///< The scan can no longer be lost. Only of a controller with no segments.
};
inline constexpr std::size_t kMilestones = 18;

/// The lanes of a primary's standbys. Port 0 where it has none, or the milestone does not say.
using Standbys = std::array<Address, 2>;

constexpr bool names_standbys(Milestone milestone) {
  return milestone == Milestone::paired || milestone == Milestone::complete ||
         milestone == Milestone::handed_over || milestone == Milestone::regrouped;
}

/// Of a device that the controller drives itself. A host that dies may not report its last.
struct DeviceEvent {
  enum class What : std::uint8_t { took_outputs, took_safe, tripped, last = tripped };

  ScanId scan;
  std::uint8_t device = 0;
  What what = What::took_outputs;
  /// Of the exchange.
  Instant began;
  Instant ended;
  /// They were only sent, and nothing shows that the device took them.
  bool is_unconfirmed = false;
};

class Observer {
 public:
  virtual ~Observer() = default;
  /// A run starts from this image of that Edition. Its first scan has `from` as `previous`.
  virtual void started(std::uint32_t controller, ScanId from, std::uint64_t edition, ByteView image,
                       const IoMap& io) = 0;
  virtual void scanned(const ScanInput& input) = 0;
  virtual void at_device(std::uint32_t /*controller*/, const DeviceEvent& /*event*/,
                         ByteView /*outputs*/) {}
  virtual void reached(std::uint32_t controller, Milestone milestone, Epoch epoch, Cycle cycle,
                       Instant time, const Standbys& standbys) = 0;
};

}  // namespace vplc::replica
