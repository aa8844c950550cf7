// Timers, counters and loops. Most of their rules are in library/.
#include "st/front/l5x/faults.hpp"
#include "st/front/l5x/instructions.hpp"
#include "st/front/l5x/values.hpp"

namespace vplc::st::logix {
namespace {

Value with_presets(Lowering& at, std::string_view type) {
  Value tag = at.tag(0, type);
  note_preset(at, tag, "PRE", 1);
  note_preset(at, tag, "ACC", 2);
  return tag;
}

void timer(Lowering& at) {
  const Expression tag = with_presets(at, "TIMER").code;
  const std::string& kind = at.mnemonic();
  if (at.is_prescan()) {
    at.put("_0.EN := FALSE; _0.TT := FALSE; _0.DN := FALSE;", {tag});
    if (kind != "RTO") at.put(kind == "TON" ? "_0.ACC := 0;" : "_0.ACC := _0.PRE;", {tag});
    return;
  }
  const auto run = [&] {
    at.put(fmt::format("LOGIX__REQUIRE(LOGIX__{}(_0, _1));", kind), {tag, at.power});
  };
  if (!at.recovers()) return run();
  const Expression is_timing = at.code(kind == "TOF" ? "NOT _1 AND _0.DN" : "_1", {tag, at.power});
  Block faulty = at.capture([&] { at.raise(kNegativeTimer); });
  at.put(at.when(at.code("_1 AND (_0.PRE OR _0.ACC) < 0", {tag, is_timing}), std::move(faulty),
                 at.capture(run)));
}

void counter(Lowering& at) {
  const Expression tag = with_presets(at, "COUNTER").code;
  const bool is_up = at.mnemonic() == "CTU";
  const Expression enabled = at.member(tag, is_up ? "CU" : "CD");
  if (at.is_prescan()) return at.put("_0 := TRUE;", {enabled});
  at.put("IF _1 THEN LOGIX__COUNT(_0, _2, _3); END_IF; _2 := _1;",
         {tag, at.power, enabled, at.number(is_up ? 1 : -1)});
}

void reset(Lowering& at) {
  const Value tag = at.tag(0);
  const std::string& type = tag.type->name;
  if (type != "TIMER" && type != "COUNTER" && type != "CONTROL")
    at.fail_type(tag, "a TIMER, COUNTER or CONTROL");
  for (const Tag& member : tag.type->members) {
    if (member.bit) at.write(at.member_of(tag, member.name), at.boolean(false));
  }
  at.write(at.member_of(tag, type == "CONTROL" ? "POS" : "ACC"), at.number(0));
}

/// Those that Structured Text has in place of a rung's.
void block(Lowering& at, std::string_view type) {
  const Value place = at.tag(0, type);
  const Expression& tag = place.code;
  at.put_if(at.is_prescan() ? at.boolean(true) : at.power, [&] {
    // A block sees no edge in its first run, even if a deploy has added it with no prescan.
    if (place.type->marks_first_run && !at.is_prescan()) {
      at.put(fmt::format("IF NOT _0.EnableOut THEN LOGIX__{}(_0, TRUE); END_IF;", at.mnemonic()),
             {tag});
    }
    at.put(fmt::format("LOGIX__{}(_0, _1);", at.mnemonic()), {tag, at.boolean(at.is_prescan())});
  });
}

void control_loop(Lowering& at) {
  if (at.texts()[4] != "0" || at.texts()[5] != "0")
    refuse(at.here(), "a PID with a master loop or an inhold bit is not supported");
  const Value loop = at.tag(0, "PID");
  const DataType& real = atomic("REAL");
  at.write(at.member_of(loop, "EN"), at.power);
  if (at.is_prescan()) return;
  at.diagnostics().note_unconfirmed(
      at.here(),
      "PID agrees with most saved states of real controllers, but not all; test this loop");
  const Expression runs = at.code(
      "_0 AND_THEN LOGIX__PID(_1, _2, _3)",
      {at.power, loop.code, at.convert(at.source(1), real), at.convert(at.source(2), real)});
  at.put_if(runs, [&] {
    at.store(at.tag(3), {at.code("_0.OUT * _0.DATA[15] + _0.MINCV", {loop.code}), &real});
  });
}

}  // namespace

void note_preset(Lowering& at, const Value& owner, std::string_view member, std::size_t operand) {
  const std::string_view text = at.texts()[operand];
  if (text.starts_with('?')) return;
  const auto number = static_cast<std::int32_t>(read_number(text, at.here()).integer);
  const Value place = at.member_of(owner, member);
  if (place.offset && number != 0) place.root->presets[*place.offset] = number;
}

std::vector<Instruction> timing_instructions() {
  using enum Runs;
  return {{"TON TOF RTO", 3, always, timer},
          {"CTU CTD", 3, always, counter},
          {"RES", 1, if_true, reset},
          {"TONR TOFR RTOR", 1, always, [](Lowering& at) { block(at, "FBD_TIMER"); }, false, true},
          {"CTUD", 1, always, [](Lowering& at) { block(at, "FBD_COUNTER"); }, false, true},
          {"OSRI OSFI", 1, always, [](Lowering& at) { block(at, "FBD_ONESHOT"); }, false, true},
          {"PID", 7, always, control_loop}};
}

}  // namespace vplc::st::logix
