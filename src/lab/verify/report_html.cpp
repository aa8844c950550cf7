#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/verify/opening.hpp"
#include "lab/verify/wording.hpp"

namespace vplc::verify {
namespace {

using Rows = std::vector<std::vector<std::string>>;

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --held: #1a7f4b; --late: #b26a00; --broken: #cf222e;
        --bar: #3b76b8; --rule: #8884; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 64rem; margin: 2rem auto; padding: 0 1rem; }
h1 { margin-bottom: 0; } h2 { margin-top: 2.2rem; } h3 { margin-bottom: .3rem; }
dl { display: grid; grid-template-columns: auto 1fr; gap: .6rem 1.2rem; font-size: 17px; }
dt { font-weight: 700; } dd { margin: 0; }
.scroll { overflow-x: auto; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { text-align: left; vertical-align: top; padding: .35rem .9rem .35rem 0;
         border-bottom: 1px solid var(--rule); }
.held { color: var(--held); } .late { color: var(--late); } .broken, .shown { color: var(--broken); }
svg { width: 100%; min-width: 36rem; font-size: 12px; fill: currentColor; }
svg .bar { fill: var(--bar); } svg .miss { fill: var(--broken); }
svg .fault { fill: var(--late); fill-opacity: .16; stroke: var(--late); stroke-width: .6; }
svg line { stroke: var(--rule); } svg .limit { stroke: var(--broken); stroke-dasharray: 5 4; }
)";

/// The plotting area of a chart, in the units of its view box.
constexpr double kLeft = 50;
constexpr double kTop = 10;
constexpr double kWidth = 920;
constexpr double kHeight = 130;
constexpr double kMostPeriodsShown = 3;
constexpr double kLimitPeriods = 2;
constexpr std::size_t kMostBars = 920;

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char letter : text) {
    const bool special = std::string_view("&<>\"'").find(letter) != std::string_view::npos;
    safe += special ? fmt::format("&#{};", int{letter}) : std::string(1, letter);
  }
  return safe;
}

