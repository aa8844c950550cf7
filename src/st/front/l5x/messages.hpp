// MSG. vplc sends no message itself: a link or a device carries the data of each, through a tag
// that the description connects.
#pragma once

#include "st/front/l5x/operands.hpp"

namespace vplc::st::logix {

/// Adds that tag for each MESSAGE that the code uses. Gives the code that ends the messages that
/// are under way, which runs once the inputs have been copied. Reports errors.
Block connect_messages(Project& project, Needs& needs);

}  // namespace vplc::st::logix
