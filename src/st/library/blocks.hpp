#pragma once

#include <string>
#include <vector>

#include "st/dialect.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {

/// The standard function blocks in Structured Text, without the typed variants, such as CTU_DINT,
/// that `sources` do not mention.
std::string standard_blocks(const std::vector<Source>& sources, Dialect dialect);

}  // namespace vplc::st
