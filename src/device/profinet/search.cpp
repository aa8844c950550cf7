#include "device/profinet/search.hpp"

#include <fmt/core.h>

#include <tuple>

#include "base/address.hpp"
#include "base/station_name.hpp"
#include "device/profinet/arp_entry.hpp"
#include "device/sockets.hpp"

namespace vplc::profinet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceForIdentity = 500ms;
constexpr Duration kPatienceForNamesake = 100ms;
constexpr Duration kPatienceForHolder = 200ms;
constexpr Duration kPatienceForSetting = 1s;
constexpr int kMostTries = 3;

}  // namespace

std::runtime_error address_in_use(std::uint32_t ip, std::uint64_t holder) {
  return std::runtime_error(fmt::format("its address {} is in use by another machine, {}",
                                        format_ip(ip), format_mac(holder)));
}

Search::Search(const ProfinetStation& station, std::uint32_t ip, Port::User& user,
               std::string interface, std::uint64_t known)
    : station_(station), ip_(ip), user_(user), interface_(std::move(interface)), known_(known) {}

bool Search::take(ByteView frame, Instant now) {
  if (const auto answer = read_set_answer(frame); answer && answer->ticket == ticket_) {
    if (!is_setting_ || !found_ || answer->mac != found_->mac) return false;
    refusal_ = answer->refusal;
    due_ = now;
    return true;
  }
  std::optional<Identity> identity = read_identity(frame);
  if (!identity || identity->ticket != ticket_ || identity->name != station_.name) return false;
  if (!found_) {
    due_ = identity->mac == known_ ? now : now + kPatienceForNamesake;
    found_ = std::move(identity);
  } else if (identity->mac != found_->mac) {
    namesake_ = identity->mac;
  }
  return true;
}

void Search::check(const Identity& found) const {
  if (namesake_ != 0) {
    throw std::runtime_error(fmt::format("two stations have the name '{}': {} and {}", found.name,
                                         format_mac(std::min(found.mac, namesake_)),
                                         format_mac(std::max(found.mac, namesake_))));
  }
  if (found.vendor_id != station_.vendor_id || found.device_id != station_.device_id) {
    throw std::runtime_error(fmt::format(
        "the station '{}' is another product: it has vendor_id {:#06x} and device_id {:#06x}, and "
        "not {:#06x} and {:#06x}",
        found.name, found.vendor_id, found.device_id, station_.vendor_id, station_.device_id));
  }
}

bool Search::is_address_free(std::uint64_t station, Instant now) {
  if (is_loopback({ip_})) return true;
  const ArpEntry entry(ip_, interface_);
  if (!std::exchange(has_asked_, true)) {
    if (!entry.forget()) return true;
    entry.ask();
    due_ = now + kPatienceForHolder;
    return false;
  }
  const std::uint64_t holder = entry.holder().value_or(station);
  if (holder == station) return true;
  throw address_in_use(ip_, holder);
}

std::optional<std::uint64_t> Search::step(Instant lease, Instant now) {
  if (now < due_) return std::nullopt;
  const std::uint64_t own = station_.controller_mac;
  if (!found_) {
    if (tries_++ == kMostTries) {
      throw std::runtime_error(
          fmt::format("no station on {} answers to the name '{}'", interface_, station_.name));
    }
    if (ticket_ == 0) ticket_ = user_.new_ticket();
    user_.port().send(identify(own, ticket_, station_.name), lease);
    due_ = now + kPatienceForIdentity;
    return std::nullopt;
  }
  check(*found_);
  // With another netmask it will do, if that lets it answer this machine directly.
  const bool has_address =
      found_->ip == ip_ && ((device::own_ip_towards(ip_) ^ ip_) & found_->mask) == 0;
  if (has_address || refusal_ == "") {
    // The kernel may know another station by this address, or that nobody has answered.
    const ArpEntry entry(ip_, interface_);
    if (is_setting_ || entry.holder() != found_->mac) std::ignore = entry.forget();
    return found_->mac;
  }
  if (!is_setting_ && found_->ip != ip_ && !is_address_free(found_->mac, now)) return std::nullopt;
  if (!std::exchange(is_setting_, true)) {
    ticket_ = user_.new_ticket();
    tries_ = 0;
  }
  if (refusal_ || tries_++ == kMostTries) {
    // It may answer by way of a router.
    if (found_->ip == ip_) return found_->mac;
    throw std::runtime_error(fmt::format("it has the address {}, and takes no other: {}",
                                         format_ip(found_->ip),
                                         refusal_.value_or("it does not answer")));
  }
  user_.port().send(set_address(found_->mac, own, ticket_, ip_, mask_towards(ip_, interface_)),
                    lease);
  due_ = now + kPatienceForSetting;
  return std::nullopt;
}

}  // namespace vplc::profinet
