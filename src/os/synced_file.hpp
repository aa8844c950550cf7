// Small files that must outlive a loss of power. Each call throws std::system_error.
#pragma once

#include <filesystem>
#include <string_view>

#include "os/descriptor.hpp"

namespace vplc::os {

/// Creates the file if need be, and returns it for `sync_data`.
Descriptor append_to_file(const std::filesystem::path& file, std::string_view text);
void sync_data(const Descriptor& file);
void sync_file(const std::filesystem::path& file);
/// Makes the creation, renaming or removal of its files last.
void sync_folder(const std::filesystem::path& folder);

}  // namespace vplc::os
