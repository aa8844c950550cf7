#include <algorithm>
#include <array>
#include <map>

#include "st/front/sfc/units.hpp"
#include "st/front/text/parser.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/library/motion.hpp"
#include "st/limits.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::syntax {

void Parser::parse_top_level(Tree& tree) {
  if (accept("PROGRAM")) {
    tree.pous.push_back(parse_pou(PouKind::program, "END_PROGRAM"));
  } else if (accept("FUNCTION")) {
    tree.pous.push_back(parse_pou(PouKind::function, "END_FUNCTION"));
  } else if (accept("FUNCTION_BLOCK")) {
    tree.pous.push_back(parse_pou(PouKind::block, "END_FUNCTION_BLOCK"));
  } else if (at_heading({"INTERFACE"})) {
    take();
    tree.pous.push_back(parse_pou(PouKind::interface, "END_INTERFACE"));
  } else if (at_member()) {
    if (!saw_pou_ || tree.pous.empty()) {
      fail(peek().position, "put this {} in the file of its block, after that", upper(peek().text));
    }
    parse_members(tree.pous.back());
  } else if (at("VAR_CONFIG")) {
    parse_wires(tree);
  } else if (at("TYPE")) {
    const PackingScope scope(*this);
    Declaration qualifiers;
    take_attributes(qualifiers);
    take();
    parse_modifiers();
    parse_declarations(qualifiers, "END_TYPE", tree.types);
  } else if (accept("CONFIGURATION")) {
    parse_configuration(tree);
  } else if (at("VAR_GLOBAL")) {
    parse_section(tree.globals);
  } else if (!accept(";")) {
    refuse_unsupported();
    const bool is_code = at_any({"VAR", "VAR_INPUT", "IF", "CASE", "FOR", "WHILE"}) ||
                         at("VAR", 1) || at("VAR_INPUT", 1) || at(":=", 1) || at("(", 1) ||
                         at(".", 1);
    if (next_ == 0 && is_code && !at("IE_VER")) fail_unsupported(peek().position, "(BODY)");
    fail_expecting("PROGRAM, FUNCTION, FUNCTION_BLOCK, TYPE, VAR_GLOBAL or CONFIGURATION");
  }
}

/// They are not reserved, so one counts only before a name that starts no statement.
Modifiers Parser::parse_modifiers() {
  Modifiers modifiers;
  const auto follows = [this](std::string_view sign) { return at(sign, 2); };
  while (at_any({"PUBLIC", "PRIVATE", "PROTECTED", "INTERNAL", "FINAL", "ABSTRACT", "OVERRIDE"}) &&
         peek(1).kind == TokenKind::name &&
         std::ranges::none_of(std::array{":=", "(", "[", ".", "^"}, follows)) {
    if (at("PRIVATE")) modifiers.access = Access::owner;
    if (at("PROTECTED")) modifiers.access = Access::descendants;
    modifiers.is_abstract |= at("ABSTRACT");
    modifiers.is_final |= at("FINAL");
    take();
  }
  return modifiers;
}

Pou Parser::parse_pou(PouKind kind, std::string_view closing) {
  saw_pou_ = true;
  const bool called_after_init = tokens_[next_ - 1].attributes.after_init;
  Pou pou{.kind = kind, .modifiers = parse_modifiers(), .called_after_init = called_after_init};
  pou.name = expect_name();
  parse_ancestors(pou);
  if (kind == PouKind::function && accept(":")) pou.result = {{pou.name}, parse_type()};
  accept(";");
  while (parse_section(pou.variables)) accept(";");
  // A survey leaves a first statement to parse_block, so as to keep the unit.
  const bool is_left =
      diagnostics_.findings() != nullptr && !upper(peek().text).starts_with("VAR_");
  if (!at_step() && !at_transition() && !is_left) refuse_unsupported();
  refuse_misspelt_section();
  parse_members(pou);
  saw_eno_ = false;
  if (!at_step() && !at_transition()) {
    pou.body = parse_block();
  } else if (!diagnostics_.attempt([&] { parse_chart(pou); })) {
    while (!at(closing) && (at_member() || !at_top_level())) take();
  }
  pou.mentions_eno = saw_eno_;
  declare_made_variables(pou);
  parse_members(pou);
  sfc::adopt_charts(pou, diagnostics_);
  // The editors of CODESYS and TwinCAT show no closing keyword. Where an earlier unit has one, the
  // file has more likely been cut short.
  if (accept_end(closing)) {
    saw_closing_ = true;
  } else if (saw_closing_ || !at_top_level()) {
    expect(closing);
  }
  return pou;
}

