#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "base/address.hpp"
#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::modbus {

/// The one connection that the units at an address share, since many gateways take only one or two.
///
/// Each unit gets a local socket that behaves as a connection of its own would. A thread passes
/// their requests on one at a time, but does not let a silent unit hold up the rest: see
/// journal/vendor-files.md. Thread-safe.
class Gateway {
 public:
  /// The same for all in this process that name that address.
  static std::shared_ptr<Gateway> join(Address address, std::uint8_t unit);

  Gateway(Address address, std::uint8_t first_unit);
  ~Gateway();

  /// Whether it has ever had more than one unit. Until then that one connects by itself.
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  /// Connects if need be, and throws Failure. A request on this socket waits at most `patience`
  /// for the answer to another's.
  os::Descriptor open(Duration timeout, Duration patience);

 private:
  class Relay;

  Address address_;
  std::uint8_t first_unit_;
  std::atomic<bool> is_shared_ = false;
  std::mutex mutex_;
  std::unique_ptr<Relay> relay_;
  /// Of the last attempt to connect that failed.
  std::string failure_;
  Instant failed_at_{};
};

}  // namespace vplc::modbus
