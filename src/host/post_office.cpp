#include "host/post_office.hpp"

#include <random>

#include "net/udp_socket.hpp"
#include "os/clock.hpp"

namespace vplc::host {

bool PostOffice::send(std::uint32_t controller, const wire::Memo& memo) const {
  const Route route = route_of_(controller);
  std::vector<Address> sources{route.own};
  if (const std::optional<Address> twin = route.networks.twin(route.own)) sources.push_back(*twin);
  wire::Envelope envelope{.session = std::random_device()()};
  for (const Address source : sources) {
    try {
      net::UdpSocket socket({source.ip}, {.offload = false,
                                          .urgent = false,
                                          .buffer_bytes = 64 << 10,
                                          .networks = route.networks});
      for (const Address lane : route.lanes) {
        wire::Datagram datagram{};
        wire::Writer writer(datagram.payload_room());
        wire::write_parcel(writer, controller, memo);
        if (!writer.ok()) return false;
        envelope.destination = lane;
        envelope.advance();
        wire::seal(datagram, writer.written().size(), envelope, route.key);
        socket.send({&datagram, 1});
      }
    } catch (const std::system_error&) {
      // The other network may still work.
      continue;
    }
  }
  return !route.lanes.empty();
}

void PostOffice::put(std::uint32_t controller, ByteView body) {
  for (Slot& slot : slots_) {
    Use expected = Use::free;
    if (body.size() > slot.body.size() || !slot.use.compare_exchange_strong(expected, Use::filling))
      continue;
    slot.controller = controller;
    slot.size = body.size();
    std::ranges::copy(body, slot.body.begin());
    slot.use = Use::full;
    return bell_.post();
  }
}

void PostOffice::collect(const Reader& read) {
  if (!bell_.wait_until(os::now() + std::chrono::hours(1))) return;
  for (Slot& slot : slots_) {
    if (slot.use != Use::full) continue;
    if (const auto memo = wire::decode<wire::Memo>({slot.body.data(), slot.size}))
      read(slot.controller, *memo);
    slot.use = Use::free;
  }
}

}  // namespace vplc::host
