#include "st/runtime/native_code.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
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
#include "st/runtime/code_cache.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

/// Where gcc works if the cache has no room. It is in memory.
constexpr const char* kSpareFolder = "/dev/shm";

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

/// A shared library that is loaded.
struct Library {
  fs::path file;
  /// While it lasts, that path leads to this library and to no other.
  std::shared_ptr<void> hold;
  std::shared_ptr<void> handle;
};
using LibraryPointer = std::shared_ptr<Library>;

LibraryPointer load(const fs::path& file, std::shared_ptr<void> hold) {
  void* const handle = dlopen(file.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr)
    throw std::runtime_error(fmt::format("cannot load a compiled program: {}", dlerror()));
  touch(handle);
  return std::make_shared<Library>(Library{file, std::move(hold), {handle, dlclose}});
}

/// The hosts of one machine share the pages of such a file.
LibraryPointer load_entry(const fs::path& entry) {
  return load(entry, keep_in_cache(entry));
}

LibraryPointer load_from_memory(std::string_view library) {
  const int descriptor = memfd_create("vplc-program", MFD_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "memfd_create");
  std::shared_ptr<void> hold(nullptr, [descriptor](void* /*none*/) { close(descriptor); });
  // Not /proc/self, since the process that shows a program reads it too.
  const fs::path file = fs::canonical("/proc/self") / "fd" / std::to_string(descriptor);
  write_file(file, library);
  return load(file, std::move(hold));
}

/// Null if it cannot be had in that way.
LibraryPointer attempt(const auto& way) try { return way(); } catch (const std::runtime_error&) {
  return nullptr;
}

/// The library of each program that is still in memory.
class LoadedLibraries {
 public:
  void note(const std::string& id, const LibraryPointer& library) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(libraries_, [](const auto& each) { return each.second.expired(); });
    libraries_[id] = library;
  }

  LibraryPointer find(const std::string& id) {
    const std::scoped_lock lock(mutex_);
    const auto found = libraries_.find(id);
    return found != libraries_.end() ? found->second.lock() : nullptr;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Library>> libraries_;
} loaded_libraries;

/// Null if none was shipped, or it was built for another system's libraries and does not load.
LibraryPointer load_shipped(const std::string& id, const CodeSource& source,
                            const fs::path& folder) {
  const std::optional<std::string> shipped = source ? source(id) : std::nullopt;
  if (!shipped) return nullptr;
  // A host that started from files has built the first revision's code, and needs it only once.
  LibraryPointer library = loaded_libraries.find(id);
  if (!library) library = attempt([&] { return load_entry(put_in_cache(*shipped, folder)); });
  return library ? library : attempt([&] { return load_from_memory(*shipped); });
}

LibraryPointer load_built(const CProgram& program, const std::string& id, const fs::path& folder) {
  const std::string key = hex_digest(id + c_compiler_identity());
  try {
    return load_entry(find_or_build(program, key, folder));
  } catch (const std::runtime_error&) {
    // A cache that is full or read-only costs only time. If this fails too, the first cause counts.
    LibraryPointer library = attempt([&] {
      const TemporaryFolder work(kSpareFolder);
      return load_from_memory(read_file(build_library(program, work.path()), kMaxLibraryBytes));
    });
    if (!library) throw;
    return library;
  }
}

}  // namespace

NativeCode::NativeCode(const CProgram& program, const CompileOptions& options)
    : code_{hex_digest(c_dialect() + services_identity() + program.header +
                       fmt::to_string(fmt::join(program.units, "\f")))} {
  std::optional<TemporaryFolder> own;
  const fs::path folder =
      options.cache_folder.empty() ? own.emplace().path() : options.cache_folder;
  LibraryPointer library = load_shipped(code_.id, options.code_source, folder);
  if (!library) library = load_built(program, code_.id, folder);
  entry_ = reinterpret_cast<Entry>(dlsym(library->handle.get(), "vplc_scan"));
  VPLC_INVARIANT(entry_ != nullptr);
  loaded_libraries.note(code_.id, library);
  code_.library = library->file;
  library_ = std::move(library);
}

}  // namespace vplc::st
