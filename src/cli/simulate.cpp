#include <fmt/core.h>

#include <numeric>
#include <thread>

#include "base/error.hpp"
#include "base/number.hpp"
#include "cli/command.hpp"
#include "lab/drill/cpu_plan.hpp"
#include "lab/sim/campaign.hpp"
#include "lab/sim/exposure.hpp"
#include "lab/sim/rehearsal.hpp"

namespace vplc::cli {
namespace {

std::string seeds = "1..1000";
std::vector<std::string> family_names;
std::uint32_t jobs = 0;
std::uint32_t standbys = 0;
bool trace = false;
bool exposure = false;
std::string plant_file;
std::string link;
std::uint32_t cpus = 0;
std::string disturbance;
bool json = false;
sim::Rehearsal rehearsal;

std::uint64_t parse_seed(std::string_view text) {
  if (const auto seed = parse_number<std::uint32_t>(text)) return *seed;
  throw InputError(
      fmt::format("--seeds: '{}' is not a number below 2^32, or two such as 1..500", seeds));
}

sim::Campaign plan_campaign() {
  if (jobs > 1024) throw InputError("--jobs must be at most 1024");
  if (standbys > 2) throw InputError("--standbys must be 1 or 2, or 0 for either");
  if (jobs == 0) jobs = std::max(1U, std::thread::hardware_concurrency());
  const std::size_t dots = seeds.find("..");
  sim::Campaign campaign{
      .first_seed = parse_seed(seeds.substr(0, dots)), .jobs = jobs, .standbys = standbys};
  campaign.last_seed =
      dots == std::string::npos ? campaign.first_seed : parse_seed(seeds.substr(dots + 2));
  if (campaign.last_seed < campaign.first_seed) throw InputError("--seeds: the range is empty");
  for (const std::string& name : family_names)
    campaign.families.push_back(&sim::family_named(name));
  if (family_names.empty()) {
    for (const sim::Family& family : sim::families()) campaign.families.push_back(&family);
  }
  if (trace) {
    campaign.trace = [](Duration time, const std::string& line) {
      fmt::print("{:12.3f} {}\n", to_ms(time), line);
    };
  }
  return campaign;
}

/// Gives the lanes that spin, and the fields, the CPUs that a drill would.
void share_machine(sim::Setup& setup) {
  if (cpus < drill::kFewestCpusToPin || cpus > 1024)
    throw InputError("--cpus must be from 8 to 1024");
  os::CpuList all(cpus);
  std::iota(all.begin(), all.end(), 0);
  const drill::CpuPlan plan = drill::plan_cpus(setup.plant, all, true);
  if (plan.polled_classes == 0) throw InputError("--cpus needs a period of under 20 ms");
  setup.cpus = cpus;
  setup.lane_cpus = plan.hosts;
  for (std::size_t host = 0; host < plan.hosts.size(); ++host) {
    setup.lane_cpus[host].resize(std::size_t{plan.polled_classes} * setup.plant.hosts[host].cores);
  }
  for (const os::CpuList& each : plan.fields) {
    setup.field_cpus.insert(setup.field_cpus.end(), each.begin(), each.end());
  }
}

int rehearse(const sim::Campaign& campaign) {
  if (!link.empty() && link != "1G" && link != "10G") throw InputError("--link must be 1G or 10G");
  sim::Setup setup{.plant = plant::load(plant_file), .seed = campaign.first_seed};
  for (const plant::Host& host : setup.plant.hosts) {
    if (host.is_unresolved())
      throw InputError(fmt::format("the name '{}' has no address", host.machine));
  }
  if (!link.empty()) {
    for (plant::Host& host : setup.plant.hosts) {
      host.link_bits_per_second = link == "1G" ? 1'000'000'000 : 10'000'000'000;
    }
  }
  if (cpus != 0) share_machine(setup);
  if (!disturbance.empty()) {
    rehearsal.disturbance = sim::disturbance_named(disturbance);
    if (cpus == 0) throw InputError("--disturb needs --cpus");
  }
  rehearsal.trace = campaign.trace;
  const verify::Report report = sim::rehearse(std::move(setup), rehearsal);
  fmt::print("{}", json ? verify::to_json(report) : verify::to_text(report));
  return report.exit_status();
}

int run() {
  const sim::Campaign campaign = plan_campaign();
  if (!plant_file.empty()) return rehearse(campaign);
  if (exposure) return sim::print_exposure(campaign) ? kDone : kFailed;
  if (trace && campaign.size() != 1) throw InputError("--trace needs one --family and one seed");
  return sim::run_campaign(campaign) ? kDone : kFailed;
}

std::string list_families() {
  std::string text;
  for (const sim::Family& family : sim::families()) {
    text += fmt::format("{}{}", text.empty() ? "One of " : ", ", family.name);
  }
  return text + "; ";
}

const Registration kSimulate({
    "simulate",
    "Run the protocol through seeded faults on simulated time",
    {
        {"--seeds", &seeds, "One seed, or a range such as 1..1000"},
        {"--family", &family_names, list_families() + "may be repeated"},
        {"--jobs", &jobs, "Threads; 0 for one on each CPU"},
        {"--standbys", &standbys, "1 or 2 where the hosts allow it; 0 lets each seed draw"},
        {"--trace", &trace, "Print every datagram and event of one history"},
        {"--exposure", &exposure, "Measure how often a kill during a partner's stall is survived"},
        {"--plant", &plant_file, "Run this whole plant instead, once, with the first seed"},
        {"--duration", &rehearsal.duration, "With --plant: simulated time after the start"},
        {"--kills", &rehearsal.kills, "With --plant: hosts to kill and restart, one at a time"},
        {"--link", &link, "With --plant: 1G or 10G, in place of each host's described link"},
        {"--cpus", &cpus, "With --plant: share one machine with so many CPUs, as a drill does"},
        {"--disturb", &disturbance,
         "With --cpus: noise, hiccups, pause, stops, stalls, brownout or busy"},
        {"--json", &json, "With --plant: print the report as a drill's JSON"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
