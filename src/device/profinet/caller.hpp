#pragma once

#include "device/profinet/blocks.hpp"
#include "device/waits.hpp"
#include "os/descriptor.hpp"

namespace vplc::profinet {

/// Makes remote calls to one station, one at a time, from this machine's own address. A station has
/// one at a time, since the newest would get all answers. Each of these may throw a
/// std::runtime_error.
class Caller {
 public:
  Caller(const ProfinetStation& station, std::uint32_t ip);

  /// The next step sends it.
  void call(Operation operation, const Bytes& blocks);
  /// It no longer awaits the answer to its call.
  void give_up() { call_.reset(); }
  [[nodiscard]] bool is_calling() const { return call_.has_value(); }
  /// From the first try of the last call that was answered, to that answer.
  [[nodiscard]] Duration last_trip() const { return last_trip_; }
  /// From now on it answers the station's word that this connection is ready.
  void expect_ready(const Offer& offer) { offer_ = offer; }
  /// That word, as `difference_in` gives it. One with a difference gets no answer.
  [[nodiscard]] const std::optional<std::string>& readiness() const { return readiness_; }

  void await(device::Waits& waits) const;
  std::optional<Answer> step(device::Waits& waits, Instant lease, Instant now);

 private:
  void send(ByteView datagram, std::uint16_t port, Instant lease) const;
  void take_callback(ByteView datagram, std::uint16_t port, Instant lease);

  std::uint32_t ip_;
  Uuid object_;
  Uuid activity_;
  os::Descriptor socket_;
  U32 calls_ = 0;
  std::optional<Call> call_;
  Instant send_at_ = kNever;
  int tries_ = 0;
  Instant first_sent_at_;
  Duration last_trip_{};
  std::optional<Offer> offer_;
  std::optional<std::string> readiness_;
};

/// One that no other connection or call has.
Uuid new_uuid();

}  // namespace vplc::profinet
