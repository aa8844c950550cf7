// Reads a backup into the patches of one write.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "api/backup.hpp"
#include "api/restore_draft.hpp"
#include "api/retained_columns.hpp"
#include "api/saved_types.hpp"
#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/number.hpp"
#include "client/call.hpp"
#include "st/front/text/lexer.hpp"
#include "st/image/stored_layout.hpp"
#include "st/types/value.hpp"

namespace vplc::api {
namespace {

using Target = RestoreDraft::Target;
using Tokens = std::span<const st::Token>;

constexpr std::size_t kMostListed = 20;

/// A short text can name many places, again and again.
void check_size(std::size_t bytes) {
  if (bytes <= st::kMaxImageBytes) return;
  throw InputError(fmt::format("a backup holds at most {} bytes of variables", st::kMaxImageBytes));
}

/// The first few, each on a line of its own.
std::string list_some(const std::vector<std::string>& lines) {
  const std::size_t shown = std::min(lines.size(), kMostListed);
  const std::string more =
      shown < lines.size() ? fmt::format("\n  and {} more", lines.size() - shown) : "";
  return fmt::format("\n  {}{}", fmt::join(std::span(lines).first(shown), "\n  "), more);
}

struct Assignment {
  std::uint32_t line = 0;
  /// With each index in brackets of its own.
  std::string name;
  std::string_view value;
};

std::string_view text_of(Tokens tokens) {
  return {tokens.front().text.begin(), tokens.back().text.end()};
}

/// Takes one assignment off the front. The last token is the end of the text.
Assignment take_assignment(Tokens& tokens) {
  const auto end = std::ranges::find(tokens, ";", &st::Token::text);
  const auto sign = std::ranges::find(tokens.begin(), end, ":=", &st::Token::text);
  const st::Position start = tokens.front().position;
  if (sign == tokens.begin() || end - sign < 2) st::fail(start, "expected NAME := VALUE;");
  if (end == tokens.end()) st::fail(start, "this has no ';' at its end. Is the file cut short?");
  Assignment assignment{start.line, "", text_of({sign + 1, end})};
  for (const st::Token& token : Tokens(tokens.begin(), sign)) {
    const bool is_word = token.kind == st::TokenKind::name && !assignment.name.empty() &&
                         !assignment.name.ends_with('.') && !assignment.name.ends_with(':');
    assignment.name += token.text == "," ? "][" : (is_word ? " " : "") + std::string(token.text);
  }
  tokens = {end + 1, tokens.end()};
  return assignment;
}

/// The results point into `sources`.
std::vector<Assignment> split(const std::vector<st::Source>& sources) {
  st::Diagnostics diagnostics(sources);
  const std::vector<st::Token> tokens = st::tokenize(sources.front().text, {}, diagnostics);
  diagnostics.throw_if_any();
  std::vector<Assignment> assignments;
  diagnostics.attempt([&] {
    for (Tokens rest = tokens; rest.size() > 1;) assignments.push_back(take_assignment(rest));
  });
  diagnostics.throw_if_any();
  if (assignments.empty()) throw InputError("the backup holds no values");
  return assignments;
}

/// By line: the `owner_of` the variables that follow.
std::map<std::uint32_t, std::string> find_headings(std::string_view text) {
  std::map<std::uint32_t, std::string> headings{{0, ""}};
  for (std::uint32_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.starts_with(kOthersHeading)) headings[number] = "";
    if (line.starts_with(kListHeading))
      headings[number] = std::string(st::trimmed(line.substr(kListHeading.size()))) + '/';
    if (!line.starts_with(kProgramHeading)) continue;
    const std::string_view rest = line.substr(kProgramHeading.size());
    headings[number] = rest.substr(0, rest.find_first_of(" \t\r"));
  }
  return headings;
}

/// Nothing in such a backup can show that the program is still the one that it was taken from.
std::string doubt_of(std::string_view what) {
  return fmt::format(
      "the backup does not name {}, so an edit may have shifted them. If they are in the order "
      "that they had then, add --by-position",
      what);
}

/// `places` counts those of all calls. If `needs_legend`, an index that stands for a value of an
/// enumeration is refused. `is_in_order`: the user states that no edit has shifted any element.
Target find_target(const st::Program& program, const Legend& legend, bool needs_legend,
                   bool is_in_order, std::string name, std::size_t& places) {
  Target target;
  for (std::size_t dots = 0; (dots = name.find("..")) != std::string::npos;) {
    const std::size_t open = name.rfind('[', dots);
    const std::size_t close = name.find(']', dots);
    if (open == std::string::npos || close == std::string::npos) break;
    const auto low = parse_number<std::int32_t>(name.substr(open + 1, dots - open - 1));
    const auto high = parse_number<std::int32_t>(name.substr(dots + 2, close - dots - 2));
    const st::Tag array = program.find_tag(name.substr(0, open));
    if (!array.type->is(st::Kind::array)) throw InputError(array.name + " is not an array");
    if (!low || !high || *low > *high)
      throw InputError(array.name + ": expected a range such as 1..3");
    const std::size_t count = target.steps.size() * (std::int64_t{*high} - *low + 1);
    check_size(count);
    check_size(places += count);
    if (needs_legend && array.type->indexed_by != nullptr) {
      throw InputError(doubt_of(fmt::format("the values of {} that choose the elements of {}",
                                            array.type->indexed_by->name, array.name)));
    }
    if (const st::Type* const shifted = is_in_order ? nullptr : legend.shifts(array)) {
      throw InputError(fmt::format(
          "the values of {} have other numbers now, and may choose the elements of {}. Put those "
          "in their new order, and add --by-position",
          shifted->name, array.name));
    }
    const auto moves = legend.moves_in(array);
    std::vector<std::optional<std::int64_t>> steps;
    for (const std::optional<std::int64_t>& outer : target.steps) {
      for (std::int64_t index = *low; index <= *high; ++index) {
        steps.emplace_back();
        const std::optional<std::int64_t> now = moves.contains(index) ? moves.at(index) : index;
        if (outer && now && array.type->holds(*now))
          steps.back() = *outer + (*now - array.type->low) * array.type->element->size;
      }
    }
    target.steps = std::move(steps);
    target.is_list = true;
    name.replace(open + 1, close - open - 1, fmt::to_string(array.type->low));
  }
  target.tag = program.find_tag(name);
  return target;
}

std::optional<st::Tag> try_to_find(const st::Program& program, const std::string& name) {
  try {
    return program.find_tag_quickly(name);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

using Names = std::map<std::string, std::string>;

Names names_by_path(const st::Program& program) {
  Names names;
  for (const st::Tag& tag : program.tags()) names.emplace(st::upper(tag.path), tag.name);
  return names;
}

/// A list is named after its file. So the only one may have another name than it had.
Names owners_by_name(const st::Program& program,
                     const std::map<std::uint32_t, std::string>& headings) {
  Names owners;
  std::set<std::string> lists;
  std::set<std::string> saved_lists;
  for (const st::Tag& tag : program.tags()) {
    const std::string& owner = owners[st::upper(tag.name)] = owner_of(tag);
    if (owner.ends_with('/') && (tag.retained || tag.type->holds_retained)) lists.insert(owner);
  }
  for (const auto& [line, owner] : headings) {
    if (owner.ends_with('/')) saved_lists.insert(owner);
  }
  if (lists.size() == 1 && saved_lists.size() == 1) {
    for (auto& [name, owner] : owners) {
      if (lists.contains(owner)) owner = *saved_lists.begin();
    }
  }
  return owners;
}

/// A variable that has been removed must not pass its value to another of its name.
void require_owner(const Names& owners, const std::string& saved, const std::string& name) {
  const std::string root = name.substr(0, name.find_first_of(".["));
  const auto now = owners.find(st::upper(root));
  if (saved.empty() || now == owners.end() || now->second.empty() ||
      st::upper(now->second) == st::upper(saved))
    return;
  const auto described = [](const std::string& owner) {
    return owner.ends_with('/') ? "list " + owner.substr(0, owner.size() - 1) : "PROGRAM " + owner;
  };
  throw InputError(
      fmt::format("{} was of the {}, and is now of the {}. If it is the same variable, put the "
                  "line `{}` above it",
                  root, described(saved), described(now->second), kOthersHeading));
}

/// Empty unless it saves a step of a chart as active.
std::string active_step_in(const Assignment& assignment) {
  const auto has = [&](std::string_view text) { return assignment.value.find(text) != text.npos; };
  const std::string& name = assignment.name;
  if (name.ends_with("._X") && has("TRUE")) return name.substr(0, name.rfind('.'));
  return has("_X := TRUE, __Was") && std::ranges::count(assignment.value, '(') == 1 ? name : "";
}

/// A client may type a plain number for these. In a backup it was saved under another type.
void require_own_kind(const Target& target, std::string_view value, bool names_enumerations) {
  const st::Type& type = *target.tag.type;
  const bool is_number = parse_number<double>(value).has_value();
  const bool misfits =
      target.is_list
          ? type.is(st::Kind::array) && std::ranges::count(value, '[') < 2
          : (type.is(st::Kind::string) && !value.ends_with('\'') && !value.ends_with('"')) ||
                (is_number &&
                 (type.is_time() || (names_enumerations && type.is(st::Kind::enumeration))));
  if (misfits)
    throw InputError(
        fmt::format("{} is now {}, which {:.40} is not", target.tag.name, type.name, value));
}

/// In a list, a number is taken for a value of an enumeration only if it was saved as that.
/// `legend` is null if the backup has those values by name.
void require_own_numbers(const Target& target, std::string_view value, const Legend* legend) {
  const st::Type& type = *target.tag.type;
  if (!target.is_list || !type.is(st::Kind::enumeration)) return;
  const std::string_view first = st::trimmed(value.substr(1, value.find_first_of(",]") - 1));
  if (!parse_number<double>(first) || (legend != nullptr && legend->confirms(type.root()))) return;
  throw InputError(
      fmt::format("{} is now {}, and the backup has numbers that may stand for others. Write their "
                  "names, or add --by-position",
                  target.tag.name, type.name));
}

/// Empty unless the column may have addresses that were saved under another layout.
std::string stale_addresses(const Column& column, bool has_same_places) {
  if (has_same_places || !holds_addresses(column)) return "";
  return fmt::format(
      "{} may be an address, and variables may have moved since the backup. If none has, add "
      "--by-position",
      column.name);
}

std::optional<Duration> saved_clock(std::string_view text) {
  const std::size_t at = text.find(kClockHeading);
  if (at == std::string_view::npos) return std::nullopt;
  text.remove_prefix(at + kClockHeading.size());
  const auto count = parse_number<std::int64_t>(text.substr(0, text.find(' ')));
  return count ? std::optional(Duration(*count)) : std::nullopt;
}

/// A global may have taken the plain name since. And another PROGRAM's variable may answer to it,
/// but is not the one that was saved.
std::string name_within(const st::Program& program, const Names& by_path, const std::string& owner,
                        const std::string& name) {
  const std::string root = name.substr(0, name.find_first_of(".["));
  if (const auto own = by_path.find(st::upper(owner + "." + root)); own != by_path.end())
    return own->second + name.substr(root.size());
  const std::string two_words = name.substr(0, name.find_first_of(".[", root.size() + 1));
  if (const auto whole = try_to_find(program, two_words);
      whole && st::upper(whole->name) == st::upper(two_words))
    return name;
  const std::optional<st::Tag> plain = try_to_find(program, root);
  if (plain && !root.starts_with('%') && st::upper(plain->name) != st::upper(root)) {
    throw InputError(
        fmt::format("there is no variable '{}'. If it is now {}, write that", root, plain->name));
  }
  return name;
}

bool has_headings(std::string_view text) {
  return text.find(kProgramHeading) != text.npos || text.find(kOthersHeading) != text.npos;
}

/// A backup of release 0.4.0 or earlier lists every element of each array, but no index.
bool lacks_indexes(std::string_view text) {
  return text.find(kAfterOwner) < text.find('\n') && !has_headings(text);
}

/// Whether a value of that type gives any array. `given` has a byte for each of the value's, which
/// is 0 if that is left out. Throws InputError if an array is given too few elements.
bool gives_whole_arrays(const st::Type& type, ByteView given) {
  const auto has_any = [](ByteView part) { return std::ranges::any_of(part, std::identity()); };
  if (!has_any(given)) return false;
  bool found = type.is(st::Kind::array);
  if (found) {
    const std::uint32_t size = type.element->size;
    if (!has_any(given.last(size))) {
      throw InputError(
          "an array has grown since this backup, which does not say what indexes its values had. "
          "Give them, as in Recipe[1..3] := [5, 6, 7];");
    }
    for (std::size_t at = 0; at < given.size(); at += size)
      gives_whole_arrays(*type.element, given.subspan(at, size));
  } else if (type.fields != nullptr) {
    for (const st::Variable& field : *type.fields) {
      if (field.storage != st::Storage::member) continue;
      found |= gives_whole_arrays(*field.type, given.subspan(field.offset, field.type->size));
    }
  }
  return found;
}

bool gives_whole_arrays(const st::Tag& tag, std::string_view text) {
  const st::Parts parts = parse_in_turn(
      text, [&] { return st::parse_parts(tag, text, st::OtherConstants::pass_over); });
  // The parts take in the gaps between members too.
  Bytes values(tag.region.size);
  st::fill_values(*tag.type, values);
  Bytes given(values.size());
  for (const Region& part : parts.given) {
    std::copy_n(values.begin() + part.offset, part.size, given.begin() + part.offset);
  }
  return gives_whole_arrays(*tag.type, given);
}

}  // namespace

Restoration read_backup(const st::Program& program, const std::string& text, Duration now) {
  const std::string name(kBackupName);
  const std::vector<st::Source> sources{{name, std::string(plain_text(text, name))}};
  const auto headings = find_headings(sources.front().text);
  Restoration restoration;
  std::size_t bytes = 0;
  std::size_t places = 0;
  RestoreDraft draft(program);
  std::vector<std::string> lost_steps;
  const Names by_path = names_by_path(program);
  const Legend legend(sources.front().text, program, draft.columns());
  const Names owners = owners_by_name(program, headings);
  const bool goes_by_position = lacks_indexes(sources.front().text);
  const bool names_enumerations = has_headings(text);
  const bool is_in_order = text.find(kByPosition) != text.npos;
  const bool lists_numbers = text.find(kListsByNumber) != text.npos;
  const bool states_lists = lists_numbers || text.find(kListsByName) != text.npos ||
                            (names_enumerations && text.size() < kLeastBytesByNumber);
  // A text with no heading was written for this program.
  const bool needs_legend =
      (goes_by_position || names_enumerations) && legend.empty() && !is_in_order;
  for (const Assignment& assignment : parse_in_turn(text, [&] { return split(sources); })) {
    const std::string& owner = std::prev(headings.upper_bound(assignment.line))->second;
    try {
      // One that lacks indexes has only those that the user has added.
      const Target target =
          find_target(program, legend, needs_legend && !goes_by_position, is_in_order,
                      name_within(program, by_path, owner, assignment.name), places);
      const st::Tag& tag = target.tag;
      // A member that a VAR_CONFIG has made an input has nothing to take back.
      if (tag.retained && !tag.writable && st::at_address(tag).region != tag.region) continue;
      if (!tag.retained || tag.constant || !(tag.writable || tag.type->is(st::Kind::pointer)))
        throw InputError(tag.name + " is not a retained variable");
      require_owner(owners, owner, tag.name);
      check_size(bytes += tag.region.size * target.steps.size());
      if (goes_by_position && !target.is_list && gives_whole_arrays(tag, assignment.value) &&
          !is_in_order) {
        throw InputError(doubt_of("the indexes in " + tag.name) +
                         ". Otherwise give them, as in Recipe[1..3] := [5, 6, 7];");
      }
      require_own_kind(target, assignment.value, names_enumerations);
      if (states_lists && !is_in_order)
        require_own_numbers(target, assignment.value, lists_numbers ? &legend : nullptr);
      const auto [outside, gives_unretained] = draft.assign(target, assignment.value);
      restoration.values += outside < target.steps.size() ? 1 : 0;
      if (gives_unretained)
        throw InputError(tag.name + ": this gives a member that is not retained");
      if (outside > 0) {
        throw InputError(
            fmt::format("{}: the program lacks {} of these elements", assignment.name, outside));
      }
    } catch (const InputError& error) {
      restoration.misfits.push_back(fmt::format("line {}: {}", assignment.line, error.what()));
      if (std::string step = active_step_in(assignment); !step.empty())
        lost_steps.push_back(std::move(step));
    }
    check_size(std::max(bytes, places));
  }
  const SavedTypes types(program, sources.front().text);
  const bool has_same_places =
      is_in_order || !names_enumerations ||
      std::ranges::none_of(draft.columns(), holds_addresses) ||
      text.find(fmt::format("{}{:x}", kAddressesHeading, st::digest_of_places(program.layout()))) !=
          text.npos;
  for (std::string& misfit : draft.drop_misfits([&](const Column& column) {
         const std::string other_type = types.misfit_of(column);
         return other_type.empty() ? stale_addresses(column, has_same_places) : other_type;
       }))
    restoration.misfits.push_back(std::move(misfit));
  for (const std::string& step : lost_steps) draft.drop_chart_of(step);
  if (needs_legend && draft.drop_numbered_state())
    restoration.misfits.push_back(doubt_of("the edges and feedback wires of diagrams"));
  draft.settle_hidden_state(legend);
  for (const std::string& step : draft.drop_partial_charts()) {
    restoration.misfits.push_back(fmt::format(
        "the backup lacks the step {}, so the other steps of its chart cannot be restored", step));
  }
  draft.move_moments(saved_clock(sources.front().text), now);
  restoration.patches = draft.patches();
  restoration.moments = draft.moments_in(restoration.patches);
  restoration.untouched = draft.untouched();
  return restoration;
}

std::string Restoration::refusal() const {
  return "nothing was restored, because these values do not fit the program:" + list_some(misfits) +
         (values > 0 ? "\n--partial restores the others" : "");
}

std::string Restoration::summary() const {
  std::string text = fmt::format("Values restored: {}", values);
  if (!misfits.empty()) text += "\nLeft out, as they do not fit the program:" + list_some(misfits);
  if (!untouched.empty()) text += "\nNot in the backup, and so unchanged:" + list_some(untouched);
  return text;
}

}  // namespace vplc::api
