#include "base/number.hpp"
#include "base/suggest.hpp"
#include "st/front/l5x/axes.hpp"
#include "st/front/l5x/operands.hpp"
#include "st/front/l5x/values.hpp"
#include "st/image/tags.hpp"

namespace vplc::st::logix {
namespace {

constexpr int kMostAliases = 16;

std::optional<std::uint32_t> constant_of(const Expression& subscript) {
  if (subscript.form != Form::number) return std::nullopt;
  return parse_number<std::uint32_t>(subscript.text);
}

bool is_fixed(const Expression& path) {
  return path.operands.empty() ||
         (is_fixed(path.operands[0]) &&
          std::ranges::count(path.operands, Form::number, &Expression::form) + 1 ==
              std::ssize(path.operands));
}

}  // namespace

std::string path_of(const Expression& place) {
  if (place.operands.empty()) return std::string(place.text);
  std::string path = path_of(place.operands[0]);
  if (place.form != Form::index) return fmt::format("{}.{}", path, place.text);
  for (std::size_t at = 1; at < place.operands.size(); ++at)
    path += fmt::format("{}{}", at == 1 ? '[' : ',', place.operands[at].text);
  return path + ']';
}

void Operands::fail_type(const Value& value, std::string_view wanted) const {
  if (value.type->is(Shape::unknown)) throw CompileError{};
  fail(here(), "expected {}, but this is {}", wanted, value.type->name);
}

Value Operands::noted(Value value, int uses) {
  if (value.root != nullptr && value.root->is_connected && value.offset && !value.bit) {
    Needs::Part& part = needs_.connected[value.root][path_of(value.code)];
    part = {value.type, part.uses + uses};
  }
  return value;
}

/// With a subscript that varies, the whole counts as used.
Value Operands::noted_in(const Value& whole, Value part) {
  if (part.offset && !part.bit) noted(whole, -1);
  return noted(std::move(part));
}

void Operands::note_range(const Value& first, std::optional<std::uint64_t> bytes) {
  if (project_.rules < Level::k0_9 || first.root == nullptr || !first.root->is_connected ||
      !first.offset)
    return;
  const Tag& tag = *first.root;
  note_parts({name(tag.variable), tag.type, &tag, 0}, *first.offset,
             *first.offset + bytes.value_or(tag.type->size));
}

/// Notes the largest parts that lie in those bytes of the tag.
void Operands::note_parts(const Value& whole, std::uint64_t begin, std::uint64_t end) {
  const DataType& type = *whole.type;
  const std::uint64_t from = whole.offset.value_or(0);
  const std::uint64_t to = from + std::max<std::uint32_t>(type.size, 1);
  if (to <= begin || end <= from) return;
  const bool is_list = type.is(Shape::array) && type.dimensions.size() == 1;
  if ((begin <= from && to <= end) || !(is_list || type.is(Shape::structure)))
    return void(noted(whole));
  for (std::uint32_t at = 0; is_list && at < type.count(); ++at)
    note_parts(element_of(whole, {number(at)}), begin, end);
  for (const Tag& each : type.members) {
    if (each.type != nullptr && !each.is_host) note_parts(member_of(whole, each.name), begin, end);
  }
}

bool Operands::is_open(const Value& array) const {
  return scope_.instance != nullptr && array.type->is(Shape::array) &&
         array.code.form == Form::name;
}

Expression Operands::count_of(const Value& array, std::size_t dimension) {
  if (!is_open(array)) return number(array.type->dimensions[dimension]);
  return code("UPPER_BOUND(_0, _1) + 1",
              {array.code, number(static_cast<std::int64_t>(dimension) + 1)});
}

Value Operands::place(const Expression& path, const Value* owner) {
  Value value = follow(path, owner);
  if (!diagnostics().keeps_marks()) return value;
  const Position start = start_of(path);
  value.code.mark = diagnostics().add_mark(
      {.position = start.place == 0 && start.line < lines_.size() ? lines_[start.line] : here(),
       .path = diagnostics().keep(value.bit ? "" : written_path(path)),
       .also = {value.code.mark}});
  return value;
}

Value Operands::follow(const Expression& path, const Value* owner) {
  if (path.form == Form::name)
    return owner != nullptr ? member_of(*owner, path.text) : root(path.text);
  if (path.form != Form::member && path.form != Form::index && path.form != Form::part)
    fail(here(), "expected a tag");
  const Expression& first = path.operands[0];
  if (first.form == Form::name && first.text.starts_with('\\'))
    return root(fmt::format("Program:{}.{}", first.text.substr(1), path.text));
  if (first.form == Form::name && upper(first.text).starts_with("PROGRAM:"))
    return root(fmt::format("{}.{}", first.text, path.text));
  Value whole = follow(first, owner);
  if (path.form == Form::member) return noted_in(whole, member_of(whole, path.text));
  const DataType& type = *whole.type;
  if (path.form == Form::part) {
    if (!type.is(Shape::integer)) fail_type(whole, "an integer before the bit number");
    const Expression index = path.text.empty() ? path.operands[1] : node(Form::number, path.text);
    return noted_in(whole, bit_of(whole, subscript(index, number(8LL * type.size))));
  }
  if (type.dimensions.size() + 1 != path.operands.size())
    fail_type(whole, fmt::format("an array with {} subscripts", path.operands.size() - 1));
  std::vector<Expression> subscripts;
  subscripts.reserve(type.dimensions.size());
  for (std::size_t at = 0; at < type.dimensions.size(); ++at)
    subscripts.push_back(subscript(path.operands[at + 1], count_of(whole, at)));
  return noted_in(whole, element_of(whole, std::move(subscripts)));
}

bool Operands::is_tag(std::string_view wanted) const {
  const Tags& others =
      scope_.instance != nullptr ? scope_.instance->members : project_.controller.tags;
  return scope_.tags.find(wanted) != nullptr || others.find(wanted) != nullptr;
}

Value Operands::root(std::string_view wanted) {
  const std::string key = upper(wanted);
  if (key == kFirstScan || key == kNegative || key == kZero) {
    static const Tag flag;
    return {name(key), &atomic("BOOL"), &flag};
  }
  const logix::Scope* scope = std::exchange(searched_, &scope_);
  if (const std::size_t dot = key.find('.'); dot != std::string::npos) {
    const std::size_t start = key.find(':') + 1;
    const auto program = project_.programs.find(key.substr(start, dot - start));
    if (program == project_.programs.end() ||
        program->second.tags.find(key.substr(dot + 1)) == nullptr)
      fail(here(), "there is no tag '{}'", wanted);
    scope = &program->second;
    wanted.remove_prefix(dot + 1);
  }
  if (scope->instance != nullptr && scope->instance->members.find(wanted) != nullptr)
    return member_of({name(kInstance), scope->instance}, wanted);
  if (scope->instance == nullptr && scope->tags.find(wanted) == nullptr)
    scope = &project_.controller;
  if (const Tag* tag = scope->tags.find(wanted)) {
    if (tag->type == nullptr) searched_ = scope;
    return place(*tag);
  }
  if (key.starts_with("S:")) refuse(here(), "the flag {} is not supported", key);
  if (key.find(':') != std::string::npos) {
    refuse(here(),
           "the export does not describe the module's tag {}; export the whole project, or give "
           "each member that the code uses an address and a type in the controller's `tags`",
           wanted);
  }
  const std::vector<std::string> names = project_.suggestions.names([&] {
    std::vector<std::string> all;
    for (const Tags* tags :
         {&scope_.tags, scope_.instance != nullptr ? &scope_.instance->members : &scope->tags}) {
      for (const Tag& tag : *tags) all.push_back(tag.name);
    }
    return all;
  });
  fail(here(), "there is no tag '{}'{}", wanted, suggestion(wanted, names));
}

Value Operands::place(const Tag& tag) {
  if (tag.type == nullptr) return aliased(tag, nullptr);
  needs_.used.insert(&tag);
  return noted({name(tag.variable), tag.type, &tag, 0});
}

Value Operands::module(std::string_view wanted) {
  Value found = root(scope_.instance != nullptr ? std::string(wanted) : module_tag(wanted));
  if (found.type->name != "MODULE") fail_type(found, "a module");
  return found;
}

Value Operands::aliased(const Tag& alias, const Value* owner) {
  const logix::Scope* const scope = std::exchange(searched_, &scope_);
  if (aliases_ == kMostAliases) fail(here(), "the alias '{}' leads back to itself", alias.name);
  const NestingGuard guard(aliases_, kMostAliases, here());
  const Expression path = parse_operand(alias.alias_for, here(), Language::ladder);
  if (!is_fixed(path)) fail(here(), "the alias '{}' has a subscript that varies", alias.name);
  searched_ = scope;
  return follow(path, owner);
}

Value Operands::member_of(Value owner, std::string_view wanted) {
  if (!owner.type->is(Shape::structure))
    fail_type(owner, fmt::format("a structure before '.{}'", wanted));
  const Tag* found = owner.type->members.find(wanted);
  if (found == nullptr && owner.type->name == "MESSAGE") {
    refuse(here(),
           "the member {} of a MESSAGE is not supported; give each message its own tag, with "
           "settings that stay as they are",
           wanted);
  }
  if (found == nullptr || found->is_host)
    fail(here(), "{} has no member '{}'", owner.type->name, wanted);
  if (found->type == nullptr) return aliased(*found, &owner);
  owner.code = member(std::move(owner.code), found->name);
  owner.type = found->type;
  if (owner.offset) *owner.offset += found->offset;
  // Within an add-on instruction, each parameter and local tag is a tag of its own.
  if (owner.root == nullptr) std::tie(owner.root, owner.offset) = std::pair(found, 0);
  return owner;
}

Expression Operands::subscript(const Expression& source, const Expression& count) {
  if (source.form == Form::number) {
    const Number index = read_number(source.text, here());
    if (!index.type->is(Shape::integer) || index.integer < 0 || index.integer > INT32_MAX)
      fail(here(), "{} is no subscript", source.text);
    return number(index.integer);
  }
  const Value value = evaluate(source);
  if (!value.type->is(Shape::integer)) fail_type(value, "an integer as a subscript");
  Expression index = convert(value, atomic("DINT"));
  if (subscripts_ == Subscripts::guarded)
    guards_.push_back(code("TO_UDINT(_0) < TO_UDINT(_1)", {index, count}));
  return subscripts_ == Subscripts::held ? held(std::move(index), "DINT") : index;
}

Value Operands::bit_of(Value word, Expression index) {
  const std::uint32_t count = 8 * word.type->size;
  if (const std::optional<std::uint32_t> known = constant_of(index)) {
    if (*known >= count) fail(here(), "{} has only bits 0 to {}", word.type->name, count - 1);
    word.code = node(Form::part, index.text, syntax::nodes(std::move(word.code)));
  } else {
    word.bit = code("LOGIX__INDEX(_0, _1)", {std::move(index), number(count)});
  }
  word.type = &atomic("BOOL");
  return word;
}

Value Operands::element_of(Value array, std::vector<Expression> subscripts) {
  const DataType& type = *array.type;
  std::uint32_t flat = 0;
  for (std::size_t at = 0; at < subscripts.size(); ++at) {
    const std::optional<std::uint32_t> known = constant_of(subscripts[at]);
    if (known >= type.dimensions[at] && !is_open(array))
      fail(here(), "{} has no element {}", type.name, subscripts[at].text);
    if (!known) array.offset.reset();
    flat = flat * type.dimensions[at] + known.value_or(0);
  }
  if (type.is(Shape::bits)) {
    const bool is_known = constant_of(subscripts[0]).has_value();
    array.code =
        code("_0[_1]", {member(std::move(array.code), kPackedBits),
                        is_known ? number(flat / 32) : code("SHR(_0, 5)", {subscripts[0]})});
    array.type = &atomic("UDINT");
    return bit_of(std::move(array),
                  is_known ? number(flat % 32) : code("_0 AND 31", {subscripts[0]}));
  }
  subscripts.insert(subscripts.begin(), std::move(array.code));
  array.code = node(Form::index, "", std::move(subscripts));
  array.type = type.element;
  if (array.offset) *array.offset += flat * type.element->size;
  return array;
}

Value Operands::first_of(Value value) {
  if (!value.type->is(Shape::array)) return value;
  const std::size_t rank = value.type->dimensions.size();
  return element_of(std::move(value), std::vector(rank, number(0)));
}

Expression Operands::address(const Value& value) {
  if (value.root == nullptr) fail(here(), "expected a tag");
  if (value.type->is(Shape::boolean) || value.type->is(Shape::unknown))
    fail_type(value, "a number, an array or a structure");
  if (is_motion_axis(*value.type)) fail_type(value, "a tag that can be copied");
  return code("TO_LINT(ADR(_0))", {value.code});
}

Expression Operands::end_of_tag(const Value& value) {
  const Tag& tag = *value.root;
  if (scope_.instance != nullptr && scope_.tags.find(tag.name) == &tag)
    return name(end_parameter(tag));
  const Expression whole =
      tag.variable.empty() ? member(name(kInstance), tag.name) : name(tag.variable);
  const DataType& type = *tag.type;
  const std::uint32_t size = type.is(Shape::array) ? type.count() * type.element->size : type.size;
  return code("TO_LINT(ADR(_0)) + _1", {whole, number(size)});
}

Expression Operands::read(const Value& value) {
  return value.bit ? code("(SHR(_0, _1) AND 1) <> 0", {value.code, *value.bit}) : value.code;
}

Value Operands::writable(Value target) const {
  if (target.root == nullptr) fail(here(), "expected a tag");
  if (target.root->is_constant()) fail(here(), "'{}' is a constant", target.root->name);
  return target;
}

void Operands::write(const Value& target, Expression value) {
  if (target.bit)
    value = code("LOGIX__WITH_BIT(_0, _1, _2)", {target.code, *target.bit, std::move(value)});
  put(assign(writable(target).code, std::move(value)));
}

}  // namespace vplc::st::logix
