#include "deploy/folder/pull.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/file.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/in_force.hpp"
#include "deploy/folder/merge.hpp"
#include "deploy/folder/news.hpp"
#include "deploy/folder/own_keys.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/revision/program_copy.hpp"
#include "os/synced_file.hpp"
#include "plant/description/eds_copies.hpp"
#include "plant/gsdml/excerpt_mark.hpp"
#include "st/front/folders.hpp"
#include "st/front/twincat/exclusions.hpp"
#include "st/limits.hpp"
#include "st/syntax/source.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// What the copy of a file as it runs is called, after that file's name.
constexpr const char* kRunning = ".running";

bool lies_in(const fs::path& path, const fs::path& folder) {
  const fs::path relative = path.lexically_relative(folder);
  return !relative.empty() && *relative.begin() != "..";
}

bool lies_in_any(const fs::path& path, const std::set<std::string>& entries) {
  return std::ranges::any_of(entries, [&](const auto& entry) { return lies_in(path, entry); });
}

/// None if the folder cannot be read as a program.
std::vector<fs::path> files_in(const fs::path& folder, Level rules) try {
  return st::expand_folders({folder}, rules);
} catch (const InputError&) {
  return {};
}

std::set<std::string> paths_of_entries(const plant::Plant& plant) {
  std::set<std::string> paths;
  for (const fs::path& entry : entries_of(plant)) paths.insert(path_in(plant, entry));
  return paths;
}

/// A pull that was interrupted may have left empty folders, and a draft, which ends in a number.
bool is_vacant(const fs::path& entry) {
  if (!is_directory(entry)) return !exists(entry);
  return std::ranges::all_of(fs::recursive_directory_iterator(entry), [](const fs::path& each) {
    const std::string ending = each.extension();
    return is_directory(each) ||
           (ending.size() > 1 && ending.find_first_not_of(".0123456789") == std::string::npos);
  });
}

/// Through a link, and with the mode that the file has.
void put_file(const fs::path& link, std::string_view content) {
  const fs::path file = fs::weakly_canonical(fs::absolute(link));
  fs::create_directories(file.parent_path());
  replace_file(file, content, [&](const fs::path& draft) {
    if (exists(file)) permissions(draft, status(file).permissions());
    os::sync_file(draft);
  });
}

/// Empty if it cannot be had.
std::string running_description(const fs::path& file, std::string_view text) {
  try {
    const plant::Plant bare =
        read_by_any_rules(file, plant::bare_description(file, text), plant::every_controller);
    const std::unique_ptr<Archive> archive = archive_of(bare);
    return archive->get(archive->newest()).description;
  } catch (const InputError&) {
    return "";  // The mistake in the file itself is the one to report.
  }
}

/// What runs stands in for the vendors' files that are missing, whose names go to `borrowed`.
OwnDescription read_local(const fs::path& file, std::set<std::string>& borrowed) {
  try {
    return read_edited(file, plant::every_controller);
  } catch (const InputError&) {
    if (!is_regular_file(file)) throw;
    std::string text(plain_text(read_file(file, SIZE_MAX), file.string()));
    if (text.find("gsdml") == std::string::npos && text.find("eds") == std::string::npos) throw;
    borrowed = plant::borrow_eds_copies(file, text, running_description(file, text));
    if (borrowed.empty()) throw;
    return {text, read_by_any_rules(file, text, plant::every_controller)};
  }
}

/// The user's files, by their paths in a snapshot.
class Folder {
 public:
  explicit Folder(const fs::path& file) : description_(read_file(file, SIZE_MAX)) {
    OwnDescription described = read_local(file, borrowed_);
    local_ = std::move(described.plant);
    entries_ = paths_of_entries(local_);
    description_ = std::string(plain_text(description_, file.string()));
    for (auto& [name, content] : plant::take_out_eds_copies(description_)) {
      copied_.insert(path_of(name));
      own_.files[path_of(name)] = Text::of(std::move(content));
    }
    own_.files[path_in(local_, file)] = Text::of(without_own_keys(description_));
    for (const fs::path& entry : entries_of(local_)) {
      if (is_vacant(entry)) continue;
      for (const fs::path& each : st::expand_folders({entry})) {
        spelt_[path_in(local_, each)] = each;
        read(path_in(local_, each));
      }
    }
    for (const auto& [name, copy] : plant::take_out_eds_copies(described.text))
      vendors_files_.insert(path_of(name));
  }

