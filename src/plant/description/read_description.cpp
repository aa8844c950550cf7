#include "plant/description/read_description.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "model/catalog.hpp"
#include "plant/description/direct_devices.hpp"
#include "plant/description/read_enip.hpp"
#include "plant/description/read_io.hpp"
#include "plant/description/read_links.hpp"
#include "plant/description/read_networks.hpp"
#include "plant/description/read_profinet.hpp"
#include "plant/description/read_scada.hpp"
#include "plant/description/toml_text.hpp"
#include "plant/placement/placement.hpp"
#include "plant/placement/rooms.hpp"

namespace vplc::plant {
namespace {

/// A long text is parsed in pieces, each of which stays in the CPU's cache.
constexpr std::size_t kPieceBytes = 16U << 10;
constexpr std::string_view kControllerHeader = "\n[[controller]]";

Tuning read_tuning(const Value& value) {
  const Table table = value.table(
      {"release", "changes", "suspicion", "lead", "share_datagrams", "offload", "multicast"});
  Tuning tuning;
  if (const auto release = table.find("release")) {
    tuning.release = static_cast<Release>(release->choice({"by_primary", "by_standby"}));
  }
  if (const auto changes = table.find("changes")) {
    tuning.changes =
        static_cast<ChangeDetection>(changes->choice({"marks", "compare", "whole_image"}));
  }
  if (const auto share = table.find("suspicion")) tuning.suspicion = share->number(0.01, 10);
  if (const auto share = table.find("lead")) tuning.lead = share->number(0, 0.7);
  if (const auto flag = table.find("share_datagrams")) tuning.share_datagrams = flag->boolean();
  if (const auto flag = table.find("offload")) tuning.offload = flag->boolean();
  if (const auto flag = table.find("multicast")) tuning.multicast = flag->boolean();
  return tuning;
}

/// TOML reads `Recipe.Volume = 5` as a table in a table, so nested keys join into one tag.
void read_initial_values(const Value& value, const std::string& prefix,
                         std::vector<InitialValue>& values) {
  if (!value.node().is_table()) value.expected("a table of variables and their values");
  for (const auto& [key, node] : *value.node().as_table()) {
    const std::string tag = prefix + std::string(key.str());
    if (node.is_table()) {
      read_initial_values(Value(node, tag), tag + '.', values);
    } else {
      values.push_back({tag, to_literal(Value(node, tag))});
    }
  }
}

void read_wired_tags(const Value& value, const std::string& prefix, st::Dialect& dialect) {
  if (!value.node().is_table()) value.expected("a table of tags and their addresses");
  for (const auto& [key, node] : *value.node().as_table()) {
    const std::string tag = prefix + std::string(key.str());
    if (node.is_table()) {
      read_wired_tags(Value(node, tag), tag + '.', dialect);
    } else {
      dialect.wired_tags.emplace_back(tag, Value(node, tag).text());
    }
  }
}

void read_slices(const Value& value, st::Dialect& dialect) {
  value.require_rules(dialect.rules, Level::k0_8);
  if (!value.node().is_table()) value.expected("a table of tasks and their slices");
  for (const auto& [key, node] : *value.node().as_table()) {
    const std::string task(key.str());
    dialect.slices.emplace_back(task, Value(node, task).integer(1, INT32_MAX));
  }
}

void read_model(const Table& table, Controller& controller) {
  controller.model.seed = controller.id;
  if (const auto seed = table.find("model_seed")) {
    controller.model.seed = seed->integer(0, INT64_MAX);
  }
  const std::optional<Value> kind = table.find("model");
  if (!kind) return;
  controller.model.kind = kind->text();
  try {
    model::check_wiring(controller.model.kind, controller.io);
  } catch (const InputError& error) {
    kind->refuse(error.what());
  }
}

/// Refuses a second use of the same thing.
template <typename Thing>
class Unique {
 public:
  void add(const Thing& thing, const Value& where, std::string_view cause) {
    const auto [entry, fresh] = lines_.emplace(thing, where.line());
    if (!fresh) where.refuse(fmt::format("{} on line {}", cause, entry->second));
  }

