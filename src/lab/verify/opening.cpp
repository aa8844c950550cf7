#include "lab/verify/opening.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "lab/verify/wording.hpp"

namespace vplc::verify {
namespace {

using Words = std::pair<std::string_view, std::string_view>;

/// What each kind of fault does. Others go by their own names.
constexpr Words kFaults[] = {
    {"kill", "a server died without warning"},
    {"freeze", "a server froze and woke up again"},
    {"wipe", "a server died and came back with an empty disk"},
    {"rack", "a whole rack died"},
    {"both", "every server with a copy of one controller died"},
    {"isolate", "a server was cut off from the network"},
    {"cut-in", "a server could not receive"},
    {"cut-out", "a server could not send"},
    {"cut-field", "a server was cut off from the couplers"},
    {"block-replication", "a server was cut off from the other servers"},
    {"loss", "the network lost packets"},
    {"delay", "the network delayed packets"},
    {"slow", "servers ran slowly"},
    {"reboot", "couplers were switched off and on"},
    {"drain", "a server was taken out of service"},
    {"dark", "couplers were unplugged"},
    {"power", "every server lost power"},
    {"outage", "a server's machine went down"},
};

/// What it means that each promise broke.
constexpr std::array<std::string_view, kPromises> kBreaches = {
    "a retained value was lost, or could have been",
    "a coupler took outputs twice, out of order or from two copies",
    "a coupler kept old outputs and did not go safe",
    "outputs differed from those of a run with no faults",
    "a controller ran unprotected without saying so, or did not go safe once it was lost",
};

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

std::string times(std::uint64_t count) {
  return count == 1 ? "once" : counted(count, "time");
}

std::tm beginning_of(Duration began) {
  return fmt::gmtime(std::time_t{floor<std::chrono::seconds>(began).count()});
}

std::string plant_of(const Report& report) {
  std::uint64_t controllers = 0;
  std::uint64_t couplers = 0;
  std::vector<std::string> periods;
  for (const PeriodReport& period : report.periods) {
    controllers += period.controllers;
    couplers += period.couplers;
    periods.push_back(
        fmt::format("{} every {}", period.controllers, format_duration(period.period)));
  }
  return fmt::format("The plant \"{}\": {} on {}, with {}.{}", report.plant,
                     counted(controllers, "controller"), counted(report.hosts, "server"),
                     counted(couplers, "coupler"),
                     periods.empty() ? "" : fmt::format(" Scans: {}.", fmt::join(periods, ", ")));
}

std::string faults_of(const Report& report) {
  std::map<std::string_view, std::uint64_t> kinds;
  for (const FaultEntry& fault : report.faults) ++kinds[fault.kind];
  kinds.erase("start-up");
  std::vector<std::string> parts;
  for (const auto& [kind, count] : kinds) {
    const Words* const known = std::ranges::find(kFaults, kind, &Words::first);
    parts.push_back(
        fmt::format("{} ({})", known == std::end(kFaults) ? kind : known->second, times(count)));
  }
  if (report.counts.program_changes > 0) {
    parts.push_back(fmt::format("a running controller's program was changed ({})",
                                times(report.counts.program_changes)));
  }
  return parts.empty() ? "No fault was injected."
                       : fmt::format("On purpose, {}.", fmt::join(parts, "; "));
}

std::string time_of(const Report& report) {
  const double seconds = to_seconds(report.duration);
  if (!report.began) return fmt::format("For {:.1f} s of simulated time.", seconds);
  return fmt::format("From {:%F %T} UTC, for {:.1f} s.", beginning_of(*report.began), seconds);
}

Duration longest_excused_gap(const Report& report) {
  Duration longest{};
  for (const PeriodReport& each : report.periods) longest = std::max(longest, each.excused_gap_max);
  return longest;
}

std::string verdict_of(const Report& report) {
  std::vector<std::string_view> breaches;
  for (std::size_t i = 0; i < kPromises; ++i) {
    if (report.count(static_cast<Promise>(i)) > 0) breaches.push_back(kBreaches.at(i));
  }
  if (!breaches.empty()) return fmt::format("Failed: {}.", fmt::join(breaches, "; "));
  if (report.verdict() == Verdict::not_shown) {
    return fmt::format("No result. {}{}", summary_of(report),
                       report.complaints.empty()
                           ? ""
                           : fmt::format(" The cause: {}.", fmt::join(report.complaints, "; ")));
  }
  if (report.verdict() == Verdict::late)
    return "Late. Every output was right, but some came too late.";
  return longest_excused_gap(report) == Duration() ? "Passed. Every output was right and on time."
                                                   : "Passed. Every output was right.";
}

/// A fault may excuse these, and a reader must hear of them all the same.
std::string losses_of(const Report& report) {
  if (report.counts.controllers_lost == 0) {
    const bool shown = report.verdict(Promise::held_first) == Verdict::held;
    return shown ? " No count or other retained value was lost." : "";
  }
  return fmt::format(
      " {} lost every copy, or stood still at the end. Restarts from an older state: {}.",
      counted(report.counts.controllers_lost, "controller"), report.counts.rollbacks);
}

std::string timing_of(const Report& report) {
  if (report.periods.empty() || report.counts.scans == 0) return "";
  const auto in_periods = [](const PeriodReport& each) { return each.in_periods(each.gap_max); };
  const auto gap_of = [&](const PeriodReport& each) {
    return fmt::format("{:.2f} scan periods ({:.1f} ms)", in_periods(each), to_ms(each.gap_max));
  };
  const PeriodReport& slowest =
      *std::ranges::max_element(report.periods, {}, &PeriodReport::gap_max);
  const PeriodReport& worst = *std::ranges::max_element(report.periods, {}, in_periods);
  std::uint64_t excused = 0;
  for (const PeriodReport& period : report.periods) excused += period.excused_trips;
  std::string text = fmt::format(
      " The longest wait for fresh outputs was {}, and the limit is 2{}.", gap_of(worst),
      report.counts.stock_devices > 0 ? ", or 3 for a stock device" : "");
  if (&worst != &slowest)
    text += fmt::format(" A slower controller waited longer, but fewer of its periods: {}.",
                        gap_of(slowest));
  if (const Duration stood = longest_excused_gap(report); stood != Duration()) {
    text += fmt::format(
        " Apart from that, outputs stood still for up to {:.1f} s at start-up, or in faults that "
        "no standby can cover.",
        to_seconds(stood));
  }
  if (report.safe_trips() > 0) {
    text += fmt::format(" Couplers dropped to their safe values {}, which stops their machines.",
                        times(report.safe_trips()));
  }
  if (excused > 0) {
    text += fmt::format(
        " Not counted: couplers went safe {} at start-up, or in faults that no standby can cover.",
        times(excused));
  }
  if (report.counts.program_faults > 0) {
    return text + fmt::format(" A program faulted {}, which stops its machine.",
                              times(report.counts.program_faults));
  }
  return report.safe_trips() + excused == 0 ? text + " No coupler dropped to its safe values."
                                            : text;
}

}  // namespace

std::vector<std::pair<std::string, std::string>> opening_of(const Report& report) {
  return {{"Tested", plant_of(report) + " " + faults_of(report)},
          {"When", time_of(report)},
          {"Result", verdict_of(report) + timing_of(report) + losses_of(report)}};
}

std::string iso_beginning_of(const Report& report) {
  return report.began ? fmt::format("{:%FT%T}Z", beginning_of(*report.began)) : "";
}

}  // namespace vplc::verify
