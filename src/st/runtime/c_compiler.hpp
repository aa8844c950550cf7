// Runs gcc. Both functions throw std::runtime_error if it is missing or fails.
#pragma once

#include <filesystem>
#include <string>

#include "st/emit/units.hpp"

namespace vplc::st {

/// Its version, target and options: all that decides the code besides the source.
const std::string& c_compiler_identity();

/// Builds a shared library in `folder`, and returns its path.
std::filesystem::path build_library(const CProgram& program, const std::filesystem::path& folder);

}  // namespace vplc::st
