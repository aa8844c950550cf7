#include "plant/description/tag_names.hpp"

#include <fmt/core.h>
#include <fnmatch.h>

#include <unordered_map>

#include "base/error.hpp"
#include "plant/description/stop_values.hpp"
#include "st/declarations.hpp"
#include "st/image/tags.hpp"
#include "st/links.hpp"
#include "st/presses.hpp"
#include "st/types/type.hpp"

namespace vplc::plant {
namespace {

void check_use(const Exposed& exposed, const st::Program& program, const st::Tag& tag) {
  const st::Type& type = *tag.type;
  if (st::rules_of(program) >= Level::k0_9) st::require_own_value(tag);
  if (exposed.stop_value && st::rules_of(program) >= Level::k0_9)
    check_stop_value(program, tag, *exposed.stop_value);
  if (exposed.writable && !tag.writable) {
    throw InputError("it cannot be written: it is an input, a constant or a reference");
  }
  if (const st::Feed* feed = exposed.writable ? st::feed_of(program, tag) : nullptr) {
    throw InputError(fmt::format("it cannot be written: a link from {} writes it", feed->name));
  }
  if (exposed.modbus.coil && !type.is(st::Kind::boolean)) {
    throw InputError(fmt::format("a coil holds a BOOL, and this is {}", tag.type_name));
  }
  const bool is_number = type.is_number() || type.is(st::Kind::boolean) ||
                         type.is(st::Kind::enumeration) || type.is(st::Kind::duration);
  if (exposed.modbus.first_register && !is_number) {
    throw InputError(fmt::format("registers hold a number, and this is {}", tag.type_name));
  }
}

void check_momentary(const Controller& controller, const st::Program& program, const st::Tag& tag) {
  const st::Button button = st::button_for(program, tag);
  st::require_unlinked(program, button);
  const auto names_it = [&](const InitialValue& value) {
    return program.find_tag(value.tag).name == tag.name;
  };
  if ((program.initial_image()[button.offset()] & button.mask()) != 0 ||
      std::ranges::any_of(controller.initial_values, names_it)) {
    throw InputError("a momentary tag rests at FALSE, so give it no initial value");
  }
  std::int64_t scans = 1;
  for (const std::int64_t each : program.slow_tasks_of(tag)) scans = std::max(scans, each);
  if (scans > 1 && scans * controller.period > st::kLongestPress) {
    throw InputError(fmt::format(
        "a task of {} may use it, and a press lasts at most {}. Latch it in a quicker task, and "
        "have the slow one use that latch",
        format_duration(scans * controller.period), format_duration(st::kLongestPress)));
  }
}

/// Hosts of 0.7.0 read no longer list than a value may be.
std::size_t most_name_bytes(const Plant& plant) {
  return plant.rules >= Level::k0_8 ? kMaxTagListBytes : 2U << 20;
}

/// Adds up what the tags that are served ask of each controller and host.
class Demand {
 public:
  explicit Demand(const Plant& plant)
      : plant_(plant), bytes_(plant.controllers.size()), names_(plant.hosts.size(), kFraming) {}

  void add(std::uint32_t index, const std::string& name, const st::Tag& tag) {
    if ((bytes_[index] += tag.region.size) > kMaxExposedBytes) {
      throw InputError(
          fmt::format("the exposed tags of one controller may take {} KB", kMaxExposedBytes >> 10));
    }
    add_name(index, name);
  }

  void add_name(std::uint32_t index, const std::string& name) {
    const Controller& controller = plant_.controllers[index];
    const std::size_t heading = named_.insert(index).second ? controller.name.size() + kFraming : 0;
    for (const std::uint32_t host : controller.seats) {
      if ((names_[host] += heading + name.size() + kBetweenNames) <= most_name_bytes(plant_))
        continue;
      throw InputError(fmt::format("the exposed names of {}'s controllers may take {} MB",
                                   plant_.hosts[host].name, most_name_bytes(plant_) >> 20));
    }
  }

 private:
  /// What surrounds the names when a host is asked for them.
  static constexpr std::size_t kFraming = 40;
  static constexpr std::size_t kBetweenNames = 3;

