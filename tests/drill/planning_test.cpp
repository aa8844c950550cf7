#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "base/error.hpp"
#include "host/threads.hpp"
#include "lab/drill/campaign.hpp"
#include "lab/drill/cpu_note.hpp"
#include "lab/drill/scratch.hpp"
#include "plant/generate/generate.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

plant::Plant generated(const plant::GenerateOptions& options = {}) {
  const Scratch folder(std::filesystem::temp_directory_path());
  return plant::load(plant::generate(folder.path() / "plant", options));
}

plant::Plant small() {
  return generated({.hosts = 6, .controllers = "10ms=6", .couplers = 3});
}

os::CpuList first_cpus(std::size_t count) {
  os::CpuList cpus(count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return cpus;
}

TEST(CpuPlan, NoTwoCopiesSpinOnOneCpuAndNothingElseRunsWhereAThreadSpins) {
  for (const auto& [standbys, size] :
       std::initializer_list<std::pair<std::uint32_t, std::size_t>>{{1, 8},
                                                                    {1, 12},
                                                                    {1, 16},
                                                                    {1, 32},
                                                                    {1, 64},
                                                                    {2, 8},
                                                                    {2, 12},
                                                                    {2, 16},
                                                                    {2, 32},
                                                                    {2, 64}}) {
    const plant::Plant plant = generated({.standbys = standbys});
    const CpuPlan plan = plan_cpus(plant, first_cpus(size), true);
    EXPECT_GE(plan.fields[0].size(), 2U);
    std::set<std::uint32_t> others;
    for (const os::CpuList& cpus : {plan.spare, plan.fields[0]}) {
      EXPECT_FALSE(cpus.empty());
      for (const std::uint32_t cpu : cpus) EXPECT_TRUE(others.insert(cpu).second);
    }
    ASSERT_GE(plan.polled_classes, 1U);
    std::map<std::uint32_t, std::size_t> spinning_class;
    for (const os::CpuList& cpus : plan.hosts) {
      ASSERT_GT(cpus.size(), plant::kPeriodClasses);
      for (std::size_t i = 0; i < cpus.size(); ++i) {
        if (i < plan.polled_classes) {
          EXPECT_FALSE(others.contains(cpus[i]));
          EXPECT_EQ(spinning_class.try_emplace(cpus[i], i).first->second, i);
        } else {
          EXPECT_THAT(plan.spare, testing::Contains(cpus[i]));
        }
      }
    }
    for (const plant::Controller& controller : plant.controllers) {
      for (std::uint32_t lane = 0; lane < plan.polled_classes; ++lane) {
        std::set<std::uint32_t> cpus;
        for (const std::uint32_t host : std::span(controller.seats).first(1 + standbys)) {
          cpus.insert(plan.hosts[host][lane]);
        }
        ASSERT_EQ(cpus.size(), 1 + standbys) << size << " CPUs";
      }
    }
  }
}

TEST(CpuPlan, SimulatedDevicesGetCpusOfTheirOwnAndTheHostsDeviceThreadsGetRoom) {
  plant::GenerateOptions options{
      .hosts = 10, .controllers = "2ms=67,10ms=83,100ms=50", .standbys = 1};
  const CpuPlan usual = plan_cpus(generated(options), first_cpus(32), true);
  options.io = plant::IoKind::enip;
  const CpuPlan plan = plan_cpus(generated(options), first_cpus(32), true);
  EXPECT_GE(plan.devices.size(), 4U);
  for (const os::CpuList& cpus : plan.hosts)
    EXPECT_EQ(std::ranges::find_first_of(cpus, plan.devices), cpus.end());
  EXPECT_GT(plan.work, usual.work);
}

TEST(CpuPlan, SimulatedDevicesShareTheCpusThatAreLeftOver) {
  const plant::Plant plant =
      generated({.hosts = 3, .controllers = "2ms=21", .io = plant::IoKind::enip});
  const CpuPlan plan = plan_cpus(plant, first_cpus(32), true);
  EXPECT_GE(plan.devices.size(), 8U);
  EXPECT_GE(plan.spare.size(), 12U);
}

TEST(CpuPlan, LanesThatVoteForEachOtherShareFewCpus) {
  const plant::Plant plant =
      generated({.hosts = 10, .controllers = "2ms=67,10ms=83,100ms=50", .io = plant::IoKind::enip});
  const CpuPlan plan = plan_cpus(plant, first_cpus(32), true);
  std::set<std::uint32_t> of_fastest_lanes;
  for (const os::CpuList& cpus : plan.hosts) of_fastest_lanes.insert(cpus.front());
  EXPECT_GE(of_fastest_lanes.size(), 8U);
  EXPECT_GE(plan.spare.size(), 11U);
}

TEST(CpuPlan, AnyPlantOnAnyMachineKeepsRealTimeLanesOffSpinningCpus) {
  for (const plant::GenerateOptions& options : std::initializer_list<plant::GenerateOptions>{
           {.hosts = 1, .controllers = "1ms=1"},
           {.hosts = 2, .controllers = "2ms=40,10ms=40,60s=4", .cores = 64},
           {.hosts = 6, .controllers = "1ms=60,3ms=60,9ms=60", .fields = 12, .cores = 3},
           {.hosts = 50, .controllers = "20ms=50"}}) {
    const plant::Plant plant = generated(options);
    for (std::size_t size = kFewestCpusToPin; size < 50; ++size) {
      const CpuPlan plan = plan_cpus(plant, first_cpus(size), true);
      ASSERT_GE(plan.spare.size(), 2U);
      for (const os::CpuList& cpus : plan.fields) {
        EXPECT_GE(std::set(cpus.begin(), cpus.end()).size(), 2U);
      }
      for (std::uint32_t lane = 0; lane < options.cores * plant::kPeriodClasses; ++lane) {
        const host::Options given{.cpus = plan.hosts.back(), .polled_classes = plan.polled_classes};
        const std::uint32_t cpu = host::lane_thread_setup(lane, options.cores, given).cpus.at(0);
        EXPECT_NE(std::ranges::count(plan.spare, cpu) > 0, host::spins(lane, given)) << size;
      }
    }
  }
}

/// For each CPU of the fastest primaries, those of their first standbys.
auto partner_cpus(const plant::Plant& plant, const CpuPlan& plan) {
  std::map<std::uint32_t, std::set<std::uint32_t>> partners;
  for (const plant::Controller& controller : plant.controllers) {
    if (controller.period_class != 0) continue;
    partners[plan.hosts[controller.seats[0]][0]].insert(plan.hosts[controller.seats[1]][0]);
  }
  return partners;
}

TEST(CpuPlan, WithFourPartnersAStallOfOneCpuIsSpreadOverMostOfTheOthers) {
  plant::Plant plant = generated();
  for (plant::Controller& controller : plant.controllers) controller.seats.clear();
  plant::assign_seats(plant, plant::Partners::four);
  const auto partners = partner_cpus(plant, plan_cpus(plant, first_cpus(32), true));
  EXPECT_EQ(partners.size(), 15U);
  for (const auto& [cpu, others] : partners) EXPECT_GE(others.size(), 6U) << cpu;
}

TEST(CpuPlan, AStallOfOneCpuIsSpreadOverAsManyOthersAsCanBe) {
  const plant::Plant plant = generated();
  const CpuPlan plan = plan_cpus(plant, first_cpus(32), true);
  const auto partners = partner_cpus(plant, plan);
  EXPECT_EQ(partners.size(), 15U);
  EXPECT_EQ(plan.fields[0].size(), 6U);
  // The most that two hosts with two partners each can have.
  for (const auto& [cpu, others] : partners) EXPECT_EQ(others.size(), 4U) << cpu;
  EXPECT_EQ(plan.spare.size() + plan.lent.size(), 29U);
  EXPECT_EQ(plan.canary, first_cpus(3));
  EXPECT_EQ(plan.readers, first_cpus(plan.spare.size() + 3));
}

TEST(CpuPlan, AHeavierPlantDoesNotTakeTheFieldsCpus) {
  const plant::Plant plant = generated({.controllers = "2ms=280,10ms=350,100ms=210"});
  const CpuPlan plan = plan_cpus(plant, first_cpus(32), true);
  EXPECT_GE(plan.fields.size() * plan.fields[0].size(), 6U);
}

TEST(CpuPlan, SpinsOnNoMoreCpusThanTheLoadNeedsHoweverManyThereAre) {
  const plant::Plant quarter = generated({.controllers = "2ms=50,10ms=62,100ms=38"});
  const std::size_t spinning = plan_cpus(quarter, first_cpus(32), true).lent.size();
  EXPECT_LE(spinning, 14U);
  EXPECT_EQ(plan_cpus(quarter, first_cpus(128), true).lent.size(), spinning);
  EXPECT_LE(plan_cpus(small(), first_cpus(32), true).lent.size(), 5U);
}

TEST(CpuPlan, InAShortageNoKindOfWorkIsSaturatedWhileAnotherHasCpusToSpare) {
  const plant::Plant plant =
      generated({.controllers = "2ms=300,10ms=375,100ms=225", .standbys = 1});
  const CpuPlan plan = plan_cpus(plant, first_cpus(32), true);
  std::set<std::uint32_t> fastest;
  for (const os::CpuList& cpus : plan.hosts) fastest.insert(cpus[0]);
  EXPECT_EQ(fastest.size(), 15U);
  EXPECT_GE(plan.fields.size() * plan.fields[0].size(), 6U);
  EXPECT_EQ(plan.overload(), "");
  EXPECT_THAT(plan_cpus(plant, first_cpus(12), true).overload(), HasSubstr("too large"));
}

TEST(CpuPlan, SmallSegmentsCostTheLanesTooAndNotOnlyTheField) {
  plant::Plant plant = generated(
      {.hosts = 15, .controllers = "2ms=30,10ms=40,100ms=24", .segment = 1, .standbys = 1});
  for (const bool multicast : {false, true}) {
    plant.tuning.multicast = multicast;
    const CpuPlan plan = plan_cpus(plant, first_cpus(16), true);
    std::set<std::uint32_t> fastest;
    for (const os::CpuList& cpus : plan.hosts) fastest.insert(cpus[0]);
    // By unicast they have 2.4 CPUs of work, which on three missed over a thousand deadlines.
    EXPECT_GE(fastest.size(), multicast ? 4U : 5U);
  }
}

TEST(CpuPlan, NothingIsPinnedOnTwoCpus) {
  const CpuPlan plan = plan_cpus(small(), first_cpus(2), true);
  EXPECT_EQ(plan.hosts, std::vector<os::CpuList>(6));
  EXPECT_EQ(plan.fields, std::vector<os::CpuList>(1));
}

TEST(CpuNote, GivesAHostItsCpusOnlyWhileThePlantIsUp) {
  const Scratch folder(std::filesystem::temp_directory_path());
  plant::Plant plant = small();
  plant.file = folder.path() / "plant.toml";
  const auto followed = [&](host::Options options) {
    follow_note(plant, 2, options);
    return std::pair(options.cpus, options.polled_classes);
  };
  const CpuPlan plan = plan_cpus(plant, first_cpus(16), true);
  {
    const os::Descriptor note = leave_note(plant, plan);
    EXPECT_EQ(followed({}), std::pair(plan.hosts[2], 1U));
    EXPECT_EQ(followed({.cpus = {1}}), std::pair(os::CpuList{1}, 0U));
  }
  EXPECT_EQ(followed({}), std::pair(os::CpuList{}, 0U));
}

TEST(Supervisor, RefusesAnAddressThatIsNotLoopback) {
  plant::Plant plant = small();
  plant.hosts[2].address.ip = 0xc0000201;  // 192.0.2.1, which is reserved for examples.
  EXPECT_THAT([&] { prepare(plant); }, testing::ThrowsMessage<InputError>(HasSubstr("host03")));
}

TEST(FaultPlan, ReadsTargetsAmountsAndLengths) {
  const plant::Plant plant = small();
  const PlannedFault freeze = parse_fault(plant, "1.5s:freeze:host02:30ms");
  EXPECT_EQ(freeze.at, 1500ms);
  EXPECT_EQ(freeze.length, 30ms);
  EXPECT_THAT(freeze.hosts, ElementsAre(1));
  EXPECT_EQ(parse_fault(plant, "1s:kill:host01").length, std::nullopt);
  EXPECT_EQ(parse_fault(plant, "1s:wipe:host01").length, kUsualLength);
  EXPECT_EQ(parse_fault(plant, "1s:rack:rack1").hosts.size(), 2U);
  EXPECT_EQ(parse_fault(plant, "1s:slow:host01:4x").board.cpu_drag, 3);
  EXPECT_EQ(parse_fault(plant, "1s:delay:host01:3ms:1s").board.to_field.delay, 3ms);
  EXPECT_EQ(parse_fault(plant, "1s:block-replication:host01").board,
            (faults::Faults{.to_hosts = faults::kCut, .from_hosts = faults::kCut}));

  const PlannedFault loss = parse_fault(plant, "0s:loss:all:2.5%");
  EXPECT_EQ(loss.hosts.size(), 6U);
  EXPECT_EQ(loss.board.to_hosts.loss_percent + loss.board.from_hosts.loss_percent, 2.5);

  const PlannedFault reboot =
      parse_fault(plant, "1s:reboot:" + plant.controllers[2].name + "/head");
  EXPECT_THAT(reboot.controllers, ElementsAre(2));
  EXPECT_EQ(reboot.couplers, 1U);
}

TEST(FaultPlan, AMistakeNamesItsCause) {
  const plant::Plant plant = small();
  for (const auto& [text, cause] :
       std::map<std::string, std::string>{{"5s:kill", "TIME:KIND:TARGET"},
                                          {"5:kill:host01", "'5' is not a time"},
                                          {"5s:murder:host01", "not one of kill, freeze"},
                                          {"5s:kill:host1", "did you mean"},
                                          {"5s:kill:all", "no host 'all'"},
                                          {"5s:rack:attic", "rack 'attic'"},
                                          {"5s:loss:all:101", "from 0% to 100%"},
                                          {"5s:loss:all:nan", "from 0% to 100%"},
                                          {"5s:kill:host01:1s:2s", "nothing may follow"}}) {
    const std::string& argument = text;
    EXPECT_THAT([&] { parse_fault(plant, argument); },
                testing::ThrowsMessage<InputError>(HasSubstr(cause)));
  }
}

TEST(FaultPlan, DrawsEveryKind) {
  const plant::Plant plant = small();
  Random random(1);
  std::set<Kind> kinds;
  for (int i = 0; i < 500; ++i) kinds.insert(draw_fault(plant, random).kind);
  EXPECT_EQ(kinds.size(), static_cast<std::size_t>(Kind::drain) + 1);
}

TEST(Victim, IsOneWhoseKillCountsIfThereIsOne) {
  const plant::Plant plant = generated({.hosts = 3, .controllers = "2ms=10,10ms=30"});
  client::PlantStatus status;
  // The first host has many primaries but only four fast ones, and the third has none.
  std::map<Duration, std::size_t> room_on_first{{2ms, 4}, {10ms, 20}};
  for (const plant::Controller& controller : plant.controllers) {
    std::size_t& room = room_on_first[controller.period];
    status.controllers.push_back({.primary = room > 0 ? 0 : 1});
    room -= room > 0 ? 1 : 0;
  }
  Random random(1);
  for (int i = 0; i < 20; ++i) {
    const Hit hit = choose_victim(plant, status, random);
    EXPECT_EQ(hit.host, 1U);
    EXPECT_TRUE(hit.counts());
    EXPECT_EQ(hit.primaries, (decltype(hit.primaries){{2ms, 6}, {10ms, 10}}));
  }
}

TEST(Scratch, RemovesItselfAndWhatAKilledProcessLeftButNothingInUse) {
  const Scratch parent(std::filesystem::temp_directory_path());
  const Scratch in_use(parent.path());
  const std::filesystem::path left = parent.path() / "vplc-scratch-killed";
  std::filesystem::copy(in_use.path(), left, std::filesystem::copy_options::recursive);
  const std::filesystem::path brief = Scratch(parent.path()).path();
  EXPECT_FALSE(exists(brief));
  EXPECT_FALSE(exists(left));
  EXPECT_TRUE(exists(in_use.path()));
}

}  // namespace
}  // namespace vplc::drill
