// The motion library, which is the Structured Text in the folder `motion`. The folder `motion_0_8`
// has that of the rules of 0.8. It must never change, since its text is part of programs' ids.
//
// One text serves the names of the standard, of TwinCAT and of CODESYS, by these words:
//
//   {twincat codesys} text   This line is only for those.
//   {for twincat}            So are all lines from here to the next such word.
//   {define NAME} text       Each later {NAME} stands for the text, or with none for the lines
//                            up to {end}.
#pragma once

#include <span>
#include <string>

#include "st/dialect.hpp"
#include "st/syntax/tree.hpp"

namespace vplc::st {

/// The block that every axis is an instance of, and the alias that says that it has no drive.
inline constexpr std::string_view kAxisType = "AXIS_REF";
inline constexpr std::string_view kVirtualAxisType = "AXIS_REF_VIRTUAL";

/// Among the names of types of a program from Logix that has axes.
inline constexpr const char* kLogixMotion = "MC__LOGIX";

/// Whether a name in capitals looks like one of a motion library.
bool is_motion_name(std::string_view key);

/// Whether TwinCAT or CODESYS has its motion library under this name, which is in capitals.
inline bool is_motion_library(std::string_view key) {
  return key == "TC2_MC2" || key == "SM3_BASIC";
}

/// Empty unless the program names such a type without declaring it. So no program that compiles
/// without this library is changed by it.
std::string motion_library(const syntax::Tree& user, const Dialect& dialect,
                           std::span<const Tool> tools);

/// Leaves out the blocks that the program does not name. Reports each of its own declarations that
/// would hide a part of the rest.
void fit_motion_library(syntax::Tree& library, const syntax::Tree& user, Diagnostics& diagnostics);

/// Throws CompileError for a type that `is_motion_name`, and that nothing declares.
[[noreturn]] void refuse_motion_type(syntax::Name name, Level rules);

/// Throws CompileError if the name is a buffer mode or the like that the library lacks.
void refuse_motion_value(syntax::Name name);

}  // namespace vplc::st
