// The other copies of a primary's controller: up to two standbys, whose word releases a scan, and
// the learners that may become standbys. It keeps these invariants:
//  - A copy is a rival from the moment that it is paired, until a voter's seal, a later epoch or
//    its own word rules it out.
//  - A copy is paired only if it is the heir, or the primary is sealed or has a confirmed standby.
//  - A standby is waited for unless it knows that another may release a scan without it.
//  - Every standby holds a scan that changes the roster before anybody releases it.
#pragma once

#include "base/present.hpp"
#include "replica/roles/feed.hpp"
#include "replica/roles/scan.hpp"
#include "replica/roles/seal.hpp"

namespace vplc::replica {

class Group {
 public:
  static constexpr std::size_t kMostStandbys = 2;

  /// Links up with the copy's rival, if it has one: as a standby if `paired`, else as heir.
  Group(Copy& copy, bool paired, Instant now);

  /// Sends the scan that the primary has just computed. Returns the standby that is to send
  /// its frames, or kNoSeat.
  SeatIndex send_record(const Record& record, Instant now);
  /// Says again when the next scan is to be expected. Only the seat `probing` is asked to probe.
  void announce(SeatIndex probing, Instant now);
  /// Before a scan that clients' calls may change so many bytes in. If that will make it late, the
  /// standbys are asked to wait: a takeover would drop the calls, and their repeat be as late.
  void warn_of_work(std::size_t bytes);
  /// The scan is cleared for release. Standbys that could not be told so with its record are now.
  /// False if they had their duties with the record.
  bool clear_frames(Instant now);
  /// False if a learner turned out to have started afresh, and was dropped.
  bool on_ack(const wire::Ack& ack, Instant arrived);
  void on_vote(const wire::Vote& vote);
  void on_dismissed(Life life);
  /// Copies that owe an acknowledgement are asked again at the next `poll`.
  void repeat_now(Instant now);
  void poll(Instant drained);
  [[nodiscard]] Instant deadline() const;

  // Changes to who is in it.

  [[nodiscard]] bool has_room_to_recruit() const { return !feeds_.back(); }
  /// That standby did not do its duty in the newest scan, and counts as late.
  void note_failure(SeatIndex seat);
  void recruit(SeatIndex seat, Instant now);
  /// Not for a standby.
  void drop(SeatIndex seat);
  /// Whether a level learner, or the heir, may become a standby now.
  [[nodiscard]] bool may_pair(const Feed& feed) const;
  void pair(SeatIndex seat, Instant now);
  /// Asks a standby to give up. If it was the last, the seat then wins an epoch with no claim.
  void dismiss(SeatIndex seat, Instant now);
  /// Has the voters rule out the heir.
  void seal(Instant now);
  /// Before a claim: blames the standbys that are late, and makes the best one the heir. `fencer`
  /// is a seat that has claimed too.
  void choose_heir(SeatIndex fencer);

  // Who is in it.

  [[nodiscard]] Present<Feed> feeds() const { return {feeds_.begin(), feeds_.end()}; }
  [[nodiscard]] std::size_t size() const { return standbys_; }
  /// The first is the one that sends the frames, and the first to take over.
  [[nodiscard]] const Feed& standby(std::size_t place) const { return *feeds_[place]; }
  [[nodiscard]] const Feed* find(SeatIndex seat) const;
  [[nodiscard]] Feed* find(SeatIndex seat);
  /// The seat of the standby in this place, or kNoSeat.
  [[nodiscard]] SeatIndex seat_at(std::size_t place) const;
  [[nodiscard]] bool sealed() const { return copy_.rivals.empty(); }
  /// Since when a seal has been asked for in vain, or kNever.
  [[nodiscard]] Instant sealing_since() const { return seal_.asked_since(); }
  [[nodiscard]] SeatIndex heir() const;
  [[nodiscard]] bool dismissing() const { return dismissed_ != wire::kNoSeat; }

  // What its standbys allow.

  /// How many standbys hold the newest scan.
  [[nodiscard]] std::size_t holders() const;
  /// The newest scan may not be released yet.
  [[nodiscard]] bool awaited() const;
  /// The first standby would take over if the primary fell silent.
  [[nodiscard]] bool covers() const {
    return standbys_ > 0 && standby(0).confirmed() && standby(0).in_step();
  }
  /// The first standby that lacks the newest scan.
  [[nodiscard]] SeatIndex awaited_seat() const {
    return seat_at(standbys_ > 0 && standby(0).vouches() ? 1 : 0);
  }
  /// When the last new fragment left for a standby whose word is needed.
  [[nodiscard]] Instant spoke_at() const;
  /// Two rivals with different rosters could each win their own, and an heir may never hear of it.
  [[nodiscard]] bool may_change_roster() const;
  /// Since when one standby has owed an answer, if the other could go on without it.
  [[nodiscard]] Instant laggard_silent_since() const;

  /// What is on this disk, and on that of every standby that keeps pace. Once two disks have a
  /// cycle, a third is passed over if it fails, or if that scan is older than `patience`.
  [[nodiscard]] wire::DiskReceipt saved(Duration patience) const;
  /// The seats of the primary and its standbys.
  [[nodiscard]] std::uint64_t seats() const;

 private:
  /// The word of the standby in this place is enough to release the newest scan.
  [[nodiscard]] bool may_release_alone(std::size_t place) const;
  /// The roster has changed, and some standby may not hold that scan.
  [[nodiscard]] bool needs_everyone() const;
  [[nodiscard]] std::size_t index_of(SeatIndex seat) const;
  /// Links share a pacer, and the outputs wait for the first ones.
  [[nodiscard]] std::size_t links_with_a_turn() const;
  void remove(std::size_t index);
  void put_best_standby_first();
  void tell_places(const Feed* newcomer);
  void become_sealed();

  Copy& copy_;
  /// The standbys, then the heir and learners, with no gaps.
  std::array<std::optional<Feed>, kMostStandbys + 1> feeds_;
  std::size_t standbys_ = 0;
  std::uint32_t version_ = 0;
  /// The standbys were given no duty with the newest scan.
  bool duties_withheld_ = false;
  Seal seal_;
  SeatIndex dismissed_ = wire::kNoSeat;
  Instant dismiss_at_ = kNever;
};

}  // namespace vplc::replica
