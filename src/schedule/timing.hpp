// Every timer of a running controller, from its period. None of them bears on safety.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace vplc::schedule {

using namespace std::chrono_literals;

struct Timing {
  /// The shares are of a period.
  Timing(Duration scan_period, double suspicion_share, double lead_share, std::int64_t segments)
      : period(scan_period),
        suspicion(std::chrono::duration_cast<Duration>(period * suspicion_share)),
        lead(std::chrono::duration_cast<Duration>(period * lead_share)),
        two_rounds(std::min<Duration>(10us * segments, period / 5)) {}

  /// How many scans take at least `time`, and at least `fewest`.
  [[nodiscard]] std::uint32_t scans_in(Duration time, std::uint32_t fewest) const {
    return std::max(fewest, static_cast<std::uint32_t>(time / period));
  }

  Duration period;
  /// How late a record or an acknowledgement may be.
  Duration suspicion;
  /// How long before its outputs a scan is due. A stall or a takeover within it delays no output.
  Duration lead;
  /// What is added to the suspicion if the partner's lane is heard. It is then only behind, and a
  /// takeover would add to its load.
  Duration grace = period / 5;
  /// What a lane that is back from a stall needs for its overdue work. A takeover takes as long.
  Duration backlog = period * 3 / 5;
  /// How much before it is due a scan may start on a lane that stalls. The rest of the period is
  /// for the answers to the last one. Whoever shortens the lead wants no such delay of writes.
  Duration head_start = lead < period / 2 ? Duration() : period * 4 / 5 - lead;
  /// How late a claim may make the outputs, if there is cause to doubt that the partner has failed.
  Duration utmost = std::max(suspicion + grace - lead * 2 / 5, Duration());
  /// The most that a lane adds to a wait because all around it is slow. A death just then still
  /// leaves a gap of under two periods.
  Duration most_lag = std::min(period / 10 + lead * 4 / 5, period / 2);
  /// About what it takes to send to every segment twice, which a rival needs to finish a claim.
  Duration two_rounds;
  /// The most that a large record adds to the suspicion.
  Duration bulk_allowance = period * 3 / 10;
  /// How long after its scan began a record that is still being sent keeps either side from
  /// claiming.
  Duration longest_record = lead + period * 9 / 20;
  /// One more try of a record fits within the suspicion, and another within the grace.
  Duration record_retry = suspicion / 2;
  /// Of many fragments, one is far more often lost, and asking for it takes a round trip more.
  Duration fragments_retry = suspicion / 3;
  /// Three more tries of a frame fit within the period.
  Duration frame_retry = period / 5;
  Duration claim_retry = period / 12;
  /// For anything that no output waits for.
  Duration slow_retry = std::max<Duration>(period / 2, 10ms);
  /// How long a claim fails before the rivals are asked to give up. A copy that can send but not
  /// receive would otherwise talk the healthy one out of a claim that it is about to win.
  Duration dismissal = period * 3;
  /// How long a silent partner is waited for before it is replaced.
  Duration patience = std::max<Duration>(period / 10, 6ms);
  /// How long an heir keeps its right, if no learner is ready and a client or a coupler is waiting.
  Duration heirs_wait =
      std::clamp<Duration>(period * 3, patience, std::max<Duration>(patience, 1s));
  /// How long after a claim a stall of two periods, which caused it, has ended.
  Duration short_stall = std::min(period * 2, heirs_wait);
  /// How long one of two standbys may be silent before the primary goes on without it.
  Duration absence = std::max<Duration>(suspicion + grace, 10ms);
  /// How long before it would claim a copy tests its own paths, and a standby asks its sibling.
  Duration doubt = suspicion / 2;
  /// Two knocks fit within the doubt, each with time for its answer.
  Duration knock_retry = std::min(claim_retry, doubt / 2);
  Duration test_retry = period / 8;
  /// How long a claim waits for an echo from the field. With none it can win only by dismissal.
  Duration blind = period * 3 / 2;
  /// The same with stock devices and a silent tie-breaker. A partner that has only stalled can
  /// still save a default watchdog, which a dismissal cannot.
  Duration voteless = period * 9 / 2;
  /// How much longer the second standby waits, so that the first one's claim can end.
  Duration stagger = period / 4;
  /// At such a period, silence more often means lost packets or a cut than a stall or a backlog.
  bool is_slow = period >= 20ms;
  /// How long a standby that has the votes waits to hear that its sibling will go on with it.
  Duration siblings_word = period / 6;
  /// How often a learner that has been late is asked to answer, before it fills a vacant place.
  Duration trial_interval = std::min<Duration>(period / 40, 200us);
  /// How long a partner must have kept pace before it is made the primary.
  Duration probation = std::max<Duration>(period * 3, 300ms);
  /// A copy that has had no primary for this long is no longer part of a running controller.
  Duration abandonment = std::max<Duration>(period * 3, 500ms);
  /// Scans without an answer, after which a segment leaves the roster.
  std::uint32_t silent_scans = scans_in(20ms, 3);
  /// Scans that a learner must keep pace with before it replaces a working standby.
  std::uint32_t steady_scans = scans_in(50ms, 2);
};

}  // namespace vplc::schedule
