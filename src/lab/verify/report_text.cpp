#include <fmt/format.h>

#include "lab/verify/opening.hpp"
#include "lab/verify/wording.hpp"

namespace vplc::verify {
namespace {

constexpr std::size_t kGapsPrinted = 3;
constexpr std::size_t kFindingsPrinted = 10;
constexpr std::size_t kOpeningWidth = 88;

std::string aligned(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) text += fmt::format("  {:>{}}", row[i], widths[i]);
    text += '\n';
  }
  return text;
}

/// The sentences are broken into lines, each indented past the headings.
std::string opening(const Report& report) {
  std::string text;
  for (const auto& [heading, sentences] : opening_of(report)) {
    std::string label = heading + ':';
    for (std::string_view rest = sentences; !rest.empty(); label.clear()) {
      const std::size_t end =
          rest.size() > kOpeningWidth ? rest.rfind(' ', kOpeningWidth) : rest.npos;
      text += fmt::format("{:8}{}\n", label, rest.substr(0, end));
      rest = end == rest.npos ? "" : rest.substr(end + 1);
    }
  }
  return text + '\n';
}

/// Two to a line.
std::string extras(const Report& report) {
  const auto figures = extras_of(report);
  std::size_t name_width = 0;
  std::size_t value_width = 0;
  for (const auto& [name, value] : figures) {
    name_width = std::max(name_width, name.size());
    value_width = std::max(value_width, value.size());
  }
  const std::size_t lines = (figures.size() + 1) / 2;
  std::string text = lines == 0 ? "" : "\nOther figures\n";
  for (std::size_t line = 0; line < lines; ++line) {
    for (std::size_t i = line; i < figures.size(); i += lines) {
      text += fmt::format("{}{:<{}} {:>{}}", i == line ? "  " : "    ", figures[i].first,
                          name_width, figures[i].second, value_width);
    }
    text += '\n';
  }
  return text;
}

std::string worst_gaps(const Report& report) {
  std::string text;
  for (const PeriodReport& period : report.periods) {
    for (std::size_t i = 0; i < std::min(period.worst.size(), kGapsPrinted); ++i) {
      const Gap& gap = period.worst[i];
      const std::string cause = explanation_of(gap);
      text += fmt::format("  {:>6}  {:.2f} periods at {:.3f} s, {}{}{}\n",
                          format_duration(period.period), period.in_periods(gap.length),
                          to_seconds(gap.from), gap.controller, cause.empty() ? "" : ": ", cause);
    }
  }
  return text.empty() ? text : "\nLongest gaps\n" + text;
}

/// Nothing if there are only headings.
std::string section(std::string_view title, const std::vector<std::vector<std::string>>& rows) {
  return rows.size() == 1 ? "" : fmt::format("\n{}\n{}", title, aligned(rows));
}

std::string holes(const Report& report) {
  std::string text;
  for (std::size_t i = 0; i < std::min(report.holes.size(), kFindingsPrinted); ++i) {
    text += fmt::format("  {}\n", report.holes[i]);
  }
  return text.empty() ? text : "\nThe record is incomplete\n" + text;
}

std::string complaints(const Report& report) {
  std::string text;
  for (const std::string& complaint : report.complaints) text += "FAILED: " + complaint + '\n';
  return text;
}

std::string findings(const Report& report) {
  std::string text;
  for (std::size_t i = 0; i < std::min(report.findings.size(), kFindingsPrinted); ++i) {
    const Finding& finding = report.findings[i];
    text += fmt::format("  {} at {:.3f} s, {}: {}\n", name_of(finding.violation),
                        to_seconds(finding.time), finding.controller, finding.detail);
  }
  return text.empty() ? text : "\nFirst findings\n" + text;
}

}  // namespace

std::string to_text(const Report& report) {
  std::string text = opening(report);
  for (std::size_t i = 0; i < kPromises; ++i) {
    const auto promise = static_cast<Promise>(i);
    text += fmt::format("{}. {:<9} {}\n{:13}{}\n", i + 1, name_of(report.verdict(promise)),
                        statement_of(promise), "", evidence_for(report, promise));
  }
  text += "\n" + aligned(period_table(report)) + "\n";
  for (const auto& [heading, sentence] : figures_of(report)) {
    text += fmt::format("  {:<14} {}\n", heading, sentence);
  }
  return text + section("Cost of a scan, in microseconds of CPU on all hosts", cost_table(report)) +
         section("Gaps against their floors, which are what the stalls alone would have cost",
                 floor_table(report)) +
         section("Machine stops", stop_table(report)) +
         section("Causes of misses", network_table(report)) + extras(report) + worst_gaps(report) +
         section("Largest episodes of misses", episode_table(report)) + holes(report) +
         findings(report) +
         fmt::format("\nVerdict: {}. {}\n", name_of(report.verdict()), summary_of(report)) +
         complaints(report);
}

}  // namespace vplc::verify
