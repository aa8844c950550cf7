// Any bytes as a page of another host's history, and as an event whose line has a good checksum.
#include "base/error.hpp"
#include "history/feed.hpp"
#include "history/reading.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vplc::history;
  const std::string text(data, data + size);
  std::string lines = decode_feed_page(text).value_or(FeedPage{}).lines;
  lines += line_of({.time = Time(1), .json = text});
  for (const Event& event : grouped(events_in(lines, {}))) {
    VPLC_INVARIANT(decode(encode(event)).has_value());
  }
  return 0;
}
