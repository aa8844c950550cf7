#include "deploy/folder/base.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <iomanip>
#include <iterator>
#include <sstream>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "base/utc.hpp"
#include "deploy/agent/own_description.hpp"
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

/// Folders may share a cache.
fs::path in_cache(const plant::Plant& local, std::string_view what) {
  const fs::path file = fs::absolute(local.file).lexically_normal();
  return local.cache_folder / fmt::format("{}-{:.8}", what, hex_digest(file.native()));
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

/// Empty if its file system does not keep that.
std::string time_of_creation(const fs::path& folder) {
  struct statx found {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME, &found) != 0 ||
      (found.stx_mask & STATX_BTIME) == 0)
    return "";
  return format_utc_seconds(std::chrono::seconds(found.stx_btime.tv_sec));
}

/// Releases up to 0.7.0 noted no base, but left the time of a folder's last deploy. A folder that
/// has made any later revision has a note. In a clone, that time is only the time of cloning.
bool is_no_news(const Revision& revision, const plant::Plant& local) {
  if (revision.folders || exists(note_to_read(local))) return false;
  const std::string deployed = time_of_last_deploy(local.file);
  const std::string created = time_of_creation(fs::absolute(local.file).parent_path());
  return revision.time <= deployed && (created <= revision.time || deployed < created);
}

/// A file that the folder lacks does not count, since it may have only the description.
std::size_t distance(const Snapshot& from, const Snapshot& own) {
  std::size_t lines = 0;
  for (const auto& [path, text] : own.files) {
    if (text != from[path])
      lines += deploy::distance(from[path].content.value_or(""), text.content.value_or(""));
  }
  return lines;
}

/// Of several that are as close, the oldest is safe: it makes news of all that the others changed.
/// In doubt, or if the folder may be older than all, what differs may be an edit or news.
Base closest_to(const Snapshot& own, const Past& past, bool is_in_doubt) {
  Base base;
  std::size_t least = SIZE_MAX;
  bool may_be_older = false;
  past.walk([&](const Revision& revision) {
    Snapshot each = past.snapshot(revision);
    const std::size_t lines = distance(each, own);
    const bool is_same = differences(each, own).empty();
    const bool goes_on = !is_same && !is_no_news(revision, past.local());
    may_be_older = goes_on && lines <= least;
    if (lines <= least) base = {std::move(each), {}, true};
    least = std::min(least, lines);
    return goes_on;
  });
  if (!is_in_doubt && !may_be_older) return base;
  base.identity.clear();  // The news may be of any revision.
  for (auto& [path, text] : base.files) {
    if (own[path].exists() && own[path] != text) text = {"unknown", std::nullopt};
  }
  return base;
}

/// A later change that has reached the folder, as by git, is no edit of its own. Otherwise it would
/// come back after a rollback.
void take_in_later_changes(Base& base, const Snapshot& own, const Past& past) {
  const std::set<std::string> edited = differences(base, own);
  std::map<std::string, std::vector<Text>> newest_first;
  past.walk([&](const Revision& revision) {
    if (revision.number <= base.number) return false;
    if (revision.number == past.newest().number) return !edited.empty();
    const Snapshot each = past.snapshot(revision);
    for (const std::string& path : edited) {
      std::vector<Text>& texts = newest_first[path];
      if (texts.empty() || texts.back() != each[path]) texts.push_back(each[path]);
    }
    return true;
  });
  for (auto& [path, texts] : newest_first) {
    for (; !texts.empty(); texts.pop_back()) {
      if (has_changes_of(base[path], texts.back(), own[path])) base.files[path] = texts.back();
    }
  }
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

/// As after a deploy to a plant on the bench.
bool is_of_another_plant(const Base& base, const Past& past) {
  const std::optional<Revision> stored = past.revision(base.number);
  return stored ? identity_of(*stored) != base.identity : base.number > past.newest().number;
}

void write_note(const fs::path& file, const std::optional<Base>& base) {
  std::ostringstream lines;
  const auto add = [&](std::string_view kind, const Snapshot& snapshot) {
    for (const auto& [path, text] : snapshot.files)
      lines << kind << ' ' << text.digest << ' ' << std::quoted(path) << '\n';
  };
  if (base) {
    lines << fmt::format("{} {} \"{}\" \"{}\"\n", kRevision, base->number, base->identity,
                         base->time);
    if (!base->ancestors.empty())
      lines << fmt::format("{} {}\n", kAfter, fmt::join(base->ancestors, " "));
    add(kFile, *base);
    add(kWithdrawn, base->withdrawn);
  }
  if (file.has_parent_path()) fs::create_directories(file.parent_path());
  replace_file(file, lines.str());
}

}  // namespace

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
  // A pull that was left unsettled has brought the files closer to the newest than they are.
  if (!base || is_of_another_plant(*base, past)) {
    const Snapshot known = base.value_or(Base());
    base = closest_to(own, past, base || exists(in_cache(past.local(), "shown")));
    // Whichever plant it had them from, the folder has had these texts.
    const Snapshot running = past.snapshot(past.newest());
    for (const auto& [path, text] : running.files) {
      if (text == known[path]) base->files[path] = text;
    }
  }
  take_in_later_changes(*base, own, past);
  return std::move(*base);
}

std::optional<Base> base_after_rollback(const Past& past, const Snapshot& running,
                                        Snapshot wanted) {
  std::optional<Base> base = noted_base(past);
  if (base && !differences(*base, running).empty()) return std::nullopt;
  if (!base) {
    // A hold, or the commit of an upgrade, may have followed the last deploy.
    const std::optional<Revision> repeated = past.revision(past.newest().repeats);
    if (!is_no_news(repeated ? *repeated : past.newest(), past.local())) return std::nullopt;
  }
  const bool has_withdrawn = base && !base->withdrawn.files.empty();
  return Base{std::move(wanted), has_withdrawn ? base->withdrawn : running};
}

void note_base(const plant::Plant& local, const std::optional<Base>& base) {
  if (base || !exists(note_to_read(local))) write_note(note_to_write(local), base);
  if (!base) return;
  fs::remove(in_cache(local, "attempt"));
  fs::remove(in_cache(local, "shown"));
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

void note_shown(const plant::Plant& local, const Snapshot& running) {
  write_note(in_cache(local, "shown"), Base{running});
}

std::optional<Base> last_shown(const Past& past) {
  return with_texts(read_note(in_cache(past.local(), "shown")), past);
}

}  // namespace vplc::deploy
