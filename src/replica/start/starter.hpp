// Starts a run of a controller that has no live copy. It keeps these invariants:
//  - By itself it starts only on formatted disks, or from the proven end of the last run. All else
//    is a resume, which an operator asks for, or the description. Where the proof rests on a
//    coupler, the start takes the steps of a resume too.
//  - A majority of seats has the start on disk before anything is released, so that two starts
//    exclude each other, and no older state passes for the last one again.
//  - A start that it gives up is on record as such, so that it hides nothing and blocks nothing.
//  - Unless forced, a resume has every confirmed write, though one disk may be an older copy. So
//    all seats have shown their disks and given up their copies, or all but one where a third disk
//    or the couplers would know of a write that those lack.
//  - With one or two members, a start that is not forced hears every seat of the layout.
//  - No run of three seats begins while a disk and every coupler still vouch for the last one's
//    end.
//  - Beside a silent seat, whose run may go on, a resume first sees that enough disks take writes.
//    It then fences every segment that is not declared off, and has the seats agree once more.
//  - A resume begins stopped unless the disks show that they have every stop.
//  - A first run waits until every disk that works has its start.
//  - The first run after a move is a resume, which waits until the former hosts have let go.
#pragma once

#include "replica/calls/request.hpp"
#include "replica/start/census.hpp"
#include "replica/start/storage.hpp"
#include "replica/start/unattended.hpp"

namespace vplc::replica {

/// A seat that lacks the memory for an image tries again after this.
inline constexpr Duration kWaitForMemory = std::chrono::milliseconds(500);

/// The state that a new run begins from.
struct Launch {
  ScanId from;
  Bytes state;
  /// The stored scan that it comes from. Nothing for the initial values.
  ScanId restored;
  bool is_resume = false;
  bool is_unattended = false;
};

class Starter {
 public:
  Starter(Context& context, Storage& storage);

  /// Starts from the newest state that survives, with no proof that it is the last.
  void restart(Request& request);
  /// The controller is running, so there is nothing to start.
  void rest();
  /// This seat has lost touch with the run. Finds out whether the controller is lost.
  void wake();

  /// Other seats count now, so what it has heard or asked so far decides nothing.
  void count_anew();

  void on_survey(const wire::Survey& survey);
  void on_report(const wire::Report& report);
  /// For the report of a seat that is no member.
  void on_outsider(const wire::Report& report);
  void on_answer(const wire::Answer& answer);
  void on_vote(const wire::Vote& vote);
  std::optional<Launch> poll(Instant drained);

  [[nodiscard]] Instant deadline() const { return next_at_; }
  [[nodiscard]] bool active() const { return phase_ != Phase::resting; }
  [[nodiscard]] bool starting() const { return active() && !seen_run_; }
  [[nodiscard]] bool recording() const { return phase_ >= Phase::recording; }
  [[nodiscard]] bool lost() const { return active() && says_lost_; }
  /// Whether this seat and one other may yet start from its state, if their couplers have stayed
  /// on.
  [[nodiscard]] bool may_start_on_couplers_word() const;
  [[nodiscard]] bool misses_seats() const { return (missed_ | unheard_) != 0; }
  /// The silent seats that keep it from starting, once they have had time to boot.
  [[nodiscard]] std::uint8_t awaited() const;
  /// As in SeatStatus.
  [[nodiscard]] bool finds_no_run() const { return lost() && finds_no_run_; }
  /// The newest state that it knows of is from the middle of a run.
  [[nodiscard]] bool finds_run_cut_short() const;

 private:
  enum class Phase : std::uint8_t { resting, pausing, surveying, recording, fencing };

