// A subscription's changes as the lines of JSON that clients get. docs/scada.md has their form.
#pragma once

#include <map>

#include "stream/subscription.hpp"

namespace vplc::stream {

/// The tags that these patterns name. Throws InputError.
std::vector<plant::TagName> tags_named(const plant::Plant& plant,
                                       const std::vector<std::string>& patterns);

/// Gathers changes until they can be sent. A tag that changes again meanwhile is sent once.
class Changes {
 public:
  /// `subscription` must outlive it.
  explicit Changes(const Subscription& subscription);

  void add(const std::vector<std::uint32_t>& tags);
  /// A line for each controller that has changes, with its newest readings.
  std::string take();

  /// A line with no changes, which shows that the stream is alive.
  static std::string heartbeat();

 private:
  const Subscription& subscription_;
  std::vector<bool> waiting_;
  std::map<std::string_view, std::vector<std::uint32_t>> by_controller_;
};

}  // namespace vplc::stream
