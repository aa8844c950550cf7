#include "record/event_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>

#include "record/append.hpp"
#include "record/block.hpp"
#include "record/ring.hpp"

namespace vplc::record {

EventFile::EventFile(const std::filesystem::path& folder, bool whole) {
  static std::atomic<unsigned> files_made = 0;
  const std::filesystem::path path = folder / fmt::format("{}-{}-{}{}", process_life(), ::getpid(),
                                                          files_made++, kEventsExtension);
  failure_ = "cannot write " + path.string();
  file_ = os::Descriptor(os::checked(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE), failure_));

  std::ifstream boot_file("/proc/sys/kernel/random/boot_id");
  const Bytes boot(std::istreambuf_iterator<char>(boot_file), {});
  const Duration calendar_offset = std::chrono::system_clock::now().time_since_epoch() -
                                   Instant::clock::now().time_since_epoch();
  Bytes header;
  append(header, FileHeader{FileHeader::kFormat, whole, boot, calendar_offset}, boot.size());
  write(header);
}

void EventFile::write(ByteView blocks) {
  while (!blocks.empty()) {
    const auto size = static_cast<std::size_t>(
        os::checked(::write(file_.get(), blocks.data(), blocks.size()), failure_));
    blocks = blocks.subspan(size);
    written_ += size;
  }
}

void EventFile::finish(Instant end) {
  Bytes time;
  append(time, end, 0);
  Bytes block;
  append(block, Block{.packed = time}, time.size());
  write(block);
}

void EventFile::write_back() {
  constexpr std::uint64_t kStep = 1 << 20;
  for (; written_back_ + kStep <= written_; written_back_ += kStep) {
    os::checked(::sync_file_range(file_.get(), static_cast<off_t>(written_back_), kStep,
                                  SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER),
                failure_);
  }
}

}  // namespace vplc::record
