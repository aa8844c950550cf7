#include "api/seat/aliases.hpp"

#include "base/bits.hpp"
#include "base/error.hpp"
#include "stream/write.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

/// The program and the description may be of different revisions, so it may lack the tag.
bool is_written(const st::Program& program, const std::string& name, ByteView patches) try {
  const st::Tag tag = program.find_tag_quickly(name);
  for (wire::Reader reader(patches); reader.more();) {
    wire::Patch patch;
    reader(patch);
    const Region place{patch.offset, static_cast<std::uint32_t>(patch.bytes.size())};
    if (replica::share_a_place(place, tag.region) && (!tag.bit || has_bit(patch.mask, *tag.bit)))
      return true;
  }
  return false;
} catch (const InputError&) {
  return false;
}

}  // namespace

std::vector<Region> aliases_of(const SeatVisit& visit, ByteView patches) {
  const std::optional<replica::PanelCommand>& panel = visit.call().panel;
  std::vector<Region> aliases;
  if (!panel) return aliases;
  for (const plant::Exposed& each : visit.plant().scada.tags) {
    if (!each.is_for_panels_to_write() || each.name.controller != visit.controller().name) continue;
    const auto add = [&](Region place) {
      if (!replica::share_a_place(place, panel->written) &&
          is_written(visit.program(), each.name.tag, patches)) {
        aliases.push_back(place);
      }
    };
    if (each.modbus.coil) add({stream::kFirstCoil + *each.modbus.coil, 1});
    if (each.modbus.first_register)
      add({*each.modbus.first_register, plant::registers_of(each.modbus.type)});
  }
  return aliases;
}

}  // namespace vplc::api
