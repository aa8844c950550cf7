// A copy that asks the voters for a higher epoch, in order to go on without the other copy. It
// keeps these invariants:
//  - It releases and acknowledges nothing.
//  - It begins to commit only when its state has every scan that can have been released. A standby
//  with
//    a sibling knows that only from the sibling's pledge, or from every voter.
//  - It counts a quorum in both the roster that it holds and the one that its rivals may hold.
#pragma once

#include "replica/roles/copy.hpp"

namespace vplc::replica {

class Candidate {
 public:
  explicit Candidate(Copy& copy);

  Turn on_vote(const wire::Vote& vote, Instant arrived);
  /// For an asker that it cannot give up to, since that one knows nothing of its other rival. It
  /// outbids one with its own base. For one with a newer base, it asks the other rival to give up.
  void mediate(const wire::Dismiss& dismiss);
  Turn on_dismissed(Life life);
  /// That is so until a run's first scans have named some. Only a survey can then show that the
  /// run has gone on without this copy.
  [[nodiscard]] bool lacks_voters() const;
  /// Some seat has stored that scan.
  [[nodiscard]] Turn on_stored(ScanId scan) const;
  /// Its only rival has given up to another copy, which may have paired that seat again. So that
  /// copy has to give up, and after it the new life at the seat.
  void follow_up(const wire::Dismissed& dismissed);
  Turn on_word(const wire::Word& word);
  Turn poll(Instant drained);

  [[nodiscard]] Instant deadline() const { return std::min({retry_at_, rebid_at_, win_at_}); }
  /// When it began, or last won the promises.
  [[nodiscard]] Instant progressed_at() const { return progressed_at_; }
  /// For one that has long got nowhere: whose answers could still let it go on.
  void describe_hopes(SeatStatus& status) const;
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  /// The record is the one that it claimed for want of, and it can still take it into its claim.
  /// Stock devices get no outputs of an inherited scan, so for them it makes that scan itself.
  [[nodiscard]] bool can_adopt(const wire::Sync& sync) const {
    return copy_.context.devices == nullptr && copy_.has_sibling() && sync.epoch == copy_.base &&
           sync.epoch == copy_.epoch && sync.epoch > copy_.left && sync.from == copy_.held &&
           sync.fragments == 1 && copy_.context.now() < began_ + copy_.context.timing.suspicion;
  }
  /// It has just asked the voters to fence that primary, and it may yet win. Yielding now would
  /// leave the primary to find the fence and claim again.
  [[nodiscard]] bool is_overtaking(Epoch primary) const;

 private:
  /// One roster's ballots in the present round, as sets of voters.
  struct Tally {
    CouplerSet granted = 0;
    /// Those that have committed an epoch above the candidate's base.
    CouplerSet ahead = 0;
    /// Those of them whose epoch is its sibling's.
    CouplerSet with_sibling = 0;
    /// Those that have turned it away, or whose life in the roster has ended.
    CouplerSet out = 0;
  };

  [[nodiscard]] const Roster& roster(std::size_t which) const;
  /// True if `test(roster, tally)` holds for both rosters.
  [[nodiscard]] bool in_both(auto&& test) const;
  void name_heir();
  void start_round(wire::Step step);
  void ask_for_time();
  void ask(Instant now);
  void count(std::size_t voter, const wire::Ballot& ballot, Instant arrived);
  /// It has been outbid, and works out when to bid again.
  void stand_back();
  /// Whether this round would succeed if the `hoped` voters granted too, but for those that are
  /// out.
  [[nodiscard]] bool would_pass(const CouplerSet& hoped, bool has_proof) const;
  [[nodiscard]] bool has_proof() const { return !copy_.has_sibling() || pledged_; }
  Turn judge_promises();
  Turn win();

  Copy& copy_;
  Instant began_;
  Instant progressed_at_ = began_;
  /// Its base when it began, and the other standby of that epoch, if that is the one it follows.
  Epoch group_ = copy_.base;
  Rival sibling_;
  bool pledged_ = false;
  bool sibling_is_level_ = false;
  /// It has the votes, and waits until then for its sibling's word.
  Instant win_at_ = kNever;
  Epoch epoch_{};
  wire::Step step_ = wire::Step::promise;
  std::uint32_t ticket_ = 0;
  std::array<Tally, 2> tallies_{};
  std::uint64_t voted_posts_ = 0;
  ScanId newest_applied_;
  Epoch newest_committed_{};
  bool turned_away_ = false;
  bool has_repeated_ = false;
  Instant round_began_;
  Instant asked_at_;
  Instant retry_at_ = kNever;
  Instant outbid_at_ = kNever;
  Instant rebid_at_ = kNever;
};

}  // namespace vplc::replica
