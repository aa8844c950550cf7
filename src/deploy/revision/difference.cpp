#include "deploy/revision/difference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <dtl/dtl.hpp>
#include <set>
#include <unordered_map>

namespace vplc::deploy {
namespace {

constexpr std::size_t kContextLines = 3;

/// The lines of one side that the other has too. Leaving out the rest makes a rewritten file as
/// quick to compare as an edited one.
struct Candidates {
  std::vector<std::size_t> ids;
  std::vector<std::size_t> places;
};

struct Step {
  char mark = ' ';
  std::string_view line;
  /// How many lines of each side come before it.
  std::size_t old_at = 0;
  std::size_t new_at = 0;
};

std::vector<Step> steps_between(const Lines& from, const Lines& to) {
  std::vector<Step> steps;
  std::size_t old_at = 0;
  std::size_t new_at = 0;
  for (const auto& [old_kept, new_kept] : kept_lines(from, to)) {
    for (; old_at < old_kept; ++old_at) steps.push_back({'-', from[old_at], old_at, new_at});
    for (; new_at < new_kept; ++new_at) steps.push_back({'+', to[new_at], old_at, new_at});
    if (old_at < from.size()) steps.push_back({' ', from[old_at], old_at, new_at});
    ++old_at;
    ++new_at;
  }
  return steps;
}

std::string hunk_of(std::span<const Step> steps) {
  const auto range = [&](std::size_t before, char others) {
    const std::size_t count = steps.size() - std::ranges::count(steps, others, &Step::mark);
    return fmt::format("{},{}", before + (count > 0 ? 1 : 0), count);
  };
  std::string text = fmt::format("@@ -{} +{} @@\n", range(steps.front().old_at, '+'),
                                 range(steps.front().new_at, '-'));
  for (const Step& step : steps) {
    text += step.mark;
    text += step.line;
    if (!step.line.ends_with('\n')) text += "\n\\ No newline at end of file\n";
  }
  return text;
}

using File = std::pair<std::string, std::string>;

/// Its files that the other side does not have as they are.
std::vector<File> files_only_in(const Sources& one, const Sources& other) {
  std::vector<File> files = one.files;
  std::erase_if(files, [&](const File& file) { return std::ranges::count(other.files, file) > 0; });
  return files;
}

}  // namespace

Lines lines_of(std::string_view text) {
  Lines lines;
  while (!text.empty()) {
    const std::size_t length = std::min(text.find('\n'), text.size() - 1) + 1;
    lines.push_back(text.substr(0, length));
    text.remove_prefix(length);
  }
  return lines;
}

std::vector<std::pair<std::size_t, std::size_t>> kept_lines(const Lines& from, const Lines& to) {
  std::unordered_map<std::string_view, std::size_t> ids;
  for (const std::string_view line : from) ids.emplace(line, ids.size());
  std::vector<bool> shared(ids.size());
  Candidates before;
  Candidates after;
  for (std::size_t place = 0; place < to.size(); ++place) {
    const auto found = ids.find(to[place]);
    if (found == ids.end()) continue;
    shared[found->second] = true;
    after.ids.push_back(found->second);
    after.places.push_back(place);
  }
  for (std::size_t place = 0; place < from.size(); ++place) {
    const std::size_t id = ids.at(from[place]);
    if (!shared[id]) continue;
    before.ids.push_back(id);
    before.places.push_back(place);
  }
  dtl::Diff<std::size_t> search(before.ids, after.ids);
  search.compose();
  std::vector<std::pair<std::size_t, std::size_t>> kept;
  std::size_t old_at = 0;
  std::size_t new_at = 0;
  for (const auto& [id, edit] : search.getSes().getSequence()) {
    if (edit.type == dtl::SES_COMMON) {
      kept.emplace_back(before.places.at(old_at), after.places.at(new_at));
    }
    if (edit.type != dtl::SES_ADD) ++old_at;
    if (edit.type != dtl::SES_DELETE) ++new_at;
  }
  kept.emplace_back(from.size(), to.size());
  return kept;
}

std::string changed_lines(std::string_view from, std::string_view to) {
  const std::vector<Step> steps = steps_between(lines_of(from), lines_of(to));
  std::vector<std::pair<std::size_t, std::size_t>> hunks;
  for (std::size_t at = 0; at < steps.size(); ++at) {
    if (steps[at].mark == ' ') continue;
    const std::size_t first = at - std::min(at, kContextLines);
    if (hunks.empty() || hunks.back().second < first) hunks.emplace_back(first, first);
    hunks.back().second = std::min(at + 1 + kContextLines, steps.size());
  }
  std::string text;
  for (const auto& [first, end] : hunks) text += hunk_of({&steps[first], end - first});
  return text;
}

std::vector<ChangedFile> changed_files(const Revision& from, const Revision& to,
                                       const std::string& description_name) {
  std::vector<ChangedFile> files;
  if (from.description != to.description && !from.description.empty()) {
    files.push_back({description_name, from.description, to.description});
  }
  // Its name, and its digest on each side.
  std::set<std::array<std::string, 3>> changes;
  for (const auto& [controller, sources] : to.controllers) {
    const auto old = from.controllers.find(controller);
    if (old == from.controllers.end() || old->second.files == sources.files) continue;
    std::vector<File> gone = files_only_in(old->second, sources);
    for (const auto& [name, digest] : files_only_in(sources, old->second)) {
      const auto namesake = std::ranges::find(gone, name, &File::first);
      changes.insert({name, namesake == gone.end() ? "" : namesake->second, digest});
      if (namesake != gone.end()) gone.erase(namesake);
    }
    for (const auto& [name, digest] : gone) changes.insert({name, digest, ""});
  }
  const auto text_of = [](const Revision& revision, const std::string& digest) {
    return digest.empty() ? std::string_view() : std::string_view(revision.texts.at(digest));
  };
  for (const auto& [name, before, after] : changes) {
    files.push_back({name, text_of(from, before), text_of(to, after)});
  }
  return files;
}

std::string describe_lines(const std::vector<ChangedFile>& files) {
  std::string text;
  for (const auto& [name, from, to] : files) {
    const bool plain = from.find('\0') == from.npos && to.find('\0') == to.npos;
    text += fmt::format("\n--- {0}\n+++ {0}\n{1}", name,
                        plain ? changed_lines(from, to) : "It differs, and is not plain text\n");
  }
  return text;
}

}  // namespace vplc::deploy
