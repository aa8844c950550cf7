// One copy of a controller: what it keeps while its role changes between follower, candidate and
// primary. It keeps these invariants:
//  - With no base it may not take over. Its base is only ever an epoch in which it held every
//    released scan, or one that it has won the promises for.
//  - `rivals` has every copy that it let become able to take over, until the voters or that copy
//    itself have ruled it out.
#pragma once

#include <utility>

#include "base/raw_bytes.hpp"
#include "replica/io/releaser.hpp"
#include "replica/io/samples.hpp"
#include "replica/io/test_names.hpp"
#include "replica/roles/courtesy.hpp"
#include "replica/roles/planner.hpp"
#include "replica/start/storage.hpp"
#include "replica/state/departures.hpp"
#include "replica/state/lineage.hpp"
#include "replica/tape/taping.hpp"

namespace vplc::replica {

/// What a role asks its seat to turn the copy into.
enum class Turn : std::uint8_t {
  stay,
  /// Become a follower that expects another primary to speak up.
  yield,
  /// Become a follower that leaves the claim to its sibling.
  give_way,
  /// Become a follower that has no hope of taking over.
  give_up,
  /// Become a follower that offers the controller to its standby.
  offer,
  claim,
  /// Become the primary of the claimed epoch. Its heir is paired at once if it is ready.
  win,
  /// Become the primary of the offered epoch, paired with the old primary.
  inherit,
};

struct Rival {
  SeatIndex seat = wire::kNoSeat;
  Life life = 0;
};

/// A primary's standbys, a standby's primary, or both of the others once a standby with a sibling
/// has begun to commit. The first would be the heir.
class Rivals {
 public:
  void add(Rival rival) { rivals_.at(count_++) = rival; }
  void clear() { count_ = 0; }
  void set(Rival rival) {
    clear();
    add(rival);
  }
  /// False if no rival has this life.
  bool remove(Life life) {
    const auto* const end = std::remove_if(rivals_.begin(), rivals_.begin() + count_,
                                           [&](Rival rival) { return rival.life == life; });
    const std::size_t before = std::exchange(count_, end - rivals_.begin());
    return count_ != before;
  }
  void put_first(SeatIndex seat) {
    if (count_ == 2 && rivals_[1].seat == seat) std::swap(rivals_[0], rivals_[1]);
  }

  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] bool only(Life life) const { return count_ == 1 && rivals_[0].life == life; }
  /// There are two, and this is one of them.
  [[nodiscard]] bool has_one_besides(Life life) const {
    return count_ == 2 && (rivals_[0].life == life || rivals_[1].life == life);
  }
  [[nodiscard]] std::uint64_t seats() const {
    std::uint64_t seats = 0;
    for (const Rival rival : all()) seats |= bit(rival.seat);
    return seats;
  }
  [[nodiscard]] Rival first() const { return empty() ? Rival{} : rivals_[0]; }
  [[nodiscard]] std::span<const Rival> all() const { return {rivals_.data(), count_}; }

 private:
  std::array<Rival, 2> rivals_{};
  std::size_t count_ = 0;
};

struct Copy {
  Copy(Context& seat_context, Storage& seat_storage);

  [[nodiscard]] const Ledger& ledger() const { return image.ledger(); }
  [[nodiscard]] bool has_base() const { return base != Epoch::none; }
  /// Another standby may have released a scan that this copy lacks.
  [[nodiscard]] bool has_sibling() const { return has_base() && place.sibling != wire::kNoSeat; }
  /// The newest cycle of this history that is on this host's disk, or 0.
  [[nodiscard]] Cycle saved_cycle() const;
  /// The outputs of the held scan wait until then.
  [[nodiscard]] Instant outputs_due() const;
  [[nodiscard]] schedule::Timetable timetable() const {
    return schedule::timetable(context.timing, due, usual_wait, scan_allowance);
  }
  /// What the lane's lag has beyond half the suspicion, as far as a claim has time for it. The scan
  /// is waited for, and then run again.
  [[nodiscard]] Duration claim_lag() const {
    const Timing& timing = context.timing;
    return context.lag_within(std::min(timing.most_lag - 2 * scan_allowance - timing.two_rounds,
                                       context.services.recovery.lag() - timing.doubt));
  }
  /// How long beyond the suspicion a partner is waited for while its lane is heard. With a lag, a
  /// takeover would be no quicker than that lane is with its backlog.
  [[nodiscard]] Duration grace() const { return context.timing.grace + 2 * context.lag(); }
  void note(Milestone milestone) {
    context.note(milestone, epoch, held.cycle, names_standbys(milestone) ? standbys() : Standbys{});
  }
  [[nodiscard]] Standbys standbys() const;
  [[nodiscard]] const Roster& roster() const { return image.roster(); }
  void learn_of(Epoch other) { highest = std::max(highest, other); }

  /// No resume had replaced the run when the held scan, which so many `copies` have, was computed.
  /// If that is not known yet, it asks.
  bool is_current(std::size_t copies) {
    return samples.member_heard_at(held.cycle, roster()) ||
           tenure.vouches_for(held, copies, rivals.seats(), ledger());
  }
  /// Whether some disk will show that the run has scanned, though no other seat holds the scan.
  /// If not yet, it sees to that.
  bool may_scan_alone();
  /// The same for a claim, which would let a scan out that was made for a standby.
  bool may_seek_votes() {
    return held.epoch != unshared_start || tenure.has_warned(unshared_start, ledger());
  }

