// The auditor's own demands can fail.
#include <gmock/gmock.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Audit : public testing::Test {
 protected:
  /// Returns the cycle of the stop.
  wire::Cycle stop() { return give(replica::RunCommand::stop); }

  wire::Cycle give(replica::RunCommand command) {
    wire::Cycle cycle = 0;
    const auto prepare = [&](replica::Request& request) {
      request.kind = replica::Request::Kind::write;
      request.id = world_.now().count();
      request.command = command;
    };
    const auto answered = [&](replica::Outcome, const replica::Request& request) {
      cycle = request.scan.cycle;
    };
    EXPECT_EQ(world_.call(world_.primary(0).value_or(0), {0, prepare, 1s, answered}),
              replica::Outcome::done);
    return cycle;
  }

  void SetUp() override {
    world_.start_hosts();
    ASSERT_TRUE(world_.run_until([&] { return world_.all_healthy(); }, 3s));
  }

  World world_{small_plant({.hosts = 5, .clients = 0}, 1)};
  Auditor& auditor_ = world_.auditor();
};

TEST_F(Audit, AResumeThatRunsMustHaveTheLastStop) {
  const wire::Cycle cycle = stop();
  auditor_.resumed_to_run(0, cycle);
  EXPECT_THAT(auditor_.failures(), IsEmpty());
  auditor_.resumed_to_run(0, cycle - 1);
  EXPECT_THAT(auditor_.failures(), ElementsAre(HasSubstr("lost a confirmed stop")));
}

TEST_F(Audit, UnlessAStartHasFollowed) {
  const wire::Cycle cycle = stop();
  give(replica::RunCommand::start);
  auditor_.resumed_to_run(0, cycle - 1);
  EXPECT_THAT(auditor_.failures(), IsEmpty());
}

TEST_F(Audit, ARunThatBeginsWithNoForceHasNoExcuseToBeStopped) {
  auditor_.began(0, world_.status(0).cycle);
  EXPECT_FALSE(auditor_.has_lost_forces(0));
}

}  // namespace
}  // namespace vplc::sim
