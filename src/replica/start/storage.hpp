#pragma once

#include "replica/context.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// A spare's disk is behind by the time between two receipts, and by two saves.
inline constexpr Duration kOldestFreshDisk = 5s;

/// Whether the image is as a start made it. It then has nothing that the start's disk lacks.
inline bool precedes_first_scan(const Image& image, ScanId scan) {
  return image.ledger().unrun != 0 && scan.cycle == image.ledger().run_from;
}

/// What one seat has given its disk, and what the disk has confirmed. Any log may be an older copy,
/// so a seat is never current when its host comes up.
class Storage {
 public:
  Storage(Context& context, const OnDisk& on_disk)
      : context_(context),
        offered_(on_disk.checkpoint),
        confirmed_(on_disk.checkpoint),
        start_(on_disk.start),
        confirmed_start_(on_disk.start),
        anchor_(on_disk.anchor),
        revision_(on_disk.revision),
        move_(on_disk.move),
        stored_pedigree_(on_disk.pedigree),
        stored_level_(on_disk.stored_level),
        origin_(on_disk.origin) {
    start_.pedigree.join(stored_pedigree_);
    context_.take_membership(start_.membership);
  }

  /// Saves the image if it has new client writes or a new fault, or the last save is getting old.
  void keep(const Image& image, ScanId scan, Epoch epoch, Instant now);
  /// Saves it at once, unless a later scan is stored. `retry` repeats this until the disk has taken
  /// it.
  void save(const Image& image, const Checkpoint& checkpoint);
  void retry(const Image& image);
  [[nodiscard]] Instant retry_at() const { return retry_at_; }
  /// The image no longer holds the scan that is waiting for a retry.
  void cancel_retry() { retry_at_ = kNever; }

  /// Some seat has agreed to this start.
  void note_start(Epoch epoch, const wire::Pedigree& pedigree = {});
  /// This seat agrees to it. A resume mends no memory, since it may yet fail.
  void agree_to(Epoch start, wire::Birth birth, const wire::Pedigree& pedigree, bool is_resume);
  /// A start of its own, from the end of the last run, will never run.
  void abandon(Epoch start);
  /// Sets aside all that it knows, if that is of another birth or a rival run. Unless that run
  /// `has_members` of its own, it goes by the seats that the layout counts.
  void adopt(const StartRecord& record, bool has_members);
  /// It has learnt the latest start that it may have agreed to and forgotten.
  void make_current(Epoch start);
  /// It has done so from a run that has every confirmed write.
  void catch_up(Epoch start);
  /// Takes up other members. Of its own birth, they also show that a run has got so far.
  void take_up(const wire::Membership& membership);
  /// Stores the revision's hold, so that it outlives the revisions.
  void keep_hold();
  /// Stores an operator's. True once the disk has it.
  bool take_hold(Hold hold);
  void keep_receipt(const wire::Saved& saved);
  /// This seat may have a part in a scan from now on.
  void end_idleness() { idle_ = false; }
  void on_saved(const Checkpoint& checkpoint);
  /// Writes its start again, unless it has lately done so. Until then it is not confirmed.
  void test_disk();
  void on_start_saved(const StartRecord& record);

  [[nodiscard]] const Checkpoint& offered() const { return offered_; }
  /// Those of the state which was offered last.
  [[nodiscard]] std::uint64_t anchor() const { return anchor_; }
  [[nodiscard]] std::uint32_t revision() const { return revision_; }
  [[nodiscard]] const wire::Pedigree& stored_pedigree() const { return stored_pedigree_; }
  [[nodiscard]] Level stored_level() const { return stored_level_; }
  [[nodiscard]] bool ran_since_move() const { return move_ == context_.spec.past.move; }
  /// Those on its disk, but for a newer one of the revision.
  [[nodiscard]] wire::Holds holds() const;
  [[nodiscard]] ScanId confirmed() const { return confirmed_.scan; }
  /// A stored scan from this cycle on has all of the image's writes.
  [[nodiscard]] Cycle writes_kept_from(const Image& image) const;
  [[nodiscard]] const StartRecord& start() const { return start_; }
  [[nodiscard]] const wire::Membership& membership() const { return start_.membership; }
  [[nodiscard]] Epoch started() const { return start_.started; }
  [[nodiscard]] wire::Birth birth() const { return start_.birth; }
  [[nodiscard]] const wire::Pedigree& pedigree() const { return start_.pedigree; }
  /// Whether the epochs of a survey's descent, or a report's disk, can be compared with its own.
  [[nodiscard]] bool is_kin(const auto& other) const {
    return other.birth == birth() && !other.pedigree.rivals(pedigree());
  }
  [[nodiscard]] bool is_rival(const wire::Report::Disk& other) const {
    return other.birth == birth() && !is_kin(other);
  }
  [[nodiscard]] bool is_whole() const { return start_.memory == wire::Memory::whole; }
  /// These three are as in wire::Report::Disk.
  [[nodiscard]] bool is_current() const { return is_current_; }
  [[nodiscard]] wire::LogOrigin origin() const { return origin_; }
  [[nodiscard]] bool idle() const { return idle_; }
  /// An epoch of the latest run that this seat knows of.
  [[nodiscard]] Epoch latest_run() const { return std::max(started(), offered_.scan.epoch); }
  [[nodiscard]] bool start_confirmed() const {
    return !is_under_test_ && confirmed_start_.started == started() &&
           confirmed_start_.birth == birth() && confirmed_start_.pedigree == pedigree() &&
           confirmed_start_.membership == membership() && confirmed_start_.memory == start_.memory;
  }

 private:
  void save_start(bool urgent = true) {
    context_.services.platform.save_start(context_.spec.id, start_, urgent);
    is_hurried_ = urgent;
  }
  void tell_of_receipt();
  void note_speedup(const Ledger& ledger, Cycle cycle);
  void adopt_run_of(const Image& image);

  Context& context_;
  Checkpoint offered_;
  Checkpoint confirmed_;
  Checkpoint waiting_;
  StartRecord start_;
  StartRecord confirmed_start_;
  Instant tested_at_ = Instant::min();
  bool is_under_test_ = false;
  /// The last `save_start` was urgent.
  bool is_hurried_ = false;
  /// The seats that wait to hear that the disk has the latest receipt.
  std::uint8_t receipt_askers_ = 0;
  bool idle_ = false;
  bool offered_fault_ = false;
  std::uint64_t anchor_;
  std::uint32_t revision_;
  std::uint64_t move_;
  wire::Pedigree stored_pedigree_;
  Level stored_level_;
  wire::LogOrigin origin_;
  bool is_current_ = false;
  std::uint64_t offered_writes_ = 0;
  /// The first cycle that was offered with that many.
  Cycle writes_offered_in_ = 0;
  Instant next_save_ = Instant::min();
  /// The same for a scan that leaves no sliced task in the middle of a run.
  Instant next_save_at_rest_ = Instant::min();
  bool has_sliced_runs_ = false;
  /// The period at which it has noted a speedup, while the ledger still tells of that. Otherwise 0.
  Duration sped_up_to_{};
  Instant retry_at_ = kNever;
};

}  // namespace vplc::replica
