#include <thread>

#include "api/audit_file.hpp"
#include "api/failed_disks.hpp"
#include "api/shared_answer.hpp"
#include "api/small_plant.hpp"
#include "api/web/metrics.hpp"
#include "client/json.hpp"
#include "deploy/plan/objections.hpp"
#include "deploy/rollout/drain.hpp"
#include "eventually.hpp"

namespace vplc::api {
namespace {

using replica::Role;
using replica::RunState;
using replica::SeatStatus;
using testing::HasSubstr;
using testing::Optional;

class StatusTest : public SmallPlant {
 protected:
  /// The first hosts have these seats, and the others are down.
  client::PlantStatus seen_as(const std::vector<SeatStatus>& seats) {
    std::vector<std::optional<client::HostReport>> reports(kHosts);
    for (std::size_t host = 0; host < seats.size(); ++host) {
      client::HostReport report{.pid = 40, .seats = {{seats[host]}}};
      report.seats[0].status.controller = plant_.controllers[kMixer].id;
      reports[host] = client::decode_report(encode(report));
    }
    return merge(plant_, reports);
  }

  client::State state_of(const std::vector<Role>& roles) {
    std::vector<SeatStatus> seats;
    seats.reserve(roles.size());
    for (const Role role : roles) seats.push_back({.role = role});
    return seen_as(seats).controllers[kMixer].state;
  }
};

TEST_F(StatusTest, ThePrimaryWithTheHighestEpochIsBelieved) {
  const SeatStatus deposed{
      .role = Role::primary, .epoch = wire::Epoch{8}, .cycle = 90, .state = RunState::protected_};
  const SeatStatus primary{
      .role = Role::primary, .epoch = wire::Epoch{17}, .cycle = 80, .state = RunState::degraded};
  const client::ControllerStatus status = seen_as({deposed, primary, deposed}).controllers[kMixer];
  EXPECT_EQ(status.state, client::State::degraded);
  EXPECT_EQ(status.primary, 1);
  EXPECT_EQ(status.standby(), std::nullopt);
  EXPECT_EQ(status.cycle, 80);
}

TEST_F(StatusTest, TheStandbyIsFoundWhateverSeatTheDescriptionGivesIt) {
  const SeatStatus standby{.role = Role::standby, .epoch = wire::Epoch{8}};
  SeatStatus primary{.role = Role::primary, .epoch = wire::Epoch{8}, .state = RunState::protected_};
  for (primary.standby = 0; primary.standby < 3; ++primary.standby) {
    EXPECT_EQ(seen_as({primary, {}, standby}).controllers[kMixer].standby(), 2);
  }
}

TEST_F(StatusTest, AHostThatBootsWhileCutOffDoesNotMakeItStarting) {
  client::PlantStatus status = seen_as({{.role = Role::starting}});
  mark_unknown(plant_, status);
  EXPECT_EQ(status.controllers[kMixer].state, client::State::unknown);
  EXPECT_THAT(status.controllers[kMixer].unasked, testing::ElementsAre(1, 2));
}

TEST_F(StatusTest, AHaltedPrimaryIsNotBelievedIfHostsThatCouldNotBeAskedMayHaveTakenOver) {
  const auto shown = [&](client::PlantStatus status, std::set<std::uint32_t> not_running = {}) {
    status.not_running = std::move(not_running);
    mark_unknown(plant_, status);
    return to_json(plant_, status);
  };
  const SeatStatus standby{.role = Role::standby};
  for (const RunState state : {RunState::stopped, RunState::faulted}) {
    const auto is_believed =
        HasSubstr(fmt::format(R"("state":"{}")", name_of(client::state_of(state))));
    SeatStatus primary{.role = Role::primary, .state = state};
    EXPECT_THAT(shown(seen_as({primary, standby})), is_believed);
    client::PlantStatus blind = seen_as({primary});
    EXPECT_THAT(shown(blind), is_believed);
    blind.controllers[kMixer].silent_couplers = {"io"};
    EXPECT_THAT(shown(blind), testing::Not(is_believed));
    EXPECT_THAT(shown(blind, {1}), is_believed);

    primary.may_be_deposed = true;
    EXPECT_THAT(shown(seen_as({primary, standby})),
                HasSubstr(R"("state":"unknown","unasked":["c"])"));
    EXPECT_THAT(shown(seen_as({primary, standby}), {2}), is_believed);
    EXPECT_THAT(shown(seen_as({primary, standby, {}})), is_believed);
  }
}

TEST_F(StatusTest, APrimaryThatScansOnBeyondACutClaimsNoProtection) {
  const SeatStatus primary{.role = Role::primary,
                           .state = replica::RunState::protected_,
                           .may_be_deposed = true,
                           .standby = 1};
  auto reports = seen_as({primary, {.role = Role::standby}}).hosts;
  const auto shown = [&] {
    client::PlantStatus status = merge(plant_, reports);
    mark_unknown(plant_, status);
    return to_json(plant_, status);
  };
  EXPECT_THAT(shown(), HasSubstr(R"("state":"protected")"));
  reports[0].value().seats[0].silent_couplers = {"head"};
  EXPECT_THAT(shown(), HasSubstr(R"("state":"unknown","unasked":["c"])"));
  EXPECT_THAT(web::encode_metrics(plant_, 0, reports[0].value(), nullptr),
              HasSubstr(R"(state="unknown")"));
}

TEST_F(StatusTest, NoForcedResumeIsAdvisedForAControllerThatRuns) {
  const SeatStatus cut_off{
      .controller = plant_.controllers[kMixer].id, .role = Role::lost, .awaited = 0b011};
  auto reports = seen_as({{.role = Role::primary}, {.role = Role::standby}, cut_off}).hosts;
  client::HostReport report = reports[2].value();
  add_start_alarm(plant_, {&cut_off, 1}, report);
  reports[2] = client::decode_report(encode(report));
  EXPECT_THAT(merge(plant_, reports).hosts[2].value().alarms,
              testing::ElementsAre(HasSubstr("no copy of mixer, since it cannot reach a, b")));
}

TEST_F(StatusTest, MetricsCountHostsThatAreCutOffAndOnlyTheLocksOfTheStatus) {
  client::HostReport report = seen_as({{.role = Role::primary, .cut_off = 0b100}}).hosts[0].value();
  report.seats[0].status.activity.locked_couplers = only(5);
  const std::string text = web::encode_metrics(plant_, 0, report, nullptr);
  EXPECT_THAT(text, testing::ContainsRegex("controller_locked_couplers[{][^}]*[}] 0"));
  EXPECT_THAT(text, testing::ContainsRegex("controller_cut_off_hosts[{][^}]*[}] 1"));
}

TEST_F(StatusTest, TheAuditLogsAlarmEndsOnceTheDiskTakesItsLines) {
  AuditFile file(folder_ / "gone" / "audit.log");
  write_file(folder_ / "gone", "");
  file.append("stop\n");
  EXPECT_TRUE(eventually([&] { return file.failing(); }));
  std::filesystem::remove(folder_ / "gone");
  std::filesystem::create_directory(folder_ / "gone");
  EXPECT_TRUE(eventually([&] { return !file.failing(); }));
  EXPECT_EQ(read_file(folder_ / "gone" / "audit.log", 100), "stop\n");
}

TEST(SharedAnswer, OneThatAStallHeldUpIsNotGivenToLaterCallers) {
  SharedAnswer answer(std::chrono::milliseconds(200));
  answer.get([] {
    std::this_thread::sleep_for(std::chrono::milliseconds(1300));
    return "old";
  });
  EXPECT_EQ(answer.get([] { return "new"; }).body, "new");
}

TEST_F(StatusTest, ALateMemberIsNoStandby) {
  const SeatStatus member{.role = Role::standby, .epoch = wire::Epoch{8}};
  SeatStatus primary{.role = Role::primary,
                     .epoch = wire::Epoch{8},
                     .state = RunState::protected_,
                     .standby = 2,
                     .second_standby = 1,
                     .members = 0b110};
  client::ControllerStatus status = seen_as({primary, member, member}).controllers[kMixer];
  EXPECT_THAT(status.standbys, testing::ElementsAre(2, 1));
  EXPECT_FALSE(status.lacks_second_standby());
  primary.second_standby = wire::kNoSeat;
  // The one in sync does not answer, and the late one does.
  status = seen_as({primary, member}).controllers[kMixer];
  EXPECT_THAT(status.standbys, testing::ElementsAre(2));
  EXPECT_THAT(status.members, testing::ElementsAre(1, 2));
  EXPECT_TRUE(status.lacks_second_standby());
  primary.witnesses = 0b010;
  EXPECT_FALSE(seen_as({primary, member}).controllers[kMixer].lacks_second_standby());
}

TEST_F(StatusTest, AHostThatHasNoCopyIsNoStandbyWhateverThePrimaryBelieves) {
  const SeatStatus member{.role = Role::standby, .epoch = wire::Epoch{8}};
  const SeatStatus primary{.role = Role::primary,
                           .epoch = wire::Epoch{8},
                           .state = RunState::protected_,
                           .standby = 1,
                           .second_standby = 2,
                           .members = 0b110};
  const auto standbys_in = [](const client::PlantStatus& status) {
    return status.controllers[kMixer].standbys;
  };
  for (const Role role : {Role::vacant, Role::starting, Role::lost, Role::learner}) {
    EXPECT_THAT(standbys_in(seen_as({primary, {.role = role}, member})), testing::ElementsAre(2));
  }
  auto reports = seen_as({primary, member}).hosts;
  EXPECT_THAT(standbys_in(merge(plant_, reports)), testing::ElementsAre(1, 2));
  EXPECT_THAT(standbys_in(merge(plant_, reports, {2})), testing::ElementsAre(1));
  reports[1] = client::HostReport{.draining = true, .vacated = true};
  EXPECT_THAT(standbys_in(merge(plant_, reports)), testing::ElementsAre(2));
  EXPECT_EQ(merge(plant_, reports, {2}).controllers[kMixer].state, client::State::degraded);
}

TEST_F(StatusTest, AStandbyThatNobodyCouldElectIsNoProtection) {
  const SeatStatus standby{.role = Role::standby};
  SeatStatus primary{.role = Role::primary, .state = RunState::protected_, .standby = 1};
  for (const std::uint8_t witnesses : {0b000, 0b100, 0b111}) {
    primary.witnesses = witnesses;
    const auto reports = seen_as({primary, standby}).hosts;
    EXPECT_EQ(merge(plant_, reports).controllers[kMixer].state, client::State::protected_);
    const client::ControllerStatus seen = merge(plant_, reports, {2}).controllers[kMixer];
    EXPECT_EQ(seen.lacks_witness, witnesses != 0);
    EXPECT_EQ(seen.state, witnesses != 0 ? client::State::degraded : client::State::protected_);
    EXPECT_EQ(seen.standby(), 1);
  }
}

TEST_F(StatusTest, TwoWitnessesOfThreeAreEnoughIfTheyHaveNoCopy) {
  auto reports = seen_as({{.role = Role::primary,
                           .state = RunState::protected_,
                           .standby = 1,
                           .witnesses = 0b11100},
                          {.role = Role::standby}})
                     .hosts;
  reports.resize(5);
  plant_.hosts.resize(5, plant_.hosts[2]);
  plant_.controllers[kMixer].seats = {0, 1, 2, 3, 4};
  EXPECT_EQ(merge(plant_, reports, {2}).controllers[kMixer].state, client::State::protected_);
  EXPECT_EQ(merge(plant_, reports, {2, 3}).controllers[kMixer].state, client::State::degraded);
}

TEST_F(StatusTest, CopiesThatShareARackAgainstThePlacementAreNamed) {
  const auto json_with_standby = [&](wire::SeatIndex seat) {
    return to_json(
        plant_, seen_as({{.role = Role::primary, .state = RunState::protected_, .standby = seat}}));
  };
  plant_.hosts[2].rack = "a";
  EXPECT_THAT(json_with_standby(1), testing::Not(HasSubstr("stops_with_rack")));
  EXPECT_THAT(json_with_standby(2), HasSubstr(R"("stops_with_rack":"a")"));
  plant_.hosts[1].rack = "a";
  EXPECT_THAT(json_with_standby(2), testing::Not(HasSubstr("stops_with_rack")));
}

TEST_F(StatusTest, LostNeedsASurveyThatEverySeatAnswered) {
  const auto shown = [&](const SeatStatus& first) {
    client::PlantStatus status = seen_as({first, {}, {}});
    mark_unknown(plant_, status);
    return status.controllers[kMixer];
  };
  EXPECT_EQ(shown({}).state, client::State::unknown);
  const client::ControllerStatus unsure = shown({.role = Role::lost, .misses_seats = true});
  EXPECT_EQ(unsure.state, client::State::unknown);
  EXPECT_THAT(unsure.stranded, testing::ElementsAre(0));
  EXPECT_EQ(shown({.role = Role::lost}).state, client::State::lost);
}

TEST_F(StatusTest, EachReasonToHaltIsNamed) {
  const replica::Halts halts{.by_operator = true, .link = true, .standby = true};
  const client::PlantStatus status =
      seen_as({{.role = Role::primary, .state = RunState::stopped, .halts = halts}});
  EXPECT_EQ(status.controllers[kMixer].halts, halts);
  EXPECT_THAT(to_json(plant_, status), HasSubstr(R"("halts":["operator","link","standby"])"));
}

TEST_F(StatusTest, AControllerWithNoSeatIsUndeployedOnlyIfEveryHostAnswers) {
  const auto state_with = [&](const std::vector<std::optional<client::HostReport>>& reports) {
    client::PlantStatus status = merge(plant_, reports);
    mark_undeployed(plant_, status);
    return status.controllers[kMixer].state;
  };
  std::vector<std::optional<client::HostReport>> reports(kHosts, client::HostReport{});
  EXPECT_EQ(state_with(reports), client::State::undeployed);
  reports[0].reset();
  EXPECT_EQ(state_with(reports), client::State::lost);
  reports[0] = client::HostReport{.seats = {{{.controller = plant_.controllers[kMixer].id}}}};
  EXPECT_EQ(state_with(reports), client::State::lost);
  const std::vector<client::VacantSeat> vacant{{plant_.controllers[kMixer].id}};
  reports[0] = client::decode_report(encode(client::HostReport{.vacant = vacant}));
  EXPECT_EQ(state_with(reports), client::State::lost);
}

TEST_F(StatusTest, AControllerIsNotLostWhileOneOfItsHostsCouldNotBeAsked) {
  const auto marked = [&](std::set<std::uint32_t> not_running, std::set<std::uint32_t> busy) {
    client::PlantStatus status = seen_as({{.role = Role::lost}});
    status.not_running = std::move(not_running);
    status.busy = std::move(busy);
    mark_unknown(plant_, status);
    return to_json(plant_, status);
  };
  EXPECT_THAT(marked({}, {}), HasSubstr(R"("state":"unknown","unasked":["b","c"])"));
  EXPECT_THAT(marked({1}, {2}), HasSubstr(R"("state":"unknown","unasked":["c"])"));
  EXPECT_THAT(marked({1}, {2}), HasSubstr(R"("name":"c","pid":null,"rack":"c","up":true)"));
  EXPECT_THAT(marked({1, 2}, {}), HasSubstr(R"("state":"unknown"})"));
}

TEST_F(StatusTest, NorWhileAHostThatMayHaveEndedItCleanlyIsDownOrStarting) {
  const auto awaited = [&](client::PlantStatus status, std::set<std::uint32_t> not_running = {}) {
    status.not_running = std::move(not_running);
    mark_unknown(plant_, status);
    const client::ControllerStatus& mixer = status.controllers[kMixer];
    EXPECT_EQ(mixer.state, mixer.awaited.empty() ? client::State::lost : client::State::unknown);
    return mixer.awaited;
  };
  const SeatStatus lost{.role = Role::lost};
  EXPECT_THAT(awaited(seen_as({lost, lost, lost})), testing::IsEmpty());
  EXPECT_THAT(awaited(seen_as({lost, lost}), {2}), testing::ElementsAre(2));
  EXPECT_THAT(awaited(seen_as({}), {0, 1, 2}), testing::UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(awaited(seen_as({lost, {.role = Role::starting}, lost})), testing::ElementsAre(1));
  // It answers before it has built its seat.
  std::vector<std::optional<client::HostReport>> reports = seen_as({lost, lost, lost}).hosts;
  reports[0]->seats.clear();
  EXPECT_THAT(awaited(merge(plant_, reports)), testing::ElementsAre(0));
  reports[0]->vacant.push_back({.controller = plant_.controllers[kMixer].id});
  EXPECT_THAT(awaited(merge(plant_, reports)), testing::IsEmpty());
}

TEST_F(StatusTest, AControllerIsNotLostWhileACopyMayGoOnOnceItHearsTheCouplers) {
  client::PlantStatus status =
      seen_as({{.role = Role::lost}, {.role = Role::lost, .stranded = true}, {.role = Role::lost}});
  mark_unknown(plant_, status);
  EXPECT_THAT(to_json(plant_, status), HasSubstr(R"("state":"unknown","stranded":["b"])"));
}

TEST_F(StatusTest, NorIsItWhileTheHostsThatACopyWaitsForAreUp) {
  const auto state_with = [&](const std::vector<SeatStatus>& seats) {
    client::PlantStatus status = seen_as(seats);
    for (std::uint32_t host = seats.size(); host < kHosts; ++host) status.not_running.insert(host);
    mark_unknown(plant_, status);
    return std::pair(status.controllers[kMixer].state,
                     !status.controllers[kMixer].stranded.empty());
  };
  const auto seat_on = [&](std::uint32_t host) -> std::uint8_t {
    const auto& seats = plant_.controllers[kMixer].seats;
    return bit(std::ranges::find(seats, host) - seats.begin());
  };
  const std::pair stranded(client::State::unknown, true);
  const std::pair awaits_a_host(client::State::unknown, false);
  const SeatStatus empty{.role = Role::lost};
  const SeatStatus copy{.role = Role::lost, .epoch = wire::Epoch{8}};
  SeatStatus stuck = copy;
  stuck.awaited_witnesses = seat_on(2);
  EXPECT_EQ(state_with({stuck, empty, empty}), stranded);
  EXPECT_EQ(state_with({stuck, empty}), awaits_a_host);
  stuck = copy;
  stuck.awaited_copies = seat_on(1) | seat_on(2);
  EXPECT_EQ(state_with({stuck, copy, copy}), stranded);
  EXPECT_EQ(state_with({stuck, copy, empty}), std::pair(client::State::lost, false));
  EXPECT_EQ(state_with({stuck, copy}), awaits_a_host);

  // A host lists apart a seat whose copy has only just lost touch.
  std::vector<std::optional<client::HostReport>> reports = seen_as({stuck, copy, copy}).hosts;
  reports[2]->seats.clear();
  reports[2]->vacant =
      std::vector<client::VacantSeat>{{.controller = plant_.controllers[kMixer].id}};
  for (const bool has_copy : {true, false}) {
    reports[2]->vacant.front().has_copy = has_copy;
    reports[2] = client::decode_report(encode(*reports[2]));
    client::PlantStatus status = merge(plant_, reports);
    mark_unknown(plant_, status);
    EXPECT_EQ(status.controllers[kMixer].state,
              has_copy ? client::State::unknown : client::State::lost);
  }
}

TEST_F(StatusTest, NorIsItWhileAnHeirCanTakeOver) {
  const SeatStatus heir{.role = Role::learner, .primary = 2, .stranded = true};
  EXPECT_EQ(seen_as({heir}).controllers[kMixer].state, client::State::degraded);
}

TEST_F(StatusTest, AHostKeyThatMostHostsDoNotShareIsAnAlarm) {
  const auto alarms_with = [&](const std::vector<std::string>& keys) {
    std::vector<std::optional<client::HostReport>> reports(kHosts);
    for (std::size_t host = 0; host < keys.size(); ++host) {
      reports[host] = client::decode_report(encode(client::HostReport{.key_id = keys[host]}));
    }
    std::string counts;
    for (const auto& report : merge(plant_, reports).hosts) {
      if (report) counts += std::to_string(report->alarms.size());
    }
    return counts;
  };
  EXPECT_EQ(alarms_with({"x", "y", "x"}), "010");
  EXPECT_EQ(alarms_with({"x", "y"}), "11");
  EXPECT_EQ(alarms_with({"x", "", ""}), "000");
}

TEST_F(StatusTest, WithNoPrimaryTheOtherSeatsDecide) {
  EXPECT_EQ(state_of({}), client::State::lost);
  EXPECT_EQ(state_of({Role::learner, Role::vacant}), client::State::lost);
  EXPECT_EQ(state_of({Role::starting, Role::lost}), client::State::lost);
  EXPECT_EQ(state_of({Role::starting, Role::vacant}), client::State::starting);
  EXPECT_EQ(state_of({Role::starting, Role::standby}), client::State::degraded);
  EXPECT_EQ(state_of({Role::lost, Role::candidate}), client::State::degraded);
}

TEST_F(StatusTest, CopiesThatMoveBetweenTwoAnswersAreNotLost) {
  const SeatStatus of_a{.role = Role::learner, .primary = 0};
  const SeatStatus of_b{.role = Role::learner, .primary = 1};
  EXPECT_EQ(seen_as({of_b, of_a}).controllers[kMixer].state, client::State::degraded);
  // Its primary is down, or has restarted.
  EXPECT_EQ(seen_as({of_b}).controllers[kMixer].state, client::State::lost);
  EXPECT_EQ(seen_as({of_b, {.role = Role::lost}}).controllers[kMixer].state, client::State::lost);
}

TEST_F(StatusTest, JsonNamesHostsAndHasNullForWhatIsAbsent) {
  const std::string json = to_json(plant_, seen_as({{.role = Role::primary,
                                                     .epoch = wire::Epoch{8},
                                                     .cycle = 1ULL << 40,
                                                     .state = RunState::protected_,
                                                     .standby = 1}}));
  EXPECT_THAT(json, HasSubstr(R"({"cycle":1099511627776,"epoch":8,"line":"","name":"mixer",)"
                              R"("period_ms":20,"primary":"a","standby":"b","standbys":["b"],)"
                              R"("standbys_wanted":2,"state":"protected"})"));
  EXPECT_THAT(
      json,
      HasSubstr(R"("name":"a","overflows":0,"pid":40,"rack":"a","send_errors":0,"up":true})"));
  EXPECT_THAT(json, HasSubstr(R"({"name":"b","pid":null,"rack":"b","unasked":true,"up":false})"));
}

TEST_F(StatusTest, ADrainNeedsTwoOtherHostsInService) {
  EXPECT_EQ(deploy::objection_to_draining(plant_, seen_as({{}, {}, {}}), 0), std::nullopt);
  EXPECT_THAT(deploy::objection_to_draining(plant_, seen_as({{}, {}}), 0),
              Optional(HasSubstr("mixer would have no standby, with c down")));
  EXPECT_THAT(deploy::objection_to_draining(plant_, seen_as({{}}), 0),
              Optional(HasSubstr("no host")));
  EXPECT_EQ(deploy::objection_to_draining(plant_, seen_as({{}}), 3), std::nullopt);
}

TEST_F(StatusTest, AHostThatCannotReachTheCouplersHasAnAlarmAndAllowsNoDrain) {
  const client::PlantStatus status = seen_as({{.role = Role::primary, .cut_off = 0b10}, {}, {}});
  EXPECT_THAT(status.hosts[1].value().alarms,
              testing::Contains(HasSubstr("cannot reach the couplers of mixer")));
  EXPECT_THAT(deploy::objection_to_draining(plant_, status, 0),
              Optional(HasSubstr("no standby, with b cut off from its couplers")));
  EXPECT_EQ(deploy::objection_to_draining(plant_, status, 1), std::nullopt);
  EXPECT_TRUE(deploy::only_cuts_forbid_draining(plant_, status, 0));
  EXPECT_FALSE(deploy::only_cuts_forbid_draining(plant_, status, 1));
  EXPECT_FALSE(deploy::only_cuts_forbid_draining(plant_, seen_as({{}, {}}), 0));
}

TEST_F(StatusTest, ADrainIsNotOverWhileAControllerLacksItsStandby) {
  const auto awaited = [&](const std::vector<replica::SeatStatus>& seats) {
    return deploy::unprotected_beside(plant_, seen_as(seats), 2);
  };
  EXPECT_THAT(awaited({{.role = Role::primary}, {.role = Role::learner}, {}}),
              testing::ElementsAre("mixer"));
  EXPECT_THAT(awaited({{}, {.role = Role::candidate}, {}}), testing::ElementsAre("mixer"));
  EXPECT_THAT(awaited({{.role = Role::primary, .standby = 1}, {.role = Role::standby}, {}}),
              testing::IsEmpty());
  EXPECT_THAT(awaited({{.role = Role::lost}, {}, {}}), testing::IsEmpty());
}

TEST_F(StatusTest, ADrainMustNotOverloadAnotherHost) {
  plant_.controllers[kMixer].scan_cost = std::chrono::milliseconds(12);
  plant::Controller other = plant_.controllers[kMixer];
  other.seats = {1, 2, 0};
  plant_.controllers.push_back(other);
  EXPECT_THAT(deploy::objection_to_draining(plant_, seen_as({{}, {}, {}}), 0),
              Optional(HasSubstr("b would need 120% of its busiest core")));
}

TEST_F(StatusTest, ADeployMustNotOverloadACoreBehindALinkThatIsWorseOff) {
  for (plant::Host& host : plant_.hosts) host.link_bits_per_second = 1000;
  plant::Plant after = plant_;
  after.controllers[kMixer].scan_cost = std::chrono::milliseconds(1);
  const auto objections = [&] {
    return deploy::objections_to({.text = "~"}, plant_, after, seen_as({{}, {}, {}}));
  };
  EXPECT_THAT(objections(), testing::IsEmpty());
  after.controllers[kMixer].scan_cost = std::chrono::milliseconds(24);
  EXPECT_THAT(objections(), testing::Contains(HasSubstr("of its busiest core")));
}

}  // namespace
}  // namespace vplc::api
