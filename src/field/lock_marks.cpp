#include "field/lock_marks.hpp"

#include <fmt/core.h>

#include "os/log.hpp"
#include "os/synced_file.hpp"

namespace vplc::field {

namespace fs = std::filesystem;

bool LockMarks::put(const std::string& controller, const std::string& coupler) const {
  std::string cause = "it was locked or driven when the field last ended";
  try {
    if (const fs::path file = file_of(controller, coupler); !fs::exists(file)) {
      fs::path existing = fs::absolute(file).parent_path();
      while (!fs::exists(existing)) existing = existing.parent_path();
      fs::create_directories(file.parent_path());
      os::sync_data(os::append_to_file(file, ""));
      for (fs::path made = fs::absolute(file); made != existing; made = made.parent_path()) {
        os::sync_folder(made.parent_path());
      }
      return false;
    }
  } catch (const std::system_error& error) {
    cause = fmt::format("its lock cannot be stored: {}", error.what());
  }
  os::log(fmt::format("{}/{} stays safe until it is reset, since {}", controller, coupler, cause));
  return true;
}

void LockMarks::remove(const std::string& controller, const std::string& coupler) const {
  std::error_code stays_locked;
  fs::remove(file_of(controller, coupler), stays_locked);
}

fs::path LockMarks::file_of(const std::string& controller, const std::string& coupler) const {
  return folder_ / "locks" / controller / coupler;
}

}  // namespace vplc::field
