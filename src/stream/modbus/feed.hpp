// The readings that a host's Modbus connections share, for as long as the map stays the same.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/caller.hpp"
#include "stream/modbus/map.hpp"
#include "stream/subscription.hpp"

namespace vplc::stream {

/// Thread-safe. It subscribes for as long as it lives.
class ModbusFeed {
 public:
  /// It has the map of `plant`, and looks for the controllers where `source` has them. Throws
  /// InputError if the plant's token cannot be read. A slow controller's first sample takes a
  /// period, so the feed of the `former` map, if any, answers for its tags until then.
  ModbusFeed(std::shared_ptr<const plant::Plant> plant, PlantSource source,
             std::shared_ptr<ModbusFeed> former);

  /// Goes on with that plant if it has the same map. Otherwise it needs another feed.
  bool follow(std::shared_ptr<const plant::Plant> plant);
  [[nodiscard]] const ModbusMap& map() const { return map_; }

  /// A reading for each slot. It waits until each is as new as whatever any host has told anybody
  /// before `since`, or is stale, or the answer is no longer wanted.
  std::vector<Reading> read(const std::vector<Slot>& slots, Instant since,
                            const client::Caller::Wanted& wanted);

  /// Whether samples have come from a host that has another map, and a later revision than that.
  bool is_replaced(std::uint64_t revision);

  /// A panel may poll on another connection than it writes on.
  void note_write(std::uint32_t panel);
  Instant last_write(std::uint32_t panel);

 private:
  struct Source {
    /// Any of its tags.
    std::uint32_t tag = 0;
    Duration period{};
    Instant current_at = Instant::min();
    Instant expires_at;
  };

  void publish(const std::vector<std::uint32_t>& changed);
  /// With `mutex_`. Those slots with the former feed's tags, if that is to answer for them.
  [[nodiscard]] std::optional<std::vector<Slot>> in_former(std::vector<Slot> slots) const;

  ModbusMap map_;
  std::uint64_t digest_;
  std::optional<Subscription> subscription_;
  /// For each tag, its controller's place in `sources_`.
  std::vector<std::uint32_t> source_of_;
  std::mutex mutex_;
  std::condition_variable has_news_;
  std::shared_ptr<const plant::Plant> plant_;
  std::vector<Source> sources_;
  std::vector<Reading> readings_;
  MapEdition newest_map_;
  /// Null once every tag has come here.
  std::shared_ptr<ModbusFeed> former_;
  /// When each of the two last answered. The other's next answer must not be older than that.
  Instant own_read_at_ = Instant::min();
  Instant former_read_at_ = Instant::min();
  /// By a panel's address, of which some share a place.
  std::array<Instant, 256> written_at_{};
  std::jthread thread_;
};

}  // namespace vplc::stream
