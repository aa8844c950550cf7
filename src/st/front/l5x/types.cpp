#include "st/front/l5x/types.hpp"

#include <algorithm>
#include <numeric>

#include "st/front/l5x/axes.hpp"
#include "st/front/l5x/scanner.hpp"
#include "st/image/tags.hpp"
#include "st/library/motion.hpp"
#include "st/limits.hpp"
#include "st/types/type.hpp"

namespace vplc::st::logix {
namespace {

constexpr std::uint32_t kWordBits = 32;

const DataType* find_atomic(std::string_view name) {
  static const std::deque<DataType> by_rank = [] {
    std::deque<DataType> all;
    for (const char* each : {"BOOL", "SINT", "USINT", "INT", "UINT", "DINT", "UDINT", "LINT",
                             "ULINT", "REAL", "LREAL"}) {
      const Type& type = elementary(each);
      const Shape shape = type.is_real() ? Shape::real : Shape::integer;
      all.push_back({all.empty() ? Shape::boolean : shape, each, type.size, type.size,
                     static_cast<int>(all.size())});
    }
    return all;
  }();
  const auto found = std::ranges::find(by_rank, name, &DataType::name);
  return found == by_rank.end() ? nullptr : &*found;
}

std::uint32_t checked_size(std::uint64_t size, Position position) {
  if (size > kMaxImageBytes) fail(position, "this exceeds the limit of {} bytes", kMaxImageBytes);
  return size;
}

void include_part(DataType& whole, const DataType& part, Position position) {
  whole.alignment = std::max(whole.alignment, part.alignment);
  whole.is_exact &= part.is_exact;
  whole.depth = std::max(whole.depth, part.depth + 1);
  if (whole.depth > kMaxNesting)
    fail(position, "nested deeper than the limit of {} levels", kMaxNesting);
}

const Tag& append(DataType& whole, Tag member) {
  if (const DataType* type = member.type) {
    member.offset = align_up(whole.size, type->alignment);
    whole.size = checked_size(member.offset + type->size, member.position);
    include_part(whole, *type, member.position);
  }
  return whole.members.add(std::move(member));
}

const Tag& append_host(DataType& whole) {
  return append(
      whole,
      {.name = fmt::format("__Bits{}", whole.size), .type = &atomic("DINT"), .is_host = true});
}

void add_bit(DataType& whole, Tag member, const Tag& host, std::uint32_t number) {
  member.type = &atomic("BOOL");
  member.offset = host.offset + number / 8;
  member.bit = number % 8;
  member.is_guest = true;
  whole.members.add(std::move(member));
}

/// The bits of its first word, from bit 31 down, and then its DINTs.
struct Predefined {
  std::vector<const char*> bits;
  std::vector<const char*> numbers;
};

struct Examples : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    if (std::string_view(node.name()).starts_with("Structure"))
      by_type.try_emplace(upper(attribute(node, "DataType")), node);
    return true;
  }
  std::map<std::string, pugi::xml_node> by_type;
};

}  // namespace

void require_name(std::string_view text, Position position) {
  const Scanner scanner(text, position);
  if (!scanner.at_name() || scanner.peek() != text || text.size() > kMaxNameLength)
    fail(position, "'{:.40}' is not a name", text);
}

Tag& Tags::add(Tag tag) {
  require_name(tag.name, tag.position);
  const auto [entry, is_new] = index_.try_emplace(upper(tag.name), list_.size());
  if (!is_new) fail_declared_twice(tag.name, tag.position, list_[entry->second].position);
  return list_.emplace_back(std::move(tag));
}

const Tag* Tags::find(std::string_view name) const {
  const auto entry = index_.find(upper(name));
  return entry == index_.end() ? nullptr : &list_[entry->second];
}

std::uint32_t DataType::count() const {
  return std::accumulate(dimensions.begin(), dimensions.end(), 1U, std::multiplies());
}

const DataType& atomic(std::string_view name) {
  return *find_atomic(name);
}

std::string checked_name(const DataType& type) {
  if (type.is(Shape::unknown)) return "DINT";
  if (is_motion_axis(type))
    return std::string(type.name == "AXIS_VIRTUAL" ? kVirtualAxisType : kAxisType);
  const bool is_taken = !type.is_scalar() && find_elementary(upper(type.name)) != nullptr;
  return is_taken ? "Logix:" + type.name : type.name;
}

