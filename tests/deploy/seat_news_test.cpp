#include "deploy/heal/seat_news.hpp"

#include <gtest/gtest.h>

#include "deploy/plan/seating.hpp"

namespace vplc::deploy {
namespace {

TEST(SeatNews, TheEndOfAMoveIsNoHealing) {
  const std::vector<std::string> hosts{"d", "e", "f"};
  const Placement first{{"a", "b", "c"}};
  const Placement moving = step_towards(first, hosts, std::nullopt);
  const std::string left = "line has just left a host, as an earlier move had asked";
  EXPECT_EQ(seat_news("line", moving, step_towards(moving, hosts, 0b111110)), left);
  EXPECT_EQ(seat_news("line", moving, arrived_at(moving, hosts)), left);

  const std::string healed = "healing has just given line other seats";
  EXPECT_EQ(seat_news("line", first, moving), healed);
  EXPECT_EQ(seat_news("line", first, arrived_at(first, {"a", "b"})), healed);
  EXPECT_EQ(seat_news("line", moving, arrived_at(moving, {"d", "e", "g"})), healed);
}

}  // namespace
}  // namespace vplc::deploy
