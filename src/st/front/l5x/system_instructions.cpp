// GSV and SSV.
#include "st/front/l5x/faults.hpp"
#include "st/front/l5x/instructions.hpp"

namespace vplc::st::logix {
namespace {

constexpr int kRecordBytes = 44;

void give(Lowering& at, Expression value, std::string_view type = "DINT") {
  at.store(at.tag(3), {std::move(value), &atomic(type)});
}

bool names_itself(Lowering& at) {
  return upper(at.texts()[1]) == "THIS" && at.project().rules >= Level::k0_8;
}

const logix::Scope& program_meant(Lowering& at) {
  if (names_itself(at) && !at.is_in_add_on()) return at.scope();
  const auto found = at.project().programs.find(upper(at.texts()[1]));
  if (found == at.project().programs.end())
    refuse(at.here(), "GSV of a program needs the name of a program of this export");
  return found->second;
}

pugi::xml_node task_meant(Lowering& at) {
  if (names_itself(at) && !at.scope().task.empty()) return at.scope().task;
  for (const pugi::xml_node task : at.project().controller.node.child("Tasks")) {
    if (upper(attribute(task, "Name")) == upper(at.texts()[1])) return task;
  }
  refuse(at.here(), "GSV of a task's {} needs the name of a task of this export", at.texts()[2]);
}

void give_count(Lowering& at, std::int64_t count) {
  give(at, at.code("TO_LINT(_0)", {at.number(count)}), "LINT");
}

void read_clock(Lowering& at) {
  const std::string wanted = upper(at.texts()[2]);
  const Value target = at.writable(at.first_of(at.tag(3)));
  at.put("LOGIX__CLOCK(_0, _1 - _0, _2, _3);",
         {at.address(target), at.end_of_tag(target),
          at.code(wanted == "LOCALDATETIME" ? "CURRENT_LOCAL_LDT()" : "CURRENT_LDT()"),
          at.boolean(wanted == "CURRENTVALUE")});
}

void read_module(Lowering& at, std::string_view pattern) {
  give(at, at.code(pattern, {at.module(at.texts()[1]).code}));
}

/// Off with no modules, and else red if none runs, flashing green if some do, and green if all do.
void read_light(Lowering& at) {
  Project& project = at.project();
  const Expression running = at.held(at.number(0), "DINT");
  std::int64_t count = 0;
  for (const pugi::xml_node module : project.controller.node.child("Modules")) {
    const Tag* tag = project.controller.tags.find(module_tag(attribute(module, "Name")));
    if (attribute(module, "Use") == "Reference")
      refuse(at.here(), "GSV of LedStatus needs all modules; export the whole project");
    if (tag == nullptr || module.attribute("Inhibited").as_bool() ||
        module.child("Communications").child("Connections").first_child().empty())
      continue;
    ++count;
    at.put("_0 := _0 + TO_DINT(_1.Connected);", {running, at.place(*tag).code});
  }
  give(at, count == 0 ? at.code("DINT#0")
                      : at.code("SEL(_0 = 0, SEL(_0 = _1, DINT#2, DINT#3), DINT#1)",
                                {running, at.number(count)}));
}

void move_count(Lowering& at) {
  const Value count = at.member_of(at.place(fault_log(at.project())), at.texts()[2]);
  at.mnemonic() == "GSV" ? at.store(at.tag(3), count) : at.store(count, at.source(3));
}

/// A record that ordinary code sets is a fault of its own making.
void move_record(Lowering& at) {
  if (!names_itself(at) && &program_meant(at) != &at.scope())
    refuse(at.here(), "the MajorFaultRecord of another program is not supported; name THIS");
  const Value log = at.place(fault_log(at.project()));
  const bool reads = at.mnemonic() == "GSV";
  const Value own = at.first_of(reads ? at.writable(at.tag(3)) : at.tag(3));
  at.put("IF _1 - _0 >= _2 THEN LOGIX__COPY(_3, _4, _2); END_IF;",
         {at.address(own), at.end_of_tag(own), at.number(kRecordBytes),
          at.address(reads ? own : log), at.address(reads ? log : own)});
  if (reads || at.handles_fault()) return;
  at.put_if(at.code("_0.Kind <> 0 OR _0.Code <> 0", {log.code}), [&] {
    if (!at.recovers()) return at.put("LOGIX__REQUIRE(FALSE);");
    at.raise(at.number(0), at.member(log.code, "Kind"), at.member(log.code, "Code"));
  });
}

struct Attribute {
  void (*lower)(Lowering& at) = nullptr;
  Level since = Level::k0_8;
  bool can_be_set = false;
};

const std::map<std::string, Attribute>& attributes() {
  // A module that is not connected is waiting to try again, after a request that timed out.
  static const std::map<std::string, Attribute> all{
      {"WALLCLOCKTIME.DATETIME", {read_clock, Level::k0_7}},
      {"WALLCLOCKTIME.LOCALDATETIME", {read_clock, Level::k0_7}},
      {"WALLCLOCKTIME.CURRENTVALUE", {read_clock, Level::k0_7}},
      {"MODULE.ENTRYSTATUS",
       {[](Lowering& at) { read_module(at, "SEL(_0.Connected, DINT#16#7000, DINT#16#4000)"); },
        Level::k0_7}},
      {"MODULE.FAULTCODE",
       {[](Lowering& at) { read_module(at, "SEL(_0.Connected, DINT#16#0204, DINT#0)"); },
        Level::k0_7}},
      {"MODULE.FAULTINFO", {[](Lowering& at) { read_module(at, "DINT#0"); }, Level::k0_7}},
      {"MODULE.MODE", {[](Lowering& at) { read_module(at, "_0.Mode"); }, Level::k0_7}},
      {"MODULE.LEDSTATUS", {read_light}},
      {"TASK.RATE",
       {[](Lowering& at) { give_count(at, rate_of(task_meant(at)).count() / 1000); }, Level::k0_7}},
      {"TASK.PRIORITY",
       {[](Lowering& at) { give_count(at, task_meant(at).attribute("Priority").as_int()); }}},
      {"TASK.WATCHDOG", {[](Lowering& at) {
         give_count(at, std::int64_t{1000} * task_meant(at).attribute("Watchdog").as_int());
       }}},
      {"TASK.INHIBITTASK", {[](Lowering& at) {
         give_count(at, task_meant(at).attribute("InhibitTask").as_bool() ? 1 : 0);
       }}},
      {"PROGRAM.DISABLEFLAG", {[](Lowering& at) {
         give_count(at, program_meant(at).node.attribute("Disabled").as_bool() ? 1 : 0);
       }}},
      {"PROGRAM.MAJORFAULTRECORD", {.lower = move_record, .can_be_set = true}},
      {"FAULTLOG.MAJOREVENTS", {.lower = move_count, .can_be_set = true}},
      {"FAULTLOG.MINOREVENTS", {.lower = move_count, .can_be_set = true}},
      {"FAULTLOG.MAJORFAULTBITS", {.lower = move_count, .can_be_set = true}},
      {"FAULTLOG.MINORFAULTBITS", {.lower = move_count, .can_be_set = true}}};
  return all;
}

void system_value(Lowering& at) {
  const auto& all = attributes();
  const std::string wanted = upper(fmt::format("{}.{}", at.texts()[0], at.texts()[2]));
  const auto found = all.find(wanted);
  if (found == all.end() || at.project().rules < found->second.since ||
      (at.mnemonic() == "SSV" && !found->second.can_be_set))
    refuse(at.here(), "{} of {} is not supported", at.mnemonic(), wanted);
  found->second.lower(at);
}

}  // namespace

std::vector<Instruction> system_instructions() {
  return {{"GSV SSV", 4, Runs::if_true, system_value}};
}

}  // namespace vplc::st::logix
