// The rungs or networks of a diagram, and the order in which its tool evaluates it.
#pragma once

#include "st/front/diagram/wiring.hpp"

namespace vplc::st::diagram {

/// For a file that states none: what is wired together, but by a rail, is one network. They are
/// numbered from the top.
void find_networks(Diagram& diagram);

/// Wires each junction that has a name and no input to the one of that name that has. Throws
/// CompileError.
void join_connectors(Diagram& diagram);

/// The elements that have a turn of their own. Each evaluates what it needs first.
std::vector<std::size_t> turns_of(const Diagram& diagram, const Wiring& wiring, Order sequence);

}  // namespace vplc::st::diagram
