// Decides whom to probe, and finds the pauses in what comes back. It has no socket or clock.
#pragma once

#include <deque>
#include <utility>

#include "lab/verify/drill_log.hpp"

namespace vplc::drill {

/// A machine sends one probe in each tick, to each of the others in turn. So the load does not grow
/// with the plant, and a pause of one machine's connection still shows at once, as a silence.
class HitchFinder {
 public:
  /// A hitch is at least three ticks long.
  HitchFinder(std::vector<std::string> peers, Duration tick, Instant now);

  /// The peers to send a probe to now, by index. `due` is when this tick should have come.
  std::vector<std::size_t> tick(Instant due, Instant now);
  /// `held` is how long the peer kept the probe that was `sent`.
  void answered(std::size_t peer, Instant sent, Duration held, Instant arrived);
  /// The totals begin anew.
  void begin_counting();
  /// Ends the hitches that still last.
  void finish(Instant now);

  /// Those that have ended since the last call.
  std::vector<verify::Hitch> take() { return std::exchange(found_, {}); }
  [[nodiscard]] verify::ProbeTotals totals() const;

 private:
  struct Peer {
    std::string name;
    /// When each probe was sent that still awaits its answer.
    std::deque<Instant> open;
    Instant last_sent = Instant::min();
  };

  void note(verify::Hitch::Kind kind, verify::Interval time, const std::string& peer = "");

  std::vector<Peer> peers_;
  Duration tick_;
  std::size_t next_ = 0;
  Instant last_answer_;
  std::vector<verify::Hitch> found_;
  verify::ProbeTotals totals_;
  /// How many round trips took each number of steps.
  std::vector<std::uint64_t> round_trips_;
};

}  // namespace vplc::drill
