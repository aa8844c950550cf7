#include "api/token_mark.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "os/descriptor.hpp"

namespace vplc::api {

TokenMark::TokenMark(const plant::Host& host)
    : name_(fmt::format("/vplc-tokens-{}-{}", host.name, format_address(host.address))) {}

bool TokenMark::says(std::string_view text) const {
  const os::Descriptor mark(shm_open(name_.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat status {};
  if (!mark || fstat(mark.get(), &status) != 0 || status.st_uid != geteuid()) return false;
  std::string found(text.size() + 1, '\0');
  return std::cmp_equal(::read(mark.get(), found.data(), found.size()), text.size()) &&
         found.starts_with(text);
}

void TokenMark::set(std::string_view text) const {
  clear();
  const os::Descriptor mark(shm_open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600));
  if (mark && ::write(mark.get(), text.data(), text.size()) < 0) clear();
}

void TokenMark::clear() const {
  shm_unlink(name_.c_str());
}

}  // namespace vplc::api
