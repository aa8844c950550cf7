// The copies of EDS and GSDML files in a description's text. See eds_files.hpp.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace vplc::plant {

inline constexpr std::string_view kEdsCopyBegins =
    "\n# This copy stands in for the file. Delete the table to take up a newer file.\n";

/// Undoes `append_eds_files`. Gives each file's text, by the name that the description has for it.
std::map<std::string, std::string> take_out_eds_copies(std::string& description);

/// The copy that `description` would get of the file `named`, if that had this `content`. Throws
/// InputError.
std::string copy_for(const std::filesystem::path& file, std::string_view description,
                     const std::filesystem::path& named, const std::string& content);

/// Appends the copies that `lender` has of files which `description` names and which are missing
/// beside `file`, and gives their names. It then does `append_eds_files`. Throws InputError.
std::set<std::string> borrow_eds_copies(const std::filesystem::path& file, std::string& description,
                                        std::string lender);

/// A description that needs no other file, with the same hosts, keys and revisions. Throws
/// InputError.
std::string bare_description(const std::filesystem::path& file, std::string_view description);

}  // namespace vplc::plant
