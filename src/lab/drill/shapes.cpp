#include "lab/drill/shapes.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/random.hpp"
#include "deploy/plan/new_settings.hpp"
#include "deploy/revision/layout.hpp"
#include "lab/drill/toml_list.hpp"

namespace vplc::drill {
namespace {

constexpr const char* kOtherHost = "host-by-drill";
constexpr const char* kOtherCoupler = "coupler-by-drill";
/// With fewer, a drained host leaves a controller no standby.
constexpr std::size_t kFewestSeats = 3;

bool can_be_copied(const plant::Controller& controller) {
  return controller.io.devices.empty() && !controller.io.couplers.empty();
}

/// The slowest, since a running field does not spin for couplers that it takes up.
std::uint32_t choose_model(const plant::Plant& plant) {
  const auto found = std::ranges::max_element(plant.controllers, {}, [](const auto& each) {
    return std::pair(can_be_copied(each), each.period);
  });
  if (found != plant.controllers.end() && can_be_copied(*found)) {
    return found - plant.controllers.begin();
  }
  throw InputError(
      "--reshapes needs a controller with couplers and no Modbus device, to add a copy of");
}

/// Those that hold a copy, and can be drained.
std::vector<std::uint32_t> replaceable_hosts(const plant::Plant& plant) {
  std::set<std::uint32_t> hosts;
  for (const plant::Controller& each : plant.controllers) hosts.insert(each.seats.front());
  for (const plant::Controller& each : plant.controllers) {
    if (each.seats.size() >= kFewestSeats) continue;
    for (const std::uint32_t host : each.seats) hosts.erase(host);
  }
  if (!hosts.empty()) return {hosts.begin(), hosts.end()};
  throw InputError("--reshapes needs a host whose controllers all have three seats or more");
}

/// Gives out ports above all that the plant uses at the same IP address.
class Ports {
 public:
  explicit Ports(const plant::Plant& plant) {
    for (const plant::Host& host : plant.hosts) use(host.address, host.lanes());
    for (const plant::Controller& controller : plant.controllers) {
      for (const SegmentMap& segment : controller.io.segments) use(segment.address, 1);
    }
  }

  std::string take(std::uint32_t ip, std::uint32_t count) {
    const Address address{ip, static_cast<std::uint16_t>(next_[ip])};
    use(address, count);
    return format_address(address);
  }

 private:
  void use(Address first, std::uint32_t count) {
    next_[first.ip] = std::max(next_[first.ip], first.port + count);
  }

  std::map<std::uint32_t, std::uint32_t> next_;
};

void add_copy(toml::table& description, const plant::Plant& plant, std::uint32_t model,
              const std::string& name, Ports& ports) {
  toml::array& controllers = list_at(description, "controller");
  toml::table copy = *controllers.at(model).as_table();
  copy.insert_or_assign("name", name);
  toml::array& segments = list_at(copy, "segment");
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const std::uint32_t ip = plant.controllers[model].io.segments.at(index).address.ip;
    segments[index].as_table()->insert_or_assign("address", ports.take(ip, 1));
  }
  controllers.push_back(std::move(copy));
}

/// The last coupler of the last controller, whose map is like `io`, makes way for one in a new
/// segment. An only coupler has to stay, so the new one then gets the next addresses.
void replace_coupler(toml::table& description, const IoMap& io, Ports& ports) {
  toml::array& segments = list_at(*list_at(description, "controller").back().as_table(), "segment");
  const CouplerMap& last = io.couplers.back();
  toml::table coupler{{"inputs", last.inputs.size}, {"outputs", last.outputs.size}};
  if (io.couplers.size() == 1) {
    const std::uint32_t free = std::max(last.inputs.end(), last.status_offset.value_or(0) + 1);
    coupler.insert("status_at", free);
    coupler.insert("inputs_at", free + 1);
  } else {
    toml::array& couplers = list_at(*segments.back().as_table(), "couplers");
    if (couplers.back().is_table()) coupler = *couplers.back().as_table();
    couplers.pop_back();
    if (couplers.empty()) segments.pop_back();
  }
  coupler.insert_or_assign("name", kOtherCoupler);
  toml::table segment;
  segment.insert("address", ports.take(io.segments.back().address.ip, 1));
  segment.insert("couplers", toml::array{std::move(coupler)});
  segments.push_back(std::move(segment));
}

void replace_host(toml::table& description, const plant::Plant& plant, std::uint32_t index,
                  Ports& ports) {
  const plant::Host& host = plant.hosts[index];
  toml::table& table = *list_at(description, "host").at(index).as_table();
  table.insert_or_assign("name", kOtherHost);
  table.insert_or_assign("address", ports.take(host.address.ip, host.lanes()));
  for (toml::node& node : list_at(description, "controller")) {
    toml::table& controller = *node.as_table();
    if (!controller.contains("hosts")) continue;
    for (toml::node& seat : list_at(controller, "hosts")) {
      if (seat.value<std::string>() == host.name) *seat.as_string() = kOtherHost;
    }
  }
}

}  // namespace

