#pragma once

#include <span>

#include "st/front/text/lexer.hpp"

namespace vplc::st {

/// Tells a survey of text that was not parsed: the names that it seems to declare, and how many
/// statements it seems to have.
void note_unread(std::span<const Token> tokens, Findings& findings);

}  // namespace vplc::st
