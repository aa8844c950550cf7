// The command that lists what has been deployed.
#include <fmt/format.h>

#include <set>

#include "base/error.hpp"
#include "base/number.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/revision/difference.hpp"

namespace vplc::cli {
namespace {

using deploy::Revision;

constexpr std::size_t kMostNames = 3;

std::string plant_file;
std::string shown;
std::uint64_t last = 20;

/// Nothing if there are none.
void add_names(std::vector<std::string>& parts, std::string_view what,
               const std::set<std::string>& names) {
  if (names.empty()) return;
  std::vector<std::string> some(names.begin(), names.end());
  some.resize(std::min(some.size(), kMostNames));
  const std::size_t more = names.size() - some.size();
  parts.push_back(fmt::format("{} {}{}", what, fmt::join(some, ", "),
                              more > 0 ? fmt::format(" and {} more", more) : ""));
}

std::string summary_of(const Revision& from, const Revision& to, const std::string& description) {
  if (from.number == 0) {
    return fmt::format("{}. Controllers: {}", to.number == 1 ? "the first" : "the oldest kept",
                       to.controllers.size());
  }
  std::set<std::string> files;
  for (const deploy::ChangedFile& file : changed_files(from, to, description)) {
    files.insert(file.name);
  }
  std::set<std::string> added;
  std::set<std::string> changed;
  std::set<std::string> removed;
  for (const auto& [name, sources] : to.controllers) {
    const auto old = from.controllers.find(name);
    if (old == from.controllers.end()) {
      added.insert(name);
    } else if (old->second != sources) {
      changed.insert(name);
    }
  }
  for (const auto& [name, sources] : from.controllers) {
    if (!to.controllers.contains(name)) removed.insert(name);
  }
  std::vector<std::string> parts;
  add_names(parts, "edits", files);
  add_names(parts, "changes", changed);
  add_names(parts, "adds", added);
  add_names(parts, "removes", removed);
  if (to.level != from.level) parts.push_back(fmt::format("turns level {} on", name_of(to.level)));
  if (to.rules != from.rules) parts.push_back(fmt::format("the rules of {}", name_of(to.rules)));
  if (parts.empty()) parts.emplace_back("no change to programs or the description");
  if (to.rollback_goal != 0) parts.insert(parts.begin(), "rollback");
  if (to.accepts_loss) parts.emplace_back("with --accept-loss");
  return fmt::to_string(fmt::join(parts, "; "));
}

int run() {
  const plant::Plant local = deploy::read_own(plant_file, plant::seated_on({})).plant;
  const std::unique_ptr<deploy::Archive> archive = deploy::archive_of(local);
  const std::uint64_t oldest = archive->oldest();
  std::uint64_t newest = archive->newest();
  if (newest == 0) {
    const char* const none = "There are no revisions: the plant runs from its files";
    if (!shown.empty()) throw InputError(none);
    fmt::print("{}\n", none);
    return kDone;
  }
  std::uint64_t first = last == 0 || last > newest - oldest ? oldest : newest - last + 1;
  if (!shown.empty()) {
    const std::optional<std::uint64_t> number = parse_number<std::uint64_t>(shown);
    if (!number || *number < oldest || *number > newest) {
      throw InputError(fmt::format("{} has revisions {} to {}, and '{}' is not one",
                                   archive->place(), oldest, newest, shown));
    }
    first = newest = *number;
  }
  const std::string description = local.file.filename();
  std::vector<Row> rows{{"REVISION", "TIME", "USER", "WHAT"}};
  std::string lines;
  Revision before = archive->get(archive->has(first - 1) ? first - 1 : 0);
  for (std::uint64_t number = first; number <= newest; ++number) {
    if (shown.empty() && !archive->has(number)) continue;
    Revision revision = archive->get(number);
    rows.push_back({std::to_string(number), revision.time, revision.user,
                    summary_of(before, revision, description)});
    if (!shown.empty()) lines = describe_lines(changed_files(before, revision, description));
    before = std::move(revision);
  }
  print_table(rows);
  fmt::print("{}", lines);
  if (shown.empty() && first > oldest) {
    fmt::print("Older revisions, which --last 0 lists too: {}\n", first - oldest);
  }
  return kDone;
}

const Registration kRevisions({
    "revisions",
    "List who deployed what and when, or show the lines that one revision changed",
    {
        plant_argument(plant_file),
        {"NUMBER", &shown, "The revision whose changed lines to show"},
        {"--last", &last, "List only this many of the newest. 0: all"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
