// The part of a whole plant's backup that is not values: all that it takes to run the plant again.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

struct PlantCopy {
  /// As the copy describes it.
  plant::Plant plant;
  /// Sentences for people on what the copy holds.
  std::string contents;
};

/// Fills an empty folder with the description and programs that are in effect, laid out as the
/// description names them, and with the two newest revisions. Nothing is synced.
/// `stored` is a revision as a host keeps it, in place of the archive's newest.
PlantCopy copy_plant(const std::filesystem::path& plant_file, const std::filesystem::path& folder,
                     const std::string& stored = {});

/// The controllers in whose two programs the same position may stand for another value.
std::set<std::string> with_other_places(const plant::Plant& plant, const Revision& earlier,
                                        const Revision& later);

/// If a release up to 0.6.0 deployed the revision in that copy, the controllers of `plant` that
/// still run the program that it has for them, and whose places that deploy did not change. None if
/// either side cannot be read.
std::set<std::string> unedited_since(const std::filesystem::path& folder,
                                     const plant::Plant& plant);

}  // namespace vplc::deploy
