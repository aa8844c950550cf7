#include "replica/start/last_pair.hpp"

#include "replica/start/evidence.hpp"

namespace vplc::replica {
namespace {

/// A cut that takes both others from this seat takes them within less.
constexpr Duration kLeastTimeTogether = 500ms;

}  // namespace

void LastPair::forget() {
  doubted_ = 0;
  alone_since_ = kNever;
  partner_ = wire::kNoSeat;
}

void LastPair::note(SeatIndex partner, const Roster& roster, Cycle held) {
  // With no couplers, all three seats vote for as long as they answer.
  const std::uint64_t voters = witnesses_among(roster.members());
  if (voters == 0 || (voters & context_.other_seats() & ~bit(partner)) != 0) return forget();
  if (has_bit(doubted_, partner)) return;
  const Instant now = context_.now();
  alone_since_ = std::min(alone_since_, now);
  if (now - alone_since_ < kLeastTimeTogether) return;
  partner_ = partner;
  parted_in_ = held;
  disk_ = Disk::unseen;
}

void LastPair::on_report(const wire::Report& report, bool is_kin) {
  if (report.seat == context_.spec.seat) return;
  if (partner_ != wire::kNoSeat && report.seat != partner_) forget();
  doubted_ = (doubted_ & ~bit(report.seat)) | (report.disk.current ? 0 : bit(report.seat));
  // Later reports show what it has been sent since.
  if (report.seat != partner_ || report.disk.current || disk_ != Disk::unseen) return;
  const bool is_as_it_was = is_kin && report.disk.memory != wire::Memory::lost &&
                            last_cycle_beside(report, context_.spec) >= parted_in_;
  disk_ = is_as_it_was ? Disk::as_it_was : Disk::changed;
}

}  // namespace vplc::replica
