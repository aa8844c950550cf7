#pragma once

#include <stdexcept>

#include "base/profinet_station.hpp"
#include "device/profinet/dcp.hpp"
#include "device/profinet/port.hpp"

namespace vplc::profinet {

/// The obstacle that the machine with that MAC address has a station's `ip`.
std::runtime_error address_in_use(std::uint32_t ip, std::uint64_t holder);

/// Finds the one station that has a name, checks what it is, and gives it its address.
class Search {
 public:
  /// `known` is the MAC address that has last had the name, or 0.
  Search(const ProfinetStation& station, std::uint32_t ip, Port::User& user, std::string interface,
         std::uint64_t known);

  [[nodiscard]] Instant due() const { return due_; }
  /// False if the frame is no answer to it.
  bool take(ByteView frame, Instant now);
  /// Gives the station's MAC address once it is done. Throws any obstacle as a std::runtime_error.
  std::optional<std::uint64_t> step(Instant lease, Instant now);

 private:
  void check(const Identity& found) const;
  /// False until it is due again. Throws if another machine has the address.
  bool is_address_free(std::uint64_t station, Instant now);

  const ProfinetStation& station_;
  std::uint32_t ip_;
  Port::User& user_;
  std::string interface_;
  std::uint64_t known_;
  std::uint32_t ticket_ = 0;
  Instant due_ = Instant::min();
  int tries_ = 0;
  std::optional<Identity> found_;
  std::uint64_t namesake_ = 0;
  bool has_asked_ = false;
  bool is_setting_ = false;
  std::optional<std::string> refusal_;
};

}  // namespace vplc::profinet
