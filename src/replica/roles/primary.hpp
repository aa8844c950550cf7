// The copy that scans. It keeps these invariants:
//  - While any copy is paired, a scan's frames go out only once the group allows it, and no scan
//    starts before that. With none paired, every frame is flagged degraded.
//  - It changes the roster only while it is sealed, or every standby keeps pace.
//  - Clients see only secure scans.
#pragma once

#include "replica/io/notifier.hpp"
#include "replica/roles/receipts.hpp"
#include "replica/roles/roll_call.hpp"
#include "replica/roles/succession.hpp"
#include "replica/roles/usher.hpp"
#include "replica/status.hpp"
#include "schedule/cover.hpp"

namespace vplc::replica {

class Primary {
 public:
  /// Owns `copy.base`. `turn` is how it came to, or Turn::stay at the start of a run.
  Primary(Copy& copy, Turn turn);

  Turn on_ack(const wire::Ack& ack, Instant arrived);
  Turn on_answer(const wire::Answer& answer, Instant arrived);
  Turn on_vote(const wire::Vote& vote, Instant arrived);
  Turn on_dismissed(Life life);
  Turn on_report(const wire::Report& report, Instant arrived);
  /// Takes the report of a seat that is no member.
  void on_outsider(const wire::Report& report) { usher_.on_report(report); }
  Turn on_paths(Instant arrived) { return proceed(arrived); }
  void on_saved() { confirm_writes(); }
  void on_kept(const wire::Kept& kept);
  void submit(Request& request);
  Turn poll(Instant drained);
  /// Sends the record, if `poll` has just scanned. Its timers start here.
  Turn dispatch(Instant now);

  [[nodiscard]] bool is_due(Instant drained) const {
    return (!group_.awaited() || may_scan_ahead()) && drained >= scan_at();
  }
  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] bool has_standbys() const { return group_.size() > 0; }
  void describe(SeatStatus& status) const;
  void outline(Outline& lines) const;

 private:
  /// Frames are `early` when nothing but their time holds them back.
  enum class Frames : std::uint8_t { withheld, early, sent };

  [[nodiscard]] bool may_scan(Instant now) const;
  [[nodiscard]] bool may_scan_ahead() const {
    return scans_ahead_ && copy_.held.cycle == inherited_;
  }
  /// How much before it is due the next scan may start.
  [[nodiscard]] Duration head_start() const;
  void time_answer(const wire::Answer& answer, Instant arrived);
  [[nodiscard]] bool awaits_standby() const;
  [[nodiscard]] bool has_no_able_standby() const;
  void judge_standbys(Instant now);
  [[nodiscard]] bool sends_no_full_packets(Instant now) const;
  void go_on_waiting(Turn turn);
  [[nodiscard]] Instant waits_since() const;
  /// Whether the couplers may be sent safe, though it awaits a standby.
  [[nodiscard]] bool may_halt_alone(Instant now) const;
  [[nodiscard]] bool lacks_inputs_after_gap(Instant now) const;
  [[nodiscard]] bool should_end_run(Instant now) const;
  /// It should, and has waited for its devices.
  [[nodiscard]] bool may_end_run(Instant now) const;
  [[nodiscard]] Releaser::Terms terms() const;
  CouplerSet await_couplers(const Edition& running, Instant now);
  void probe_undriven(CouplerSet couplers);
  Roster next_roster(CouplerSet couplers, Instant now);
  void await_inputs(std::uint64_t posts, Instant now);
  Turn scan();
  void await_record(std::size_t bytes, Instant now);
  Turn proceed(Instant now);
  /// Picks a successor, as this host is about to exit.
  void depart(Instant now);
  void release(Instant now);
  [[nodiscard]] Instant scan_at() const;
  void defer_to_standbys();
  void stand_back(SeatIndex bidder);
  void postpone(Instant now);
  Turn check_secure();
  void renew_lease();
  void press_for_lease(Instant now);
  void tell_of_outputs();
  [[nodiscard]] std::uint8_t disks_needed() const;
  void confirm_writes();
  void confirm_beside_failing_disks();
  void repeat_frames(Instant now);
  void review(Instant now, bool urgent);
  [[nodiscard]] bool may_offer(Instant now) const;
  [[nodiscard]] bool has_unsaved_writes() const;
  [[nodiscard]] CouplerSet voters_heard() const;
  [[nodiscard]] bool may_be_deposed() const;
  [[nodiscard]] Instant regroup_at() const;
  Turn claim();