  [[nodiscard]] const plant::Plant& local() const { return local_; }
  /// The files that the description names, and those that were `read`.
  [[nodiscard]] const Snapshot& own() const { return own_; }

  const Text& read(const std::string& path) {
    if (!own_[path].exists() && exists(file_at(path)))
      own_.files[path] = Text::of(read_file(file_at(path), st::kMaxExportBytes));
    return own_[path];
  }

  [[nodiscard]] fs::path file_at(const std::string& path) const {
    const auto found = spelt_.find(path);
    return found != spelt_.end() ? found->second
                                 : (local_.file.parent_path() / path).lexically_normal();
  }

  [[nodiscard]] bool is_description(const std::string& path) const {
    return path == path_in(local_, local_.file);
  }

  /// A revision must not choose any other place on this machine to write to.
  [[nodiscard]] bool may_write(const std::string& path) const {
    return !within_plant(local_, file_at(path)).empty() || lies_in_any(path, entries_);
  }

  /// The description names it, or a folder for it.
  [[nodiscard]] bool names(const std::string& path) const {
    return is_description(path) || vendors_files_.contains(path) || lies_in_any(path, entries_);
  }

  /// The description names it, or a folder for it, and that is not there.
  [[nodiscard]] bool misses(const std::string& path) const {
    const auto is_it = [&](const std::string& name) { return path == path_of(name); };
    return std::ranges::any_of(borrowed_, is_it) ||
           std::ranges::any_of(entries_, [&](const std::string& entry) {
             return lies_in(path, entry) && is_vacant(file_at(entry));
           });
  }

  /// Whether a deploy by those rules would leave it out of its program's folder.
  [[nodiscard]] bool is_passed_over(const std::string& path, Level rules) const {
    return std::ranges::any_of(entries_of(local_), [&](const fs::path& entry) {
      if (!spelt_.contains(path) || !lies_in(path, path_in(local_, entry))) return false;
      return std::ranges::count(st::expand_folders({entry}, rules), file_at(path)) == 0;
    });
  }

  /// A description from a backup has copies of the vendors' files, which must not differ from them.
  [[nodiscard]] bool has_copy_of(const std::string& path) const { return copied_.contains(path); }
  void drop_copies() const {
    for (const std::string& path : copied_) {
      if (!exists(file_at(path))) put_file(file_at(path), own_[path].content.value_or(""));
    }
    put_file(local_.file, description_);
  }

  [[nodiscard]] std::string on_disk(const std::string& path, const std::string& content) const {
    return is_description(path) ? with_own_keys(content, description_) : content;
  }

 private:
  [[nodiscard]] std::string path_of(const std::string& name) const {
    return path_in(local_, local_.file.parent_path() / name);
  }

  /// The names of the vendors' files that are missing.
  std::set<std::string> borrowed_;
  plant::Plant local_;
  std::set<std::string> entries_;
  std::set<std::string> vendors_files_;
  std::set<std::string> copied_;
  /// Without its copies of EDS files.
  std::string description_;
  Snapshot own_;
  /// A name that is not UTF-8 is spelt otherwise in a snapshot.
  std::map<std::string, fs::path> spelt_;
};

/// An excerpt of a vendor's file is nobody's work.
bool is_excerpt(const Text& text) {
  return text.content && text.content->starts_with(plant::gsdml::kExcerptBegins);
}

struct Step {
  enum Kind : std::uint8_t { none, added, updated, merged, deleted, unsettled };

