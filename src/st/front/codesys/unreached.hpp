#pragma once

#include <span>

#include "st/syntax/tool.hpp"
#include "st/syntax/tree.hpp"

namespace vplc::st {

/// CODESYS and TwinCAT compile only what their tasks can come to, so a project that runs there may
/// have errors elsewhere. This takes each unit, action and type of theirs that nothing names out of
/// a tree that has tasks, with a warning. `tools` goes by file.
void drop_unreached(syntax::Tree& tree, std::span<const Tool> tools, Diagnostics& diagnostics);

}  // namespace vplc::st
