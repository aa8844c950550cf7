#include "deploy/folder/news.hpp"

#include <fmt/format.h>

namespace vplc::deploy {
namespace {

constexpr std::size_t kMostAuthors = 4;

}  // namespace

std::map<std::string, std::string> authors_of(const std::set<std::string>& paths,
                                              const Snapshot& base, const Past& past) {
  std::map<std::string, std::vector<std::string>> changes;
  std::optional<Snapshot> later;
  std::set<std::string> open = paths;
  past.walk([&](const Revision& revision) {
    Snapshot earlier = past.snapshot(revision);
    for (const std::string& path : open) {
      if (!later || (*later)[path] == earlier[path]) continue;
      changes[path].push_back(fmt::format("revision {}, {}by {} at {}", later->number,
                                          later->is_rollback ? "a rollback " : "", later->user,
                                          later->time));
    }
    later = std::move(earlier);
    std::erase_if(open, [&](const std::string& path) { return (*later)[path] == base[path]; });
    return !open.empty() && later->identity != base.identity;
  });
  std::map<std::string, std::string> authors;
  for (const std::string& path : paths) {
    std::vector<std::string>& list = changes[path];
    if (later && open.contains(path)) {
      list.push_back(fmt::format("revision {}, by {} at {}, or one before it", later->number,
                                 later->user, later->time));
    }
    if (list.size() > kMostAuthors + 1) {
      list[kMostAuthors] = fmt::format("{} earlier revisions", list.size() - kMostAuthors);
      list.resize(kMostAuthors + 1);
    }
    authors[path] = fmt::to_string(fmt::join(list.rbegin(), list.rend(), "; "));
  }
  return authors;
}

void require_nothing_undone(const Past& past, const Revision& wanted, bool overwrite) {
  const plant::Plant& local = past.local();
  if (past.newest().description.empty() || is_based_on(local, past.newest())) return;
  const Snapshot own = snapshot_of(local, wanted);
  const Snapshot running = past.snapshot(past.newest());
  std::set<std::string> undone = differences(running, own);
  if (undone.empty()) return;
  const Base base = base_of(past, own);
  if (base.is_lost) return;
  std::erase_if(undone, [&](const std::string& path) { return running[path] == base[path]; });
  undone.merge(maybe_renamed(base, running, own));
  if (undone.empty()) return;
  std::string lines;
  for (const auto& [path, authors] : authors_of(undone, base, past))
    lines += fmt::format("\n  {}: {}", path, authors);
  if (overwrite) return fmt::print("This undoes newer changes:{}\n", lines);
  throw std::runtime_error(fmt::format(
      "nothing was changed, since this deploy would undo newer changes:{}\nThis folder {}. Run "
      "`vplc pull {}`, which keeps your edits, and deploy again. To undo those changes on "
      "purpose, add --overwrite",
      lines,
      base.is_guessed ? "has no record of a deploy or pull of this plant"
                      : fmt::format("is based on revision {}", base.number),
      local.file.string()));
}

}  // namespace vplc::deploy