 private:
  std::map<Thing, std::uint32_t> lines_;
};

class Reader {
 public:
  Reader(const std::filesystem::path& file, const Resolver& resolve, Level rules)
      : folder_(full_path(file).parent_path()), addresses_(resolve) {
    plant_.file = full_path(file);
    plant_.rules = plant_.level = rules;
  }

  void read(const Value& document) {
    const Table table =
        document.table({"name", "keys", "cache", "revisions", "etcd", "partners", "tuning", "host",
                        "field", "controller", "link", "expose", "modbus_server", "mqtt",
                        "networks", "eds_file", "gsdml_file", "heal_after", "trust_disks"});
    eds_files_ = read_eds_files(table, plant_.rules);
    gsdml_files_ = read_gsdml_files(table, plant_.rules);
    const std::optional<Value> name = table.find("name");
    plant_.name = name ? name->text() : folder_.filename().string();
    plant_.keys_folder = read_path(table.find("keys"), "keys");
    plant_.cache_folder = read_path(table.find("cache"), "cache");
    plant_.revisions_folder = read_path(table.find("revisions"), "revisions");
    for (const Value& member : table.list("etcd")) {
      const std::string& url = member.text();
      if (!(url.starts_with("http://") || url.starts_with("https://")) || url.ends_with('/')) {
        member.expected("a list of addresses such as \"http://10.0.0.5:2379\"");
      }
      // Revisions are filed under the name, and the folder's may differ between machines.
      if (!name) member.refuse("a plant that uses etcd needs a `name`");
      plant_.etcd.push_back(url);
    }
    if (const auto partners = table.find("partners")) {
      const auto count = partners->integer(0, INT32_MAX);
      if (count != 2 && count != 4) partners->expected("2 or 4");
      partners_ = static_cast<Partners>(count);
    }
    if (const auto time = table.find("heal_after")) {
      time->require_rules(plant_.rules, Level::k0_8);
      plant_.heal_after = time->duration(std::chrono::milliseconds(100), std::chrono::days(30));
    }
    if (const auto trust = table.find("trust_disks")) {
      trust->require_rules(plant_.rules, Level::k0_8);
      plant_.trusts_disks = trust->boolean();
    }
    if (const auto tuning = table.find("tuning")) plant_.tuning = read_tuning(*tuning);
    if (const auto networks = table.find("networks")) plant_.networks = read_networks(*networks);
    addresses_.set_networks(plant_.networks);
    for (const Value& host : sections(table.require("host"), kMaxHosts)) read_host(host);
    if (has_witness(plant_) && std::ranges::count(plant_.hosts, false, &Host::witness) < 2)
      table.require("host").refuse("a plant with a witness needs two hosts that are none");
    for (const Value& field : table.list("field")) {
      plant_.fields.push_back({read_process_name(field.table({"name"}))});
    }
    if (plant_.fields.empty()) plant_.fields.push_back({"field"});
    plant_.scada = read_scada(table, plant_);
    read_controllers(table, 0);
  }

  /// `table` is the document, or a later piece of it.
  void read_controllers(const Table& table, std::uint32_t lines_before) {
    const std::size_t room = kMaxControllers - plant_.controllers.size();
    for (const Value& controller : sections(table.require("controller"), room)) {
      read_controller(controller);
      plant_.controllers.back().source_line += lines_before;
    }
    links_.read(table, lines_before, plant_.rules);
  }

  Plant finish() && {
    plant_.one_port = addresses_.one_port();
    find_exposed_controllers(plant_);
    std::move(links_).finish(plant_);
    check_direct_addresses(plant_);
    check_enip_addresses(plant_);
    check_profinet_stations(plant_);
    assign_seats(plant_, partners_);
    for (const std::size_t index : direct_by_default_)
      give_spare_seat_a_standby(plant_, plant_.controllers[index]);
    return std::move(plant_);
  }

