#include "api/own_tokens.hpp"

#include <fstream>

#include "api/served_plant.hpp"

namespace vplc::api {
namespace {

using OwnTokensTest = ServedPlant;

TEST_F(OwnTokensTest, OneThatIsWithdrawnStaysSoThroughADeploy) {
  const std::string read_only = plant::read_token(plant_, plant::Access::read_only);
  const std::string operate = plant::read_token(plant_, plant::Access::operate);
  OwnTokens before(plant_, read_only, operate);
  std::ofstream(plant_.keys_folder / "operate.token") << "no token";
  ASSERT_FALSE(before.replaced());

  OwnTokens same(plant_, read_only, operate);
  same.go_on_from(before);
  EXPECT_TRUE(same.operate_withdrawn());
  EXPECT_EQ(same.alarm(), before.alarm());

  OwnTokens mended(plant_, read_only, "another");
  mended.go_on_from(before);
  EXPECT_FALSE(mended.operate_withdrawn());
}

}  // namespace
}  // namespace vplc::api
