#include "store/file_times.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "os/clock.hpp"

namespace vplc::store {
namespace {

Duration since_1970(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

FileTimes times_at(int folder, const char* path) {
  struct statx status {};
  if (statx(folder, path, AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) return {};
  return {.born = (status.stx_mask & STATX_BTIME) != 0 ? since_1970(status.stx_btime) : Duration(),
          .modified = since_1970(status.stx_mtime),
          .changed = since_1970(status.stx_ctime),
          .inode = status.stx_ino,
          .device = makedev(status.stx_dev_major, status.stx_dev_minor)};
}

}  // namespace

FileTimes times_of(const os::Descriptor& file) {
  return times_at(file.get(), "");
}

bool was_renamed_since(const std::filesystem::path& folder, Duration time) {
  // A time that is yet to come is from before the clock was set back, and would count at every
  // start.
  const Duration now = os::calendar_now();
  const auto is_since = [&](Duration other) { return other > time && other <= now; };
  std::error_code unknown;
  for (auto path = canonical(folder, unknown); path.has_relative_path();
       path = path.parent_path()) {
    const FileTimes own = times_at(AT_FDCWD, path.c_str());
    const FileTimes parent = times_at(AT_FDCWD, path.parent_path().c_str());
    // What lies above another file system is often made anew at each boot. A folder that is mounted
    // on itself, as by systemd, still has its true parent.
    if (own.device != parent.device) break;
    if (is_since(own.changed) && own.changed != own.modified && is_since(parent.modified)) {
      return true;
    }
  }
  return false;
}

}  // namespace vplc::store
