#include "st/image/tags.hpp"

#include <algorithm>
#include <cmath>
#include <deque>
#include <utility>

#include "base/error.hpp"
#include "base/number.hpp"
#include "base/suggest.hpp"
#include "st/check/checker.hpp"
#include "st/front/text/literals.hpp"
#include "st/front/text/parser.hpp"
#include "st/image/namesakes.hpp"
#include "st/image/variables.hpp"
#include "st/syntax/unicode.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

void set_type(Tag& tag, const Type& type, std::uint32_t offset) {
  tag.type = &type;
  tag.type_name = type.name;
  tag.region = {offset, type.size};
}

/// A token takes a hundred times its text, so a value may have only those that its type has use
/// for, and these besides.
constexpr std::size_t kSpareTokens = 4096;

/// With room for a comma, and for a type's name, a sign and a count of repeats on each number.
std::size_t most_tokens(const Type& type) {
  std::size_t tokens = 8;
  if (type.is(Kind::array)) {
    tokens += static_cast<std::size_t>(type.high - type.low + 1) * most_tokens(*type.element);
  } else if (is_packed(type)) {
    tokens += std::size_t{8} * type.size * most_tokens(elementary("BOOL"));
  } else if (type.fields != nullptr) {
    for (const Variable& field : *type.fields) {
      if (field.storage == Storage::member) tokens += 2 + most_tokens(*field.type);
    }
  }
  return tokens;
}

/// A name from Logix may have colons, as in Local:1:I, or be a keyword here, such as `Type`.
std::vector<Token> with_any_names(std::vector<Token> tokens, bool is_path) {
  static const std::set<std::string> kept{"TRUE", "FALSE", "NOT", "AND", "OR", "XOR", "MOD"};
  std::size_t count = 0;
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    Token token = tokens[at];
    const bool must_be_name = (count == 0 ? is_path : tokens[count - 1].text == ".") ||
                              (at + 1 < tokens.size() && tokens[at + 1].text == ":=");
    if (token.kind == TokenKind::keyword && (must_be_name || !kept.contains(upper(token.text))))
      token.kind = TokenKind::name;
    while (token.kind == TokenKind::name && at + 3 < tokens.size() && tokens[at + 1].text == ":" &&
           tokens[at + 2].text.begin() == token.text.end() + 1) {
      at += 2;
      token.text = {token.text.begin(), tokens[at].text.end()};
    }
    tokens[count++] = token;
  }
  tokens.resize(count);
  return tokens;
}

/// Runs `use` on the text as one value, and gives its errors as one line about `subject`. Without
/// `tokens`, the text is the path of a tag.
template <typename Use>
auto with_parsed(std::string_view text, std::string_view subject, const Use& use,
                 std::size_t tokens = 0) {
  const std::vector<Source> sources{{std::string(subject), std::string(text)}};
  Diagnostics diagnostics(sources);
  try {
    const std::size_t most = std::min(tokens + kSpareTokens, kMostTokensOfValue);
    syntax::Parser parser(
        with_any_names(tokenize(sources[0].text, {}, diagnostics, most), tokens == 0), "",
        diagnostics);
    diagnostics.throw_first();
    return use(parser.parse_value(), diagnostics);
  } catch (const CompileError& error) {
    throw InputError(fmt::format("{}: {}", subject, error.message));
  }
}

class PathFinder {
 public:
  PathFinder(const TagIndex& roots, Diagnostics& diagnostics, bool suggests)
      : roots_(roots), suggests_(suggests), checker_(no_names_, diagnostics) {}

  Tag find(const syntax::Expression& path) {
    if (path.form == Form::name || path.form == Form::address) return root(std::string(path.text));
    if (path.form == Form::member) return member(path);
    if (path.form != Form::index && path.form != Form::part)
      fail({}, "this is not the name of a variable");
    Tag tag = find(path.operands[0]);
    if (path.form == Form::part) return bit(std::move(tag), read_integer(path.text, {}));
    if (is_packed(*tag.type) && path.operands.size() == 2)
      return packed_bit(std::move(tag), path.operands[1]);
    for (std::size_t at = 1; at < path.operands.size(); ++at) {
      const Type& array = *tag.type;
      if (!array.is(Kind::array)) fail({}, "{} is not an array", tag.name);
      const Integer index = checker_.constant_of(path.operands[at], elementary("DINT")).integer;
      if (!array.holds(index))
        fail({}, "the index {} is outside {}..{}", index, array.low, array.high);
      if (at > 1) tag.name.pop_back();
      tag.name += fmt::format("{}{}]", at > 1 ? "," : "[", index);
      set_type(
          tag, *array.element,
          tag.region.offset + static_cast<std::uint32_t>(index - array.low) * array.element->size);
    }
    return tag;
  }

