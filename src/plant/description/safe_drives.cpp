#include "plant/description/safe_drives.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "st/drives.hpp"

namespace vplc::plant {
namespace {

/// Of the low byte of a control word: fault reset, quick stop (on while 0) and enable voltage.
constexpr std::uint8_t kCommandBits = 0x86;
/// Of the low byte of a status word. With none of them, a drive is "not ready to switch on".
constexpr std::uint8_t kStateBits = 0x4F;

bool holds(Region region, std::optional<std::uint32_t> offset) {
  return offset && region.offset <= *offset && *offset < region.end();
}

std::string check_safe_value(const st::WiredAxis& axis, const CouplerMap& coupler) {
  if (!axis.control_word || !holds(coupler.outputs, axis.control_word)) return "";
  const std::uint32_t at = *axis.control_word - coupler.outputs.offset;
  Bytes safe = coupler.safe_outputs;
  if ((safe[at] & kCommandBits) == st::kQuickStop) return "";
  safe[at] = st::kQuickStop;
  while (safe.back() == 0) safe.pop_back();
  return fmt::format(
      "in a trip, the drive of {} would not make a quick stop. Give {} a safe control word of 2, "
      "as in safe = [{}]",
      axis.name, coupler.name, fmt::join(safe, ", "));
}

std::string check_silence(const st::WiredAxis& axis, const CouplerMap& coupler) {
  if (!holds(coupler.inputs, axis.position) || coupler.is_vital()) return "";
  if (coupler.status_offset && coupler.status_offset == axis.io_status) return "";
  if (axis.status_word && !coupler.substitute.empty() && holds(coupler.inputs, axis.status_word) &&
      (coupler.substitute[*axis.status_word - coupler.inputs.offset] & kStateBits) == 0)
    return "";
  return fmt::format(
      "{0} could not tell that {1} is silent, and would go on with an old position. Give "
      "{0}.Drive.IoStatus the address {2}",
      axis.name, coupler.name,
      coupler.status_offset ? fmt::format("%IB{}", *coupler.status_offset)
                            : "of a `status_at` for it");
}

}  // namespace

std::string find_unsafe_drive(const Controller& controller, const st::Program& program) {
  for (const st::WiredAxis& axis : st::wired_axes(program)) {
    for (const std::size_t index : Bits(controller.io.in_use())) {
      for (const auto check : {check_safe_value, check_silence}) {
        if (std::string cause = check(axis, controller.io.couplers[index]); !cause.empty())
          return cause;
      }
    }
  }
  return "";
}

}  // namespace vplc::plant