std::string objection_to(const DataType& type) {
  if (type.element != nullptr) return objection_to(*type.element);
  if (type.name.empty()) return "this export only names the tag; export the whole project";
  return type.is(Shape::unknown) ? fmt::format("the type {} is not supported", type.name) : "";
}

Types::Types(const XmlFile& xml, Diagnostics& diagnostics, Level rules)
    : xml_(xml), diagnostics_(diagnostics), rules_(rules) {
  pugi::xml_node controller = xml.root().child("Controller");
  Examples examples;
  controller.traverse(examples);
  sources_ = std::move(examples.by_type);
  for (const char* list : {"DataTypes", "AddOnInstructionDefinitions"}) {
    for (const pugi::xml_node node : controller.child(list)) {
      if (!node.child("Members").empty() || !node.child("Parameters").empty())
        sources_[upper(attribute(node, "Name"))] = node;
    }
  }
  // The library of instructions names these.
  for (const char* name :
       {"TIMER", "COUNTER", "CONTROL", "FBD_TIMER", "FBD_COUNTER", "FBD_ONESHOT", "PID"})
    find(name, xml.position(controller));
  // A tag that lists its members in place of an axis's settings is a plain structure.
  const auto is_axis = [](pugi::xml_node tag) {
    const auto has = [&](const char* format) {
      return !tag.find_child_by_attribute("Data", "Format", format).empty();
    };
    return is_axis_name(attribute(tag, "DataType")) && (has("Axis") || !has("Decorated"));
  };
  has_axes_ = rules >= Level::k0_8 && !controller.child("Tags").find_child(is_axis).empty();
  if (!has_axes_) return;
  for (const char* name : {"MOTION_INSTRUCTION", "CAM", "CAM_PROFILE"})
    find(name, xml.position(controller));
}

const DataType& Types::find(std::string_view name, Position position) {
  const std::string key = upper(name);
  if (const DataType* type = find_atomic(key == "BIT" ? "BOOL" : key)) return *type;
  const auto [entry, is_new] = known_.try_emplace(key);
  if (entry->second != nullptr) return *entry->second;
  if (!is_new) fail(position, "the type {} contains itself, or has an error", name);
  const NestingGuard guard(depth_, kMaxNesting, position);
  DataType& type = types_.emplace_back(DataType{.name = std::string(name)});
  const pugi::xml_node source = sources_[key];
  if ((!key.starts_with("STRING_") || source.child("Members").empty()) &&
      (read_predefined(type) || read_motion_type(type))) {
    type.name = key;
  } else if (!source.child("Members").empty()) {
    read_user_type(type, source);
  } else if (!source.child("Parameters").empty()) {
    read_add_on(type, source);
  } else if (!source.empty()) {
    read_example(type, source);
  } else {
    type.shape = Shape::unknown;
  }
  for (const Tag& member : type.members) {
    const Tag* base = type.members.find(Scanner(member.alias_for, member.position).peek());
    if (member.type == nullptr && (base == nullptr || base->type == nullptr))
      fail(member.position, "the alias '{}' must stand for a member that is no alias", member.name);
  }
  type.size = align_up(std::max(type.size, 1U), type.alignment);
  return *(entry->second = &type);
}

Tag Types::read_tag(pugi::xml_node node) {
  Tag tag = read_any_tag(node);
  if (tag.type == nullptr) return tag;
  if (const std::string objection = objection_to(*tag.type); !objection.empty())
    diagnostics_.refuse(tag.position, objection);
  return tag;
}

Tag Types::read_any_tag(pugi::xml_node node) {
  Tag tag{std::string(attribute(node, "Name")), nullptr, xml_.position(node), node,
          std::string(attribute(node, "AliasFor"))};
  if (!tag.alias_for.empty()) return tag;
  tag.type = &find(attribute(node, "DataType"), tag.position);
  std::string_view dimensions = attribute(node, "Dimensions");
  if (dimensions.empty()) dimensions = attribute(node, "Dimension");
  if (!dimensions.empty() && dimensions != "0")
    tag.type = &array_of(*tag.type, dimensions, tag.position);
  return tag;
}

