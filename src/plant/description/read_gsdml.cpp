#include "plant/description/read_gsdml.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "plant/gsdml/assembly.hpp"

namespace vplc::plant {
namespace {

enum class Depth : std::uint8_t { access_point, module, submodule };

gsdml::Settings read_settings(const Value& value) {
  if (!value.node().is_table()) value.expected("a table");
  gsdml::Settings settings;
  for (const auto& [key, node] : *value.node().as_table()) {
    auto& setting = settings[std::string(key.str())];
    if (const auto* const text = node.as_string()) {
      setting = text->get();
    } else if (const auto* const flag = node.as_boolean()) {
      setting = flag->get();
    } else if (const auto* const whole = node.as_integer()) {
      setting = static_cast<gsdml::Number>(whole->get());
    } else {
      setting = gsdml::Number(Value(node, key.str()).number(-1e38, 1e38));
    }
  }
  return settings;
}

gsdml::Choice read_choice(const Value& value, Depth depth) {
  if (value.node().is_string()) return {value.text()};
  const bool is_submodule = depth == Depth::submodule;
  const Table table = is_submodule ? value.table({"subslot", "submodule", "parameters"})
                      : depth == Depth::module
                          ? value.table({"slot", "module", "parameters", "submodules"})
                          : value.table({"module", "parameters", "submodules"});
  gsdml::Choice choice;
  if (const auto name = table.find(is_submodule ? "submodule" : "module"))
    choice.name = name->text();
  if (const auto place = table.find(is_submodule ? "subslot" : "slot"))
    choice.place = place->integer(0, UINT16_MAX);
  if (const auto parameters = table.find("parameters"))
    choice.parameters = read_settings(*parameters);
  for (const Value& each : table.list("submodules"))
    choice.submodules.push_back(read_choice(each, Depth::submodule));
  return choice;
}

Value file_of(const toml::table& profinet) {
  return {profinet.at("gsdml"), "gsdml"};
}

/// Gives what `work` does, and names the file and the description's line in what it throws.
auto in_file(const Value& name, const auto& work) {
  try {
    return work();
  } catch (const InputError& error) {
    name.refuse(fmt::format("{}: {}", name.text(), error.what()));
  }
}

Duration assemble(const toml::table& profinet, const gsdml::Catalog& catalog,
                  ProfinetStation& station, gsdml::Used& used) {
  gsdml::Order order;
  if (const toml::node* const head = profinet.get("access_point"))
    order.access_point = read_choice({*head, "access_point"}, Depth::access_point);
  if (const toml::node* const modules = profinet.get("modules")) {
    for (const Value& each : Value(*modules, "modules").list())
      order.modules.push_back(read_choice(each, Depth::module));
  }
  return in_file(file_of(profinet), [&] { return gsdml::assemble(catalog, order, station, used); });
}

std::shared_ptr<const gsdml::Catalog> read_catalog(const Value& name, std::string_view bytes,
                                                   Level rules) {
  return in_file(name, [&] { return std::make_shared<const gsdml::Catalog>(bytes, rules); });
}

}  // namespace

GsdmlFiles read_gsdml_files(const Table& description, Level rules) {
  GsdmlFiles files;
  for (const Value& each : description.list("gsdml_file")) {
    const Table table = each.table({"name", "text"});
    const Value name = table.require("name");
    files.emplace(name.text(), read_catalog(name, table.require("text").text(), rules));
  }
  return files;
}

Duration read_from_gsdml(const toml::table& profinet, const GsdmlFiles& files,
                         ProfinetStation& station) {
  const Value name = file_of(profinet);
  if (!files.contains(name.text()))
    name.refuse(name.text() + ": the description has no copy of it");
  gsdml::Used used;
  return assemble(profinet, *files.at(name.text()), station, used);
}

std::string excerpt_of_gsdml(const Value& name, const std::string& bytes,
                             const std::vector<const toml::table*>& stations) {
  const auto catalog = read_catalog(name, bytes, kNewestLevel);
  gsdml::Used used;
  for (const toml::table* const each : stations) {
    ProfinetStation station;
    assemble(*each, *catalog, station, used);
  }
  return catalog->excerpt(used);
}

}  // namespace vplc::plant
