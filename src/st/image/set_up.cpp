#include "st/image/set_up.hpp"

#include <algorithm>

#include "st/emit/image_plan.hpp"

namespace vplc::st {
namespace {

/// What the code gets for its services. It begins as `struct watcher` in references.h does.
struct Watcher {
  using Note = void (*)(Watcher* watcher, std::uint32_t offset, std::uint32_t size);

  vplc_services services;
  Note sets_up;
  Note wrote;
  std::uint32_t scratch;
  OutsideWrites* writes;
  Region instance;
};

/// What an instance within a call does is put down to the one that made the call.
void note_instance(Watcher* watcher, std::uint32_t offset, std::uint32_t size) {
  if (offset < watcher->scratch) watcher->instance = {offset, size};
}

void note_write(Watcher* watcher, std::uint32_t offset, std::uint32_t size) {
  const Region own = watcher->instance;
  const bool is_own = offset >= own.offset && offset + size <= own.end();
  if (own.size == 0 || is_own || offset >= watcher->scratch) return;
  std::map<std::uint32_t, std::uint32_t>& written = (*watcher->writes)[{own.offset, own.size}];
  // Joined to the one before, if they touch, so that filling an array makes one entry.
  auto at = written.upper_bound(offset);
  if (at == written.begin() || (--at)->first + at->second < offset) {
    written[offset] = size;
  } else {
    at->second = std::max(at->second, offset + size - at->first);
  }
}

}  // namespace

SetUp set_up(const NativeCode& code, ByteSpan image, std::uint32_t scratch) {
  SetUp result;
  Watcher watcher{kServices, note_instance, note_write, scratch, &result.writes, {}};
  Bytes marks(image.size() / kLineBytes);
  image[kStartFlag] = 1;
  result.outcome = code.scan(image.data(), 0, marks.data(), &watcher.services);
  image[kStartFlag] = 0;
  std::fill_n(image.begin(), kScanCount.size, 0);  // That was no scan to count.
  return result;
}

}  // namespace vplc::st
