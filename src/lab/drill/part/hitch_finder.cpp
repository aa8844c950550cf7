#include "lab/drill/part/hitch_finder.hpp"

#include <numeric>

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;
using Kind = verify::Hitch::Kind;

constexpr int kTicksInHitch = 3;
/// Between two probes to a peer that has stopped answering.
constexpr Duration kRetry = 100ms;
constexpr Duration kStep = 10us;
constexpr std::size_t kSteps = 10'000;

}  // namespace

HitchFinder::HitchFinder(std::vector<std::string> peers, Duration tick, Instant now)
    : tick_(tick), last_answer_(now), round_trips_(kSteps) {
  for (std::string& name : peers) peers_.push_back({std::move(name)});
}

void HitchFinder::note(Kind kind, verify::Interval time, const std::string& peer) {
  if (time.length() >= kTicksInHitch * tick_) found_.push_back({kind, time, peer});
}

std::vector<std::size_t> HitchFinder::tick(Instant due, Instant now) {
  note(Kind::stall, {due, now});
  // What was not asked cannot be answered.
  last_answer_ = std::min(now, last_answer_ + (now - due));
  std::vector<std::size_t> asked;
  for (std::size_t turn = 0; turn < peers_.size(); ++turn) {
    const std::size_t index = std::exchange(next_, (next_ + 1) % peers_.size());
    Peer& peer = peers_[index];
    const bool silent = !peer.open.empty() && now - peer.open.front() >= kRetry;
    if (silent && now < peer.last_sent + kRetry) continue;
    peer.open.push_back(peer.last_sent = now);
    ++totals_.sent;
    asked.push_back(index);
    if (!silent) break;
  }
  return asked;
}

void HitchFinder::answered(std::size_t peer, Instant sent, Duration held, Instant arrived) {
  std::deque<Instant>& open = peers_[peer].open;
  const auto probe = std::ranges::lower_bound(open, sent);
  if (probe == open.end() || *probe != sent) return;
  if (probe != open.begin()) {
    totals_.lost += probe - open.begin();
    note(Kind::path, {open.front(), *std::prev(probe) + tick_}, peers_[peer].name);
  }
  open.erase(open.begin(), std::next(probe));
  const Duration round_trip = std::max(arrived - sent - held, Duration{});
  if (round_trip >= kTicksInHitch * tick_) note(Kind::path, {sent, arrived}, peers_[peer].name);
  ++round_trips_[std::min<std::size_t>(round_trip / kStep, kSteps - 1)];
  note(Kind::silence, {last_answer_, arrived - held});
  last_answer_ = std::max(last_answer_, arrived);
}

void HitchFinder::begin_counting() {
  totals_ = {};
  std::ranges::fill(round_trips_, 0);
}

void HitchFinder::finish(Instant now) {
  if (!peers_.empty()) note(Kind::silence, {last_answer_, now});
  for (const Peer& peer : peers_) {
    if (!peer.open.empty()) note(Kind::path, {peer.open.front(), now}, peer.name);
  }
}

verify::ProbeTotals HitchFinder::totals() const {
  verify::ProbeTotals totals = totals_;
  std::uint64_t below = std::reduce(round_trips_.begin(), round_trips_.end()) / 2;
  for (const std::uint64_t count : round_trips_) {
    if (count >= below) break;
    below -= count;
    totals.median_round_trip += kStep;
  }
  return totals;
}

}  // namespace vplc::drill
