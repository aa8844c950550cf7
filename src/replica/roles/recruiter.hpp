#pragma once

#include "replica/roles/reach_judge.hpp"

namespace vplc::replica {

/// Brings a primary's group to the seats that the planner advises, a step at a time: it fills a
/// learner, makes room for it, and pairs it. The group decides which steps are safe.
class Recruiter {
 public:
  /// `swapped`: the epoch began with a planned swap of roles.
  Recruiter(Copy& copy, Group& group, bool swapped, Instant now);

  /// Takes the next step, if there is one.
  void reconsider(Instant now);
  void on_report(const wire::Report& report, Instant arrived);
  void on_vote(const wire::Vote& vote) { reach_.on_vote(vote); }
  /// See ReachJudge.
  bool on_answer(const wire::Answer& answer) { return reach_.on_answer(answer); }
  void poll(Instant drained);
  /// Something cannot be done while an heir remains.
  void need_seal(Instant now);
  /// An heir that has long been silent can rescue nothing. Unless it is ruled out while the voters
  /// answer, their next reboot would leave nobody who could do so.
  void write_off_silent_heir();
  /// For a short while, keeps only this member. A swap of roles needs that, and the end of a run.
  void narrow_to(SeatIndex seat, Instant now);

  /// Whether it may move a copy or a role now. It takes its lane's turn for that, if it must.
  bool may_move(Instant now);

  [[nodiscard]] Instant deadline() const { return std::min(survey_at_, reconsider_at_); }
  /// The standby that should be the primary, or kNoSeat.
  [[nodiscard]] SeatIndex successor() const;
  [[nodiscard]] bool narrowing(Instant now) const { return now < narrow_until_; }

 private:
  /// The outputs wait for a standby, or a copy's host is leaving. No ration then applies.
  [[nodiscard]] bool is_pressed() const;
  /// It lacks a standby, and its lane has just stalled. Any copy may be late next, so it takes the
  /// first that is ready.
  [[nodiscard]] bool is_at_risk(Instant now) const;
  /// It waits for no turn: it is pressed or at risk. So is one that has lost both standbys, or has
  /// never had one, unless the network is crowded.
  [[nodiscard]] bool is_in_haste(Instant now) const;
  [[nodiscard]] schedule::Need need() const;
  [[nodiscard]] Planner::Others others() const;
  [[nodiscard]] std::size_t wanted() const;
  [[nodiscard]] bool is_closed(SeatIndex seat) const;
  /// That copy has yet to reach the couplers, which do answer this one.
  [[nodiscard]] bool is_out_of_reach(const Feed& feed) const;
  void drop_unfit_learners(Instant now);
  void find_first_standby(Instant now);
  [[nodiscard]] bool heir_must_wait(SeatIndex best, const Feed& heir, Instant now) const;
  bool heir_may_be_stalled(Instant now);
  void improve(Instant now);
  void make_room(std::uint64_t surplus, Instant now);
  void try_out(SeatIndex seat, bool urgent, std::uint64_t surplus, Instant now);
  /// Makes that seat a learner when the lane allows it.
  void recruit(SeatIndex seat, Instant now);
  /// The same at once.
  void greet(SeatIndex seat, Instant now);
  /// False until then. It asks to be reconsidered when the time has come.
  bool has_come(Instant time, Instant now);
  bool outputs_have_left(Instant now);
  void survey(Instant now);
  void ask_seats(const Planner::Others& known, Duration interval, Instant now);

  Copy& copy_;
  Group& group_;
  ReachJudge reach_{copy_, group_};
  /// It gave up only to let the roles be swapped, so it needs no trial.
  SeatIndex trusted_ = wire::kNoSeat;
  /// When the epoch began.
  Instant began_;
  /// Since when it has been asking the seats, or kNever while it is content.
  Instant searching_since_ = kNever;
  /// Its search for the present vacancy has begun.
  bool has_searched_ = false;
  const bool began_alone_ = group_.sealed();
  std::uint8_t open_seats_ = copy_.context.members.open();
  Instant survey_at_;
  /// Before this time it asks the seats only if it cannot wait.
  Instant ask_at_ = Instant::min();
  Instant reconsider_at_ = kNever;
  Instant narrow_until_ = Instant::min();
};

}  // namespace vplc::replica
