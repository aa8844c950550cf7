// A primary tells every seat how far the copies' disks have come. A resume can then see that one
// has been put back to an older copy, as long as any seat's disk is newer. It keeps these
// invariants, which spec/receipts and spec/confirms check:
//  - A write is answered once a third disk has it or its receipt, or else the answer says so.
//    Where a resume may do without a host, it is not confirmed until then. See spec/absent.
//  - A seat that is down, or whose disk hangs, holds up the writes of one moment, and no later
//  ones.
//  - A receipt that names one disk marks a run that has no other. Only that disk gets it, and
//    hosts that are only witnesses.
#pragma once

#include "replica/roles/group.hpp"

namespace vplc::replica {

/// A write waits so long for a third disk.
inline constexpr Duration kPatienceWithDisk = std::chrono::milliseconds(250);

class Receipts {
 public:
  Receipts(Copy& copy, const Group& group);

  /// Call in each scan, and whenever a disk has confirmed one.
  void issue();
  /// Seeks a third disk for what is `saved`, whose last waiting write is in the cycle `written`.
  /// Returns the cycle up to which writes need wait no longer.
  Cycle settle(wire::DiskReceipt saved, Cycle written);
  void on_kept(const wire::Kept& kept);
  /// True if a wait has ended.
  bool poll(Instant drained) { return drained >= ask_again_at_ && follow_up(drained); }

  [[nodiscard]] Instant deadline() const { return ask_again_at_; }
  /// No write up to this cycle lacks a third disk's word, if there is a third host.
  [[nodiscard]] Cycle known() const;
  /// No resume that does without a host can overlook a write up to this cycle.
  [[nodiscard]] Cycle outlasts_a_host() const;

 private:
  /// With `asks`, the seats answer.
  void send(wire::DiskReceipt receipt, std::uint64_t seats, bool urgent, bool asks);
  void send_routine();
  /// For a run whose copies have one working disk or none.
  void mark(std::uint64_t disks, bool is_routine);
  void ask(wire::DiskReceipt saved, bool needs_third);
  bool follow_up(Instant now);

  Copy& copy_;
  const Group& group_;
  /// The first cycle in which the next routine one may be sent, and the period that it goes by.
  Cycle routine_from_ = 0;
  Duration period_ = copy_.context.timing.period;
  /// When it came down to one disk, and the cycle that it held then.
  Instant alone_since_ = kNever;
  Cycle alone_from_ = 0;
  bool has_marked_ = false;
  Instant ask_again_at_ = kNever;
  /// The latest that was sent for a write, and when.
  wire::DiskReceipt asked_;
  Instant asked_at_ = Instant::min();
  /// The seats that writes wait for, and those that have answered since they were asked.
  std::uint64_t awaited_ = 0;
  std::uint64_t heard_ = 0;
  /// The seats that were late, or let a write wait in vain, until they have a receipt for
  /// `excused_in_`.
  std::uint64_t excused_ = 0;
  Cycle excused_in_ = 0;
  Cycle known_ = 0;
  Cycle settled_ = 0;
};

}  // namespace vplc::replica
