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

fs::path note_to_write(const plant::Plant& local) {
  const fs::path file = fs::absolute(local.file).lexically_normal();
  if (access(file.parent_path().c_str(), W_OK) == 0) return note_beside(local);
  return local.cache_folder / fmt::format("base-{:.8}", hex_digest(file.native()));
}

fs::path note_to_read(const plant::Plant& local) {
  const fs::path file = note_to_write(local);
  return exists(file) ? file : note_beside(local);
}

/// It has only digests. Nothing if it is missing or damaged, as by a conflict in git.
std::optional<Base> noted_base(const plant::Plant& local) {
  std::ifstream words(note_to_read(local));
  Base base;
  std::string kind;
  words >> kind >> base.number >> base.identity >> base.time;
  if (!words || kind != kRevision) return std::nullopt;
  for (std::string digest, path; words >> kind;) {
    if (!(words >> digest >> std::quoted(path)) || (kind != kFile && kind != kWithdrawn))
      return std::nullopt;
    (kind == kFile ? base.files : base.withdrawn.files)[path].digest = digest;
  }
  return base;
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

void write_note(const plant::Plant& local, const std::string& text) {
  const fs::path file = note_to_write(local);
  if (file.has_parent_path()) fs::create_directories(file.parent_path());
  replace_file(file, text);
}

}  // namespace

bool is_based_on(const plant::Plant& local, const Revision& revision) {
  const std::optional<Base> base = noted_base(local);
  return base && base->number == revision.number && base->identity == identity_of(revision);
}

Base base_of(const Past& past, const Snapshot& own) {
  std::optional<Base> base = noted_base(past.local());
  if (!base) return closest_to(own, past);
  base->is_lost = has_gone_back(past.newest(), *base);
  const std::optional<Revision> stored = past.revision(base->number);
  if (stored && identity_of(*stored) == base->identity) base->files = past.snapshot(*stored).files;
  return std::move(*base);
}

void note_base(const plant::Plant& local, const Snapshot& base, const Snapshot& withdrawn) {
  std::ostringstream lines;
  lines << fmt::format("{} {} {} {}\n", kRevision, base.number, base.identity, base.time);
  for (const auto& [kind, side] : {std::pair(kFile, &base), std::pair(kWithdrawn, &withdrawn)}) {
    for (const auto& [path, text] : side->files)
      lines << kind << ' ' << text.digest << ' ' << std::quoted(path) << '\n';
  }
  write_note(local, lines.str());
}

void note_rollback(const Past& past, const Snapshot& before, const Snapshot& after) {
  const plant::Plant& local = past.local();
  const std::optional<Base> base = noted_base(local);
  if (base ? differences(*base, before).empty() : is_no_news(past.newest(), local)) {
    note_base(local, after, base && !base->withdrawn.files.empty() ? base->withdrawn : before);
  } else if (!exists(note_to_read(local))) {
    // Or the time of this rollback would pass for that of a deploy.
    write_note(local, "");
  }
}

}  // namespace vplc::deploy
