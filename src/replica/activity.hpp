// What one seat counts of its controller, for the web page and for monitoring. Nothing in the
// protocol reads it.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>
#include <utility>

#include "base/bits.hpp"
#include "base/coupler_set.hpp"
#include "base/time.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

/// The upper edges of the gap histogram's buckets, in percent of the period.
inline constexpr std::array<std::int64_t, 8> kGapEdges{90, 110, 125, 150, 175, 200, 250, 300};
/// Couplers are promised new outputs at least this often.
inline constexpr std::int64_t kGapLimit = 200;

/// How often a seat has got its controller from another in one way, and from which the last time.
struct Moves {
  std::uint32_t count = 0;
  wire::SeatIndex from = wire::kNoSeat;

  void add(wire::SeatIndex former) { *this = {count + 1, former}; }
  bool operator==(const Moves&) const = default;
};

/// Totals over the scans that this seat has owned since its host started.
struct Activity {
  /// A gap is the time from one scan's outputs being cleared to go out to the next one's. The last
  /// bucket has no upper edge.
  std::array<std::uint64_t, kGapEdges.size() + 1> gaps{};
  std::int64_t gap_sum_ns = 0;
  std::int64_t longest_gap_ns = 0;
  /// Spent on taking inputs and running the program.
  std::int64_t scan_ns = 0;
  /// Samples in which a coupler said that its watchdog had expired, and times that a driven one
  /// dropped out or said that a wait had made it safe.
  std::uint64_t trips = 0;
  /// The same by coupler, modulo 256.
  std::array<std::uint8_t, kMaxCouplersPerController> trips_of{};
  /// The couplers that have lately said kStatusLostEdges, and when the last did.
  CouplerSet lossy_latches = 0;
  Instant edges_lost_at{};
  /// When a task last came due before its run had ended, and its number for `st::task_name`.
  Instant overran_at{};
  std::uint32_t overrun_task = 0;
  /// Scans in which the program faulted.
  std::uint32_t faults = 0;
  Moves takeovers;
  Moves handovers;
  /// Answers of the devices that it drives which were malformed, late or from another unit.
  std::uint64_t dropped_answers = 0;
  /// Changes that clients made.
  std::uint64_t changes = 0;
  /// Not a total: the couplers that go on saying that they are locked, or that their outputs are
  /// safe while the program runs.
  CouplerSet locked_couplers = 0;
  /// Not a total: the couplers whose outputs were last known to follow the program.
  CouplerSet driven_couplers = 0;
  /// Not a total: those that were driven until a wait or a silence began, and have not said since
  /// whether their outputs went safe.
  CouplerSet doubted_couplers = 0;
  /// Not a total: those of them that have fallen silent or restarted.
  CouplerSet lapsed_couplers = 0;
  /// Not a total: those whose outage has been counted, and that have not been driven since.
  CouplerSet counted_couplers = 0;
  /// Not a total: the couplers that last said kStatusTripped.
  CouplerSet flagged_couplers = 0;
  /// Not a total: the couplers that last said kStatusOnlyReads.
  CouplerSet reading_couplers = 0;
  /// By coupler, how many samples with safe outputs have come in a row.
  std::array<std::uint8_t, kMaxCouplersPerController> safe_samples{};
  /// Not a total: the couplers that their field last took for others than this host does.
  CouplerSet mismatched_couplers = 0;
  /// Not a total: the couplers whose last answer said that they take one key alone.
  CouplerSet single_key_couplers = 0;
  /// Not a total: the couplers that listen for multicast, which this seat's does not reach.
  CouplerSet couplers_without_multicast = 0;

  bool operator==(const Activity&) const = default;

  void note_trip(std::size_t coupler) {
    ++trips;
    ++trips_of[coupler];
  }

  /// Only the frame of a scan that ran ends the bit, so in a halt it tells of one trip.
  void note_trip_bit(std::size_t coupler, bool is_set, bool halted) {
    const bool was_set = has_bit(flagged_couplers, coupler);
    if (is_set != was_set) flagged_couplers ^= only(coupler);
    if (!is_set) return;
    count_outages(only(coupler));
    if (has_bit(counted_couplers, coupler)) return;
    if (!halted || !was_set) note_trip(coupler);
    if (halted) counted_couplers |= only(coupler);
  }

