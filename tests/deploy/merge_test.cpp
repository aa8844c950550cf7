#include "deploy/folder/merge.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "deploy/folder/alignment.hpp"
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

TEST(Merge, NoEditBringsBackADeletedLine) {
  EXPECT_FALSE(merge("a\nb\nc\n", "a\nc\n", "a\nB\nc\n"));
  EXPECT_FALSE(merge("a\nb\nc\nd\n", "a\nb\nd\n", "a\nB\nC\nd\n"));
  EXPECT_FALSE(merge("a\nb\nc\nd\ne\n", "a\nc\nd\ne\n", "a\nc\nd\ne\nb\n"));
  EXPECT_FALSE(merge("a\nb\nc\nd\ne\n", "a\nc\nd\ne\nB\n", "a\nc\nd\ne\n"));
}

TEST(Merge, AChangeThatBothHaveMadeCountsOnce) {
  EXPECT_EQ(merge("a\nb\nc\nd\n", "a\nB\nc\nd\n", "a\nB\nc\nD\n"), "a\nB\nc\nD\n");
  EXPECT_FALSE(merge("a\nb\nc\n", "a\nB\nc\n", "a\nb\nC\n"));
}

TEST(Merge, AnEditIsNotPutIntoANewBlockThatBeginsAlike) {
  const std::string base = "x\nif\nlow\nmotor\nend\n";
  const std::string guarded = "x\nif guard\nlow\nmotor\nend\n";
  EXPECT_FALSE(merge(base, "x\nif\nlow\nvalve\nend\nif\nlow\nmotor\nend\n", guarded));
  EXPECT_EQ(merge(base, base + "if\nlow\nvalve\nend\n", guarded),
            guarded + "if\nlow\nvalve\nend\n");
  EXPECT_FALSE(merge("x\nb\n", "x\nx\nb\n", "x\nB\n"));
}

/// The pairs that are in every longest common row from those places on, and its length.
using Pairs = std::map<std::size_t, std::size_t>;
std::pair<std::size_t, Pairs> in_every_row(const Lines& from, const Lines& to, std::size_t first,
                                           std::size_t other_first) {
  std::pair<std::size_t, Pairs> best{0, {{from.size(), to.size()}}};
  for (std::size_t at = first; at < from.size(); ++at) {
    for (std::size_t other = other_first; other < to.size(); ++other) {
      if (from[at] != to[other]) continue;
      auto [length, pairs] = in_every_row(from, to, at + 1, other + 1);
      pairs[at] = other;
      if (length + 1 > best.first) best = {length + 1, pairs};
      if (length + 1 < best.first) continue;
      std::erase_if(best.second, [&, &row = pairs](const auto& pair) {
        return std::ranges::find(row, pair) == row.end();
      });
    }
  }
  return best;
}

TEST(Merge, ALineIsCertainOnlyIfEveryShortestEditKeepsIt) {
  std::mt19937 random(1);
  const auto draw = [&] {
    Lines lines(random() % 8);
    for (std::string_view& line : lines) line = std::array{"a", "b", "c", "d"}[random() % 4];
    return lines;
  };
  for (int round = 0; round < 3000; ++round) {
    const Lines from = draw();
    const Lines to = draw();
    ASSERT_EQ(certain_lines(from, to), in_every_row(from, to, 0, 0).second) << round;
  }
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
    ASSERT_EQ(merge(base, theirs, ours) == ours, theirs == base) << theirs << "--\n" << ours;
    const std::optional<std::string> result = merge(base, theirs, ours);
    if (!result) continue;
    ++merged;
    ASSERT_EQ(*result, both);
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
