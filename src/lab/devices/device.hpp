// A simulated stock device. It has no socket or clock, and shares no code with the drivers in
// src/device, so that a mistake in those cannot cancel out.
#pragma once

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc::devices {

/// The other end of one TCP connection.
struct Client {
  std::uint32_t ip = 0;
  /// Of EtherNet/IP. 0 until it has registered.
  std::uint32_t session = 0;
};

class Device {
 public:
  virtual ~Device() = default;
  /// The size of the request that these bytes begin with, or 0 if they do not tell yet.
  [[nodiscard]] virtual std::size_t size_of_request(ByteView received) const = 0;
  /// Appends its answer to `reply`. False if it closes the connection instead.
  virtual bool answer(Client& client, ByteView request, Instant arrived, Instant now,
                      Bytes& reply) = 0;
  /// It has been given all that arrived until then, so its watchdog may expire.
  virtual void watch(Instant heard_until) = 0;
  /// Its outputs go safe, and it forgets all.
  virtual void lose_power(Instant now) = 0;
};

}  // namespace vplc::devices
