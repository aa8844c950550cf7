#include "st/runtime/native_code.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <optional>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "st/runtime/c_compiler.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDigestLength = 32;
constexpr std::size_t kMaxLibraryBytes = 1U << 30;

/// Held against other threads and processes. The kernel frees it if its holder dies.
class FileLock {
 public:
  explicit FileLock(const fs::path& path)
      : file_(open(path.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600)) {
    if (file_ < 0) throw std::system_error(errno, std::generic_category(), path.string());
    while (flock(file_, LOCK_EX) != 0 && errno == EINTR) {
    }
  }
  ~FileLock() { close(file_); }
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;

 private:
  int file_;
};

/// An entry ends with a digest of its key and content, which the loader does not look at.
std::string seal(const std::string& key, std::string_view library) {
  return hex_digest(key + hex_digest(library));
}

bool is_intact(const fs::path& entry, const std::string& key) {
  if (!fs::is_regular_file(entry)) return false;
  const std::string content = read_file(entry, kMaxLibraryBytes);
  if (content.size() < kDigestLength) return false;
  return content.ends_with(
      seal(key, std::string_view(content).substr(0, content.size() - kDigestLength)));
}

fs::path find_or_build(const CProgram& program, const std::string& key, const fs::path& folder) {
  fs::path entry = fs::absolute(folder / (key + ".so"));
  if (is_intact(entry, key)) return entry;
  fs::create_directories(folder);
  const FileLock lock(folder / (key + ".lock"));
  if (is_intact(entry, key)) return entry;
  const TemporaryFolder work(entry.parent_path());
  const fs::path built = build_library(program, work.path());
  const std::string library = read_file(built, kMaxLibraryBytes);
  write_file(built, library + seal(key, library));
  fs::rename(built, entry);
  return entry;
}

}  // namespace

NativeCode::NativeCode(const CProgram& program, const fs::path& cache_folder)
    : meaning_(hex_digest(c_dialect() + services_identity() + program.header +
                          fmt::to_string(fmt::join(program.units, "\f")))) {
  std::optional<TemporaryFolder> own;
  if (cache_folder.empty()) own.emplace();
  const std::string key = hex_digest(meaning_ + c_compiler_identity());
  const fs::path entry = find_or_build(program, key, own ? own->path() : cache_folder);
  void* const handle = dlopen(entry.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr)
    throw std::runtime_error(fmt::format("cannot load a compiled program: {}", dlerror()));
  library_.reset(handle, dlclose);
  entry_ = reinterpret_cast<Entry>(dlsym(handle, "vplc_scan"));
  VPLC_INVARIANT(entry_ != nullptr);
}

}  // namespace vplc::st
