// Estimates of the stack that a program's C takes. They depend only on the program, so that every
// host comes to the same fault.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// The bytes of one call of each POU, without those that it makes.
using StackFrames = std::map<const Pou*, std::uint64_t>;

/// Of a C variable or argument.
std::uint64_t stack_bytes_of(std::string_view c_type);
/// `temporaries` are the bytes of the C variables in its body.
std::uint64_t frame_of(const Pou& pou, std::uint64_t temporaries);
/// The most that a scan can take.
std::uint64_t deepest_stack(const Module& module, const StackFrames& frames);

}  // namespace vplc::st
