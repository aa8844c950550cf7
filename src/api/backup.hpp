// A controller's retained values as text: one Structured Text assignment for each, by name.
#pragma once

#include "st/program.hpp"

namespace vplc::api {

/// `image` is the program's whole image, and `now` the time of its last scan. Throws InputError if
/// a restore could not take so much.
std::string format_backup(const st::Program& program, ByteView image, Duration now = {});

/// How the comment begins with which `vplc backup` has named the controller in every release.
inline constexpr std::string_view kBackupHeading = "// Retained values of ";
/// The heading goes on with this after the controller's name.
inline constexpr std::string_view kAfterOwner = ", after cycle ";
/// Earlier releases saved some values only by their place or number. With this line in the text,
/// the user states that the program still has those in the same order.
inline constexpr std::string_view kByPosition = "// Restore by position";

/// The first controller that a heading in the text names, other than this one.
std::optional<std::string> other_owner(std::string_view text, std::string_view controller);

struct Restoration {
  /// A run of wire::Patch, with the values that fit.
  Bytes patches;
  /// Where in `patches` the readings of the controller's clock begin, as when a timer started.
  std::vector<std::uint32_t> moments;
  std::size_t values = 0;
  /// A sentence for each assignment that this program cannot take.
  std::vector<std::string> misfits;
  /// Retained variables of which the text sets no part, and the rest of those that it cuts short.
  std::vector<std::string> untouched;

  /// For people: why it is not made, and what it did once it is.
  [[nodiscard]] std::string refusal() const;
  [[nodiscard]] std::string summary() const;
};

/// What messages call the text. A host does not know which file it came from.
inline constexpr std::string_view kBackupName = "backup";

/// `now` is the time that the program's timers see. Throws InputError, with the line, if the text
/// is not a list of assignments, or is too large.
Restoration read_backup(const st::Program& program, const std::string& text, Duration now = {});

}  // namespace vplc::api