  Copy& copy_;
  Instant began_;
  /// The cycle that it held then.
  Cycle inherited_;
  /// No write of a later cycle has been confirmed, by this primary or an earlier one.
  Cycle confirmed_ = inherited_;
  Group group_;
  Recruiter recruiter_;
  Succession succession_;
  Clients clients_;
  /// The newest scan's, until its lane's round ends.
  std::optional<Record> unsent_;
  Frames frames_ = Frames::withheld;
  /// When the frames of the held scan left, or were to.
  Instant sent_at_;
  schedule::Cover cover_;
  /// The standby that was told to send them, if any.
  SeatIndex sender_ = wire::kNoSeat;
  /// When frames that are `early` leave from here.
  Instant own_frames_at_;
  /// Its heir and the couplers have the inherited scan, so the first of its own waits for no word.
  bool scans_ahead_ = false;
  bool secure_ = false;
  /// The last scan was late, and so cut the slow tasks' slices short.
  bool hurried_ = false;
  /// The newest scan took an operator's stop, which a takeover could still undo.
  bool stop_in_doubt_ = false;
  /// The last scan would have changed the roster, if the group had allowed it.
  bool roster_waits_ = false;
  /// Since when a coupler has waited to be admitted, because a standby is behind.
  Instant held_up_since_ = kNever;
  /// The standby holds a roster that could elect it.
  bool has_voters_ = copy_.roster().members() != 0;
  /// At the start of a run, the first scan waits until then for a standby.
  Instant first_scan_by_ = Instant::min();
  /// After a takeover, it waits until then for a standby that is nearly ready.
  Instant alone_from_ = Instant::min();
  schedule::Detector detector_;
  /// When a short record left, until a standby holds it.
  Instant timed_from_ = kNever;
  /// When to claim above a promise that a voter has given to another copy.
  Instant outbid_at_ = kNever;
  SeatIndex outbid_by_ = wire::kNoSeat;
  /// If it has heard neither the field nor the standby by then, another scan would use old inputs.
  Instant deaf_at_ = kNever;
  /// A scan that is overdue still waits until then for inputs.
  Instant answers_by_ = Instant::min();
  /// After a gap, the scan has asked for new inputs, and waits for them until then.
  Instant inputs_by_ = Instant::min();
  Instant postpone_at_ = kNever;
  /// When it looks again whether it may pick a successor.
  Instant depart_at_ = kNever;
  /// How much of the image the writes that wait for a scan may change, and a change of program.
  std::size_t work_bytes_ = 0;
  std::size_t change_bytes_ = 0;
  /// The newest cycle that a voter has applied.
  Cycle applied_ = 0;
  /// With `on_standby_loss = "stop"`: since when no standby could take over, and whether the newest
  /// scan ran no program for that reason.
  Instant exposed_since_ = kNever;
  bool halts_beside_standby_ = false;
  /// The newest that has given it a lease, and when it next asks again for the held one's.
  Cycle leased_ = inherited_;
  Instant press_at_ = kNever;
  /// When it tells its first standby of the held scan's outputs. See devices/output_times.hpp.
  Instant tell_at_ = kNever;
  Notifier notifier_{copy_.context, copy_.image, copy_.agreed};
  RollCall roll_call_{copy_};
  Receipts receipts_{copy_, group_};
  Usher usher_{copy_, group_};
};

}  // namespace vplc::replica
