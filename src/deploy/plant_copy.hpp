// The part of a whole plant's backup that is not values: all that it takes to run the plant again.
#pragma once

#include <filesystem>
#include <string>

namespace vplc::deploy {

/// Fills an empty folder with the description and programs that are in effect, laid out as the
/// description names them, and with the two newest revisions. Nothing is synced. Returns sentences
/// for people on what it holds.
std::string copy_plant(const std::filesystem::path& plant_file,
                       const std::filesystem::path& folder);

}  // namespace vplc::deploy
