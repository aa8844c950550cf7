// Joins two edits of one text, line by line. Line ends and a byte-order mark make no difference,
// since editors and git change them unasked.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::deploy {

/// Equal for texts that differ in no line.
std::string digest_of_lines(std::string_view text);

/// How many lines must be taken out or put in, to get from one to the other.
std::size_t distance(std::string_view from, std::string_view to);

/// Whether `ours` has all that `theirs` has changed in `base`, whatever else it has.
bool has_changes_of(std::string_view base, std::string_view theirs, std::string_view ours);

/// `ours` with those changes, and with its own kind of line ends. Nothing if both have changed the
/// same lines, or neighbouring ones, in different ways.
std::optional<std::string> merge(std::string_view base, std::string_view theirs,
                                 std::string_view ours);

}  // namespace vplc::deploy
