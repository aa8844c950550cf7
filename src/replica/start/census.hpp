// What the seats of a controller have reported about their disks, and what follows from that.
//  - Any one disk may be an older copy, so the word of one never shows that no later run started.
//  - Epochs of different births, or of rival runs, never decide between them.
#pragma once

#include "replica/context.hpp"

namespace vplc::replica {

/// The seats that have a host. The disk of any other has left the plant, and no waiting brings it
/// back.
inline std::uint64_t hosted_seats(const Context& context) {
  return context.members.hosted();
}

class Census {
 public:
  explicit Census(const Context& context) : context_(context) {}

  void add(const wire::Report& report);
  /// A seat that is no member has answered, and knows of no later members.
  void add_outsider(SeatIndex seat) { outsiders_ |= bit(seat); }
  /// The reports can still be read, until others replace them.
  void clear() { reported_ = outsiders_ = 0; }

  [[nodiscard]] const wire::Report& operator[](SeatIndex seat) const { return reports_[seat]; }
  [[nodiscard]] std::uint64_t reported() const { return reported_; }
  [[nodiscard]] std::uint64_t silent() const { return hosted_seats(context_) & ~reported_; }
  /// The silent ones of Members::possible_successors.
  [[nodiscard]] std::uint64_t unheard() const {
    return context_.members.possible_successors() & ~outsiders_;
  }
  [[nodiscard]] std::uint64_t where(const auto& test) const {
    std::uint64_t seats = 0;
    for (const SeatIndex seat : Bits(reported_)) seats |= test(reports_[seat]) ? bit(seat) : 0;
    return seats;
  }
  [[nodiscard]] std::uint64_t born(wire::Birth birth) const;
  /// Those of that birth whose memory is whole.
  [[nodiscard]] std::uint64_t whole(wire::Birth birth) const;
  [[nodiscard]] Epoch latest_start(std::uint64_t seats) const;
  [[nodiscard]] wire::Birth latest_birth() const;

  /// Whether a majority of all seats have whole memories of a run of that birth. That settles it
  /// only against earlier births: old disks can be a majority beside a rebuilt plant's.
  [[nodiscard]] bool prevails(wire::Birth birth) const;
  /// The seats whose states are of a rival of the run that this one's is of.
  [[nodiscard]] std::uint64_t rivals_of(SeatIndex seat) const;
  /// The seats with a state of another birth than this one's, unless this one's prevails, and its
  /// rivals that are not outvoted.
  [[nodiscard]] std::uint64_t disputing(SeatIndex seat) const;

  /// The seat with the newest state of the latest birth that is not outvoted. Among equals, the
  /// first of `preferred`.
  [[nodiscard]] SeatIndex newest(std::uint64_t preferred) const;

  /// Whether a run from the state at that seat, or from none, is the first since a move.
  [[nodiscard]] bool follows_move(SeatIndex seat) const;
  /// Whether silent seats, and hosts that were replaced and do not know it, may be a majority.
  [[nodiscard]] bool leaves_old_majority(SeatIndex seat) const;

  /// The seats whose logs may have lost writes to the state at this one: they began empty, were
  /// damaged, have gone back, or are of another birth or a rival run.
  [[nodiscard]] std::uint64_t bad_disks(SeatIndex seat) const;
  /// Whether those may have been all the disks that had a confirmed write.
  [[nodiscard]] bool may_have_lost_writes(SeatIndex seat) const;
  /// Whether the run of the state at that seat had come down to one disk when it was lost.
  [[nodiscard]] bool ran_on_one_disk(SeatIndex seat) const;

  /// Whether the state at a seat, or its lack of one, is where the last run ended.
  struct Verdict {
    /// Some disk shows that it is not, or may not be.
    bool refuted = false;
    /// Too few disks vouch for it.
    bool unproven = false;
    /// Silent seats that alone can say whether a start of theirs ran.
    std::uint64_t starters = 0;
    /// A start is known not to have run only because all seats are idle.
    bool rests_on_everyone = false;
  };
  [[nodiscard]] Verdict judge(SeatIndex seat) const;

 private:
  /// Its state has a rival, and a majority of all seats are on the other side. Its run is then the
  /// earlier, unless a disk has gone back twice.
  [[nodiscard]] bool is_outvoted(SeatIndex seat) const;
  /// The seats that may have had a write to the state at this one.
  [[nodiscard]] std::uint64_t keepers(SeatIndex seat) const;
  /// The seats that know of no cycle as late as a receipt of that birth says their disks had.
  [[nodiscard]] std::uint64_t gone_back(wire::Birth birth) const;
  /// Whether that state is older than one that was on disk when the members last changed.
  [[nodiscard]] bool is_below_floor(const wire::Report& newest) const;
  /// How many seats the run of that state had, of a set that has these now.
  [[nodiscard]] int seats_then(const wire::Report& newest, std::uint64_t set) const;
  /// The seats that cannot vouch that the controller has never run.
  [[nodiscard]] std::uint64_t unformatted() const;
  [[nodiscard]] bool was_abandoned(const wire::Report& witness, bool any_birth) const;
  [[nodiscard]] bool died_idle(const wire::Report& witness) const;
  [[nodiscard]] bool is_vouched_for(const wire::Report& newest) const;

  const Context& context_;
  std::array<wire::Report, kMaxSeats> reports_{};
  std::uint64_t reported_ = 0;
  std::uint64_t outsiders_ = 0;
};

}  // namespace vplc::replica