  const Plant& plant_;
  std::vector<std::size_t> bytes_;
  std::vector<std::size_t> names_;
  std::unordered_set<std::uint32_t> named_;
};

}  // namespace

TagNames::TagNames(const Plant& plant) : plant_(plant) {
  for (const Controller& controller : plant.controllers) {
    controllers_.insert(controller.name);
    most_dots_ = std::max(most_dots_, std::ranges::count(controller.name, '.'));
  }
}

TagName TagNames::split(std::string_view name) const {
  for (std::size_t dot = name.size(); dot-- > 0;) {
    if (name[dot] == '.' && dot + 1 < name.size() && controllers_.contains(name.substr(0, dot))) {
      return {std::string(name.substr(0, dot)), std::string(name.substr(dot + 1))};
    }
  }
  const std::size_t dot = name.find('.');
  if (dot != std::string_view::npos) (void)plant_.controller_index(name.substr(0, dot));
  throw InputError(fmt::format("'{:.100}' is not of the form CONTROLLER.TAG", name));
}

std::optional<Level> TagNames::level_of_pattern(std::string_view name) {
  const std::size_t star = name.find('*');
  if (name.find('.', star) == std::string_view::npos) return std::nullopt;
  if (star < name.find('.')) return Level::k0_8;
  // A later star may belong to the tag, as in `filler.Table[2*3].Level`.
  const auto is_of_a_name = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == '-' || letter == '.';
  };
  return std::ranges::all_of(name.substr(0, star), is_of_a_name) ? std::optional(Level::k0_9)
                                                                 : std::nullopt;
}

std::vector<TagName> TagNames::expand(std::string_view pattern) const {
  if (pattern.size() > kMaxTagNameBytes) {
    throw InputError(
        fmt::format("the name '{:.40}...' is longer than {} bytes", pattern, kMaxTagNameBytes));
  }
  if (!level_of_pattern(pattern)) return {split(pattern)};
  const std::size_t first_dot = pattern.find('.', pattern.find('*'));
  std::size_t last_dot = first_dot;
  for (std::ptrdiff_t more = 0; plant_.rules >= Level::k0_9 && more < most_dots_; ++more) {
    if (const std::size_t dot = pattern.find('.', last_dot + 1); dot < pattern.size() - 1)
      last_dot = dot;
  }
  std::vector<TagName> names;
  for (std::size_t dot = last_dot; names.empty(); dot = pattern.rfind('.', dot - 1)) {
    const std::string wanted(pattern.substr(0, dot));
    for (const Controller& controller : plant_.controllers) {
      if (fnmatch(wanted.c_str(), controller.name.c_str(), 0) != 0) continue;
      names.push_back({controller.name, std::string(pattern.substr(dot + 1))});
    }
    if (names.empty() && dot == first_dot)
      throw InputError(fmt::format("no controller matches '{:.100}'", wanted));
  }
  return names;
}

void check_exposed(const Plant& plant,
                   const std::vector<std::shared_ptr<const st::Program>>& programs) {
  Demand demand(plant);
  // Only OPC UA can serve such a tag. It asks for all that are exposed in one list.
  const bool is_for_opc_ua =
      plant.scada.mqtt.port == 0 &&
      std::ranges::count(plant.scada.tags, ModbusPlace{}, &Exposed::modbus) != 0;
  const std::size_t most_list_bytes = most_name_bytes(plant);
  std::size_t list_bytes = 0;
  std::unordered_map<std::string_view, std::uint32_t> indexes;
  for (const Controller& each : plant.controllers) indexes.emplace(each.name, indexes.size());
  for (const Exposed& exposed : plant.scada.tags) {
    try {
      const std::uint32_t index = indexes.at(exposed.name.controller);
      const st::Tag tag = programs[index]->find_tag(exposed.name.tag);
      check_use(exposed, *programs[index], tag);
      if (exposed.momentary) check_momentary(plant.controllers[index], *programs[index], tag);
      if (plant.scada.mqtt.port != 0 || exposed.modbus != ModbusPlace{})
        demand.add(index, exposed.name.tag, tag);
      list_bytes += exposed.name.full().size() + 1;
      if (is_for_opc_ua && list_bytes > most_list_bytes) {
        throw InputError(
            fmt::format("the exposed names may take {} MB in all, or OPC UA could serve none. "
                        "Expose fewer, or whole arrays",
                        most_list_bytes >> 20));
      }
      if (is_for_opc_ua && exposed.modbus == ModbusPlace{})
        demand.add_name(index, exposed.name.tag);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: cannot expose {}: {}", plant.file.string(),
                                   plant.scada.line_of(exposed), exposed.name.full(),
                                   error.what()));
    }
  }
}

}  // namespace vplc::plant
