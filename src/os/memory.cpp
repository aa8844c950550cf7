#include "os/memory.hpp"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <fstream>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

namespace vplc::os {
namespace {

constexpr std::size_t kStackBytes = 256 << 10;
/// The most that glibc accepts.
constexpr int kMmapThresholdBytes = 32 << 20;

/// How the file names of the libraries that a lane may call begin.
constexpr std::array<std::string_view, 8> kLaneLibraries{"libc.",      "libm.",     "libstdc++.",
                                                         "libgcc_s.",  "libfmt.",   "libsleef.",
                                                         "libsodium.", "libxxhash."};

/// From Linux 5.18. It is MADV_DONTNEED for locked memory too.
constexpr int kDropEvenIfLocked = 24;

std::atomic<bool> keeps_freed = false;
std::mutex threshold_mutex;
std::size_t mapped_blocks_alive = 0;

ByteSpan whole_pages(ByteSpan bytes) {
  const std::size_t page = getpagesize();
  const std::size_t skipped =
      std::min(-reinterpret_cast<std::uintptr_t>(bytes.data()) % page, bytes.size());
  return bytes.subspan(skipped, (bytes.size() - skipped) / page * page);
}

/// If the kernel refuses, the pages just stay.
void drop(ByteSpan pages) {
  if (madvise(pages.data(), pages.size(), MADV_DONTNEED) == 0) return;
  madvise(pages.data(), pages.size(), kDropEvenIfLocked);
}

/// The free memory that lanes have prefaulted. glibc has eight heaps for each CPU, so with more
/// threads than that, others allocate from a lane's heap too.
class LaneSpares {
 public:
  void add(ByteView bytes) {
    const std::scoped_lock lock(mutex_);
    const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
    if (runs_.empty() || start - runs_.back().end > alignof(std::max_align_t))
      runs_.push_back({start});
    runs_.back().end = start + bytes.size();
  }

  bool overlap(ByteView bytes) {
    const std::scoped_lock lock(mutex_);
    const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
    return std::ranges::any_of(
        runs_, [&](Run run) { return run.start < start + bytes.size() && start < run.end; });
  }

 private:
  struct Run {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
  };

  std::mutex mutex_;
  std::vector<Run> runs_;
};

/// Never destroyed, since a detached thread may ask while the process exits.
LaneSpares& lane_spares() {
  static auto* const spares = new LaneSpares;
  return *spares;
}

bool is_idle_library(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.starts_with("lib") &&
         std::ranges::none_of(kLaneLibraries,
                              [&](std::string_view used) { return name.starts_with(used); });
}

int release_if_idle(dl_phdr_info* library, std::size_t /*size*/, void* /*unused*/) {
  if (!is_idle_library(library->dlpi_name)) return 0;
  for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    auto* const start = reinterpret_cast<std::uint8_t*>(library->dlpi_addr + segment.p_vaddr);
    drop(whole_pages({start, segment.p_memsz}));
  }
  return 0;
}

/// Under a limit, locking future mappings would make allocations fail once it is reached. Only a
/// process that is exempt can lock a mapping that is larger than its limit.
bool may_lock_without_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_MEMLOCK, &limit);
  if (limit.rlim_cur == RLIM_INFINITY) return true;
  const std::size_t size = limit.rlim_cur + getpagesize();
  void* const probe = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (probe == MAP_FAILED) return false;
  const bool exempt = mlock2(probe, size, MLOCK_ONFAULT) == 0;
  munmap(probe, size);
  return exempt;
}

/// In pages, as the limits on memory count them.
struct Mapped {
  rlim_t all = 0;
  rlim_t data = 0;

  static Mapped now() {
    std::array<rlim_t, 6> pages{};
    std::ifstream statm("/proc/self/statm");
    for (rlim_t& count : pages) statm >> count;
    return {pages.front(), pages.back()};
  }

  [[nodiscard]] bool nears_a_limit() const {
    const auto pages_of = [](int resource) {
      rlimit limit{};
      getrlimit(resource, &limit);
      return limit.rlim_cur / getpagesize();
    };
    return all > pages_of(RLIMIT_AS) / 4 || data > pages_of(RLIMIT_DATA) / 4;
  }
};

}  // namespace

std::uint64_t available_memory() {
  auto bytes = static_cast<std::uint64_t>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
  // Unlike the count of free pages, this includes the cache that the kernel would give up.
  std::ifstream machine("/proc/meminfo");
  for (std::string word; machine >> word;) {
    std::uint64_t kilobytes = 0;
    if (word == "MemAvailable:" && machine >> kilobytes) bytes = kilobytes << 10;
  }
  // It holds "max" where there is no limit.
  std::ifstream container("/sys/fs/cgroup/memory.max");
  std::uint64_t limit = 0;
  return container >> limit ? std::min(bytes, limit) : bytes;
}

