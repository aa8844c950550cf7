#include "deploy/revision/last_change.hpp"

#include <gtest/gtest.h>

#include "deploy/plan/seating.hpp"

namespace vplc::deploy {
namespace {

using Names = std::vector<std::string>;

/// Revision 2 edits the description of a controller on a, b and c.
struct LastChange : testing::Test {
  LastChange() {
    record({{"a", "b", "c"}});
    description = "edited";
    record(line());
  }

  [[nodiscard]] Placement line() const { return revisions.back().placements.at("line"); }
  void record(Placement placement) {
    revisions.push_back({.number = revisions.size() + 1,
                         .description = description,
                         .placements = {{"line", std::move(placement)}}});
  }
  void step_to(const Names& hosts) { record(step_towards(line(), hosts, std::nullopt)); }
  [[nodiscard]] std::uint64_t undone() const {
    const auto get = [&](std::uint64_t number) { return revisions.at(number - 1); };
    return last_change(revisions.back(), get).number;
  }

  std::string description = "first";
  std::vector<Revision> revisions;
};

TEST_F(LastChange, IsNoRemovalOfAHostThatFailed) {
  step_to({"b", "c"});
  step_to({"a", "b", "c"});
  EXPECT_EQ(undone(), 2);
  record(line());  // As a stop does.
  EXPECT_EQ(undone(), 2);
}

TEST_F(LastChange, IsNoMoveThatFailedThoughItsNewcomersStay) {
  step_to({"d", "b", "c"});
  step_to({"d", "e", "c"});
  step_to({"a", "b", "c", "d", "e"});
  EXPECT_EQ(undone(), 2);
}

TEST_F(LastChange, IsNoMoveThatWasKilledAndThenTakenBack) {
  step_to({"d", "e", "f"});
  step_to({"a", "b", "c"});
  EXPECT_EQ(undone(), 2);
  record(arrived_at(line(), {"a", "b", "c"}));
  EXPECT_EQ(undone(), 2);
}

TEST_F(LastChange, IsTheEditWhoseMoveARepeatHasFinished) {
  description = "moved";
  step_to({"d", "e", "f"});
  record(arrived_at(line(), {"d", "e", "f"}));
  EXPECT_EQ(undone(), 3);
}

TEST_F(LastChange, IsTheRollbackOfABrokenMove) {
  step_to({"b", "c"});
  step_to({"a", "b", "c"});
  revisions.back().rollback_goal = 4;
  EXPECT_EQ(undone(), 4);
}

TEST_F(LastChange, IsNoBrokenMoveForSeatsThatTheEditFoundClosed) {
  description = "edited while a seat was being healed";
  step_to({"d", "b", "c"});
  const Revision edit = revisions.back();
  record(line());  // As a stop does.
  EXPECT_EQ(undone(), edit.number);
  EXPECT_FALSE(is_midway(revisions.back(), edit));
  step_to({"d", "e", "c"});
  EXPECT_TRUE(is_midway(revisions.back(), edit));
}

TEST_F(LastChange, MayBeAMoveAlone) {
  const auto move_to = [&](const Names& hosts) {
    step_to(hosts);
    record(arrived_at(line(), hosts));
  };
  move_to({"d", "b", "c"});
  EXPECT_EQ(undone(), 4);
  step_to({"b", "c"});
  step_to({"d", "b", "c"});
  EXPECT_EQ(undone(), 4);
  move_to({"a", "b", "c"});
  EXPECT_EQ(undone(), 8);
}

}  // namespace
}  // namespace vplc::deploy
