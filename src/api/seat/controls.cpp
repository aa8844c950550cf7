#include "api/seat/controls.hpp"

#include <map>
#include <mutex>

#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "deploy/agent/installer.hpp"
#include "plant/description/stop_values.hpp"
#include "st/types/type.hpp"

namespace vplc::api {
namespace {

using Found = std::pair<replica::WatchedValue, Control>;

Bytes stop_value_of(const st::Program& program, const st::Tag& tag, std::int32_t value) try {
  return bytes_of(program, tag, plant::stop_literal_of(tag, value));
} catch (const InputError&) {
  return {};
}

std::optional<Found> find_control(const st::Program& program, const plant::Exposed& exposed) try {
  const st::Tag tag = st::before_scan(program.find_tag_quickly(exposed.name.tag));
  if (tag.region.size > replica::WatchedValue::kMostBytes) return std::nullopt;
  const bool has_two_zeros = tag.type->is_real() && exposed.stop_value == 0;
  return Found{{tag.region, mask_of(tag)},
               {exposed.name.tag, exposed.momentary && tag.type->is(st::Kind::boolean),
                exposed.stop_value ? stop_value_of(program, tag, *exposed.stop_value) : Bytes(),
                has_two_zeros ? bytes_of(program, tag, "-0.0") : Bytes()}};
} catch (const InputError&) {
  return std::nullopt;
}

std::shared_ptr<const Controls> find_controls(const SeatVisit& visit, const plant::Scada& scada) {
  std::vector<Found> found;
  for (const plant::Exposed& each : scada.tags) {
    const bool counts = each.momentary || each.stop_value || each.is_for_panels_to_write();
    if (!counts || each.name.controller != visit.controller().name) continue;
    if (std::optional<Found> one = find_control(visit.program(), each))
      found.push_back(std::move(*one));
  }
  std::ranges::stable_sort(found, {}, [](const Found& each) { return each.first.region.offset; });
  replica::WatchedValues values;
  Controls controls;
  for (auto& [value, control] : found) {
    values.push_back(value);
    controls.all.push_back(std::move(control));
  }
  controls.values = std::make_shared<const replica::WatchedValues>(std::move(values));
  return std::make_shared<const Controls>(std::move(controls));
}

/// Every write needs them, and a plant may expose a quarter of a million tags.
class Cache {
 public:
  std::shared_ptr<const Controls> get(const SeatVisit& visit,
                                      const std::shared_ptr<const plant::Plant>& plant) {
    const std::uint32_t controller = visit.controller().id;
    std::unique_lock lock(mutex_);
    const auto known = entries_.find(controller);
    if (known != entries_.end() && known->second.plant.lock() == plant &&
        known->second.program.lock() == visit.loaded().program) {
      return known->second.controls;
    }
    lock.unlock();
    std::shared_ptr<const Controls> controls = find_controls(visit, plant->scada);
    lock.lock();
    entries_[controller] = {plant, visit.loaded().program, controls};
    return controls;
  }

 private:
  struct Entry {
    std::weak_ptr<const plant::Plant> plant;
    std::weak_ptr<const st::Program> program;
    std::shared_ptr<const Controls> controls;
  };

  std::mutex mutex_;
  std::map<std::uint32_t, Entry> entries_;
};

}  // namespace

std::shared_ptr<const Controls> controls_of(const SeatVisit& visit) {
  static Cache cache;
  const deploy::Installer* const installer = visit.backend().installer();
  return installer != nullptr ? cache.get(visit, installer->plant())
                              : find_controls(visit, visit.plant().scada);
}

void release_buttons(const SeatVisit& visit, Bytes& patches) {
  const std::shared_ptr<const Controls> controls = controls_of(visit);
  for (const Control& control : controls->all) {
    if (control.momentary) append_value(patches, visit.program().find_tag(control.name), "FALSE");
  }
}

}  // namespace vplc::api
