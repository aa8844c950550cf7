#include "st/front/l5x/l5x.hpp"

#include <cstring>

#include "st/embedded.hpp"
#include "st/front/l5x/axes.hpp"
#include "st/front/l5x/drawing.hpp"
#include "st/front/l5x/faults.hpp"
#include "st/front/l5x/messages.hpp"
#include "st/front/l5x/stated_tags.hpp"
#include "st/front/l5x/tasks.hpp"
#include "st/front/l5x/values.hpp"
#include "st/front/text/literals.hpp"
#include "st/front/text/parser.hpp"
#include "st/library/blocks.hpp"
#include "st/library/motion.hpp"
#include "st/prescan.hpp"

namespace vplc::st::logix {
namespace {

bool lies_in(const std::string& part, const std::string& whole) {
  return part == whole || part.starts_with(whole + '.') || part.starts_with(whole + '[');
}

bool overlap(const std::string& one, const std::string& other) {
  return lies_in(one, other) || lies_in(other, one);
}

/// Without its padding.
std::uint64_t bits_in(const DataType& type) {
  if (type.is(Shape::boolean)) return 1;
  if (type.is(Shape::array) && type.size > 0)
    return type.size / type.element->size * bits_in(*type.element);
  if (!type.is(Shape::structure)) return 8ULL * type.size;
  std::uint64_t bits = 0;
  for (const Tag& member : type.members) {
    if (member.type != nullptr && !member.is_host) bits += bits_in(*member.type);
  }
  return bits;
}

class Reader {
 public:
  Reader(const XmlFile& xml, Diagnostics& diagnostics, syntax::Tree& tree, const Dialect& dialect)
      : project_(xml, diagnostics, dialect), diagnostics_(diagnostics), tree_(tree) {}

  Names read(const CompileOptions& options, std::vector<Passage>& passages) {
    const Position start = project_.controller.position;
    if (!options.program_name.empty())
      fail(start, "the tasks of an export decide what runs, so leave out the program's name");
    if (options.dialect.addresses != Addresses::bytes)
      fail(start, "the addresses in `tags` count bytes, so leave out `addresses`");
    skips_unreached_ = !options.dialect.left_out.empty() || has_unreached_errors();
    for (const auto* scopes : {&project_.add_ons, &project_.programs}) {
      for (const auto& [key, scope] : *scopes) lower_routines(scope, passages);
    }
    if (project_.has_fault_routines) tree_.pous.push_back(fault_function(project_));
    Block messages = connect_messages(project_, needs_);
    for (const auto& entry : options.dialect.wired_tags)
      project_.attempt([&] { wire(entry.first, entry.second); });
    std::ranges::move(messages, std::back_inserter(inputs_));
    for (const Tag& tag : project_.controller.tags) warn_of_unwired(tag);
    for (const auto& [key, program] : project_.programs) {
      for (const Tag& tag : program.tags) warn_of_unwired(tag);
    }
    plan_tasks(project_, std::move(inputs_), std::move(outputs_), tree_);
    for (const bool aliases : {true, false}) {
      declare_tags(project_.controller, aliases);
      for (const auto& [key, program] : project_.programs) declare_tags(program, aliases);
    }
    declare_own_variables();
    tree_.types = project_.types.declarations(names_.aliases);
    for (const std::string_view text : {embedded::logix_st, embedded::logix_pid_st})
      parse(text, start);
    const std::string uses = fmt::to_string(fmt::join(project_.uses, " "));
    parse(diagnostics_.keep(paragraphs_in_use(embedded::logix_process_st, uses)), start);
    if (project_.types.has_axes()) tree_.type_names.insert({kLogixMotion, "MC_TOUCHPROBE"});
    return std::move(names_);
  }

 private:
  void parse(std::string_view text, Position position) {
    std::vector<Token> tokens = tokenize(text, position, diagnostics_);
    for (Token& token : tokens) token.position = token.end = position;
    syntax::Parser(std::move(tokens), "", diagnostics_).parse_file(tree_);
  }

