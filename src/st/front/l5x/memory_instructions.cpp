// Arrays, queues, shift registers and strings. They go by addresses, and never leave their tag.
#include "base/number.hpp"
#include "st/front/l5x/faults.hpp"
#include "st/front/l5x/instructions.hpp"

namespace vplc::st::logix {
namespace {

/// From the value to the end of its tag, in bytes.
Expression room(Lowering& at, const Value& value) {
  return at.code("_1 - _0", {at.address(value), at.end_of_tag(value)});
}

/// For `length` elements, or as many as there is room for.
Expression bytes_for(Lowering& at, const Value& target, std::size_t length) {
  return at.code("MIN(TO_LINT(_0) * _1, _2)",
                 {at.dint(length), at.number(target.type->size), room(at, target)});
}

/// From the value to the end of the member that it lies in, for a tag whose members lie in no known
/// order.
std::uint64_t room_in_member(const Value& value) {
  const DataType* type = value.root->type;
  std::uint32_t offset = value.offset.value_or(0);
  while (!type->is_exact && type != value.type) {
    const Tag* within = nullptr;
    for (const Tag& member : type->members) {
      if (member.type != nullptr && !member.is_host && member.offset <= offset) within = &member;
    }
    if (within == nullptr && type->element == nullptr) break;
    offset = within != nullptr ? offset - within->offset : offset % type->element->size;
    type = within != nullptr ? within->type : type->element;
  }
  return (type->is(Shape::array) ? type->count() * type->element->size : type->size) - offset;
}

/// Accounts for all that an instruction touches from `first` on, whose length is its third operand.
void touch(Lowering& at, const Value& first, const Value& target) {
  std::optional<std::uint64_t> bytes = parse_number<std::uint32_t>(at.texts()[2]);
  if (bytes) *bytes *= target.type->size;
  at.note_range(first, bytes);
  const bool is_stated =
      first.root != nullptr && first.root->is_connected && first.root->node.empty();
  if (at.project().rules < Level::k0_9 || !is_stated || !first.offset) return;
  const auto holds_it = [&](const auto& run) {
    return run.first <= *first.offset && *first.offset + *bytes <= run.second;
  };
  if (bytes &&
      (*bytes <= room_in_member(first) || std::ranges::any_of(first.root->wired_runs, holds_it)))
    return;
  refuse(at.here(),
         "the export does not say what follows this member of {}; give the length as a number, "
         "and give all that it covers addresses that follow each other",
         first.root->name);
}

void copy(Lowering& at) {
  const Value source = at.first_of(at.source(0));
  const Value target = at.writable(at.first_of(at.tag(1)));
  if (source.type == target.type && at.texts()[2] == "1") return at.store(target, source);
  for (const DataType* type : {source.type, target.type}) {
    if (type->is_exact || source.type == target.type) continue;
    refuse(at.here(), "the export does not give the bytes of {}; copy its members one by one",
           type->name);
  }
  for (const Value* end : {&source, &target}) touch(at, *end, target);
  at.put("LOGIX__COPY(_0, _1, MIN(_2, _3));",
         {at.address(target), at.address(source), bytes_for(at, target, 2), room(at, source)});
}

/// A structure is filled with the source as it is.
void fill(Lowering& at) {
  const Value source = at.source(0);
  const Value target = at.writable(at.first_of(at.tag(1)));
  if (!source.type->is_number()) at.fail_type(source, "a number");
  touch(at, target, target);
  at.put("LOGIX__FILL(_0, _1, _2);",
         {at.convert(source, target.type->is_number() ? *target.type : *source.type),
          at.address(target), bytes_for(at, target, 2)});
}

void size(Lowering& at) {
  const Expression path = at.parsed(0);
  Value array = at.place(path.form == Form::index ? path.operands[0] : path);
  if (array.type->capacity != 0) array = at.member_of(array, "DATA");
  const std::vector<std::uint32_t>& counts = array.type->dimensions;
  const std::size_t dimension = std::string_view("012").find(at.texts()[1]);
  if (dimension >= counts.size()) at.fail_type(array, "an array that has this dimension");
  at.store(at.tag(2), {at.code("TO_DINT(_0)", {at.count_of(array, dimension)}), &atomic("DINT")});
}

void queue(Lowering& at) {
  const bool loads = at.mnemonic().ends_with('L');
  const Value array = at.writable(at.first_of(at.tag(loads ? 1 : 0)));
  const Value control = at.tag(2, "CONTROL");
  note_preset(at, control, "LEN", 3);
  note_preset(at, control, "POS", 4);
  const Expression enabled = at.member(control.code, loads ? "EN" : "EU");
  const auto move_item = [&] {
    const Value given = loads ? at.source(0) : at.writable(at.tag(1));
    Value item = given;
    if (array.type->is_number()) {
      item = {at.held(at.convert(given, *array.type), array.type->name), array.type, array.root};
    } else if (given.type != array.type) {
      at.fail_type(given, array.type->name);
    }
    at.require(at.code(fmt::format("LOGIX__{}(_0, _1, _2, _3, _4{})", loads ? "LOAD" : "UNLOAD",
                                   loads ? "" : ", _5"),
                       {control.code, at.address(array), room(at, array), at.address(item),
                        at.number(array.type->size), at.boolean(at.mnemonic() == "FFU")}),
               kOutOfRange);
    if (!loads && item.type->is_number()) at.store(given, item);
  };
  if (!at.is_prescan()) at.put_if(at.code("_0 AND NOT _1", {at.power, enabled}), move_item);
  at.put("_1 := _2; LOGIX__LEVEL(_0);",
         {control.code, enabled, at.is_prescan() ? at.boolean(true) : at.power});
}

void shift_bits(Lowering& at) {
  const Value array = at.writable(at.first_of(at.tag(0)));
  if (array.type != &atomic("DINT")) at.fail_type(array, "an array of DINT");
  const Value control = at.tag(1, "CONTROL");
  note_preset(at, control, "LEN", 3);
  at.require(at.code("LOGIX__SHIFT(_0, _1, _2, _3, _4, _5)",
                     {control.code, at.power, at.address(array), room(at, array),
                      at.read(at.tag(2, "BOOL")), at.boolean(at.mnemonic() == "BSL")}),
             kOutOfRange);
}

/// Each letter of `kinds` is an operand: a string, a number, or the destination.
void edit_string(Lowering& at, std::string_view kinds) {
  std::vector<Expression> operands;
  for (const char kind : kinds) {
    const std::size_t each = operands.size();
    operands.push_back(
        kind == 'n' ? at.dint(each)
                    : at.string_of(kind == 's' ? at.source(each) : at.writable(at.tag(each))));
  }
  at.put(at.run(at.call(at.name("LOGIX__" + at.mnemonic()), std::move(operands))));
}

void find(Lowering& at) {
  const Expression found =
      at.code("LOGIX__FIND(_0, _1, _2)",
              {at.string_of(at.source(0)), at.string_of(at.source(1)), at.dint(2)});
  at.store(at.tag(3), {found, &atomic("LINT")});
}

void write_number(Lowering& at) {
  at.put(fmt::format("LOGIX__{}(_0, _1);", at.mnemonic()),
         {at.convert(at.source(0), atomic(at.mnemonic() == "RTOS" ? "REAL" : "LINT")),
          at.string_of(at.writable(at.tag(1)))});
}

void read_digits(Lowering& at) {
  at.store_result(at.tag(1),
                  {at.code("LOGIX__STOD(_0)", {at.string_of(at.source(0))}), &atomic("LINT")});
}

}  // namespace

std::vector<Instruction> memory_instructions() {
  using enum Runs;
  return {{"COP CPS", 3, if_true, copy},
          {"FLL", 3, if_true, fill},
          {"SIZE", 3, if_true, size},
          {"FFL FFU LFL LFU", 5, always, queue},
          {"BSL BSR", 4, always, shift_bits},
          {"CONCAT", 3, if_true, [](Lowering& at) { edit_string(at, "ssd"); }},
          {"INSERT", 4, if_true, [](Lowering& at) { edit_string(at, "ssnd"); }},
          {"MID DELETE", 4, if_true, [](Lowering& at) { edit_string(at, "snnd"); }},
          {"UPPER LOWER", 2, if_true, [](Lowering& at) { edit_string(at, "sd"); }},
          {"FIND", 4, if_true, find},
          {"DTOS RTOS", 2, if_true, write_number},
          {"STOD", 2, if_true, read_digits}};
}

}  // namespace vplc::st::logix
