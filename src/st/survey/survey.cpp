#include "st/survey/survey.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/front/folders.hpp"
#include "st/front/text/unread.hpp"
#include "st/limits.hpp"
#include "st/survey/drafts.hpp"
#include "st/survey/remedies.hpp"
#include "st/survey/translation.hpp"
#include "st/syntax/findings.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

/// Most such languages are near enough to Structured Text to show what they declare.
void note_foreign(const std::filesystem::path& file, Findings& findings) {
  const std::vector<Source> sources{{file, read_file(file, kMaxExportBytes)}};
  Findings ignored;
  Diagnostics diagnostics(sources, &ignored);
  const std::string_view text = std::string_view(sources[0].text).substr(0, kMaxSourceBytes);
  note_unread(tokenize(text, {}, diagnostics), findings);
  findings.lose(file.stem().string());
}

class Blockers {
 public:
  void add(const Blocker& blocker, Place place) {
    const auto key = std::tuple(blocker.kind, blocker.problem);
    list_.try_emplace(key, blocker).first->second.places.push_back(std::move(place));
  }

  std::vector<Blocker> take() {
    std::vector<Blocker> all;
    all.reserve(list_.size());
    for (auto& [key, blocker] : list_) all.push_back(std::move(blocker));
    std::ranges::stable_sort(all, [](const Blocker& left, const Blocker& right) {
      return std::pair(left.kind, right.places.size()) < std::pair(right.kind, left.places.size());
    });
    return all;
  }

 private:
  std::map<std::tuple<Blocker::Kind, std::string>, Blocker> list_;
};

/// A file that is there, and is too large or in UTF-16, is a blocker like any other.
std::vector<Source> read_readable(std::vector<std::filesystem::path> files,
                                  Blockers& blockers) try {
  return read_sources(files);
} catch (const InputError&) {
  std::erase_if(files, [&](const std::filesystem::path& file) {
    try {
      read_sources({file});
      return false;
    } catch (const InputError& error) {
      if (!exists(file)) throw;
      blockers.add(blocker_for(file, error), {file});
      return true;
    }
  });
  return read_sources(files);
}

}  // namespace

ProjectSurvey survey(const std::vector<std::filesystem::path>& paths,
                     const CompileOptions& options) {
  std::vector<ForeignFile> foreign;
  const std::vector<std::filesystem::path> files = expand_folders(paths, &foreign);
  Blockers blockers;
  const std::vector<Source> sources = read_readable(files, blockers);
  for (const ForeignFile& file : foreign) blockers.add(blocker_for(file), {file.path});
  Findings findings;
  const auto begin = [&]() -> Findings& {
    findings = {};
    for (const ForeignFile& file : foreign) note_foreign(file.path, findings);
    return findings;
  };
  if (sources.empty()) {
    begin();
  } else {
    translate_for_survey(sources, options, begin);
  }
  const auto place_of = [&](Position position) -> Place {
    return {position.file < sources.size() ? sources[position.file].name : "standard library",
            position.line, position.column, findings.place_of(position)};
  };
  for (const auto& [position, error] : findings.errors())
    blockers.add(blocker_for(error), place_of(position));
  for (const auto& [key, gap] : findings.gaps()) {
    if (gap.is_only_library() || findings.is_lost(key)) continue;
    for (const Position position : gap.places) blockers.add(blocker_for(gap), place_of(position));
  }
  ProjectSurvey result{files.size() + foreign.size(), blockers.take(), findings.statements(),
                       findings.sound_statements(), draft_stand_ins(findings)};
  // Errors that follow from others are not listed. If only such remain, this names them.
  if (result.blockers.empty() && findings.has_errors()) translate(sources, options);
  return result;
}

}  // namespace vplc::st
