// A data folder counts only for its own plant and host. The log names both, and a mark beside it
// names the plant of the other files.
#pragma once

#include "plant/plant.hpp"

namespace vplc::host {

/// Call before anything reads the folder. If it is another plant's, this moves all that a host
/// keeps beside its log to a folder within it. The log sets itself aside when it is opened.
void claim_data_folder(const plant::Plant& plant, const std::filesystem::path& folder);
/// For a host that has claimed the folder, and is about to write to it.
void mark_data_folder(const plant::Plant& plant, const std::filesystem::path& folder);

/// Makes the folder if need be, and marks it as a new disk of that plant and host. It moves another
/// plant's files away. Throws, and changes nothing, if it has a state or a host is using it.
void format_data_folder(const plant::Plant& plant, const std::string& host_name,
                        const std::filesystem::path& folder);

}  // namespace vplc::host
