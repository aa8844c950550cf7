#include "api/retained_columns.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "st/check/module.hpp"
#include "st/types/value.hpp"

namespace vplc::api {
namespace {

bool is_plain(const st::Type& type) {
  if (type.is(st::Kind::array) || type.holds_pointers || type.holds_non_retain) return false;
  return type.fields == nullptr || std::ranges::all_of(*type.fields, [](const st::Variable& field) {
           return field.storage != st::Storage::member ||
                  (!field.constant && !field.type->is_subrange() && is_plain(*field.type));
         });
}

bool is_step(const st::Type& type) {
  return type.root().name == "SFCStepType" && type.fields->find("__Was") != nullptr;
}

bool is_duration(const st::Variable& field) {
  return field.type->is_time() && field.type->size == sizeof(Duration);
}

/// The member that says how long ago a timer or a step started, or null.
const st::Variable* elapsed_in(const st::Type& type) {
  const st::Variable* elapsed = type.fields->find(is_step(type) ? "T" : "ET");
  return elapsed != nullptr && is_duration(*elapsed) ? elapsed : nullptr;
}

Moment moment_of(const st::Type& type, const st::Variable& field) {
  if (!is_duration(field)) return Moment::none;
  const bool has_elapsed = elapsed_in(type) != nullptr;
  if (is_step(type)) return field.name == "_T" && has_elapsed ? Moment::start : Moment::none;
  if (field.name == "__DelayEnds" || field.name == "__LimitEnds") return Moment::of_action;
  const st::Pou* block = type.pou;
  while (block != nullptr && block->base != nullptr) block = block->base;
  if (block == nullptr || !block->standard || block->variables.find(field.name) == nullptr)
    return Moment::none;
  if (field.name == "StartTime") return has_elapsed ? Moment::start : Moment::of_block;
  return field.name == "LastTime" || field.name == "Turns" ? Moment::of_block : Moment::none;
}

void collect(const Column& whole, bool retained, Structures structures, std::vector<Column>& into) {
  const st::Type& type = *whole.type;
  if (!retained && !type.holds_retained) return;
  if (retained && type.is(st::Kind::pointer)) return into.push_back(whole);
  if (retained && is_plain(type) &&
      (type.fields == nullptr || (structures == Structures::whole_if_plain && !whole.is_list))) {
    return into.push_back(whole);
  }
  if (type.is(st::Kind::array)) {
    Column part{.name = fmt::format("{}[{}..{}]", whole.name, type.low, type.high),
                .type = type.element,
                .is_list = true,
                .owner = whole.owner,
                .root = whole.root,
                .chain = whole.chain,
                .indexes = whole.indexes};
    if (type.indexed_by != nullptr) part.indexes.push_back(type.indexed_by);
    for (const std::uint32_t offset : whole.offsets) {
      for (std::uint32_t at = 0; at < type.size; at += type.element->size)
        part.offsets.push_back(offset + at);
    }
    return collect(part, retained, structures, into);
  }
  if (type.fields == nullptr) return;
  for (const st::Variable& field : *type.fields) {
    if (field.storage != st::Storage::member || field.constant ||
        field.section == st::Section::in_out)
      continue;
    Column part = whole;
    part.name += "." + field.name;
    part.type = field.type;
    part.bit = field.location.bit;
    part.moment = moment_of(type, field);
    if (part.moment == Moment::start) part.after_elapsed = field.offset - elapsed_in(type)->offset;
    if (is_step(type)) part.step = whole.name;
    if (type.fields->find("__HasLimit") != nullptr) {
      part.action = whole.name;
      part.is_never_stored = whole.variable != nullptr && whole.variable->is_never_stored;
    }
    part.variable = &field;
    part.chain.push_back(&field);
    part.unit = &type.root();
    for (std::uint32_t& offset : part.offsets) offset += field.offset;
    collect(part, field.retained || (retained && !field.non_retain), structures, into);
  }
}

}  // namespace

std::string owner_of(const st::Tag& tag) {
  if (tag.path.ends_with('/' + tag.name))
    return st::as_name(tag.path.substr(0, tag.path.rfind('/'))) + '/';
  const bool of_program = tag.path.ends_with('.' + tag.name) && tag.path.find('/') == tag.path.npos;
  return of_program ? tag.path.substr(0, tag.path.find('.')) : "";
}

bool holds_addresses(const Column& column) {
  return column.type->is_integer() && column.chain.back()->holds_address;
}

std::vector<Column> retained_columns(const st::Program& program, Structures structures) {
  std::vector<Column> columns;
  for (const st::Tag& tag : program.tags()) {
    const Region inputs = program.inputs();
    if (tag.constant || (tag.region.offset >= inputs.offset && tag.region.offset < inputs.end()))
      continue;
    collect({.name = tag.name,
             .type = tag.type,
             .offsets = {tag.region.offset},
             .bit = tag.bit,
             .owner = owner_of(tag),
             .variable = tag.declaration,
             .unit = tag.instance != nullptr ? tag.instance->type : nullptr,
             .root = tag.name,
             .chain = {tag.declaration}},
            tag.retained, structures, columns);
  }
  return columns;
}

Bytes retained_bits(const st::Program& program) {
  Bytes bits(program.initial_image().size());
  for (const Column& column : retained_columns(program, Structures::by_member)) {
    for (const std::uint32_t offset : column.offsets) {
      for (std::uint32_t at = 0; at < column.type->size; ++at)
        bits[offset + at] |= st::bit_mask(column.bit);
    }
  }
  return bits;
}

}  // namespace vplc::api
