#include "deploy/revision/plant_copy.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/file.hpp"
#include "deploy/archive/archive.hpp"
#include "plant/keys/keys.hpp"
#include "plant/scratch.hpp"

namespace vplc::deploy {
namespace {

class OldBackup : public plant::Scratch {
 protected:
  /// Whether a backup of 0.6.0 vouches for the order of its values, if its last deploy went from
  /// the first program to the second.
  bool vouches(const std::string& names, int factor) {
    const std::filesystem::path backup = folder_ / (names + std::to_string(factor));
    std::filesystem::remove_all(folder_ / "revisions");
    plant::Plant plant;
    for (const std::uint64_t number : {1, 2}) {
      write_file(
          folder_ / "p.st",
          fmt::format(
              "TYPE Drink : ({}, Last); END_TYPE PROGRAM P VAR RETAIN Volume : "
              "ARRAY[Drink#First..Drink#Last] OF INT; END_VAR Volume[Milk] := {}; END_PROGRAM",
              "First, " + (number == 1 ? "Milk, Juice" : names), number == 1 ? 1 : factor));
      plant = described(
          "revisions = 'revisions'\nhost = {name = 'a', address = "
          "'127.0.0.1:1'}\n[[controller]]\nname = 'p'\n"
          "program = 'p.st'\nperiod = '10ms'\nstandbys = 0\n[[controller.segment]]\n"
          "address = '127.0.0.1:5000'\ncouplers = [{inputs = 2, outputs = 2}]\n");
      Revision revision{.number = number, .release = 6};
      revision.take_files(plant, {0});
      for (const auto& folder : {folder_, backup})
        EXPECT_TRUE(folder_archive(folder / "revisions")->put(revision));
    }
    if (!exists(plant.keys_folder)) plant::create_keys(plant);
    return unedited_since(backup, plant).contains("p");
  }
};

TEST_F(OldBackup, VouchesForNoOrderThatItsLastDeployChanged) {
  EXPECT_TRUE(vouches("Milk, Juice", 2));
  EXPECT_FALSE(vouches("Juice, Milk", 1));
}

}  // namespace
}  // namespace vplc::deploy
