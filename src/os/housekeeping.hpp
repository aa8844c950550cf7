// Work that the kernel puts off, and later does on a CPU ahead of any thread that spins there.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "os/cpus.hpp"

namespace vplc::os {

/// Has every CPU hand back the pages that were lately freed on it. Left alone, each does so in
/// stalls of up to 2 ms, every other second for a minute. Does nothing without root.
void return_cached_pages();

/// Uses so much memory once, from all of `cpus`, and frees it. A virtual machine may have left the
/// pages that nobody has used to be set up by their first user. That takes milliseconds, in which
/// each CPU that needs a page stands still, if only for a datagram (journal/lane-stalls.md).
void warm_memory(std::uint64_t bytes, const CpuList& cpus);

/// A warning, if so many closed TCP connections wait for their timers that those will stall every
/// CPU at once. `proc` is normally /proc.
std::optional<std::string> timer_backlog(const std::filesystem::path& proc);

}  // namespace vplc::os
