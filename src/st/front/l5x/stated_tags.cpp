#include "st/front/l5x/stated_tags.hpp"

#include <algorithm>

#include "base/number.hpp"
#include "st/front/l5x/reach.hpp"
#include "st/front/text/literals.hpp"

namespace vplc::st::logix {
namespace {

using syntax::Expression;
using syntax::Form;

/// A tag or a part of one. All elements of an array share one.
struct Part {
  std::string name;
  Position position;
  std::string type;
  std::uint32_t count = 0;
  std::vector<Part> parts;
  /// The first byte of its address, or of the first among its parts.
  std::uint32_t address = UINT32_MAX;

  Part& part(std::string_view wanted, Position where) {
    const auto is_it = [&](const Part& each) { return upper(each.name) == upper(wanted); };
    const auto found = std::ranges::find_if(parts, is_it);
    return found != parts.end() ? *found : parts.emplace_back(Part{std::string(wanted), where});
  }
};

Part& follow(Part& all, const Expression& path, Position position) {
  if (path.form == Form::name) return all.part(path.text, position);
  if (path.operands.empty()) refuse(position, "expected a tag");
  Part& whole = follow(all, path.operands[0], position);
  if (path.form == Form::member) return whole.part(path.text, position);
  const auto index = parse_number<std::uint16_t>(path.operands.back().text);
  if (path.form != Form::index || path.operands.size() != 2 || !index)
    refuse(position, "expected members, and single subscripts that are numbers");
  whole.count = std::max<std::uint32_t>(whole.count, *index + 1);
  return whole.part("", position);
}

const DataType& type_of(const Part& part, const std::string& path, Types& types) {
  if (part.parts.empty()) {
    if (part.type.empty()) {
      refuse(part.position,
             "the export does not give the type of {}; state it after the address, as in "
             "\"%ID4 : REAL\", or by itself if only its bits have addresses",
             path);
    }
    const DataType& type = types.find(part.type, part.position);
    if (type.is(Shape::unknown)) refuse(part.position, "there is no type {}", part.type);
    return type;
  }
  const bool is_named = part.type.find(':') != std::string::npos;
  if (is_named) {
    const DataType& known = types.find(part.type, part.position);
    if (!known.is(Shape::unknown)) return known;
  }
  if ((!part.type.empty() && !is_named) || (part.count > 0 && part.parts.size() > 1))
    refuse(part.position, "the entries for {} do not agree on what it is", path);
  if (part.count > 0) {
    return types.array_of(type_of(part.parts[0], path + ":Element", types),
                          fmt::to_string(part.count), part.position);
  }
  std::vector<Tag> members;
  members.reserve(part.parts.size());
  for (const Part& each : part.parts)
    members.push_back({each.name, &type_of(each, path + ':' + each.name, types), each.position});
  return types.structure_of(is_named ? part.type : path, std::move(members), /*is_exact=*/false);
}

void merge(Part& into, const Part& other) {
  if (into.type.empty()) into.type = other.type;
  into.count = std::max(into.count, other.count);
  for (const Part& each : other.parts) merge(into.part(each.name, each.position), each);
}

void sort_by_addresses(Part& whole) {
  for (Part& part : whole.parts) {
    sort_by_addresses(part);
    whole.address = std::min(whole.address, part.address);
  }
  std::ranges::stable_sort(whole.parts, {}, &Part::address);
}

/// Where numbers follow each other both in the tag and at their addresses.
void find_wired_runs(const Part& whole, Tag& tag) {
  std::uint32_t next_address = UINT32_MAX;
  for (const Part& part : whole.parts) {
    const Tag* const member = tag.type->members.find(part.name);
    if (member == nullptr || member->type == nullptr || !member->type->is_number() ||
        part.address == UINT32_MAX)
      continue;
    if (part.address != next_address || member->offset != tag.wired_runs.back().second)
      tag.wired_runs.emplace_back(member->offset, member->offset);
    tag.wired_runs.back().second += member->type->size;
    next_address = part.address + member->type->size;
  }
}

/// Such as Local:1:I or Drive:O1.
bool is_of_module(const std::string& tag) {
  const std::size_t colon = tag.rfind(':');
  const std::string suffix = upper(tag.substr(colon + 1));
  return colon != std::string::npos && !suffix.empty() && suffix.size() <= 3 &&
         std::string_view("IOCS").find(suffix[0]) != std::string_view::npos &&
         !upper(tag).starts_with("PROGRAM:");
}

}  // namespace

Wiring::Wiring(std::string_view text) {
  text = trimmed(text);
  if (text.starts_with('%')) {
    const std::size_t colon = std::min(text.find(':'), text.size());
    address = upper(trimmed(text.substr(0, colon)));
    text.remove_prefix(std::min(colon + 1, text.size()));
  }
  type = upper(trimmed(text));
}

Position position_of(Project& project, const std::string& path, const std::string& value) {
  return project.diagnostics.within({}, project.controller.position,
                                    fmt::format("\"{}\" = \"{}\" in `tags`", path, upper(value)));
}

void add_stated_tags(Project& project, const Dialect& dialect) {
  if (project.rules < Level::k0_8 || !is_part(project)) return;
  Part all;
  for (const auto& entry : dialect.wired_tags) {
    const std::string& text = entry.first;
    const std::string tag = text.substr(0, text.find_first_of(".["));
    if (!is_of_module(tag) || project.controller.tags.find(tag) != nullptr) continue;
    project.attempt([&] {
      const Position position = position_of(project, text, entry.second);
      const Expression path = parse_operand(text, position, Language::ladder);
      if (path.form == Form::part) return void(follow(all, path.operands[0], position));
      const Wiring wiring(entry.second);
      const bool is_bit = wiring.type.empty() && wiring.address.find('.') != std::string::npos;
      const std::string type = is_bit ? "BOOL" : wiring.type;
      Part& part = follow(all, path, position);
      if (!part.type.empty() && !type.empty() && part.type != type)
        refuse(position, "another entry gives this the type {}", part.type);
      if (!type.empty()) part.type = type;
      if (project.rules >= Level::k0_9 && !wiring.address.empty())
        part.address = std::min(part.address,
                                read_location(wiring.address, position, Addresses::bytes).offset);
    });
  }
  for (Part& tag : all.parts) sort_by_addresses(tag);
  for (Part tag : all.parts) {
    // Tags that name one type of module have the members that any of them states.
    for (const Part& other : all.parts) {
      if (tag.type.find(':') != std::string::npos && other.type == tag.type) merge(tag, other);
    }
    project.attempt([&] {
      Tag& added = project.controller.tags.add({.name = tag.name,
                                                .type = &type_of(tag, tag.name, project.types),
                                                .position = tag.position,
                                                .variable = tag.name,
                                                .is_connected = true});
      find_wired_runs(tag, added);
    });
  }
}

}  // namespace vplc::st::logix
