#include "replica/start/tenure.hpp"

#include <utility>

namespace vplc::replica {
namespace {

constexpr Duration kLongestRetry = 100ms;

}  // namespace

bool Tenure::leaves_no_majority(std::uint64_t seats) const {
  return context_.members.meet_every_majority(seats);
}

std::uint64_t Tenure::current_among(std::uint64_t seats) const {
  const std::uint64_t own = storage_.is_current() ? bit(context_.spec.seat) : 0;
  return seats & ((current_ & context_.other_seats()) | own);
}

bool Tenure::trusts(std::size_t coupler, Life life, const Ledger& ledger) {
  return remembers(coupler, life) || prove(met_at_, ledger);
}

bool Tenure::copies_vouch(ScanId scan, std::size_t copies, std::uint64_t members) {
  // Within an epoch, a seat that has restarted reports before it becomes a member again.
  if (std::exchange(current_in_, scan.epoch) != scan.epoch) current_ = 0;
  const std::uint64_t seats = members | bit(context_.spec.seat);
  // A seat that knows of a later run acknowledges nothing of this one.
  return context_.members.in_each_set([&](std::uint64_t set) {
    const std::size_t doubtful = std::popcount(seats & ~current_among(seats & set));
    return std::cmp_greater_equal(2 * (copies - std::min(copies, doubtful)), std::popcount(set));
  });
}

bool Tenure::vouches_for(ScanId scan, std::size_t copies, std::uint64_t members,
                         const Ledger& ledger) {
  if (copies_vouch(scan, copies, members)) return true;
  if (std::exchange(scan_, scan) != scan) scan_at_ = context_.now();
  return prove(scan_at_, ledger);
}

Cycle Tenure::vouched_writes(ScanId scan, std::size_t copies, std::uint64_t members,
                             const Ledger& ledger) {
  if (awaited_.scan.epoch != scan.epoch) vouched_ = awaited_ = {};
  if (awaited_.count != vouched_.count && proven_at_ >= awaited_.seen_at) vouched_ = awaited_;
  if (ledger.write_count == vouched_.count) return scan.cycle;
  // A proof may take longer than a scan, so later writes wait for the next.
  if (awaited_.count == vouched_.count) awaited_ = {scan, ledger.write_count, context_.now()};
  if (copies_vouch(scan, copies, members)) {
    vouched_ = awaited_ = {scan, ledger.write_count};
  } else if (prove(awaited_.seen_at, ledger)) {
    vouched_ = awaited_;
  }
  return vouched_.scan.cycle;
}

bool Tenure::prove(Instant since, const Ledger& ledger) {
  if (leaves_no_majority(bit(context_.spec.seat)) || proven_at_ >= since) return true;
  wanted_at_ = std::max(wanted_at_, since);
  edition_ = ledger.edition;
  if (ask_again_at_ == kNever) begin_round();
  return false;
}

void Tenure::begin_round() {
  ticket_ = context_.services.draw();
  answered_ = bit(context_.spec.seat);
  asked_at_ = context_.now();
  ask(asked_at_);
}

void Tenure::ask(Instant now) {
  // With no edition every seat would answer that it is unwilling, and the standby seem to leave.
  const wire::Survey survey{.seat = context_.spec.seat, .ticket = ticket_, .edition = {edition_}};
  for (const SeatIndex seat : Bits(context_.other_seats() & ~current_among(answered_))) {
    context_.to_seat(seat, survey);
  }
  ask_again_at_ =
      now + std::min(std::max(now - asked_at_, context_.timing.frame_retry), kLongestRetry);
}

bool Tenure::was_obeyed_since(const wire::Survey& question, Cycle held) {
  Question& known = questions_[question.seat];
  if (known.ticket != question.ticket) {
    known = {question.ticket, held};
    last_asked_in_ = held;
  }
  return obeyed_ > known.asked_in;
}

void Tenure::note_obeyed(Cycle cycle) {
  obeyed_ = cycle;
  if (!storage_.is_current()) storage_.make_current(storage_.started());
}

bool Tenure::has_warned(Epoch start, const Ledger& ledger) {
  if (warned_of_ >= start || std::popcount(hosted_seats(context_)) <= 2) return true;
  const wire::Survey survey{
      .seat = context_.spec.seat, .edition = {ledger.edition}, .goes_alone = true};
  for (const SeatIndex seat : Bits(context_.other_seats())) context_.to_seat(seat, survey);
  return false;
}

void Tenure::on_report(const wire::Report& report) {
  if (report.seat != context_.spec.seat && !report.disk.idle)
    warned_of_ = std::max(warned_of_, report.started);
  const bool is_current = report.disk.current && report.disk.birth == storage_.birth();
  current_ = is_current ? current_ | bit(report.seat) : current_ & ~bit(report.seat);
  if (ask_again_at_ == kNever || report.ticket != ticket_) return;
  answered_ |= bit(report.seat);
  // If no seat knows of a resume, there is nobody left to ask.
  const bool heard_all = (hosted_seats(context_) & ~answered_) == 0;
  if (!heard_all && !leaves_no_majority(current_among(answered_))) return;
  proven_at_ = asked_at_;
  ask_again_at_ = kNever;
  if (wanted_at_ > proven_at_) begin_round();
}

void Tenure::poll(Instant drained) {
  if (drained >= ask_again_at_) ask(context_.now());
}

}  // namespace vplc::replica
