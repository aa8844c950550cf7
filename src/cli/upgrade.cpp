// The command that shows how far an upgrade has got, and ends it.
#include <fmt/format.h>

#include "base/error.hpp"
#include "cli/survey.hpp"
#include "cli/table.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/archive/field_signs.hpp"
#include "deploy/rollout/commit.hpp"
#include "plant/description/link_rings.hpp"

namespace vplc::cli {
namespace {

constexpr std::string_view kNewest = name_of(kNewestLevel);

std::string plant_file;
bool commits = false;

void print_machines(const plant::Plant& plant, const client::PlantStatus& status) {
  std::vector<Row> rows{{"NAME", "KIND", "RELEASE", "LEVEL"}};
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    Row& row = rows.emplace_back(Row{plant.hosts[host].name, "host", "no answer"});
    if (const std::optional<client::HostReport>& report = status.hosts[host]) {
      row.back() = report->release;
      row.emplace_back(name_of(report->level));
    }
  }
  for (const auto& [name, level] : deploy::levels_of_fields(plant)) {
    rows.push_back(
        {name, "field",
         level == Level::k0_7 ? "earlier, or not seen" : fmt::format("{}.0", name_of(level))});
  }
  print_table(rows);
  for (const std::string& refusal : status.refusals) fmt::print("{}\n", refusal);
}

void print_unswitched(const deploy::UpgradeProgress& progress) {
  if (!progress.waiting_hosts.empty()) {
    fmt::print("These hosts have yet to take up the level, and `vplc status` says why: {}\n",
               fmt::join(progress.waiting_hosts, ", "));
  }
  if (!progress.waiting_controllers.empty()) {
    fmt::print("These controllers switch once all their copies are on hosts that can follow: {}\n",
               fmt::join(progress.waiting_controllers, ", "));
  }
}

/// A drain is refused on fewer than three hosts. After the commit the host has no copy, and
/// controllers may wait for it to be protected.
std::string step_for(const std::string& host, std::size_t hosts, bool is_committed) {
  std::string install = fmt::format("install " VPLC_VERSION " on {} and restart it", host);
  if (is_committed) return install;
  if (hosts == 1) return "at a standstill, since outputs go safe meanwhile, " + install;
  if (hosts == 2) return "while `vplc status` shows all protected, " + install;
  return fmt::format("while `vplc status` shows all protected, drain {}, install " VPLC_VERSION
                     " there, restart it and undo the drain",
                     host);
}

/// By their rules, the controllers whose programs lack the newest. `revision` may be none.
using OldRules = std::map<Level, std::vector<std::string>>;

OldRules old_rules_in(const deploy::Revision& revision) {
  OldRules old;
  for (const auto& [name, sources] : revision.controllers) {
    if (sources.dialect.rules < kNewestLevel) old[sources.dialect.rules].push_back(name);
  }
  return old;
}

std::string next_step(const deploy::UpgradeProgress& progress, std::size_t hosts, Level level,
                      const OldRules& old_rules) {
  const bool is_committed = level == kNewestLevel;
  if (!progress.old_hosts.empty()) {
    if (level >= kPreviousLevel && (is_committed || !old_rules.contains(Level::k0_7)))
      return step_for(progress.old_hosts.front(), hosts, is_committed);
    return fmt::format(
        "with release {0}.0 on every host and here, give `vplc upgrade {1} --commit` "
        "and `vplc deploy {1}`. Only then install " VPLC_VERSION,
        name_of(kPreviousLevel), plant_file);
  }
  if (!progress.silent_hosts.empty()) return "start " + progress.silent_hosts.front();
  if (!is_committed) {
    return fmt::format("`vplc upgrade {} --commit`. After that there is no way back", plant_file);
  }
  if (!progress.is_switched()) return "wait, and look again";
  if (old_rules.empty()) return "none";
  return fmt::format("`vplc deploy {}`, which gives the programs this release's fixes", plant_file);
}

int show() {
  const Survey survey = survey_plant(plant_file, plant::Access::read_only);
  const plant::Plant& plant = survey.session->plant;
  const deploy::Revision newest = deploy::newest_known(plant);
  const bool is_deployed =
      newest.number > 0 || std::ranges::any_of(survey.status.hosts, [](const auto& report) {
        return report && report->revision > 0;
      });
  const Level level =
      is_deployed
          ? std::max(plant.level, deploy::level_of_hosts(survey.status).value_or(plant.level))
          : deploy::level_of_files(plant);
  const bool is_committed = level == kNewestLevel;
  const deploy::UpgradeProgress progress = deploy::progress_of(plant, survey.status);
  print_machines(plant, survey.status);
  fmt::print("\nThe plant is at level {}{}.\n", name_of(level),
             is_committed ? ", the newest. Hosts of an earlier release take no copy"
                          : ". Each host can still go back to its earlier release");
  for (const std::string& line : progress.obstacles()) fmt::print("In the way: {}.\n", line);
  if (is_committed) print_unswitched(progress);
  if (const std::string ring = plant::describe_ring(plant); !ring.empty()) {
    fmt::print(
        "warning: {}. Until that is deployed, the ring can start on values that no scan had\n",
        ring);
  }
  const OldRules old_rules = old_rules_in(newest);
  for (const auto& [rules, names] : is_committed ? old_rules : OldRules()) {
    fmt::print("These controllers still have the rules of {}, and lack the fixes to programs: {}\n",
               name_of(rules), fmt::join(names, ", "));
  }
  fmt::print("Next step: {}.\n", next_step(progress, plant.hosts.size(), level, old_rules));
  survey.require_no_doubt();
  return kDone;
}

int commit() {
  if (client::uses_named_token())
    throw InputError("--commit needs operate.token, and takes no named token");
  const auto [revision, is_first, progress] =
      deploy::commit_upgrade(deploy::read_own(plant_file, plant::every_controller));
  if (revision == 0) {
    fmt::print("The plant is at level {} already.\n", kNewest);
  } else {
    fmt::print(
        "Revision {} turns level {} on. There is no way back to an earlier release now.\n"
        "Programs keep their meanings until the next deploy.\n",
        revision, kNewest);
  }
  if (is_first) fmt::print("From now on, edits to the files take effect only by `vplc deploy`.\n");
  for (const std::string& line : progress.obstacles()) fmt::print("{}.\n", line);
  print_unswitched(progress);
  return progress.is_switched() ? kDone : kFailed;
}

const Registration kUpgrade({
    "upgrade",
    "Show each machine's release and the next step of an upgrade, or commit it",
    {
        plant_argument(plant_file),
        {"--commit", &commits, "Turn the new level on. There is then no way back"},
    },
    [] { return commits ? commit() : show(); },
});

}  // namespace
}  // namespace vplc::cli
