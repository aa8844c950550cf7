#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "store/disk.hpp"
#include "store/seal.hpp"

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
  std::error_code replace(const Pieces& pieces) override;
  std::error_code check() override;
  Duration now() override;
  Duration changed_at() override;
  bool was_put_back(std::optional<Duration> stamp) override;
  void keep_doubt() override;
  void seal(Duration stamp) override;
  bool is_sealed(Duration stamp) override;
  std::error_code set_aside(const std::string& name, ByteView bytes) override;

 private:
  std::error_code write_replacement(const Pieces& pieces);
  [[nodiscard]] std::string name_of_write(Duration stamp) const;

  std::filesystem::path path_;
  os::Descriptor folder_;
  Seal seal_{folder_};
  os::Descriptor log_;
  std::uint64_t log_bytes_ = 0;
};

/// Has the log there, if any, taken for one that may be old when it is opened.
void doubt_log_in(const std::filesystem::path& folder);

/// Call before a host makes any file in its data folder, since that wipes out the sign of a rename.
void keep_sign_of_rename(const std::filesystem::path& folder);

}  // namespace vplc::store
