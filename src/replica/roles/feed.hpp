#pragma once

#include "replica/roles/copy.hpp"

namespace vplc::replica {

/// A primary's stream to one other copy. It sends each record, repeats what is lost, and brings the
/// copy up to date when it is behind.
class Feed {
 public:
  /// Greets the copy. Its life may be 0, for not known yet.
  Feed(Copy& copy, Rival peer, wire::Standing standing, Instant now);

  /// Sends the changes of the scan that the primary has just computed.
  void send_record(ByteView record, ScanId from, wire::Duty duty, Instant now);
  /// Says where the primary stands, and gives up any transfer.
  void greet(Instant now);
  /// Tells the copy that it is a standby from now on.
  void pair(Instant now);
  /// The copy is told with every Sync until it has acknowledged that. A `newcomer` cannot become a
  /// standby without it.
  void set_place(wire::Place place, bool newcomer);
  /// The copy may no longer rescue the controller.
  void disinherit() { standing_ = wire::Standing::learner; }
  /// What its fills and their repeats are charged to.
  void set_need(schedule::Need need) { need_ = need; }
  /// No output waits for this copy, so its fills go as schedule::Crowding::pace_fill has it.
  void pace_fills() { paces_fills_ = true; }
  void announce(wire::Duty duty, Instant now);
  /// The frames that it was to send did not arrive.
  void note_failure() { failed_ = true; }
  /// The next acknowledgement would say so too, but that may be a long period away.
  void note_leaving() { leaving_ = true; }

  /// False if the copy is not the one that this feed began with.
  bool on_ack(const wire::Ack& ack, bool may_fill, Instant arrived);
  /// It repeats less and less often unless the outputs are `awaited`.
  void poll(Instant drained, bool awaited);
  /// Call after each `send_record`, if there are two standbys.
  void judge(const Feed& sibling);

  void repeat_by(Instant time) {
    if (next_at_ != kNever && !sending()) next_at_ = std::min(next_at_, time);
  }

  [[nodiscard]] Instant deadline() const { return next_at_; }
  [[nodiscard]] Rival peer() const { return peer_; }
  [[nodiscard]] wire::Standing standing() const { return standing_; }
  [[nodiscard]] bool paired() const { return standing_ == wire::Standing::paired; }
  /// Some fragments are waiting for the pacer.
  [[nodiscard]] bool sending() const { return transfer_.sent < transfer_.fragments; }
  /// The copy holds the primary's newest scan.
  [[nodiscard]] bool level() const { return holds_ == copy_->held; }
  /// It has said that it is paired.
  [[nodiscard]] bool confirmed() const { return confirmed_; }
  /// The last answer from its seat was another life's.
  [[nodiscard]] bool restarted() const { return restarted_; }
  [[nodiscard]] bool vouches() const { return confirmed_ && level(); }
  /// It lacks no more than the scan that is on its way.
  [[nodiscard]] bool in_step() const {
    return confirmed_ && (level() || (holds_ && holds_ == copy_->fallback));
  }
  /// It cannot take over as if it held every released scan.
  [[nodiscard]] bool informed() const { return informed_; }
  /// It has yet to acknowledge its newest place.
  [[nodiscard]] bool owes_place() const { return place_.version != 0; }
  /// It did not acknowledge the scan before the newest in time.
  [[nodiscard]] bool late() const { return confirmed_ && late_; }
  /// It has been late again and again while its sibling was not.
  [[nodiscard]] bool unfit() const;
  [[nodiscard]] bool filling() const { return transfer_.fill; }
  /// The copy answers, but has long got none of the fragments that it asks for. So it is with a
  /// port that drops full packets, since a transfer's last fragment is short.
  [[nodiscard]] bool is_starved() const;
  /// The same for the newest record, which is too urgent for such patience: it has asked for the
  /// same fragments three times.
  [[nodiscard]] bool asks_in_vain() const {
    return !transfer_.fill && !level() && transfer_.asked_again >= 2;
  }
  [[nodiscard]] bool leaving() const { return leaving_; }
  /// Since when it has said that it cannot reach the couplers, or kNever.
  [[nodiscard]] Instant lacks_reach_since() const { return lacks_reach_since_; }
  [[nodiscard]] Cycle saved_cycle() const { return saved_cycle_; }
  /// How many scans in a row it has acknowledged as promptly as a standby must.
  [[nodiscard]] std::uint32_t steady_scans() const { return tardy_ ? 0 : steady_scans_; }
  /// How many Syncs in a row it has answered in time, and without a repeat.
  [[nodiscard]] std::uint32_t prompt_answers() const { return prompt_answers_; }
  /// How often it has been late after a prompt answer.
  [[nodiscard]] std::uint32_t failed_trials() const { return failed_trials_; }
  [[nodiscard]] Instant paired_since() const { return paired_since_; }
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] Instant spoke_at() const { return spoke_at_; }
  /// Since when it has owed an answer, or kNever.
  [[nodiscard]] Instant silent_since() const { return silent_since_; }

