// How a report opens, for a reader who knows the plant but not vplc.
#pragma once

#include "lab/verify/report.hpp"

namespace vplc::verify {

/// A heading and a few sentences each: what was tested, when, and the result.
std::vector<std::pair<std::string, std::string>> opening_of(const Report& report);
/// Such as "2027-01-06T14:03:20Z". Empty for a simulated run.
std::string iso_beginning_of(const Report& report);

}  // namespace vplc::verify
