// Motion. Each instruction calls a method of its axis, in library/motion/logix_axes.st.
#include <charconv>

#include "st/front/l5x/axes.hpp"
#include "st/front/l5x/instructions.hpp"

namespace vplc::st::logix {
namespace {

/// A rung has "Units per sec" where Structured Text has "unitspersec".
std::string plain(std::string_view text) {
  std::string word = upper(text);
  std::erase_if(word, [](char each) { return each == ' ' || each == '-' || each == '_'; });
  return word;
}

/// The operand is one of these words, or else the number of its place.
std::int64_t choice(Lowering& at, std::size_t operand,
                    std::initializer_list<std::string_view> words) {
  const std::string given = plain(at.texts()[operand]);
  std::int64_t number = 0;
  for (const std::string_view word : words) {
    if (given == word || given == fmt::to_string(number)) return number;
    ++number;
  }
  refuse(at.here(), "{} with '{}' as its operand {} is not supported", at.mnemonic(),
         at.texts()[operand], operand + 1);
}

Expression is_yes(Lowering& at, std::size_t operand) {
  return at.boolean(choice(at, operand, {"NO", "YES"}) == 1);
}

Expression is_enabled(Lowering& at, std::size_t operand) {
  return at.boolean(choice(at, operand, {"DISABLED", "ENABLED"}) == 1);
}

Expression is_of_command(Lowering& at, std::size_t operand) {
  return at.boolean(choice(at, operand, {"ACTUAL", "COMMAND"}) == 1);
}

Expression real(Lowering& at, std::size_t operand) {
  return at.convert(at.source(operand), atomic("LREAL"));
}

Expression axis(Lowering& at, std::size_t operand) {
  const Value value = at.tag(operand);
  if (!is_axis_name(value.type->name)) at.fail_type(value, "an axis");
  return value.code;
}

Expression control(Lowering& at, std::size_t operand) {
  return at.writable(at.tag(operand, "MOTION_INSTRUCTION")).code;
}

/// A whole array, which its first element may stand for.
Expression array_of(Lowering& at, std::size_t operand, std::string_view element) {
  Expression path = at.parsed(operand);
  if (path.form == Form::index && path.operands.back().text == "0")
    path = Expression(path.operands[0]);
  const Value value = at.place(path);
  if (value.type->dimensions.size() != 1 || value.type->element->name != element)
    at.fail_type(value, fmt::format("an array of {}, from its first element", element));
  return value.code;
}

/// Fills an MC__Rates. Each of its methods takes the places of a value and of its units.
class Rates {
 public:
  explicit Rates(Lowering& at) : code(at.temporary("MC__Rates")), at_(at) {
    at.put("_0.IsCurved := FALSE;", {code});
  }

  void speed(std::size_t value, std::size_t units) {
    set("Speed", real(at_, value));
    set("SpeedUnits", at_.number(choice(at_, units, {"UNITSPERSEC", "%OFMAXIMUM"})));
  }
  void ramp(const std::string& name, std::size_t value, std::size_t units) {
    set(name, real(at_, value));
    set(name + "Units", at_.number(choice(at_, units, {"UNITSPERSEC2", "%OFMAXIMUM"})));
  }
  void jerk(const std::string& name, std::size_t value, std::size_t units) {
    set(name, real(at_, value));
    set("JerkUnits", at_.number(choice(at_, units, {"UNITSPERSEC3", "%OFMAXIMUM", "%OFTIME"})));
  }
  void maximum(const std::string& name, const std::string& units) {
    set(name, at_.number(100));
    set(units, at_.number(1));
  }

  /// The operands of MAM and MAJ from the speed to the merge, and the check of those after them.
  Expression profile(std::size_t first) {
    speed(first, first + 1);
    ramp("Accel", first + 2, first + 3);
    ramp("Decel", first + 4, first + 5);
    if (choice(at_, first + 6, {"TRAPEZOIDAL", "SCURVE"}) == 1) {
      set("IsCurved", at_.boolean(true));
      jerk("AccelJerk", first + 7, first + 9);
      jerk("DecelJerk", first + 8, first + 9);
    }
    Expression merges = is_enabled(at_, first + 10);
    if (merges.text == "TRUE") choice(at_, first + 11, {"PROGRAMMED"});
    if (at_.texts().size() > first + 13) choice(at_, first + 13, {"NONE"});
    // No event distances, and so no calculated data.
    for (std::size_t each = first + 14; each < at_.texts().size(); ++each) choice(at_, each, {"0"});
    return merges;
  }

  const Expression code;

 private:
  void set(const std::string& name, Expression value) {
    at_.put(at_.assign(at_.member(code, name), std::move(value)));
  }

