// Work that the kernel puts off, and later does on a CPU ahead of any thread that spins there.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace vplc::os {

/// Has every CPU hand back the pages that were lately freed on it. Left alone, each does so in
/// stalls of up to 2 ms, every other second for a minute. Does nothing without root.
void return_cached_pages();

/// A warning, if so many closed TCP connections wait for their timers that those will stall every
/// CPU at once. `proc` is normally /proc.
std::optional<std::string> timer_backlog(const std::filesystem::path& proc);

}  // namespace vplc::os
