#include "deploy/plan/new_runs.hpp"

#include <fmt/format.h>

#include "deploy/archive/field_signs.hpp"
#include "deploy/archive/signs.hpp"
#include "deploy/plan/new_settings.hpp"
#include "st/drives.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

/// One that is driving couplers, and does not show this release.
bool is_earlier_field(const plant::Plant& plant, const std::string& field) try {
  return !shown_of(plant, {sign_of_field(field)}).empty();
} catch (const std::runtime_error&) {
  return false;  // No revision can be recorded either.
}

}  // namespace

std::optional<std::string> SettingsObstacles::of_couplers(const plant::Controller& next) {
  const plant::Controller& old = before_.controllers[before_.controller_index(next.name)];
  const bool changes = next.period != old.period ||
                       next.stop_on_standby_loss != old.stop_on_standby_loss ||
                       changes_a_coupler(old.io, next.io);
  if (!changes || old.io.segments.empty()) return std::nullopt;
  if (!field_levels_) field_levels_ = levels_of_fields(before_);
  const std::string& field = before_.fields[old.field].name;
  if (field_levels_->at(field) >= Level::k0_8) return std::nullopt;
  if (is_earlier_field(before_, field)) {
    return fmt::format(
        "the field '{0}' runs an earlier release, which would trip the couplers of {1} for their "
        "new settings. Upgrade it first, or stop {1} for this deploy",
        field, old.name);
  }
  const std::optional<std::size_t> coupler = impatient_coupler(old, next);
  if (!coupler) return std::nullopt;
  return fmt::format(
      "{}/{} has a watchdog of {}, and would trip at a period of {}. If it is another maker's, "
      "first set it to {} or more, and deploy that as its `watchdog`. Otherwise see that the field "
      "'{}' runs this release, and reaches the revisions",
      old.name, old.io.couplers[*coupler].name, format_duration(old.io.couplers[*coupler].watchdog),
      format_duration(next.period), format_duration(kWatchdogPeriods * next.period), field);
}

std::optional<std::string> SettingsObstacles::of_drives(const plant::Controller& next,
                                                        const st::Program& running) const {
  if (next.period == before_.controllers[before_.controller_index(next.name)].period)
    return std::nullopt;
  for (const st::WiredAxis& axis : st::wired_axes(running)) {
    if (!axis.control_word) continue;
    return fmt::format(
        "a new period would make the setpoints of {0}.{1} jump. Bring its axes to rest, and stop "
        "{0} for this deploy",
        next.name, axis.name);
  }
  return std::nullopt;
}

std::set<std::string> halted_in(const plant::Plant& plant, const client::PlantStatus& status) {
  std::set<std::string> names;
  for (const std::uint32_t index : plant.all_controllers()) {
    const client::ControllerStatus& seen = status.controllers[index];
    if (seen.halts.need_operator() || (!seen.primary && seen.state != client::State::degraded))
      names.insert(plant.controllers[index].name);
  }
  return names;
}

std::set<std::string> with_obstacles(const std::set<std::string>& names, const plant::Plant& before,
                                     const Revision& running, const plant::Plant& after) {
  SettingsObstacles obstacles(before);
  std::set<std::string> found;
  std::vector<std::uint32_t> retimed;
  for (const plant::Controller& described : after.controllers) {
    if (!names.contains(described.name)) continue;
    const std::uint32_t index = before.controller_index(described.name);
    const plant::Controller& old = before.controllers[index];
    if (old.io == described.io && old.period == described.period &&
        old.stop_on_standby_loss == described.stop_on_standby_loss) {
      continue;
    }
    Rewiring live = rewire_with_settings(old, described);
    plant::Controller next = described;
    next.io = std::move(live.io);
    next.standbys = old.standbys;
    next.founding = old.founding;
    if (!live.obstacle.empty() ||
        plant::lasting_build_of(before, old) != plant::lasting_build_of(after, next) ||
        obstacles.of_couplers(next)) {
      found.insert(next.name);
    } else if (next.period != old.period && running.controllers.contains(next.name)) {
      retimed.push_back(index);
    }
  }
  if (retimed.empty()) return found;
  const st::TemporaryFolder folder;
  for (const auto& [name, program] : compile_accepted(before, running, retimed, folder.path())) {
    if (obstacles.of_drives(after.controllers[after.controller_index(name)], *program))
      found.insert(name);
  }
  return found;
}

}  // namespace vplc::deploy
