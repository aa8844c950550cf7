#pragma once

#include <cstdint>

namespace vplc::os {

/// The bytes that the machine can give without swapping, or a container's limit if that is less.
std::uint64_t available_memory();

}  // namespace vplc::os
