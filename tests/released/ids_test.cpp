// A release's revision must compile to the program that it was, or no host of this build could join
// that release's. README.md says what to do if this fails.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "deploy/revision/packing.hpp"
#include "released/platform.hpp"
#include "st/program.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kParts = 16;

std::string id_of(const Json& program, Level rules) {
  const st::TemporaryFolder folder;
  std::vector<std::filesystem::path> files;
  for (const Json& file : program.at("files")) {
    const auto own = folder.path() / std::to_string(files.size());
    std::filesystem::create_directory(own);
    write_file(files.emplace_back(own / file.at(0).get<std::string>()),
               file.at(1).get<std::string>());
  }
  st::CompileOptions options{.program_name = program.at("program"),
                             .period = Duration(program.at("period").get<Duration::rep>()),
                             .step_budget = program.at("steps"),
                             .dialect = {program.at("addresses"), program.at("tags"), rules},
                             .mark_writes = program.at("marks"),
                             .runs_blocks = program.at("blocks")};
  if (rules >= Level::k0_8) {
    program.at("tool").get_to(options.dialect.tool);
    program.at("order").get_to(options.dialect.order);
    program.at("strings").get_to(options.dialect.strings);
    program.at("leave_out").get_to(options.dialect.left_out);
    program.at("slices").get_to(options.dialect.slices);
  }
  for (const Json& events : program.at("events"))
    options.input_events.push_back({events.at(0), events.at(1)});
  return fmt::format("{:016x}", st::compile(files, options)->fingerprint());
}

void expect_released_ids(Level rules, std::size_t part) {
  if (!is_released_platform()) GTEST_SKIP() << "the ids are those of x86-64 with SLEEF 3.5.1";
  const Json programs = Json::parse(deploy::unpack(read_file(
      fmt::format(VPLC_ROOT "/tests/released/programs-{}.0.json.zst", name_of(rules)), 1U << 20)));
  ASSERT_GT(programs.size(), 800);
  for (std::size_t at = part; at < programs.size(); at += kParts)
    EXPECT_EQ(id_of(programs[at], rules), programs[at].at("id")) << programs[at].at("files").dump();
}

using ProgramsOf070 = testing::TestWithParam<std::size_t>;
using ProgramsOf080 = testing::TestWithParam<std::size_t>;

TEST_P(ProgramsOf070, KeepTheirIdsUnderItsRules) {
  expect_released_ids(Level::k0_7, GetParam());
}

TEST_P(ProgramsOf080, KeepTheirIdsUnderItsRules) {
  expect_released_ids(Level::k0_8, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Part, ProgramsOf070, testing::Range<std::size_t>(0, kParts));
INSTANTIATE_TEST_SUITE_P(Part, ProgramsOf080, testing::Range<std::size_t>(0, kParts));

}  // namespace
}  // namespace vplc
