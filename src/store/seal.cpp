#include "store/seal.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <tuple>
#include <utility>

#include "store/file_times.hpp"

namespace vplc::store {
namespace {

constexpr const char* kName = "retained.seal";

os::Descriptor open_in(const os::Descriptor& folder, int flags) {
  return os::Descriptor(openat(folder.get(), kName, flags | O_CLOEXEC, 0600));
}

}  // namespace

std::string Seal::text_for(const os::Descriptor& file, std::string_view write) const {
  const FileTimes own = times_of(file);
  if (own.born == Duration()) return "";
  return fmt::format("{} {} {} {}\n", write, own.inode, own.born.count(),
                     times_of(folder_).modified.count());
}

void Seal::set(std::string_view write) {
  is_lifted_ = false;
  unlinkat(folder_.get(), kName, 0);
  const os::Descriptor file = open_in(folder_, O_WRONLY | O_CREAT | O_EXCL);
  if (!file) return;
  const std::string text = text_for(file, write);
  std::ignore = ::write(file.get(), text.data(), text.size());
}

bool Seal::holds(std::string_view write) const {
  const os::Descriptor file = open_in(folder_, O_RDONLY);
  if (!file) return false;
  const std::string expected = text_for(file, write);
  std::string found(expected.size(), '\0');
  const ssize_t count = read(file.get(), found.data(), found.size());
  return count > 0 && found == expected;
}

void Seal::lift() {
  if (std::exchange(is_lifted_, true) || unlinkat(folder_.get(), kName, 0) != 0) return;
  create();
  fsync(folder_.get());
}

void Seal::create() const {
  open_in(folder_, O_RDONLY | O_CREAT);
}

bool Seal::exists() const {
  return faccessat(folder_.get(), kName, F_OK, 0) == 0;
}

}  // namespace vplc::store
