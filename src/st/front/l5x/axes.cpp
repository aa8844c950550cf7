#include "st/front/l5x/axes.hpp"

#include <cmath>
#include <sstream>

#include "st/front/l5x/project.hpp"

namespace vplc::st::logix {
namespace {

using Members = std::vector<std::pair<std::string, std::string>>;

/// `words` has a type, which is in capitals and ends with ':', before the names that have it.
Members members_of(const std::string& words) {
  Members members;
  std::string type;
  std::istringstream stream(words);
  for (std::string word; stream >> word;) {
    if (word.ends_with(':')) {
      type = word.substr(0, word.size() - 1);
    } else {
      members.emplace_back(word, type);
    }
  }
  return members;
}

}  // namespace

bool is_axis_name(std::string_view name) {
  return name == "AXIS_CIP_DRIVE" || name == "AXIS_VIRTUAL" || name == "AXIS_CONSUMED" ||
         name == "AXIS_SERVO" || name == "AXIS_SERVO_DRIVE" || name == "AXIS_GENERIC_DRIVE";
}

bool is_motion_axis(const DataType& type) {
  return is_axis_name(type.name) && type.members.find("Logix") != nullptr;
}

Members motion_members(const std::string& key) {
  if (key == kAxisView) {
    return members_of(
        "REAL: CommandPosition ActualPosition CommandVelocity ActualVelocity CommandAcceleration "
        "PositionError Registration1Position DINT: AxisFault BOOL: PhysicalAxisFault "
        "ServoActionStatus DriveEnableStatus "
        "ShutdownStatus AxisHomedStatus HomingStatus AccelStatus DecelStatus MoveStatus JogStatus "
        "StoppingStatus GearingStatus GearingLockStatus PositionCamStatus PositionCamLockStatus "
        "PositionCamPendingStatus RegEvent1ArmedStatus RegEvent1Status");
  }
  if (is_axis_name(key)) {
    Members members = motion_members(std::string(kAxisView));
    for (auto& [name, type] : members) type = "=Logix." + name;
    members.emplace_back("Logix", kAxisView);
    return members;
  }
  static const std::map<std::string, std::string> others{
      {"MOTION_INSTRUCTION",
       "DINT: FLAGS =FLAGS.31: EN =FLAGS.29: DN =FLAGS.28: ER =FLAGS.27: PC =FLAGS.26: IP INT: ERR "
       "SINT: STATUS STATE DINT: SEGMENT SINT: EXERR "
       "BOOL: AC ACCEL DECEL TrackingMaster CalculatedDataAvailable"},
      {"MOTION_GROUP", "DINT: __None"},
      {"CAM", "REAL: Master Slave DINT: SegmentType"},
      {"CAM_PROFILE",
       "DINT: Status INT: __Left __Type LREAL: __X0 __Y0 __Slope0 __X1 __Y1 __Slope1"}};
  return others.contains(key) ? members_of(others.at(key)) : Members();
}

Expression settings_of(const Tag& axis, Coder& coder) {
  const pugi::xml_node given = axis.node.child("Data").child("AxisParameters");
  const auto number = [&](const char* name, double otherwise = 0) {
    const double value = given.attribute(name).as_double(otherwise);
    if (!std::isfinite(value)) fail(axis.position, "its {} is not a number", name);
    return value;
  };
  std::vector<Expression> settings;
  const auto set = [&](std::string_view name, double value) {
    settings.push_back(coder.input(name, coder.code(fmt::format("{:.17e}", value))));
  };
  const auto flag = [&](std::string_view name, bool value) {
    settings.push_back(coder.input(name, coder.boolean(value)));
  };
  const double scale = number("ConversionConstant", 1);
  if (scale <= 0) fail(axis.position, "its ConversionConstant must be above 0");
  set("CountsPerUnit", attribute(given, "MotionPolarity") == "Inverted" ? -scale : scale);
  if (attribute(given, "RotaryAxis") == "Rotary" || attribute(given, "TravelMode") == "Cyclic")
    set("Modulo", number("PositionUnwind") / scale);
  set("MaximumSpeed", number("MaximumSpeed"));
  set("Acceleration", number("MaximumAcceleration"));
  set("Deceleration", number("MaximumDeceleration"));
  set("MaximumJerk",
      std::min(number("MaximumAccelerationJerk"), number("MaximumDecelerationJerk")));
  set("HomePosition", number("HomePosition"));
  if (given.attribute("SoftTravelLimitChecking").as_bool()) {
    set("LowLimit", number("SoftTravelLimitNegative"));
    set("HighLimit", number("SoftTravelLimitPositive"));
  }
  const bool is_virtual = axis.type->name == "AXIS_VIRTUAL";
  flag("IsVirtual", is_virtual);
  flag("IsWanted", is_virtual);
  flag("HomesAtOnce", attribute(given, "HomeSequence") == "Immediate");
  flag("HomesActively", attribute(given, "HomeMode") == "Active");
  flag("AbsoluteEncoder", attribute(given, "Feedback1StartupMethod") == "Absolute");
  return coder.node(Form::structure_value, "", std::move(settings));
}

const DataType& drive_member(std::string_view name, Position position) {
  const Members members = members_of(
      "UINT: ControlWord StatusWord ProbeFunction ProbeStatus SINT: Mode ModeDisplay USINT: "
      "IoStatus "
      "DINT: Position TargetPosition TargetVelocity ProbeRising ProbeFalling");
  for (const auto& [member, type] : members) {
    if (upper(member) == upper(name)) return atomic(type);
  }
  fail(position, "the Drive of an axis has no member '{}'", name);
}

}  // namespace vplc::st::logix
