#include "lab/drill/scratch.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "record/ring.hpp"

namespace vplc::drill {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "vplc-scratch-";
constexpr std::string_view kRingsPrefix = "vplc-rings-";
/// Made once the folder is locked, so that one which is only just being set up is left alone.
constexpr std::string_view kMark = "in-use";

/// Nothing unless it is a folder of this user's that nobody has locked.
os::Descriptor lock(const fs::path& folder) {
  os::Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool locked = opened && fstat(opened.get(), &status) == 0 && status.st_uid == geteuid() &&
                      flock(opened.get(), LOCK_EX | LOCK_NB) == 0;
  return locked ? std::move(opened) : os::Descriptor();
}

void remove_abandoned(const fs::path& parent) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, ignored)) {
    if (entry.path().filename().string().starts_with(kPrefix) &&
        fs::exists(entry.path() / kMark, ignored) && lock(entry.path())) {
      fs::remove_all(entry.path(), ignored);
    }
  }
}

fs::path make_folder(const fs::path& parent, std::string_view prefix) {
  std::string name = (parent / prefix).string() + "XXXXXX";
  os::checked(mkdtemp(name.data()) == nullptr ? -1 : 0,
              "cannot make a folder in " + parent.string());
  return name;
}

}  // namespace

Scratch::Scratch(const fs::path& parent) {
  remove_abandoned(parent);
  path_ = make_folder(parent, kPrefix);
  lock_ = lock(path_);
  if (lock_) fs::create_directory(path_ / kMark);
}

Scratch::~Scratch() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

fs::path make_rings_folder(const fs::path& parent) {
  return make_folder(parent, kRingsPrefix);
}

bool is_rings_folder(const fs::path& folder) {
  return folder.filename().string().starts_with(kRingsPrefix) && lock(folder);
}

fs::path place_for_rings(const plant::Plant& plant) {
  std::uintmax_t needed = 0;
  for (const plant::Host& host : plant.hosts) {
    // The slower lanes take less, which leaves room for the indexes, the field's rings and those of
    // restarted hosts.
    needed += record::kLaneRingBytes * host.lanes();
  }
  const fs::path memory = "/dev/shm";
  std::error_code error;
  const fs::space_info space = fs::space(memory, error);
  const bool usable = !error && space.available >= needed && access(memory.c_str(), W_OK) == 0;
  return usable ? memory : fs::temp_directory_path();
}

}  // namespace vplc::drill
