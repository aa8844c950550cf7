#include "deploy/rollout/recovery.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/agent/left_revisions.hpp"
#include "deploy/archive/delivery.hpp"
#include "deploy/archive/shared_folder.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/folder/base.hpp"
#include "deploy/plan/shapes.hpp"
#include "deploy/revision/ancestry.hpp"
#include "plant/keys/keys.hpp"
#include "st/syntax/source.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// Empty if the folder has none, or is closed to this user.
fs::path newest_file_in(const fs::path& folder, std::uint64_t* number = nullptr) try {
  const std::uint64_t newest = folder_archive(folder)->newest();
  if (number != nullptr) *number = newest;
  return newest > 0 ? folder / fmt::format("{}.json", newest) : fs::path();
} catch (const std::system_error&) {
  return {};
}

class Search {
 public:
  Search(const plant::Plant& local, const Revision& archived)
      : local_(local), archived_(archived) {}

  std::optional<Recovery> run() && {
    for (const plant::Host& host : local_.hosts) look_at_host(data_folder_in_use(local_, host));
    const bool has_hosts_copy = best_.has_value();
    if (has_hosts_copy) best_->is_a_hosts = true;
    // These may be from before the plant went back on purpose, which a host's copy never is.
    bool has_backup = false;
    if (archived_.number == 0 && !local_.etcd.empty()) {
      has_backup = consider(backup_copy_beside(local_.file));
      has_backup = consider(newest_file_in(local_.revisions_folder)) || has_backup;
      consider(cache_file_of(local_));
    }
    if (!best_) return std::nullopt;
    best_->is_rebuild = !has_hosts_copy && !best_->copy.description.empty() &&
                        (has_backup || has_new_disk_ || begins_anew());
    best_->base = base_from(*best_);
    return std::move(best_);
  }

 private:
  void look_at_host(const fs::path& data) {
    std::error_code closed;
    if (exists(data / "retained.log", closed) && !closed && !has_had_a_revision(data))
      has_new_disk_ = true;
    const bool has_left_it = archived_.number > 0 && LeftRevisions(data).apart_from({}).contains(
                                                         identity_of_deploy(archived_));
    std::uint64_t number = 0;
    const fs::path kept = newest_file_in(data / "revisions", &number);
    // A plant may have hundreds of hosts on one machine, and nearly always they have no news.
    const std::uint64_t deployed = archived_.repeats != 0 ? archived_.repeats : archived_.number;
    if ((number > deployed || has_left_it) && numbers_seen_.insert(number).second)
      consider(kept, data);
    consider(delivered_in(data / "revisions"), data);
  }

  /// Whether the file has a revision that the archive lacks.
  bool consider(const fs::path& file, const fs::path& data = {}) {
    std::optional<Revision> copy = read_copy(file);
    if (!copy || copy->number == 0 || is_another_plants(*copy, local_)) return false;
    const bool has_gone_back = repeats_an_ancestor(archived_, *copy) ||
                               (archived_.number < copy->number && !supersedes(archived_, *copy)) ||
                               (!data.empty() && LeftRevisions(data).apart_from(*copy).contains(
                                                     identity_of_deploy(archived_)));
    if (!has_gone_back) return false;
    // The cache may have a revision of another line, which the hosts have refused.
    if (best_ && best_->is_a_hosts &&
        (copy->number <= best_->copy.number || is_of_another_line(*copy, best_->copy)))
      return false;
    if (!best_ || is_later(*copy, best_->copy)) best_ = {.copy = std::move(*copy), .file = file};
    return true;
  }

  /// No host was ever seen with those seats, or the description is no longer that plant's.
  [[nodiscard]] bool begins_anew() const {
    const Revision& copy = best_->copy;
    return copy.seats_unchecked ||
           differ_in_shape(read_beside(local_, copy.description, plant::every_controller), local_);
  }

  [[nodiscard]] Revision base_from(const Recovery& found) const {
    const Revision& copy = found.copy;
    if (found.is_rebuild) {
      Revision base = head_only(copy);
      base.repeats = 0;
      base.rules = copy.rules;
      base.rebuilt_in = copy.number + 1;
      base.stopped_by = copy.stopped_by;
      base.holds = copy.holds;
      return base;
    }
    // `vplc stop` may have recorded holds in the archive that had gone back.
    const std::uint64_t since = archived_.repeats != 0 ? archived_.repeats : archived_.number;
    Revision last = head_only(archived_.number < copy.number ? copy : archived_);
    last.stopped_by = archived_.stopped_by;
    last.holds = archived_.holds;
    return in_place_of(last, copy, since);
  }

  const plant::Plant& local_;
  const Revision& archived_;
  std::optional<Recovery> best_;
  std::set<std::uint64_t> numbers_seen_;
  bool has_new_disk_ = false;
};

}  // namespace

std::string Recovery::text() const {
  return fmt::format("> The revisions have been lost. This goes on from revision {}, in {}{}\n",
                     copy.number, file.string(),
                     is_rebuild ? ", with the seats that the description gives" : "");
}

void Recovery::put_back(Archive& archive) const {
  if (is_rebuild || archive.newest() >= copy.number) return;
  if (!archive.put(copy))
    throw std::runtime_error("another deploy has just run, so this one changed nothing");
}

std::optional<Recovery> find_recovery(const plant::Plant& local, const Revision& archived) {
  return Search(local, archived).run();
}

std::set<std::string> lines_under_unknown_rules(const plant::Plant& local) try {
  const auto has_had_one = [&](const plant::Host& host) {
    std::error_code closed;
    const fs::path data = data_folder_in_use(local, host);
    return exists(data / "retained.log", closed) && has_had_a_revision(data);
  };
  // No revision has older rules than the release that made the keys.
  const Level oldest = plant::level_of_keys(local);
  if (oldest >= local.rules ||
      !(has_a_base(local) || std::ranges::any_of(local.hosts, has_had_one)))
    return {};
  std::set<std::string> lines;
  for (const auto& program : plant::check_programs(local)) {
    for (const std::string& line : program->changes()) {
      for (const Level since : {Level::k0_8, Level::k0_9}) {
        if (since > oldest && line.ends_with(st::mark_of_rule(since))) lines.insert(line);
      }
    }
  }
  return lines;
} catch (const InputError&) {
  return {};  // It cannot have run under the newest rules.
}

fs::path backup_copy_beside(const fs::path& plant_file) {
  return plant_file.parent_path() / fmt::format(".{}.revision", plant_file.filename().string());
}

}  // namespace vplc::deploy
