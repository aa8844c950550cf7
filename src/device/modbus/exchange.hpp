#pragma once

#include "device/modbus/request.hpp"
#include "device/orders.hpp"

namespace vplc::modbus {

/// The requests that write a device's outputs, feed its watchdog and read its inputs.
class Exchange {
 public:
  /// `feeds` is the count that the watchdog was last fed.
  Exchange(const DeviceMap& device, const device::Orders& orders, ByteView safe,
           std::uint16_t& feeds, Instant now);

  [[nodiscard]] bool is_over() const { return next_ == requests_.size(); }
  [[nodiscard]] Request next() { return std::move(requests_[next_]); }
  /// The request that it is at must have arrived by then, if it arrives at all.
  [[nodiscard]] Instant until() const { return next_ < first_read_ ? until_ : kNever; }
  [[nodiscard]] bool only_reads_are_left() const { return next_ >= first_read_; }
  /// Leaves out all writes. It must not have begun.
  void skip_writes() { take({}, {Outcome::unsent}); }
  /// For any outcome but a failure.
  void take(const Request& request, const Outcome& outcome);

  [[nodiscard]] device::Reading& reading() { return reading_; }

 private:
  std::vector<Request> requests_;
  std::size_t next_ = 0;
  std::size_t first_read_ = 0;
  Instant until_ = kNever;
  device::Reading reading_;
};

}  // namespace vplc::modbus
