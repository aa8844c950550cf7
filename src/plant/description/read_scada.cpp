#include "plant/description/read_scada.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

#include "base/error.hpp"
#include "plant/description/read_mqtt.hpp"
#include "plant/description/tag_names.hpp"
#include "st/syntax/source.hpp"

namespace vplc::plant {
namespace {

constexpr std::size_t kMaxExposedTags = 250'000;
constexpr std::size_t kMaxExposedTagsAt0_7 = 100'000;
constexpr std::uint16_t kModbusPort = 502;

/// The addresses of one Modbus table that are taken, each with the line that took it.
class Addresses {
 public:
  std::uint16_t take(const Value& value, std::uint32_t count) {
    const auto first = static_cast<std::uint32_t>(value.integer(0, UINT16_MAX + 1 - count));
    for (std::uint32_t address = first; address < first + count; ++address) {
      const auto [entry, fresh] = lines_.emplace(address, value.line());
      if (fresh) continue;
      value.refuse(fmt::format("address {} is already taken on line {}", address, entry->second));
    }
    return static_cast<std::uint16_t>(first);
  }

 private:
  std::map<std::uint32_t, std::uint32_t> lines_;
};

ModbusServer read_server(const Value& value, const Plant& plant) {
  const Table table = value.table({"port", "word_order"});
  ModbusServer server{.port = kModbusPort};
  if (const auto port = table.find("port")) server.port = port->integer(1, UINT16_MAX);
  for (const Host& host : plant.hosts) {
    if (host.address.port != server.port) continue;
    value.refuse(fmt::format("port {} is that of {}'s API", server.port, host.name));
  }
  if (const auto order = table.find("word_order")) {
    server.low_word_first = order->choice({"low_first", "high_first"}) == 0;
  }
  return server;
}

ModbusPlace read_place(const Table& table, Addresses& coils, Addresses& registers) {
  ModbusPlace place;
  if (const auto coil = table.find("coil")) place.coil = coils.take(*coil, 1);
  if (const auto first = table.find("register")) {
    place.type = static_cast<RegisterType>(
        table.require("as").choice({"INT", "UINT", "DINT", "UDINT", "REAL", "LINT", "LREAL"}));
    place.first_register = registers.take(*first, registers_of(place.type));
  } else if (const auto type = table.find("as")) {
    type->refuse("'as' needs a 'register'");
  }
  if (const auto at = table.find("quality_register")) {
    place.quality_register = registers.take(*at, 1);
  }
  return place;
}

void read_stop_value(const Value& value, Level rules, Exposed& exposed) {
  const ModbusPlace& place = exposed.modbus;
  if (!exposed.writable) value.refuse("'stop_value' needs 'writable = true'");
  if (!exposed.is_for_panels_to_write()) value.require_rules(rules, Level::k0_8);
  if (value.node().is_string()) {
    exposed.is_setpoint = value.choice({"none"}) == 0;
  } else if (place.coil || exposed.momentary || value.node().is_boolean()) {
    exposed.stop_value = value.boolean() ? 1 : 0;
  } else if (place.type == RegisterType::uint16 || place.type == RegisterType::uint32) {
    exposed.stop_value = value.integer(0, UINT16_MAX);
  } else {
    exposed.stop_value = value.integer(INT16_MIN, INT16_MAX);
  }
}

void read_momentary(const Value& value, Level rules, Exposed& exposed) {
  value.require_rules(rules, Level::k0_8);
  exposed.momentary = value.boolean();
  if (exposed.momentary && !exposed.writable) value.refuse("'momentary' needs 'writable = true'");
}

[[noreturn]] void refuse(const Plant& plant, const Exposed& exposed, std::string_view cause) {
  throw InputError(
      fmt::format("{}:{}: {}", plant.file.string(), plant.scada.line_of(exposed), cause));
}

void check_count(std::size_t count, Level rules) {
  if (count > kMaxExposedTags)
    throw InputError(fmt::format("at most {} tags can be exposed", kMaxExposedTags));
  if (count <= kMaxExposedTagsAt0_7 || rules >= Level::k0_8) return;
  throw InputError(fmt::format(
      "at most {} tags can be exposed at level {}. Finish the upgrade first: see `vplc upgrade`",
      kMaxExposedTagsAt0_7, name_of(rules)));
}

void refuse_repeats(const Plant& plant) {
  std::unordered_map<std::string_view, std::vector<const Exposed*>> by_controller;
  for (const Exposed& each : plant.scada.tags) by_controller[each.name.controller].push_back(&each);
  for (const Controller& controller : plant.controllers) {
    std::unordered_map<std::string, std::uint32_t> lines;
    for (const Exposed* each : by_controller[controller.name]) {
      const auto [entry, fresh] =
          lines.try_emplace(st::upper(each->name.tag), plant.scada.line_of(*each));
      if (fresh) continue;
      refuse(plant, *each,
             fmt::format("{} is already exposed on line {}", each->name.full(), entry->second));
    }
  }
}

}  // namespace

Scada read_scada(const Table& document, const Plant& plant) {
  Scada scada{.mqtt = read_mqtt(document)};
  if (const auto server = document.find("modbus_server")) {
    scada.modbus = read_server(*server, plant);
  }
  Addresses coils;
  Addresses registers;
  ExposedTags::Builder tags;
  for (const Value& value : document.list("expose")) {
    const Table table = value.table({"tag", "writable", "momentary", "coil", "register", "as",
                                     "quality_register", "stop_value"});
    Exposed exposed{.modbus = read_place(table, coils, registers)};
    if (const auto writable = table.find("writable")) exposed.writable = writable->boolean();
    if (const auto key = table.find("momentary")) read_momentary(*key, plant.rules, exposed);
    if (const auto stop = table.find("stop_value")) read_stop_value(*stop, plant.rules, exposed);
    const std::vector<Value> names = table.require("tag").list();
    if (exposed.modbus != ModbusPlace{}) {
      if (scada.modbus.port == 0) value.refuse("a Modbus address needs a [modbus_server] table");
      if (names.size() != 1) value.refuse("a Modbus address is for one tag");
    }
    for (const Value& name : names) {
      exposed.name.tag = name.text();
      scada.source_lines.push_back(name.line());
      if (const std::optional<Level> since = TagNames::level_of_pattern(exposed.name.tag)) {
        name.require_rules(plant.rules, *since);
        if (exposed.modbus != ModbusPlace{}) name.refuse("a Modbus address is for one tag");
      }
      tags.add(exposed);
    }
  }
  scada.tags = std::move(tags).finish();
  return scada;
}

void find_exposed_controllers(Plant& plant) {
  Scada& scada = plant.scada;
  if (scada.tags.empty()) return;
  const TagNames names(plant);
  ExposedTags::Builder tags;
  std::vector<std::uint32_t> lines;
  for (const Exposed& pattern : scada.tags) {
    try {
      Exposed exposed = pattern;
      for (TagName& name : names.expand(pattern.name.tag)) {
        exposed.name = std::move(name);
        tags.add(exposed);
      }
      lines.resize(tags.size(), scada.line_of(pattern));
      check_count(tags.size(), plant.rules);
    } catch (const InputError& error) {
      refuse(plant, pattern, error.what());
    }
  }
  scada.tags = std::move(tags).finish();
  scada.source_lines = std::move(lines);
  refuse_repeats(plant);
}

}  // namespace vplc::plant
