#include "stream/modbus/feed.hpp"

#include <algorithm>

#include "stream/background.hpp"
#include "stream/write.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

/// The first request of a panel's round waits for the next sample, so this is short.
constexpr Duration kInterval = 50ms;
/// Besides the wait for the next scan.
constexpr Duration kLongestWait = 3s;
constexpr Duration kLookEvery = 50ms;

}  // namespace

ModbusFeed::ModbusFeed(std::shared_ptr<const plant::Plant> plant, PlantSource source)
    : map_(plant->scada), digest_(map_of(plant->scada)), readings_(map_.tags().size()) {
  if (map_.tags().empty()) return;
  subscription_.emplace(std::move(source), map_.tags(), kInterval, nullptr,
                        Subscription::For::host);
  std::map<std::string_view, std::uint32_t> places;
  for (std::uint32_t tag = 0; tag < map_.tags().size(); ++tag) {
    const std::string& name = map_.tags()[tag].controller;
    const auto [place, fresh] = places.try_emplace(name, sources_.size());
    source_of_.push_back(place->second);
    if (fresh) sources_.push_back({tag});
  }
  follow(std::move(plant));
  publish({});
  thread_ = std::jthread([this](const std::stop_token& stop) {
    enter_background("modbus");
    while (!stop.stop_requested()) {
      contain("a Modbus sample", [&] { publish(subscription_.value().next(kNever)); });
    }
  });
}

bool ModbusFeed::follow(std::shared_ptr<const plant::Plant> plant) {
  const std::scoped_lock lock(mutex_);
  if (plant == plant_) return true;
  if (map_of(plant->scada) != digest_ || ModbusMap(plant->scada) != map_) return false;
  for (Source& source : sources_) {
    const std::string& name = map_.tags()[source.tag].controller;
    source.period = plant->controllers[plant->controller_index(name)].period;
  }
  plant_.swap(plant);
  return true;
}

bool ModbusFeed::is_replaced(std::uint64_t revision) {
  const std::scoped_lock lock(mutex_);
  return newest_map_.revision > revision && newest_map_.digest != digest_;
}

void ModbusFeed::note_write(std::uint32_t panel) {
  const std::scoped_lock lock(mutex_);
  written_at_[panel % written_at_.size()] = os::now();
}

Instant ModbusFeed::last_write(std::uint32_t panel) {
  const std::scoped_lock lock(mutex_);
  return written_at_[panel % written_at_.size()];
}

void ModbusFeed::publish(const std::vector<std::uint32_t>& changed) {
  const Subscription& subscription = subscription_.value();
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t tag : changed) readings_[tag] = subscription.reading(tag);
  for (Source& source : sources_) {
    source.current_at = subscription.current_at(source.tag);
    source.expires_at = subscription.expires_at(source.tag);
  }
  newest_map_ = subscription.newest_map();
  has_news_.notify_all();
}

std::vector<Reading> ModbusFeed::read(const std::vector<Slot>& slots, Instant since,
                                      const client::Caller::Wanted& wanted) {
  const auto source_of = [&](const Slot& slot) -> Source& {
    return sources_[source_of_[slot.tag]];
  };
  const auto is_current = [&](const Source& source) { return source.current_at >= since; };
  const Instant began = os::now();
  const auto is_settled = [&](const Slot& slot) {
    const Source& source = source_of(slot);
    return is_current(source) ||
           os::now() >= std::min(source.expires_at, began + source.period + kLongestWait);
  };
  std::unique_lock lock(mutex_);
  while (!std::ranges::all_of(slots, is_settled) && wanted()) has_news_.wait_for(lock, kLookEvery);
  std::vector<Reading> readings;
  for (const Slot& slot : slots) {
    const Source& source = source_of(slot);
    // After a stall of this host, the feed's own thread may not have run yet.
    const bool counts = is_current(source) && os::now() < source.expires_at;
    readings.push_back(counts ? readings_[slot.tag] : Reading{});
  }
  return readings;
}

}  // namespace vplc::stream
