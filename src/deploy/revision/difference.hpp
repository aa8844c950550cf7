// Differences between texts, line by line, in the unified format that `patch` and editors know.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

using Lines = std::vector<std::string_view>;

/// Each keeps its end, so that a change of line ends shows.
Lines lines_of(std::string_view text);
/// The places of the lines that stay, on both sides, and last the two ends.
std::vector<std::pair<std::size_t, std::size_t>> kept_lines(const Lines& from, const Lines& to);

/// The changed lines with three on either side, under `@@` headings. Empty if the texts are equal.
std::string changed_lines(std::string_view from, std::string_view to);

struct ChangedFile {
  std::string name;
  /// They point into the revisions. Empty for a file that is added or removed.
  std::string_view from;
  std::string_view to;
};

/// The description, and then the programs' files, each once however many controllers use it. A
/// file that only comes or goes with its controllers is left out.
std::vector<ChangedFile> changed_files(const Revision& from, const Revision& to,
                                       const std::string& description_name);

/// The changed lines of each, under its name.
std::string describe_lines(const std::vector<ChangedFile>& files);

}  // namespace vplc::deploy