 private:
  static std::vector<Value> sections(const Value& value, std::size_t most) {
    std::vector<Value> list = value.list();
    if (list.empty() || list.size() > most) value.expected(fmt::format("1 to {} tables", most));
    return list;
  }

  [[nodiscard]] std::filesystem::path read_path(const std::optional<Value>& value,
                                                const std::string& otherwise = {}) const {
    return (folder_ / (value ? value->text() : otherwise)).lexically_normal();
  }

  std::string read_process_name(const Table& table) {
    const Value name = table.require("name");
    process_names_.add(name.name(), name, fmt::format("'{}' is already named", name.name()));
    return name.name();
  }

  void read_host(const Value& value) {
    const Table table =
        value.table({"name", "address", "rack", "cores", "link_gbit", "data", "witness"});
    Host host{.name = read_process_name(table)};
    const std::optional<Value> rack = table.find("rack");
    host.rack = rack ? rack->text() : host.name;
    racks_.insert(host.rack);
    if (const auto cores = table.find("cores")) host.cores = cores->integer(1, kMaxCores);
    addresses_.claim_for(host, table.require("address"));
    if (const auto link = table.find("link_gbit")) {
      host.link_bits_per_second = static_cast<std::uint64_t>(link->number(0.01, 1000) * 1e9);
      host.link_stated = true;
    }
    if (const auto witness = table.find("witness")) {
      witness->require_rules(plant_.rules, Level::k0_8);
      host.witness = witness->boolean();
    }
    host.data_folder = read_path(table.find("data"), "data/" + host.name);
    plant_.hosts.push_back(std::move(host));
  }

  void read_controller(const Value& value) {
    const Table table = value.table({"name",
                                     "line",
                                     "period",
                                     "program",
                                     "program_name",
                                     "step_budget",
                                     "slices",
                                     "addresses",
                                     "tool",
                                     "order",
                                     "strings",
                                     "tags",
                                     "unwired",
                                     "leave_out",
                                     "initial",
                                     "standbys",
                                     "on_standby_loss",
                                     "after_power_loss",
                                     "scan_cost",
                                     "scan_bytes",
                                     "hosts",
                                     "field",
                                     "model",
                                     "model_seed",
                                     "watchdog",
                                     "status_at",
                                     "hold_inputs",
                                     "segment",
                                     "device"});
    const Value name = table.require("name");
    Controller controller{.name = name.name(), .id = controller_id(name.name())};
    controller.source_line = value.line();
    controller_names_.add(name.name(), name, fmt::format("'{}' is already named", name.name()));
    controller_ids_.add(controller.id, name,
                        "change this name: it has the same 32-bit hash as the one");
    if (const auto line = table.find("line")) controller.line = line->text();
    controller.period = table.require("period").duration(kShortestPeriod, kLongestPeriod);
    read_program(table, controller);
    read_redundancy(table, controller);
    read_io(table, controller, eds_files_, gsdml_files_, addresses_);
    if (const auto field = table.find("field")) {
      controller.field = look_up(*field, &Plant::field_index);
    }
    if (controller.period < std::chrono::milliseconds(1)) {
      const auto period = table.require("period");
      period.require_rules(plant_.rules, Level::k0_8);
      if (controller.io.is_direct())
        period.refuse("stock devices need a period of 1ms or more: put them behind a coupler");
    }
    if (controller.io.is_direct()) check_direct(value, table, controller, plant_);
    if (controller.io.is_direct() && !table.find("standbys"))
      direct_by_default_.push_back(plant_.controllers.size());
    read_model(table, controller);
    // With no I/O a witness decides who is primary, and no rack may take it and a copy too.
    if (controller.io.couplers.empty() && !table.find("standbys") && racks_.size() < 4) {
      controller.standbys = std::min(controller.standbys, 1U);
    }
    plant_.controllers.push_back(std::move(controller));
  }

  const std::filesystem::path& program_path(const Value& file) {
    const auto [known, fresh] = program_paths_.try_emplace(file.text());
    if (fresh) known->second = read_path(file);
    return known->second;
  }

