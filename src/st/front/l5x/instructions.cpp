// Bits, comparisons, arithmetic and the flow of control.
#include "st/front/l5x/instructions.hpp"

#include <sstream>

#include "st/prescan.hpp"

namespace vplc::st::logix {
namespace {

void test(Lowering& at, Expression condition) {
  at.power = at.both(std::move(at.power), at.shown(std::move(condition)));
}

void examine(Lowering& at) {
  Expression bit = at.read(at.tag(0, "BOOL"));
  test(at, at.mnemonic() == "XIC" ? std::move(bit) : at.negated(std::move(bit)));
}

void one_shot(Lowering& at) {
  const Value storage = at.tag(0, "BOOL");
  const bool falls = at.mnemonic() == "OSF";
  const Expression before = at.power;
  const Expression fires =
      at.is_prescan()
          ? at.boolean(false)
          : at.held(at.code(falls ? "_1 AND NOT _0" : "_0 AND NOT _1", {before, at.read(storage)}),
                    "BOOL");
  at.write(storage, at.is_prescan() ? at.boolean(!falls) : before);
  if (at.mnemonic() == "ONS") {
    at.power = at.shown(fires);
  } else {
    at.write(at.tag(1, "BOOL"), fires);
  }
}

void compare(Lowering& at, std::string_view sign) {
  test(at, at.compare(sign, at.source(0), at.source(1)));
}

/// With the low limit above the high one, it is true outside them.
void limit(Lowering& at) {
  const Value low = at.source(0);
  const Value value = at.source(1);
  const Value high = at.source(2);
  const DataType& type = common_type(common_type(*low.type, *high.type), *value.type);
  test(at, at.code("LOGIX__LIMIT(_0, _1, _2)",
                   {at.convert(low, type), at.convert(value, type), at.convert(high, type)}));
}

/// The first `count` operands, filled with zeros and in one type.
std::pair<std::vector<Expression>, const DataType*> patterns_of(Lowering& at, std::size_t count) {
  std::vector<Value> values;
  const DataType* type = &atomic("DINT");
  for (std::size_t each = 0; each < at.texts().size(); ++each)
    type = &common_type(*type, *values.emplace_back(at.zero_filled(at.source(each))).type);
  std::vector<Expression> patterns;
  for (std::size_t each = 0; each < count; ++each)
    patterns.push_back(at.convert(values[each], *type));
  return {patterns, type};
}

void masked_equal(Lowering& at) {
  const auto [all, type] = patterns_of(at, 3);
  test(at, at.code("((_0 XOR _2) AND _1) = 0", {all[0], all[1], all[2]}));
}

void masked_move(Lowering& at) {
  const auto [all, type] = patterns_of(at, 3);
  at.store_result(at.tag(2),
                  {at.code("(_0 AND _1) OR (_2 AND NOT _1)", {all[0], all[1], all[2]}), type});
}

void logical(Lowering& at) {
  const std::size_t last = at.texts().size() - 1;
  const auto [all, type] = patterns_of(at, last);
  at.store_result(at.tag(last), {at.apply(at.mnemonic(), *type, all), type});
}

/// Bits that pass the end of the destination are lost.
void distribute_bits(Lowering& at) {
  const Value target = at.tag(2);
  const DataType& wide = atomic("ULINT");
  const Value source = at.zero_filled(at.source(0));
  const Expression bits =
      at.code("_0 AND SHR(NOT ULINT#0, _1)",
              {at.convert(source, wide), at.number(64 - 8 * source.type->size)});
  const Expression mask = at.code("SHL(NOT SHL(NOT ULINT#0, _0), _1)", {at.dint(4), at.dint(3)});
  at.store(target,
           {at.code("(_0 AND NOT _1) OR (SHL(SHR(_2, _3), _4) AND _1)",
                    {at.convert(at.zero_filled(target), wide), mask, bits, at.dint(1), at.dint(3)}),
            &wide});
}

void swap_bytes(Lowering& at) {
  static const std::map<std::string, std::string_view> orders{
      {"REVERSE", "TO_BIG_ENDIAN(_0)"},
      {"WORD", "ROL(_0, 16)"},
      {"HIGH/LOW", "ROL(TO_BIG_ENDIAN(_0), 16)"},
      {"HIGHLOW", "ROL(TO_BIG_ENDIAN(_0), 16)"}};
  const Value source = at.source(0);
  const auto order = orders.find(source.type->size == 2 ? "REVERSE" : upper(at.texts()[1]));
  if (order == orders.end()) fail(at.here(), "expected REVERSE, WORD or HIGH/LOW");
  if (!source.type->is(Shape::integer) || (source.type->size != 2 && source.type->size != 4))
    refuse(at.here(), "SWPB of a {} is not supported; COP it to a DINT first", source.type->name);
  at.store(at.tag(2), {at.code(order->second, {source.code}), source.type});
}

void compute(Lowering& at, std::size_t destination, const Expression& formula) {
  const Value target = at.tag(destination);
  at.store_result(target, at.evaluate(formula, target.type));
}

void calculate(Lowering& at) {
  const std::size_t last = at.texts().size() - 1;
  std::vector<Expression> operands;
  for (std::size_t each = 0; each < last; ++each) operands.push_back(at.parsed(each));
  compute(at, last, at.node(Form::call, at.mnemonic(), std::move(operands)));
}

void classify(Lowering& at) {
  test(at, at.code(at.mnemonic() == "ISNAN" ? "_0 <> _0" : "_0 = _0 AND NOT IS_VALID(_0)",
                   {at.convert(at.source(0), atomic("LREAL"))}));
}

void hold_task(Lowering& at) {
  if (at.project().rules < Level::k0_8 || at.is_prescan()) return;
  at.project().holds_tasks = true;
  at.put(at.mnemonic() == "UID" ? "IF _0 THEN _1 := _1 + 1; END_IF;"
                                : "IF _0 AND _1 > 0 THEN _1 := _1 - 1; END_IF;",
         {at.power, at.name(kLogixHolds)});
}

}  // namespace

std::vector<Instruction> basic_instructions() {
  using enum Runs;
  return {{"XIC XIO", 1, as_test, examine},
          {"OTE", 1, always, [](Lowering& at) { at.write(at.tag(0, "BOOL"), at.power); }},
          {"OTL", 1, if_true, [](Lowering& at) { at.write(at.tag(0, "BOOL"), at.boolean(true)); }},
          {"OTU", 1, if_true, [](Lowering& at) { at.write(at.tag(0, "BOOL"), at.boolean(false)); }},
          {"ONS", 1, always, one_shot},
          {"OSR OSF", 2, always, one_shot},
          {"EQU EQ", 2, as_test, [](Lowering& at) { compare(at, "="); }},
          {"NEQ NE", 2, as_test, [](Lowering& at) { compare(at, "<>"); }},
          {"LES LT", 2, as_test, [](Lowering& at) { compare(at, "<"); }},
          {"LEQ LE", 2, as_test, [](Lowering& at) { compare(at, "<="); }},
          {"GRT GT", 2, as_test, [](Lowering& at) { compare(at, ">"); }},
          {"GEQ GE", 2, as_test, [](Lowering& at) { compare(at, ">="); }},
          {"LIM LIMIT", 3, as_test, limit},
          {"MEQ", 3, as_test, masked_equal},
          {"CMP", 1, as_test, [](Lowering& at) { test(at, at.truth(at.source(0))); }},
          {"ISNAN ISINF", 1, as_test, classify},
          {"MOV MOVE", 2, if_true, [](Lowering& at) { compute(at, 1, at.parsed(0)); }},
          {"CLR", 1, if_true, [](Lowering& at) { compute(at, 0, at.number(0)); }},
          {"CPT", 2, if_true, [](Lowering& at) { compute(at, 0, at.parsed(1)); }},
          {"ADD SUB MUL DIV MOD XPY EXPT ATAN2", 3, if_true, calculate},
          {"NEG ABS SQR SQRT TRN TRUNC SIN COS TAN ASN ASIN ACS ACOS ATN ATAN LN LOG DEG RAD TOD "
           "TO_BCD FRD BCD_TO",
           2, if_true, calculate},
          {"AND OR XOR", 3, if_true, logical},
          {"NOT", 2, if_true, logical},
          {"MVM", 3, if_true, masked_move},
          {"BTD", 5, if_true, distribute_bits},
          {"SWPB", 3, if_true, swap_bytes},
          {"AFI", 0, as_test, [](Lowering& at) { test(at, at.boolean(false)); }},
          {"NOP", 0, as_test, [](Lowering&) {}},
          {"UID UIE", 0, as_test, hold_task},
          // The caller gives its operands their values.
          {"SBR", kAnyNumber, as_test, [](Lowering&) {}},
          {"JSR", kAnyNumber, always, [](Lowering& at) { at.call_subroutine(); }},
          {"RET", kAnyNumber, if_true, [](Lowering& at) { at.return_results(); }},
          {"TND", 0, if_true, [](Lowering& at) { at.return_results(); }},
          {"FOR", 5, always, [](Lowering& at) { at.repeat_subroutine(); }},
          {"BRK", 0, if_true, [](Lowering& at) { at.break_loop(); }},
          {"JMP", 1, if_true, [](Lowering& at) { at.jump(); }},
          {"LBL", 1, always, [](Lowering& at) { fail(at.here(), "a label must begin its rung"); }},
          {"MCR", 0, always, [](Lowering& at) { at.switch_zone(); }}};
}

const Instruction* find_instruction(const std::string& name) {
  static const std::map<std::string, Instruction> by_name = [] {
    std::map<std::string, Instruction> all;
    for (const auto& group : {basic_instructions(), timing_instructions(), memory_instructions(),
                              file_instructions(), motion_instructions(), system_instructions(),
                              message_instructions(), process_instructions()}) {
      for (const Instruction& instruction : group) {
        std::istringstream names{std::string(instruction.names)};
        for (std::string each; names >> each;) all.emplace(each, instruction);
      }
    }
    return all;
  }();
  const auto found = by_name.find(name);
  return found == by_name.end() ? nullptr : &found->second;
}

}  // namespace vplc::st::logix
