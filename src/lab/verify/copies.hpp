#pragma once

#include <map>
#include <vector>

#include "lab/verify/stalls.hpp"
#include "replica/observer.hpp"

namespace vplc::verify {

/// On which hosts a controller's copies were, over time. One host's calls come in order.
class Copies {
 public:
  Copies(Duration period, std::size_t standbys) : period_(period), standbys_(standbys) {}

  /// The one in force, and the longest. Hosts' events may be ahead of the change.
  void set_period(Duration period) { period_ = period; }
  void allow_for(Duration longest_period) { longest_period_ = longest_period; }

  /// A coupler applied a frame of that primary.
  void released(Instant time, std::uint32_t primary, bool flagged);
  void reached(Instant time, replica::Milestone milestone, wire::Cycle cycle, std::uint32_t host);

  /// Whether, at some moment of that time, these hosts had the primary and every standby that was
  /// in sync, or the only copy. While a standby moves, either of its two hosts will do.
  [[nodiscard]] bool were_all_on(std::span<const std::uint32_t> hosts, Instant from,
                                 Instant until) const;
  /// The primary at that time, and the hosts that were keeping pace with it.
  [[nodiscard]] std::vector<std::uint32_t> hosts_at(Instant time) const;
  /// The hosts that kept pace up to that cycle, or so shortly before that they may still have
  /// counted as standbys.
  [[nodiscard]] std::vector<std::uint32_t> holders_near(wire::Cycle cycle) const;
  /// The hosts that stopped keeping pace after `since` and before that cycle, and when.
  [[nodiscard]] std::vector<std::pair<std::uint32_t, Instant>> dropouts(Instant since,
                                                                        wire::Cycle cycle) const;

  /// The times from a claim, or from the first scan that a copy missed before it, until the full
  /// number of standbys was back. One that never ended has kNever. Without a shared clock, there
  /// are only those that one host saw from its claim to their end.
  [[nodiscard]] std::vector<Interval> shortfalls(bool shared_clock) const;

 private:
  /// When a part passed to another host, or to none.
  using Moves = std::vector<std::pair<Instant, std::optional<std::uint32_t>>>;
  struct Spell {
    Instant first;
    Instant last;
    wire::Cycle first_cycle = 0;
    wire::Cycle last_cycle = 0;
  };
  /// The last scan that a host held before some moment.
  struct Holder {
    std::uint32_t host = 0;
    Instant time;
    wire::Cycle cycle = 0;
  };
  /// A milestone that changes the number of standbys.
  struct Change {
    Instant time;
    replica::Milestone milestone{};
    std::uint32_t host = 0;
  };

  /// Latest first. A host that began to hold scans between the two times counts as of `from`.
  [[nodiscard]] std::vector<Holder> holders_at(Instant from, Instant until) const;
  [[nodiscard]] bool was_standby(std::uint32_t host, Interval time) const;
  [[nodiscard]] bool had_two_standbys(Instant time) const;
  [[nodiscard]] bool had_the_standbys(std::span<const std::uint32_t> hosts, Instant from,
                                      Instant until) const;
  /// When the first scan was due that too few hosts held, before a claim that was won at `won`.
  [[nodiscard]] Instant fell_short(Instant won) const;
  /// No standby is waited for as long as this.
  [[nodiscard]] Duration memory() const;

  Duration period_;
  Duration longest_period_ = period_;
  std::size_t standbys_;
  Moves primaries_;
  /// The primary, while its frames were flagged.
  Moves flagged_;
  /// Couplers have promised it an epoch, which shuts out its partner, and it has no standby yet.
  Moves candidates_;
  /// By host, the times in which it held scan after scan.
  std::map<std::uint32_t, std::vector<Spell>> holding_;
  /// In order of time.
  std::vector<Change> changes_;
};

}  // namespace vplc::verify
