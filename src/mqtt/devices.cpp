#include "mqtt/devices.hpp"

#include <algorithm>
#include <utility>

#include "mqtt/topics.hpp"
#include "st/syntax/source.hpp"

namespace vplc::mqtt {

Devices::Devices(std::shared_ptr<const plant::Scada> scada, std::uint8_t number, Readings readings)
    : scada_(std::move(scada)), number_(number), readings_(std::move(readings)) {
  metrics_.reserve(scada_->tags.size());
  for (const plant::Exposed& exposed : scada_->tags) {
    const auto [place, fresh] = places_.try_emplace(exposed.name.controller, devices_.size());
    if (fresh) devices_.push_back({exposed.name.controller});
    const auto tag = static_cast<std::uint32_t>(metrics_.size());
    devices_[place->second].tags.push_back(tag);
    metrics_.push_back({place->second});
  }
}

void Devices::note_change(std::uint32_t tag) {
  Metric& metric = metrics_[tag];
  if (!std::exchange(metric.changed, true)) devices_[metric.device].changed.push_back(tag);
}

std::vector<Message> Devices::take_messages(Duration time) {
  // A metric keeps its type for as long as the node's birth holds.
  for (const Device& device : devices_) {
    if (std::ranges::any_of(device.changed, [&](auto tag) { return has_new_type(tag); })) {
      born_ = false;
    }
  }
  std::vector<Message> messages;
  const bool anew = !std::exchange(born_, true);
  if (anew) messages.push_back(node_birth(time));
  for (Device& device : devices_) {
    if (!anew && device.changed.empty()) continue;
    const bool was_alive = std::exchange(device.alive, in_sight(device)) && !anew;
    if (device.alive) {
      messages.push_back(was_alive ? data(device, time) : birth(device, time));
    } else if (was_alive) {
      messages.push_back(
          {topic_of(scada_->mqtt, "DDEATH", device.name), PayloadWriter(time).finish(seq_++)});
    }
    for (const std::uint32_t tag : device.changed) metrics_[tag].changed = false;
    device.changed.clear();
  }
  return messages;
}

/// It is born once all its tags have come, and lives while any does.
bool Devices::in_sight(const Device& device) const {
  const auto seen = [&](auto tag) { return readings_(tag).quality != stream::Quality::stale; };
  return device.alive ? std::ranges::any_of(device.tags, seen)
                      : std::ranges::all_of(device.tags, seen);
}

bool Devices::has_new_type(std::uint32_t tag) const {
  const Metric& metric = metrics_[tag];
  const stream::Reading& reading = readings_(tag);
  return metric.type != DataType::unknown &&
         (metric.naming->first != reading.type || metric.naming->second != reading.elementary);
}

Message Devices::node_birth(Duration time) {
  for (Metric& metric : metrics_) metric.type = DataType::unknown;
  seq_ = 0;
  PayloadWriter payload(time);
  payload.add(kBirthNumber, DataType::int64, std::int64_t{number_});
  payload.add(kRebirth, DataType::boolean, false);
  return {topic_of(scada_->mqtt, "NBIRTH"), payload.finish(seq_++)};
}

Message Devices::birth(Device& device, Duration time) {
  PayloadWriter payload(time);
  for (const std::uint32_t tag : device.tags) {
    const stream::Reading& reading = readings_(tag);
    Metric& metric = metrics_[tag];
    metric.type = data_type_of(reading.elementary);
    metric.naming = &*namings_.insert({reading.type, reading.elementary}).first;
    metric.quality = reading.quality;
    metric.is_latin1 = reading.is_latin1;
    // The value holds now, and SCADA may have marked it stale since it last changed.
    metric.time = std::max({metric.time, reading.time, time});
    payload.declare(scada_->tags[tag].name.tag, metric.type, metric.time, reading,
                    scada_->tags[tag].writable);
  }
  return {topic_of(scada_->mqtt, "DBIRTH", device.name), payload.finish(seq_++)};
}

Message Devices::data(const Device& device, Duration time) {
  PayloadWriter payload(time);
  for (const std::uint32_t tag : device.changed) {
    const stream::Reading& reading = readings_(tag);
    Metric& metric = metrics_[tag];
    const bool plain = std::exchange(metric.quality, reading.quality) == stream::Quality::good &&
                       reading.quality == stream::Quality::good;
    metric.time = std::max(metric.time, reading.time);
    metric.is_latin1 = reading.is_latin1;
    payload.report(scada_->tags[tag].name.tag, metric.type, metric.time, reading, !plain);
  }
  return {topic_of(scada_->mqtt, "DDATA", device.name), payload.finish(seq_++)};
}

std::optional<std::uint32_t> Devices::find(const plant::TagName& name) const {
  const auto place = places_.find(name.controller);
  if (place == places_.end()) return std::nullopt;
  const Device& device = devices_[place->second];
  if (device.by_name.empty()) {
    for (const std::uint32_t tag : device.tags)
      device.by_name[st::upper(scada_->tags[tag].name.tag)] = tag;
  }
  const auto found = device.by_name.find(st::upper(name.tag));
  return found != device.by_name.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<Devices::Form> Devices::born_as(const plant::TagName& name) const {
  const std::optional<std::uint32_t> tag = find(name);
  if (!tag || !devices_[metrics_[*tag].device].alive) return std::nullopt;
  return Form{metrics_[*tag].naming->second, metrics_[*tag].is_latin1};
}

bool Devices::any_dead() const {
  return !std::ranges::all_of(devices_, &Device::alive);
}

}  // namespace vplc::mqtt
