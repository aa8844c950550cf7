#include "api/backup.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "client/call.hpp"
#include "st/syntax/lexer.hpp"
#include "st/types/type.hpp"

namespace vplc::api {
namespace {

using Tokens = std::span<const st::Token>;

constexpr std::size_t kMostListed = 20;

void collect_retained(const st::Program& program, const st::Tag& tag, std::vector<st::Tag>& tags) {
  const st::Type& type = *tag.type;
  if (tag.retained && tag.writable && !type.holds_non_retain) return tags.push_back(tag);
  const bool in_part = tag.retained && (type.holds_pointers || type.holds_non_retain);
  if (tag.constant || !(type.holds_retained || in_part)) return;
  const auto collect = [&](const std::string& part) {
    collect_retained(program, program.find_tag(tag.name + part), tags);
  };
  if (type.is(st::Kind::array)) {
    for (st::Integer index = type.low; index <= type.high; ++index) {
      collect(fmt::format("[{}]", index));
    }
  } else if (type.fields != nullptr) {
    for (const st::Variable& field : *type.fields) {
      if (field.storage == st::Storage::member) collect("." + field.name);
    }
  }
}

/// Every retained variable, and every retained part of the others.
std::vector<st::Tag> retained_tags(const st::Program& program) {
  std::vector<st::Tag> tags;
  for (const st::Tag& tag : program.tags()) collect_retained(program, tag, tags);
  return tags;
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
  std::string_view name;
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
  const Assignment assignment{start.line, text_of({tokens.begin(), sign}),
                              text_of({sign + 1, end})};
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

/// For each byte of an image, the bits that have been given a value.
class Coverage {
 public:
  explicit Coverage(std::size_t image_bytes) : bits_(image_bytes) {}

  void add(const st::Tag& tag) {
    for (std::uint32_t at = tag.region.offset; at < tag.region.end(); ++at)
      bits_[at] |= mask_of(tag);
  }
  [[nodiscard]] bool has_part_of(const st::Tag& tag) const {
    return std::ranges::any_of(ByteView(bits_).subspan(tag.region.offset, tag.region.size),
                               [&](std::uint8_t bits) { return (bits & mask_of(tag)) != 0; });
  }

 private:
  Bytes bits_;
};

}  // namespace

std::string format_backup(const st::Program& program, ByteView image) {
  std::string text;
  std::size_t bytes = 0;
  for (const st::Tag& tag : retained_tags(program)) {
    client::check_tag_bytes(bytes += tag.region.size);
    text += fmt::format("{} := {};\n", tag.name,
                        program.format(tag, image.subspan(tag.region.offset, tag.region.size)));
  }
  client::check_value_size(text.size());
  return text;
}

std::optional<std::string> other_owner(std::string_view text, std::string_view controller) {
  for (std::size_t at = 0; (at = text.find(kBackupHeading, at)) != std::string_view::npos;) {
    at += kBackupHeading.size();
    const std::string_view name = text.substr(at, text.find_first_of(", \r\n", at) - at);
    // A comment of the user's own may begin alike.
    const bool is_heading = text.substr(at + name.size()).starts_with(", after cycle ");
    if (is_heading && name != controller) return std::string(name);
  }
  return std::nullopt;
}

Restoration read_backup(const st::Program& program, const std::string& text) {
  const std::string name(kBackupName);
  const std::vector<st::Source> sources{{name, std::string(plain_text(text, name))}};
  Restoration restoration;
  std::size_t bytes = 0;
  Coverage coverage(program.initial_image().size());
  for (const Assignment& assignment : split(sources)) {
    try {
      const st::Tag tag = program.find_tag(assignment.name);
      if (!tag.retained || !tag.writable)
        throw InputError(tag.name + " is not a retained variable");
      Bytes patches;
      if (!append_value(patches, program, tag, assignment.value)) {
        restoration.untouched.push_back("the rest of " + tag.name);
        bytes += std::max<std::size_t>(patches.size(), tag.region.size) - tag.region.size;
      }
      restoration.patches.insert(restoration.patches.end(), patches.begin(), patches.end());
      coverage.add(tag);
      ++restoration.values;
      bytes += tag.region.size;
    } catch (const InputError& error) {
      restoration.misfits.push_back(fmt::format("line {}: {}", assignment.line, error.what()));
    }
    client::check_tag_bytes(bytes);
  }
  for (const st::Tag& tag : retained_tags(program)) {
    if (!coverage.has_part_of(tag)) restoration.untouched.push_back(tag.name);
  }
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
