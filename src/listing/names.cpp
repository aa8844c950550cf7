#include "listing/names.hpp"

#include <algorithm>

#include "st/image/tags.hpp"
#include "st/image/variables.hpp"

namespace vplc::listing {
namespace {

using st::Tag;

Tag part_of(const Tag& whole, std::string_view suffix, const st::Type& type, std::uint32_t offset,
            std::optional<std::uint8_t> bit = {}) {
  return {.name = fmt::format("{}{}", whole.name, suffix),
          .type_name = type.name,
          .region = {whole.region.offset + offset, type.size},
          .bit = bit,
          .type = &type};
}

Tag element_of(Tag array, std::uint32_t index) {
  const st::Type& element = *array.type->element;
  const bool is_inner = array.name.ends_with(']');
  if (is_inner) array.name.pop_back();
  return part_of(array, fmt::format("{}{}]", is_inner ? ',' : '[', array.type->low + index),
                 element, index * element.size);
}

Tag member_of(const Tag& whole, const st::Variable& field) {
  return st::make_tag(field, whole, whole.name + '.' + field.name);
}

Tag bit_of(const Tag& whole, std::uint32_t number) {
  return part_of(whole,
                 is_packed(*whole.type) ? fmt::format("[{}]", number) : fmt::format(".{}", number),
                 st::elementary("BOOL"), number / 8, number % 8);
}

Tag descend(Tag tag, std::uint32_t offset, std::optional<std::uint8_t> bit,
            const st::Type* wanted) {
  const st::Type& type = *tag.type;
  const std::uint32_t within = offset - tag.region.offset;
  if (wanted != nullptr && within == 0 && type.name == wanted->name) return tag;
  if (type.is(st::Kind::array))
    return descend(element_of(tag, within / type.element->size), offset, bit, wanted);
  if (bit && (is_packed(type) || (type.is_integer() && wanted != nullptr)))
    return bit_of(tag, 8 * within + *bit);
  if (type.fields == nullptr) return tag;
  const st::Variable* best = nullptr;
  for (const st::Variable& field : *type.fields) {
    if (field.storage != st::Storage::member || within < field.offset ||
        within >= field.offset + field.type->size ||
        (field.location.bit && field.location.bit != bit))
      continue;
    if (best == nullptr || field.location.bit ||
        (wanted != nullptr && field.type->name == wanted->name))
      best = &field;
  }
  return best == nullptr ? tag : descend(member_of(tag, *best), offset, bit, wanted);
}

}  // namespace

bool is_hidden(std::string_view name) {
  return name.starts_with("__") || name.find(".__") != std::string_view::npos ||
         name.find_first_of(" (") != std::string_view::npos || name.ends_with("._X") ||
         name.ends_with("._T");
}

Bits bits_of(const Tag& tag) {
  return {tag.region, st::bit_mask(tag.bit)};
}

Names::Names(std::vector<Tag> roots) : roots_(std::move(roots)) {
  std::ranges::stable_sort(roots_, {}, [](const Tag& tag) { return tag.region.offset; });
  for (const Tag& root : roots_)
    ends_.push_back(std::max(root.region.end(), ends_.empty() ? 0 : ends_.back()));
}

std::vector<const Tag*> Names::holding(Bits bits) const {
  std::vector<const Tag*> found;
  for (std::size_t at = std::ranges::upper_bound(ends_, bits.region.offset) - ends_.begin();
       at < roots_.size() && roots_[at].region.offset < bits.region.end(); ++at) {
    if (bits.overlaps(bits_of(roots_[at]))) found.push_back(&roots_[at]);
  }
  return found;
}

std::optional<Tag> Names::at(std::uint32_t offset, std::optional<std::uint8_t> bit,
                             const st::Type* type) const {
  const std::vector<const Tag*> roots = holding({{offset, 1}, st::bit_mask(bit)});
  if (roots.empty()) return std::nullopt;
  const auto misfit = [&](const Tag* root) {
    return std::tuple(
        type != nullptr && (root->region.end() < offset + type->size || (root->bit && !bit)),
        type != nullptr && root->type_name != type->name, root->region.size, !root->bit,
        root->name.starts_with('%'));
  };
  return descend(*std::ranges::min(roots, {}, misfit), offset, bit, type);
}

std::vector<Tag> parts_of(const Tag& whole, std::size_t most) {
  const st::Type& type = *whole.type;
  std::vector<Tag> parts;
  if (type.is(st::Kind::array)) {
    while (parts.size() < std::min<std::size_t>(most, type.count()))
      parts.push_back(element_of(whole, parts.size()));
  } else if (is_packed(type)) {
    while (parts.size() < std::min<std::size_t>(most, 8UL * type.size))
      parts.push_back(bit_of(whole, parts.size()));
  } else if (type.fields != nullptr) {
    for (const st::Variable& field : *type.fields) {
      if (parts.size() < most && field.storage == st::Storage::member &&
          !is_hidden('.' + field.name))
        parts.push_back(member_of(whole, field));
    }
  }
  return parts;
}

}  // namespace vplc::listing
