#pragma once

#include "st/program.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {

/// Goes as far as `translate` would, past every error that it can. A program may be read more than
/// once, so `begin` gives fresh findings each time. Throws InputError past the limits of a program.
void translate_for_survey(const std::vector<Source>& sources, const CompileOptions& options,
                          const std::function<Findings&()>& begin);

}  // namespace vplc::st
