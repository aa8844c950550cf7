#include "lab/verify/replay.hpp"

#include <fmt/core.h>

#include "cli/command.hpp"
#include "deploy/agent/own_description.hpp"
#include "lab/verify/chronicle.hpp"
#include "lab/verify/recorded_editions.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string controller_name;
std::vector<std::string> folders;
std::vector<std::string> names;
std::uint64_t cycle = 0;

int run() {
  const std::vector<std::filesystem::path> paths(folders.begin(), folders.end());
  const record::Recording recording(paths);
  const verify::RecordedPlant recorded(
      deploy::read_edited(plant_file, plant::every_controller).plant, recording, paths);
  const plant::Plant& plant = recorded.lineage().plant;
  const std::uint32_t index = plant.controller_index(controller_name);
  verify::Subject subject{&plant, &plant.controllers[index], index};
  subject.add_edition(verify::recorded_programs(plant, {index}).front());
  std::vector<IoMap> wirings;
  for (const auto& [whose, io] : recorded.lineage().later_wirings) {
    if (whose != index) continue;
    wirings.push_back(io);
    subject.later_couplers |= io.all();
  }
  fmt::print(stderr, "{}", verify::add_recorded_editions({&subject, 1}, recording, paths));
  const verify::Replayed replayed =
      verify::replay(recording, subject, cycle != 0 ? std::optional(cycle) : std::nullopt, wirings);
  if (replayed.later_run) {
    fmt::print(stderr,
               "{} began another run after this one, but the recording has no output of that\n",
               controller_name);
  }
  if (!replayed.unrecorded.empty()) fmt::print(stderr, "{}\n", replayed.unrecorded);
  fmt::print(stderr, "{}", recording.cuts());

  const st::Program& program = replayed.edition->program();
  std::vector<st::Tag> tags = names.empty() ? program.tags() : std::vector<st::Tag>();
  for (const std::string& name : names) tags.push_back(program.find_tag(name));
  fmt::print("// {} after cycle {}, in epoch {}.\n", controller_name, replayed.scan.cycle,
             wire::number(replayed.scan.epoch));
  for (const st::Tag& tag : tags) {
    const ByteView value = ByteView(replayed.image).subspan(tag.region.offset, tag.region.size);
    fmt::print("{} := {};\n", tag.name, program.format(tag, value));
  }
  return kDone;
}

const Registration kReplay({
    "replay",
    "Run a recording again up to a cycle, and print the variables there",
    {
        plant_argument(plant_file),
        controller_argument(controller_name),
        {"DIR", &folders, "The recording, or one from each machine", true},
        {"--cycle", &cycle, "Stop after this cycle; 0 for the last one recorded"},
        {"--tag", &names, "Print only this variable, or part of one; may be repeated"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
