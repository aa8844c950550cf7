// Timers, counters, loops and the values of the system. Most of their rules are in library/.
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
  at.put(fmt::format("LOGIX__REQUIRE(LOGIX__{}(_0, _1));", kind), {tag, at.power});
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
  const Expression tag = at.tag(0, type).code;
  at.put_if(at.is_prescan() ? at.boolean(true) : at.power, [&] {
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

void read_task_rate(Lowering& at) {
  for (const pugi::xml_node task : at.project().controller.node.child("Tasks")) {
    if (upper(attribute(task, "Name")) != upper(at.texts()[1])) continue;
    const Expression rate = at.number(rate_of(task).count() / 1000);
    return at.store(at.tag(3), {at.code("TO_LINT(_0)", {rate}), &atomic("LINT")});
  }
  refuse(at.here(), "GSV of a task's Rate needs the name of a task of this export");
}

void system_value(Lowering& at) {
  const std::string wanted = upper(fmt::format("{}.{}", at.texts()[0], at.texts()[2]));
  const bool is_local = wanted == "WALLCLOCKTIME.LOCALDATETIME";
  const bool reads = at.mnemonic() == "GSV";
  if (reads && wanted == "TASK.RATE") return read_task_rate(at);
  // A module that is not connected is waiting to try again, after a request that timed out.
  static const std::map<std::string, std::string_view> of_modules{
      {"MODULE.ENTRYSTATUS", "SEL(_0.Connected, DINT#16#7000, DINT#16#4000)"},
      {"MODULE.FAULTCODE", "SEL(_0.Connected, DINT#16#0204, DINT#0)"},
      {"MODULE.FAULTINFO", "DINT#0"},
      {"MODULE.MODE", "_0.Mode"}};
  if (reads && of_modules.contains(wanted)) {
    return at.store(at.tag(3), {at.code(of_modules.at(wanted), {at.module(at.texts()[1]).code}),
                                &atomic("DINT")});
  }
  const bool is_count = wanted == "WALLCLOCKTIME.CURRENTVALUE";
  if (!reads || !(is_local || is_count || wanted == "WALLCLOCKTIME.DATETIME"))
    refuse(at.here(), "{} of {} is not supported", at.mnemonic(), wanted);
  const Value target = at.writable(at.first_of(at.tag(3)));
  at.put("LOGIX__CLOCK(_0, _1 - _0, _2, _3);",
         {at.address(target), at.end_of_tag(target),
          at.code(is_local ? "CURRENT_LOCAL_LDT()" : "CURRENT_LDT()"), at.boolean(is_count)});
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
          {"TONR TOFR RTOR", 1, always, [](Lowering& at) { block(at, "FBD_TIMER"); }},
          {"CTUD", 1, always, [](Lowering& at) { block(at, "FBD_COUNTER"); }},
          {"OSRI OSFI", 1, always, [](Lowering& at) { block(at, "FBD_ONESHOT"); }},
          {"PID", 7, always, control_loop},
          {"GSV SSV", 4, if_true, system_value}};
}

}  // namespace vplc::st::logix