  /// Code that nothing can come to needs no support. If vplc refuses any of it, all is left out.
  bool has_unreached_errors() {
    if (project_.rules < Level::k0_8 || !project_.has_reach) return false;
    bool has_any = false;
    for (const auto* scopes : {&project_.add_ons, &project_.programs}) {
      for (const auto& [name, scope] : *scopes) {
        for (const auto& [key, routine] : scope.routines) {
          if (routine.is_reached()) continue;
          std::optional<CompileError> error;
          Needs needs;
          project_.trial = &error;
          Lowering(project_, scope, routine, Pass::scan, needs).lower();
          project_.trial = nullptr;
          if (!error) continue;
          has_any = true;
          diagnostics_.warn(routine.position,
                            "nothing calls this, so it is left out, though " +
                                error->message.substr(0, error->message.find(';')));
        }
      }
    }
    project_.uses.clear();
    return has_any;
  }

  void lower_routines(const Scope& scope, std::vector<Passage>& passages) {
    for (const auto& [key, routine] : scope.routines) {
      if (skips_unreached_ && !routine.is_reached()) continue;
      std::vector passes{Pass::scan, Pass::prescan};
      if (routine.handles_faults) (routine.runs ? passes.emplace_back() : passes[0]) = Pass::fault;
      for (const Pass pass : passes)
        tree_.pous.push_back(Lowering(project_, scope, routine, pass, needs_).lower());
      passages.push_back({"", routine.position, true});
      if (!routine.rungs.empty()) passages.back().diagrams.push_back(draw(routine, project_));
      std::string_view rest = routine.text;
      for (const Position line : routine.lines) {
        passages.push_back({std::string(rest.substr(0, rest.find('\n'))), line});
        rest.remove_prefix(std::min(passages.back().text.size() + 1, rest.size()));
      }
    }
  }

  syntax::Declaration& declare(std::string_view name, const DataType& type, Position position) {
    return tree_.globals.emplace_back(
        syntax::Declaration{.names = {{diagnostics_.keep(name), position}},
                            .type = project_.types.spec_of(type, position),
                            .section = Section::global,
                            .list = "Controller"});
  }

  void declare_tags(const Scope& scope, bool aliases) {
    for (const Tag& tag : scope.tags) {
      if (aliases != (tag.type == nullptr)) continue;
      project_.attempt([&] {
        if (tag.type != nullptr) return declare_tag(scope, tag);
        if (is_of_undescribed_module(tag)) return;
        const Value target = Operands(project_, scope, tag.position, needs_).place(tag);
        names_.aliases.of_tags.push_back(
            {tag.variable, scope.name + '/' + tag.name, path_of(target.code)});
      });
    }
  }

  /// Such an alias is refused only where code uses it.
  [[nodiscard]] bool is_of_undescribed_module(const Tag& alias) const {
    const std::string base = alias.alias_for.substr(0, alias.alias_for.find_first_of(".["));
    return project_.rules >= Level::k0_8 && base.find(':') != std::string::npos &&
           !upper(base).starts_with("PROGRAM:") && project_.controller.tags.find(base) == nullptr;
  }

  void declare_tag(const Scope& scope, const Tag& tag) {
    const bool is_module = tag.type->name == "MODULE";
    if (is_module && !needs_.used.contains(&tag)) return;
    syntax::Declaration& declared = declare(tag.variable, *tag.type, tag.position);
    declared.list = diagnostics_.keep(scope.name);
    declared.constant = tag.is_constant();
    declared.retained = !declared.constant && !is_module && !tag.is_transient;
    if (is_motion_axis(*tag.type)) {
      Coder coder(diagnostics_, tag.position);
      declared.initial = settings_of(tag, coder);
      return;
    }
    if (tag.type->name == "MOTION_GROUP" && project_.types.has_axes()) return;
    if (bytes_ > kMaxImageBytes) return;
    bytes_ += tag.type->size;
    if (bytes_ > kMaxImageBytes)
      refuse(tag.position, "the tags exceed the limit of {} bytes", kMaxImageBytes);
    declared.stated_bytes = diagnostics_.keep(saved_value(tag));
  }

