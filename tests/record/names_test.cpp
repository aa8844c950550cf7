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

}  // namespace
}  // namespace vplc::record
