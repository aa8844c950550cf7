#include "api/backup.hpp"

#include <fmt/format.h>

#include <utility>

#include "api/backup_legend.hpp"
#include "api/large_value.hpp"
#include "api/retained_columns.hpp"
#include "api/saved_references.hpp"
#include "api/saved_types.hpp"
#include "base/error.hpp"
#include "client/limits.hpp"
#include "st/front/text/lexer.hpp"
#include "st/image/stored_layout.hpp"
#include "st/image/tags.hpp"
#include "st/links.hpp"
#include "st/types/saved_value.hpp"

namespace vplc::api {

namespace {

/// The command adds a line.
constexpr std::size_t kRoomForHeading = 1024;
/// Writing so many out takes about the memory that parsing one byte of text does.
constexpr std::size_t kImageBytesPerParsedByte = 16;

bool fits(std::size_t bytes) {
  return bytes <= client::kMaxValueBytes - kRoomForHeading;
}

bool needs_clock(const Column& column) {
  return column.moment == Moment::of_block || column.moment == Moment::of_action;
}

std::string heading_of(const std::string& owner) {
  if (owner.ends_with('/'))
    return fmt::format("{}{}\n", kListHeading, owner.substr(0, owner.size() - 1));
  return fmt::format("{}{}\n", owner.empty() ? kOthersHeading : kProgramHeading, owner);
}

/// The name of one element of a list.
std::string name_of_element(const Column& column, std::size_t index) {
  std::string name = column.name;
  for (std::size_t dots = 0; (dots = name.rfind("..")) != std::string::npos;) {
    const std::size_t open = name.rfind('[', dots) + 1;
    const std::size_t close = name.find(']', dots);
    const std::int64_t low = std::stoll(name.substr(open));
    const std::size_t count = std::stoll(name.substr(dots + 2)) - low + 1;
    name.replace(open, close - open, fmt::format("{0}~{0}", low + std::int64_t(index % count)));
    index /= count;
  }
  // A range of one, so that a restore moves the element with the name of its index.
  for (std::size_t at = 0; (at = name.find('~')) != std::string::npos;) name.replace(at, 1, "..");
  return name;
}

std::string format_references(std::span<const st::Tag> tags, const Column& column, ByteView image) {
  std::vector<std::optional<std::string>> values;
  std::string list;
  for (const std::uint32_t offset : column.offsets) {
    const auto target =
        static_cast<std::uint32_t>(st::load(*column.type, image.subspan(offset)).integer);
    values.push_back(format_reference(tags, *column.type, target));
    list += (list.empty() ? "" : ", ") + values.back().value_or("");
    if (list.size() > client::kMaxValueBytes) break;
  }
  const auto assignment = [&](const std::string& name, const std::string& value) {
    return fmt::format("{} := {};\n", name, column.is_list ? '[' + value + ']' : value);
  };
  if (std::ranges::count(values, std::optional<std::string>()) == 0)
    return assignment(column.name, list);
  std::string text;
  for (std::size_t at = 0; at < values.size() && text.size() <= client::kMaxValueBytes; ++at) {
    if (values[at]) text += assignment(name_of_element(column, at), *values[at]);
  }
  return fmt::format("// {} is left out{} it leads to no variable of its type.\n{}", column.name,
                     text.empty() ? ":" : " where", text);
}

std::string format_columns(const st::Program& program, ByteView image, Duration now,
                           bool lists_numbers) {
  std::string text;
  const std::vector<Column> members = retained_columns(program, Structures::by_member);
  if (std::ranges::any_of(members, needs_clock))
    text = fmt::format("{}{} ns\n", kClockHeading, now.count());
  if (std::ranges::any_of(members, holds_addresses))
    text += fmt::format("{}{:x}\n", kAddressesHeading, st::digest_of_places(program.layout()));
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
      text += is_past ? tag.type->root().name + '#' : "";
      text += tag.bit ? program.format(tag, value) : st::format_saved(*tag.type, value);
    }
    text += column.is_list ? "];\n" : ";\n";
  }
  if (lists_numbers || text.size() >= kLeastBytesByNumber)
    text.insert(0, fmt::format("{}\n", lists_numbers ? kListsByNumber : kListsByName));
  const std::string legend = format_legend(program, members, lists_numbers);
  // A backup with no types is better than none.
  const std::string types = format_types(program, members);
  return text + (fits(text.size() + types.size() + legend.size()) ? types : "") + legend;
}

void check_restorable(const std::string& text) {
  constexpr const char* kRefusal =
      "its retained values are too many for a backup, which takes 2 MB of text, and a million "
      "numbers, names and signs on a line";
  if (!fits(text.size())) throw InputError(kRefusal);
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
    if (fits(named.size())) return named;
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
