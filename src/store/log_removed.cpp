// The part of Log that keeps the images of removed controllers in files of their own. They may
// come back, but until then they take no memory, and no time in a rewrite.
#include <fmt/core.h>

#include <utility>

#include "base/digest.hpp"
#include "os/memory.hpp"
#include "store/log.hpp"
#include "store/memory_disk.hpp"

namespace vplc::store {
namespace {

std::string file_of(std::uint32_t controller) {
  return fmt::format("retained.removed-{}", controller);
}

std::string digest_of(ByteView file) {
  return hex_digest({reinterpret_cast<const char*>(file.data()), file.size()});
}

}  // namespace

void Log::file_away(const std::function<bool(std::uint32_t)>& is_removed) {
  to_file_.clear();
  for (const auto& [controller, entry] : entries_) {
    if (entry.has_state() && !entry.is_filed() && is_removed(controller))
      to_file_.insert(controller);
  }
}

/// Only while the log on the disk is up to date, since an older one may depend on such a file.
/// After a failure the image just stays in the log.
void Log::file_removed() try {
  if (version_ < format_at(Level::k0_9)) return;
  for (const std::uint32_t controller : std::exchange(to_file_, {})) {
    Entry& entry = entries_.at(controller);
    const Bytes file = log_of(controller, entry);
    // A part of it would keep the last of the disk's room.
    if (disk_.set_aside(file_of(controller), file)) return disk_.remove_aside(file_of(controller));
    entry.file_digest = digest_of(file);
    os::give_back(entry.image);
    entry.image = Bytes();
    std::string().swap(entry.layout);
    file_bytes_.reset();
  }
} catch (const std::bad_alloc&) {
  return;
}

void Log::recall(std::uint32_t controller) {
  to_file_.erase(controller);
  const auto found = entries_.find(controller);
  if (found == entries_.end() || !found->second.is_filed()) return;
  Entry& entry = found->second;
  MemoryDisk own;
  own.file = disk_.read_aside(file_of(controller));
  if (own.file && digest_of(*own.file) == entry.file_digest) {
    Log filed(own);
    Entry& whole = filed.entries_.at(controller);
    recalled_.insert(controller);
    entry.layout = std::move(whole.layout);
    entry.image = std::move(whole.image);
  } else {
    // As after damage to the log, it is still known that a run got this far.
    replica::StartRecord& start = entry.on_disk.start;
    start.started = std::max(start.started, entry.on_disk.checkpoint.epoch);
    start.memory = wire::Memory::lost;
    start.abandoned = wire::Epoch::none;
    entry.on_disk.checkpoint = {.birth = start.birth};
    entry.ledger_record.clear();
  }
  entry.file_digest.clear();
  file_bytes_.reset();
}

void Log::remove_recalled() {
  for (const std::uint32_t controller : std::exchange(recalled_, {}))
    disk_.remove_aside(file_of(controller));
}

}  // namespace vplc::store