Shapes::Shapes(const plant::Plant& plant, std::uint32_t rounds, std::uint64_t seed)
    : plant_(plant),
      described_(deploy::revision_of_files(plant)),
      model_(choose_model(plant)),
      lineage_(plant) {
  const std::vector<std::uint32_t> candidates = replaceable_hosts(plant);
  plan_couplers();
  plan_periods();
  Random random(seed);
  for (std::uint32_t round = 0; round < rounds; ++round) {
    hosts_.push_back(candidates[random.below(candidates.size())]);
    for (const Shape shape : {Shape::with_controller, Shape::with_other_host}) {
      lineage_.add(plant_of(revision(round, shape, {})));
    }
    if (obstacle_to_coupler_.empty())
      lineage_.add(plant_of(revision(round, Shape::with_other_coupler, {})));
    if (!obstacle_to_period_.empty()) continue;
    for (const Shape shape : {Shape::with_other_period, Shape::with_period_back})
      lineage_.add(plant_of(revision(round, shape, {})));
  }
}

void Shapes::plan_couplers() {
  const auto copy_in = [&](Shape shape) {
    return plant_of(revision(0, shape, {})).controllers.back();
  };
  plant::Controller copy = copy_in(Shape::with_controller);
  for (const Shape shape : {Shape::with_other_coupler, Shape::with_coupler_back}) {
    try {
      const deploy::Rewiring rewiring = deploy::rewire(copy, copy_in(shape).io);
      obstacle_to_coupler_ = rewiring.obstacle;
      maps_[shape] = copy.io = rewiring.io;
    } catch (const InputError& error) {
      obstacle_to_coupler_ = error.what();
    }
    if (!obstacle_to_coupler_.empty()) return;
  }
}

void Shapes::plan_periods() try {
  const auto copy_in = [&](Shape shape) {
    return plant_of(revision(0, shape, {})).controllers.back();
  };
  // The checker is given no other program for it.
  if (plant::compile_programs(plant_, {model_}).front()->has_slow_tasks())
    throw InputError("its tasks are compiled for its period");
  if (plant_.level < Level::k0_8) throw InputError("the plant's upgrade is not committed");
  plant::Controller copy =
      copy_in(obstacle_to_coupler_.empty() ? Shape::with_coupler_back : Shape::with_controller);
  for (const Shape shape : {Shape::with_other_period, Shape::with_period_back}) {
    plant::Controller next = copy_in(shape);
    const deploy::Rewiring rewiring = deploy::rewire_with_settings(copy, next);
    if (!rewiring.obstacle.empty()) throw InputError(rewiring.obstacle);
    maps_[shape] = next.io = rewiring.io;
    copy = std::move(next);
  }
} catch (const InputError& error) {
  obstacle_to_period_ = error.what();
}

deploy::Revision Shapes::revision(std::uint32_t round, Shape shape,
                                  const deploy::Revision& running) const {
  deploy::Revision revision = described_;
  for (const plant::Controller& controller : plant_.controllers) {
    if (running.controllers.contains(controller.name)) revision.take(running, controller.name);
  }
  if (shape == Shape::described) return revision;

  toml::table description = toml::parse(described_.description);
  Ports ports(plant_);
  const std::string& model = plant_.controllers[model_].name;
  const std::string name = fmt::format("added-by-drill-{}", round + 1);
  add_copy(description, plant_, model_, name, ports);
  revision.controllers[name] = described_.controllers.at(model);
  revision.controllers[name].links = {};
  revision.placements[name] = described_.placements.at(model);
  if (maps_.contains(shape)) revision.controllers[name].io = maps_.at(shape);
  if (shape == Shape::with_other_coupler) {
    replace_coupler(description, plant_.controllers[model_].io, ports);
  }
  if (shape == Shape::with_other_period) {
    list_at(description, "controller")
        .back()
        .as_table()
        ->insert_or_assign("period", format_duration(plant_.controllers[model_].period / 2));
  }
  if (shape == Shape::with_other_host) {
    replace_host(description, plant_, hosts_[round], ports);
    for (auto& [controller, placement] : revision.placements) {
      for (std::vector<std::string>* hosts : {&placement.seats, &placement.pinned}) {
        std::ranges::replace(*hosts, plant_.hosts[hosts_[round]].name, kOtherHost);
      }
    }
  }
  revision.description = (std::ostringstream() << description).str();
  return revision;
}

plant::Plant Shapes::plant_of(const deploy::Revision& revision) const {
  return deploy::plant_of(revision, plant_, plant::every_controller);
}

}  // namespace vplc::drill
