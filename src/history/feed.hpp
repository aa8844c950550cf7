// How one host's log is read from elsewhere, a page at a time.
#pragma once

#include "history/log.hpp"

namespace vplc::history {

inline constexpr std::string_view kFeedPath = "/v1/host/events";
/// A host holds a request this long while it has nothing new.
inline constexpr Duration kFeedWait = std::chrono::seconds(1);

/// How far a reader has got. It is void once the host has restarted.
struct Cursor {
  /// Of the host's process.
  std::uint64_t life = 0;
  Position position;
};

struct FeedRequest {
  Cursor after;
  Time since{};
  /// Only what the host has recorded itself.
  bool own = false;
  /// The reader is a host that keeps a copy.
  bool keeps = false;
  bool waits = false;
};

struct FeedPage {
  Cursor next;
  bool more = false;
  /// The host has fetched what it missed before it started.
  bool caught_up = false;
  std::string lines;
};

std::string path_of(const FeedRequest& request);
/// `query` gives a parameter by name. Throws InputError.
FeedRequest parse_feed_request(const std::function<std::string(const char*)>& query);

std::string encode(const FeedPage& page);
std::optional<FeedPage> decode_feed_page(std::string_view text);

}  // namespace vplc::history