 private:
  /// Empty unless the path is only names with dots between.
  static std::string dotted(const syntax::Expression& path) {
    if (path.form == Form::name) return std::string(path.text);
    const std::string owner = path.form == Form::member ? dotted(path.operands[0]) : "";
    return owner.empty() ? "" : fmt::format("{}.{}", owner, path.text);
  }

  [[nodiscard]] Tag root(const std::string& name) const {
    const std::vector<const Tag*> found = roots_.find(name);
    if (found.size() == 1) return *found[0];
    if (!found.empty())
      fail({}, "there is no variable '{}', but {} and {}", name, found[0]->name, found[1]->name);
    if (!suggests_) fail({}, "there is no variable '{}'", name);
    std::vector<std::string> names;
    names.reserve(roots_.all().size());
    for (const Tag& tag : roots_.all()) names.push_back(tag.name);
    fail({}, "there is no variable '{}'{}", name, suggestion(name, names));
  }

  Tag member(const syntax::Expression& path) {
    const syntax::Expression& first = path.operands[0];
    if (const auto whole = roots_.find(dotted(path)); whole.size() == 1) {
      if (upper(whole[0]->name) == upper(dotted(path))) return *whole[0];
      const auto owners = roots_.find(dotted(first));
      const Variables* own = owners.size() == 1 ? owners[0]->type->fields : nullptr;
      const Variable* field = own == nullptr ? nullptr : own->find(path.text);
      if (field == nullptr || field->storage != Storage::member) return *whole[0];
    }
    const Tag owner = find(first);
    const Variables* fields = owner.type->fields;
    const Variable* field = fields == nullptr ? nullptr : fields->find(path.text);
    if (const auto target = field == nullptr ? roots_.member_alias(owner, path.text) : "";
        !target.empty()) {
      Tag tag = find_tag(roots_, fmt::format("{}.{}", owner.name, target), false);
      tag.name = fmt::format("{}.{}", owner.name, path.text);
      return tag;
    }
    if (field == nullptr || field->storage != Storage::member) {
      fail({}, "{} has no member '{}'{}", owner.name, path.text,
           !suggests_ || fields == nullptr || field != nullptr
               ? ""
               : suggestion(path.text, fields->names()));
    }
    return make_tag(*field, owner, owner.name + "." + field->name);
  }

  static Tag bit(Tag tag, Integer number) {
    if (!tag.type->is_integer() || number >= 8 * tag.type->size)
      fail({}, "{} has no bit {}", tag.name, number);
    tag.of_subrange = tag.type->is_subrange();
    tag.writable = tag.writable && !tag.of_subrange;
    tag.name += fmt::format(".{}", number);
    return bit_within(std::move(tag), number);
  }

  Tag packed_bit(Tag tag, const syntax::Expression& index) {
    const Integer number = checker_.constant_of(index, elementary("DINT")).integer;
    if (number < 0 || number >= 8 * tag.type->size)
      fail({}, "the index {} is outside 0..{}", number, 8 * tag.type->size - 1);
    tag.name += fmt::format("[{}]", number);
    return bit_within(std::move(tag), number);
  }

  static Tag bit_within(Tag tag, Integer number) {
    tag.bit = static_cast<std::uint8_t>(number % 8);
    set_type(tag, elementary("BOOL"), tag.region.offset + static_cast<std::uint32_t>(number / 8));
    return tag;
  }

  const TagIndex& roots_;
  bool suggests_;
  Module no_names_;
  Checker checker_;
};

/// The bytes that the tag's program has for this text. ASCII, and so an escape, stays as it is.
std::string encoded(const Tag& tag, std::string_view text) {
  if (tag.strings != Strings::windows_1252) return std::string(text);
  const auto [bytes, rest] = to_windows_1252(text);
  if (rest.empty()) return bytes;
  if (!to_utf16(rest)) throw InputError(tag.name + ": this text is not UTF-8");
  throw InputError(fmt::format(
      "{}: the controller's strings are in Windows-1252, which lacks the character '{}'", tag.name,
      first_character(rest)));
}

