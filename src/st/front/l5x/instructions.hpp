// The instructions of Logix, as the statements that each becomes.
#pragma once

#include "st/front/l5x/lowering.hpp"

namespace vplc::st::logix {

enum class Runs : std::uint8_t {
  as_test,  ///< It changes only the state of the rung.
  if_true,  ///< It does nothing on a false rung, or in the prescan.
  always,   ///< It sees to both of those itself.
};

inline constexpr std::size_t kAnyNumber = SIZE_MAX;

struct Instruction {
  /// With spaces between. Version 36 renamed some.
  std::string_view names;
  std::size_t operands = 0;
  Runs runs = Runs::if_true;
  void (*lower)(Lowering& at) = nullptr;
  /// It is known only in an export that has axes.
  bool needs_axes = false;
  /// FBD has it too, with a tag that holds all its inputs and outputs.
  bool is_block = false;
  Level since = Level::k0_7;
};

/// `name` is in capitals. Null if it is not supported.
const Instruction* find_instruction(const std::string& name);

/// The groups.
std::vector<Instruction> basic_instructions();
std::vector<Instruction> timing_instructions();
std::vector<Instruction> memory_instructions();
std::vector<Instruction> file_instructions();
std::vector<Instruction> motion_instructions();
std::vector<Instruction> system_instructions();
std::vector<Instruction> message_instructions();
std::vector<Instruction> process_instructions();

/// A rung may show a number for a member, such as PRE. It applies if the tag's saved value is 0.
void note_preset(Lowering& at, const Value& owner, std::string_view member, std::size_t operand);

}  // namespace vplc::st::logix
