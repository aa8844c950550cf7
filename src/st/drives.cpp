#include "st/drives.hpp"

#include <algorithm>

#include "st/check/module.hpp"
#include "st/library/motion.hpp"

namespace vplc::st {
namespace {

void add_axis(const Program& program, const Type& type, const std::string& name,
              std::uint32_t offset, std::vector<WiredAxis>& axes) {
  const Variable& drive = *type.fields->find("Drive");
  const auto address_of = [&](std::string_view member) -> std::optional<std::uint32_t> {
    const std::uint32_t at = offset + drive.offset + drive.type->fields->find(member)->offset;
    for (const Twin& twin : program.twins()) {
      if (twin.member.offset == at)
        return twin.address - (twin.is_input ? program.inputs() : program.outputs()).offset;
    }
    return std::nullopt;
  };
  if (const auto position = address_of("Position")) {
    axes.push_back({name, *position, address_of("ControlWord"), address_of("StatusWord"),
                    address_of("IoStatus")});
  }
}

void add_axes(const Program& program, const Type& type, const std::string& name,
              std::uint32_t offset, std::vector<WiredAxis>& axes) {
  if (!holds_axes(type)) return;
  if (is_axis(type)) return add_axis(program, type, name, offset, axes);
  if (type.is(Kind::array)) {
    for (Integer index = type.low; index <= type.high; ++index, offset += type.element->size)
      add_axes(program, *type.element, fmt::format("{}[{}]", name, index), offset, axes);
    return;
  }
  for (const Variable& field : *type.fields) {
    if (field.storage == Storage::member)
      add_axes(program, *field.type, name + "." + field.name, offset + field.offset, axes);
  }
}

}  // namespace

bool is_axis(const Type& type) {
  return type.is(Kind::block) && type.pou->standard && type.pou->name == kAxisType;
}

bool holds_axes(const Type& type) {
  if (type.is(Kind::array)) return holds_axes(*type.element);
  if (is_axis(type)) return true;
  return type.holds_instances && type.fields != nullptr &&
         std::ranges::any_of(*type.fields, [](const Variable& field) {
           return field.storage == Storage::member && field.type != nullptr &&
                  holds_axes(*field.type);
         });
}

std::vector<WiredAxis> wired_axes(const Program& program) {
  std::vector<WiredAxis> axes;
  if (program.twins().empty()) return axes;
  for (const Tag& tag : program.tags()) {
    if (tag.type != nullptr) add_axes(program, *tag.type, tag.name, tag.region.offset, axes);
  }
  return axes;
}

}  // namespace vplc::st
