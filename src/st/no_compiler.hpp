#pragma once

#include <system_error>

namespace vplc::st {

/// A program's code has to be built, and this machine has no gcc.
struct NoCompiler : std::system_error {
  using std::system_error::system_error;
};

}  // namespace vplc::st