  [[nodiscard]] bool is_majority(std::uint64_t seats) const;
  [[nodiscard]] bool heard_all_couplers() const;
  [[nodiscard]] bool heard_everyone() const;
  /// The seats that must agree besides a majority, because any may have had a later scan.
  [[nodiscard]] std::uint64_t needed_seats() const;
  [[nodiscard]] bool is_enough(std::uint64_t recorded, std::uint64_t agreed) const;
  /// The seats that agree to a clean start, and could still pass the last run's end off as the
  /// latest.
  [[nodiscard]] std::uint64_t could_hide_start() const;
  [[nodiscard]] Duration backoff(Instant now) const;
  /// It resumes, and some seat knows of an earlier start.
  [[nodiscard]] bool follows_a_lost_run() const;
  /// The highest cycle that any run of its birth can have reached.
  [[nodiscard]] Cycle reach_since_birth(Duration calendar) const;
  [[nodiscard]] wire::Birth choose_birth() const;
  /// Whether this very request has restarted the controller before.
  [[nodiscard]] bool is_repeat() const;
  /// Its log is from before a deploy took most of its members away, so none of those will answer.
  /// It goes by the seats that the layout counts.
  void give_up_removed_members();
  /// Forgets what it has heard, and ignores late answers.
  void begin_afresh(Instant now, Duration grace);
  void survey(Instant now);
  /// Whether some seat has a copy, or is starting one. If so, this attempt is over.
  bool gives_way(Instant now);
  void judge(SeatIndex newest, Instant now);
  void judge_absence(SeatIndex newest, bool seems_clean);
  /// The description lets the state at that seat restart with no operator.
  [[nodiscard]] bool has_consent(SeatIndex newest) const;
  /// Whether a restart may take it that no host ran on alone after the state at that seat. Couplers
  /// that stayed on would be ahead of that state. Otherwise it takes disks that are trusted.
  [[nodiscard]] bool rules_out_lone_run(SeatIndex newest) const;
  /// It has a request that goes on beside a silent seat, and gives up no write.
  [[nodiscard]] bool spares_a_seat() const;
  /// Whether this seat is to ask itself for a resume from its own state.
  [[nodiscard]] bool resumes_unasked(Instant now) const;
  [[nodiscard]] StopDoubt doubt_of(SeatIndex newest) const;
  /// Fills in the request's results, and says why it may not resume from the state at that seat.
  std::optional<Outcome> refusal(SeatIndex newest);
  /// Whether this seat may begin a run that no operator has asked for.
  [[nodiscard]] bool is_on_duty() const;
  void conclude(Instant now);
  /// Whether a resume must not be recorded yet. One that reaches too few disks starts nothing, and
  /// still ends a run on a silent host.
  [[nodiscard]] bool doubts_disks() const;
  void test_disks(Instant now);
  void begin_recording(Instant now);
  void seek_agreement(Instant now);
  void ask_to_record();
  void on_recording(const wire::Report& report);
  std::optional<Launch> go_on_recording(Instant now);
  std::optional<Launch> fence(Instant now);
  void obey_holds(Ledger& ledger) const;
  std::optional<Launch> launch();
  void answer(Outcome outcome);
  /// Ends this attempt, and the restart request if there is one.
  void pause(Instant until, Outcome outcome);

  Context& context_;
  Storage& storage_;
  Phase phase_ = Phase::pausing;
  Instant next_at_;
  /// There is no proof that the newest state is the last.
  bool lost_ = false;
  /// Nor is it likely that some seat is only slow to give that proof, or to say that it runs.
  bool says_lost_ = false;
  bool rests_on_everyone_ = false;
  /// What the last survey showed beside one silent seat.
  struct {
    /// The newest state has every confirmed write.
    bool can_be_spared = false;
    /// Besides, the newest state ended a run, and nothing tells of a later one.
    bool follows_clean_end = false;
    /// And something would: the couplers, which have all stayed on, or disks that are trusted.
    bool is_vouched_for = false;
  } absence_;
  bool finds_no_run_ = false;
  /// The newest state of the last survey that a majority answered, if that ended its run.
  ScanId clean_end_;
  bool seen_run_ = false;
  bool has_fenced_ = false;
  /// A segment has promised the epoch of a clean start.
  bool has_told_a_coupler_ = false;
  /// The request may have ended a run, so it can no longer be refused.
  bool has_acted_ = false;
  Request* request_ = nullptr;
  Unattended unattended_;
  /// When it began to look. The longer ago, the less often it asks.
  Instant since_;
  /// Until then it waits for every seat and segment.
  Instant grace_until_;
  /// Until then it asks nobody, unless it gets leave to start.
  Instant held_until_ = Instant::min();
  /// When another seat was last seen to be recording a start.
  Instant rival_heard_at_ = Instant::min();
  /// When this host came up, or last had a sign that silent seats are alive.
  Instant life_seen_at_;
  Instant recording_since_;
  Instant give_up_at_;
  Instant fenced_by_;
  std::uint32_t ticket_ = 0;
  Census census_;
  /// The seats that did not answer the last survey, and those of them that it cannot do without.
  std::uint64_t missed_ = 0;
  std::uint64_t awaited_ = 0;
  /// Census::unheard of the last survey.
  std::uint64_t unheard_ = 0;
  /// Seats that have agreed to the start, those that have said so lately, and those whose disks
  /// have it.
  std::uint64_t agreed_ = 0;
  std::uint64_t agreed_lately_ = 0;
  std::uint64_t recorded_ = 0;
  /// Those whose disks have any start, or take no writes.
  std::uint64_t marked_ = 0;
  /// Once it tests the seats' disks: those that have passed.
  std::optional<std::uint64_t> sound_disks_;
  /// Segments that answered the survey. Each leaves the set once it is fenced.
  std::uint64_t answered_ = 0;
  /// Those that have applied no scan since they booted, by their last answer.
  std::uint64_t rebooted_ = 0;
  Epoch highest_{};
  Epoch start_{};
  wire::Birth birth_ = 0;
  wire::Pedigree pedigree_;
  Cycle last_applied_ = 0;
};

}  // namespace vplc::replica