/// Does so for each STRING literal. `texts` keeps what the value then points to.
void encode(const Tag& tag, syntax::Expression& value, std::deque<std::string>& texts) {
  if (value.form == Form::string && value.text.front() == '\'')
    value.text = texts.emplace_back(encoded(tag, value.text));
  for (syntax::Expression& operand : value.operands) encode(tag, operand, texts);
}

/// What a person may type for a single value besides a literal.
std::optional<Constant> plain_value(const Tag& tag, std::string_view text) {
  const Type& type = *tag.type;
  if (type.is(Kind::string) && type.character_size() == 1 && !text.starts_with('\'')) {
    return Constant{.bytes = encoded(tag, text)};
  }
  if (type.is_real()) {
    const std::optional<double> real = type.size == 4
                                           ? std::optional<double>(parse_number<float>(text))
                                           : parse_number<double>(text);
    return real ? std::optional(Constant{.real = *real}) : std::nullopt;
  }
  const std::optional<std::int64_t> whole = parse_number<std::int64_t>(text);
  if (!whole) return std::nullopt;
  const std::int64_t number = *whole;
  const bool is_value = std::ranges::count(type.enumerators, number, &Enumerator::value) > 0;
  if ((is_value || type.is_integer() || type.is(Kind::boolean)) && type.holds(number))
    return Constant{number};
  const Integer nanoseconds = Integer{number} * type.unit;
  if (type.is(Kind::duration) && type.holds(nanoseconds)) return Constant{nanoseconds};
  return std::nullopt;
}

/// `width` is that of a character. NULs may pad the text.
void require_uncut(const Tag& tag, std::string_view bytes, std::size_t width) {
  for (std::size_t at = 0, next = 0; (next = bytes.find_first_not_of('\0', at)) != bytes.npos;
       at += width) {
    if (next >= at + width)
      throw InputError(tag.name + ": a string ends at a NUL, and this text goes on after one");
  }
}

void require_uncut(const Tag& tag, const syntax::Expression& value) {
  if (value.form == Form::string)
    require_uncut(tag, read_string(value.text, value.position), value.text.front() == '"' ? 2 : 1);
  for (const syntax::Expression& operand : value.operands) require_uncut(tag, operand);
}

/// A backup or a stored description may have a value that a NUL cuts, as a program's text may.
enum class CutText : std::uint8_t { take, refuse };

/// Writes the value over each of `targets`. What it leaves out stays.
void write_text(const Tag& tag, std::string_view text, std::initializer_list<ByteSpan> targets,
                OtherConstants constants, CutText cut) {
  const Type& type = *tag.type;
  std::optional<Constant> value = plain_value(tag, text);
  if (!value) {
    const auto write = [&](syntax::Expression parsed, Diagnostics& diagnostics) {
      // A spreadsheet's (5) or 2024-01-05 must not pass as arithmetic.
      const bool bracketed = text.find('(') != std::string_view::npos && type.is_number();
      if (bracketed || parsed.form == Form::binary || parsed.form == Form::call) {
        fail({}, "'{:.40}' is not a single value of type {}", text, type.name);
      }
      std::deque<std::string> texts;
      encode(tag, parsed, texts);
      if (cut == CutText::refuse) require_uncut(tag, parsed);
      Module names;
      for (const double special : {HUGE_VAL, std::nan("")}) {
        Variable& variable = names.globals.add({fmt::to_string(special), {}, &elementary("LREAL")});
        variable.constant = true;
        variable.initial.resize(sizeof special);
        store(*variable.type, {.real = special}, variable.initial);
      }
      Checker checker(names, diagnostics);
      for (const ByteSpan bytes : targets) checker.write_given(type, parsed, bytes, constants);
    };
    with_parsed(text, tag.name, write, most_tokens(type));
  }
  if (value && value->bytes.size() > type.size - type.character_size()) {
    throw InputError(fmt::format("{}: this is too long for {}", tag.name, type.name));
  }
  if (!value) return;
  if (cut == CutText::refuse) require_uncut(tag, value->bytes, 1);
  for (const ByteSpan bytes : targets) store(type, *value, bytes);
}

}  // namespace

void require_own_value(const Tag& tag) {
  if (tag.type->is_reference())
    throw InputError(tag.name + " is a reference. Name the variable that it leads to");
}

bool is_packed(const Type& type) {
  return type.fields != nullptr && type.fields->find(kPackedBits) != nullptr;
}