/// The first row holds the headings.
std::string table(const Rows& rows) {
  std::string html = "<div class=scroll><table>\n";
  for (const auto& row : rows) {
    html += "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}>{1}</{0}>", &row == &rows.front() ? "th" : "td", escaped(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table></div>\n";
}

// Places in a chart are shares of its plotting area, from the lower left.

std::string bar(std::string_view style, double left, double width, double height,
                std::string_view tip) {
  return fmt::format(
      "<rect class={} x='{:.1f}' y='{:.1f}' width='{:.1f}' "
      "height='{:.1f}'><title>{}</title></rect>\n",
      style, kLeft + left * kWidth, kTop + (1 - height) * kHeight, std::max(width * kWidth, 1.0),
      height * kHeight, escaped(tip));
}

std::string level(std::string_view style, double height, std::string_view label) {
  return fmt::format(
      "<line class={0} x1='{1}' x2='{2}' y1='{3:.1f}' y2='{3:.1f}'/>"
      "<text x='{4}' y='{3:.1f}' dy='4' text-anchor='end'>{5}</text>\n",
      style, kLeft, kLeft + kWidth, kTop + (1 - height) * kHeight, kLeft - 6, label);
}

std::string tick(double place, std::string_view label) {
  return fmt::format("<text x='{:.1f}' y='{}' text-anchor='middle'>{}</text>\n",
                     kLeft + place * kWidth, kTop + kHeight + 16, label);
}

std::string chart(std::string_view caption, const std::string& content) {
  return fmt::format(
      "<p>{0}</p><div class=scroll><svg viewBox='0 0 1000 165' role=img "
      "aria-label='{0}'>\n{1}</svg></div>\n",
      caption, content);
}

std::string timeline(const Report& report, const PeriodReport& period) {
  const double seconds = to_seconds(std::max(report.duration, kTimelineStep));
  std::string svg;
  for (const FaultEntry& fault : report.faults) {
    const double from = std::clamp(to_seconds(fault.from) / seconds, 0.0, 1.0);
    const double until = std::clamp(to_seconds(fault.until) / seconds, from, 1.0);
    svg += bar("fault", from, until - from, 1, fault.kind + " " + fault.target);
  }
  const std::vector<float>& gaps = period.timeline;
  const std::size_t stride = gaps.size() / kMostBars + 1;
  const double step = to_seconds(kTimelineStep);
  for (std::size_t first = 0; first < gaps.size(); first += stride) {
    const double worst =
        *std::max_element(gaps.data() + first, gaps.data() + std::min(first + stride, gaps.size()));
    const double at = static_cast<double>(first) * step;
    svg += bar(worst > kLimitPeriods ? "miss" : "bar", at / seconds,
               std::min(static_cast<double>(stride) * step, seconds - at) / seconds,
               std::min(worst / kMostPeriodsShown, 1.0),
               fmt::format("{:.2f} periods at {:.1f} s", worst, at));
  }
  for (int periods = 0; periods <= kMostPeriodsShown; ++periods) {
    svg += level(periods == kLimitPeriods ? "limit" : "grid", periods / kMostPeriodsShown,
                 fmt::format("{}{}", periods, periods == kMostPeriodsShown ? "+" : ""));
  }
  for (const double place : {0.0, 0.25, 0.5, 0.75, 1.0}) {
    svg += tick(place, fmt::format("{:.1f} s", place * seconds));
  }
  return chart("The longest gap at each moment, in periods. Shaded bands are injected faults.",
               svg);
}

std::string histogram(const PeriodReport& period) {
  const auto most = static_cast<double>(std::ranges::max(period.histogram));
  const int decades = static_cast<int>(std::log10(std::max(most, 1.0))) + 2;
  std::string svg;
  for (int decade = 0; decade < decades; decade += 2) {
    svg += level("grid", (decade + 1.0) / decades, decade == 0 ? "1" : fmt::format("1e{}", decade));
  }
  for (std::size_t bin = 0; bin < kGapBins; ++bin) {
    const double from = static_cast<double>(bin) / kGapBinsPerPeriod;
    const double place = static_cast<double>(bin) / kGapBins;
    if (bin % (kGapBinsPerPeriod / 2) == 0) {
      svg += tick(place, fmt::format("{}{}", from, bin + 1 == kGapBins ? "+" : ""));
    }
    const auto count = static_cast<double>(period.histogram[bin]);
    if (count == 0) continue;
    svg += bar(from >= kLimitPeriods ? "miss" : "bar", place, 0.9 / kGapBins,
               (std::log10(count) + 1) / decades,
               fmt::format("{} gaps just over {} periods", period.histogram[bin], from));
  }
  return chart("All gaps by their length in periods, counted on a logarithmic scale.", svg);
}

std::string period_section(const Report& report, const PeriodReport& period) {
  Rows rows = {{"Periods", "At", "Controller", "Coupler", "What took the time"}};
  for (const Gap& gap : period.worst) {
    rows.push_back({fmt::format("{:.2f}", period.in_periods(gap.length)),
                    fmt::format("{:.3f}s", to_seconds(gap.from)), gap.controller, gap.coupler,
                    explanation_of(gap)});
  }
  return fmt::format("<h2>Gaps at {}</h2>\n", format_duration(period.period)) +
         timeline(report, period) + histogram(period) + (period.worst.empty() ? "" : table(rows));
}

std::string opening(const Report& report) {
  std::string html = "<dl>\n";
  for (const auto& [heading, sentences] : opening_of(report)) {
    html += fmt::format("<dt>{}</dt><dd>{}</dd>\n", heading, escaped(sentences));
  }
  return html + "</dl>\n";
}

std::string promises(const Report& report) {
  std::string html = "<table>\n";
  for (std::size_t i = 0; i < kPromises; ++i) {
    const auto promise = static_cast<Promise>(i);
    const std::string_view outcome = name_of(report.verdict(promise));
    html += fmt::format("<tr><th class='{0}'>{0}</th><td>{1}<br><small>{2}</small></td></tr>\n",
                        outcome, statement_of(promise), escaped(evidence_for(report, promise)));
  }
  return html + "</table>\n";
}

/// Nothing if there are only headings.
std::string section(std::string_view title, const Rows& rows) {
  return rows.size() < 2 ? "" : fmt::format("<h2>{}</h2>\n{}", title, table(rows));
}

}  // namespace

std::string to_html(const Report& report) {
  Rows findings = {{"Kind", "At", "Controller", "Detail"}};
  for (const std::string& complaint : report.complaints)
    findings.push_back({"complaint", "", "", complaint});
  for (const std::string& hole : report.holes)
    findings.push_back({"incomplete record", "", "", hole});
  for (const Finding& finding : report.findings) {
    findings.push_back({std::string(name_of(finding.violation)),
                        fmt::format("{:.3f}s", to_seconds(finding.time)), finding.controller,
                        finding.detail});
  }
  Rows figures = {{"Subject", "Result"}};
  for (const auto& [heading, sentence] : figures_of(report)) figures.push_back({heading, sentence});
  for (const auto& [heading, number] : extras_of(report)) figures.push_back({heading, number});
  Rows faults = {{"Fault", "Target", "From", "Until"}};
  for (const FaultEntry& fault : report.faults) {
    faults.push_back({fault.kind, fault.target, fmt::format("{:.3f}s", to_seconds(fault.from)),
                      fmt::format("{:.3f}s", to_seconds(fault.until))});
  }

  std::string html = fmt::format(
      "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n"
      "<meta name=viewport content='width=device-width, initial-scale=1'>\n"
      "<title>{0}: {1}</title>\n<style>{2}</style>\n"
      "<h1>{0}: <span class='{1}'>{1}</span></h1>\n{3}<h2>Promises</h2>\n",
      escaped(report.plant), name_of(report.verdict()), kStyle, opening(report));
  html += promises(report) + section("Findings", findings) +
          section("Deadlines", period_table(report)) +
          section("Gaps against their floors", floor_table(report)) +
          section("Machine stops", stop_table(report)) +
          section("Causes of misses", network_table(report)) +
          section("Cost of a scan, in microseconds of CPU on all hosts", cost_table(report));
  for (const PeriodReport& period : report.periods) html += period_section(report, period);
  return html + section("Largest episodes of misses", episode_table(report)) +
         section("Figures", figures) + section("Injected faults", faults) + "</html>\n";
}

}  // namespace vplc::verify
