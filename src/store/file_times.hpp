// What a file system's own times say of who has touched a file. No tool that copies files can set
// the time of change or of birth.
#pragma once

#include <filesystem>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::store {

/// Zero: not known.
struct FileTimes {
  Duration born{};
  Duration modified{};
  Duration changed{};
  std::uint64_t inode = 0;
  std::uint64_t device = 0;
};

FileTimes times_of(const os::Descriptor& file);

/// Whether the folder, or one above it, seems to have been renamed after that time. A rename
/// changes a folder without modifying it, as `chown` does, but also modifies its parent.
bool was_renamed_since(const std::filesystem::path& folder, Duration time);

}  // namespace vplc::store
