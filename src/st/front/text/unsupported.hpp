// What other tools have and this compiler has not, each with what to do instead.
#pragma once

#include "st/syntax/source.hpp"

namespace vplc::st {

/// The word for a type that is qualified by a library that vplc lacks. It is also among the
/// `type_names` of a tree that has one, except in a survey.
inline constexpr const char* kOfUnknownLibrary = "LIBRARY.";

/// Whether this word, in upper case, stands for such a feature.
bool is_unsupported(std::string_view word);
/// `word` must be one of those.
std::string_view why_unsupported(std::string_view word);
[[noreturn]] void fail_unsupported(Position position, std::string_view word);

}  // namespace vplc::st