  bool is_wired(const Tag& tag, const std::string& path, const DataType& type) {
    std::uint64_t bits = 0;
    for (const auto& [other, own] : wired_[&tag]) {
      if (overlap(path, other)) bits += own;
    }
    return bits >= (type.name == "MODULE" ? 1 : bits_in(type));
  }

  /// Such an input keeps the value that the export saved, which may be that a guard is closed.
  void warn_of_unwired(const Tag& tag) {
    if (!needs_.connected.contains(&tag) || tag.name.ends_with(":C")) return;
    for (const auto& [path, part] : needs_.connected[&tag]) {
      if (part.uses <= 0 || is_wired(tag, path, *part.type)) continue;
      diagnostics_.warn_of_unwired(tag.position, path, no_coupler_reaches);
      if (is_input(tag, path)) diagnostics_.note_unwired(path);
    }
  }

  /// Whether something else than this controller gives that part of a connected tag its value.
  [[nodiscard]] bool is_input(const Tag& tag, const std::string& path) const {
    if (tag.type->name == "MODULE" || path.ends_with(":Message.Request")) return false;
    if (tag.node.empty()) return !upper(tag.name.substr(tag.name.rfind(':') + 1)).starts_with('O');
    // Only a safety task writes the outputs of a safety connection, and none runs here.
    const bool is_of_safety =
        project_.rules >= Level::k0_9 && attribute(tag.node.parent(), "Type").starts_with("Safety");
    return is_of_safety || std::string_view(tag.node.name()) != "OutputTag";
  }

  static std::string no_coupler_reaches(std::span<const std::string> parts) {
    constexpr std::size_t kMostShown = 8;
    return fmt::format("no coupler reaches '{}'{}; give {} an address in the controller's `tags`",
                       fmt::join(parts.first(std::min(parts.size(), kMostShown)), "', '"),
                       parts.size() > kMostShown ? " and others" : "",
                       parts.size() == 1 ? "it" : "each");
  }

  void declare_own_variables() {
    const Position start = project_.controller.position;
    declare(kFirstScan, atomic("BOOL"), start);
    if (project_.holds_tasks) declare(kLogixHolds, atomic("DINT"), start);
    if (project_.has_fault_routines && project_.rules >= Level::k0_9)
      declare(kLogixFaulted, atomic("BOOL"), start);
    if (project_.reads_flags) {
      for (const std::string_view flag : {kNegative, kZero}) declare(flag, atomic("BOOL"), start);
    }
    for (const Tag& tag : project_.own_tags) declare(tag.variable, *tag.type, start);
    for (const auto& [text, tag] : needs_.strings) {
      const auto length = static_cast<std::uint32_t>(text.size());
      std::string bytes = std::string(sizeof length, '\0') + text;
      std::memcpy(bytes.data(), &length, sizeof length);
      syntax::Declaration& declared = declare(tag.variable, *tag.type, start);
      declared.constant = true;
      declared.stated_bytes = diagnostics_.keep(bytes);
    }
  }

  /// Two that overlap would undo each other, and a force could hold only one.
  void claim(const Value& tag, const std::string& path, Position position) {
    for (const auto& [other, bits] : wired_[tag.root]) {
      if (overlap(path, other)) fail(position, "{} has been given an address already", other);
    }
    wired_[tag.root].emplace(path, bits_in(*tag.type));
  }

  void claim(const Location& location, std::uint32_t size, Position position) {
    const std::uint64_t area = location.area == Area::input ? 0 : 1ULL << 32U;
    const std::uint64_t first = area + 8ULL * location.offset + location.bit.value_or(0);
    const std::uint64_t end = first + (location.bit ? 1 : 8 * size);
    const auto next = addresses_.lower_bound(end);
    if (next != addresses_.begin() && std::prev(next)->second > first)
      fail(position, "this overlaps the address of another tag");
    addresses_[first] = end;
  }

