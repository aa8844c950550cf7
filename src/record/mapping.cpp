#include "record/mapping.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <system_error>

namespace vplc::record {
namespace {

[[noreturn]] void fail(int error, const std::string& action, const std::filesystem::path& file) {
  throw std::system_error(error, std::generic_category(), "cannot " + action + " " + file.string());
}

os::Descriptor open_file(const std::filesystem::path& file, int flags) {
  os::Descriptor descriptor(::open(file.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!descriptor) fail(errno, "open", file);
  return descriptor;
}

}  // namespace

Mapping::Mapping(const std::filesystem::path& file, Access access)
    : descriptor_(open_file(file, access == Access::read ? O_RDONLY : O_RDWR)) {
  map(file, std::filesystem::file_size(file),
      access == Access::read ? PROT_READ : PROT_READ | PROT_WRITE, 0);
}

Mapping::Mapping(const std::filesystem::path& file, std::size_t size)
    : descriptor_(open_file(file, O_RDWR | O_CREAT | O_EXCL)) {
  // Without this, a full file system would show as SIGBUS at some later write.
  const int error = ::posix_fallocate(descriptor_.get(), 0, static_cast<off_t>(size));
  if (error != 0) fail(error, "find " + std::to_string(size >> 10) + " KB for", file);
  map(file, size, PROT_READ | PROT_WRITE, MAP_POPULATE);
  std::fill(bytes_.begin(), bytes_.end(), 0);
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

void Mapping::map(const std::filesystem::path& file, std::size_t size, int protection, int flags) {
  if (size == 0) return;
  void* start = ::mmap(nullptr, size, protection, MAP_SHARED | flags, descriptor_.get(), 0);
  if (start == MAP_FAILED) fail(errno, "map", file);
  bytes_ = {static_cast<std::uint8_t*>(start), size};
}

bool Mapping::try_lock() const {
  return ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0;
}

}  // namespace vplc::record