bool Parser::parse_section(std::vector<Declaration>& into) {
  static const std::map<std::string, Section> sections{{"VAR", Section::plain},
                                                       {"VAR_INPUT", Section::input},
                                                       {"VAR_OUTPUT", Section::output},
                                                       {"VAR_IN_OUT", Section::in_out},
                                                       {"VAR_TEMP", Section::temporary},
                                                       {"VAR_GLOBAL", Section::global},
                                                       {"VAR_EXTERNAL", Section::external}};
  const auto section = sections.find(upper(peek().text));
  const bool is_static = at("VAR_STAT") && at_stray_name();
  const bool of_instance = at("VAR_INST") && at_stray_name();
  if (section == sections.end() && !is_static && !of_instance) return false;
  Declaration qualifiers{.section = is_static ? Section::global : Section::plain,
                         .list = list_,
                         .is_static = is_static,
                         .of_instance = of_instance};
  if (section != sections.end()) qualifiers.section = section->second;
  take_attributes(qualifiers);
  take();
  while (true) {
    parse_modifiers();
    if (accept("CONSTANT")) {
      qualifiers.constant = true;
    } else if (accept("RETAIN") || accept("PERSISTENT")) {
      qualifiers.retained = true;
    } else if (accept("NON_RETAIN")) {
      qualifiers.non_retain = true;
    } else {
      break;
    }
  }
  parse_declarations(qualifiers, "END_VAR", into);
  return true;
}

void Parser::parse_declarations(const Declaration& qualifiers, std::string_view closing,
                                std::vector<Declaration>& into) {
  while (!accept_end(closing)) {
    if (accept(";")) continue;
    const bool named = peek().kind == TokenKind::name || at(":", 1) || at("AT");
    if (!named || at(":=", 1) || at_top_level()) fail_expecting(closing);
    const std::size_t start = next_;
    const bool parsed = diagnostics_.attempt([&] {
      if (qualifiers.section == Section::global && qualifiers.retained &&
          (at(".", 1) || at("[", 1)))
        return parse_persistent_path();
      const PackingScope scope(*this);
      into.push_back(parse_declaration(qualifiers));
      if (into.back().type.form != TypeForm::structure && !at("END_TYPE")) expect(";");
    });
    if (parsed) continue;
    for (std::size_t name = start; name <= next_ && diagnostics_.findings() != nullptr; name += 2) {
      diagnostics_.findings()->lose(tokens_[name].text);
      if (name + 1 >= tokens_.size() || tokens_[name + 1].text != ",") break;
    }
    if (next_ == start) take();
    skip_past_semicolon();
  }
}

void Parser::take_attributes(Declaration& declaration) {
  const Attributes& given = peek().attributes;
  if (given.renewed)
    diagnostics_.note_change(peek().position, "'init_on_onlchange' now takes effect");
  if (given.retained && !declaration.retained)
    diagnostics_.note_change(peek().position, "its attribute now makes this retained");
  declaration.retained |= given.retained;
  declaration.renewed |= given.renewed;
  declaration.prints_names |= given.prints_names;
  declaration.qualified_only |= given.qualified_only;
  declaration.is_strict |= given.is_strict;
}

void Parser::parse_persistent_path() {
  Wire line{parse_postfix()};
  expect(":");
  line.declaration.type = parse_type();
  if (accept(":=")) line.declaration.initial = parse_initial_value();
  expect(";");
  persistent_paths_.push_back(std::move(line));
}

void Parser::parse_location(Declaration& declaration) {
  if (declaration.location || declaration.open_area || !accept("AT")) return;
  if (peek().kind != TokenKind::address) fail_expecting("an address such as %IX0.0");
  declaration.location = {peek().text, peek().position};
  const bool is_area = at_any({"%I", "%Q", "%M"});
  take();
  if (is_area && accept("*")) declaration.open_area.swap(declaration.location);
}

Declaration Parser::parse_declaration(Declaration declaration) {
  take_attributes(declaration);
  if (at("AT") && peek(1).kind == TokenKind::address) {
    declaration.names.push_back({peek(1).text, peek(1).position});
  } else {
    do {
      declaration.names.push_back(expect_name());
    } while (accept(","));
  }
  parse_location(declaration);
  const Name base = accept("EXTENDS") ? parse_type_name() : Name{};
  refuse_unsupported();
  expect(":");
  declaration.type = parse_type();
  if (!base.text.empty()) {
    if (declaration.type.form != TypeForm::structure) fail(base.position, "expected a STRUCT");
    declaration.type.name = base;
  }
  // Version 4 of OpenPLC's editor puts it here.
  if (!at(":", 2) && declaration.type.form != TypeForm::structure) parse_location(declaration);
  if (accept("R_EDGE")) declaration.edge = Edge::rising;
  if (accept("F_EDGE")) declaration.edge = Edge::falling;
  if (at("REF") && at("=", 1)) {
    next_ += 2;
  } else if (!accept(":=")) {
    return declaration;
  }
  if (declaration.type.form == TypeForm::array && !at("[") && peek().kind != TokenKind::name) {
    // Older tools write an array's values without brackets.
    declaration.initial = {Form::array_value, peek().position};
    do {
      declaration.initial->operands.push_back(parse_array_item());
    } while (accept(","));
  } else {
    declaration.initial = parse_initial_value();
  }
  return declaration;
}

