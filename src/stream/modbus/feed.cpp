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

ModbusFeed::ModbusFeed(std::shared_ptr<const plant::Plant> plant, PlantSource source,
                       std::shared_ptr<ModbusFeed> former)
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
  former_ = std::move(former);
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
  const auto is_other = [&](MapEdition map) {
    return map.revision > revision && map.digest != digest_;
  };
  if (!former_) return is_other(newest_map_);
  const std::scoped_lock formers_lock(former_->mutex_);
  return is_other(newest_map_) || is_other(former_->newest_map_);
}

void ModbusFeed::note_write(std::uint32_t panel) {
  const std::scoped_lock lock(mutex_);
  written_at_[panel % written_at_.size()] = os::now();
}

Instant ModbusFeed::last_write(std::uint32_t panel) {
  const std::scoped_lock lock(mutex_);
  const Instant own = written_at_[panel % written_at_.size()];
  return former_ ? std::max(own, former_->last_write(panel)) : own;
}

void ModbusFeed::publish(const std::vector<std::uint32_t>& changed) {
  const Subscription& subscription = subscription_.value();
  std::shared_ptr<ModbusFeed> unneeded;
  const std::scoped_lock lock(mutex_);
  if (subscription.complete()) unneeded.swap(former_);
  for (const std::uint32_t tag : changed) readings_[tag] = subscription.reading(tag);
  for (Source& source : sources_) {
    source.current_at = subscription.current_at(source.tag);
    source.expires_at = subscription.expires_at(source.tag);
  }
  newest_map_ = subscription.newest_map();
  has_news_.notify_all();
}

std::optional<std::vector<Slot>> ModbusFeed::in_former(std::vector<Slot> slots) const {
  const auto has_come = [&](const Slot& slot) {
    return sources_[source_of_[slot.tag]].current_at != Instant::min();
  };
  if (!former_ || std::ranges::all_of(slots, has_come)) return std::nullopt;
  const std::vector<plant::TagName>& tags = former_->map_.tags();
  for (Slot& slot : slots) {
    slot.tag = std::ranges::find(tags, map_.tags()[slot.tag]) - tags.begin();
    if (slot.tag == tags.size()) return std::nullopt;
  }
  return slots;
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
  if (const std::optional<std::vector<Slot>> same = in_former(slots)) {
    std::shared_ptr<ModbusFeed> former = former_;
    since = std::max(since, own_read_at_);
    lock.unlock();
    std::vector<Reading> readings = former->read(*same, since, wanted);
    former.reset();
    lock.lock();
    former_read_at_ = os::now();
    return readings;
  }
  since = std::max(since, former_read_at_);
  while (!std::ranges::all_of(slots, is_settled) && wanted()) has_news_.wait_for(lock, kLookEvery);
  own_read_at_ = os::now();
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