void share_zero_pages(ByteSpan bytes) {
  const std::size_t page = getpagesize();
  const ByteSpan pages = whole_pages(bytes);
  for (std::size_t at = 0; at < pages.size(); at += page) {
    const ByteSpan rest = pages.subspan(at);
    const auto other = std::ranges::find_if(rest, [](std::uint8_t byte) { return byte != 0; });
    const ByteSpan zeros = whole_pages({rest.begin(), other});
    if (zeros.empty()) continue;
    drop(zeros);
    // A read is what maps the zero page.
    for (std::size_t each = 0; each < zeros.size(); each += page) {
      [[maybe_unused]] const std::uint8_t read = *static_cast<volatile std::uint8_t*>(&zeros[each]);
    }
    at += zeros.size();
  }
}

std::shared_ptr<const Bytes> keep_sparsely(Bytes bytes) {
  share_zero_pages(bytes);
  const auto let_go = [](Bytes* kept) {
    give_back(*kept);
    delete kept;
  };
  return {new Bytes(std::move(bytes)), let_go};
}

void release_idle_libraries() {
  dl_iterate_phdr(release_if_idle, nullptr);
}

bool keeps_freed_memory() {
  return keeps_freed;
}

bool nears_a_limit_on_mappings() {
  return Mapped::now().nears_a_limit();
}

void keep_freed_memory() {
  keeps_freed = true;
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
}

MappedBlocks::MappedBlocks() {
  const std::scoped_lock lock(threshold_mutex);
  if (++mapped_blocks_alive == 1) mallopt(M_MMAP_THRESHOLD, kLeastBytes);
}

MappedBlocks::~MappedBlocks() {
  const std::scoped_lock lock(threshold_mutex);
  if (--mapped_blocks_alive == 0) mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
}

std::size_t touched_by_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt * getpagesize();
}

static void give_back_if_touched(std::size_t least_bytes) {
  constexpr std::size_t kMostBytes = 1U << 30;
  constexpr std::size_t kSmallestPiece = 16U << 10;
  constexpr std::size_t kStep = 8;
  thread_local std::size_t touched_before = 0;
  const std::size_t touched = touched_by_thread();
  if (touched - touched_before < least_bytes) return;
  // The only way to find free memory is to allocate it. `malloc` gives the best fit, so once more
  // pieces lie in a row than make one of the size before, there is no hole left for this size.
  std::vector<std::unique_ptr<std::uint8_t[]>> pieces;  // NOLINT(modernize-avoid-c-arrays)
  // Heaps never shrink, so near a limit the search ends as soon as it has made one grow.
  const bool is_tight = nears_a_limit_on_mappings();
  for (std::size_t size = kSmallestPiece * kStep * (is_tight ? 1 : kStep * kStep);
       size >= kSmallestPiece; size /= kStep) {
    const Mapped before = Mapped::now();
    const bool is_largest = pieces.empty();
    std::uintptr_t end = 0;
    for (std::size_t taken = 0, in_a_row = 0;
         taken < std::min(2 * touched, kMostBytes) && (is_largest || in_a_row < kStep);
         taken += size) {
      if (is_tight && Mapped::now().data > before.data) break;
      try {
        // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would touch every page.
        pieces.push_back(std::make_unique_for_overwrite<std::uint8_t[]>(size));
      } catch (const std::bad_alloc&) {
        break;
      }
      if (lane_spares().overlap({pieces.back().get(), size})) break;
      drop(whole_pages({pieces.back().get(), size}));
      const auto start = reinterpret_cast<std::uintptr_t>(pieces.back().get());
      in_a_row =
          start - std::exchange(end, start + size) <= alignof(std::max_align_t) ? in_a_row + 1 : 0;
    }
  }
  touched_before = touched_by_thread();
}

void give_back_freed() {
  give_back_if_touched(1U << 20);
}

void give_back_after_peak() {
  give_back_if_touched(16U << 20);
}

void give_back_all_freed() {
  give_back_if_touched(0);
}

void give_back(ByteSpan bytes) {
  drop(whole_pages(bytes));
}

Shortfalls lock_memory() {
  malloc_trim(0);
  keep_freed_memory();
  // A huge page would be zeroed in the middle of a scan, and make each thread's stack 2 MB.
  prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (may_lock_without_limit() && mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0) return {};
  return {"locked memory: grant CAP_IPC_LOCK, or make the memlock limit unlimited"};
}

void prefault(std::size_t heap_bytes) {
  std::array<std::uint8_t, kStackBytes> stack;
  explicit_bzero(stack.data(), stack.size());
  // In pieces, since `malloc` maps a large block apart and gives it back.
  constexpr std::size_t kPieceBytes = MappedBlocks::kLeastBytes / 2;
  std::vector<std::vector<std::uint8_t>> pieces(heap_bytes / kPieceBytes);
  for (std::vector<std::uint8_t>& piece : pieces) piece.assign(kPieceBytes, 1);
  for (const std::vector<std::uint8_t>& piece : pieces) lane_spares().add(piece);
}

}  // namespace vplc::os
