#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/file.hpp"
#include "cli/program_options.hpp"
#include "st/survey/survey.hpp"

namespace vplc::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

std::vector<std::string> paths;
std::string folder;
bool as_json = false;
ProgramOptions options;

struct KindName {
  std::string_view key;
  std::string_view heading;
};

const KindName& name_of(st::Blocker::Kind kind) {
  static constexpr std::array<KindName, 6> kNames{{{"file", "Files that vplc cannot read"},
                                                   {"unsupported", "Features that vplc lacks"},
                                                   {"library", "Names that nothing declares"},
                                                   {"stand_in", "Stand-ins to finish"},
                                                   {"setting", "Settings to give"},
                                                   {"error", "Code that vplc refuses"}}};
  return kNames.at(static_cast<std::size_t>(kind));
}

/// Rounded down, so that 100 means all.
std::size_t percent_of(const st::ProjectSurvey& survey) {
  if (survey.statements == 0) return survey.blockers.empty() ? 100 : 0;
  return 100 * survey.accepted / survey.statements;
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

void print_json(const st::ProjectSurvey& survey, const std::vector<std::string>& written) {
  Json blockers = Json::array();
  for (const st::Blocker& blocker : survey.blockers) {
    Json places = Json::array();
    for (const auto& [file, line, column, within] : blocker.places)
      places.push_back({{"file", file}, {"line", line}, {"column", column}, {"within", within}});
    blockers.push_back({{"kind", name_of(blocker.kind).key},
                        {"problem", blocker.problem},
                        {"remedy", blocker.remedy},
                        {"count", blocker.places.size()},
                        {"places", std::move(places)}});
  }
  const Json whole{{"runs", survey.blockers.empty()},
                   {"files", survey.files},
                   {"statements", survey.statements},
                   {"accepted", survey.accepted},
                   {"percent", percent_of(survey)},
                   {"blockers", std::move(blockers)},
                   {"written", written}};
  fmt::print("{}\n", whole.dump(2, ' ', false, Json::error_handler_t::replace));
}

/// Blockers that follow each other with the same remedy have it once, after the last.
void print_text(const st::ProjectSurvey& survey) {
  const std::vector<st::Blocker>& all = survey.blockers;
  std::size_t places = 0;
  for (std::size_t at = 0; at < all.size(); ++at) {
    const st::Blocker& blocker = all[at];
    if (at == 0 || all[at - 1].kind != blocker.kind)
      fmt::print("{}\n", name_of(blocker.kind).heading);
    const auto& [file, line, column, within] = blocker.places.front();
    fmt::print("{:6}  {}\n        {}:{}:{}{}{}\n", blocker.places.size(), blocker.problem, file,
               line, column, within.empty() ? "" : ": ", within);
    const bool ends_kind = at + 1 == all.size() || all[at + 1].kind != blocker.kind;
    if (ends_kind || all[at + 1].remedy != blocker.remedy)
      fmt::print("        Remedy: {}\n\n", blocker.remedy);
    places += blocker.places.size();
  }
  fmt::print("vplc accepts {} of {} in {} ({}%).\n", survey.accepted,
             counted(survey.statements, "statement"), counted(survey.files, "file"),
             percent_of(survey));
  if (all.empty()) return fmt::print("Nothing keeps this project from running.\n");
  fmt::print("{} in {} must go before it runs. Survey it again then, since one can hide another.\n",
             counted(all.size(), "blocker"), counted(places, "place"));
}

/// A file that is there already is the engineer's, and stays as it is.
std::vector<std::string> write_stand_ins(const st::ProjectSurvey& survey) {
  std::vector<std::string> written;
  for (const auto& [name, text] : survey.stand_ins) {
    const fs::path file = fs::path(folder) / name;
    fs::create_directories(folder);
    if (exists(symlink_status(file))) {
      fmt::print(stderr, "warning: {} is there already, so it was not written\n", file.string());
      continue;
    }
    replace_file(file, text);
    written.push_back(file);
  }
  return written;
}

int run() {
  if (!folder.empty() && fs::exists(folder) && !fs::is_directory(folder))
    throw InputError(folder + ": --write-stand-ins needs a folder");
  const st::ProjectSurvey survey = st::survey({paths.begin(), paths.end()}, options.read());
  const std::vector<std::string> written =
      folder.empty() ? std::vector<std::string>() : write_stand_ins(survey);
  if (as_json) {
    print_json(survey, written);
  } else {
    print_text(survey);
    if (!written.empty()) {
      fmt::print("Wrote {} to {}. Finish each, and give that folder after the project.\n",
                 counted(written.size(), "stand-in"), folder);
    }
  }
  return survey.blockers.empty() ? kDone : kFailed;
}

std::vector<Argument> arguments() {
  options.given.period = std::chrono::microseconds(1);  // Any task's interval suits this.
  return options.after(
      {{"PATH", &paths, "A project's files or folders, and those of its stand-ins", true},
       {"--json", &as_json, "Print JSON, with every place"},
       {"--write-stand-ins", &folder, "Begin a stand-in in this folder for each missing name"},
       {"--period", &options.given.period,
        "The controller's period, which the tasks' intervals must suit"}});
}

const Registration kSurvey({
    "survey",
    "List all that keeps a project from running",
    arguments(),
    run,
});

}  // namespace
}  // namespace vplc::cli
