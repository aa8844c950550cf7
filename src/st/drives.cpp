#include "st/drives.hpp"

#include <algorithm>
#include <cstring>
#include <map>

#include "st/carry_plan.hpp"
#include "st/check/module.hpp"
#include "st/library/motion.hpp"
#include "st/links.hpp"

namespace vplc::st {
namespace {

struct PlacedAxis {
  std::string name;
  const Type* type;
  std::uint32_t offset;
};

void add_axes(const Type& type, const std::string& name, std::uint32_t offset,
              std::vector<PlacedAxis>& axes) {
  if (!holds_axes(type)) return;
  if (is_axis(type)) return axes.push_back({name, &type, offset});
  if (type.is(Kind::array)) {
    for (Integer index = type.low; index <= type.high; ++index, offset += type.element->size)
      add_axes(*type.element, fmt::format("{}[{}]", name, index), offset, axes);
    return;
  }
  for (const Variable& field : *type.fields) {
    if (field.storage == Storage::member)
      add_axes(*field.type, name + "." + field.name, offset + field.offset, axes);
  }
}

std::vector<PlacedAxis> axes_of(const Program& program) {
  std::vector<PlacedAxis> axes;
  for (const Tag& tag : program.tags()) {
    if (tag.type != nullptr) add_axes(*tag.type, tag.name, tag.region.offset, axes);
  }
  return axes;
}

std::optional<std::uint32_t> place_of(const PlacedAxis& axis, std::string_view member) {
  const Variable* field = axis.type->fields->find(member);
  return field != nullptr ? std::optional(axis.offset + field->offset) : std::nullopt;
}

std::uint32_t place_in_drive(const PlacedAxis& axis, std::string_view member) {
  const Variable& drive = *axis.type->fields->find("Drive");
  return axis.offset + drive.offset + drive.type->fields->find(member)->offset;
}

/// Of a member of its Drive.
std::optional<std::uint32_t> address_of(const Program& program, const PlacedAxis& axis,
                                        std::string_view member) {
  const std::uint32_t at = place_in_drive(axis, member);
  for (const Twin& twin : program.twins()) {
    if (twin.member.offset == at)
      return twin.address - (twin.is_input ? program.inputs() : program.outputs()).offset;
  }
  return std::nullopt;
}

/// A link may name the position by its member or by its address.
std::optional<std::uint32_t> link_state_of(const Program& program, const PlacedAxis& axis,
                                           std::uint32_t position) {
  if (program.links() == nullptr) return std::nullopt;
  for (const Feed& feed : program.links()->feeds) {
    for (const Inlet& inlet : feed.inlets) {
      for (const std::uint32_t at :
           {place_in_drive(axis, "Position"), program.inputs().offset + position}) {
        const Region given = inlet.end.region;
        if (!inlet.vital && given.offset <= at && at < given.end()) return inlet.state_at;
      }
    }
  }
  return std::nullopt;
}

bool has_variable_at(const Program& program, std::uint32_t offset) {
  const auto holds = [&](Region place) { return place.offset <= offset && offset < place.end(); };
  return std::ranges::any_of(program.twins(),
                             [&](const Twin& twin) {
                               return holds({twin.address, twin.member.size});
                             }) ||
         std::ranges::any_of(program.tags(), holds, &Tag::region);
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
  for (const PlacedAxis& axis : axes_of(program)) {
    const auto of = [&](std::string_view member) { return address_of(program, axis, member); };
    const auto position = of("Position");
    if (!position) continue;
    const auto at = [&](std::string_view member) { return place_of(axis, member); };
    axes.push_back({axis.name,
                    *position,
                    of("ControlWord"),
                    of("StatusWord"),
                    of("IoStatus"),
                    {at("Addresses").value(), at("IsHeard").value(), at("AbsoluteEncoder").value(),
                     at("IsInterrupted"), at("IsCutOff")},
                    link_state_of(program, axis, *position)});
  }
  return axes;
}

bool LeftDrive::may_move(ByteView old_image) const {
  constexpr std::uint16_t kOperationEnabled = 0x04;
  constexpr std::uint16_t kStateAndTargetReached = 0x46F;
  constexpr std::uint16_t kQuickStopEnded = 0x407;
  // The last inputs of a silent coupler tell nothing, and it gets no outputs.
  if (io_status && (old_image[*io_status] & 1) == 0) return false;
  std::uint16_t status = 0;
  std::memcpy(&status, &old_image[status_word], sizeof status);
  return (status & kOperationEnabled) != 0 && (status & kStateAndTargetReached) != kQuickStopEnded;
}

void stop_left_drives(const Program& from, const Program& to, CarryPlan& plan) {
  for (const WiredAxis& axis : wired_axes(from)) {
    // Under the rules of 0.8, a change must do and ask what a host of 0.8.0 would.
    if (!axis.control_word || !axis.members.is_interrupted) continue;
    const bool is_sent = *axis.control_word < to.outputs().size;
    const std::uint32_t at = to.outputs().offset + *axis.control_word;
    if (is_sent && has_variable_at(to, at)) continue;
    if (!is_sent) {
      const std::uint32_t inputs = from.inputs().offset;
      plan.leave_drive({inputs + axis.status_word.value(),
                        axis.io_status ? std::optional(inputs + *axis.io_status) : std::nullopt,
                        *axis.members.is_interrupted});
      continue;
    }
    plan.convert({}, {at, 1}, [](ByteView /*old*/, ByteSpan word) {
      word[0] = kQuickStop;
      return true;
    });
  }
}

std::vector<std::string> rewired_axes(const Program& from, const Program& to) {
  std::map<std::string, PlacedAxis> before;
  for (const PlacedAxis& axis : axes_of(from)) before.emplace(upper(axis.name), axis);
  std::vector<std::string> names;
  for (const PlacedAxis& axis : axes_of(to)) {
    const auto old = before.find(upper(axis.name));
    const auto has_moved = [&](const char* member) {
      return address_of(from, old->second, member) != address_of(to, axis, member);
    };
    if (old != before.end() && std::ranges::any_of(kMembersThatNameADrive, has_moved))
      names.push_back(axis.name);
  }
  return names;
}

}  // namespace vplc::st
