#include "deploy/rollout/rollout_queue.hpp"

#include <future>

#include "plant/scratch.hpp"

namespace vplc::api {
namespace {

using replica::Role;

/// The reference load, with every copy on its usual host.
class RolloutQueueTest : public plant::Scratch {
 protected:
  RolloutQueueTest() {
    status_.hosts.resize(plant_.hosts.size(), client::HostReport{});
    for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
      all_.insert(index);
      seat(index, plant_.controllers[index].seats[0], Role::primary);
      seat(index, plant_.controllers[index].seats[1], Role::standby);
    }
  }

  void seat(std::uint32_t index, std::uint32_t host, Role role) {
    status_.hosts[host]->seats.push_back(
        {{.controller = plant_.controllers[index].id, .role = role}});
  }

  [[nodiscard]] bool share_a_host(std::uint32_t one, std::uint32_t other) const {
    const auto pair = [&](std::uint32_t index) {
      return std::span(plant_.controllers[index].seats).first(2);
    };
    return std::ranges::find_first_of(pair(one), pair(other)) != pair(one).end();
  }

  plant::Plant plant_ = generated();
  client::PlantStatus status_;
  std::set<std::uint32_t> all_;
};

TEST_F(RolloutQueueTest, ChangesOneControllerOfAHostAtATimeInFewRounds) {
  deploy::RolloutQueue queue(plant_, all_, status_);
  int rounds = 0;
  for (; !all_.empty(); ++rounds) {
    std::vector<std::uint32_t> round;
    const auto is_free = [&](std::uint32_t index) {
      return std::ranges::none_of(round,
                                  [&](std::uint32_t other) { return share_a_host(index, other); });
    };
    while (std::ranges::any_of(all_, is_free)) {
      const std::uint32_t next = queue.take().value();
      ASSERT_TRUE(is_free(next));
      ASSERT_EQ(all_.erase(next), 1);
      round.push_back(next);
    }
    for (const std::uint32_t index : round) queue.release(index);
  }
  EXPECT_EQ(queue.take(), std::nullopt);
  // Each host has 40 copies, so no order takes fewer than 40.
  EXPECT_LE(rounds, 60);
}

TEST_F(RolloutQueueTest, ChangesSeveralOnAHostAsFarAsItsLaneAndLinkHaveTime) {
  for (std::optional<client::HostReport>& host : status_.hosts) host = client::HostReport{};
  constexpr std::uint32_t kElsewhere = 6;
  for (std::uint32_t index = 0; index <= kElsewhere; ++index)
    seat(index, index / kElsewhere, Role::primary);
  const auto at_once = [&](int period_ms, std::uint64_t link_bits_per_second) {
    for (plant::Controller& controller : plant_.controllers) {
      controller.period = std::chrono::milliseconds(period_ms);
      controller.period_class = 0;
    }
    plant_.hosts[0].link_bits_per_second = link_bits_per_second;
    deploy::RolloutQueue queue(plant_, all_, status_, {{0, 100'000}});
    int count = 0;
    while (queue.take() != kElsewhere) ++count;
    return count;
  };
  EXPECT_EQ(at_once(2, 10'000'000'000), 1);
  EXPECT_EQ(at_once(40, 10'000'000'000), 3);
  EXPECT_EQ(at_once(40, 100'000'000), 1);
  EXPECT_EQ(at_once(1000, 10'000'000'000), 4);
}

TEST_F(RolloutQueueTest, GivesSendersTheirTurnsBeforeThoseThatWaitForThem) {
  const auto link = [&](std::uint32_t from, std::uint32_t to) {
    plant_.controllers[to].links.incoming.push_back({.sender = plant_.controllers[from].name});
  };
  const auto order = [&] {
    deploy::RolloutQueue queue(plant_, {0, 1, 2, 3}, status_);
    std::vector<std::uint32_t> taken;
    while (const auto next = queue.take()) queue.release(taken.emplace_back(*next));
    return taken;
  };
  for (const std::uint32_t to : {0, 1, 2}) link(to + 1, to);
  // Its sender does not change.
  link(4, 3);
  EXPECT_THAT(order(), testing::ElementsAre(3, 2, 1, 0));
  link(0, 3);
  EXPECT_THAT(order(), testing::ElementsAre(0, 3, 2, 1));
}

TEST_F(RolloutQueueTest, FollowsCopiesThatMove) {
  for (std::optional<client::HostReport>& host : status_.hosts) host = client::HostReport{};
  seat(0, 0, Role::primary);
  seat(1, 1, Role::primary);
  seat(2, 2, Role::primary);
  deploy::RolloutQueue queue(plant_, {0, 1, 2}, status_);
  EXPECT_EQ(queue.take(), 0);
  seat(0, 1, Role::learner);
  queue.follow(status_);
  EXPECT_EQ(queue.take(), 2);

  std::array<std::future<std::optional<std::uint32_t>>, 3> takers;
  for (auto& taker : takers) taker = std::async(std::launch::async, [&] { return queue.take(); });
  queue.release(0);
  std::vector<std::optional<std::uint32_t>> taken;
  taken.reserve(takers.size());
  for (auto& taker : takers) taken.push_back(taker.get());
  EXPECT_THAT(taken, testing::UnorderedElementsAre(1, std::nullopt, std::nullopt));
}

}  // namespace
}  // namespace vplc::api
