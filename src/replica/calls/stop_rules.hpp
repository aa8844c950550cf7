// How a primary applies the rules of stop_order.hpp.
#pragma once

#include "replica/state/image.hpp"

namespace vplc::replica {

/// Whether the request is a start that may have been sent before a stop which has been made.
bool is_overtaken(const Request& request, Image& image);
/// Notes a panel's write in the ledger. If it is a stop, that gets this `mark`. Unless it is idle,
/// it `replaces_mark` of the ledger too.
void note_panel(const PanelCommand& panel, std::uint32_t mark, bool replaces_mark, Image& image);

}  // namespace vplc::replica
