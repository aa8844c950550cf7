// A program's retained values, as the lines of a backup hold them.
#pragma once

#include "st/program.hpp"

namespace vplc::api {

/// One value, or the same member of each element of an array, such as `Recipe[1..20].Volume`.
struct Column {
  std::string name;
  const st::Type* type = nullptr;
  /// In the image, with the last index changing fastest.
  std::vector<std::uint32_t> offsets;
  std::optional<std::uint8_t> bit;
  bool is_list = false;
  /// The PROGRAM whose variable it is, if the name does not say so.
  std::string program;
  /// If it is the time at which a standard timer started: how far its ET lies before it.
  std::optional<std::uint32_t> after_elapsed;
};

enum class Structures : std::uint8_t { whole_if_plain, by_member };

/// Constants and references are left out. A structure is plain if it holds neither, nor an array,
/// a subrange or anything that is not retained.
std::vector<Column> retained_columns(const st::Program& program, Structures structures);

/// The comments that say whose the variables after them are.
inline constexpr std::string_view kProgramHeading = "// Of the PROGRAM ";
inline constexpr std::string_view kOthersHeading = "// Of the whole controller";

}  // namespace vplc::api
