#pragma once

#include <map>
#include <memory>

#include "base/io_map.hpp"
#include "device/driver.hpp"
#include "device/filters.hpp"

namespace vplc::enip {
class Ear;
class Stations;
}  // namespace vplc::enip

namespace vplc::device {

/// Makes the drivers of one thread, and has what they share. It must outlast them.
class Drivers {
 public:
  Drivers();
  ~Drivers();

  /// For the device behind that coupler, which is at `address` now. It keeps no part of `io`.
  std::unique_ptr<Driver> make(const IoMap& io, std::size_t coupler, Address address,
                               Listener& listener, const Memory& inherited = {});
  /// Sets up what a driver would need of this machine, and sends nothing. While the result lasts,
  /// it keeps for that driver what the device sends to its `group`, unless that is 0. Throws any
  /// obstacle as a std::runtime_error.
  std::shared_ptr<enip::Ear> prepare(const IoMap& io, std::size_t coupler, Address address,
                                     std::uint32_t group, Instant now);
  /// Sends the frames that the drivers have posted. It must follow each round of their steps.
  void flush();
  [[nodiscard]] Filters& filters();
  [[nodiscard]] enip::Stations& stations();

  /// How many the thread drives, or stands by for.
  std::size_t devices = 0;
  /// When any controller last pinged a device by way of one card, and last missed an answer.
  struct Card {
    Instant pinged_at;
    Instant doubted_at;
  };
  /// By this machine's address.
  std::map<std::uint32_t, Card> cards;

 private:
  struct Shared;
  std::unique_ptr<Shared> shared_;
};

/// Where the device behind that coupler is.
const NamedAddress& address_of(const IoMap& io, std::size_t coupler);
/// That, and any other that it has.
std::vector<NamedAddress> addresses_of(const IoMap& io, std::size_t coupler);

}  // namespace vplc::device
