#include "deploy/folder/base.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iomanip>
#include <iterator>
#include <sstream>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "deploy/folder/merge.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRevision = "revision";
constexpr std::string_view kAfter = "after";
constexpr std::string_view kFile = "file";
constexpr std::string_view kWithdrawn = "withdrawn";

fs::path note_beside(const plant::Plant& local) {
  return local.file.parent_path() / fmt::format(".{}.base", local.file.filename().native());
}

fs::path note_to_write(const plant::Plant& local) {
  const bool may_write = access(fs::absolute(local.file).parent_path().c_str(), W_OK) == 0;
  return may_write ? note_beside(local) : in_cache(local, "base");
}

fs::path note_to_read(const plant::Plant& local) {
  const fs::path file = note_to_write(local);
  return exists(file) ? file : note_beside(local);
}

/// It has only digests. Nothing if it is missing or damaged, as by a conflict in git.
std::optional<Base> read_note(const fs::path& file) {
  std::ifstream words(file);
  Base base;
  std::string kind;
  words >> kind >> base.number >> std::quoted(base.identity) >> std::quoted(base.time);
  if (!words || kind != kRevision) return std::nullopt;
  for (std::string digest, path; words >> kind;) {
    if (kind == kAfter) {
      std::getline(words, digest);
      std::istringstream line(digest);
      base.ancestors.assign(std::istream_iterator<std::string>(line), {});
      continue;
    }
    if (!(words >> digest >> std::quoted(path)) || (kind != kFile && kind != kWithdrawn))
      return std::nullopt;
    (kind == kFile ? base.files : base.withdrawn.files)[path].digest = digest;
  }
  return base;
}

std::optional<Base> noted_base(const Past& past) {
  std::optional<Base> attempt = read_note(in_cache(past.local(), "attempt"));
  if (const auto stored = attempt ? past.revision(attempt->number) : std::nullopt) {
    Snapshot recorded = past.snapshot(*stored);
    if (differences(recorded, *attempt).empty())
      return Base{std::move(recorded), std::move(attempt->withdrawn)};
  }
  return read_note(note_to_read(past.local()));
}

/// The texts of those paths in the revisions after `base`, from the oldest. Repeats are left out.
std::map<std::string, std::vector<Text>> later_texts(const std::set<std::string>& paths,
                                                     const Snapshot& base, const Past& past) {
  std::map<std::string, std::vector<Text>> texts;
  past.walk([&](const Revision& revision) {
    if (revision.number <= base.number || paths.empty()) return false;
    const Snapshot each = past.snapshot(revision);
    for (const std::string& path : paths) {
      std::vector<Text>& list = texts[path];
      if (list.empty() || list.back() != each[path]) list.push_back(each[path]);
    }
    return true;
  });
  for (auto& [path, list] : texts) std::ranges::reverse(list);
  return texts;
}

bool lacks_change(const Text& base, const Text& changed, const Text& own) {
  return base.content && changed.content && own.content &&
         certainly_lacks(*base.content, *changed.content, *own.content);
}

/// A later change that has reached the folder, as by git, is no edit of its own, and moves that
/// file's base. Otherwise it would come back after a rollback. If the file may or may not have a
/// change that was since taken back, its base is unknown. Returns whether any base has moved.
bool take_in_later_changes(Base& base, const Snapshot& own, const Past& past) {
  std::set<std::string> edited = differences(base, own);
  // A file that the folder lacks may be there under another name. See `maybe_renamed`.
  const Snapshot running = past.snapshot(past.newest());
  std::erase_if(edited, [&](const std::string& path) {
    return !own[path].exists() && !running[path].exists() && !base.is_guessed;
  });
  bool has_moved = false;
  for (const auto& [path, texts] : later_texts(edited, base, past)) {
    bool is_in_doubt = false;
    for (const Text& text : texts) {
      const std::optional<Text> both = merge(base[path], text, own[path]);
      is_in_doubt = is_in_doubt || !(both || lacks_change(base[path], text, own[path]));
      if (both != own[path] || text == base[path]) continue;
      base.files[path] = text;
      has_moved = has_moved || text.exists();
      is_in_doubt = false;
    }
    if (is_in_doubt && merge(base[path], running[path], own[path]))
      base.files[path] = Text::unknown();
  }
  return has_moved;
}

/// A folder with no note begins at the oldest revision, and has the changes that its files show.
/// Unless they show one, it may be older still, and what differs may be an edit or news.
Base guessed_base(const Snapshot& own, const Past& past, bool is_in_doubt) {
  Revision oldest;
  past.walk([&](const Revision& revision) {
    oldest = revision;
    return true;
  });
  Base base{past.snapshot(oldest), {}, true};
  base.identity.clear();  // The news may be of any revision.
  if (take_in_later_changes(base, own, past) && !is_in_doubt) return base;
  for (auto& [path, text] : base.files) {
    if (own[path] != text) text = Text::unknown();
  }
  return base;
}

bool has_gone_back(const Revision& newest, const Snapshot& base) {
  return std::ranges::count(ancestors_after(newest), base.identity) == 0 &&
         std::ranges::count(base.ancestors, identity_of_deploy(newest)) > 0;
}

/// With the texts, if that revision is still stored.
std::optional<Base> with_texts(std::optional<Base> base, const Past& past) {
  const std::optional<Revision> stored = base ? past.revision(base->number) : std::nullopt;
  if (stored && identity_of(*stored) == base->identity) base->files = past.snapshot(*stored).files;
  return base;
}

