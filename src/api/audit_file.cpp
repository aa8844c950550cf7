#include "api/audit_file.hpp"

#include <fstream>
#include <utility>

#include "api/http/priority.hpp"
#include "os/synced_file.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

/// A stop waits for its first line.
constexpr Duration kWritePatience = 250ms;
constexpr Duration kSyncPatience = 2s;
constexpr std::size_t kMaxWaitingBytes = 8U << 20;
constexpr std::size_t kMaxUnsyncedFiles = 4;

bool ends_within_a_line(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  char last = '\n';
  file.seekg(-1, std::ios::end).get(last);
  return last != '\n';
}

}  // namespace

AuditFile::AuditFile(std::filesystem::path path)
    : path_(std::move(path)),
      syncer_(
          kSyncPatience, [this] { sync_written(); }, nice_of(Priority::urgent)),
      writer_(
          kWritePatience, [this] { write_waiting(); }, nice_of(Priority::urgent)) {}

void AuditFile::append(const std::string& lines) {
  {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() < kMaxWaitingBytes) waiting_ += lines;
  }
  writer_.run();
}

void AuditFile::sync() {
  syncer_.run();
}

bool AuditFile::failing() const {
  if (write_failed_) writer_.ask();
  return write_failed_ || sync_failed_ || writer_.stuck() || syncer_.stuck();
}

void AuditFile::write_waiting() {
  std::unique_lock lock(mutex_);
  std::string lines = std::exchange(waiting_, {});
  lock.unlock();
  if (lines.empty()) return;
  try {
    write(lines);
    write_failed_ = may_be_torn_ = false;
  } catch (const std::exception&) {
    write_failed_ = may_be_torn_ = true;
    lock.lock();
    if (waiting_.size() + lines.size() < 2 * kMaxWaitingBytes) lines += waiting_;
    waiting_ = std::move(lines);
  }
}

void AuditFile::write(const std::string& lines) {
  std::error_code missing;
  const bool full = std::filesystem::file_size(path_, missing) >= kMaxBytes && !missing;
  if (full) std::filesystem::rename(path_, path_.string() + ".1");
  const bool torn = may_be_torn_ && !missing && ends_within_a_line(path_);
  // Opened each time, so that a site's own log rotation can move it away.
  os::Descriptor file = os::append_to_file(path_, torn ? '\n' + lines : lines);
  const bool is_new = full || missing;
  // Declared before the lock, since to close a file may wait for the disk.
  os::Descriptor replaced;
  const std::lock_guard lock(mutex_);
  folder_changed_ = folder_changed_ || is_new;
  if (unsynced_.empty() || (is_new && unsynced_.size() < kMaxUnsyncedFiles)) {
    unsynced_.push_back(std::move(file));
  } else {
    replaced = std::exchange(unsynced_.back(), std::move(file));
  }
}

void AuditFile::sync_written() try {
  std::unique_lock lock(mutex_);
  const std::vector<os::Descriptor> files = std::exchange(unsynced_, {});
  const bool folder_changed = std::exchange(folder_changed_, false);
  lock.unlock();
  for (const os::Descriptor& file : files) os::sync_data(file);
  if (folder_changed) os::sync_folder(path_.parent_path());
  if (!files.empty()) sync_failed_ = false;
} catch (const std::exception&) {
  sync_failed_ = true;
}

}  // namespace vplc::api
