#include "deploy/folder/base.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <iomanip>
#include <sstream>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/folder/merge.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRevision = "revision";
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

/// Releases up to 0.7.0 noted no base, but left the time of a folder's last deploy. A folder that
/// has made any later revision has a note.
bool is_no_news(const Revision& revision, const plant::Plant& local) {
  return !revision.folders && !exists(note_to_read(local)) &&
         revision.time <= time_of_last_deploy(local.file);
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
Base closest_to(const Snapshot& own, const Past& past) {
  Base base;
  std::size_t least = SIZE_MAX;
  past.walk([&](const Revision& revision) {
    Snapshot each = past.snapshot(revision);
    const std::size_t lines = distance(each, own);
    const bool is_same = differences(each, own).empty();
    if (lines <= least) base = {std::move(each), {}, true};
    least = std::min(least, lines);
    return !is_same && !is_no_news(revision, past.local());
  });
  return base;
}

bool has_gone_back(const Revision& newest, const Snapshot& base) {
  if (std::ranges::count(ancestors_after(newest), base.identity) > 0) return false;
  return newest.time <= base.time || (newest.repeats != 0 && newest.repeats < base.number);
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
  std::optional<Base> base = noted_base(past);
  if (!base) return closest_to(own, past);
  base->is_lost = has_gone_back(past.newest(), *base);
  const std::optional<Revision> stored = past.revision(base->number);
  if (stored && identity_of(*stored) == base->identity) base->files = past.snapshot(*stored).files;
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
  if (base) fs::remove(in_cache(local, "attempt"));
}

void note_attempt(const plant::Plant& local, const Base& base) {
  write_note(in_cache(local, "attempt"), base);
}

}  // namespace vplc::deploy
