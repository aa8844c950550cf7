// Where a program's axes meet its I/O.
#pragma once

#include <array>

#include "st/program.hpp"

namespace vplc::st {

/// The members of Drive whose addresses say which drive an axis has.
inline constexpr std::array kMembersThatNameADrive{"Position", "ControlWord", "TargetPosition",
                                                   "TargetVelocity"};

/// The low byte of the control word that asks a drive for a quick stop.
inline constexpr std::uint8_t kQuickStop = 0x02;

/// Whether it is the motion library's AXIS_REF, or an alias of that.
bool is_axis(const Type& type);
/// Whether it is one, or has one among its members or elements.
bool holds_axes(const Type& type);

/// An axis that has a drive or an encoder. Its addresses count from the start of their areas.
struct WiredAxis {
  std::string name;
  std::uint32_t position = 0;
  std::optional<std::uint32_t> control_word;
  std::optional<std::uint32_t> status_word;
  std::optional<std::uint32_t> io_status;
  /// Where members of the axis lie in the image. The library of 0.8 lacks the last two.
  struct Members {
    std::uint32_t addresses = 0;
    std::uint32_t is_heard = 0;
    std::uint32_t absolute_encoder = 0;
    std::optional<std::uint32_t> is_interrupted;
    std::optional<std::uint32_t> is_cut_off;
  } members;
  /// If its position comes by a link that the program does not wait for, the place of that link's
  /// InletState.
  std::optional<std::uint32_t> link_state;
};

std::vector<WiredAxis> wired_axes(const Program& program);

/// Adds what makes a drive whose control word no variable has any longer make a quick stop. With a
/// word of 0 it would coast.
void stop_left_drives(const Program& from, const Program& to, CarryPlan& plan);

/// The axes that stop in a change between these programs, since they may get another drive.
std::vector<std::string> rewired_axes(const Program& from, const Program& to);

}  // namespace vplc::st
