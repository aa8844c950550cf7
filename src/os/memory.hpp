#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.hpp"
#include "os/shortfalls.hpp"

namespace vplc::os {

/// The bytes that the machine can give without swapping, or a container's limit if that is less.
std::uint64_t available_memory();

/// Has each whole page of zeros in this part of the heap stand on the kernel's one zero page. It
/// then takes no memory, and no page fault to read. Only a write takes both again.
void share_zero_pages(ByteSpan bytes);

/// Shares the pages of zeros. The others go back to the kernel with the last owner, since they may
/// by then be in the heap of a thread that has ended.
std::shared_ptr<const Bytes> keep_sparsely(Bytes bytes);

/// Unmaps the code and constants of the shared libraries that no lane calls. Loading them touched
/// megabytes, which would stay locked. What is used later comes back by a page fault.
void release_idle_libraries();

/// Makes `malloc` keep what is freed. Giving memory back interrupts every CPU that runs the
/// process.
void keep_freed_memory();
bool keeps_freed_memory();
/// Whether the process has used a quarter of its RLIMIT_AS or RLIMIT_DATA.
bool nears_a_limit_on_mappings();

/// The bytes of all pages that the calling thread has been the first to touch.
std::size_t touched_by_thread();

/// While one lives, a large block for which the heap has no room gets a mapping of its own, which
/// goes back to the kernel when the block is freed. That holds for all threads, but a lane's
/// heap has the room that `prefault` gave it.
class MappedBlocks {
 public:
  static constexpr std::size_t kLeastBytes = 64U << 10;

  MappedBlocks();
  MappedBlocks(const MappedBlocks&) = delete;
  ~MappedBlocks();
};

/// Gives the kernel back what is free in this thread's heap, if the thread has touched a megabyte
/// of new memory since the last time. Unlike `malloc_trim`, it works on locked memory, and leaves
/// the lanes' heaps and their locks alone. No lane may call it.
void give_back_freed();
/// The same after 16 MB, for a thread whose usual work would only have to touch it again.
void give_back_after_peak();
/// The same, even if the thread has only freed since.
void give_back_all_freed();
/// Call it before freeing a large block of another thread's heap. Its contents are lost.
void give_back(ByteSpan bytes);

/// Keeps every page that the process touches in memory, freed ones too.
/// Call it when start-up's garbage has been freed, since it gives that back first.
Shortfalls lock_memory();

/// Touches the calling thread's stack and that much of its heap. Call it after `lock_memory`.
void prefault(std::size_t heap_bytes);

}  // namespace vplc::os
