#include "deploy/folder/merge.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "deploy/folder/own_keys.hpp"

namespace vplc::deploy {
namespace {

TEST(Merge, JoinsEditsOfDifferentLines) {
  EXPECT_EQ(merge("a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\nd\n"), "A\nb\nC\nd\n");
}

TEST(Merge, LeavesEditsOfOneLineToTheUser) {
  EXPECT_FALSE(merge("a\nb\nc\n", "a\nB\nc\n", "a\nX\nc\n"));
  EXPECT_FALSE(merge("a\nb\n", "a\nb\nc\n", "a\nb\nd\n"));
}

TEST(Merge, AnEditDoesNotBringBackADeletedLine) {
  EXPECT_FALSE(has_changes_of("a\nb\nc\n", "a\nc\n", "a\nB\nc\n"));
  EXPECT_FALSE(merge("a\nb\nc\n", "a\nc\n", "a\nB\nc\n"));
}

TEST(Merge, AChangeThatCameByGitMayHaveAnEditBesideIt) {
  EXPECT_TRUE(has_changes_of("a\nb\nc\n", "a\nB\nc\n", "a\nB\nC\n"));
  EXPECT_FALSE(has_changes_of("a\nb\nc\n", "a\nB\nc\n", "a\nb\nC\n"));
}

TEST(Merge, ALineThatWasDoubledIsAChange) {
  EXPECT_FALSE(has_changes_of("x\nb\n", "x\nx\nb\n", "x\nB\n"));
}

TEST(Merge, KeepsTheLineEndsAndTheMarkOfOurs) {
  const std::string mark = "\xEF\xBB\xBF";
  EXPECT_EQ(merge("a\nb\nc\n", "A\nb\nc", mark + "a\r\nb\r\nC\r\n"), mark + "A\r\nb\r\nC\r\n");
  EXPECT_EQ(digest_of_lines("a\nb\n"), digest_of_lines(mark + "a\r\nb"));
}

TEST(Merge, LosesNoEditOfEitherSide) {
  std::mt19937 random(1);
  int merged = 0;
  for (int round = 0; round < 2000; ++round) {
    std::string base;
    std::array<std::string, 2> sides;
    std::string both;
    for (int line = 0; line < 12; ++line) {
      const std::string old = fmt::format("{}\n", line);
      const std::string added = fmt::format("new {}\n", line);
      const std::string edited = std::array{std::string(), added, old + added}[random() % 3];
      const std::size_t editor = random() % 10;
      base += old;
      both += editor < sides.size() ? edited : old;
      for (const std::size_t side : {0, 1}) sides[side] += editor == side ? edited : old;
    }
    const auto& [theirs, ours] = sides;
    ASSERT_EQ(has_changes_of(base, theirs, ours), theirs == base) << theirs << "--\n" << ours;
    const std::optional<std::string> result = merge(base, theirs, ours);
    if (!result) continue;
    ++merged;
    ASSERT_EQ(*result, both);
    ASSERT_TRUE(has_changes_of(base, theirs, both)) << theirs << "--\n" << both;
  }
  EXPECT_GT(merged, 1000);
}

TEST(OwnKeys, AreOnlyThoseAtTheTop) {
  const std::string own =
      "# Mill\nname = \"m\"\netcd = [\n  \"http://a\", # [1\n]\npartners = 2\n"
      "keys=\"../keys\"\n[[host]]\nname = \"a\"\n";
  const std::string shared = "# Mill\npartners = 2\n[[host]]\nname = \"a\"\n";
  EXPECT_EQ(without_own_keys(own), shared);
  EXPECT_EQ(with_own_keys(shared, own), own);
  EXPECT_EQ(with_own_keys("partners = 4\n", own),
            "name = \"m\"\netcd = [\n  \"http://a\", # [1\n]\nkeys=\"../keys\"\npartners = 4\n");
}

}  // namespace
}  // namespace vplc::deploy
