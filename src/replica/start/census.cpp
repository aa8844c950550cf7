#include "replica/start/census.hpp"

#include "replica/start/runs.hpp"

namespace vplc::replica {

using wire::Memory;
using wire::Report;

void Census::add(const Report& report) {
  reports_[report.seat] = report;
  reported_ |= bit(report.seat);
}

std::uint64_t Census::born(wire::Birth birth) const {
  return where([&](const Report& report) { return report.disk.birth == birth; });
}

std::uint64_t Census::whole(wire::Birth birth) const {
  return born(birth) &
         where([](const Report& report) { return report.disk.memory == Memory::whole; });
}

Epoch Census::latest_start(std::uint64_t seats) const {
  Epoch latest{};
  for (const SeatIndex seat : Bits(seats)) latest = std::max(latest, reports_[seat].started);
  return latest;
}

wire::Birth Census::latest_birth() const {
  wire::Birth latest = 0;
  for (const SeatIndex seat : Bits(reported_)) latest = std::max(latest, reports_[seat].disk.birth);
  return latest;
}

bool Census::prevails(wire::Birth birth) const {
  return context_.members.are_majority(whole(birth));
}

std::uint64_t Census::rivals_of(SeatIndex seat) const {
  const Report::Disk& own = reports_[seat].disk;
  return born(own.birth) & where([&](const Report& each) {
           return each.disk.stored_pedigree.rivals(own.stored_pedigree);
         });
}

bool Census::is_outvoted(SeatIndex seat) const {
  const Report::Disk& own = reports_[seat].disk;
  const std::uint64_t against = born(own.birth) & where([&](const Report& each) {
                                  return each.disk.pedigree.rivals(own.stored_pedigree);
                                });
  return rivals_of(seat) != 0 && context_.members.are_majority(against);
}

std::uint64_t Census::disputing(SeatIndex seat) const {
  const wire::Birth birth = reports_[seat].disk.birth;
  return where([&](const Report& each) {
    if (each.disk.birth != birth) return each.stored && !prevails(birth);
    return has_bit(rivals_of(seat), each.seat) && !is_outvoted(each.seat);
  });
}

/// A recovered log may have caught up under a description that lacked the controller. So it only
/// goes along with one that was formatted.
std::uint64_t Census::unformatted() const {
  const auto of = [&](wire::LogOrigin origin) {
    return where([&](const Report& each) { return each.disk.origin == origin; });
  };
  return of(wire::LogOrigin::formatted) != 0 ? of(wire::LogOrigin::unknown) : reported_;
}

SeatIndex Census::newest(std::uint64_t preferred) const {
  const auto merit = [&](SeatIndex seat) {
    const Report& report = reports_[seat];
    const bool has_state = static_cast<bool>(report.stored);
    return std::tuple(has_state, has_state ? report.disk.birth : 0, !is_outvoted(seat),
                      report.stored, report.stored_final, report.stored_epoch,
                      has_bit(preferred, seat));
  };
  SeatIndex best = *Bits(reported_);
  for (const SeatIndex seat : Bits(reported_)) {
    if (merit(seat) > merit(best)) best = seat;
  }
  return best;
}

bool Census::was_abandoned(const Report& witness, bool any_birth) const {
  const Report& starter = reports_[wire::seat_of(witness.started)];
  if (!any_birth && starter.disk.birth != witness.disk.birth) return false;
  return wire::seat_of(starter.abandoned) == starter.seat && starter.abandoned >= witness.started;
}

/// A run's first scan goes to another seat, or else waits until its primary's disk has the run.
/// On three hosts or more it also ends another seat's idleness, so that disk need not be sound.
bool Census::died_idle(const Report& witness) const {
  const SeatIndex starter = wire::seat_of(witness.started);
  const std::uint64_t others = context_.all_seats() & ~bit(starter);
  const std::uint64_t idle = born(witness.disk.birth) & where([&](const Report& report) {
                               return report.disk.idle && report.started == witness.started;
                             });
  return others != 0 && (others & ~idle) == 0 &&
         (std::popcount(others) > 1 || has_bit(whole(witness.disk.birth), starter));
}

bool Census::follows_move(SeatIndex seat) const {
  // The move's hold is gone once a run was seen, so a plant that is rebuilt later starts as usual.
  return context_.spec.past.move != 0 && context_.editions.newest().provenance.stopped_by != 0 &&
         !reports_[seat].disk.ran_since_move;
}

/// A successor catches up only from seats that know of it, and that meet every majority.
bool Census::leaves_old_majority(SeatIndex seat) const {
  const Past& past = context_.spec.past;
  const std::uint64_t unsettled = past.successors & where([&](const Report& each) {
                                    const bool is_from_before =
                                        each.stored && each.disk.revision < past.replaced_in;
                                    return reports_[seat].disk.revision < past.replaced_in ||
                                           each.disk.memory == Memory::lost ||
                                           (each.disk.memory == Memory::partial && is_from_before);
                                  });
  return context_.members.are_majority(unsettled | silent());
}

std::uint64_t Census::keepers(SeatIndex seat) const {
  const Past& past = context_.spec.past;
  if (!follows_move(seat)) return context_.all_seats();
  return where([&](const Report& each) { return past.since(each.seat) != past.move; });
}

std::uint64_t Census::gone_back(wire::Birth birth) const {
  std::uint64_t seats = 0;
  for (const SeatIndex witness : Bits(born(birth))) {
    const wire::DiskReceipt receipt = reports_[witness].disk.receipt;
    seats |= receipt.seats & where([&](const Report& each) {
               return std::max(each.stored.cycle, each.disk.receipt.cycle) < receipt.cycle;
             });
  }
  return seats;
}

std::uint64_t Census::bad_disks(SeatIndex seat) const {
  const Report& newest = reports_[seat];
  const std::uint64_t lost =
      where([](const Report& each) { return each.disk.memory == Memory::lost; });
  if (newest.stored)
    return keepers(seat) & (lost | (reported_ & ~born(newest.disk.birth)) | rivals_of(seat) |
                            gone_back(newest.disk.birth));
  // Every seat records a first start, so a formatted log that lacks it may be a replacement.
  const bool has_begun = latest_start(reported_) != Epoch::none;
  return (has_begun ? lost : lost & unformatted()) | gone_back(latest_birth());
}

bool Census::ran_on_one_disk(SeatIndex seat) const {
  const Report& newest = reports_[seat];
  if (newest.stored_final || std::popcount(hosted_seats(context_)) < 2) return false;
  return (born(newest.disk.birth) & where([&](const Report& witness) {
            const wire::DiskReceipt receipt = witness.disk.receipt;
            const auto has_it = [&](const Report& each) {
              return each.stored.cycle >= receipt.cycle;
            };
            return std::popcount(receipt.seats) == 1 && std::popcount(where(has_it)) < 2;
          })) != 0;
}

bool Census::is_below_floor(const Report& newest) const {
  const wire::Membership known = context_.membership();
  return newest.stored && newest.disk.birth == known.birth && newest.stored.cycle < known.floor;
}

int Census::seats_then(const Report& newest, std::uint64_t set) const {
  const bool is_as_now = context_.members.change_live() || newest.disk.seats == 0;
  return is_as_now ? std::popcount(set) : newest.disk.seats;
}

bool Census::may_have_lost_writes(SeatIndex seat) const {
  const Report& newest = reports_[seat];
  if (is_below_floor(newest)) return true;
  // A witness's mark has replaced its receipt for two disks.
  const auto has_later_mark = [&](const Report& each) {
    const wire::DiskReceipt mark = each.disk.receipt;
    return std::popcount(mark.seats) == 1 && mark.seats != bit(each.seat) &&
           mark.cycle > newest.stored.cycle;
  };
  if ((born(newest.disk.birth) & where(has_later_mark)) != 0) return true;
  // Only a state says how many seats its run had, so one bad disk may have been the only one.
  if (!newest.stored) return (bad_disks(seat) & keepers(seat)) != 0;
  if (follows_move(seat)) {
    // The move had consent to do without the hosts that it left.
    // Nothing shows that a run followed any earlier move than this state's, either.
    return (keepers(seat) & where([&](const Report& last) {
              const std::uint64_t move = context_.spec.past.since(last.seat);
              const std::uint64_t kept = where(
                  [&](const Report& each) { return context_.spec.past.since(each.seat) <= move; });
              if (!has_bit(kept, seat) && kept != keepers(seat)) return false;
              return std::popcount(bad_disks(seat) & kept) >= std::min(std::popcount(kept), 2);
            })) != 0;
  }
  // One of two hosts was replaced while it ran, so only that one may have what came after this
  // state. With no other member yet, nothing else would show that its disk has gone back.
  const int hosts = std::popcount(hosted_seats(context_));
  if ((hosts == 1 || (hosts == 2 && bad_disks(seat) != 0)) &&
      newest.disk.revision < context_.editions.newest().provenance.reseated_in)
    return true;
  // A write is confirmed by two disks, and seats that were added since had none.
  return !context_.members.in_each_set([&](std::uint64_t set) {
    const int seats = std::popcount(set);
    const int added = std::max(0, seats - seats_then(newest, set));
    return std::popcount(bad_disks(seat) & set) - added < std::min(2, seats - added);
  });
}

bool Census::is_vouched_for(const Report& newest) const {
  if (!newest.stored) {
    // Before the others were added, one lost disk may have been the controller's only one.
    return silent() == 0 && unformatted() == 0;
  }
  return context_.members.in_each_set([&](std::uint64_t set) {
    const int seats = std::popcount(set);
    const int then = seats_then(newest, set);
    const int sound = std::popcount(whole(newest.disk.birth) & set);
    // Seats that were added since cannot have had a majority of the last run's.
    if ((silent() & set) == 0) return 2 * sound >= std::min(seats, then);
    // A majority recorded the last start. Two of it must be here, since one log may be an old copy.
    return newest.disk.seats != 0 && then == seats && sound + seats / 2 + 1 >= seats + 2;
  });
}

Census::Verdict Census::judge(SeatIndex seat) const {
  const Report& newest = reports_[seat];
  const bool is_first = !newest.stored;
  Verdict verdict{.refuted = (!is_first && !newest.stored_final) || follows_move(seat),
                  .unproven = !is_vouched_for(newest)};
  if (is_below_floor(newest) ||
      (!is_first && newest.disk.revision < context_.editions.newest().provenance.reseated_in))
    verdict.refuted = true;
  for (const SeatIndex each : Bits(reported_)) {
    const Report& report = reports_[each];
    if (!is_first && report.disk.birth != newest.disk.birth) {
      if (report.stored || report.disk.birth > newest.disk.birth) verdict.refuted = true;
      continue;
    }
    if (report.disk.receipt.seats != 0 && report.disk.receipt.cycle > newest.stored.cycle)
      verdict.refuted = true;
    if (!is_first && !newest.disk.stored_pedigree.covers(report.disk.pedigree))
      verdict.refuted = true;
    if (report.started <= newest.stored_epoch) continue;
    const SeatIndex starter = wire::seat_of(report.started);
    const bool is_resume = supersedes(report.started, newest.stored_epoch);
    if (!has_bit(reported_, starter)) {
      const bool may_tell = !is_resume && has_bit(silent(), starter);
      verdict.refuted = verdict.refuted || !may_tell;
      verdict.starters |= may_tell ? bit(starter) : 0;
    } else if (!was_abandoned(report, is_first)) {
      verdict.refuted = verdict.refuted || is_resume || !died_idle(report);
      verdict.rests_on_everyone = true;
    }
  }
  return verdict;
}

}  // namespace vplc::replica
