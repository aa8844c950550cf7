#include "deploy/folder/snapshot.hpp"

#include "deploy/archive/in_force.hpp"
#include "deploy/folder/merge.hpp"
#include "deploy/folder/own_keys.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/revision/program_copy.hpp"
#include "plant/description/eds_copies.hpp"

namespace vplc::deploy {
namespace {

constexpr std::uint64_t kLongestWalk = 300;

}  // namespace

Text Text::of(std::string content) {
  std::string digest = digest_of_lines(content);
  return {std::move(digest), std::move(content)};
}

std::optional<Text> merge(const Text& base, const Text& theirs, const Text& ours) {
  if (theirs == base || theirs == ours) return ours;
  if (ours == base) return theirs;
  if (!base.content || !theirs.content || !ours.content) return std::nullopt;
  std::optional<std::string> both = merge(*base.content, *theirs.content, *ours.content);
  return both ? std::optional(Text::of(std::move(*both))) : std::nullopt;
}

const Text& Snapshot::operator[](const std::string& path) const {
  static const Text none;
  const auto found = files.find(path);
  return found != files.end() ? found->second : none;
}

Snapshot snapshot_without_files(const Revision& revision) {
  return {revision.number,
          identity_of(revision),
          revision.time,
          revision.user,
          revision.rollback_goal != 0 && revision.repeats == 0,
          revision.ancestors};
}

Snapshot snapshot_of(const plant::Plant& plant, const Revision& revision) {
  Snapshot snapshot = snapshot_without_files(revision);
  std::string description = revision.description;
  for (auto& [name, content] : plant::take_out_eds_copies(description))
    snapshot.files[path_in(plant, plant.file.parent_path() / name)] = Text::of(std::move(content));
  snapshot.files[path_in(plant, plant.file)] = Text::of(without_own_keys(description));
  for (const auto& [file, digest] : lay_out(plant, revision))
    snapshot.files[path_in(plant, file)] = Text::of(revision.texts.at(digest));
  return snapshot;
}

std::set<std::string> differences(const Snapshot& one, const Snapshot& other) {
  std::set<std::string> paths;
  for (const Snapshot* const side : {&one, &other}) {
    for (const auto& [path, text] : side->files) {
      if (one[path] != other[path]) paths.insert(path);
    }
  }
  return paths;
}

std::optional<Revision> Past::revision(std::uint64_t number) const try {
  if (number == 0 || number > newest_.number) return std::nullopt;
  Revision revision = number == newest_.number ? newest_ : archive_.get(number);
  if (revision.level < newest_.level && number > last_before_commit_) {
    bool is_lowered = false;
    revision = in_force_at(archive_, number, &is_lowered);
    if (!is_lowered) last_before_commit_ = number;
  }
  if (revision.description.empty()) return std::nullopt;
  return revision;
} catch (const ArchiveDown&) {
  throw;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

Snapshot Past::snapshot(const Revision& revision) const {
  if (revision.description != description_) {
    plant_ = plant_of(revision, local_, plant::every_controller);
    description_ = revision.description;
  }
  return snapshot_of(plant_, revision);
}

void Past::walk(const std::function<bool(const Revision&)>& visit) const {
  for (std::uint64_t back = 0; back < kLongestWalk; ++back) {
    const std::optional<Revision> found = revision(newest_.number - back);
    if (!found || !visit(*found)) return;
  }
}

}  // namespace vplc::deploy
