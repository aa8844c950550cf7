#include "deploy/archive/field_signs.hpp"

#include <fmt/core.h>

#include <array>
#include <utility>

#include "deploy/archive/watch.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLookEvery = std::chrono::seconds(1);
constexpr std::array kShownLevels{Level::k0_8, Level::k0_9};

std::string sign_of_release(std::string_view field, Level level) {
  return fmt::format("field {} runs release {}.0", field, name_of(level));
}

}  // namespace

bool has_couplers(const plant::Plant& plant, const plant::Field& field) {
  return std::ranges::any_of(plant.controllers, [&](const plant::Controller& each) {
    return !each.io.segments.empty() && plant.fields[each.field].name == field.name;
  });
}

std::map<std::string, Level> levels_of_fields(const plant::Plant& plant) {
  std::map<std::string, Level> levels;
  Signs signs;
  for (const plant::Field& field : plant.fields) {
    if (!has_couplers(plant, field)) continue;
    levels[field.name] = Level::k0_7;
    for (const Level level : kShownLevels) signs.insert(sign_of_release(field.name, level));
  }
  try {
    signs = shown_of(plant, signs);
  } catch (const std::runtime_error&) {
    return levels;
  }
  for (auto& [name, shown] : levels) {
    for (const Level level : kShownLevels) {
      if (signs.contains(sign_of_release(name, level))) shown = level;
    }
  }
  return levels;
}

std::string sign_of_progress(std::string_view field, const Revision& revision,
                             std::string_view device) {
  return fmt::format("field {} has revision {} of {}{}{}", field, revision.number, revision.time,
                     device.empty() ? "" : " without ", device);
}

FieldSigns::FieldSigns(const plant::Plant& plant, std::string field, bool answers)
    : field_(std::move(field)),
      local_{.name = plant.name,
             .keys_folder = plant.keys_folder,
             .revisions_folder = plant.revisions_folder,
             .etcd = plant.etcd} {
  follow(plant, false);
  if (answers) look();
  const std::string sign = sign_of_field(field_);
  showing_ = show_signs(local_, sign, [this, sign] {
    const std::scoped_lock lock(mutex_);
    Signs signs = progress_;
    // The deploy of an earlier release looks only for its own.
    for (const Level level : kShownLevels) signs.insert(sign_of_release(field_, level));
    if (driven_) signs.insert(sign);
    return signs;
  });
  looking_ = repeat(kLookEvery, [this] { look(); });
}

void FieldSigns::follow(const plant::Plant& plant, bool answers) {
  std::unique_lock lock(mutex_);
  const bool had_devices = std::exchange(has_devices_, false);
  for (const plant::Controller& controller : plant.controllers) {
    if (plant.fields[controller.field].name != field_ || controller.io.is_direct()) continue;
    has_devices_ = has_devices_ || !controller.io.devices.empty();
  }
  if (had_devices || !has_devices_) return;
  fresh_until_ = {};
  lock.unlock();
  if (answers) look();
}

void FieldSigns::set_progress(const Revision& revision,
                              const std::set<std::string>& devices_let_go) {
  const std::scoped_lock lock(mutex_);
  progress_ = {sign_of_progress(field_, revision)};
  for (const std::string& device : devices_let_go)
    progress_.insert(sign_of_progress(field_, revision, device));
}

bool FieldSigns::are_revisions_lost() const {
  const std::scoped_lock lock(mutex_);
  return are_lost_;
}

bool FieldSigns::is_fresh() const {
  const std::scoped_lock lock(mutex_);
  return !has_devices_ || os::now() < fresh_until_;
}

void FieldSigns::look() {
  const std::scoped_lock looking(look_mutex_);
  const Instant began = os::now();
  std::unique_lock lock(mutex_);
  bool has_word = has_devices_;
  lock.unlock();
  bool are_lost = false;
  try {
    are_lost = has_word && !shown_of(local_, {kSignOfLostRevisions}).empty();
  } catch (const std::exception&) {
    has_word = false;
  }
  lock.lock();
  are_lost_ = are_lost;
  if (has_word) fresh_until_ = are_lost ? began : began + kWordOfArchive;
}

}  // namespace vplc::deploy
