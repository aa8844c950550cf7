// Joins two edits of one text, line by line. Line ends and a byte-order mark make no difference,
// since editors and git change them unasked.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::deploy {

/// Equal for texts that differ in no line.
std::string digest_of_lines(std::string_view text);

/// `ours` with the changes that `theirs` has made to `base`, and with its own kind of line ends.
/// Nothing unless that is certain: between the two sides' changes there must be a line that both
/// have kept, and that cannot be mistaken for another. A change that both have made counts once.
std::optional<std::string> merge(std::string_view base, std::string_view theirs,
                                 std::string_view ours);

/// Whether `ours` has all the lines that `theirs` took from `base`, and none that it brought. That
/// is not certain of a change that took none, since `ours` may have edited what it brought.
bool certainly_lacks(std::string_view base, std::string_view theirs, std::string_view ours);

}  // namespace vplc::deploy
