#include "replica/start/storage.hpp"

#include <limits>
#include <utility>

#include "replica/calls/anchor.hpp"
#include "replica/start/save_times.hpp"
#include "st/task_runs.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kSaveRetry = 5ms;
/// Long enough for a repeated resume to find a slow disk tested.
constexpr Duration kTestValidity = 10s;

bool is_in_a_run(const Image& image) {
  return st::has_run_flag(image.state().subspan(kLedgerBytes), st::kMidRun);
}

}  // namespace

void Storage::keep(const Image& image, ScanId scan, Epoch epoch, Instant now) {
  if (precedes_first_scan(image, scan)) return adopt_run_of(image);
  idle_ = false;
  if (image.ledger().former_period_us != 0 || sped_up_to_ != Duration()) [[unlikely]]
    note_speedup(image.ledger(), scan.cycle);
  // A deploy's leave to restart unasked counts only once a stored state has that revision.
  const std::uint64_t since = context_.spec.past.restarts_since;
  const bool urgent = image.ledger().write_count != offered_writes_ ||
                      (image.ledger().fault() && !offered_fault_) ||
                      (revision_ < since && image.ledger().revision >= since);
  const bool is_mid_run = is_in_a_run(image);
  has_sliced_runs_ = has_sliced_runs_ || is_mid_run;
  const Instant due = is_mid_run ? next_save_ : next_save_at_rest_;
  if (scan != offered_.scan && (urgent || now + context_.timing.period > due)) {
    save(image, {.scan = scan, .epoch = epoch, .urgent = urgent});
  }
}

void Storage::note_speedup(const Ledger& ledger, Cycle cycle) {
  const Duration period = ledger.former_period_us != 0 ? context_.spec.period : Duration();
  if (std::exchange(sped_up_to_, period) == period || context_.pace() <= period ||
      period == Duration() || ledger.level < Level::k0_9)
    return;
  // Two changes in quick succession count as one.
  const Speedup last = start_.speedup;
  const bool is_recent = cycle < last.cycle + kOldestFreshDisk / context_.pace();
  start_.speedup = {cycle, std::max(context_.pace(), is_recent ? last.former_period : Duration())};
  save_start(false);
}

void Storage::save(const Image& image, const Checkpoint& checkpoint) {
  adopt_run_of(image);
  // The stored scan may have a confirmed write, and a start takes the highest for the newest.
  if (checkpoint.scan < offered_.scan) return;
  waiting_ = checkpoint;
  waiting_.birth = birth();
  retry(image);
}

void Storage::retry(const Image& image) {
  const Instant now = context_.now();
  if (!context_.services.platform.save(context_.spec.id, waiting_, image.state())) {
    retry_at_ = now + kSaveRetry;
    return;
  }
  offered_ = waiting_;
  if (offered_writes_ != image.ledger().write_count) writes_offered_in_ = offered_.scan.cycle;
  offered_writes_ = image.ledger().write_count;
  anchor_ = anchor_of(image.ledger());
  revision_ = image.ledger().revision;
  move_ = image.ledger().move;
  stored_pedigree_ = image.ledger().pedigree;
  stored_level_ = image.ledger().level;
  note_start(Epoch::none, stored_pedigree_);
  offered_fault_ = static_cast<bool>(image.ledger().fault());
  retry_at_ = kNever;
  next_save_ = next_save(now, context_.services.platform.disk_phase(), context_.timing.period,
                         image.state().size(), context_.services.random);
  next_save_at_rest_ = next_save_;
  // A power cut should find no half run of a sliced task. So such a program is saved between runs,
  // before the routine save is due. That save must then come soon enough to keep the state fresh.
  if (!has_sliced_runs_) return;
  next_save_at_rest_ = std::min(next_save_, now + kDiskBeat);
  if (!is_in_a_run(image)) next_save_ = now + 2 * kDiskBeat;
}

Cycle Storage::writes_kept_from(const Image& image) const {
  return image.ledger().write_count == offered_writes_ ? writes_offered_in_
                                                       : std::numeric_limits<Cycle>::max();
}

void Storage::on_saved(const Checkpoint& checkpoint) {
  // Otherwise it is a state that has been set aside since.
  if (checkpoint.birth == birth() && checkpoint.scan <= offered_.scan) confirmed_ = checkpoint;
}

void Storage::test_disk() {
  if (is_under_test_ || tested_at_ > context_.now() - kTestValidity) return;
  is_under_test_ = true;
  save_start();
}

void Storage::on_start_saved(const StartRecord& record) {
  confirmed_start_ = record;
  if (std::exchange(is_under_test_, false)) tested_at_ = context_.now();
  tell_of_receipt();
}

