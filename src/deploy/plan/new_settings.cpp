#include "deploy/plan/new_settings.hpp"

#include <fmt/core.h>

#include "base/bits.hpp"

namespace vplc::deploy {
namespace {

/// The running coupler that lies where the described one does, in the program and on the network.
std::optional<std::size_t> counterpart(const IoMap& running, const IoMap& described,
                                       std::size_t index) {
  const auto place_of = [](const IoMap& io, std::size_t number) {
    const CouplerMap& map = io.couplers[number];
    const DeviceMap* const device = io.device_of(number);
    return std::tuple(
        map.inputs, map.outputs, map.status_offset,
        device != nullptr ? device->address : io.segments[io.segment_of(number)].address);
  };
  for (const std::size_t number : Bits(running.in_use())) {
    if (place_of(running, number) == place_of(described, index)) return number;
  }
  return std::nullopt;
}

std::string describe(const plant::Controller& running, const Settings& next) {
  std::string text;
  if (next.period != running.period) {
    text += fmt::format("~ controller {}: period = {}, was {}\n", running.name,
                        format_duration(next.period), format_duration(running.period));
  }
  if (next.stop_on_standby_loss != running.stop_on_standby_loss) {
    text += fmt::format("~ controller {}: on_standby_loss = {:?}\n", running.name,
                        next.stop_on_standby_loss ? "stop" : "continue");
  }
  for (const std::size_t number : Bits(running.io.in_use())) {
    const CouplerSettings was = settings_of(running.io, number);
    const CouplerSettings& is = next.couplers[number];
    const auto say = [&](const std::string& change) {
      text += fmt::format("~ coupler {}/{}: {}\n", running.name, running.io.couplers[number].name,
                          change);
    };
    // One that only keeps its number of periods would be a line for every coupler.
    if (is.watchdog != was.watchdog &&
        (is.watchdog % next.period != Duration() ||
         is.watchdog / next.period * running.period != was.watchdog)) {
      say(fmt::format("watchdog = {}, was {}", format_duration(is.watchdog),
                      format_duration(was.watchdog)));
    }
    if (is.poll != was.poll && is.watchdog == was.watchdog)
      say(fmt::format("poll = {}, was {}", format_duration(is.poll), format_duration(was.poll)));
    if (is.substitute != was.substitute) say("another `substitute`");
    if (is.hold_inputs != was.hold_inputs) say(fmt::format("hold_inputs = {}", is.hold_inputs));
  }
  return text;
}

}  // namespace

Rewiring rewire_with_settings(const plant::Controller& running,
                              const plant::Controller& described) {
  plant::Controller adjusted{.name = running.name, .io = running.io, .model = running.model};
  adjusted.io.settings.reset();
  for (const std::size_t index : Bits(described.io.all())) {
    if (const auto number = counterpart(running.io, described.io, index))
      put_settings(adjusted.io, *number, settings_of(described.io, index));
  }
  Rewiring rewiring =
      adjusted.io == described.io ? Rewiring{adjusted.io} : rewire(adjusted, described.io);
  if (!rewiring.obstacle.empty()) return rewiring;
  IoMap& io = rewiring.io;
  // One that has given way to another at its place must keep what it had.
  for (const std::size_t number : Bits(io.removed & running.io.all()))
    put_settings(io, number, settings_of(running.io, number));

  SettingsHistory history =
      running.io.settings.value_or(SettingsHistory{running.settings(), {}, running.period});
  history.present = {described.period, described.stop_on_standby_loss, coupler_settings_of(io)};
  for (const std::size_t number : Bits(io.all() & ~running.io.all()))
    history.first.couplers.push_back(history.present.couplers[number]);
  if (described.period != running.period) history.former_period = running.period;
  rewiring.text += describe(running, history.present);
  if (running.io.settings || history.present != history.first) io.settings = std::move(history);
  return rewiring;
}

bool changes_a_coupler(const IoMap& from, const IoMap& to) {
  for (const std::size_t number : Bits(from.all() & to.all())) {
    if (settings_of(from, number) != settings_of(to, number)) return true;
  }
  return false;
}

std::optional<std::size_t> impatient_coupler(const plant::Controller& running,
                                             const plant::Controller& next) {
  for (const std::size_t number : Bits(running.io.is_direct() ? 0 : running.io.in_use())) {
    if (running.io.couplers[number].watchdog < kWatchdogPeriods * next.period) return number;
  }
  return std::nullopt;
}

}  // namespace vplc::deploy
