// The words that the report has in common as text, JSON and HTML.
#pragma once

#include "lab/verify/report.hpp"

namespace vplc::verify {

std::string_view statement_of(Promise promise);
/// What was found against the promise, or what was checked for it.
std::string evidence_for(const Report& report, Promise promise);
/// One sentence on the whole run.
std::string summary_of(const Report& report);
/// What happened during a gap, its longest stages first.
std::string explanation_of(const Gap& gap);
/// Headings, then a row for each period.
std::vector<std::vector<std::string>> period_table(const Report& report);
/// Only headings if no floor is known.
std::vector<std::vector<std::string>> floor_table(const Report& report);
/// Headings, then a row for each period whose cost is known.
std::vector<std::vector<std::string>> cost_table(const Report& report);
/// Headings, then a row for each period if the machine stopped.
std::vector<std::vector<std::string>> stop_table(const Report& report);
/// Only headings, unless the drill ran on several machines.
std::vector<std::vector<std::string>> network_table(const Report& report);
/// Headings, then a row for each of the largest episodes.
std::vector<std::vector<std::string>> episode_table(const Report& report);
/// A heading and a sentence for each further group of figures.
std::vector<std::pair<std::string, std::string>> figures_of(const Report& report);
/// Report::extra, as a heading and a number each.
std::vector<std::pair<std::string, std::string>> extras_of(const Report& report);

inline double to_seconds(Duration time) {
  return to_ms(time) / 1000;
}

}  // namespace vplc::verify
