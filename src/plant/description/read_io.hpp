#pragma once

#include "plant/description/address_book.hpp"
#include "plant/description/eds_files.hpp"
#include "plant/plant.hpp"

namespace vplc::plant {

/// Reads a controller's `segment`, `device`, `status_at`, `hold_inputs` and `watchdog`.
void read_io(const Table& table, Controller& controller, const EdsFiles& eds_files,
             AddressBook& addresses);

}  // namespace vplc::plant
