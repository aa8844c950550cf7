// The variables of a program as clients see them: by name, and as text.
#pragma once

#include "st/check/module.hpp"
#include "st/program.hpp"

namespace vplc::st {

/// Globals, and the variables of each program instance. With several instances, those have its
/// name and a dot in front.
std::vector<Tag> list_tags(const Module& module);

/// Follows members, indexes and bit numbers from one of `roots`. Throws InputError.
Tag find_tag(const std::vector<Tag>& roots, std::string_view path);

std::string format_tag(const Tag& tag, ByteView value);
/// Throws InputError.
Bytes parse_tag(const Tag& tag, std::string_view text);

}  // namespace vplc::st
