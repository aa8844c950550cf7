// A deploy of other settings to a running controller.
#pragma once

#include "host/spec.hpp"
#include "scenario.hpp"

namespace vplc::sim {

/// Its one other program is that of the controller, with these settings.
inline Setup with_settings(Setup setup, std::shared_ptr<const Settings> settings,
                           std::uint32_t controller = 0) {
  setup.other_programs = {setup.programs[controller]};
  setup.other_programs[0].settings = std::move(settings);
  return setup;
}

inline Setup with_period(const Setup& setup, Duration period) {
  return with_settings(setup, settings_at(setup.plant.controllers[0], period));
}

/// The steps of a deploy to the first controller.
class Change {
 public:
  explicit Change(World& world)
      : world_(world), from_(world.setup().programs[0]), to_(world.setup().other_programs[0]) {}

  void turn_back() { std::swap(from_, to_); }

  void tell_hosts() {
    const std::size_t couplers = world_.setup().plant.controllers[0].io.couplers.size();
    for (std::uint32_t i = 0; i < world_.host_count(); ++i)
      world_.host(i).install({to_, from_, couplers, 0});
    world_.run_for(10ms);
  }

  void ask() {
    using replica::Request;
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world_.random().next() | 1;
      request.edition = host::edition_of(from_).id;
      request.change = {host::edition_of(to_).id,
                        st::plan_online_change(*from_.program, *to_.program)};
    };
    world_.host(world_.primary(0).value_or(0)).submit({0, prepare, 1s, [](Outcome, const Request&) {
                                                       }});
  }

  [[nodiscard]] bool is_made() const {
    return world_.status(0).edition == host::edition_of(to_).id;
  }

  /// Asks again and again, as a deploy does.
  bool finish() {
    for (int tries = 0; tries < 4 && !is_made(); ++tries) {
      ask();
      world_.run_until([&] { return is_made(); }, 1s);
    }
    return is_made();
  }

  bool make() {
    tell_hosts();
    return finish();
  }

 private:
  World& world_;
  plant::Loaded from_;
  plant::Loaded to_;
};

}  // namespace vplc::sim
