#include "st/runtime/native_code.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>
#include <xxhash.h>

#include <optional>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/runtime/c_compiler.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDigestLength = 32;
constexpr std::size_t kMaxLibraryBytes = 1U << 30;

std::string digest(std::string_view content) {
  const XXH128_hash_t hash = XXH3_128bits(content.data(), content.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

/// Removes itself, with what it holds.
class WorkFolder {
 public:
  explicit WorkFolder(fs::path path) : path_(std::move(path)) {}
  ~WorkFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  WorkFolder(const WorkFolder&) = delete;
  WorkFolder& operator=(const WorkFolder&) = delete;

  static fs::path create(const fs::path& parent) {
    std::string name = parent / "vplc-build-XXXXXX";
    if (mkdtemp(name.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), name);
    return name;
  }

  [[nodiscard]] const fs::path& path() const { return path_; }

 private:
  fs::path path_;
};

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
  return digest(key + digest(library));
}

bool is_intact(const fs::path& entry, const std::string& key) {
  if (!fs::is_regular_file(entry)) return false;
  const std::string content = read_file(entry, kMaxLibraryBytes);
  if (content.size() < kDigestLength) return false;
  return content.ends_with(
      seal(key, std::string_view(content).substr(0, content.size() - kDigestLength)));
}

fs::path find_or_build(const std::string& c_source, const std::string& key,
                       const fs::path& folder) {
  fs::path entry = fs::absolute(folder / (key + ".so"));
  if (is_intact(entry, key)) return entry;
  fs::create_directories(folder);
  const FileLock lock(folder / (key + ".lock"));
  if (is_intact(entry, key)) return entry;
  const WorkFolder work(WorkFolder::create(entry.parent_path()));
  const fs::path built = build_library(c_source, work.path());
  const std::string library = read_file(built, kMaxLibraryBytes);
  write_file(built, library + seal(key, library));
  fs::rename(built, entry);
  return entry;
}

}  // namespace

NativeCode::NativeCode(const std::string& c_source, const fs::path& cache_folder)
    : identity_(digest(c_compiler_identity() + services_identity() + c_source)) {
  std::optional<WorkFolder> own;
  if (cache_folder.empty()) own.emplace(WorkFolder::create(fs::temp_directory_path()));
  const fs::path entry = find_or_build(c_source, identity_, own ? own->path() : cache_folder);
  void* const handle = dlopen(entry.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr)
    throw std::runtime_error(fmt::format("cannot load a compiled program: {}", dlerror()));
  library_.reset(handle, dlclose);
  entry_ = reinterpret_cast<Entry>(dlsym(handle, "vplc_scan"));
  VPLC_INVARIANT(entry_ != nullptr);
}

}  // namespace vplc::st