const DataType& Types::array_of(const DataType& element, std::string_view dimensions,
                                Position position) {
  DataType type{.shape = Shape::array, .element = &element};
  include_part(type, element, position);
  Scanner scanner(dimensions, position);
  do {
    if (!scanner.at_number()) scanner.fail_expecting("the size of an array");
    const Integer count = read_integer(scanner.take(), position);
    if (count < 1 || count * type.count() > kMaxImageBytes || type.dimensions.size() == 3)
      fail(position, "an array has 1 to {} elements, in up to 3 dimensions", kMaxImageBytes);
    type.dimensions.push_back(count);
    scanner.accept(",");
  } while (!scanner.at(""));
  std::uint64_t size = std::uint64_t{type.count()} * element.size;
  if (element.is(Shape::boolean)) {
    if (type.dimensions.size() > 1) fail(position, "an array of BOOL has one dimension");
    type.shape = Shape::bits;
    type.dimensions[0] = align_up(size, kWordBits);
    size = type.count() / 8;
  }
  type.size = checked_size(align_up(size, type.alignment), position);
  type.name = fmt::format("{}[{}]", element.name, fmt::join(type.dimensions, ","));
  const DataType*& known = known_[" " + upper(type.name)];
  if (known == nullptr) known = &types_.emplace_back(std::move(type));
  return *known;
}

const DataType& Types::structure_of(const std::string& name, std::vector<Tag> members,
                                    bool is_exact) {
  DataType& type = types_.emplace_back(DataType{.name = name, .is_exact = is_exact});
  for (Tag& member : members) append(type, std::move(member));
  type.size = align_up(type.size, type.alignment);
  return *(known_[upper(name)] = &type);
}

/// It lacks the members by which a program sends a message elsewhere, since no link could follow.
void Types::make_message(DataType& type) {
  append(type, {"FLAGS", &atomic("INT")});
  for (const auto& [name, number] :
       {std::pair("EW", 2), {"ER", 4}, {"DN", 5}, {"ST", 6}, {"EN", 7}, {"TO", 8}, {"EN_CC", 9}})
    append(type, {.name = name, .alias_for = fmt::format("FLAGS.{}", number)});
  append(type, {"ERR", &atomic("INT")});
  append(type, {"EXERR", &atomic("DINT")});
  constexpr std::int32_t kTimeout = 30'000'000;
  append(type, {.name = "UnconnectedTimeout", .type = &atomic("DINT"), .presets = {{0, kTimeout}}});
  append(type, {"__Since", &atomic("LINT")});
  type.is_exact = type.is_complete = false;
}

void Types::make_string(DataType& type, std::uint32_t capacity, Position position) {
  if (capacity > UINT16_MAX) fail(position, "a string holds up to {} characters", UINT16_MAX);
  append(type, {"LEN", &atomic("DINT")});
  append(type, {"DATA", &array_of(atomic("SINT"), fmt::to_string(capacity), position)});
  type.capacity = capacity;
}

const DataType& Types::string_of(std::uint32_t capacity, Position position) {
  const std::string name = fmt::format("STRING:{}", capacity);
  const DataType*& known = known_[" " + name];
  if (known != nullptr) return *known;
  DataType& type = types_.emplace_back(DataType{.name = name});
  make_string(type, capacity, position);
  return *(known = &type);
}

void Types::make_loop(DataType& type) {
  append(type, {"CTL", &atomic("DINT")});
  std::uint32_t number = kWordBits;
  for (const std::string name :
       {"EN", "CT", "CL", "PVT", "DOE",  "SWM", "CA",  "MO",  "PE",   "NDF",  "NOBC", "NOZC", "",
        "",   "",   "",   "INI", "SPOR", "OLL", "OLH", "EWD", "DVNA", "DVPA", "PVLA", "PVHA"}) {
    --number;
    if (!name.empty()) append(type, {.name = name, .alias_for = fmt::format("CTL.{}", number)});
  }
  for (const char* name :
       {"SP",   "KP",   "KI",   "KD",  "BIAS",  "MAXS",  "MINS",   "DB",    "SO",  "MAXO",
        "MINO", "UPD",  "PV",   "ERR", "OUT",   "PVH",   "PVL",    "DVP",   "DVN", "PVDB",
        "DVDB", "MAXI", "MINI", "TIE", "MAXCV", "MINCV", "MINTIE", "MAXTIE"})
    append(type, {name, &atomic("REAL")});
  append(type, {"DATA", &array_of(atomic("REAL"), "17", {})});
}

