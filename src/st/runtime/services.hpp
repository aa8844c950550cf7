#pragma once

#include <string>

#include "st/runtime/abi.h"

namespace vplc::st {

extern const vplc_services kServices;

/// Names the maths library, so that hosts whose versions differ refuse to pair.
std::string services_identity();

}  // namespace vplc::st
