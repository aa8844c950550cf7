#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// Throws InputError if the value gives a member that a VAR_CONFIG wires to %I, since the input
/// would overwrite that before the program saw it.
void require_no_input(const Tag& tag, const Parts& parts);

}  // namespace vplc::st
