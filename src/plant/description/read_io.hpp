#pragma once

#include "plant/description/address_book.hpp"
#include "plant/description/eds_files.hpp"
#include "plant/description/read_gsdml.hpp"

namespace vplc::plant {

/// Reads a controller's `segment`, `device`, `status_at`, `hold_inputs` and `watchdog`. It must
/// have its period.
void read_io(const Table& table, Controller& controller, const EdsFiles& eds_files,
             const GsdmlFiles& gsdml_files, AddressBook& addresses);

}  // namespace vplc::plant
