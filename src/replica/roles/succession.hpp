#pragma once

#include "replica/roles/recruiter.hpp"

namespace vplc::replica {

/// A primary's choice of a standby to swap roles with. It has a standby probe the couplers, and
/// picks it if it hears more of them, or as many from a better seat.
class Succession {
 public:
  /// If the controller `was_handed_over`, the group's only standby is the former primary.
  Succession(Copy& copy, Group& group, Recruiter& recruiter, bool was_handed_over, Instant now);

  /// A probe is of one scan.
  void on_scan() {
    probing_ = wire::kNoSeat;
    review_at_ = kNever;
  }
  /// The scan's frames leave at `sent_at`. Now and then a review follows their answers.
  void on_release(Instant sent_at, Instant now) {
    if (now >= next_review_) review_at_ = sent_at + copy_.context.timing.frame_retry;
  }
  /// Has a standby try the couplers, if it might be the better primary. True if it does so while a
  /// segment has newly fallen silent.
  bool review(Instant now, bool urgent);
  /// True if this reports a probe that makes its sender the successor.
  bool on_ack(const wire::Ack& ack, Instant arrived);
  /// Call when the held scan is cleared. Picks a standby whose report came during that scan.
  void heed_late_report(Instant now);
  /// Picks a standby with no probe, as this host is about to exit.
  void choose_at_once(Instant now);
  /// Picks a standby that reaches more stock devices than this copy, if there is one.
  void heed_device_paths(Instant now);
  /// True, once, if no swap can be made because the third copy is silent too. The standby that
  /// hears more couplers then has to claim.
  bool must_resign(Instant now);

  /// The successor is the only standby, and holds the newest scan.
  [[nodiscard]] bool may_offer(Instant now) const;
  [[nodiscard]] SeatIndex probing() const { return probing_; }
  /// When the standby should have reported on the last probe.
  [[nodiscard]] Instant probe_ends() const { return probe_ends_; }
  [[nodiscard]] Instant review_at() const { return review_at_; }
  [[nodiscard]] Instant deadline() const { return std::min(review_at_, resign_at_); }

 private:
  /// Counts a probe in which that standby has heard as many couplers as this copy.
  bool has_proven_path();

  Copy& copy_;
  Group& group_;
  Recruiter& recruiter_;
  Instant review_at_ = kNever;
  Instant next_review_;
  Instant owed_from_ = Instant::min();
  /// The standby that is trying the couplers, and the one that is to be offered the controller.
  SeatIndex probing_ = wire::kNoSeat;
  SeatIndex successor_ = wire::kNoSeat;
  /// The better seat that has handed the controller over though its host stays. It may lose
  /// packets to the couplers, so it must pass many probes in a row. One could pass by luck.
  SeatIndex doubted_ = wire::kNoSeat;
  int passes_ = 0;
  bool has_passed_ = false;
  /// It heard couplers in the last scan, and this copy did not.
  SeatIndex reported_late_ = wire::kNoSeat;
  /// Since when the second standby has reached more stock devices than this copy.
  Instant second_better_since_ = kNever;
  /// When a successor that hears more couplers should have been offered the controller.
  Instant resign_at_ = kNever;
  Instant probe_ends_ = Instant::min();
};

}  // namespace vplc::replica