  void read_program(const Table& table, Controller& controller) {
    const Value files = table.require("program");
    for (const Value& file : files.list()) controller.program_files.push_back(program_path(file));
    if (controller.program_files.empty()) files.expected("one or more files");
    if (const auto name = table.find("program_name")) controller.program_name = name->text();
    if (const auto steps = table.find("step_budget")) {
      controller.step_budget = steps->integer(1, INT32_MAX);
    }
    if (const auto unit = table.find("addresses")) {
      controller.dialect.addresses =
          static_cast<st::Addresses>(unit->choice({"bytes", "words", "openplc"}));
    }
    controller.dialect.rules = plant_.rules;
    for (const char* setting : {"tool", "order", "strings"}) {
      const auto word = table.find(setting);
      if (!word) continue;
      word->require_rules(plant_.rules, Level::k0_8);
      const std::string& text = word->text();
      try {
        controller.dialect.choose(setting, text);
      } catch (const InputError& error) {
        word->refuse(fmt::format("'{}' {}", setting, error.what()));
      }
    }
    if (const auto tags = table.find("tags")) read_wired_tags(*tags, "", controller.dialect);
    for (const Value& task : table.list("leave_out")) {
      task.require_rules(plant_.rules, Level::k0_8);
      controller.dialect.left_out.push_back(task.text());
    }
    if (const auto slices = table.find("slices")) read_slices(*slices, controller.dialect);
    for (const Value& pattern : table.list("unwired")) controller.unwired.push_back(pattern.text());
    if (const auto cost = table.find("scan_cost")) {
      controller.scan_cost = cost->duration(Duration(1), kLongestPeriod);
    }
    if (const auto bytes = table.find("scan_bytes")) {
      controller.scan_bytes = bytes->integer(1, st::kMaxImageBytes);
    }
    if (const auto values = table.find("initial")) {
      read_initial_values(*values, "", controller.initial_values);
    }
  }

  void leave_out_witnesses(const Table& table, Controller& controller) const {
    if (!has_witness(plant_)) return;
    const auto keeps_copies = [&](std::uint32_t host) { return !plant_.hosts[host].witness; };
    const auto keepers = static_cast<std::uint32_t>(
        controller.pinned ? std::ranges::count_if(controller.seats, keeps_copies)
                          : std::ranges::count(plant_.hosts, false, &Host::witness));
    if (keepers <= std::min(controller.standbys, 1U)) {
      table.require("hosts").expected(
          fmt::format("{} no witness, since a witness runs no copy",
                      controller.standbys == 0 ? "a host that is" : "two hosts that are"));
    }
    controller.standbys = std::min(controller.standbys, keepers - 1);
    if (controller.pinned) seat_witness(plant_, controller, controller.seats);
  }

  void read_redundancy(const Table& table, Controller& controller) const {
    const std::optional<Value> count = table.find("standbys");
    controller.standbys = count ? count->integer(0, 2) : kDefaultStandbys;
    for (const Value& host : table.list("hosts")) {
      const std::uint32_t index = look_up(host, &Plant::host_index);
      if (std::ranges::count(controller.seats, index) > 0 || controller.seats.size() == kMaxSeats) {
        host.expected(fmt::format("at most {} different hosts", kMaxSeats));
      }
      controller.seats.push_back(index);
    }
    if (const auto hosts = table.find("hosts")) {
      controller.pinned = true;
      if (controller.standbys == 0 && controller.seats.size() != 1) {
        hosts->expected("one host, since standbys is 0");
      }
      if (controller.standbys > 0 && controller.seats.size() < 2) {
        hosts->expected("at least two hosts, unless standbys is 0");
      }
    }
    leave_out_witnesses(table, controller);
    if (const auto after = table.find("after_power_loss")) {
      controller.restarts_unasked = after->choice({"wait", "restart"}) == 1;
    }
    if (const auto loss = table.find("on_standby_loss")) {
      controller.stop_on_standby_loss = loss->choice({"continue", "stop"}) == 1;
      if (controller.stop_on_standby_loss &&
          (controller.standbys == 0 || plant_.hosts.size() < 2)) {
        loss->refuse("this controller can have no standby, so it would never run");
      }
    }
  }