  /// Makes room for every edition of the seat.
  void reserve();
  /// The same for an image of that size. If this throws, the copy can go on as it was.
  void reserve(std::size_t program_bytes);
  /// Puts the settings of the image in force, if they are not.
  void follow_settings();
  /// Takes its lane's turn at repairs and moves, unless it has that. False if it must wait.
  bool take_turn(schedule::Need need, Instant now);
  /// The image now holds `scan`.
  void advance(ScanId scan);
  /// It holds every scan that was released before this epoch, and has no sibling in it yet.
  void rebase(Epoch new_base);
  /// Gives up every right to take over, and takes a new life that nothing in flight names.
  void renounce();
  /// Renounces, and forgets the state too, because it failed its checksum.
  void discard();
  /// Checks a few lines of a settled image, or all of them. False if it had to be discarded.
  bool audit(bool thorough);
  /// A Sync that says where this copy stands as primary.
  [[nodiscard]] wire::Sync announcement(Rival to, wire::Standing standing, Instant now) const;
  void ask_to_give_up(Rival rival, Epoch asking_epoch);
  /// The time of the detector's rule 7.
  [[nodiscard]] Instant partners_go_on_by() const;
  /// Whether to claim now, for want of word from `partner`. Tests its own paths first.
  /// `is_covered`: this is the primary, and a standby can take over.
  bool suspects(schedule::Detector& detector, SeatIndex partner, Instant drained,
                bool is_covered = false);
  void note_echo(schedule::Detector& detector, const wire::Answer& answer, Instant arrived);
  void test_field(bool again);
  /// If one of two rivals asks with a newer base, asks the other to give up in its name.
  void pass_on(const wire::Dismiss& dismiss);
  /// Tells its sibling how far it has got. With `claim`, asks for a pledge.
  void tell_sibling(Epoch claim = Epoch::none);
  /// Answers a sibling that claims. It pledges, unless it is ahead or has gone on to a later epoch.
  void answer_claim(const wire::Word& word);

  Context& context;
  Storage& storage;
  Image image;
  Tenure tenure;
  Samples samples;
  Releaser releaser;
  Planner planner;
  Courtesy courtesy{context.timing};
  /// The latest record: a primary's, or one that a standby may pass on.
  RawBytes record_buffer;
  /// A follower's incoming fragments, or what a primary sends to bring a copy up to date.
  RawBytes bulk_buffer;
  /// Buffers that became too small. A transfer may still be sent from one.
  std::vector<RawBytes> outgrown;
  /// The last wire::Sync::encoding that it gave out.
  std::uint64_t encodings = 0;

  Life life;
  ScanId held;
  /// The scan before `held`, while the image can be undone to it.
  ScanId fallback;
  Lineage lineage;
  Taping taping{context.activity};
  /// The epoch that it owns, or whose primary it follows.
  Epoch epoch{};
  Epoch base{};
  Epoch highest{};
  Rivals rivals;
  /// Its heir has given up to a copy that this one had voted out. That copy is now its rival, and
  /// after it `last_rival`. Neither may be named as heir.
  bool heirless = false;
  Rival last_rival;
  /// Its place among the standbys of the epoch `base`.
  wire::Place place;
  /// The cycle that its sibling has said it holds, since this copy took its own. 0: not heard.
  Cycle siblings_cycle = 0;
  /// It has pledged to take no more scans of this epoch, or an earlier one.
  Epoch left{};
  /// For the next primary here: an heir that is known to keep pace, and the third copy's seat.
  Life ready_heir = 0;
  /// That heir has pledged with the very scan that this copy holds.
  bool heir_is_level = false;
  SeatIndex fellow = wire::kNoSeat;
  /// That third copy has just been heard, so it can be a standby within a few round trips.
  bool fellow_is_near = false;
  /// The roster that every rival is known to have reached. It lags the ledger's after a change.
  Roster agreed;
  /// Kept only while the program has axes with drives or encoders.
  Departures departures;
  /// It began the run and has owned it ever since, and no scan has had a voter. So no rival has
  /// one.
  bool lacks_first_voters = false;
  /// The epoch in which it began the run, until a standby has acknowledged a scan.
  Epoch unshared_start{};

  /// When the next scan starts, on this host's clock.
  Instant due;
  /// When the period after the held scan's began, or kNever before a run's first. `due` follows
  /// whichever primary spoke last, and moves on while no scan may run. Time and ages go by this.
  Instant beat = kNever;
  /// When Ledger::former_period_us may be cleared. kNever until this copy has made a scan.
  Instant former_period_ends = kNever;
  /// How long other scans usually delay its record, by coming first or by sharing its round.
  Duration usual_wait{};
  /// Nearly all scans take less than this.
  Duration scan_allowance{};
  /// The next scan may start this much late, because it waits for the last one's answers.
  Duration postponed{};
  GapClock gap_clock;
  /// Until then it has its lane's turn. See schedule::Crowding::take_turn.
  Instant turn_ends = Instant::min();
  /// When it last began to vote a silent standby out.
  Instant regrouped_at = Instant::min();
  /// Its tests of the field go to each post in turn.
  wire::PostIndex tested_post = 0;
  wire::PostIndex first_tested_post = 0;
  TestNames test_names;
  Cycle tested_cycle = 0;
  /// With stock devices, when a witness of the roster last answered.
  Instant tie_breaker_heard = Instant::min();
  /// The scan that it last took into a claim, without a word to its primary.
  Cycle unacknowledged = 0;

  /// The wait of a primary that may not run alone. It goes on through this copy's epochs, and ends
  /// once the copy has a standby or is one.
  struct LoneWait {
    Instant since = kNever;
    std::uint32_t epochs = 0;
    /// Until then a coupler may hold the outputs of the last scan that ran.
    Instant outputs_held_until = Instant::min();

    void end() {
      since = kNever;
      epochs = 0;
    }
  } lone_wait;
};

}  // namespace vplc::replica
