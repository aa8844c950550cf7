#pragma once

#include "plant/description/address_book.hpp"
#include "plant/description/eds_files.hpp"

namespace vplc::plant {

/// What drives an adapter.
struct EnipOwner {
  Duration period{};
  /// The primary does, and not a field.
  bool is_direct = false;
  Level rules = kNewestLevel;
};

/// Reads a coupler's `enip` table. An EDS file gives the coupler its sizes.
DeviceMap read_enip(const Value& value, EnipOwner owner, const EdsFiles& files, CouplerMap& coupler,
                    AddressBook& addresses);

/// An originator's address must be one controller's alone, and an adapter has one connection.
void check_enip_addresses(const Plant& plant);

}  // namespace vplc::plant
