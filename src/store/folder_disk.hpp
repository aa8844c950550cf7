#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "store/disk.hpp"

namespace vplc::store {

/// The log in a host's data folder.
class FolderDisk final : public Disk {
 public:
  /// Creates the folder if need be, and locks it. Throws if another process has it.
  explicit FolderDisk(std::filesystem::path folder);
  FolderDisk(const FolderDisk&) = delete;
  FolderDisk& operator=(const FolderDisk&) = delete;

  [[nodiscard]] std::string name() const override;
  std::optional<Bytes> read() override;
  std::error_code append(ByteView bytes) override;
  std::error_code write_again(ByteView tail) override;
  std::error_code replace(const Pieces& pieces) override;
  std::error_code check() override;
  std::error_code set_aside(const std::string& name, ByteView bytes) override;
  std::optional<Bytes> read_aside(const std::string& name) override;
  void remove_aside(const std::string& name) override;

 private:
  void renew_deleted_folder();
  void reserve(std::uint64_t bytes);
  std::error_code write_replacement(const Pieces& pieces);

  std::filesystem::path path_;
  os::Descriptor folder_;
  os::Descriptor log_;
  std::uint64_t log_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
};

}  // namespace vplc::store
