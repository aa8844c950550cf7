#include "st/runtime/code_cache.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <mutex>
#include <vector>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "st/runtime/c_compiler.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDigestLength = 32;
/// A smaller file counts as so much, which limits their number too.
constexpr std::uintmax_t kLeastEntryBytes = 64U << 10;
/// One command may add hundreds of programs, and need not list the folder for each.
constexpr std::chrono::seconds kTrimEvery{10};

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

bool is_time_to_trim(const fs::path& folder) {
  static std::mutex mutex;
  static fs::path last_folder;
  static std::chrono::steady_clock::time_point last_time;
  const std::scoped_lock lock(mutex);
  const auto now = std::chrono::steady_clock::now();
  if (folder == last_folder && now < last_time + kTrimEvery) return false;
  last_folder = folder;
  last_time = now;
  return true;
}

/// The folder may be the user's own, so only files with the cache's names count.
bool is_entry(const fs::path& file) {
  const std::string key = file.stem();
  return file.extension() == ".so" && key.size() == kDigestLength &&
         std::ranges::all_of(key, [](unsigned char each) { return std::isxdigit(each) != 0; });
}

void remove_unless_kept(fs::path entry) {
  const int file = open(entry.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  if (flock(file, LOCK_EX | LOCK_NB) == 0 && unlink(entry.c_str()) == 0)
    unlink(entry.replace_extension(".lock").c_str());
  close(file);
}

/// Makes room for a new entry. What cannot be deleted just stays.
void trim(const fs::path& folder) {
  if (!is_time_to_trim(folder)) return;
  struct Entry {
    std::time_t used_at = 0;
    std::uintmax_t bytes = 0;
    fs::path file;
  };
  std::vector<Entry> entries;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    struct stat status {};
    if (!is_entry(file) || stat(file.c_str(), &status) != 0) continue;
    entries.push_back(
        {status.st_atime, std::max<std::uintmax_t>(status.st_size, kLeastEntryBytes), file});
  }
  std::ranges::sort(entries, std::greater{}, &Entry::used_at);
  std::uintmax_t newer_bytes = 0;
  for (const Entry& entry : entries) {
    if ((newer_bytes += entry.bytes) > kMostUnusedCodeBytes) remove_unless_kept(entry.file);
  }
}

}  // namespace

fs::path find_or_build(const CProgram& program, const std::string& key, const fs::path& folder) {
  fs::path entry = fs::absolute(folder / (key + ".so"));
  if (is_intact(entry, key)) return entry;
  fs::create_directories(folder);
  const FileLock lock(folder / (key + ".lock"));
  if (is_intact(entry, key)) return entry;
  trim(entry.parent_path());
  const TemporaryFolder work(entry.parent_path());
  const fs::path built = build_library(program, work.path());
  const std::string library = read_file(built, kMaxLibraryBytes);
  write_file(built, library + seal(key, library));
  fs::rename(built, entry);
  return entry;
}

fs::path put_in_cache(const std::string& library, const fs::path& folder) {
  fs::path entry = fs::absolute(folder / (hex_digest(library) + ".so"));
  if (fs::is_regular_file(entry) && read_file(entry, kMaxLibraryBytes) == library) return entry;
  fs::create_directories(folder);
  trim(entry.parent_path());
  const TemporaryFolder work(entry.parent_path());
  write_file(work.path() / "draft", library);
  fs::rename(work.path() / "draft", entry);
  return entry;
}

std::shared_ptr<void> keep_in_cache(const fs::path& entry) {
  const int file = open(entry.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return nullptr;
  // Many file systems do not note reads by themselves.
  const std::array times{timespec{.tv_nsec = UTIME_NOW}, timespec{.tv_nsec = UTIME_OMIT}};
  futimens(file, times.data());
  // The lock lasts as long as this mapping, so thousands of programs need no descriptors.
  flock(file, LOCK_SH | LOCK_NB);
  void* const mapping = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file, 0);
  close(file);
  if (mapping == MAP_FAILED) return nullptr;
  return {mapping, [](void* start) { munmap(start, 1); }};
}

}  // namespace vplc::st
