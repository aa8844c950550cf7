#include "device/enip/lag.hpp"

#include <system_error>
#include <utility>

namespace vplc::enip {
namespace {

/// It asks from this part of the limit on, and again each time that as long has passed.
constexpr int kPartsOfLimit = 4;

}  // namespace

void Lag::note(Duration planned, Instant now) {
  if (const Instant last = std::exchange(came_at_, now); last != kNever)
    lag_ = std::max(lag_ + (now - last) - planned, Duration());
}

void Lag::await(device::Waits& waits) const {
  if (handshake_) waits.add(handshake_->descriptor(), POLLOUT);
}

bool Lag::ends_handshake() try {
  return handshake_ && handshake_->is_made();
} catch (const std::system_error& error) {
  handshake_.reset();
  return error.code() == std::errc::connection_refused;
}

void Lag::step(device::Filters& filters, Address adapter, device::Waits& waits, Instant now) try {
  if (handshake_ && waits.take(handshake_->descriptor()) && ends_handshake()) {
    handshake_.reset();
    lag_ = std::min(lag_, now - asked_at_);
  }
  const Duration part = limit_ / kPartsOfLimit;
  if (now - part < asked_at_) return;
  handshake_.reset();
  if (lag_ < part) return;
  asked_at_ = now;
  handshake_.emplace(filters, adapter);
} catch (const std::system_error&) {
  handshake_.reset();
}

}  // namespace vplc::enip
