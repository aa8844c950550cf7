// Puts each finding into words: its kind, the problem and a remedy. The caller adds the places.
#pragma once

#include "base/error.hpp"
#include "st/front/folders.hpp"
#include "st/survey/survey.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {

Blocker blocker_for(const ForeignFile& file);
Blocker blocker_for(const std::filesystem::path& file, const InputError& error);
Blocker blocker_for(const Findings::Error& error);
Blocker blocker_for(const Gap& gap);

}  // namespace vplc::st
