#include "os/synced_file.hpp"

#include <fcntl.h>

namespace vplc::os {

Descriptor append_to_file(const std::filesystem::path& file, std::string_view text) {
  constexpr mode_t kReadAndWrite = 0666;
  Descriptor opened(
      checked(::open(file.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, kReadAndWrite),
              file.native()));
  while (!text.empty()) {
    text.remove_prefix(checked(::write(opened.get(), text.data(), text.size()), file.native()));
  }
  return opened;
}

void sync_data(const Descriptor& file) {
  checked(::fdatasync(file.get()), "fdatasync");
}

void sync_file(const std::filesystem::path& file) {
  const Descriptor opened(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), file.native()));
  checked(::fsync(opened.get()), file.native());
}

void sync_folder(const std::filesystem::path& folder) {
  sync_file(folder / ".");
}

}  // namespace vplc::os
