#include <fmt/chrono.h>

#include <numeric>

#include "api/rollout.hpp"
#include "cli/session.hpp"
#include "deploy/archive.hpp"
#include "deploy/preview.hpp"

namespace vplc::cli {
namespace {

using deploy::Revision;

std::string plant_file;
bool rollback = false;
bool dry_run = false;
bool accept_loss = false;

Revision from_files(const plant::Plant& plant) {
  plant::check_programs(plant);  // Its messages name the user's own files.
  std::vector<std::uint32_t> all(plant.controllers.size());
  std::iota(all.begin(), all.end(), 0);
  Revision revision;
  revision.take_files(plant, all);
  return revision;
}

/// A controller that the revision before `newest` did not have stays as it is.
Revision rolled_back(const deploy::Archive& archive, std::uint64_t newest,
                     const Revision& running) {
  if (newest < 2) throw std::runtime_error("there is no earlier revision in " + archive.place());
  const Revision earlier = archive.get(newest - 1);
  Revision revision;
  for (const auto& [name, sources] : running.controllers) {
    revision.take(earlier.controllers.contains(name) ? earlier : running, name);
  }
  return revision;
}

void record(deploy::Archive& archive, Revision revision, std::uint64_t number) {
  revision.number = number;
  revision.user = api::login_name();
  revision.time = fmt::format("{:%FT%T}Z", fmt::gmtime(std::time(nullptr)));
  if (archive.put(revision)) return;
  throw std::runtime_error(fmt::format(
      "another deploy has recorded revision {} meanwhile, so this one changed nothing", number));
}

int run() {
  const plant::Plant plant = plant::load(plant_file);
  const api::Client client(plant, plant::Access::operate);
  const std::unique_ptr<deploy::Archive> archive = deploy::archive_of(plant);
  std::uint64_t number = archive->newest();
  const Revision newest = archive->get(number);
  api::Rollout rollout(plant, client);
  const Revision running = rollout.running(newest);
  Revision wanted = rollback ? rolled_back(*archive, number, running) : from_files(plant);

  const deploy::Preview preview = deploy::preview(plant, running, wanted);
  fmt::print("{}", preview.text.empty() ? "No program changes.\n" : preview.text);
  std::fflush(stdout);
  if (preview.loses && !accept_loss) {
    throw std::runtime_error(
        "the lines marked ! lose retained values. Nothing was changed. To go ahead, add "
        "--accept-loss");
  }
  rollout.require_no_forces(preview.changed);
  if (dry_run) return kDone;

  // What runs now must be a revision, to go back to and for hosts that restart meanwhile.
  const bool unrecorded = std::ranges::any_of(running.controllers, [&](const auto& entry) {
    return !newest.controllers.contains(entry.first);
  });
  if (unrecorded) record(*archive, running, ++number);
  // Hosts load only the two newest revisions, so none may be left behind on the one before.
  const bool going_back = rollback && !preview.text.empty();
  std::size_t changed = number > 0 && !going_back ? rollout.finish(number) : 0;
  if (!preview.text.empty()) {
    wanted.accepts_loss = accept_loss;
    record(*archive, wanted, ++number);
    changed = rollout.finish(number);
  }
  fmt::print("Revision {} is in effect. Running controllers changed: {}\n", number, changed);
  return kDone;
}

const Registration kDeploy({
    "deploy",
    "Show how the programs' files differ from what runs, and change to them without a stop",
    {
        plant_argument(plant_file),
        {"--dry-run", &dry_run, "Only show what would change"},
        {"--accept-loss", &accept_loss, "Go ahead even if retained values are dropped or narrowed"},
        {"--rollback", &rollback, "Go back to the revision before the newest, not to the files"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