 private:
  struct Transfer {
    ByteView bytes;
    ScanId from;
    ScanId scan;
    wire::Digest edition;
    wire::Digest checksum;
    std::uint64_t encoding = 0;
    wire::Duty duty = wire::Duty::none;
    wire::Place place;
    /// It brings the copy up to date. No record is sent meanwhile.
    bool fill = false;
    /// It has only what changed during the last fill.
    bool sequel = false;
    Instant began;
    std::uint16_t fragments = 0;
    std::uint16_t sent = 0;
    /// What the copy last said that it lacks, since when it has said so, and when it last did.
    std::uint64_t lacks = 0;
    Instant lacks_since;
    Instant lacks_until;
    std::uint32_t asked_again = 0;
  };

  [[nodiscard]] Duration prompt_time() const {
    return copy_->context.timing.suspicion + copy_->context.lag();
  }
  void fail_trial() { failed_trials_ += std::exchange(prompt_answers_, 0) > 0 ? 1 : 0; }
  void fill(ScanId from, Instant now, bool sequel = false);
  void start(Transfer transfer, Instant now);
  void pump(Instant now);
  void send_fragment(std::uint16_t index, Instant now);
  void await_ack(Instant now, bool hurry = true);

  Copy* copy_;
  Rival peer_;
  wire::Standing standing_;
  Transfer transfer_;
  /// The primary's newest record, and the scan before it.
  ByteView record_;
  ScanId record_from_;
  ScanId holds_;
  schedule::Need need_ = schedule::Need::other;
  bool paces_fills_ = false;
  bool confirmed_ = false;
  bool restarted_ = false;
  /// What the copy has yet to acknowledge, if anything.
  wire::Place place_;
  bool informed_ = false;
  bool late_ = false;
  bool slow_ = false;
  /// A bit for each scan that it was judged by, newest lowest.
  std::uint64_t lapses_ = 0;
  bool heard_since_judged_ = false;
  bool leaving_ = false;
  /// It has been sent a record, and was slow to answer since the last.
  bool began_scan_ = false;
  bool tardy_ = false;
  /// The frames that it was to send did not arrive: in the newest scan, and in the one before.
  bool failed_ = false;
  bool let_down_ = false;
  Cycle saved_cycle_ = 0;
  std::uint32_t steady_scans_ = 0;
  std::uint32_t prompt_answers_ = 0;
  std::uint32_t failed_trials_ = 0;
  Instant paired_since_;
  Instant lacks_reach_since_ = kNever;
  /// When a fragment was last sent for the first time.
  Instant heard_at_ = Instant::min();
  Instant spoke_at_ = Instant::min();
  Instant next_at_ = kNever;
  Instant silent_since_ = kNever;
};

}  // namespace vplc::replica
