#pragma once

#include "st/runtime/c_compiler.hpp"
#include "st/runtime/services.hpp"

namespace vplc {

/// An id covers these two as well, so that elsewhere only the results can be compared.
inline bool is_released_platform() {
  return st::c_dialect().starts_with("x86_64 ") &&
         st::services_identity().starts_with("sleef 3.5.1,");
}

}  // namespace vplc
