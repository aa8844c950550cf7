#pragma once

#include "plant/scada.hpp"
#include "plant/table.hpp"

namespace vplc::plant {

/// The [mqtt] table of a description, if it has one.
Mqtt read_mqtt(const Table& document);

}  // namespace vplc::plant
