#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "plant/plant.hpp"

namespace vplc::drill {

/// A private folder that is removed afterwards. If its process is killed, the next one removes it.
class Scratch {
 public:
  explicit Scratch(const std::filesystem::path& parent);
  Scratch(const Scratch&) = delete;
  ~Scratch();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  /// Locked for as long as the folder is in use.
  os::Descriptor lock_;
};

/// A private folder that stays if its process is killed, for the next one to go on with.
std::filesystem::path make_rings_folder(const std::filesystem::path& parent);
/// It is one of those, and this user's.
bool is_rings_folder(const std::filesystem::path& folder);

/// Memory, if there is room there for the plant's rings. Containers often have too little.
std::filesystem::path place_for_rings(const plant::Plant& plant);

}  // namespace vplc::drill