void Storage::note_start(Epoch epoch, const wire::Pedigree& pedigree) {
  if (epoch <= started() && start_.pedigree.covers(pedigree)) return;
  idle_ = idle_ && epoch <= started();
  start_.started = std::max(started(), epoch);
  start_.pedigree.join(pedigree);
  save_start();
}

void Storage::agree_to(Epoch start, wire::Birth birth, const wire::Pedigree& pedigree,
                       bool is_resume) {
  const Epoch abandoned = start_.abandoned;
  adopt({.started = start, .birth = birth, .pedigree = pedigree}, true);
  start_.pedigree.join(pedigree);
  // It may have given up this very start, before its own request came.
  if (abandoned <= start) start_.abandoned = abandoned;
  is_resume ? make_current(start) : catch_up(start);
  idle_ = true;
  // The run's first scan is to be saved at once.
  next_save_ = next_save_at_rest_ = Instant::min();
}

void Storage::abandon(Epoch start) {
  start_.abandoned = start;
  save_start();
}

void Storage::adopt_run_of(const Image& image) {
  const Ledger& ledger = image.ledger();
  if (ledger.birth != birth()) adopt({.birth = ledger.birth}, ledger.members().seats != 0);
}

void Storage::adopt(const StartRecord& record, bool has_members) {
  if (is_kin(record)) return;
  is_current_ = false;
  // The members of an earlier birth serve only until this run has stated its own.
  const wire::Membership known = membership();
  const bool is_void = record.birth < known.birth || record.birth == birth() ||
                       (record.birth > known.birth && !has_members);
  start_.membership = is_void ? wire::Membership() : known;
  if (known && is_void) context_.take_membership({});
  if (record.birth == birth() && record.pedigree.covers(stored_pedigree_)) {
    // Only its start is a rival.
    start_.started = record.started;
    start_.pedigree = record.pedigree;
    start_.receipt = {};
    idle_ = false;
    return save_start();
  }
  const StartRecord kept = std::exchange(start_, record);
  start_.holds = kept.holds;
  start_.membership = kept.membership;
  move_ = revision_ = 0;
  stored_pedigree_ = {};
  offered_ = confirmed_ = {};
  offered_writes_ = 0;
  idle_ = false;
  next_save_ = next_save_at_rest_ = Instant::min();
  retry_at_ = kNever;
  save_start();
}

void Storage::take_up(const wire::Membership& membership) {
  const std::uint64_t before = context_.members.present();
  start_.membership = membership;
  context_.take_membership(membership);
  start_.seats = static_cast<std::uint8_t>(std::popcount(context_.all_seats()));
  // Another host may get the number of one that has gone.
  if ((start_.receipt.seats & before & ~context_.members.present()) != 0) start_.receipt = {};
  if (membership.birth == birth() && membership.since.epoch > started()) {
    start_.started = membership.since.epoch;
    idle_ = false;
  }
  save_start();
}

wire::Holds Storage::holds() const {
  const Hold newest = context_.editions.newest().provenance.stopped_by;
  return {newest != 0 ? newest : start_.holds.by_revision, start_.holds.by_operator};
}

void Storage::keep_hold() {
  if (holds() == start_.holds || is_revision_number(holds().by_revision)) return;
  start_.holds = holds();
  save_start();
}

bool Storage::take_hold(Hold hold) {
  if (std::exchange(start_.holds.by_operator, hold) != hold) save_start();
  return confirmed_start_.holds.by_operator == hold;
}

void Storage::keep_receipt(const wire::Saved& saved) {
  if (!is_kin(saved.descent)) return;
  const bool is_new = saved.receipt.cycle > start_.receipt.cycle;
  if (is_new) start_.receipt = saved.receipt;
  // A routine one may have come first, and be waiting for the next routine save.
  const bool is_awaited = saved.urgent && saved.receipt.cycle > confirmed_start_.receipt.cycle;
  if (is_new || (is_awaited && !is_hurried_)) save_start(saved.urgent);
  receipt_askers_ |= saved.askers & context_.other_seats();
  if (saved.askers != 0) tell_of_receipt();
}

void Storage::tell_of_receipt() {
  const wire::Kept kept{context_.spec.seat,
                        {.birth = confirmed_start_.birth, .pedigree = confirmed_start_.pedigree},
                        confirmed_start_.receipt};
  for (const SeatIndex seat : Bits(receipt_askers_)) context_.to_seat(seat, kept);
  if (kept.receipt == start_.receipt) receipt_askers_ = 0;
}

void Storage::catch_up(Epoch start) {
  start_.memory = wire::Memory::whole;
  make_current(start);
}

void Storage::make_current(Epoch start) {
  idle_ = false;
  is_current_ = true;
  start_.started = std::max(started(), start);
  start_.seats = static_cast<std::uint8_t>(std::popcount(context_.all_seats()));
  save_start();
}

}  // namespace vplc::replica
