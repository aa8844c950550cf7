// The copies of EDS and GSDML files in a description's text. See eds_files.hpp.
#pragma once

#include <map>
#include <string>

namespace vplc::plant {

inline constexpr std::string_view kEdsCopyBegins =
    "\n# This copy stands in for the file. Delete the table to take up a newer file.\n";

/// Undoes `append_eds_files`. Gives each file's text, by the name that the description has for it.
std::map<std::string, std::string> take_out_eds_copies(std::string& description);

}  // namespace vplc::plant
