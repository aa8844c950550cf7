#include "record/names.hpp"

#include "plant/scratch.hpp"

namespace vplc::record {
namespace {

using RecordedNames = plant::Scratch;

TEST_F(RecordedNames, ARecorderMayRestartAfterADeployThatItSaw) {
  const Names first{.controllers = {{"tank", 1, 10'000'000}}};
  Names later = first;
  later.controllers.push_back({"belt", 2, 10'000'000});
  write_names(folder_, first);
  EXPECT_THROW(write_names(folder_, later), InputError);

  write_later_names(folder_, later);
  write_names(folder_, later);
  EXPECT_EQ(read_names(folder_).controllers, first.controllers);
}

TEST_F(RecordedNames, AMachineMayJoinAfterADeploy) {
  const Names first{.controllers = {{"tank", 1, 10'000'000}}};
  Names later = first;
  later.controllers.push_back({"belt", 2, 10'000'000});
  const std::array folders{folder_ / "joined", folder_ / "field"};
  write_names(folders[0], later);
  write_names(folders[1], first);
  EXPECT_THROW(first_names(folders), InputError);

  write_later_names(folders[1], later);
  EXPECT_EQ(first_names(folders).controllers, first.controllers);
}

}  // namespace
}  // namespace vplc::record
