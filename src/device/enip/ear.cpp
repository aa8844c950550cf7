#include "device/enip/ear.hpp"

#include <net/if.h>

#include <algorithm>

#include "device/enip/messages.hpp"
#include "device/sockets.hpp"

namespace vplc::enip {
namespace {

constexpr Duration kListenEvery = std::chrono::milliseconds(100);
/// A `watchdog` has at most 512 RPIs. These two bound what a flood can take.
constexpr std::size_t kMostPackets = 1024;
constexpr int kMostBatchesAtOnce = 16;

os::Descriptor join(std::uint32_t group, const std::string& interface) {
  os::Descriptor made(
      os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  device::set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  // Or it would get the group's packets from any card on which another socket has joined.
  device::set_option(made, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  device::bind_to(made, {group, kIoPort});
  const ip_mreqn request{{htonl(group)}, {}, static_cast<int>(if_nametoindex(interface.c_str()))};
  os::checked(setsockopt(made.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request),
              "joining its multicast group");
  return made;
}

}  // namespace

Ear::Ear(std::uint32_t adapter, std::uint32_t group, const std::string& interface,
         Duration watchdog, Instant now)
    : adapter_(adapter),
      watchdog_(watchdog),
      frames_(device::frames_over(join(group, interface))),
      listened_at_(now),
      heard_at_(now) {}

void Ear::listen(Instant now) {
  for (int count = 0; count < kMostBatchesAtOnce; ++count) {
    const std::span<const device::Frame> batch = frames_->receive();
    for (const device::Frame& frame : batch) {
      if (device::address_of(frame.peer).ip != adapter_) continue;
      heard_at_ = std::clamp(now - frame.age, std::min(listened_at_, now), now);
      packets_.push_back({{frame.bytes.begin(), frame.bytes.end()}, heard_at_, ++count_});
    }
    if (batch.size() < device::Frames::kBatch) break;
  }
  listened_at_ = now;
  while (!packets_.empty() &&
         (packets_.size() > kMostPackets || packets_.front().came_at <= now - watchdog_)) {
    packets_.pop_front();
  }
}

Instant Ear::listen_by() const {
  return listened_at_ + kListenEvery;
}

const Ear::Packet* Ear::after(std::uint64_t number) const {
  const auto next = std::ranges::upper_bound(packets_, number, {}, &Packet::number);
  return next != packets_.end() ? &*next : nullptr;
}

}  // namespace vplc::enip