  /// False unless it names a member of an axis's Drive.
  bool wire_drive(const std::string& name, const std::string& address, Position position) {
    constexpr std::string_view kDrive = ".DRIVE.";
    const std::size_t end = upper(name).find(kDrive);
    const Tag* axis = project_.controller.tags.find(name.substr(0, end));
    if (end == std::string::npos || axis == nullptr || axis->type == nullptr ||
        !is_motion_axis(*axis->type))
      return false;
    const std::string member = name.substr(end + kDrive.size());
    const DataType& type = drive_member(member, position);
    if (upper(member) == "CONTROLWORD" && project_.actual_masters.contains(axis)) {
      project_.attempt([&] {
        refuse(
            project_.actual_masters.at(axis),
            "following the Actual position of {}, which has a drive, is not supported; follow its "
            "Command position",
            axis->name);
      });
    }
    claim(read_location(address, position, Addresses::bytes), type.size, position);
    parse(diagnostics_.keep(fmt::format("VAR_CONFIG {}.Drive.{} AT {} : {}; END_VAR",
                                        axis->variable, member, address,
                                        type.name == "UINT"    ? "WORD"
                                        : type.name == "USINT" ? "BYTE"
                                                               : type.name)),
          position);
    return true;
  }

  void wire(const std::string& name, const std::string& value) {
    const Position position = position_of(project_, name, value);
    const Wiring wiring(value);
    const std::string address = project_.rules < Level::k0_8 ? upper(value) : wiring.address;
    if (wire_drive(name, address, position)) return;
    Needs unused;  // An entry that only states a type is no use of its tag.
    Operands operands(project_, project_.controller, position, address.empty() ? unused : needs_);
    const Value tag =
        operands.writable(operands.place(parse_operand(name, position, Language::ladder)));
    if (!tag.offset || tag.bit) fail(position, "expected a tag whose subscripts are numbers");
    if (project_.rules >= Level::k0_8 && !wiring.type.empty()) {
      if (wiring.type != upper(tag.type->name)) {
        fail(position, "expected an address such as %IX0.3 or %QB2, or this tag's type, {}",
             tag.type->name);
      }
      if (address.empty() && tag.root->node.empty()) return;
    }
    if (!tag.type->is_exact) {
      fail(position, "the export does not give the bytes of {}; give its members addresses",
           tag.type->name);
    }
    if (!address.starts_with("%I") && !address.starts_with("%Q"))
      fail(position, "expected an address such as %IX0.3 or %QB2");
    const Location location = read_location(address, position, Addresses::bytes);
    if (location.bit.has_value() != tag.type->is(Shape::boolean))
      fail(position, "a BOOL, and only a BOOL, takes the address of a bit");
    claim(location, tag.type->size, position);
    claim(tag, path_of(tag.code), position);
    names_.wired.push_back({path_of(tag.code), address});
    declare(address, *tag.type, position).location = {diagnostics_.keep(address), position};
    const Expression located = operands.name(address);
    if (address[1] == 'I') {
      inputs_.push_back(operands.assign(tag.code, located));
    } else {
      outputs_.push_back(operands.assign(located, tag.code));
    }
  }

  Project project_;
  Diagnostics& diagnostics_;
  syntax::Tree& tree_;
  Needs needs_;
  Names names_;
  bool skips_unreached_ = false;
  std::uint64_t bytes_ = 0;
  /// The parts of each tag that have an address, with the number of their bits.
  std::map<const Tag*, std::map<std::string, std::uint64_t>> wired_;
  /// By its first bit, the end of each address that has a tag. The outputs follow the inputs.
  std::map<std::uint64_t, std::uint64_t> addresses_;
  Block inputs_;
  Block outputs_;
};

}  // namespace

bool is_export(std::string_view text) {
  constexpr std::size_t kHeadBytes = 1U << 16;
  return is_xml(text) &&
         text.substr(0, kHeadBytes).find("<RSLogix5000Content") != std::string_view::npos;
}

Names read_export(std::string_view text, const CompileOptions& options, Diagnostics& diagnostics,
                  syntax::Tree& tree, std::vector<Passage>& passages) {
  Names names;
  diagnostics.attempt([&] {
    const XmlFile xml(text, 0);
    names = Reader(xml, diagnostics, tree, options.dialect).read(options, passages);
  });
  return names;
}

}  // namespace vplc::st::logix