  [[nodiscard]] std::uint32_t look_up(const Value& name,
                                      std::uint32_t (Plant::*index)(std::string_view) const) const {
    const std::string& text = name.text();
    try {
      return (plant_.*index)(text);
    } catch (const InputError& error) {
      name.refuse(error.what());
    }
  }

  std::filesystem::path folder_;
  AddressBook addresses_;
  EdsFiles eds_files_;
  GsdmlFiles gsdml_files_;
  Unique<std::string> process_names_;
  Unique<std::string> controller_names_;
  Unique<std::uint32_t> controller_ids_;
  std::map<std::string, std::filesystem::path> program_paths_;
  std::set<std::string> racks_;
  LinkReader links_;
  Partners partners_ = Partners::four;
  /// The controllers with stock devices and no `standbys` key.
  std::vector<std::size_t> direct_by_default_;
  Plant plant_;
};

/// Removes the next piece from `text`. It ends before a [[controller]] header, but not the first.
std::string_view take_piece(std::string_view& text) {
  const std::size_t header = std::min(text.find(kControllerHeader), text.size());
  const std::size_t cut = text.find(kControllerHeader, header + kPieceBytes);
  const std::string_view piece = text.substr(0, cut == std::string_view::npos ? cut : cut + 1);
  text.remove_prefix(piece.size());
  return piece;
}

/// A cut inside a value leaves a piece that does not parse, and a later piece with anything but
/// controllers and links is refused. So what this accepts is what the whole text means, but its
/// refusals may be wrong, and so may their lines.
Plant read_in_pieces(const std::filesystem::path& file, std::string_view text,
                     const Resolver& resolve, Level rules) {
  Reader reader(file, resolve, rules);
  for (std::uint32_t lines_before = 0; !text.empty();) {
    const std::string_view piece = take_piece(text);
    const toml::table parsed = parse_toml(file, piece);
    const Value document(parsed, "the description");
    if (lines_before == 0) {
      reader.read(document);
    } else {
      reader.read_controllers(document.table({"controller", "link"}), lines_before);
    }
    lines_before += std::ranges::count(piece, '\n');
  }
  return std::move(reader).finish();
}

}  // namespace

std::string to_literal(const Value& value) {
  const toml::node& node = value.node();
  if (node.is_string()) return value.text();
  if (node.is_boolean()) return value.boolean() ? "TRUE" : "FALSE";
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  if (node.is_floating_point()) return fmt::format("{:#}", node.as_floating_point()->get());
  if (!node.is_array()) value.expected("a number, true, false, an array, or a literal in quotes");
  std::vector<std::string> elements;
  for (const Value& element : value.list()) elements.push_back(to_literal(element));
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

Plant read_description(const std::filesystem::path& file, std::string_view text,
                       const Resolver& resolve, Level rules) {
  try {
    if (text.size() > kPieceBytes) return read_in_pieces(file, text, resolve, rules);
  } catch (const InputError&) {
    // Only the whole text can tell whether it is wrong, and where.
  }
  Reader reader(file, resolve, rules);
  reader.read(Value(parse_toml(file, text), "the description"));
  return std::move(reader).finish();
}

std::filesystem::path guess_cache_folder(const std::filesystem::path& file, std::string_view text) {
  std::string folder = "cache";
  try {
    folder = parse_toml(file, text.substr(0, text.find("\n[") + 1))["cache"].value_or(folder);
  } catch (const InputError&) {
    // Reading the whole text reports it, if it is a mistake.
  }
  return (full_path(file).parent_path() / folder).lexically_normal();
}

std::filesystem::path full_path(const std::filesystem::path& file) {
  return std::filesystem::absolute(file).lexically_normal();
}

}  // namespace vplc::plant
