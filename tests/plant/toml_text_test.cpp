#include "plant/description/toml_text.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace vplc::plant {
namespace {

TEST(TomlText, AKeyOfVeryManyPartsIsRefusedButDotsElsewhereAreNot) {
  std::string dotted = "a";
  for (int part = 0; part < 200'000; ++part) dotted += ".a";
  for (const std::string& text : {"x = 1\n[" + dotted + "]", "x = 1\ny = { " + dotted + " = 1 }"}) {
    EXPECT_THAT([&] { return parse_toml("p.toml", text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("p.toml:2: a key may")));
  }
  const std::string text = "# " + dotted + "\nx = \"\"\"q\"\"\"\"\ny = \"" + dotted + "\"";
  EXPECT_EQ(parse_toml("p.toml", text).size(), 2);
}

}  // namespace
}  // namespace vplc::plant