  Kind kind = none;
  /// What is written, or why it is unsettled.
  std::string text;
};

class Pull {
 public:
  Pull(Folder& folder, const Past& past)
      : folder_(folder),
        past_(past),
        running_(past.snapshot(past.newest())),
        entries_(
            paths_of_entries(plant_of(past.newest(), folder.local(), plant::every_controller))) {
    for (const auto& [path, text] : running_.files) folder_.read(path);
    base_ = base_of(past, folder_.own());
    for (const auto& [path, text] : base_.files) folder_.read(path);
    maybe_renamed_ = maybe_renamed(base_, running_, folder_.own());
    look_at_former_folders();
    if (!base_.is_lost) return;
    throw std::runtime_error(fmt::format(
        "nothing was changed: this folder is based on revision {} of {}, which the plant's "
        "revisions lack. Put those back, or deploy these files",
        base_.number, base_.time));
  }

  void plan(const std::vector<std::string>& kept) {
    for (const auto& [path, text] : running_.files) steps_.try_emplace(path);
    for (const auto& [path, text] : base_.files) steps_.try_emplace(path);
    for (const auto& [path, text] : base_.withdrawn.files) steps_.try_emplace(path);
    for (const std::string& path : left_behind_) steps_.try_emplace(path);
    for (auto& [path, step] : steps_) step = step_for(path, folder_.read(path));
    const std::optional<Base> shown = last_shown(past_);
    for (const std::string& name : kept) {
      // As the messages spell it, or as the shell completes it.
      auto found = steps_.find(name);
      if (found == steps_.end()) found = steps_.find(path_in(folder_.local(), name));
      if (found == steps_.end())
        throw InputError(fmt::format("--keep {}: the plant has no such file", name));
      auto& [path, step] = *found;
      step = {};
      if (!shown || (*shown)[path] == running_[path]) continue;
      base_.files[path] = (*shown)[path];
      step = step_for(path, folder_.read(path));
    }
    // The next pull would take a file that this one has deleted for one that was renamed here.
    const auto is_unsettled = [](const auto& each) { return each.second.kind == Step::unsettled; };
    if (std::ranges::any_of(steps_, is_unsettled))
      std::erase_if(steps_, [](const auto& each) { return each.second.kind == Step::deleted; });
  }

  /// Returns the lines on the files that are unsettled.
  std::string carry_out(bool dry_run) const {
    std::set<std::string> news = differences(base_, running_);
    const std::map<std::string, std::string> authors = authors_of(news, base_, past_);
    if (!dry_run) drop_outdated_copies();
    std::string unsettled;
    for (const auto& [path, step] : steps_) {
      if (!dry_run) take(path, step);
      const std::string by = authors.contains(path) ? fmt::format(" ({})", authors.at(path)) : "";
      static constexpr std::array kWords{"", "Added", "Updated", "Merged", "Deleted"};
      if (step.kind == Step::unsettled) {
        unsettled += fmt::format("\n  {}{}: {}", path, by, step.text);
      } else if (step.kind != Step::none) {
        fmt::print("{} {}{}\n", kWords.at(step.kind), path, by);
      }
    }
    if (dry_run) return unsettled;
    unsettled.empty() ? note_base(folder_.local(), Base{running_})
                      : note_shown(folder_.local(), running_, settled_files());
    return unsettled;
  }

 private:
  /// The files that have both an edit and all that runs.
  [[nodiscard]] std::map<std::string, Text> settled_files() const {
    std::map<std::string, Text> files;
    for (const auto& [path, step] : steps_) {
      if (step.kind == Step::merged) files[path] = Text::of(step.text);
      if (const Text& own = folder_.own()[path];
          step.kind == Step::none && own.exists() && running_[path].exists())
        files[path] = own;
    }
    return files;
  }

