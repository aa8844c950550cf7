#include "replica/start/recall.hpp"

#include "replica/start/evidence.hpp"
#include "replica/start/runs.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kShortestInterval = 20ms;
constexpr Duration kLongestInterval = 1s;

}  // namespace

void Recall::poll(Instant drained, std::uint64_t edition) {
  if (drained < deadline()) return;
  follow_pedigree();
  // Late answers still count, since this seat has agreed to nothing that it could forget meanwhile.
  if (ticket_ == 0) ticket_ = context_.services.draw();
  if (interval_ == kLongestInterval) {
    awaited_ = census_.silent() & context_.other_seats();
    rivals_ &= census_.reported();
  }
  census_.clear();
  if ((hosted_seats(context_) & context_.other_seats()) == 0) learn();
  for (const SeatIndex seat : Bits(context_.laid_out_seats() & ~bit(context_.spec.seat))) {
    context_.to_seat(
        seat, wire::Survey{.seat = context_.spec.seat, .ticket = ticket_, .edition = {edition}});
  }
  interval_ = std::clamp(2 * interval_, kShortestInterval, kLongestInterval);
  ask_at_ = context_.now() + interval_;
}

void Recall::follow_pedigree() {
  if (pedigree_ == storage_.pedigree()) return;
  pedigree_ = storage_.pedigree();
  ticket_ = rivals_ = 0;
  census_.clear();
  ask_at_ = Instant::min();
  interval_ = {};
}

bool Recall::vouch(std::uint64_t seats) const {
  const auto those = [&](const auto& test) { return seats & census_.where(test); };
  return those([](const wire::Report& each) { return each.obeyed; }) != 0 ||
         context_.members.meet_every_majority(
             those([](const wire::Report& each) { return each.disk.current; }));
}

void Recall::learn() {
  const std::uint64_t kin =
      census_.where([&](const wire::Report& each) { return storage_.is_kin(each.disk); });
  const auto count = [&](const auto& test) { return std::popcount(kin & census_.where(test)); };
  const bool heard_all = ((census_.silent() | rivals_) & context_.other_seats()) == 0;
  const bool is_trusted = trusts_disks(context_) && storage_.is_whole() && awaited_ != 0;
  if (!storage_.is_current() && !heard_all && !vouch(kin) && !is_trusted) return;
  const Epoch start = std::max(storage_.started(), census_.latest_start(kin));
  // A resume beside a lost memory begins stopped, and a disk must have that stop first.
  const auto is_of_run = [&](Epoch saved) {
    return saved != Epoch::none && !supersedes(start, saved);
  };
  if (is_of_run(storage_.confirmed().epoch) ||
      count([&](const wire::Report& each) { return is_of_run(each.disk.saved); }) > 0) {
    storage_.catch_up(start);
  } else if (!storage_.is_current()) {
    storage_.make_current(start);
  }
}

std::optional<wire::Report> Recall::on_report(const wire::Report& report, bool live) {
  follow_pedigree();
  rivals_ &= ~bit(report.seat);
  if (storage_.is_rival(report.disk)) rivals_ |= bit(report.seat);
  const wire::Birth own = storage_.birth();
  if (live || shows_a_run(report)) other_birth_runs_ = !live && report.disk.birth != own;
  if (!is_needed() || ticket_ == 0 || report.ticket != ticket_) return std::nullopt;
  census_.add(report);
  const std::uint64_t running = census_.where(shows_a_run);
  for (const SeatIndex seat : Bits(running & rivals_)) {
    const wire::Report::Disk& theirs = census_[seat].disk;
    const auto is_theirs = [&](const wire::Report& each) {
      return storage_.is_rival(each.disk) && each.disk.pedigree == theirs.pedigree;
    };
    const auto has_stored = [&](const wire::Report& each) {
      return is_theirs(each) && each.disk.stored_pedigree == theirs.pedigree;
    };
    // Its state may be one of the two that have a write from before the runs parted.
    const bool is_spare = theirs.pedigree.covers(storage_.stored_pedigree()) ||
                          std::popcount(census_.where(has_stored)) >= 2;
    if (is_spare && vouch(census_.where(is_theirs))) return census_[seat];
  }
  if (live || (running & census_.born(own) & ~rivals_) != 0) {
    learn();
    return std::nullopt;
  }
  for (const SeatIndex seat : Bits(running & ~census_.born(own))) {
    const wire::Birth birth = census_[seat].disk.birth;
    if (birth > own || !storage_.offered().scan ||
        context_.members.meet_every_majority(census_.born(birth)) ||
        (census_.silent() & context_.other_seats()) == 0) {
      other_birth_runs_ = false;
      ask_at_ = Instant::min();
      return census_[seat];
    }
  }
  return std::nullopt;
}

}  // namespace vplc::replica
