// The folder of compiled programs, which processes and plants may share. Those that no process has
// loaded take up to kMostUnusedCodeBytes, and the least recently used go first.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "st/emit/units.hpp"

namespace vplc::st {

inline constexpr std::uintmax_t kMostUnusedCodeBytes = 256U << 20;
inline constexpr std::size_t kMaxLibraryBytes = 1U << 30;

/// Each gives a library's file in `folder`. Throws std::runtime_error, as on a full disk.
std::filesystem::path find_or_build(const CProgram& program, const std::string& key,
                                    const std::filesystem::path& folder);
std::filesystem::path put_in_cache(const std::string& library, const std::filesystem::path& folder);

/// No process deletes that file from the cache while the result lives.
std::shared_ptr<void> keep_in_cache(const std::filesystem::path& entry);

}  // namespace vplc::st
