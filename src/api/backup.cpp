#include "api/backup.hpp"

#include <fmt/format.h>

#include <utility>

#include "api/backup_legend.hpp"
#include "api/large_value.hpp"
#include "api/retained_columns.hpp"
#include "api/saved_references.hpp"
#include "base/error.hpp"
#include "client/limits.hpp"
#include "st/front/text/lexer.hpp"
#include "st/image/tags.hpp"
#include "st/links.hpp"
#include "st/types/value.hpp"

namespace vplc::api {

namespace {

/// The command adds a line.
constexpr std::size_t kRoomForHeading = 1024;
/// Writing so many out takes about the memory that parsing one byte of text does.
constexpr std::size_t kImageBytesPerParsedByte = 16;

bool needs_clock(const Column& column) {
  return column.moment == Moment::of_block || column.moment == Moment::of_action;
}

std::string heading_of(const std::string& owner) {
  if (owner.ends_with('/'))
    return fmt::format("{}{}\n", kListHeading, owner.substr(0, owner.size() - 1));
  return fmt::format("{}{}\n", owner.empty() ? kOthersHeading : kProgramHeading, owner);
}

std::string format_references(std::span<const st::Tag> tags, const Column& column, ByteView image) {
  std::string values;
  for (const std::uint32_t offset : column.offsets) {
    const auto target =
        static_cast<std::uint32_t>(st::load(*column.type, image.subspan(offset)).integer);
    const std::optional<std::string> value = format_reference(tags, *column.type, target);
    if (!value)
      return fmt::format("// {} is left out: it leads to no variable of its type.\n", column.name);
    values += (values.empty() ? "" : ", ") + *value;
    if (values.size() > client::kMaxValueBytes) break;
  }
  return fmt::format("{} := {};\n", column.name, column.is_list ? '[' + values + ']' : values);
}

std::string format_columns(const st::Program& program, ByteView image, Duration now,
                           bool lists_numbers) {
  std::string text;
  const std::vector<Column> members = retained_columns(program, Structures::by_member);
  if (std::ranges::any_of(members, needs_clock))
    text = fmt::format("{}{} ns\n", kClockHeading, now.count());
  const std::vector<st::Tag> tags = program.tags();
  // A restore tells by a heading that the text names its indexes and enumerations.
  std::optional<std::string> owner;
  for (const Column& column : retained_columns(program, Structures::whole_if_plain)) {
    const bool as_number =
        lists_numbers && column.is_list && column.type->is(st::Kind::enumeration);
    const st::Tag tag{.region = {0, column.type->size},
                      .bit = column.bit,
                      .type = as_number ? column.type->element : column.type};
    if (std::exchange(owner, column.owner) != column.owner) text += heading_of(column.owner);
    if (column.type->is(st::Kind::pointer)) {
      text += format_references(tags, column, image);
      continue;
    }
    text += column.name + (column.is_list ? " := [" : " := ");
    const char* comma = "";
    for (const std::uint32_t offset : column.offsets) {
      if (text.size() > client::kMaxValueBytes) break;
      text += std::exchange(comma, ", ");
      const ByteView value = image.subspan(offset, tag.region.size);
      // A FOR leaves its counter past the range. With its type in front, a restore takes that back.
      const bool is_past =
          tag.type->is_subrange() && !tag.type->holds(st::load(*tag.type, value).integer);
      text += (is_past ? tag.type->root().name + '#' : "") + program.format(tag, value);
    }
    text += column.is_list ? "];\n" : ";\n";
  }
  return text + format_legend(members);
}

void check_restorable(const std::string& text) {
  constexpr const char* kRefusal =
      "its retained values are too many for a backup, which takes 2 MB of text, and a million "
      "numbers, names and signs on a line";
  if (text.size() > client::kMaxValueBytes - kRoomForHeading) throw InputError(kRefusal);
  if (text.size() < st::kMostTokensOfValue) return;
  parse_in_turn(text, [&] {
    const std::vector<st::Source> sources{{"", text}};
    st::Diagnostics diagnostics(sources);
    std::size_t count = 0;
    for (const st::Token& token : st::tokenize(text, {}, diagnostics)) {
      count = token.text == ";" ? 0 : count + 1;
      if (count >= st::kMostTokensOfValue) throw InputError(kRefusal);
    }
  });
}

}  // namespace

std::string format_backup(const st::Program& program, ByteView image, Duration now) {
  // The link may be gone when this is restored.
  Bytes unlinked;
  if (program.links() != nullptr) {
    unlinked.assign(image.begin(), image.end());
    for (const auto& [offset, mask, bytes] :
         st::retained_while_unlinked(program, *program.links())) {
      for (std::size_t at = 0; at < bytes.size(); ++at)
        unlinked[offset + at] = (unlinked[offset + at] & ~mask) | bytes[at];
    }
    image = unlinked;
  }
  std::string text = work_in_turn(image.size() / kImageBytesPerParsedByte, [&] {
    std::string named = format_columns(program, image, now, false);
    // Only the names of an enumeration's values can make it so long.
    if (named.size() <= client::kMaxValueBytes - kRoomForHeading) return named;
    return format_columns(program, image, now, true);
  });
  check_restorable(text);
  return text;
}

std::optional<std::string> other_owner(std::string_view text, std::string_view controller) {
  for (std::size_t at = 0; (at = text.find(kBackupHeading, at)) != std::string_view::npos;) {
    at += kBackupHeading.size();
    const std::string_view name = text.substr(at, text.find_first_of(", \r\n", at) - at);
    // A comment of the user's own may begin alike.
    const bool is_heading = text.substr(at + name.size()).starts_with(kAfterOwner);
    if (is_heading && name != controller) return std::string(name);
  }
  return std::nullopt;
}

}  // namespace vplc::api
