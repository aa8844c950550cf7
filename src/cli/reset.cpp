#include <fmt/core.h>

#include <atomic>

#include "base/error.hpp"
#include "base/parallel.hpp"
#include "cli/survey.hpp"

namespace vplc::cli {
namespace {

/// Each mostly waits for its controller's scans.
constexpr std::size_t kResetsAtOnce = 16;

std::string plant_file;
std::vector<std::string> names;
std::vector<std::string> lines;

std::string require_released(const client::Reply& reply) {
  if (!require_done(reply).values.empty()) throw std::runtime_error(reply.message);
  return reply.message;
}

/// The scan that names the locks which there were when the command was given, from a later one.
wire::ScanId at_launch(wire::ScanId seen, Instant seen_by, Duration period) {
  // Scans that were missed since must not hide a lock that the operator has only just seen.
  constexpr Duration kReactionTime = std::chrono::milliseconds(100);
  const wire::Cycle since = std::max(seen_by - kLaunched - kReactionTime, Duration()) / period;
  return {seen.epoch, seen.cycle - std::min(since, seen.cycle)};
}

int reset_one() {
  const Session session(plant_file, plant::Access::operate);
  const std::uint32_t index = session.plant.controller_index(names.front());
  const std::string coupler = names.size() > 1 ? names.back() : "";
  // The period in force may be another than that of any revision which this machine can get.
  const Duration period =
      session.client.status_of(session.plant.controllers[index].seats).controllers[index].period;
  // Any read gives a secure scan.
  const wire::ScanId now = require_done(session.client.forces(index)).scan;
  const wire::ScanId seen = at_launch(now, Instant::clock::now(), period);
  fmt::print("{}\n", require_released(session.client.reset(index, seen, coupler)));
  return kDone;
}

std::vector<std::uint32_t> controllers_with_locks(const plant::Plant& plant) {
  std::vector<std::uint32_t> chosen = plant.all_controllers();
  for (const std::string& line : lines) {
    std::erase_if(chosen, [&](std::uint32_t each) { return plant.controllers[each].line != line; });
    if (chosen.empty()) throw InputError(fmt::format("no controller has the line '{}'", line));
  }
  std::erase_if(chosen, [&](std::uint32_t each) {
    const IoMap& io = plant.controllers[each].io;
    bool locks = false;
    for (const std::size_t number : Bits(io.in_use())) locks |= io.couplers[number].stay_safe;
    return !locks;
  });
  return chosen;
}

int reset_many() {
  const Session session(whole_plant(plant_file), plant::Access::operate);
  const std::vector<std::uint32_t> chosen = controllers_with_locks(session.plant);
  // One look names all locks, so a machine that trips while the others are reset stays locked.
  Instant asked;
  client::PlantStatus status;
  const auto is_seen = [&](std::uint32_t each) {
    return status.controllers[each].primary.has_value();
  };
  for (int looks = 0; looks < client::kLooksAtSlowHosts; ++looks) {
    asked = Instant::clock::now();
    status = session.client.status();
    // A report may be of the end of a look that was held up.
    if (looks > 0) asked = Instant::clock::now();
    if (std::ranges::all_of(chosen, is_seen)) break;
  }
  for (const std::string& refusal : status.refusals) fmt::print(stderr, "vplc: {}\n", refusal);
  std::atomic<std::size_t> released = 0;
  const auto reset = [&](std::size_t at) {
    const std::string& name = session.plant.controllers[chosen[at]].name;
    const client::ControllerStatus& seen = status.controllers[chosen[at]];
    try {
      if (!seen.primary) throw std::runtime_error("no host that answers runs it");
      const client::Reply reply = session.client.reset(
          chosen[at], at_launch({seen.epoch, seen.cycle}, asked, seen.period), "");
      fmt::print("{}: {}\n", name, require_released(reply));
      ++released;
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "vplc: {}: {}\n", name, error.what());
    }
  };
  in_parallel(chosen.size(), reset, kResetsAtOnce);
  fmt::print("Controllers with stay_safe that have no lock left: {} of {}\n", released.load(),
             chosen.size());
  return released == chosen.size() ? kDone : kFailed;
}

int run() {
  if (names.size() > 2 || lines.size() > (names.empty() ? 1 : 0))
    throw InputError("give a controller and at most one of its couplers, or else one --line");
  // A script's variable that is not set must not widen the reset.
  const auto is_blank = [](const std::string& name) {
    return name.find_first_not_of(" \t\r\n") == std::string::npos;
  };
  if (std::ranges::any_of(names, is_blank) || std::ranges::any_of(lines, is_blank))
    throw InputError("a name cannot be empty");
  return names.empty() ? reset_many() : reset_one();
}

const Registration kReset({
    "reset",
    "Release the stay_safe locks of a coupler, a controller, a line or the whole plant",
    {
        plant_argument(plant_file),
        {"NAME", &names, "A controller, and perhaps one of its couplers. With none, all of them"},
        {"--line", &lines, "Every controller of this line"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
