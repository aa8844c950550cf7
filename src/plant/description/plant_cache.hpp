// A loaded description, kept in the plant's cache folder so that a large one is parsed only once.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// A machine's name, and the address that it had.
using LookUp = std::pair<std::string, std::uint32_t>;

/// What `load_text` keeps of a controller that runs elsewhere.
Controller outline_of(const Controller& controller);
Plant without_controllers(const Plant& plant);

/// An entry serves only the same text, at the same path, read by the same file of this program,
/// while each name still has the same address. One that cannot be read or written is no error.
/// The folder keeps the few that were last used.
class PlantCache {
 public:
  /// `file` is the description's absolute path, and `text` its content.
  PlantCache(const std::filesystem::path& folder, const std::filesystem::path& file,
             std::string_view text, Level rules = kNewestLevel);

  [[nodiscard]] std::optional<Plant> find(const Resolver& resolve, const Wanted& wanted) const;
  void store(const Plant& plant, const std::vector<LookUp>& look_ups) const;

 private:
  /// Empty if this program's own file cannot be identified.
  std::string key_;
  std::filesystem::path entry_;
};

}  // namespace vplc::plant
