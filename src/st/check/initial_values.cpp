#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "base/number.hpp"
#include "base/suggest.hpp"
#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/image/tags.hpp"
#include "st/limits.hpp"

namespace vplc::st {

namespace {

using syntax::Form;

/// Whether this initial value of a pointer, reference or interface is left to code.
bool is_late(const Type& type, const syntax::Expression& value) {
  if (!type.is(Kind::pointer) || value.form == Form::number) return false;
  const std::string word = upper(value.text);
  if (type.binding != Binding::raw) return word != "NULL";
  return value.form == Form::call ? word == "REF" || word == "ADR" : word == "THIS";
}

}  // namespace

Expression Checker::folded(const syntax::Expression& source, const Type& type) {
  Expression value = expression(source, &type);
  if (const std::optional<Bytes> bytes = constant_bytes(value)) {
    value = make_constant(*value.type, load(*value.type, *bytes), source.position);
  }
  note_text_use(value, type);
  return convert(std::move(value), type);
}

Constant Checker::require_constant(Expression value, Position position) const {
  if (value.op == Op::address)
    fail(position,
         "REF as an initial value is not supported here; give it where a variable is declared");
  if (dialect_.rules >= Level::k0_8) value = worked_out(std::move(value));
  if (!value.is_constant()) fail(position, "this must be a constant");
  return std::move(value.value);
}

std::optional<Integer> Checker::exact_value(const syntax::Expression& source, const Type& type) {
  if (source.form != Form::binary ||
      (source.text != "+" && source.text != "-" && source.text != "*")) {
    const Expression value = worked_out(expression(source, &type));
    return value.is_constant() ? std::optional(value.value.integer) : std::nullopt;
  }
  const std::optional<Integer> left = exact_value(source.operands[0], type);
  const std::optional<Integer> right = exact_value(source.operands[1], type);
  Integer result = 0;
  if (!left || !right ||
      (source.text == "*"   ? __builtin_mul_overflow(*left, *right, &result)
       : source.text == "+" ? __builtin_add_overflow(*left, *right, &result)
                            : __builtin_sub_overflow(*left, *right, &result)))
    return std::nullopt;
  return result;
}

void Checker::require_exact(const Type& type, const syntax::Expression& value) {
  if (!has_codesys_corners(value.position) || !type.is_integer() || value.form != Form::binary)
    return;
  const std::optional<Integer> narrow = exact_value(value, type);
  if (!narrow || type.holds(*narrow)) return;
  // The shift in a mask such as SHL(1, 32) - 1 keeps its bits.
  const std::optional<Integer> exact = exact_value(value, elementary("LINT"));
  if (exact && !type.holds(*exact)) {
    fail(
        value.position,
        "this is {0}, which {1} cannot hold, and CODESYS does not wrap a constant; give it a wider "
        "type, or put the value in TO_{1}()",
        *exact, type.name);
  }
}

bool Checker::sets_property(const Type& type, const syntax::Expression& item) {
  if (given_ || dialect_.rules < Level::k0_8 || !type.is(Kind::block)) return false;
  const auto& members = definition_of(*type.pou).members;
  const auto setter = members.find(key_of(item.text, syntax::Role::setter));
  if (setter == members.end()) return false;
  if (starts_late_ == nullptr)
    fail(item.position, "a property can be set only where a variable is declared");
  // This refuses a value that is not known when the instance is set up.
  const Variable& parameter =
      complete(*routine_of(*setter->second.origin, setter->second).variables.begin());
  make_initial(*parameter.type, item.operands[0]);
  starts_late_->starts_late = true;
  late_values_.insert(&item);
  return true;
}

Constant Checker::constant_of(const syntax::Expression& source, const Type& type) {
  return require_constant(folded(source, type), source.position);
}

/// A lasting variable starts when the program is loaded. That is before retained values return and
/// inputs come, and after the declaration of an instance has set its inputs, unlike in CODESYS.
bool Checker::can_start_from(const Expression& value) const {
  const bool is_lasting = starts_late_->storage != Storage::local;
  if (value.has_call || value.op == Op::address) return false;
  if (starts_late_->storage == Storage::global && scope_ != nullptr) return false;  // A VAR_STAT.
  if (is_lasting && (value.op == Op::dereference || value.op == Op::self)) return false;
  if (const Variable* source = value.variable; source != nullptr && is_lasting) {
    const bool is_own =
        source->storage == Storage::member && scope_ != nullptr && scope_->kind == PouKind::program;
    const bool is_global =
        source->storage == Storage::global && module_.globals.find(source->name) == source;
    if (source->retained ||
        (value.op == Op::variable && !is_own && !is_global && !source->constant))
      return false;
  }
  return std::ranges::all_of(value.operands,
                             [&](const Expression& each) { return can_start_from(each); });
}

Bytes Checker::make_initial(const Type& type, const syntax::Expression& value) {
  initial_bytes_ += type.size;
  if (initial_bytes_ > kMaxInitialValueBytes) {
    fail(value.position, "initial values exceed the limit of {} bytes", kMaxInitialValueBytes);
  }
  Bytes bytes = initial_bytes(type);
  write_value(type, value, bytes);
  return bytes;
}

void Checker::write_given(const Type& type, const syntax::Expression& value, ByteSpan bytes,
                          OtherConstants constants) {
  given_ = constants;
  write_value(type, value, bytes);
}

Constant Checker::given_value(const Type& type, const syntax::Expression& value) {
  // A date's 2024-01-05 must not pass as arithmetic.
  if (value.form == Form::binary || value.form == Form::call)
    fail(value.position, "this is not a single value of type {}", type.name);
  const bool is_negative = value.form == Form::unary && value.text == "-";
  const syntax::Expression& digits = is_negative ? value.operands[0] : value;
  if (type.is(Kind::real) && type.size == sizeof(float) && digits.form == Form::number) {
    // By way of an LREAL it would be rounded twice.
    if (const std::optional<float> real = parse_number<float>(digits.text))
      return {.real = is_negative ? -*real : *real};
  }
  const Expression source = expression(value, &type);
  if (source.is_constant() && source.type->is_integer()) {
    const bool is_restored = given_ == OtherConstants::pass_over;
    if (type.is_subrange() && is_restored && source.type == &type.root()) return source.value;
    if (type.is_time() && is_restored && source.type == &elementary("LINT")) return source.value;
    if (is_restored && type.negative == Negative::wraps && source.value.integer < 0 &&
        source.value.integer >= INT16_MIN)
      return {wrap(source.value.integer, type)};
    const Type& number = type.is(Kind::enumeration) ? *type.element : type;
    if (number.is_integer() && !number.holds(source.value.integer)) {
      fail(value.position, "{} is outside the range of {}, {}..{}", source.value.integer, type.name,
           number.low, number.high);
    }
    // A program can give an enumeration a number that has no name. Backups up to 0.4.0 have it
    // plain.
    if (type.is(Kind::enumeration) && (!source.type->is_untyped() || is_restored))
      return source.value;
  }
  Constant result = constant_of(value, type);
  // A backup has what follows a string's closing zero too.
  if (given_ == OtherConstants::pass_over && type.is(Kind::string) && value.form == Form::string &&
      source.type->character_size() == type.character_size())
    result.bytes = read_string(value.text, value.position);
  if (type.is(Kind::string) && result.bytes.size() > type.size - type.character_size())
    fail(value.position, "this is too long for {}", type.name);
  return result;
}

void Checker::check_given_constant(const Variable& field, const syntax::Expression& item) {
  if (given_ == OtherConstants::pass_over) return;
  Bytes bytes = initial_bytes(field);
  write_value(*field.type, item.operands[0], bytes);
  if (bytes != initial_bytes(field)) fail(item.position, "{} is a constant", field.name);
}

bool Checker::awaits_fb_init(const Type& type) {
  if (given_ || !type.is(Kind::block)) return false;
  const auto& members = definition_of(*type.pou).members;
  const auto follows_init = [](const auto& member) {
    return member.second.source->called_after_init;
  };
  // Such a method of a member runs before code gives the values that its owner's instance declares.
  return members.contains("FB_INIT") &&
         (initialised_ == starts_late_ || std::ranges::none_of(members, follows_init));
}

void Checker::write_value(const Type& type, const syntax::Expression& value, ByteSpan bytes) {
  if (gaps_ && gaps_->is_open(type)) return gaps_->study(type, value);
  if (value.form == Form::array_value && given_ && is_packed(type)) {
    Bytes flags(std::size_t{8} * type.size);
    for (std::size_t at = 0; at < flags.size(); ++at) flags[at] = has_bit(bytes[at / 8], at % 8);
    const Type list{.kind = Kind::array,
                    .name = type.name,
                    .size = 8 * type.size,
                    .high = 8 * type.size - 1,
                    .element = &elementary("BOOL")};
    write_value(list, value, flags);
    for (std::size_t at = 0; at < flags.size(); ++at)
      bytes[at / 8] = with_flag(bytes[at / 8], bit_mask(at % 8), flags[at] != 0);
    return;
  }
  if (value.form == Form::array_value) {
    if (!type.is(Kind::array)) fail(value.position, "expected {}, but this is an array", type.name);
    ByteSpan rest = bytes.first(type.size);
    write_elements(type, value.operands, 0, rest);
    const Type& element = *type.element;
    if (!given_ && !rest.empty() && tool_at(value.position) == Tool::codesys &&
        element.is_number() && initial_bytes(element) != Bytes(element.size)) {
      fail(value.position,
           "CODESYS fills the rest with 0, whatever {} starts at; list every element",
           element.name);
    }
    return;
  }
  const auto leave_to_code = [&] {
    starts_late_->starts_late = true;
    late_values_.insert(&value);
  };
  if (starts_late_ != nullptr && is_late(type, value)) return leave_to_code();
  if (type.is_reference() && value.form == Form::number && value.text == "0") return;
  if (value.form != Form::structure_value) {
    if (given_) return store(type, given_value(type, value), bytes);
    Expression given = folded(value, type);
    if (!given.is_constant() && starts_late_ != nullptr && !type.holds_instances &&
        can_start_from(given))
      return leave_to_code();
    return store(type, require_constant(with_tail(std::move(given), value), value.position), bytes);
  }
  if (type.fields == nullptr)
    fail(value.position, "expected {}, but this is a structure", type.name);
  for (const syntax::Expression& item : value.operands) {
    const Variable* field = type.fields->find(item.text);
    if (field == nullptr && sets_property(type, item)) continue;
    if (field == nullptr || field->storage != Storage::member ||
        (type.class_mark != 0 && field->offset == 0)) {
      fail(item.position, "{} has no member '{}'{}", type.name, item.text,
           suggestion(item.text, type.fields->names()));
    }
    if (!given_ && type.is(Kind::block) && !type.pou->is_class && complete(*field).starts_late &&
        field->type->is(Kind::pointer))
      diagnostics_.note_new_change(item.position,
                                   "the block's first call no longer overwrites this");
    if (!given_ && type.fields->find(hidden_name(item.text, "set")) != nullptr) {
      fail(item.position,
           "the first call sets '{}' to the address in its declaration; remove that initial value, "
           "or this one",
           field->name);
    }
    if (given_ && field->constant) {
      check_given_constant(*field, item);
      continue;
    }
    if (field->constant) {
      fail(
          item.position,
          "'{}' is a constant of {}; to set it for each instance, declare it as VAR_INPUT CONSTANT",
          field->name, type.name);
    }
    const Type& field_type = *complete(*field).type;
    if (is_int_preset(field))
      fit_counters({field, initialised_}, expression(item.operands[0], &field_type));
    if (!given_ && type.is(Kind::block) && tool_at(item.position) == Tool::codesys &&
        definition_of(*type.pou).members.contains("FB_INIT") && !awaits_fb_init(type)) {
      diagnostics_.note_unconfirmed(item.position,
                                    "FB_init sees this value, and may not in CODESYS; if it reads "
                                    "that, pass it as a parameter");
    }
    if (!field_type.needs_start && awaits_fb_init(type)) {
      diagnostics_.note_new_change(item.position, "FB_init no longer sees this value");
      const Variable* const owner = std::exchange(initialised_, field);
      make_initial(field_type, item.operands[0]);
      initialised_ = owner;
    } else if (field->location.bit) {
      Bytes own{member_bytes(*field, bytes)[0]};
      write_value(field_type, item.operands[0], own);
      store_bit(*field, own[0] != 0, bytes);
    } else {
      const Variable* const owner = std::exchange(initialised_, field);
      write_value(field_type, item.operands[0], bytes.subspan(field->offset));
      initialised_ = owner;
    }
  }
}

/// Consumes `rest`. An array of several dimensions takes one flat list, or a list for each row.
void Checker::write_elements(const Type& array, const std::vector<syntax::Expression>& items,
                             std::size_t first, ByteSpan& rest) {
  const Type* innermost = array.element;
  while (innermost->is(Kind::array)) innermost = innermost->element;
  const auto take = [&](Integer size, Position position) {
    if (size > static_cast<Integer>(rest.size()))
      fail(position, "too many values for {}", array.name);
    const ByteSpan taken = rest.first(static_cast<std::size_t>(size));
    rest = rest.subspan(taken.size());
    return taken;
  };
  for (std::size_t at = first; at < items.size(); ++at) {
    const syntax::Expression& item = items[at];
    if (item.form != Form::repeat) {
      const Type& type = item.form == Form::array_value ? *array.element : *innermost;
      write_value(type, item, take(type.size, item.position));
      continue;
    }
    const Integer count = read_integer(item.operands[0].text, item.position);
    if (count == 0) continue;
    const ByteSpan before = rest;
    if (item.operands.size() == 1) {
      take(count * innermost->size, item.position);  // `3()` keeps three initial values.
      continue;
    }
    write_elements(array, item.operands, 1, rest);
    const ByteSpan pattern = before.first(before.size() - rest.size());
    const ByteSpan copies = take((count - 1) * pattern.size(), item.position);
    for (std::size_t byte = 0; byte < copies.size(); ++byte)
      copies[byte] = pattern[byte % pattern.size()];
  }
}

}  // namespace vplc::st
