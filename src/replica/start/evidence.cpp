#include "replica/start/evidence.hpp"

namespace vplc::replica {
namespace {

using wire::Report;

/// A copy's disk is a second behind at most, unless an alarm says so.
constexpr Duration kOldestTrustedSave = 3s;

Cycle scans_in(Duration length, Duration period) {
  constexpr Cycle kFewest = 3;
  return std::max<Cycle>(length / period, kFewest);
}

/// By how many scans a disk may lag behind that cycle.
Cycle slack_at(Cycle cycle, Duration period, const Speedup& speedup) {
  const Cycle usual = scans_in(kOldestFreshDisk, period);
  if (speedup.former_period <= period || cycle < speedup.cycle || cycle - speedup.cycle >= usual)
    return usual;
  const Cycle short_ones = cycle - speedup.cycle;
  const Duration rest = kOldestFreshDisk - period * static_cast<std::int64_t>(short_ones);
  return std::min(usual, short_ones + scans_in(rest, speedup.former_period));
}

}  // namespace

bool trusts_disks(const Context& context) {
  return context.editions.newest().provenance.trusts_disks.value_or(context.spec.trusts_disks);
}

bool restarts_unasked(const Context& context) {
  const Provenance& revision = context.editions.newest().provenance;
  return revision.restarts_unasked.value_or(context.spec.restarts_unasked);
}

Duration period_since_save(const Context& context) {
  const Duration next = context.spec.period;
  const auto is_slower = [&](const Edition& each) {
    return context.settings_of(each).period > next;
  };
  if (std::ranges::none_of(context.editions.all(), is_slower)) return next;
  const std::optional<Restored> found = context.services.platform.restore(context.spec.id);
  if (!found) return next;
  Ledger ledger;
  std::memcpy(&ledger, found->state.data(), sizeof ledger);
  const Edition* const stored = context.editions.find(ledger.edition);
  return stored != nullptr ? std::max(next, context.settings_of(*stored).period) : next;
}

std::uint64_t stale_disks(const Census& census, SeatIndex seat, Cycle run_from, Duration period,
                          const Speedup& speedup) {
  const Report& newest = census[seat];
  const Epoch last_start = census.latest_start(census.born(newest.disk.birth));
  const Cycle slack = slack_at(newest.stored.cycle, period, speedup);
  return census.where([&](const Report& each) {
    // Cycles do not count the time between two runs.
    if (last_start > newest.stored_epoch && each.started < last_start) return true;
    if (newest.stored_final) return false;
    const Cycle reached = std::max(each.stored.cycle, each.disk.receipt.cycle);
    if (reached <= run_from && each.started < newest.started) return true;
    return std::max(reached, run_from) + slack < newest.stored.cycle;
  });
}

Cycle last_cycle_beside(const Report& report, const Context& context) {
  if (report.stored_final) return report.stored.cycle;
  return report.stored.cycle + scans_in(kOldestTrustedSave, period_since_save(context));
}

bool couplers_are_ahead(const Census& census, SeatIndex seat, Cycle applied,
                        const Context& context) {
  return applied > std::max(census[seat].stored.cycle, context.spec.first_cycle) +
                       scans_in(kOldestTrustedSave, period_since_save(context));
}

void note_departure(const Context& context, Storage& storage, Cycle held) {
  // The last receipt must stay if it is a mark, or all that this disk has of some write.
  const wire::DiskReceipt last = storage.start().receipt;
  if (context.level() < Level::k0_8 || std::popcount(last.seats) == 1 ||
      last.cycle > storage.confirmed().cycle)
    return;
  storage.keep_receipt(
      {{.birth = storage.birth(), .pedigree = storage.pedigree()}, {held + 1}, true});
}

bool nothing_is_seen_missing(const Census& census, SeatIndex seat, Cycle applied,
                             const Context& context) {
  const Report& newest = census[seat];
  if (std::popcount(census.silent()) != 1 || !newest.stored || context.level() < Level::k0_8)
    return false;
  // A host that has left since may have been the other one with a write, unless a primary let it
  // go.
  const bool has_same_hosts =
      (context.members.change_live() || newest.disk.seats == context.members.count()) &&
      !census.follows_move(seat) &&
      (hosted_seats(context) == context.all_seats() ||
       newest.disk.revision >= context.editions.newest().provenance.revision);
  const auto is_ahead = [&](const Report& each) {
    const wire::DiskReceipt receipt = each.disk.receipt;
    return receipt.cycle > newest.stored.cycle && (receipt.seats != 0 || !newest.stored_final);
  };
  return has_same_hosts && (census.bad_disks(seat) | census.where(is_ahead)) == 0 &&
         applied <= last_cycle_beside(newest, context);
}

bool disks_would_show_a_write(const Context& context) {
  return trusts_disks(context) || context.members.in_each_set([&](std::uint64_t set) {
    return std::popcount(set & hosted_seats(context)) >= kFewestSeatsToSpareOne;
  });
}

}  // namespace vplc::replica
