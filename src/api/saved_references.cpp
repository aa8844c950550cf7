#include "api/saved_references.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "api/retained_columns.hpp"
#include "base/error.hpp"
#include "st/check/module.hpp"

namespace vplc::api {
namespace {

constexpr std::string_view kNull = "NULL";
constexpr std::string_view kOpening = "REF(";

bool may_lead_to(const st::Type& reference, const st::Type& type) {
  const st::Pou* wanted = reference.is_interface() ? reference.pou : reference.element->pou;
  if (type.is(st::Kind::block) && wanted != nullptr && type.pou->is_a(*wanted))
    return reference.is_interface() || reference.element->is(st::Kind::block);
  for (const st::Type* each = &type; each != nullptr && !reference.is_interface();
       each = each->extends) {
    if (st::same_type(*reference.element, *each)) return true;
  }
  return false;
}

/// By its name if it has one, since its element follows that.
std::string index_of(const st::Type& array, st::Integer index) {
  if (array.indexed_by != nullptr) {
    for (const st::Enumerator& each : array.indexed_by->enumerators) {
      if (each.value == index) return each.name;
    }
  }
  return fmt::format("{}", index);
}

st::Tag find_target(const st::Program& program, std::string name) {
  for (std::size_t open = 0; (open = name.find('[', open)) != name.npos; ++open) {
    const st::Type* const names = program.find_tag(name.substr(0, open)).type->indexed_by;
    if (names == nullptr) continue;
    const std::string index = st::upper(name.substr(open + 1, name.find(']', open) - open - 1));
    for (const st::Enumerator& each : names->enumerators) {
      if (st::upper(each.name) == index)
        name.replace(open + 1, index.size(), fmt::format("{}", each.value));
    }
  }
  return program.find_tag(name);
}

/// With its PROGRAM, since a global may take the plain name.
const std::string& lasting_name(const st::Tag& tag, std::span<const st::Tag> tags) {
  const std::string owner = owner_of(tag);
  if (owner.empty() || owner.ends_with('/')) return tag.name;
  const auto hides_owner = [&](const st::Tag& each) {
    return each.name.size() == owner.size() && st::upper(each.name) == st::upper(owner);
  };
  return std::ranges::any_of(tags, hides_owner) ? tag.name : tag.path;
}

/// What follows the name of a variable of that type, to name the target `offset` bytes into it.
std::optional<std::string> path_to(const st::Type& reference, const st::Type& type,
                                   std::uint32_t offset) {
  if (offset >= type.size) return std::nullopt;
  if (offset == 0 && may_lead_to(reference, type)) return "";
  if (type.is(st::Kind::array)) {
    const std::uint32_t size = type.element->size;
    if (const auto rest = path_to(reference, *type.element, offset % size))
      return fmt::format("[{}]{}", index_of(type, type.low + offset / size), *rest);
  }
  if (type.fields == nullptr) return std::nullopt;
  for (const st::Variable& field : *type.fields) {
    if (field.storage != st::Storage::member || field.location.bit || offset < field.offset)
      continue;
    if (const auto rest = path_to(reference, *field.type, offset - field.offset))
      return "." + field.name + *rest;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> format_reference(std::span<const st::Tag> tags, const st::Type& type,
                                            std::uint32_t target) {
  if (target == 0) return std::string(kNull);
  for (const st::Tag& tag : tags) {
    if (tag.bit || tag.constant || target < tag.region.offset) continue;
    if (const auto path = path_to(type, *tag.type, target - tag.region.offset))
      return fmt::format("{}{}{})", kOpening, lasting_name(tag, tags), *path);
  }
  return std::nullopt;
}

std::vector<std::uint32_t> parse_references(const st::Program& program, const st::Tag& tag,
                                            std::string_view text) {
  std::vector<std::uint32_t> targets;
  for (std::size_t at = 0; (at = text.find_first_not_of("[], \t\r\n", at)) != text.npos;) {
    const std::string word = st::upper(text.substr(at, kNull.size()));
    at += word.size();
    if (word == kNull) {
      targets.push_back(0);
      continue;
    }
    const std::size_t end = text.find(')', at);
    if (word != kOpening || end == text.npos)
      throw InputError(tag.name + ": expected NULL, or REF(name)");
    const st::Tag target = find_target(program, std::string(text.substr(at, end - at)));
    if (target.bit || target.constant || !may_lead_to(*tag.type, *target.type))
      throw InputError(fmt::format("{} cannot lead to {}", tag.name, target.name));
    targets.push_back(target.region.offset);
    at = end + 1;
  }
  return targets;
}

}  // namespace vplc::api
