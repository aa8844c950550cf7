#include "plant/description/stop_values.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "st/types/type.hpp"

namespace vplc::plant {
namespace {

bool lacks_stop_value(const Exposed& exposed) {
  return exposed.is_for_panels_to_write() && !exposed.stop_value && !exposed.is_setpoint;
}

}  // namespace

void borrow_stop_values(Plant& plant, const Plant& own) {
  if (std::ranges::none_of(plant.scada.tags, lacks_stop_value)) return;
  std::vector<Exposed> tags(plant.scada.tags.begin(), plant.scada.tags.end());
  for (Exposed& exposed : tags) {
    if (!lacks_stop_value(exposed)) continue;
    const auto same = std::ranges::find(own.scada.tags, exposed.name, &Exposed::name);
    if (same == own.scada.tags.end()) continue;
    exposed.stop_value = same->stop_value;
    exposed.is_setpoint = same->is_setpoint;
  }
  plant.scada.tags = ExposedTags(tags);
}

void require_stop_values(const Plant& plant) {
  std::string places;
  for (const Exposed& exposed : plant.scada.tags) {
    if (!lacks_stop_value(exposed)) continue;
    places += fmt::format("{}:{}: a panel can write {}, so it needs a 'stop_value'\n",
                          plant.file.string(), plant.scada.line_of(exposed), exposed.name.full());
  }
  if (places.empty()) return;
  throw InputError(places +
                   "Give the value that stops the machine: false for a Run switch or a Start "
                   "button, and true for a Stop button. For a setpoint, give \"none\"");
}

std::string stop_literal_of(const st::Tag& tag, std::int32_t value) {
  if (tag.type->is(st::Kind::boolean)) return value != 0 ? "TRUE" : "FALSE";
  if (value >= 0 || !tag.type->is(st::Kind::bits)) return std::to_string(value);
  // A bit string has the bits of a signed number of its size.
  const auto bits = static_cast<std::uint64_t>(std::int64_t{value});
  return std::to_string(bits & UINT64_MAX >> (64 - 8 * tag.type->size));
}

void check_stop_value(const st::Program& program, const st::Tag& tag, std::int32_t value) try {
  (void)program.parse(tag, stop_literal_of(tag, value));
} catch (const InputError&) {
  throw InputError(fmt::format(
      "it is {}, which cannot hold the 'stop_value' {}. Give one that it can hold, or \"none\"",
      tag.type_name, value));
}

}  // namespace vplc::plant
