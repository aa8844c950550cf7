#include "base/error.hpp"
#include "st/image/wired_members.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

TEST(WiredMembers, AValueMayNotGiveOneThatIsAnInput) {
  const auto program = compile_text(
      "TYPE S : STRUCT Target : INT; Level AT %I* : INT; Flow AT %Q* : INT; END_STRUCT END_TYPE "
      "PROGRAM Main VAR Tanks : ARRAY[1..2] OF S; END_VAR END_PROGRAM "
      "VAR_CONFIG Main.Tanks[2].Level AT %IW0 : INT; Main.Tanks[2].Flow AT %QW0 : INT; END_VAR");
  const auto refusal_of = [&](std::string_view name, std::string_view value) -> std::string {
    const Tag tag = program->find_tag(name);
    try {
      require_no_input(tag, parse_parts(tag, value));
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  };
  EXPECT_EQ(refusal_of("Tanks[2]", "(Target := 1, Flow := 2)"), "");
  EXPECT_EQ(refusal_of("Tanks", "[(Level := 3)]"), "");
  EXPECT_THAT(refusal_of("Tanks[2]", "(Level := 3)"), testing::HasSubstr("Tanks[2].Level is an"));
  EXPECT_THAT(refusal_of("Tanks", "[2((Level := 3))]"), testing::HasSubstr("Tanks[2].Level is an"));
}

}  // namespace
}  // namespace vplc::st
