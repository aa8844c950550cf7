#include "store/folder_disk.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <utility>

namespace vplc::store {
namespace {

constexpr const char* kLogName = "retained.log";
constexpr const char* kReplacementName = "retained.new";

std::error_code last_error() {
  return {errno, std::generic_category()};
}

bool write_all(const os::Descriptor& file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written < 0) return false;
    bytes = bytes.subspan(written);
  }
  return true;
}

Bytes read_all(const os::Descriptor& file, const std::string& what) {
  Bytes bytes(os::checked(lseek(file.get(), 0, SEEK_END), what));
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        os::checked(pread(file.get(), bytes.data() + done, bytes.size() - done, done), what);
    if (count == 0) bytes.resize(done);
    done += count;
  }
  return bytes;
}

os::Descriptor open_folder(const std::filesystem::path& path) {
  return os::Descriptor(
      os::checked(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path.native()));
}

/// A new folder survives a power cut only once its parent has been synced.
void create_durably(const std::filesystem::path& folder) {
  if (std::filesystem::exists(folder)) return;
  create_durably(folder.parent_path());
  std::filesystem::create_directory(folder);
  os::checked(fsync(open_folder(folder.parent_path()).get()), folder.native());
}

os::Descriptor lock_folder(const std::filesystem::path& path) {
  create_durably(std::filesystem::absolute(path));
  os::Descriptor folder = open_folder(path);
  const int locked = flock(folder.get(), LOCK_EX | LOCK_NB);
  if (locked != 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(
        fmt::format("{}: another process is using this data folder", path.string()));
  }
  os::checked(locked, path.native());
  return folder;
}

}  // namespace

FolderDisk::FolderDisk(std::filesystem::path folder)
    : path_(std::move(folder)), folder_(lock_folder(path_)) {}

void FolderDisk::renew_deleted_folder() try {
  struct stat status {};
  if (fstat(folder_.get(), &status) == 0 && status.st_nlink == 0) folder_ = lock_folder(path_);
} catch (const std::runtime_error&) {
  // The write that follows fails, and is tried again.
}

std::string FolderDisk::name() const {
  return path_ / kLogName;
}

std::optional<Bytes> FolderDisk::read() {
  const std::string what = name();
  const int opened = openat(folder_.get(), kLogName, O_RDWR | O_APPEND | O_CLOEXEC);
  if (opened < 0 && errno == ENOENT) return std::nullopt;
  log_ = os::Descriptor(os::checked(opened, what));
  // The last process may have died between a write and its sync.
  os::checked(fdatasync(log_.get()), what);
  os::checked(fsync(folder_.get()), what);
  Bytes bytes = read_all(log_, what);
  log_bytes_ = bytes.size();
  return bytes;
}

/// A sync that allocates a block also puts the file system's maps of free space into its journal.
/// The file's size stays, and a failure costs only that saving.
void FolderDisk::reserve(std::uint64_t bytes) {
  constexpr std::uint64_t kMostAhead = 8U << 20;
  if (bytes <= reserved_bytes_) return;
  // In small steps the file would get so many extents that their list takes a block too.
  reserved_bytes_ = bytes + std::min(4 * bytes, kMostAhead);
  fallocate(log_.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(log_bytes_),
            static_cast<off_t>(reserved_bytes_ - log_bytes_));
}

std::error_code FolderDisk::append(ByteView bytes) {
  reserve(log_bytes_ + bytes.size());
  if (!write_all(log_, bytes) || fdatasync(log_.get()) != 0) return last_error();
  log_bytes_ += bytes.size();
  return check();
}

std::error_code FolderDisk::write_again(ByteView tail) {
  if (const std::error_code error = check()) return error;
  // The log's own descriptor only appends.
  const os::Descriptor file(openat(folder_.get(), kLogName, O_WRONLY | O_CLOEXEC));
  const bool written = file && lseek(file.get(), -std::ssize(tail), SEEK_END) >= 0 &&
                       write_all(file, tail) && fdatasync(file.get()) == 0;
  return written ? std::error_code() : last_error();
}

/// Writes to such a file succeed, but the next start would not find them.
std::error_code FolderDisk::check() {
  struct stat own {};
  struct stat named {};
  if (fstat(log_.get(), &own) != 0 || stat(name().c_str(), &named) != 0) return last_error();
  const bool is_in_place = own.st_dev == named.st_dev && own.st_ino == named.st_ino &&
                           std::cmp_equal(own.st_size, log_bytes_);
  return is_in_place ? std::error_code() : std::error_code(ESTALE, std::generic_category());
}

std::error_code FolderDisk::set_aside(const std::string& name, ByteView bytes) {
  renew_deleted_folder();
  const os::Descriptor file(
      openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  const bool written =
      file && write_all(file, bytes) && fdatasync(file.get()) == 0 && fsync(folder_.get()) == 0;
  return written ? std::error_code() : last_error();
}

std::optional<Bytes> FolderDisk::read_aside(const std::string& name) {
  const std::string what = path_ / name;
  const int opened = openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC);
  if (opened < 0 && errno == ENOENT) return std::nullopt;
  return read_all(os::Descriptor(os::checked(opened, what)), what);
}

void FolderDisk::remove_aside(const std::string& name) {
  unlinkat(folder_.get(), name.c_str(), 0);
}

std::error_code FolderDisk::replace(const Pieces& pieces) {
  renew_deleted_folder();
  const std::error_code error = write_replacement(pieces);
  if (error) unlinkat(folder_.get(), kReplacementName, 0);
  return error;
}

std::error_code FolderDisk::write_replacement(const Pieces& pieces) {
  os::Descriptor next(openat(folder_.get(), kReplacementName,
                             O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600));
  if (!next) return last_error();
  std::uint64_t size = 0;
  for (ByteView piece = pieces(); !piece.empty(); piece = pieces()) {
    if (!write_all(next, piece)) return last_error();
    size += piece.size();
  }
  if (fdatasync(next.get()) != 0 ||
      renameat(folder_.get(), kReplacementName, folder_.get(), kLogName) != 0 ||
      fsync(folder_.get()) != 0) {
    return last_error();
  }
  log_ = std::move(next);
  log_bytes_ = reserved_bytes_ = size;
  return check();
}

}  // namespace vplc::store
