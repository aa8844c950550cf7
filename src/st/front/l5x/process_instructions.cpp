// The blocks of process control. Their rules are in library/logix_process.st.
#include "st/front/l5x/instructions.hpp"

namespace vplc::st::logix {
namespace {

void run_block(Lowering& at, std::string_view type, const std::function<void(Expression)>& call) {
  const Value tag = at.tag(0, type);
  at.project().uses.insert("LOGIX__" + at.mnemonic());
  at.put("_0.EnableIn := _1; _0.EnableOut := _1;", {tag.code, at.power});
  if (!at.is_prescan()) return at.put_if(at.power, [&] { call(tag.code); });
  if (tag.type->members.find("__Ran") != nullptr) at.put("_0.__Ran := FALSE;", {tag.code});
}

void lead_lag(Lowering& at) {
  run_block(at, "LEAD_LAG", [&](Expression tag) {
    at.put("LOGIX__LDLG(_0, _1);", {std::move(tag), at.task_rate()});
  });
}

void scale(Lowering& at) {
  run_block(at, "SCALE", [&](Expression tag) { at.put("LOGIX__SCL(_0);", {std::move(tag)}); });
}

void ramp_soak(Lowering& at) {
  run_block(at, "RAMP_SOAK", [&](Expression tag) {
    at.diagnostics().note_unconfirmed(
        at.here(), "no recording confirms how RMPS changes its modes; test this profile");
    std::vector<Expression> arguments{std::move(tag)};
    for (std::size_t each = 1; each < at.texts().size(); ++each) {
      const Value array = at.tag(each);
      if (array.type->element != &atomic("REAL") || array.type->dimensions.size() != 1)
        at.fail_type(array, "a whole array of REAL");
      arguments.push_back(array.code);
    }
    at.put(at.run(at.call(at.name("LOGIX__RMPS"), std::move(arguments))));
  });
}

Instruction block(std::string_view name, std::size_t operands, void (*lower)(Lowering&)) {
  return {.names = name,
          .operands = operands,
          .runs = Runs::always,
          .lower = lower,
          .is_block = true,
          .since = Level::k0_8};
}

}  // namespace

std::vector<Instruction> process_instructions() {
  return {block("LDLG", 1, lead_lag), block("SCL", 1, scale), block("RMPS", 4, ramp_soak)};
}

}  // namespace vplc::st::logix