std::string Aliases::text() const {
  std::string all;
  for (const Whole& each : of_tags) all += fmt::format("{}={};", each.name, each.target);
  for (const auto& [name, target] : of_members) all += fmt::format("{}={};", name, target);
  return all;
}

TagIndex::TagIndex(std::vector<Tag> tags, Aliases aliases)
    : tags_(std::move(tags)), member_aliases_(std::move(aliases.of_members)) {
  for (std::size_t at = 0; at < tags_.size(); ++at) enter(tags_[at], at);
  for (auto& [name, path, target] : aliases.of_tags) {
    Tag tag = find_tag(*this, target, false);
    tag.name = std::move(name);
    tag.path = std::move(path);
    enter(tag, tags_.size() + aliases_.size());
    aliases_.push_back(std::move(tag));
  }
}

const Tag* TagIndex::tag_at(std::size_t at) const {
  return at < tags_.size() ? &tags_[at] : &aliases_[at - tags_.size()];
}

std::string_view TagIndex::member_alias(const Tag& owner, std::string_view member) const {
  const auto found = member_aliases_.find(upper(fmt::format("{}.{}", owner.type_name, member)));
  return found == member_aliases_.end() ? std::string_view() : found->second;
}

void TagIndex::enter(const Tag& tag, std::size_t at) {
  const std::string name = upper(tag.name);
  by_name_.emplace(name, at);
  if (name.starts_with('%') || tag.path.starts_with(':')) return;
  std::string full = upper(tag.path);
  std::ranges::replace(full, '/', '.');
  for (const std::string& other : {full, last_word(name)}) {
    if (other != name) by_other_name_.emplace(other, at);
  }
}

std::vector<const Tag*> TagIndex::find(std::string_view name) const {
  const std::string key = upper(name);
  if (const auto own = by_name_.find(key); own != by_name_.end()) return {tag_at(own->second)};
  std::vector<const Tag*> found;
  for (auto [each, end] = by_other_name_.equal_range(key); each != end; ++each)
    found.push_back(tag_at(each->second));
  return found;
}

Tag find_tag(const TagIndex& roots, std::string_view path, bool suggests) {
  return with_parsed(path, fmt::format("{:.100}", path),
                     [&](const syntax::Expression& parsed, Diagnostics& diagnostics) {
                       return PathFinder(roots, diagnostics, suggests).find(parsed);
                     });
}

std::string format_tag(const Tag& tag, ByteView value) {
  VPLC_INVARIANT(value.size() >= tag.region.size);
  if (!tag.bit) return format_value(*tag.type, value);
  return format_value(*tag.type, Bytes{static_cast<std::uint8_t>(value[0] >> *tag.bit & 1)});
}

Bytes parse_tag(const Tag& tag, std::string_view text) {
  Bytes bytes = initial_bytes(*tag.type);
  write_text(tag, text, {bytes}, OtherConstants::refuse, CutText::take);
  return bytes;
}

// Written over two backgrounds that differ, a value agrees with itself only where it is given.
Parts parse_parts(const Tag& tag, std::string_view text, OtherConstants constants) {
  const std::uint32_t size = tag.type->size;
  Parts parts{Bytes(size)};
  Bytes other(size);
  fill_values(*tag.type, other);
  const Bytes used = other;
  write_text(tag, text, {parts.bytes, other}, constants,
             constants == OtherConstants::pass_over ? CutText::take : CutText::refuse);
  // Gaps between given members count as given, so that a whole value stays in one piece. But at an
  // address, a gap may be another variable.
  const bool owns_gaps =
      !tag.has_address && at_address(tag).region == tag.region && !is_wired_in_parts(tag);
  bool continues = false;
  for (std::uint32_t at = 0; at < size; ++at) {
    if (used[at] == 0 && owns_gaps) continue;
    const std::uint8_t left_out = (parts.bytes[at] ^ other[at]) | (owns_gaps ? 0 : ~used[at]);
    const bool follows = std::exchange(continues, left_out == 0);
    if ((used[at] & ~left_out) == 0) continue;
    if (left_out != 0) parts.left_out[at] = left_out;
    if (!follows || left_out != 0) parts.given.push_back({at, 0});
    parts.given.back().size = at + 1 - parts.given.back().offset;
  }
  if (parts.given.empty() && constants == OtherConstants::refuse)
    throw InputError(tag.name + ": this gives no value");
  return parts;
}

}  // namespace vplc::st
