#pragma once

#include <cstdint>

namespace vplc::os {

/// The bytes that this process can still take: the least of what the machine has, what its control
/// groups allow, and what its own limits allow.
std::uint64_t spare_memory();

}  // namespace vplc::os
