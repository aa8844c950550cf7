#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// A warning that names the program's variables in %I and %Q that no coupler reaches. Empty if
/// there are none.
std::string warn_of_unwired(const Controller& controller, const st::Program& program);

/// Names the first single value that couplers reach only in part, or is empty. An array may well
/// have room to spare, but a number with a byte missing is wrong.
std::string find_partly_wired(const Controller& controller, const st::Program& program);

/// Names the inputs that have no address, no link and no consent in `unwired`, or is empty. A
/// controller that drives no coupler and no link needs none of those. `program` has its links.
std::string find_unaddressed(const Controller& controller, const st::Program& program);

/// The compiler's warnings, but for those of variables that have a link or consent in `unwired`.
std::vector<std::string> warnings_of_code(const Controller& controller,
                                          std::shared_ptr<const st::Program> program);

}  // namespace vplc::plant