  /// The program waits, so they are sent safe values. That is a trip only for those that then say
  /// that they are safe, since the frames of a short wait may never leave.
  void note_wait(CouplerSet couplers) {
    doubted_couplers |= couplers & driven_couplers;
    driven_couplers &= ~couplers;
  }

  /// They no longer answer. That is a trip only once this seat knows that no other drives them.
  void note_lapse(CouplerSet couplers) {
    note_wait(couplers);
    lapsed_couplers |= couplers & doubted_couplers;
  }

  /// Counts a trip for each of them that was in doubt.
  void count_outages(CouplerSet couplers) {
    for (const std::size_t coupler : Bits(couplers & doubted_couplers)) note_trip(coupler);
    counted_couplers |= couplers & doubted_couplers;
    end_doubt(couplers);
  }

  void end_doubt(CouplerSet couplers) {
    doubted_couplers &= ~couplers;
    lapsed_couplers &= ~couplers;
  }

  void note_lost_edges(std::size_t coupler, Instant now) {
    lossy_latches = latches_in_alarm(now) | only(coupler);
    edges_lost_at = now;
  }
  [[nodiscard]] CouplerSet latches_in_alarm(Instant now) const {
    return now - edges_lost_at < std::chrono::minutes(1) ? lossy_latches : 0;
  }

  [[nodiscard]] bool has_lately_overrun(Instant now) const {
    return overran_at != Instant{} && now - overran_at < std::chrono::minutes(1);
  }

  void note_reading(std::size_t coupler, bool only_reads) {
    if (has_bit(reading_couplers, coupler) != only_reads) reading_couplers ^= only(coupler);
  }

  void note_outputs(std::size_t coupler, bool safe, bool says_locked, bool runs) {
    if (safe) count_outages(only(coupler));
    if (has_bit(driven_couplers, coupler) != (runs && !safe)) {
      driven_couplers ^= only(coupler);
      counted_couplers &= ~(driven_couplers & only(coupler));
      end_doubt(only(coupler));
    }
    // Any coupler is safe until it has been admitted, and has had a frame.
    constexpr std::uint8_t kSamplesToLock = 6;
    std::uint8_t& count = safe_samples[coupler];
    count = says_locked || (runs && safe) ? std::min<std::uint8_t>(count + 1, kSamplesToLock) : 0;
    if (has_bit(locked_couplers, coupler) != (count == kSamplesToLock)) {
      locked_couplers ^= only(coupler);
    }
  }

  void count_gap(Duration gap, Duration period) {
    std::size_t bucket = 0;
    while (bucket < kGapEdges.size() && gap * 100 > period * kGapEdges[bucket]) ++bucket;
    ++gaps[bucket];
    gap_sum_ns += gap.count();
    longest_gap_ns = std::max(longest_gap_ns, gap.count());
  }

  [[nodiscard]] std::uint64_t late_gaps() const {
    const auto in_time = std::ranges::upper_bound(kGapEdges, kGapLimit) - kGapEdges.begin();
    return std::accumulate(gaps.begin() + in_time, gaps.end(), std::uint64_t{0});
  }
};

/// When one copy last knew a new scan to be cleared. A standby keeps it too, so that the gap of a
/// takeover is counted by the copy that ends it.
class GapClock {
 public:
  /// The time since the scan before, if this one is new and the copy saw an earlier one.
  std::optional<Duration> mark(wire::Cycle cycle, Instant now) {
    if (cycle == cycle_) return std::nullopt;
    const bool first = std::exchange(cycle_, cycle) == 0;
    const Duration gap = now - std::exchange(time_, now);
    return first ? std::nullopt : std::optional(gap);
  }

 private:
  wire::Cycle cycle_ = 0;
  Instant time_;
};

}  // namespace vplc::replica
