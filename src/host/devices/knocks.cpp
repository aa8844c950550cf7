#include "host/devices/knocks.hpp"

namespace vplc::host {
namespace {

/// A primary asks for a test every 2 s.
constexpr Duration kLongestBetweenTests = std::chrono::seconds(5);

}  // namespace

void Knocks::step(enip::Stations& stations, const replica::PortOrders& orders, Instant tested_at,
                  Instant now) {
  const bool goes_on = orders.io && orders.test != 0 && now - kLongestBetweenTests < tested_at;
  if (goes_on && due_at_ != kNever && now < due_at_) return;
  answered_ = unanswered_ = 0;
  due_at_ = goes_on ? now + enip::kKnockEvery : kNever;
  if (!goes_on) return;
  for (const DeviceMap& device : orders.io->devices) {
    enip::Station* const station =
        device.enip ? stations.moving_at(device.enip->originator) : nullptr;
    if (station == nullptr) continue;
    has_stations_ = true;
    if (station->door().has_answered_lately(now)) answered_ |= only(device.coupler);
    if (!orders.knocks || orders.served != 0) continue;
    station->knock(now);
    if (station->knocker().gets_no_answer()) unanswered_ |= only(device.coupler);
  }
}

}  // namespace vplc::host