  /// Notes the program folders of the base, and the files that were added here to those which the
  /// plant no longer has.
  void look_at_former_folders() {
    const std::optional<Revision> stored = past_.revision(base_.number);
    if (!stored || base_.is_guessed) return;
    former_entries_ = paths_of_entries(plant_of(*stored, folder_.local(), plant::every_controller));
    for (const std::string& entry : former_entries_) {
      const fs::path place = folder_.file_at(entry);
      if (lies_in_any(entry, entries_) || !is_directory(place) || is_vacant(place)) continue;
      for (const fs::path& file : files_in(place, stored->rules)) {
        const std::string path = path_in(folder_.local(), file);
        if (!base_[path].exists() && !running_[path].exists() && !lies_in_any(path, entries_))
          left_behind_.insert(path);
      }
    }
  }

  [[nodiscard]] fs::path copy_of(const std::string& path) const {
    const std::string name = folder_.may_write(path) ? path : fs::path(path).filename().native();
    return folder_.file_at(name) += kRunning;
  }

  [[nodiscard]] Step left(const std::string& path, std::string_view why) const {
    return {Step::unsettled, fmt::format("{}. What runs is in {}", why, copy_of(path).string())};
  }

  /// A rollback from this folder has left its files ahead of its base.
  [[nodiscard]] bool is_unedited(const std::string& path, const Text& own) const {
    return own == base_[path] || (!base_.withdrawn.files.empty() && own == base_.withdrawn[path]);
  }

  /// If one side has changed the file, that side wins. To delete it, or to name it no longer, is a
  /// change too. If both have, they are merged where that is certain.
  [[nodiscard]] Step step_for(const std::string& path, const Text& own) const {
    const Text& running = running_[path];
    if (!running.content) return step_for_removed(path, own);
    const bool has_news = running != base_[path];
    const bool is_dropped_here = !base_.is_guessed && !folder_.misses(path) &&
                                 !(own.exists() && folder_.names(path)) && !is_unedited(path, {});
    if (is_dropped_here)
      return has_news ? left(path, "you have deleted or renamed it, or no longer use it") : Step{};
    if (own == running) return {};
    if (has_news && !own.exists() && !folder_.names(path) && is_in_former_folder(path))
      return left(path, "you have renamed its folder, or no longer use it");
    if (is_excerpt(running) && own.content && !is_excerpt(own))
      return has_news ? step_for_whole_file(path, *own.content) : Step{};
    const bool is_replaceable = !own.content || is_excerpt(own) || is_unedited(path, own);
    if (!has_news && !is_replaceable) return {};
    if (!folder_.may_write(path)) return left(path, "it lies outside this folder");
    if (is_replaceable) return {own.content ? Step::updated : Step::added, *running.content};
    std::optional<Text> both = merge(base_[path], running, own);
    if (both == own) return {};
    if (base_.is_guessed) return left(path, "you may have edited it too");
    // Two sound edits of an exported diagram need not make a sound one.
    const bool is_plain =
        folder_.is_description(path) || st::upper(fs::path(path).extension().string()) == ".ST";
    if (!is_plain || !base_[path].content) return left(path, "you have edited it too");
    return both && both->content
               ? Step{Step::merged, std::move(*both->content)}
               : left(path, "you have edited the same lines, or some that may belong with them");
  }

  /// Both the base and the plant name its folder.
  [[nodiscard]] bool is_in_former_folder(const std::string& path) const {
    return std::ranges::any_of(former_entries_, [&](const std::string& entry) {
      return entry != path && entries_.contains(entry) && lies_in(path, entry);
    });
  }

  /// An excerpt must never replace the vendor's whole file, which may give just that excerpt.
  [[nodiscard]] Step step_for_whole_file(const std::string& path, const std::string& whole) const {
    try {
      if (running_[path] ==
          Text::of(plant::copy_for(folder_.local().file, past_.newest().description,
                                   folder_.file_at(path), whole)))
        return {};
    } catch (const InputError&) {
      return left(path, "yours lacks a module that is now in use");
    }
    return left(path, "the plant has another version of this vendor's file");
  }