TypeSpec Parser::parse_type() {
  const NestingGuard guard(block_depth_, kMaxNesting, peek().position);
  const PackingScope scope(*this);
  TypeSpec type{.name = {"", peek().position}};
  refuse_unsupported();
  if (accept("ARRAY")) {
    type.form = TypeForm::array;
    expect("[");
    if (at("]")) fail_expecting("a range such as 1..10");
    type.arguments = parse_list(&Parser::parse_range, "]");
    expect("OF");
    type.element = std::make_shared<TypeSpec>(parse_type());
  } else if (accept("STRUCT")) {
    type.form = TypeForm::structure;
    if (packed_by_) {
      type.packing = tokens_[*packed_by_].attributes.packing;
      used_packings_.insert(*packed_by_);
    }
    parse_declarations({}, "END_STRUCT", type.fields);
  } else if (at("REF_TO") || (at_any({"POINTER", "REFERENCE"}) && at("TO", 1))) {
    type.form = at("REFERENCE") ? TypeForm::reference : TypeForm::pointer;
    take();
    accept("TO");
    type.element = std::make_shared<TypeSpec>(parse_type());
  } else if (accept("(")) {
    type.form = TypeForm::enumeration;
    type.arguments = parse_list(&Parser::parse_argument, ")");
    if (peek().kind == TokenKind::name && !at(":", 1)) type.name = expect_name();
  } else {
    parse_named_type(type);
  }
  return type;
}

Name Parser::parse_type_name() {
  if (peek().kind != TokenKind::name) fail_expecting("a type");
  if (at(".", 1)) {
    if (const std::string library = upper(peek().text); is_motion_library(library)) {
      type_names_.insert(library);
    } else if (!is_standard_library(library)) {
      if (diagnostics_.findings() == nullptr) type_names_.insert(kOfUnknownLibrary);
      // The whole path is the name, which nothing can declare. The checker refuses it, unless
      // nothing uses the unit that it is in.
      const Name first = expect_name();
      std::string path(first.text);
      while (accept(".")) path += fmt::format(".{}", expect_name().text);
      return {diagnostics_.keep(path), first.position};
    }
    take();
    take();
  }
  type_names_.insert(upper(peek().text));
  return expect_name();
}

void Parser::parse_named_type(TypeSpec& type) {
  const bool is_string = at_any({"STRING", "WSTRING"});
  type.name = parse_type_name();
  if (is_string && at_any({"(", "["})) {
    const std::string_view closing = take().text == "(" ? ")" : "]";
    type.form = TypeForm::string;
    type.arguments.push_back(parse_expression());
    expect(closing);
  } else if (accept("(")) {
    const bool enumerated = at(":=", 1) || at(",", 1);
    type.form = enumerated ? TypeForm::enumeration : TypeForm::subrange;
    type.arguments = parse_list(&Parser::parse_type_argument, ")");
  } else if (at("[") && at("(", 1)) {
    take();
    type.form = TypeForm::instances;
    type.arguments = parse_list(&Parser::parse_argument_list, "]");
  }
}

void Parser::parse_wires(Tree& tree) {
  expect("VAR_CONFIG");
  while (!accept_end("END_VAR")) {
    if (accept(";")) continue;
    Expression path = parse_postfix();
    if (!at("AT") || peek(1).kind != TokenKind::address)
      fail_unsupported(path.position, "(CONFIG)");
    Declaration declaration = parse_declaration({.section = Section::global});
    if (!declaration.location) fail(path.position, "expected a whole address, such as %IX0.0");
    if (declaration.initial) fail_unsupported(declaration.initial->position, "(CONFIG)");
    expect(";");
    tree.wires.push_back({std::move(path), std::move(declaration)});
  }
}

/// Resources only group things: the whole configuration runs on one controller.
void Parser::parse_configuration(Tree& tree) {
  Configuration configuration{expect_name()};
  std::size_t resource = 0;
  while (!accept("END_CONFIGURATION")) {
    if (at("VAR_GLOBAL")) {
      parse_section(tree.globals);
    } else if (at("VAR_CONFIG")) {
      parse_wires(tree);
    } else if (accept("RESOURCE")) {
      ++resource;
      expect_name();
      expect("ON");
      expect_name();
    } else if (accept("TASK")) {
      Task& task =
          configuration.tasks.emplace_back(Task{.name = expect_name(), .resource = resource});
      expect("(");
      task.settings = parse_list(&Parser::parse_argument, ")");
    } else if (accept("PROGRAM")) {
      configuration.instances.push_back(parse_instance());
      configuration.instances.back().resource = resource;
    } else if (!accept("END_RESOURCE") && !accept(";")) {
      refuse_unsupported();
      fail_expecting("VAR_GLOBAL, RESOURCE, TASK, PROGRAM or END_CONFIGURATION");
    }
  }
  tree.configurations.push_back(std::move(configuration));
}

ProgramInstance Parser::parse_instance() {
  ProgramInstance instance;
  instance.retained = accept("RETAIN");
  accept("NON_RETAIN");
  instance.name = expect_name();
  if (accept("WITH")) instance.task = expect_name();
  expect(":");
  instance.program = expect_name();
  if (accept("(")) instance.connections = parse_list(&Parser::parse_argument, ")");
  return instance;
}

}  // namespace vplc::st::syntax
