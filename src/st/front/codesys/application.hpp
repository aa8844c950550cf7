// An application that CODESYS keeps as files, in a folder whose name ends in .iecapp^.
#pragma once

#include <filesystem>

#include "st/front/excerpt.hpp"

namespace vplc::st {

/// These two go by its name alone, which is all that a revision keeps.
bool is_codesys_tasks(const std::filesystem::path& file);
bool is_global_list(const std::filesystem::path& file);

/// Throws CompileError.
Excerpt read_codesys_tasks(std::string_view text, std::uint32_t file);

/// Such a list stands between NAMESPACE and END_NAMESPACE, with the name that its file has too.
void drop_own_namespace(std::vector<Token>& tokens, std::string_view list);

}  // namespace vplc::st
