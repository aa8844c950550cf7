#include "field/field.hpp"

#include <fmt/core.h>

#include <map>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"
#include "field/panel.hpp"
#include "os/stop_signals.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string name;
std::string record_folder;
std::string cpus;
bool spin = false;
std::vector<std::string> words;

int run_field() {
  const os::Descriptor stop = os::catch_stop_signals();
  const plant::Plant plant = plant::load(plant_file);
  const std::uint32_t index = plant.field_index(name);
  field::Field field(
      plant, index, {record_folder, cpus.empty() ? os::CpuList{} : os::parse_cpu_list(cpus), spin});
  field::Panel panel(plant, index, field);
  for (const std::string& shortfall : field.shortfalls()) {
    fmt::print(stderr, "{} runs without {}\n", name, shortfall);
  }
  std::array<pollfd, 2> sources{{{stop.get(), POLLIN}, {panel.descriptor(), POLLIN}}};
  while (sources[0].revents == 0) {
    poll(sources.data(), sources.size(), -1);
    if (sources[1].revents != 0) panel.serve_one();
  }
  const field::Counters counters = field.counters();
  if (counters.dropped() > 0) {
    fmt::print(stderr, "{} dropped {} malformed, {} forged and {} replayed datagrams\n", name,
               counters.count(wire::Receipt::malformed), counters.count(wire::Receipt::forged),
               counters.count(wire::Receipt::replayed));
  }
  return kDone;
}

int run_coupler() {
  if (words.size() > 2) throw InputError("name one coupler at most, and then one action");
  const plant::Plant plant = plant::load(plant_file);
  const plant::Controller& controller = plant.controllers[plant.controller_index(name)];
  if (controller.io.couplers.empty()) throw InputError(controller.name + " has no couplers");
  using enum field::Switch;
  const std::map<std::string, std::vector<field::Switch>> actions{
      {"off", {off}}, {"on", {on}}, {"reboot", {off, on}}, {"reset", {reset}}};
  const auto action = actions.find(words.back());
  if (action == actions.end()) {
    throw InputError(
        fmt::format("the last word must be off, on, reboot or reset, not '{}'", words.back()));
  }
  const std::uint64_t couplers =
      words.size() == 1 ? field::kAllCouplers : bit(field::coupler_index(controller, words[0]));
  for (const field::Switch position : action->second) {
    field::operate(plant, controller, couplers, position);
  }
  return kDone;
}

const Registration kField({
    "field",
    "Run one field's couplers, in front of Modbus devices or simulated machines",
    {
        plant_argument(plant_file),
        {"NAME", &name, "Which of its fields", true},
        {"--record", &record_folder, "Hand every coupler event to a recorder through this folder"},
        {"--cpus", &cpus, "Run a thread on each of these, such as 2-5,8"},
        {"--poll", &spin, "Spin instead of sleeping"},
    },
    run_field,
});

const Registration kCoupler({
    "coupler",
    "Switch or reset couplers, on their field's machine",
    {
        plant_argument(plant_file),
        {"CONTROLLER", &name, "Whose couplers", true},
        {"ACTION", &words, "[COUPLER] off|on|reboot|reset. With no COUPLER, all of them", true},
    },
    run_coupler,
});

}  // namespace
}  // namespace vplc::cli