bool Types::read_predefined(DataType& type) {
  static const std::map<std::string, Predefined> all{
      {"TIMER", {{"EN", "TT", "DN"}, {"PRE", "ACC"}}},
      {"COUNTER", {{"CU", "CD", "DN", "OV", "UN"}, {"PRE", "ACC"}}},
      {"CONTROL", {{"EN", "EU", "DN", "EM", "ER", "UL", "IN", "FD"}, {"LEN", "POS"}}},
      {"MODULE", {{"Connected"}, {"Mode"}}},
      {"FBD_TIMER",
       {{"EN", "TT", "DN", "EnableIn", "TimerEnable", "Reset", "EnableOut"},
        {"PRE", "ACC", "Status"}}},
      {"FBD_COUNTER",
       {{"CU", "CD", "DN", "OV", "UN", "EnableIn", "CUEnable", "CDEnable", "Reset", "EnableOut"},
        {"PRE", "ACC"}}},
      {"FBD_ONESHOT", {{"EnableIn", "InputBit", "EnableOut", "OutputBit", "LastBit"}, {}}}};
  const std::string key = upper(type.name);
  static const std::map<std::string, std::uint32_t> strings{
      {"STRING", 82}, {"STRING_16", 16}, {"STRING_32", 32}};
  if (strings.contains(key)) make_string(type, strings.at(key), {});
  if (key == "PID") make_loop(type);
  if (key == "MESSAGE" && rules_ >= Level::k0_8) make_message(type);
  const auto found = all.find(key);
  if (found == all.end()) return type.size != 0;
  const Tag& host = append_host(type);
  // When it last ran, in milliseconds. Logix keeps that in the same word.
  if (key.ends_with("TIMER")) {
    type.members.add({.name = "__Low", .type = &atomic("UINT"), .is_guest = true});
    type.members.add({.name = "__High", .type = &atomic("USINT"), .offset = 2, .is_guest = true});
    add_bit(type, {"__Timing"}, host, 24);
  }
  std::uint32_t number = kWordBits;
  for (const char* name : found->second.bits) add_bit(type, {name}, host, --number);
  for (const char* name : found->second.numbers) append(type, {name, &atomic("DINT")});
  if (key == "FBD_TIMER") {
    append(type, {.name = "InstructFault", .alias_for = "Status.0"});
    append(type, {.name = "PresetInv", .alias_for = "Status.1"});
  }
  type.marks_first_run = rules_ >= Level::k0_9 && (key == "FBD_COUNTER" || key == "FBD_ONESHOT");
  type.is_exact = type.is_complete = !key.starts_with("FBD_") && key != "MODULE";
  return true;
}

bool Types::read_motion_type(DataType& type) {
  if (!has_axes_) return false;
  const auto members = motion_members(upper(type.name));
  for (const auto& [name, kind] : members) {
    append(type, kind.starts_with('=') ? Tag{.name = name, .alias_for = kind.substr(1)}
                                       : Tag{name, &find(kind, {})});
  }
  if (!members.empty()) type.is_exact = type.is_complete = upper(type.name) == "CAM";
  return !members.empty();
}

void Types::read_user_type(DataType& type, pugi::xml_node node) {
  const pugi::xml_node members = node.child("Members");
  type.name = attribute(node, "Name");
  if (attribute(node, "Family") == "StringFamily") {
    return make_string(type, members.last_child().attribute("Dimension").as_uint(),
                       xml_.position(node));
  }
  std::set<std::string> hosts;
  for (const pugi::xml_node each : members) hosts.insert(upper(attribute(each, "Target")));
  for (const pugi::xml_node each : members.children("Member")) {
    Tag member = read_tag(each);
    if (each.attribute("Target").empty()) {
      member.is_host = each.attribute("Hidden").as_bool() && hosts.contains(upper(member.name));
      append(type, std::move(member));
      continue;
    }
    const Tag* host = type.members.find(attribute(each, "Target"));
    const std::uint32_t number = each.attribute("BitNumber").as_uint();
    if (host == nullptr || host->type == nullptr || number / 8 >= host->type->size)
      fail(member.position, "no earlier member has this bit");
    if (host->is_host) {
      add_bit(type, std::move(member), *host, number);
    } else {
      member.type = nullptr;
      member.alias_for = fmt::format("{}.{}", host->name, number);
      append(type, std::move(member));
    }
  }
}

