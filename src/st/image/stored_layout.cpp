#include "st/image/stored_layout.hpp"

#include <xxhash.h>

#include <set>

#include "base/error.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

/// Marks the variables that only stand for the addresses of members. Code may name such an address
/// too, and two variables of one name would both lose their successors.
void mark_wires(const json& wires, json& variables) {
  if (wires.empty()) return;
  std::multiset<std::string> names;
  for (const json& each : variables) names.insert(upper(each.at("name").get<std::string>()));
  for (const json& wire : wires) {
    json& own = variables.at(wire.at("variable").get<std::size_t>());
    const auto address = wire.at("address").get<std::string>();
    own["is_wire"] = true;
    if (names.count(address) > 1) own["name"] = own["path"] = address + " (wire)";
  }
}

void mark_members(const json& notes, json& variables) {
  const auto never_stored = notes.value("never_stored", std::set<std::string>());
  const auto keys = notes.find("keys");
  for (json& each : variables) {
    const auto name = each.at("name").get<std::string>();
    if (never_stored.contains(name)) each["never_stored"] = true;
    if (keys != notes.end() && keys->contains(name) && is_hidden(name)) each["numbered"] = true;
  }
}

/// Compares two objects where they are, since a layout can take tens of megabytes.
bool are_equal_but_for(std::initializer_list<std::string_view> keys, const json& one,
                       const json& other) {
  const auto is_within = [&](const json& part, const json& whole) {
    return std::ranges::all_of(part.get_ref<const json::object_t&>(), [&](const auto& member) {
      if (std::ranges::count(keys, member.first) != 0) return true;
      const auto found = whole.find(member.first);
      return found != whole.end() && *found == member.second;
    });
  };
  return is_within(one, other) && is_within(other, one);
}

}  // namespace

bool are_alike(const json& from, const json& to) {
  if (from.contains("declared") && to.contains("declared")) {
    for (const char* part : {"located", "types"}) {
      if (from["declared"].at(part) != to["declared"].at(part)) return false;
    }
    const auto indexes = [](const json& note) { return note.value("indexes", json()); };
    if (from["declared"].contains("notes") &&
        !std::ranges::equal(from["declared"]["notes"], to["declared"].at("notes"), {}, indexes,
                            indexes))
      return false;
  }
  // A later release may retain more or less of its hidden state.
  const auto have_alike = [](const json& one, const json& other, const char* list) {
    return std::ranges::equal(one.at(list), other.at(list), [](const json& a, const json& b) {
      return are_equal_but_for({"retained", "non_retain", "renewed"}, a, b);
    });
  };
  const auto types_are_alike = [&](const json& one, const json& other) {
    return are_equal_but_for({"holds_retained", "members"}, one, other) &&
           one.contains("members") == other.contains("members") &&
           (!one.contains("members") || have_alike(one, other, "members"));
  };
  return are_equal_but_for({"declared", "variables", "types"}, from, to) &&
         have_alike(from, to, "variables") &&
         std::ranges::equal(from.at("types"), to.at("types"), types_are_alike);
}

std::uint64_t digest_of_places(const std::string& layout) {
  const json all = json::parse(layout);
  const std::string text = all.at("variables").dump() + all.at("types").dump();
  return XXH3_64bits(text.data(), text.size());
}

std::string with_link_notes(const std::string& layout, std::span<const Piece> unlinked) {
  json notes = json::array();
  for (const Piece& piece : unlinked)
    notes.push_back(json::array({piece.offset, piece.mask, piece.bytes}));
  return "{\"unlinked\":" + notes.dump() + ',' + layout.substr(1);
}

std::vector<Piece> take_link_notes(json& layout) {
  std::vector<Piece> unlinked;
  for (const json& note : layout.value("unlinked", json::array()))
    unlinked.push_back({note.at(0), note.at(1), note.at(2).get<Bytes>()});
  layout.erase("unlinked");
  return unlinked;
}

std::string with_run_copies(std::string layout, std::span<const RunCopy> copies) {
  if (copies.empty()) return layout;
  json notes = json::array();
  for (const RunCopy& copy : copies) {
    json variables = json::array();
    for (const auto [offset, size] : copy.variables) variables.push_back({offset, size});
    notes.push_back(json::array({copy.offset, variables}));
  }
  return "{\"run_copies\":" + notes.dump() + ',' + layout.substr(1);
}

std::vector<RunCopy> take_run_copies(json& layout, std::size_t image_bytes) {
  std::vector<RunCopy> copies;
  for (const json& note : layout.value("run_copies", json::array())) {
    RunCopy& copy = copies.emplace_back(RunCopy{note.at(0)});
    std::uint64_t end = copy.offset + 1ULL;
    for (const json& each : note.at(1))
      end += copy.variables.emplace_back(Region{each.at(0), each.at(1)}).size;
    if (end > image_bytes)
      throw InputError("a saved layout is damaged: a copy is outside the image");
  }
  layout.erase("run_copies");
  return copies;
}

std::string with_dropped_notes(const std::string& layout, const std::set<std::string>& names) {
  return "{\"dropped\":" + json(names).dump() + ',' + layout.substr(1);
}

json unfold(json layout) {
  if (!layout.contains("declared")) return layout;
  json& declared = layout["declared"];
  json& variables = layout.at("variables");
  for (std::size_t at = 0; at < variables.size(); ++at) {
    const std::string path = variables[at]["path"] = declared.at("paths").at(at);
    if (declared.contains("units") && path.find('/') == std::string::npos)
      variables[at]["unit"] = declared["units"].value(path.substr(0, path.find('.')), "");
  }
  mark_wires(declared.value("wires", json::array()), variables);
  for (json& variable : declared.at("located"))
    variable["path"] = ':' + variable.at("name").get<std::string>();
  variables.insert(variables.begin(), declared["located"].begin(), declared["located"].end());
  const json places = declared.value("places", json::array());
  for (std::size_t at = 0; at < places.size(); ++at) variables.at(at)["place"] = places[at];
  for (const json& type : declared.at("types")) layout.at("types").push_back(type);
  const json notes = declared.value("notes", json::array());
  for (std::size_t at = 0; at < notes.size(); ++at) layout["types"].at(at).update(notes[at]);
  mark_members(declared, variables);
  for (json& type : layout["types"]) {
    if (type.contains("members")) mark_members(type, type["members"]);
  }
  if (declared.contains("keys")) layout["keys"] = declared["keys"];
  return layout;
}

std::vector<Naming> namings_of(const json& owner, const char* list) {
  std::vector<Naming> namings;
  const auto keys = owner.find("keys");
  for (const json& each : owner.at(list)) {
    Naming& naming = namings.emplace_back(
        Naming{each.at("name"), each.value("path", ""), each.value("unit", "")});
    if (keys != owner.end()) naming.keys = keys->value(naming.name, naming.keys);
    const json place = each.value("place", json());
    if (!place.is_null()) naming.address = place.at("area").dump() + place.at("first").dump();
  }
  return namings;
}

}  // namespace vplc::st