  [[nodiscard]] bool is_excluded(const fs::path& path) const {
    return std::ranges::any_of(running_.files, [&](const auto& each) {
      const fs::path project = each.first;
      return st::is_twincat_project(project) && lies_in(path, project.parent_path()) &&
             st::exclusions_of(project, each.second.content.value_or(""))
                 .has_file(path.lexically_relative(project.parent_path()));
    });
  }

  [[nodiscard]] Step step_for_removed(const std::string& path, const Text& own) const {
    if (left_behind_.contains(path))
      return {Step::unsettled,
              "you have added it, and its folder was renamed or is no longer used"};
    if (maybe_renamed_.contains(path) && !folder_.misses(path))
      return {Step::unsettled,
              "it is gone on both sides, and one of them may have it under another name"};
    // These are still part of the project, though the revision does not hold them.
    if (!own.exists() || st::is_twincat_project(path) || is_excluded(path) ||
        is_excerpt(base_[path]) || folder_.is_passed_over(path, past_.newest().rules))
      return {};
    if (!is_unedited(path, own)) {
      if (!base_[path].exists()) return {};
      return {Step::unsettled, "it was deleted or renamed, and you have edited it"};
    }
    // It must go only where a program's folder would bring it back.
    return {lies_in_any(path, entries_) && folder_.may_write(path) ? Step::deleted : Step::none};
  }

  void drop_outdated_copies() const {
    const auto replaces_a_copy = [&](const auto& each) {
      return each.second.kind == Step::updated && folder_.has_copy_of(each.first);
    };
    if (std::ranges::any_of(steps_, replaces_a_copy)) folder_.drop_copies();
  }

  void take(const std::string& path, const Step& step) const {
    const fs::path file = folder_.file_at(path);
    if (step.kind == Step::deleted) {
      fs::remove(file);
    } else if (step.kind != Step::none && step.kind != Step::unsettled) {
      put_file(file, folder_.on_disk(path, step.text));
    } else if (const Text& own = folder_.own()[path]; own.content && !exists(file)) {
      put_file(file, *own.content);  // The description may lose its copy of this EDS file.
    }
    const std::optional<std::string>& running = running_[path].content;
    if (!running) return;
    const fs::path copy = copy_of(path);
    if (step.kind == Step::unsettled) {
      put_file(copy, folder_.on_disk(path, *running));
    } else if (exists(copy) && read_file(copy, SIZE_MAX) == folder_.on_disk(path, *running)) {
      fs::remove(copy);
    }
  }

  Folder& folder_;
  const Past& past_;
  const Snapshot running_;
  /// Those of the description that runs.
  const std::set<std::string> entries_;
  Base base_;
  std::set<std::string> maybe_renamed_;
  /// Those of the base's description.
  std::set<std::string> former_entries_;
  std::set<std::string> left_behind_;
  std::map<std::string, Step> steps_;
};

}  // namespace

void pull(const PullOptions& options) {
  Folder folder(options.plant_file);
  const std::unique_ptr<Archive> archive = archive_of(folder.local());
  const Revision newest = in_force_at(*archive, archive->newest());
  if (newest.description.empty()) {
    throw std::runtime_error(fmt::format(
        "there is nothing to pull, since {} has no revision with a description. The first `vplc "
        "deploy` records one",
        archive->place()));
  }
  const Past past(folder.local(), *archive, newest);
  Pull pull(folder, past);
  pull.plan(options.kept);
  const std::string unsettled = pull.carry_out(options.dry_run);
  if (unsettled.empty()) {
    return fmt::print("This folder {} based on revision {}\n",
                      options.dry_run ? "would be" : "is now", newest.number);
  }
  std::fflush(stdout);
  throw std::runtime_error(fmt::format(
      "these files stay as they are:{}\nBring the change into each, and pull again with `--keep "
      "FILE`. To give up your edit instead, put what runs in its place and pull again",
      unsettled));
}

}  // namespace vplc::deploy