/// A note may be of another plant, as after a deploy to the bench, and have any number.
bool is_of_this_plant(const Base& base, const Past& past) {
  if (const std::optional<Revision> stored = past.revision(base.number))
    return identity_of(*stored) == base.identity;
  return std::ranges::count(past.newest().ancestors, base.identity) > 0;
}

/// A pull that left some files to the user did not move the base. Each of the others is based on
/// what it showed, for as long as that file is as the pull left it.
void take_in_settled_files(Base& base, const Snapshot& own, const Past& past) {
  const std::optional<Base> settled = read_note(in_cache(past.local(), "settled"));
  if (!settled || settled->number <= base.number || !is_of_this_plant(*settled, past)) return;
  const std::optional<Revision> stored = past.revision(settled->number);
  if (!stored) return;
  const Snapshot shown = past.snapshot(*stored);
  for (const auto& [path, text] : settled->files) {
    if (own[path] == text) base.files[path] = shown[path];
  }
}

void write_note(const fs::path& file, const Base& base) {
  std::ostringstream lines;
  const auto add = [&](std::string_view kind, const Snapshot& snapshot) {
    for (const auto& [path, text] : snapshot.files)
      lines << kind << ' ' << text.digest << ' ' << std::quoted(path) << '\n';
  };
  lines << fmt::format("{} {} \"{}\" \"{}\"\n", kRevision, base.number, base.identity, base.time);
  if (!base.ancestors.empty())
    lines << fmt::format("{} {}\n", kAfter, fmt::join(base.ancestors, " "));
  add(kFile, base);
  add(kWithdrawn, base.withdrawn);
  if (file.has_parent_path()) fs::create_directories(file.parent_path());
  replace_file(file, lines.str());
}

}  // namespace

/// Folders may share a cache.
fs::path in_cache(const plant::Plant& local, std::string_view what) {
  const fs::path file = fs::absolute(local.file).lexically_normal();
  return local.cache_folder / fmt::format("{}-{:.8}", what, hex_digest(file.native()));
}

bool has_a_base(const plant::Plant& local) {
  return exists(note_beside(local));
}

bool is_based_on(const plant::Plant& local, const Revision& revision) {
  const std::optional<Base> base = read_note(note_to_read(local));
  return base && base->number == revision.number && base->identity == identity_of(revision);
}

Base base_of(const Past& past, const Snapshot& own) {
  std::optional<Base> base = with_texts(noted_base(past), past);
  if (base && has_gone_back(past.newest(), *base)) {
    base->is_lost = true;
    return std::move(*base);
  }
  if (base && is_of_this_plant(*base, past)) {
    take_in_later_changes(*base, own, past);
    take_in_settled_files(*base, own, past);
    return std::move(*base);
  }
  // A pull that was left unsettled has brought newer files than the folder is based on.
  Base guessed = guessed_base(own, past, base || exists(in_cache(past.local(), "shown")));
  // Whichever plant it had them from, the folder has had these texts.
  const Snapshot running = past.snapshot(past.newest());
  for (const auto& [path, text] : running.files) {
    if (base && text == (*base)[path]) guessed.files[path] = text;
  }
  return guessed;
}

std::set<std::string> maybe_renamed(const Base& base, const Snapshot& running,
                                    const Snapshot& own) {
  const auto is_new = [&](const auto& file) {
    return !base[file.first].exists() && running[file.first].exists() != own[file.first].exists();
  };
  std::set<std::string> paths;
  if (base.is_guessed ||
      (std::ranges::none_of(own.files, is_new) && std::ranges::none_of(running.files, is_new)))
    return paths;
  for (const auto& [path, text] : base.files) {
    if (text.exists() && !running[path].exists() && !own[path].exists()) paths.insert(path);
  }
  return paths;
}

std::optional<Base> base_after_rollback(const Past& past, const Snapshot& running,
                                        Snapshot wanted) {
  std::optional<Base> base = noted_base(past);
  if (!base || !differences(*base, running).empty()) return std::nullopt;
  return Base{std::move(wanted), base->withdrawn.files.empty() ? running : base->withdrawn};
}

void note_base(const plant::Plant& local, const std::optional<Base>& base) {
  if (!base) return;
  write_note(note_to_write(local), *base);
  fs::remove(in_cache(local, "attempt"));
  fs::remove(in_cache(local, "shown"));
  fs::remove(in_cache(local, "settled"));
}

void note_first_base(const plant::Plant& local, const plant::Plant& running,
                     const Revision& first) try {
  note_base(local, Base{snapshot_of(running, first)});
} catch (const std::runtime_error&) {
  // The next deploy from there then asks for a pull.
}

void note_attempt(const plant::Plant& local, const Base& base) {
  write_note(in_cache(local, "attempt"), base);
}

void note_shown(const plant::Plant& local, const Snapshot& running,
                std::map<std::string, Text> settled) {
  Base note{running};
  write_note(in_cache(local, "shown"), note);
  note.files = std::move(settled);
  write_note(in_cache(local, "settled"), note);
}

std::optional<Base> last_shown(const Past& past) {
  return with_texts(read_note(in_cache(past.local(), "shown")), past);
}

}  // namespace vplc::deploy
