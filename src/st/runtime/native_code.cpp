#include "st/runtime/native_code.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <optional>
#include <span>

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

/// The loader needs a file, whose pages the hosts of one machine then share.
fs::path put_in_cache(const std::string& library, const fs::path& folder) {
  fs::path entry = fs::absolute(folder / (hex_digest(library) + ".so"));
  if (fs::is_regular_file(entry) && read_file(entry, kMaxLibraryBytes) == library) return entry;
  fs::create_directories(folder);
  const TemporaryFolder work(entry.parent_path());
  write_file(work.path() / "draft", library);
  fs::rename(work.path() / "draft", entry);
  return entry;
}

/// The file from which each program's code was last loaded.
class LoadedFiles {
 public:
  void note(const std::string& id, const fs::path& file) {
    const std::scoped_lock lock(mutex_);
    files_[id] = file;
  }

  /// Empty unless it is still in memory.
  fs::path find(const std::string& id) {
    const std::scoped_lock lock(mutex_);
    const auto found = files_.find(id);
    if (found == files_.end()) return {};
    void* const handle = dlopen(found->second.c_str(), RTLD_NOW | RTLD_NOLOAD);
    if (handle == nullptr) return {};
    dlclose(handle);
    return found->second;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, fs::path> files_;
} loaded_files;

/// Maps each page of a loaded library, so that its first scan takes no page faults.
void touch(void* handle) {
  link_map* library = nullptr;
  if (dlinfo(handle, RTLD_DI_LINKMAP, &library) != 0) return;
  const auto touch_if_it_is = [](dl_phdr_info* each, std::size_t /*size*/, void* wanted) {
    if (each->dlpi_addr != static_cast<link_map*>(wanted)->l_addr) return 0;
    const std::uintptr_t page = getpagesize();
    for (const auto& segment : std::span(each->dlpi_phdr, each->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD) continue;
      const std::uintptr_t start = each->dlpi_addr + segment.p_vaddr;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
      madvise(reinterpret_cast<void*>(start - start % page), start % page + segment.p_memsz,
              MADV_POPULATE_READ);
    }
    return 1;
  };
  dl_iterate_phdr(touch_if_it_is, library);
}

}  // namespace

NativeCode::NativeCode(const CProgram& program, const CompileOptions& options)
    : code_{hex_digest(c_dialect() + services_identity() + program.header +
                       fmt::to_string(fmt::join(program.units, "\f")))} {
  std::optional<TemporaryFolder> own;
  const fs::path folder =
      options.cache_folder.empty() ? own.emplace().path() : options.cache_folder;
  const auto shipped = options.code_source ? options.code_source(code_.id) : std::nullopt;
  if (shipped) {
    // A host that started from files has built the first revision's code, and needs it only once.
    const fs::path in_memory = loaded_files.find(code_.id);
    try {
      // One that was built for another system's libraries may not load.
      if (load(in_memory.empty() ? put_in_cache(*shipped, folder) : in_memory).empty()) return;
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
      // A full disk has no room for it, but may still have that earlier build.
    }
  }
  const std::string failure =
      load(find_or_build(program, hex_digest(code_.id + c_compiler_identity()), folder));
  if (!failure.empty()) throw std::runtime_error("cannot load a compiled program: " + failure);
}

std::string NativeCode::load(fs::path library) {
  void* const handle = dlopen(library.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) return dlerror();
  library_.reset(handle, dlclose);
  touch(handle);
  entry_ = reinterpret_cast<Entry>(dlsym(handle, "vplc_scan"));
  VPLC_INVARIANT(entry_ != nullptr);
  loaded_files.note(code_.id, library);
  code_.library = std::move(library);
  return "";
}

}  // namespace vplc::st
