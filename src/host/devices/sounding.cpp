#include "host/devices/sounding.hpp"

#include "device/sockets.hpp"

namespace vplc::host {
namespace {

using namespace std::chrono_literals;

constexpr int kPingsPerWatchdog = 8;
constexpr Duration kLeastBetweenPings = 10ms;
/// A device that is still heard after so long has had its outputs, and just answers no pings.
constexpr int kWatchdogsOfPatience = 2;
constexpr Duration kRest = 2s;
/// A device may answer only so many pings a second, and the other hosts' tests need those. So the
/// rest grows with each ping that is lost, until so many in a row have had their answers.
constexpr int kAnswersOfTrust = 64;
constexpr Duration kFirstRest = 3s;
constexpr int kGrowthOfRest = 8;
constexpr Duration kLongestRest = 10min;

}  // namespace

std::optional<std::size_t> Sounding::choose(const replica::PortOrders& orders,
                                            const replica::PathReport& report, Instant now) {
  const auto is_heard = [&](std::size_t device) {
    return has_bit(orders.served, device) &&
           report.silent_since[device] > now - orders.devices[device].orders.watchdog;
  };
  if (card_ != nullptr && !is_heard(device_)) {
    card_ = nullptr;
    ping_.reset();
  }
  if (card_ != nullptr || now < rests_until_ || orders.served == 0) return std::nullopt;
  // The last may be one that answers no pings, so each has its turn.
  const CouplerSet earlier = orders.served & all_below(device_ + 1);
  for (const CouplerSet& part : {orders.served & ~earlier, earlier}) {
    for (const std::size_t device : Bits(part)) {
      if (orders.io->device_of(device)->is_cyclic() && is_heard(device)) return device;
    }
  }
  rests_until_ = now + orders.period;
  return std::nullopt;
}

void Sounding::aim(device::Drivers& drivers, std::size_t device, std::uint32_t ip, Instant now) {
  device_ = device;
  ip_ = ip;
  usual_.reset();
  try {
    card_ = &drivers.cards[device::own_ip_towards(ip)];
  } catch (const std::system_error&) {
    rest(now);
  }
}

void Sounding::rest(Instant now) {
  card_ = nullptr;
  ping_.reset();
  rests_until_ = now + kRest;
}

void Sounding::back_off(Instant now) {
  rest(now);
  last_rest_ = std::clamp(last_rest_ * kGrowthOfRest, kFirstRest, kLongestRest);
  rests_until_ = now + last_rest_;
  answers_ = 0;
}

void Sounding::listen(Instant now) {
  const std::optional<enip::Ping::Trip> trip = ping_ ? ping_->receive(now) : std::nullopt;
  if (!trip) return;
  const bool has_lost_one = now - trip->most > awaited_since_;
  if (has_lost_one && usual_) return back_off(now);
  answers_ = std::min(answers_ + 1, kAnswersOfTrust);
  if (answers_ == kAnswersOfTrust) last_rest_ = {};
  usual_ = std::max(trip->least, usual_.value_or(Duration()) * 15 / 16);
  ping_.reset();
}

void Sounding::step(const replica::PortOrders& orders, replica::PathReport& report, Instant now) {
  report.mute_to = 0;
  listen(now);
  if (card_ == nullptr) return;
  const Duration watchdog = orders.devices[device_].orders.watchdog;
  if (ping_ && now - kWatchdogsOfPatience * watchdog >= awaited_since_)
    return usual_ ? back_off(now) : rest(now);
  const bool is_trusted = usual_ && last_rest_ == Duration();
  if (ping_ && is_trusted) {
    const Instant owed_from = awaited_since_ + 2 * usual_.value_or(Duration());
    if (owed_from + orders.least_silence() <= now) card_->doubted_at = now;
    if (owed_from < report.silent_since[device_]) report.mute_to = only(device_);
    report.silent_since[device_] = std::min(report.silent_since[device_], owed_from);
  }
  const bool needs_own = !is_trusted || card_->doubted_at > pinged_at_;
  const Instant last = needs_own ? pinged_at_ : std::max(pinged_at_, card_->pinged_at);
  if (now - last < std::max(watchdog / kPingsPerWatchdog, kLeastBetweenPings)) return;
  if (!ping_) {
    ping_.emplace(ip_);
    awaited_since_ = now;
  }
  ping_->send(now);
  pinged_at_ = now;
  if (is_trusted) card_->pinged_at = now;
}

}  // namespace vplc::host