/// Its BOOLs share words, each of which lies where its first is declared.
void Types::read_add_on(DataType& type, pugi::xml_node node) {
  type.name = attribute(node, "Name");
  const Tag* host = nullptr;
  std::uint32_t bits = 0;
  const auto add_bool = [&](Tag member) {
    if (bits % kWordBits == 0) host = &append_host(type);
    add_bit(type, std::move(member), *host, bits++ % kWordBits);
  };
  add_bool({"EnableIn"});
  add_bool({"EnableOut"});
  for (const char* list : {"Parameters", "LocalTags"}) {
    for (const pugi::xml_node each : node.child(list)) {
      const std::string_view name = attribute(each, "Name");
      if (attribute(each, "Usage") == "InOut" || name == "EnableIn" || name == "EnableOut")
        continue;
      Tag member = read_tag(each);
      if (member.type == &atomic("BOOL")) {
        add_bool(std::move(member));
      } else {
        append(type, std::move(member));
      }
    }
  }
  type.is_complete = std::string_view(node.name()) != "EncodedData";
}

/// A value shows neither hidden members, nor which word holds a BOOL. Only a module's single array
/// has none of those.
void Types::read_example(DataType& type, pugi::xml_node node) {
  for (const pugi::xml_node each : node) append(type, read_tag(each));
  // What library/logix_process.st keeps between scans.
  static const std::map<std::string, std::vector<std::pair<const char*, const char*>>> states{
      {"LEAD_LAG", {{"__Ran", "BOOL"}, {"__Time", "DINT"}, {"__In", "REAL"}, {"__Out", "REAL"}}},
      {"RAMP_SOAK",
       {{"__Ran", "BOOL"},
        {"__Ended", "BOOL"},
        {"__Time", "DINT"},
        {"__Out", "LREAL"},
        {"__Start", "LREAL"},
        {"__Left", "LREAL"}}}};
  if (rules_ >= Level::k0_8 && states.contains(type.name)) {
    for (const auto& [name, kind] : states.at(type.name)) append(type, {name, &atomic(kind)});
  }
  type.is_complete = false;
  type.is_exact &= node.first_child() == node.last_child() && !node.child("ArrayMember").empty();
}

syntax::TypeSpec Types::spec_of(const DataType& type, Position position) const {
  using syntax::Form;
  if (!type.is(Shape::array)) return {.name = {diagnostics_.keep(checked_name(type)), position}};
  syntax::TypeSpec spec{syntax::TypeForm::array, {"", position}};
  spec.element = std::make_shared<syntax::TypeSpec>(spec_of(*type.element, position));
  for (const std::uint32_t count : type.dimensions) {
    const std::string_view last = diagnostics_.keep(fmt::to_string(count - 1));
    spec.arguments.push_back({Form::range,
                              position,
                              "",
                              {{Form::number, position, "0"}, {Form::number, position, last}}});
  }
  return spec;
}

std::vector<syntax::Declaration> Types::declarations(Aliases& aliases) const {
  const Position position = xml_.position(xml_.root());
  std::vector<syntax::Declaration> all;
  for (const auto& [key, type] : known_) {
    if (type == nullptr || !(type->is(Shape::structure) || type->is(Shape::bits))) continue;
    syntax::TypeSpec spec{syntax::TypeForm::structure, {"", position}};
    spec.packing = type->alignment;
    spec.stated_size = type->size;
    const auto add = [&](const Tag& member) {
      spec.fields.push_back(
          {.names = {{diagnostics_.keep(member.name), position}},
           .type = spec_of(*member.type, position),
           // Another run has another clock, and so has a backup.
           .non_retain = member.is_guest && member.name.starts_with("__") && member.node.empty(),
           .stated_offset = member.offset,
           .stated_bit = member.bit});
    };
    if (type->is(Shape::bits)) {
      const DataType words{
          .shape = Shape::array, .element = &atomic("UDINT"), .dimensions = {type->size / 4}};
      add({std::string(kPackedBits), &words});
    }
    for (const Tag& member : type->members) {
      if (member.type != nullptr && !member.is_host) add(member);
      if (member.type == nullptr)
        aliases.of_members[upper(checked_name(*type) + '.' + member.name)] = member.alias_for;
    }
    if (is_motion_axis(*type)) continue;
    std::ranges::stable_sort(spec.fields, {}, &syntax::Declaration::stated_offset);
    all.push_back({{{diagnostics_.keep(checked_name(*type)), position}}, std::move(spec)});
  }
  return all;
}

}  // namespace vplc::st::logix
