#include <fmt/core.h>

#include "base/file.hpp"
#include "cli/command.hpp"
#include "verify/offline.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::vector<std::string> folders;
std::string report_file;
std::string html_file;

int run() {
  const plant::Plant plant = plant::load(plant_file);
  const std::vector<std::filesystem::path> paths(folders.begin(), folders.end());
  const record::Recording recording(paths);
  const verify::Report report = verify::check_recording(verify::subjects_of(plant), recording);
  fmt::print("{}", verify::to_text(report));
  if (!report_file.empty()) write_file(report_file, verify::to_json(report));
  if (!html_file.empty()) write_file(html_file, verify::to_html(report));
  return report.exit_status();
}

const Registration kVerify({
    "verify",
    "Check every promise against a recording",
    {
        {"PLANT", &plant_file, "The plant description", true},
        {"DIR", &folders, "The recording, or one from each machine", true},
        {"--report", &report_file, "Write the report to this file as JSON"},
        {"--html", &html_file, "Write the report to this file as a web page"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
