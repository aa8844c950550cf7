// A copy that applies a primary's changes: a standby, an heir or a learner. It keeps these
// invariants:
//  - It applies a transfer whole or not at all, and only onto the scan that it was made from.
//  - It sends frames only for a scan that it holds, in an epoch that it is paired in.
#pragma once

#include "replica/io/reach.hpp"
#include "replica/io/reassembly.hpp"
#include "replica/roles/relay.hpp"

namespace vplc::replica {

class Follower {
 public:
  /// `turn` is how it came to follow.
  Follower(Copy& copy, Turn turn);

  Turn on_sync(const wire::Sync& sync, Instant arrived);
  /// Applies a whole record, and tells nobody.
  void adopt(const wire::Sync& sync);
  Turn on_answer(const wire::Answer& answer, Instant arrived);
  void on_word(const wire::Word& word, Instant arrived);
  /// That seat has outlived the time for the outputs of that cycle to its stock devices.
  void on_served(SeatIndex seat, Cycle cycle);
  void on_dismissed(Life life);
  void on_saved(const Checkpoint& checkpoint);
  /// Sends at once the frames that it holds, if any.
  void hurry(Instant now);
  Turn poll(Instant drained);

  [[nodiscard]] Instant deadline() const;
  /// When it last heard from a primary.
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] bool is_standby() const;
  /// Unless it hears from a primary first.
  [[nodiscard]] bool will_claim() const { return copy_.has_base() && detector_.waiting(); }
  /// Its primary may have paired it, even if it has not heard so.
  [[nodiscard]] bool caught_up() const { return adopted_; }
  /// It was the primary, and has heard of no successor yet.
  [[nodiscard]] bool offers() const { return offer_again_at_ != kNever; }
  void outline(Outline& lines) const;

 private:
  [[nodiscard]] bool paired() const { return copy_.has_base() && copy_.base == copy_.epoch; }
  void follow(const wire::Sync& sync);
  void expect_next_scan(const wire::Sync& sync, Instant arrived);
  wire::Progress receive(const wire::Sync& sync);
  Turn on_holding(const wire::Sync& sync, bool just_applied, Instant arrived);
  /// False if the copy was damaged beyond repair, and is gone.
  bool audit(bool thorough);
  bool audit_outputs();
  void perform(wire::Duty duty, Instant arrived);
  void take_place(const wire::Sync& sync);
  void agree_on_roster();
  void acknowledge(wire::Progress progress, Cycle asked, std::uint32_t version = 0);
  [[nodiscard]] Duration sending_time(std::size_t fragments) const;
  void wait_until(Instant time);
  void await_outputs(const wire::Sync& sync, const schedule::Detector::Terms& for_record);
  void await_record();
  [[nodiscard]] Instant doubt_at() const;
  [[nodiscard]] Instant test_reach_at() const;
  void tell_reach();
  void doubt(Instant now);
  void send_offer(Instant now);

  Copy& copy_;
  Reassembly reassembly_;
  Relay relay_{copy_};
  Reach reach_{copy_.has_base()};
  /// The newest cycle that the present primary has named, and when it first did.
  Cycle announced_ = 0;
  Cycle answered_sibling_in_ = 0;
  Instant announced_at_;
  std::uint16_t announced_fragments_ = 0;
  /// When it first said that the scan after that one is overdue.
  Instant overdue_at_ = kNever;
  /// The held scan is known to be in the present primary's history.
  bool adopted_ = false;
  bool probing_ = false;
  /// Its sibling sends the frames, and claims first.
  bool second_ = false;
  /// The primary has given the held scan a duty.
  bool cleared_ = false;
  /// It may send the frames of the held scan, and has not.
  bool in_reserve_ = false;
  /// It has told its sibling that the next record is overdue.
  bool doubted_ = false;
  /// Its sibling is ahead, or the next scan is a long one, so the primary is not to blame until
  /// then.
  Instant spared_until_ = Instant::min();
  /// The epoch in which it last made way for a claim of its sibling.
  Epoch waited_in_{};
  Instant heard_at_;
  Instant applied_at_;
  schedule::Detector detector_;
  /// While the detector waits for word of the held scan's outputs: when that is due, and the wait
  /// for the next record that follows it. See devices/output_times.hpp.
  Instant told_at_ = kNever;
  schedule::Detector::Terms for_record_;
  Epoch offer_{};
  Instant offer_again_at_ = kNever;
};

}  // namespace vplc::replica
