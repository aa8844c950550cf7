#pragma once

#include "replica/context.hpp"
#include "replica/state/ledger.hpp"
#include "wire/host_messages.hpp"

namespace vplc::replica {

/// Decides where a primary's controller should live: on the best ranked seats that are up, willing
/// and punctual, with disks that work, in different racks. It only advises, and has no part in
/// safety.
class Planner {
 public:
  /// The primary's other copies, as sets of seats.
  struct Others {
    std::uint64_t standbys = 0;
    /// Those that have answered.
    std::uint64_t learners = 0;
    std::uint64_t leaving = 0;
    /// Standbys that are late most of the time, just now.
    std::uint64_t unfit = 0;
    /// The seat whose witness is the only one that votes.
    std::uint64_t witnesses = 0;
  };

  explicit Planner(Context& context) : context_(context) {}

  /// Strikes are replicated, and timed by the ledger, so that they follow the controller.
  void recall(const Ledger& ledger);
  [[nodiscard]] const std::array<Strikes, kMaxSeats>& strikes() const { return strikes_; }
  void set_time(Duration time) { time_ = time; }
  /// The seat's copy was late. One that is late again and again is shunned, for ever longer.
  void strike(SeatIndex seat);
  void shun(SeatIndex seat);
  [[nodiscard]] bool shunned(SeatIndex seat) const;

  // These three are false while this seat is shunned. Where all are late, any copy is welcome.
  // Only the last seat that it has blamed is still `late_lately`, which means a trial.

  [[nodiscard]] bool distrusts(SeatIndex seat) const;
  /// It has been late in the last few seconds, or few hundred scans.
  [[nodiscard]] bool late_lately(SeatIndex seat) const;
  /// Its last strike came soon after another.
  [[nodiscard]] bool late_again(SeatIndex seat) const;

  /// Asks those seats whether they would take a copy, and gives them `interval` to answer.
  void survey(std::uint64_t seats, std::uint64_t edition, Duration interval);
  /// The seats that are worth asking.
  [[nodiscard]] std::uint64_t prospects(const Others& others) const;
  void on_report(const wire::Report& report);
  /// The seat is no candidate until it answers another survey.
  void forget(SeatIndex seat) { willing_ &= ~bit(seat); }
  /// How long this primary has looked in vain for a willing seat. Its own stalls do not count.
  [[nodiscard]] Duration unwanted_for() const { return unwanted_for_; }

  /// No survey could suggest a change.
  [[nodiscard]] bool content(const Others& others, std::size_t wanted) const;
  /// The seat that should own the controller now, which may be this one.
  [[nodiscard]] SeatIndex best_primary(const Others& others) const;
  /// Up to `count` seats that should be the standbys now. They may be the present ones.
  [[nodiscard]] std::uint64_t best_standbys(const Others& others, std::size_t count) const;
  /// The copies must not stay where they are for as long as a full trial takes.
  [[nodiscard]] bool is_urgent(const Others& others) const;
  /// How many scans a learner must keep pace with before it replaces a working standby.
  [[nodiscard]] std::uint32_t trial_scans(bool urgent) const;
  /// This seat should hand its copy on.
  [[nodiscard]] bool leaving() const;

  /// A copy on that seat can, or cannot, reach the couplers that this one hears.
  void note_reach(SeatIndex seat, bool has_reach);
  /// Forgets what it has not been told again for a while.
  void retry_cut_off(Instant now);
  /// The seats that could not take over for that reason.
  [[nodiscard]] std::uint64_t cut_off() const { return cut_off_; }
  /// The willing seats that are not closed. The host of a closed one may not know it.
  [[nodiscard]] std::uint64_t candidates() const;

  void note_disk(SeatIndex seat, bool fails);
  /// The seats that last said that their disks take no writes.
  [[nodiscard]] std::uint64_t failing_disks() const { return failing_disks_; }

 private:
  /// Every usual seat has stalled lately, and come back. Lateness is then no seat's fault, so
  /// strikes are neither given nor heeded. A copy that moved would cost a fill and datagrams of its
  /// own, and be as late. See journal/amplified-storms.md.
  [[nodiscard]] bool in_storm() const;
  [[nodiscard]] std::uint64_t other_usual_seats() const;
  /// Whether its disk puts the seat behind all others, for a place that it `holds` or does not.
  [[nodiscard]] bool ranks_last(SeatIndex seat, bool holds) const;
  [[nodiscard]] std::size_t rank(SeatIndex seat) const;
  [[nodiscard]] bool unfit(SeatIndex seat, const Others& others) const;
  [[nodiscard]] Duration shun_time(std::uint64_t count) const;

  Context& context_;
  std::array<Strikes, kMaxSeats> strikes_{};
  Duration time_{};
  std::uint32_t ticket_ = 0;
  Duration survey_interval_{};
  Duration unwanted_for_{};
  /// Seats that were willing in this survey or the last, and in this one.
  std::uint64_t willing_ = 0;
  std::uint64_t answered_ = 0;
  /// Those whose last answer was no.
  std::uint64_t refusing_ = 0;
  std::uint64_t cut_off_ = 0;
  std::array<Instant, kMaxSeats> cut_off_until_{};
  std::uint64_t failing_disks_ = 0;
  Instant disks_changed_at_;
  SeatIndex last_blamed_ = wire::kNoSeat;
};

}  // namespace vplc::replica
