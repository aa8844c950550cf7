#pragma once

#include <filesystem>

#include "base/bytes.hpp"
#include "os/descriptor.hpp"

namespace vplc::record {

/// A whole file, open and mapped into memory. Failures throw std::system_error.
class Mapping {
 public:
  enum class Access : std::uint8_t { read, write };

  Mapping(const std::filesystem::path& file, Access access);
  /// Creates a file of zeros that only its owner can read, with every page already in memory.
  Mapping(const std::filesystem::path& file, std::size_t size);
  ~Mapping();
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  [[nodiscard]] ByteSpan bytes() const { return bytes_; }
  /// False if another mapping of the file has the lock, which lasts until that one or its process
  /// ends.
  [[nodiscard]] bool try_lock() const;

 private:
  void map(const std::filesystem::path& file, std::size_t size, int protection, int flags);

  os::Descriptor descriptor_;
  ByteSpan bytes_;
};

}  // namespace vplc::record