  Lowering& at_;
};

/// Version 20 added operands.
void require_operands(Lowering& at, std::size_t earlier, std::size_t later) {
  if (at.texts().size() != earlier && at.texts().size() != later)
    fail(at.here(), "{} takes {} operands", at.mnemonic(), later);
}

void simple(Lowering& at, std::string_view method) {
  at.put(fmt::format("_0.{}(_1);", method), {axis(at, 0), control(at, 1)});
}

void home(Lowering& at) {
  const Tag& tag = *at.tag(0).root;
  const std::string_view sequence =
      attribute(tag.node.child("Data").child("AxisParameters"), "HomeSequence");
  if (!sequence.empty() && sequence != "Immediate")
    refuse(at.here(), "MAH with the home sequence {} is not supported", sequence);
  simple(at, "HomeAtOnce");
}

void reset_group(Lowering& at) {
  const Value group = at.tag(0, "MOTION_GROUP");
  if (group.root->variable.empty() || at.is_in_add_on())
    refuse(at.here(), "MGSR in an add-on instruction is not supported");
  for (const Tag& tag : at.project().controller.tags) {
    if (tag.type != nullptr && is_axis_name(tag.type->name))
      at.put("_0.ClearFaults(_1);", {at.place(tag).code, control(at, 1)});
  }
}

void move(Lowering& at) {
  require_operands(at, 16, 20);
  if (at.texts()[2] == "5" || at.texts()[2] == "6")
    refuse(at.here(), "a move of the master offset is not supported");
  Rates rates(at);
  const Expression merges = rates.profile(4);
  at.put("_0.MoveBy(_1, _2, _3, _4, _5);",
         {axis(at, 0), control(at, 1), at.dint(2), real(at, 3), rates.code, merges});
}

void jog(Lowering& at) {
  require_operands(at, 15, 17);
  Rates rates(at);
  const Expression merges = rates.profile(3);
  at.put("_0.JogAt(_1, _2, _3, _4);",
         {axis(at, 0), control(at, 1), at.dint(2), rates.code, merges});
}

void stop(Lowering& at) {
  constexpr std::array kKinds{"None", "Turn", "Move", "Gear"};
  const char* const kind = plain(at.texts()[2]) == "POSITIONCAM"
                               ? "Cam"
                               : kKinds.at(choice(at, 2, {"ALL", "JOG", "MOVE", "GEAR"}));
  Rates rates(at);
  is_yes(at, 3).text == "TRUE" ? rates.ramp("Decel", 4, 5) : rates.maximum("Decel", "DecelUnits");
  is_yes(at, 6).text == "TRUE" ? rates.jerk("DecelJerk", 7, 8)
                               : rates.maximum("DecelJerk", "JerkUnits");
  at.put(fmt::format("_0.StopBy(_1, MC__Kind#mc__{}, _2);", kind),
         {axis(at, 0), control(at, 1), rates.code});
}

void change_dynamics(Lowering& at) {
  const char* const kind = choice(at, 2, {"JOG", "MOVE"}) == 0 ? "Turn" : "Move";
  for (const std::size_t change_jerk : {9, 11}) choice(at, change_jerk, {"NO"});
  Rates rates(at);
  rates.speed(4, 13);
  rates.ramp("Accel", 6, 14);
  rates.ramp("Decel", 8, 15);
  at.put(fmt::format("_0.ChangeBy(_1, MC__Kind#mc__{}, _2, _3, _4, _5);", kind),
         {axis(at, 0), control(at, 1), rates.code, is_yes(at, 3), is_yes(at, 5), is_yes(at, 7)});
}

void redefine(Lowering& at) {
  at.put("_0.RedefineBy(_1, _2, _3, _4);",
         {axis(at, 0), control(at, 1), at.boolean(choice(at, 2, {"ABSOLUTE", "RELATIVE"}) == 1),
          is_of_command(at, 3), real(at, 4)});
}

/// Whether it follows the Command position of its master, which is its second operand.
Expression follows_command(Lowering& at, std::size_t operand) {
  Expression follows = is_of_command(at, operand);
  if (follows.text != "TRUE") at.project().actual_masters.try_emplace(at.tag(1).root, at.here());
  return follows;
}

void gear(Lowering& at) {
  const bool is_in_counts = plain(at.texts()[8]) == "FRACTION" ||
                            choice(at, 8, {"REAL", "FRACTIONSLAVEMASTERCOUNTS"}) == 1;
  Rates rates(at);
  rates.ramp("Accel", 10, 11);
  at.put("_0.GearTo(_1, _2, _3, _4, _5, _6, _7, _8, _9);",
         {axis(at, 0), control(at, 2), axis(at, 1), at.dint(3), follows_command(at, 7),
          real(at, is_in_counts ? 5 : 4), is_in_counts ? real(at, 6) : at.number(1),
          at.boolean(is_in_counts), is_enabled(at, 9), rates.code});
}

void calculate_cam(Lowering& at) {
  // As in MC_CAM_REF.
  constexpr unsigned kMostPoints = 128;
  const std::string_view length = at.texts()[2];
  std::uint64_t points = 0;
  const char* const end = length.data() + length.size();
  if (std::from_chars(length.data(), end, points).ptr == end && points > kMostPoints)
    refuse(at.here(), "MCCP of over {} points is not supported", kMostPoints);
  at.put("MC__CalculateCam(_0, _1, _2, _3, _4, _5);",
         {control(at, 0), array_of(at, 1, "CAM"), array_of(at, 5, "CAM_PROFILE"), at.dint(2),
          real(at, 3), real(at, 4)});
}

bool calculates_cams(const Project& project) {
  for (const auto* scopes : {&project.add_ons, &project.programs}) {
    for (const auto& [name, scope] : *scopes) {
      for (const auto& [key, routine] : scope.routines) {
        if (routine.instructions.contains("MCCP") && (routine.is_reached() || !project.has_reach))
          return true;
      }
    }
  }
  return false;
}

void cam(Lowering& at) {
  if (!calculates_cams(at.project()))
    refuse(at.here(), "MAPC with a saved profile is not supported; calculate it with an MCCP");
  choice(at, 12, {"BIDIRECTIONAL"});
  const std::int64_t schedule =
      choice(at, 8, {"IMMEDIATE", "PENDING", "FORWARDONLY", "REVERSEONLY", "BIDIRECTIONAL"});
  // A pending cam keeps the master of the one before it.
  const Expression of_command = schedule == 1 ? is_of_command(at, 11) : follows_command(at, 11);
  at.put(at.run(
      at.call(at.member(axis(at, 0), "CamTo"),
              {control(at, 2), axis(at, 1), array_of(at, 4, "CAM_PROFILE"), at.dint(3), of_command,
               real(at, 5), real(at, 6), at.boolean(choice(at, 7, {"ONCE", "CONTINUOUS"}) == 1),
               at.number(schedule), real(at, 9), real(at, 10)})));
}

void require_first_input(Lowering& at, std::size_t operand) {
  if (at.texts()[operand] != "1")
    refuse(at.here(), "{} is supported only for the input 1", at.mnemonic());
}

void arm_registration(Lowering& at) {
  require_first_input(at, 6);
  at.put("_0.ArmProbe(_1, _2, _3, _4, _5);",
         {axis(at, 0), control(at, 1),
          at.boolean(choice(at, 2, {"POSITIVEEDGE", "NEGATIVEEDGE"}) == 1), is_enabled(at, 3),
          real(at, 4), real(at, 5)});
}

void disarm_registration(Lowering& at) {
  require_first_input(at, 2);
  simple(at, "DisarmProbe");
}

/// A rung runs it as it becomes true, and Structured Text each time.
template <std::size_t Control, void (*Run)(Lowering&)>
void transitional(Lowering& at) {
  if (at.texts().size() <= Control) fail(at.here(), "{} needs more operands", at.mnemonic());
  const Expression flags = at.member(control(at, Control), "FLAGS");
  if (at.is_prescan()) return at.put("_0 := 0;", {flags});
  at.diagnostics().note_unconfirmed(
      at.here(), "motion follows Rockwell's manuals, but no controller has checked it");
  at.put_if(at.is_rung() ? at.code("_0 AND _1 >= 0", {at.power, flags}) : at.power,
            [&] { Run(at); });
  at.put("_0.31 := _1;", {flags, at.power});
}

/// The prescan clears EN, so in a first scan a rung that has stayed true looks like a new command.
template <std::size_t Control, void (*Run)(Lowering&)>
void unless_first_scan(Lowering& at) {
  at.put_if(at.name(kFirstScan),
            [&] { at.put("MC__Answer(_0, MC_ERROR#mcErrorDisabled);", {control(at, Control)}); });
  at.put_if(at.negated(at.name(kFirstScan)), [&] { Run(at); });
}

template <std::size_t Control, void (*Run)(Lowering&)>
constexpr auto kMoving = transitional<Control, unless_first_scan<Control, Run>>;

void servo_on(Lowering& at) {
  simple(at, "ServoOn");
}

void servo_off(Lowering& at) {
  simple(at, "ServoOff");
}

void reset_axis(Lowering& at) {
  simple(at, "ClearFaults");
}

}  // namespace

std::vector<Instruction> motion_instructions() {
  using enum Runs;
  std::vector<Instruction> all{{"MSO", 2, always, transitional<1, servo_on>},
                               {"MSF", 2, always, transitional<1, servo_off>},
                               {"MAFR MASR", 2, always, transitional<1, reset_axis>},
                               {"MGSR", 2, always, transitional<1, reset_group>},
                               {"MAH", 2, always, transitional<1, home>},
                               {"MAM", kAnyNumber, always, kMoving<1, move>},
                               {"MAJ", kAnyNumber, always, kMoving<1, jog>},
                               {"MAS", 9, always, transitional<1, stop>},
                               {"MCD", 17, always, transitional<1, change_dynamics>},
                               {"MRP", 5, always, transitional<1, redefine>},
                               {"MAR", 7, always, transitional<1, arm_registration>},
                               {"MDR", 3, always, transitional<1, disarm_registration>},
                               {"MAG", 12, always, kMoving<2, gear>},
                               {"MCCP", 6, always, transitional<0, calculate_cam>},
                               {"MAPC", 13, always, kMoving<2, cam>}};
  for (Instruction& each : all) each.needs_axes = true;
  return all;
}

}  // namespace vplc::st::logix
