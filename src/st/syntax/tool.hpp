#pragma once

#include <cstdint>

namespace vplc::st {

/// The editor that saved a file. It decides the few meanings on which the tools differ. TwinCAT has
/// the compiler of CODESYS. Revisions store these numbers.
enum class Tool : std::uint8_t {
  /// Nothing shows a tool, so the standard holds.
  unknown,
  standard,
  codesys,
  openplc,
  /// Text with the pragmas of CODESYS, which may be pasted from there or be written for vplc.
  in_doubt,
};

/// Whether a signal that is FALSE from the start counts as having fallen.
constexpr bool falls_at_start(Tool tool) {
  return tool != Tool::codesys && tool != Tool::openplc;
}
inline constexpr const char* kNoFirstFall = "this falling edge no longer fires at the start";

/// Ends each refusal of what Tool::in_doubt leaves open.
inline constexpr const char* kStateTheTool =
    "and this file has their {attribute} pragmas; begin it with {tool 'codesys'} if it comes from "
    "there, or else with {tool 'standard'}, or say so with the controller's `tool` or with --tool";

}  // namespace vplc::st
