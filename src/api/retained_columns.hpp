// A program's retained values, as the lines of a backup hold them.
#pragma once

#include "st/program.hpp"

namespace vplc::api {

/// What a member of a library block is, if it holds a reading of the run's clock: the start of a
/// timer or step, any other time of a block, or when an action's time is up.
enum class Moment : std::uint8_t { none, start, of_block, of_action };

/// One value, or the same member of each element of an array, such as `Recipe[1..20].Volume`.
struct Column {
  std::string name;
  const st::Type* type = nullptr;
  /// In the image, with the last index changing fastest.
  std::vector<std::uint32_t> offsets;
  std::optional<std::uint8_t> bit;
  bool is_list = false;
  /// See `owner_of`.
  std::string owner;
  Moment moment = Moment::none;
  /// For a start: how far before it the time lies that has passed since.
  std::uint32_t after_elapsed = 0;
  /// If it is a member of a chart's step: the name of that step.
  std::string step;
  /// The same for an action, and whether no step stores or resets that.
  std::string action;
  bool is_never_stored = false;
  /// The declaration of the variable or member, and the type that has it. Either may be null.
  const st::Variable* variable = nullptr;
  const st::Type* unit = nullptr;
  /// The name of the whole variable, and the declarations from that down to this member.
  std::string root;
  std::vector<const st::Variable*> chain;
  /// The enumerations that index the arrays around it.
  std::vector<const st::Type*> indexes;
};

/// The variable's PROGRAM, or its list of globals with a '/' after it. Empty if its name says that.
std::string owner_of(const st::Tag& tag);

/// Whether the column has integers in which the program may keep addresses.
bool holds_addresses(const Column& column);

enum class Structures : std::uint8_t { whole_if_plain, by_member };

/// Constants and references are left out. A structure is plain if it holds neither, nor an array,
/// a subrange or anything that is not retained.
std::vector<Column> retained_columns(const st::Program& program, Structures structures);

/// For each byte of an image, the bits that some column has.
Bytes retained_bits(const st::Program& program);

/// The comment that gives the clock of the saved run in nanoseconds, if any value depends on it.
inline constexpr std::string_view kClockHeading = "// The controller's clock was at ";
/// The comment that tells which layout such addresses belong to, by `st::digest_of_places`.
inline constexpr std::string_view kAddressesHeading = "// Addresses are those of the layout ";
/// A backup has an enumeration's values as numbers only if their names would not fit, so never one
/// that is shorter than this. From release 0.9.0 on, a longer one has one of the two comments.
inline constexpr std::size_t kLeastBytesByNumber = 16 << 10;
inline constexpr std::string_view kListsByName =
    "// Lists have the names of an enumeration's values";
inline constexpr std::string_view kListsByNumber =
    "// Lists have the numbers of an enumeration's values";
/// The comments that say whose the variables after them are.
inline constexpr std::string_view kProgramHeading = "// Of the PROGRAM ";
inline constexpr std::string_view kOthersHeading = "// Of the whole controller";
inline constexpr std::string_view kListHeading = "// Of the whole controller, in the list ";

}  // namespace vplc::api
