#include "deploy/plan/seat_count.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "deploy/plan/lost_seats.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/rollout/drain.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

/// A host for each letter, and the controller "line", which has no couplers. Its seats are fixed.
plant::Plant plant_on(std::string_view hosts) {
  std::string text;
  for (const char host : hosts) {
    text += fmt::format("[[host]]\nname = '{}'\naddress = '127.0.0.{}:4100'\n", host, +host);
  }
  text += "[[controller]]\nname = 'line'\nperiod = '10ms'\nprogram = 'x.st'\n";
  plant::Plant plant = plant::load_text("plant.toml", text, plant::every_controller);
  plant.level = Level::k0_7;
  return plant;
}

struct Change {
  Change(std::string_view from, std::string_view to, const Resizing& resizing)
      : before(plant_on(from)),
        after(plant_on(to)),
        old(placement_of(before, before.controllers[0])),
        plan(reshape(before, {{"line", old}}, after, resizing)) {}

  [[nodiscard]] const std::vector<std::string>& seats() const {
    return plan.placements.at("line").seats;
  }

  plant::Plant before;
  plant::Plant after;
  Placement old;
  Reshaping plan;
};

TEST(SeatCount, ChangesOnlyForAStoppedController) {
  for (const auto& [from, to] : {std::pair("ab", "abc"), {"abcd", "abc"}, {"abcde", "abc"}}) {
    const Change running(from, to, {});
    EXPECT_EQ(running.seats().size(), running.old.seats.size());
    EXPECT_TRUE(plant::is_unseated_by_one_death(running.after, running.after.controllers[0]));
    EXPECT_EQ(warn_of_seat_counts(running.after).size(), 1);

    const Change stopped(from, to, {{"line"}});
    EXPECT_THAT(stopped.seats(), testing::UnorderedElementsAre("a", "b", "c"));
    EXPECT_THAT(stopped.plan.rebuilt, testing::ElementsAre("line"));
    EXPECT_THAT(warn_of_seat_counts(stopped.after), IsEmpty());
  }
}

TEST(SeatCount, AStoppedControllerKeepsItsRunUnlessItNeedsOtherSeatsOrIsToGetThem) {
  for (const auto& [from, to] :
       {std::pair("abc", "abcd"), {"abcd", "abcdef"}, {"abcdef", "abcde"}}) {
    const Change unasked(from, to, {{"line"}});
    EXPECT_EQ(unasked.seats().size(), unasked.old.seats.size());
    EXPECT_THAT(unasked.plan.rebuilt, IsEmpty());

    const Change asked(from, to, {{"line"}, true});
    EXPECT_EQ(asked.seats().size(), asked.after.hosts.size());
    EXPECT_THAT(asked.plan.text, HasSubstr("ends its run"));
  }
}

TEST(SeatCount, HostsThatKnowNoRunAreNoMajorityAndTheOthersKeepTheirNumbers) {
  const Change change("ab", "abcdef", {{"line"}});
  ASSERT_EQ(change.seats().size(), 4);
  EXPECT_EQ(change.seats()[0], change.old.seats[0]);
  EXPECT_EQ(change.seats()[1], change.old.seats[1]);
}

TEST(SeatCount, ADrainDoesNotCountOnAClosedSeat) {
  plant::Plant plant = plant_on("abc");
  client::PlantStatus status{.hosts = {3, client::HostReport{}}};
  status.controllers.resize(plant.controllers.size());
  plant::Controller& line = plant.controllers[0];
  EXPECT_EQ(objection_to_draining(plant, status, line.seats[0]), std::nullopt);
  line.closed_seats = 0b100;
  EXPECT_THAT(objection_to_draining(plant, status, line.seats[0]), Optional(HasSubstr("closed")));
}

TEST(SeatCount, ADrainDoesNotCountOnAHostThatLacksTheProgram) {
  const plant::Plant plant = plant_on("abc");
  const plant::Controller& line = plant.controllers[0];
  const auto objection_with = [&](const client::HostReport& third) {
    client::PlantStatus status{.hosts = {3, client::HostReport{}}};
    status.controllers.resize(plant.controllers.size(), {.edition = 7});
    status.hosts[line.seats[2]] = third;
    return objection_to_draining(plant, status, line.seats[0]);
  };
  const std::vector<client::VacantSeat> vacant{{line.id}};
  EXPECT_EQ(objection_with({.pid = 40, .editions = {6, 7}, .vacant = vacant}), std::nullopt);
  EXPECT_THAT(objection_with({.pid = 40, .editions = {6}, .vacant = vacant}),
              Optional(HasSubstr("lacking its program")));
  EXPECT_THAT(objection_with({.pid = 40, .editions = {7}}),
              Optional(HasSubstr("lacking its program")));
}

TEST(SeatCount, AnEditStrandsValuesOnlyIfAHostLosesItsSeat) {
  EXPECT_EQ(stranded_values(plant_on("abc"), plant_on("cbad")), std::nullopt);
  EXPECT_THAT(stranded_values(plant_on("abc"), plant_on("abd")), Optional(HasSubstr("seat on c")));
}

}  // namespace
}  // namespace vplc::deploy
