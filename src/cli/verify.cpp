#include <fmt/core.h>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "deploy/agent/own_description.hpp"
#include "lab/drill/fault_plan.hpp"
#include "lab/verify/chronicle.hpp"
#include "lab/verify/offline.hpp"
#include "lab/verify/recorded_editions.hpp"
#include "lab/verify/report_files.hpp"

namespace vplc::cli {
namespace {

std::vector<std::string> folders;
std::string report_file;
std::string html_file;
double from_seconds = 0;
std::vector<std::string> faults;

verify::Fault read_fault(const plant::Plant& plant, const std::string& text) {
  const drill::PlannedFault plan = drill::parse_fault(plant, text);
  const Instant from(plan.at);
  return drill::to_tell(plan, from, plan.length ? from + *plan.length : kNever);
}

verify::Circumstances read_circumstances(const plant::Plant& plant,
                                         std::span<const std::filesystem::path> paths) {
  constexpr double kLatestSeconds = 4e9;
  if (!(from_seconds >= 0 && from_seconds < kLatestSeconds)) {
    throw InputError("--from takes seconds since 1970, as `date +%s.%N` prints them");
  }
  verify::Circumstances circumstances = verify::circumstances_in(plant, paths);
  if (from_seconds > 0) {
    if (circumstances.drill)
      throw InputError("--from is not for a drill, which knows its own times");
    circumstances.measured_from = round<Duration>(std::chrono::duration<double>(from_seconds));
  }
  for (const std::string& text : faults) circumstances.faults.push_back(read_fault(plant, text));
  return circumstances;
}

int run() {
  const verify::ReportFiles files(report_file, html_file);
  const bool described = folders.size() > 1 && !std::filesystem::is_directory(folders.front());
  const std::vector<std::filesystem::path> paths(folders.begin() + (described ? 1 : 0),
                                                 folders.end());
  const record::Recording recording(paths);
  const verify::RecordedPlant recorded =
      described ? verify::RecordedPlant(
                      deploy::read_edited(folders.front(), plant::every_controller).plant,
                      recording, paths)
                : verify::RecordedPlant(recording, paths);
  const verify::Circumstances circumstances = read_circumstances(recorded.lineage().plant, paths);
  std::vector<verify::Subject> subjects = verify::subjects_of(recorded.lineage());
  fmt::print(stderr, "{}", verify::add_recorded_editions(subjects, recording, paths));
  const verify::Report report = verify::check_recording(subjects, recording, circumstances);
  fmt::print("{}{}", verify::to_text(report), recording.cuts());
  files.write(report);
  return report.exit_status();
}

const Registration kVerify({
    "verify",
    "Check every promise against a recording",
    {
        {"DIR", &folders,
         "The recording, or one from each machine. For one from before 0.4.0, name the plant "
         "description first",
         true},
        {"--from", &from_seconds,
         "When measuring began, in seconds since 1970; excuses the start-up"},
        {"--fault", &faults, "A fault that struck, written as for a drill; may be repeated"},
        {"--report", &report_file, "Write the report to this file as JSON"},
        {"--html", &html_file, "Write the report to this file as a web page"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
