#include "deploy/plan/upgrade.hpp"

#include "deploy/plan/preview.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/scratch.hpp"

namespace vplc::deploy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

using Upgrade = plant::Scratch;

TEST_F(Upgrade, ListsWhatIsRefusedOrChangedAndLetsADeployMendIt) {
  write_file(folder_ / "mean.st", "PROGRAM P VAR a : INT; END_VAR\na := SHR(a + a, 1);");
  write_file(folder_ / "caps.st", "PROGRAM P VAR\nc : CTD; END_VAR");
  const plant::Plant plant = described(R"(
    host = [{ name = "a", address = "127.0.0.1:4100" }]
    controller = [{ name = "mean", period = "10ms", program = "mean.st" },
                  { name = "caps", period = "10ms", program = "caps.st" }])");
  const Revision stored = revision_of_files(plant);
  write_file(folder_ / "mean.st", "PROGRAM P VAR a : INT; END_VAR");
  const UpgradeFindings found = check_upgrade(plant, stored);
  EXPECT_THAT(found.refusals, ElementsAre(StartsWith("mean.st:2:6: error: this operand of SHR")));
  EXPECT_THAT(found.changes, ElementsAre("caps.st:2:5: this counter now stops at 0"));
  EXPECT_THAT(preview(plant, plant, stored, revision_of_files(plant), {}).text,
              HasSubstr("this release refuses its old program"));
}

TEST_F(Upgrade, PlanForAPlantThatIsOffAsksOnlyAboutRetainedValues) {
  const auto with = [&](const std::string& valves) {
    write_file(
        folder_ / "p.st",
        "VAR_GLOBAL Count : INT; END_VAR FUNCTION_BLOCK Valve METHOD FB_init : BOOL VAR_INPUT "
        "bInitRetains, bInCopyCode : BOOL; END_VAR Count := Count + 1; END_METHOD "
        "END_FUNCTION_BLOCK PROGRAM P VAR " +
            valves + " : Valve; END_VAR END_PROGRAM");
    return described(R"(host = [{ name = "a", address = "127.0.0.1:4100" }]
                        controller = [{ name = "k", period = "10ms", program = "p.st" }])");
  };
  const Revision earlier = revision_of_files(with("Inlet"));
  const plant::Plant plant = with("Inlet, Drain");
  const Revision next = revision_of_files(plant);
  EXPECT_THAT(preview(plant, plant, earlier, next, {}).text, HasSubstr("stop the plant"));
  EXPECT_TRUE(preview(plant, plant, earlier, next, {}, true).losses.empty());
}

TEST_F(Upgrade, PlanNamesAMeaningThatChangesThoughNoFileDoes) {
  write_file(folder_ / "bits.st",
             "{tool 'codesys'} PROGRAM P VAR d : DWORD; END_VAR\nd := SHL(d, 32);");
  write_file(folder_ / "same.st", "PROGRAM P VAR r : REAL; n : INT; END_VAR n := TO_INT(r);");
  const auto with = [&](const std::string& settings) {
    return described(R"(
      host = [{ name = "a", address = "127.0.0.1:4100" }]
      controller = [{ name = "bits", period = "10ms", program = "bits.st" },
                    { name = "same", period = "10ms", program = "same.st")" +
                     settings + " }]");
  };
  const plant::Plant plant = with("");
  const Revision present = revision_of_files(plant);
  Revision earlier = present;
  for (auto& [name, sources] : earlier.controllers) sources.dialect.rules = Level::k0_7;
  EXPECT_EQ(preview(plant, plant, earlier, present, {}).text,
            "same:\n  compiled by the rules of 0.9, and no longer by those of 0.7\n"
            "bits:\n  compiled by the rules of 0.9, and no longer by those of 0.7\n"
            "  > bits.st:2:6: this now takes its number of places modulo 32, as in CODESYS\n");
  Revision last = present;
  for (auto& [name, sources] : last.controllers) sources.dialect.rules = Level::k0_8;
  EXPECT_THAT(preview(plant, plant, earlier, last, {}).text,
              HasSubstr("same:\n  the same program, now under the rules of 0.8\n"));
  EXPECT_THAT(preview(plant, plant, present, earlier, {}).text, HasSubstr("undone at bits.st:2:6"));

  const plant::Plant stated = with(R"(, tool = "twincat", order = "file", strings = "utf-8")");
  const Revision stored = decode_revision(encode(revision_of_files(stated)));
  EXPECT_EQ(stored.controllers.at("same").dialect, (st::Dialect{.tool = st::Tool::codesys,
                                                                .order = st::Order::by_file,
                                                                .strings = st::Strings::utf8}));
  EXPECT_THAT(preview(plant, stated, present, stored, {}).text,
              StartsWith("same:\n  the tool whose meanings its files have\n"));

  const Revision sliced = revision_of_files(with(", slices = { MainTask = 5000 }"));
  EXPECT_THAT(decode_revision(encode(sliced)).controllers.at("same").dialect.slices,
              testing::ElementsAre(testing::Pair("MainTask", 5000)));
}

}  // namespace
}  // namespace vplc::deploy
