#pragma once

#include "base/settings.hpp"
#include "st/links.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

/// What a receiver's image says of one sender. It changes only as part of a scan, so the copy that
/// takes over knows which values it must not go back on. Its layout is part of the wire and
/// recording formats.
struct FeedNote {
  /// The newest wire::Origin that a scan has used. Nothing until there is one.
  wire::ScanId scan;
  Duration run_began{};
  std::uint32_t halt = 0;
  std::uint32_t period_us = 0;
  /// From the start of that scan until the receiver's own was due, at most.
  Duration age{};

  [[nodiscard]] Duration senders_period(const st::Feed& feed) const {
    return period_us != 0 ? std::chrono::microseconds(period_us) : feed.period;
  }
  /// The two ends of a link change their periods at different times. Meanwhile its watchdog is at
  /// least the default for those that they have.
  [[nodiscard]] Duration watchdog(const st::Inlet& inlet, const st::Feed& feed,
                                  Duration own_period) const {
    return std::max(inlet.watchdog, shortest_link_watchdog(senders_period(feed), own_period));
  }

  static FeedNote in(ByteView image, const st::Feed& feed) {
    FeedNote note;
    std::memcpy(static_cast<void*>(&note), &image[feed.note_at], sizeof note);
    return note;
  }
};

static_assert(sizeof(FeedNote) == st::kFeedNoteBytes);
static_assert(std::has_unique_object_representations_v<FeedNote>);

}  // namespace vplc::replica
