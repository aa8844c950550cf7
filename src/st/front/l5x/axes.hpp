// The axes of Logix are those of the motion library: see library/motion/logix_axes.st.
#pragma once

#include "st/front/l5x/coder.hpp"
#include "st/front/l5x/types.hpp"

namespace vplc::st::logix {

/// What an axis shows under the names of Logix.
inline constexpr std::string_view kAxisView = "LOGIX__AXIS";

/// Whether it names a type of axis.
bool is_axis_name(std::string_view name);
/// False for a plain structure of such a name, in a project that has no motion.
bool is_motion_axis(const DataType& type);

/// The members of a type of motion, each as its name and type, or as its name and what it stands
/// for after a '='. Empty if `key` names no such type.
std::vector<std::pair<std::string, std::string>> motion_members(const std::string& key);

/// The initial value of an axis's tag, from the parameters that the export has for it.
Expression settings_of(const Tag& axis, Coder& coder);

/// The type of that member of an axis's Drive. Throws CompileError.
const DataType& drive_member(std::string_view name, Position position);

}  // namespace vplc::st::logix
